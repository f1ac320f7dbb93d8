//! Response bodies.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use axum::http::header::{CONTENT_TYPE, VARY};
use axum::http::{HeaderName, HeaderValue};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cassowary_types::Encode;
use serde::Serialize;

use crate::negotiation::Format;
use crate::schema::{Data, JSON_MEDIA_TYPE, LIGHT_CLIENT_VERSION, SSZ_MEDIA_TYPE};

/// Fits a history record in JSON, the most frequent response.
pub(crate) const TYPICAL_BODY_BYTES: usize = 6 * 1024;
pub(crate) const VERSION_HEADER: HeaderName = HeaderName::from_static("eth-consensus-version");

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
        self.encode_with(format, T::as_ssz_bytes)
    }

    /// Is `encode` for a type that has a faster SSZ encoder than the derived one.
    pub fn encode_with(&self, format: Format, encode_ssz: fn(&T) -> Vec<u8>) -> Encoded {
        let bytes = match format {
            Format::Json => serialize_json(self),
            Format::Ssz => encode_ssz(self.data).into(),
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
        response.headers_mut().insert(VARY, const { HeaderValue::from_static("accept") });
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
