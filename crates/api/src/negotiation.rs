//! The formats that a request's `Accept` and `Content-Type` headers name.

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::request::Parts;

use crate::error::{ApiError, ApiResult};
use crate::schema::{JSON_MEDIA_TYPE, SSZ_MEDIA_TYPE};

const BOTH_MEDIA_TYPES: &str = "application/json or application/octet-stream";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    Json,
    Ssz,
}

/// Extracts the formats that a request accepts, and rejects one that accepts neither.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Accept {
    json: Preference,
    ssz: Preference,
}

/// What the most specific media range that matches a format says about it.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
struct Preference {
    /// From 0 to 1.
    quality: f32,
    /// From 1 for `*/*` to `EXACT_SPECIFICITY`.
    specificity: usize,
}

const EXACT_SPECIFICITY: usize = 3;

impl Accept {
    /// Follows RFC 9110. Several header lines are one list, and an empty list accepts anything.
    fn parse(headers: &HeaderMap) -> Self {
        let lines = headers.get_all(ACCEPT).into_iter().filter_map(|line| line.to_str().ok());
        let ranges =
            lines.flat_map(|line| line.split(',')).filter(|range| !range.trim().is_empty());
        let mut ranges = ranges.peekable();
        let default_range = ranges.peek().is_none().then_some("*/*");
        let (mut json, mut ssz) = <(Preference, Preference)>::default();
        for range in ranges.chain(default_range) {
            let mut parts = range.split(';').map(str::trim);
            let range_type = parts.next().unwrap_or_default();
            let quality = parts
                .find_map(|part| part.strip_prefix(['q', 'Q'])?.strip_prefix('=')?.parse().ok());
            let quality = quality.filter(|value| (0.0..=1.0).contains(value)).unwrap_or(1.0);
            for (preference, media_type) in
                [(&mut json, JSON_MEDIA_TYPE), (&mut ssz, SSZ_MEDIA_TYPE)]
            {
                let patterns = ["*/*", "application/*", media_type];
                let index = patterns.iter().position(|it| it.eq_ignore_ascii_case(range_type));
                let specificity = index.map_or(0, |index| index + 1);
                if specificity > preference.specificity {
                    *preference = Preference { quality, specificity };
                }
            }
        }
        Self { json, ssz }
    }

    pub fn allows_json(self) -> bool {
        self.json.quality > 0.0
    }

    /// At equal quality, SSZ is chosen only if the request names it.
    pub fn get_preferred_format(self) -> Format {
        let is_named = self.ssz.specificity == EXACT_SPECIFICITY;
        let is_ssz = self.ssz > self.json || (is_named && self.ssz == self.json);
        if is_ssz { Format::Ssz } else { Format::Json }
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Accept {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let accept = Self::parse(&parts.headers);
        let is_acceptable = accept.allows_json() || accept.ssz.quality > 0.0;
        let error = ApiError::NotAcceptable(BOTH_MEDIA_TYPES);
        is_acceptable.then_some(accept).ok_or(error)
    }
}

/// Rejects a request that does not accept JSON.
pub(crate) struct AcceptJson;

impl<S: Send + Sync> FromRequestParts<S> for AcceptJson {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let allows_json = Accept::parse(&parts.headers).allows_json();
        allows_json.then_some(Self).ok_or(ApiError::NotAcceptable(JSON_MEDIA_TYPE))
    }
}

pub(crate) fn parse_content_type(headers: &HeaderMap) -> ApiResult<Format> {
    let content_type = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let media_type = content_type.and_then(|value| value.split(';').next()).unwrap_or_default();
    match media_type.trim().to_ascii_lowercase().as_str() {
        JSON_MEDIA_TYPE => Ok(Format::Json),
        SSZ_MEDIA_TYPE => Ok(Format::Ssz),
        _ => Err(ApiError::UnsupportedMediaType(BOTH_MEDIA_TYPES)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quality_values_select_the_format() {
        for (header, expected_format, allows_json) in [
            ("", Format::Json, true),
            ("*/*", Format::Json, true),
            ("Application/JSON", Format::Json, true),
            ("application/octet-stream", Format::Ssz, false),
            ("application/octet-stream, application/json", Format::Ssz, true),
            ("application/octet-stream;q=1,application/json;q=0.9", Format::Ssz, true),
            ("application/octet-stream; Q=0.5, application/json", Format::Json, true),
            ("application/json;q=0, */*, application/octet-stream;q=0.1", Format::Ssz, false),
            ("application/json;q=0, */*", Format::Ssz, false),
            ("application/*, */*;q=0", Format::Json, true),
            ("application/json;q=NaN", Format::Json, true),
            ("text/html\napplication/octet-stream", Format::Ssz, false),
        ] {
            let headers = header.split('\n').map(|line| (ACCEPT, line.parse().unwrap()));
            let accept = Accept::parse(&headers.collect());
            assert_eq!(accept.get_preferred_format(), expected_format, "{header}");
            assert_eq!(accept.allows_json(), allows_json, "{header}");
        }
    }
}
