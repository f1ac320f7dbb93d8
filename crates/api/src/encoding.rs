//! Content negotiation and response bodies.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use axum::extract::FromRequestParts;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cassowary_types::Encode;
use serde::Serialize;

use crate::error::{ApiError, ApiResult};
use crate::schema::{Data, JSON_MEDIA_TYPE, LIGHT_CLIENT_VERSION, SSZ_MEDIA_TYPE};

/// Fits a history record in JSON, the most frequent response.
pub(crate) const TYPICAL_BODY_BYTES: usize = 6 * 1024;
const VERSION_HEADER: HeaderName = HeaderName::from_static("eth-consensus-version");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    Json,
    Ssz,
}

/// The quality values, from 0 to 1, that a request's `Accept` header gives each format.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Accept {
    json_quality: f32,
    ssz_quality: f32,
}

impl Accept {
    fn parse(header: &str) -> Self {
        let (mut json_quality, mut ssz_quality, mut wildcard_quality) = (None, 0.0, 0.0);
        for media_range in header.to_ascii_lowercase().split(',') {
            let mut parts = media_range.split(';').map(str::trim);
            let media_type = parts.next();
            let quality = parts.find_map(|part| part.strip_prefix("q=")?.parse().ok());
            match media_type {
                Some(JSON_MEDIA_TYPE) => json_quality = quality.or(Some(1.0)),
                Some(SSZ_MEDIA_TYPE) => ssz_quality = quality.unwrap_or(1.0),
                Some("*/*" | "application/*") => wildcard_quality = quality.unwrap_or(1.0),
                _ => {}
            }
        }
        Self { json_quality: json_quality.unwrap_or(wildcard_quality), ssz_quality }
    }

    pub fn allows_json(self) -> bool {
        self.json_quality > 0.0
    }

    pub fn get_preferred_format(self) -> Format {
        if self.ssz_quality >= self.json_quality { Format::Ssz } else { Format::Json }
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Accept {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let header = parts.headers.get(ACCEPT).and_then(|header| header.to_str().ok());
        let accept = Self::parse(header.unwrap_or("*/*"));
        let is_acceptable = accept.allows_json() || accept.ssz_quality > 0.0;
        is_acceptable.then_some(accept).ok_or(ApiError::NotAcceptable)
    }
}

/// A JSON body with the Beacon API's optional metadata.
#[derive(Serialize)]
pub(crate) struct Annotated<T> {
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    execution_optimistic: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    finalized: Option<bool>,
    data: T,
}

impl<T> Annotated<T> {
    pub fn new(data: T) -> Self {
        Self { version: None, execution_optimistic: None, finalized: None, data }
    }

    pub fn with_version(self, version: &'static str) -> Self {
        Self { version: Some(version), ..self }
    }

    pub fn with_finality(self, is_finalized: bool) -> Self {
        Self { execution_optimistic: Some(false), finalized: Some(is_finalized), ..self }
    }
}

impl<T: Serialize + Encode> Annotated<&T> {
    pub fn encode(&self, format: Format) -> Encoded {
        let bytes = match format {
            Format::Json => serialize_json(self),
            Format::Ssz => self.data.as_ssz_bytes().into(),
        };
        Encoded { bytes, format, version: self.version }
    }
}

/// A response body. Clones share its bytes.
#[derive(Clone, Debug)]
pub(crate) struct Encoded {
    pub bytes: Bytes,
    pub format: Format,
    pub version: Option<&'static str>,
}

impl IntoResponse for Encoded {
    fn into_response(self) -> Response {
        let mut response = Response::new(self.bytes.into());
        let media_type = match self.format {
            Format::Json => const { HeaderValue::from_static(JSON_MEDIA_TYPE) },
            Format::Ssz => const { HeaderValue::from_static(SSZ_MEDIA_TYPE) },
        };
        response.headers_mut().insert(CONTENT_TYPE, media_type);
        if let Some(version) = self.version {
            response.headers_mut().insert(VERSION_HEADER, HeaderValue::from_static(version));
        }
        response
    }
}

/// The encodings of the latest light-client update of one kind, which every client asks for.
pub(crate) struct EncodingCache<T>(ArcSwapOption<(Arc<T>, [Encoded; 2])>);

impl<T> Default for EncodingCache<T> {
    fn default() -> Self {
        Self(ArcSwapOption::empty())
    }
}

impl<T: Serialize + Encode> EncodingCache<T> {
    pub fn encode(&self, update: &Arc<T>, format: Format) -> Encoded {
        if let Some((cached_update, encodings)) = self.0.load().as_deref()
            && Arc::ptr_eq(cached_update, update)
        {
            return encodings[format as usize].clone();
        }
        let body = Annotated::new(&**update).with_version(LIGHT_CLIENT_VERSION);
        let encodings = [Format::Json, Format::Ssz].map(|format| body.encode(format));
        let encoded = encodings[format as usize].clone();
        self.0.store(Some(Arc::new((Arc::clone(update), encodings))));
        encoded
    }
}

pub(crate) fn serialize_json(value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::with_capacity(TYPICAL_BODY_BYTES);
    serde_json::to_writer(&mut bytes, value).expect("response types have only string keys");
    // Limits count a body's length, so it must not keep a larger allocation.
    bytes.into_boxed_slice().into()
}

pub(crate) fn encode_json(value: &impl Serialize) -> Encoded {
    Encoded { bytes: serialize_json(value), format: Format::Json, version: None }
}

/// Encodes `{"data": data}`.
pub(crate) fn encode_data(data: impl Serialize) -> Encoded {
    encode_json(&Data { data })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quality_values_select_the_format() {
        for (header, expected_format, allows_json) in [
            ("*/*", Format::Json, true),
            ("Application/JSON", Format::Json, true),
            ("application/octet-stream", Format::Ssz, false),
            ("application/octet-stream;q=1,application/json;q=0.9", Format::Ssz, true),
            ("application/octet-stream; q=0.5, application/json", Format::Json, true),
            ("application/json;q=0, */*, application/octet-stream;q=0.1", Format::Ssz, false),
        ] {
            let accept = Accept::parse(header);
            assert_eq!(accept.get_preferred_format(), expected_format, "{header}");
            assert_eq!(accept.allows_json(), allows_json, "{header}");
        }
    }
}
