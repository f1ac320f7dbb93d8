//! Request bodies: their memory and their decoding.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use cassowary_types::{Decode, Encode};
use futures::StreamExt;
use serde::de::DeserializeOwned;

use crate::error::{ApiError, ApiResult};
use crate::limits::{
    BODY_POOL, MAX_VALIDATOR_FILTER_BYTES, REQUEST_BODY_TIMEOUT, SMALL_BODY_BYTES,
};
use crate::memory::{Account, Charge};
use crate::negotiation::{Format, parse_content_type};
use crate::schema::JSON_MEDIA_TYPE;

/// A longer JSON body gets an error with a position only, because `serde_json` quotes whole values.
const MAX_QUOTED_BODY_BYTES: usize = 64 * 1024;

pub(crate) struct Upload {
    pub body: Bytes,
    /// Not attached to `body`, because the network keeps a published message for several slots.
    pub charges: Vec<Charge>,
}

/// Reads all of `body`. `account` is charged as bytes arrive, not for the declared length.
pub(crate) async fn read_upload(
    body: Body,
    max_bytes: usize,
    account: &Arc<Account>,
) -> ApiResult<Upload> {
    let declared_bytes = body.size_hint().exact().map_or(max_bytes, |length| length as usize);
    if declared_bytes > max_bytes {
        return Err(ApiError::BodyTooLarge(max_bytes));
    }
    let min_bytes = body.size_hint().lower() as usize;
    let read_chunks = async {
        let mut bytes = Vec::with_capacity(declared_bytes.min(SMALL_BODY_BYTES));
        let (mut chunks, mut charges) = (body.into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|error| ApiError::BadRequest(error.to_string()))?;
            let length = bytes.len() + chunk.len();
            if length > declared_bytes {
                return Err(ApiError::BodyTooLarge(max_bytes));
            }
            if length > bytes.capacity() {
                let required_bytes = length.max(min_bytes);
                if required_bytes > BODY_POOL.get_limit(bytes.len(), required_bytes - bytes.len()) {
                    return Err(ApiError::Busy("memory for a JSON body of this size"));
                }
                let capacity = length.max(2 * bytes.capacity()).min(declared_bytes);
                charges.push(account.charge_input(capacity - bytes.capacity()).await?);
                bytes.reserve_exact(capacity - bytes.len());
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok(Upload { body: bytes.into(), charges })
    };
    tokio::time::timeout(REQUEST_BODY_TIMEOUT, read_chunks)
        .await
        .map_err(|_| ApiError::BodyTimeout)?
}

fn report_invalid_body(cause: String) -> ApiError {
    ApiError::BadRequest(format!("invalid body: {cause:.200}"))
}

impl From<ssz::DecodeError> for ApiError {
    fn from(error: ssz::DecodeError) -> Self {
        report_invalid_body(format!("{error:?}"))
    }
}

/// Reads a JSON body that selects validators, and passes it to `convert` while it is charged.
pub(crate) async fn read_filter<Body: DeserializeOwned + Default, T>(
    request: axum::extract::Request,
    account: &Arc<Account>,
    convert: impl FnOnce(Body) -> ApiResult<T>,
) -> ApiResult<T> {
    let is_json = parse_content_type(request.headers()).ok() == Some(Format::Json);
    let upload = read_upload(request.into_body(), MAX_VALIDATOR_FILTER_BYTES, account).await?;
    match is_json {
        _ if upload.body.is_empty() => convert(Body::default()),
        true => convert(parse_json(&upload.body)?),
        false => Err(ApiError::UnsupportedMediaType(JSON_MEDIA_TYPE)),
    }
}

pub(crate) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> ApiResult<T> {
    if body.len() <= MAX_QUOTED_BODY_BYTES {
        return serde_json::from_slice(body)
            .map_err(|error| report_invalid_body(error.to_string()));
    }
    // No field needs these bytes, which the parser would copy or expand up to sixfold.
    if let Some(index) = body.iter().position(|byte| *byte == b'\\' || *byte >= 0x7f) {
        let cause = format!("byte {index} is an escape or is not printable ASCII");
        return Err(report_invalid_body(cause));
    }
    // The parser would copy a long string in any other field into its error.
    let mut previous_string = &body[..0];
    for string in body.split(|byte| *byte == b'"').skip(1).step_by(2) {
        if string.len() > MAX_QUOTED_BODY_BYTES && previous_string != b"transactions" {
            let cause = format!("a string other than transactions has {} bytes", string.len());
            return Err(report_invalid_body(cause));
        }
        previous_string = string;
    }
    serde_json::from_slice(body).map_err(|error| {
        report_invalid_body(format!("error at line {} column {}", error.line(), error.column()))
    })
}

/// Returns the message in `body`, and its SSZ encoding.
pub(crate) fn decode_body<T: Decode + Encode + DeserializeOwned>(
    body: Bytes,
    format: Format,
) -> ApiResult<(T, Bytes)> {
    if format == Format::Ssz {
        return Ok((T::from_ssz_bytes(&body)?, body));
    }
    let message: T = parse_json(&body)?;
    drop(body);
    let ssz_bytes = message.as_ssz_bytes().into();
    Ok((message, ssz_bytes))
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::pin::pin;

    use futures::poll;

    use super::*;
    use crate::limits::REQUEST_BYTES;
    use crate::memory::MemoryBudget;

    const BODY_BYTES: usize = 8 * SMALL_BODY_BYTES;

    /// Returns a body without a declared length that delivers `BODY_BYTES` and never ends.
    fn create_stalled_body() -> Body {
        let chunk = futures::stream::iter([Ok::<_, Infallible>(vec![1; BODY_BYTES])]);
        Body::from_stream(chunk.chain(futures::stream::pending()))
    }

    #[tokio::test]
    async fn upload_is_charged_for_the_bytes_that_have_arrived() {
        let budget = MemoryBudget::new(100 * BODY_BYTES);
        let admission = budget.admit_request().await.unwrap();
        {
            let upload = read_upload(create_stalled_body(), 50 * BODY_BYTES, &admission.account);
            let mut upload = pin!(upload);
            assert!(poll!(&mut upload).is_pending());
            assert_eq!(budget.get_used_bytes(), REQUEST_BYTES + BODY_BYTES - SMALL_BODY_BYTES);
        }
        assert_eq!(budget.get_used_bytes(), REQUEST_BYTES);
    }

    #[tokio::test]
    async fn undeclared_length_is_limited() {
        let admission = MemoryBudget::new(100 * BODY_BYTES).admit_request().await.unwrap();
        let result = read_upload(create_stalled_body(), BODY_BYTES - 1, &admission.account).await;
        assert!(matches!(result, Err(ApiError::BodyTooLarge(_))));
    }

    #[test]
    fn only_transactions_may_be_a_long_string() {
        let value = "a".repeat(MAX_QUOTED_BODY_BYTES + 1);
        for (name, is_valid) in [("transactions", true), ("slot", false)] {
            let body = serde_json::json!({ name: value }).to_string();
            assert_eq!(parse_json::<serde_json::Value>(body.as_bytes()).is_ok(), is_valid);
        }
    }

    #[test]
    fn long_json_string_is_not_expanded_into_the_error() {
        for (character, expected_cause) in [("\u{7f}", "byte 1 is"), ("a", "error at line 1")] {
            let body = format!("\"{}\"", character.repeat(MAX_QUOTED_BODY_BYTES));
            let error = decode_body::<u64>(body.into(), Format::Json).unwrap_err().to_string();
            assert!(error.contains(expected_cause), "{error}");
        }
    }
}
