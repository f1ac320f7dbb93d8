//! Path and query parameters, with errors that name the parameter.

use std::borrow::Cow;
use std::fmt::Display;
use std::str::FromStr;

use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;

use crate::error::{ApiError, ApiResult};

pub(crate) fn parse_parameter<T: FromStr<Err: Display>>(name: &str, text: &str) -> ApiResult<T> {
    text.parse()
        .map_err(|error| ApiError::BadRequest(format!("invalid {name} {text:.98}: {error}")))
}

/// Returns the one of `choices` that equals `text`.
pub(crate) fn parse_choice(
    name: &str,
    text: &str,
    choices: &[&'static str],
) -> ApiResult<&'static str> {
    choices.iter().copied().find(|choice| *choice == text).ok_or_else(|| {
        ApiError::BadRequest(format!("invalid {name} {text:.98}: expected one of {choices:?}"))
    })
}

/// Extracts the route's path parameters as text.
pub(crate) struct PathText<T = String>(pub T);

impl<S: Send + Sync, T: serde::de::DeserializeOwned + Send> FromRequestParts<S> for PathText<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        match Path::from_request_parts(parts, state).await {
            Ok(Path(text)) => Ok(Self(text)),
            Err(rejection) => Err(ApiError::BadRequest(rejection.body_text())),
        }
    }
}

/// Extracts the query string. Unknown keys are ignored.
pub(crate) struct QueryString(axum::http::Uri);

impl<S: Send + Sync> FromRequestParts<S> for QueryString {
    type Rejection = std::convert::Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Self::Rejection> {
        Ok(Self(parts.uri.clone()))
    }
}

impl QueryString {
    fn iter_values<'a>(&'a self, name: &'a str) -> impl Iterator<Item = Cow<'a, str>> {
        form_urlencoded::parse(self.0.query().unwrap_or_default().as_bytes())
            .filter_map(move |(key, value)| (key == name).then_some(value))
    }

    pub fn parse_optional<T: FromStr<Err: Display>>(&self, name: &str) -> ApiResult<Option<T>> {
        let mut values = self.iter_values(name);
        match (values.next(), values.next()) {
            (_, Some(_)) => Err(ApiError::BadRequest(format!("parameter {name} is repeated"))),
            (value, None) => value.map(|value| parse_parameter(name, &value)).transpose(),
        }
    }

    pub fn parse_required<T: FromStr<Err: Display>>(&self, name: &str) -> ApiResult<T> {
        self.parse_optional(name)?
            .ok_or_else(|| ApiError::BadRequest(format!("parameter {name} is missing")))
    }

    /// Accepts both repeated keys and comma-separated values.
    pub fn parse_list<T: FromStr<Err: Display>>(&self, name: &str) -> ApiResult<Vec<T>> {
        let values: Vec<_> = self.iter_values(name).collect();
        let items = values.iter().flat_map(|value| value.split(','));
        items.map(|item| parse_parameter(name, item)).collect()
    }

    /// Parses a list whose values are all among `choices`.
    pub fn parse_choices(
        &self,
        name: &str,
        choices: &[&'static str],
    ) -> ApiResult<Vec<&'static str>> {
        self.parse_list(name)?
            .iter()
            .map(|value: &String| parse_choice(name, value, choices))
            .collect()
    }

    /// Returns the range that `start_name` and `count` give, with `count` in `1..=max_count`.
    pub fn parse_range(&self, start_name: &str, max_count: u64) -> ApiResult<std::ops::Range<u64>> {
        self.parse_range_of(start_name, self.parse_required("count")?, max_count)
    }

    /// Is `parse_range` for a `count` that the caller has parsed.
    pub fn parse_range_of(
        &self,
        start_name: &str,
        count: u64,
        max_count: u64,
    ) -> ApiResult<std::ops::Range<u64>> {
        let start: u64 = self.parse_required(start_name)?;
        if !(1..=max_count).contains(&count) {
            let message = format!("count is {count}, expected a value from 1 to {max_count}");
            return Err(ApiError::BadRequest(message));
        }
        let end = start.checked_add(count);
        Ok(start
            ..end.ok_or_else(|| ApiError::BadRequest(format!("{start_name} + count overflows")))?)
    }
}
