//! Errors in the Beacon API's JSON form.

use axum::Json;
use axum::http::header::RETRY_AFTER;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};

use cassowary_protocol::history::ReadItem;
use cassowary_state::StateError;
use cassowary_storage::{HistoryError, StorageError};

use crate::limits::MAX_VALIDATOR_ID_COUNT;
use crate::schema::ErrorMessage;

pub(crate) const ONLY_RECORD_CAUSE: &str = "it has only the slot's record";

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum ApiError {
    #[error("{0}")]
    BadRequest(String),
    /// Only for data that provably does not exist. That the node lacks it proves nothing.
    #[error("{0}")]
    NotFound(String),
    #[error("expected the header Authorization: Bearer TOKEN")]
    NoToken,
    #[error("the token is wrong")]
    WrongToken,
    #[error("the route does not support this method")]
    MethodNotAllowed,
    #[error("expected an Accept header that allows {0}")]
    NotAcceptable(&'static str),
    #[error("the request body did not arrive within its timeout")]
    BodyTimeout,
    #[error("the request body exceeds {0} bytes")]
    BodyTooLarge(usize),
    #[error("id has {0} values, expected at most {MAX_VALIDATOR_ID_COUNT}")]
    TooManyIds(usize),
    #[error("expected Content-Type {0}")]
    UnsupportedMediaType(&'static str),
    #[error("{0} is not yet verified")]
    NotYetVerified(String),
    /// For a finalized block or payload that `Server::read_on_demand` can fetch.
    #[error("slot {} is not yet verified", .0.slot)]
    Absent(ReadItem),
    /// For data that the node lacks, and that a later block or a reorganization can still bring.
    #[error("{subject} is not yet verified by this node: {cause}")]
    NotHeld { subject: String, cause: &'static str },
    /// For data that can exist elsewhere, and that no retry at this node will get.
    #[error("this node does not keep {subject}: {cause}")]
    Gone { subject: String, cause: &'static str },
    #[error("the node has not caught up, so its head and finality are not yet verified")]
    Syncing,
    /// The answer of the health route, with the error code that the client has chosen.
    #[error("the node is not synced: {cause}")]
    Unhealthy { code: StatusCode, cause: String },
    /// Holds the name of the limit, which is also a metric label.
    #[error("the node is busy: it has reached its limit of {0}")]
    Busy(&'static str),
    #[error("internal error: {0}")]
    Internal(String),
}

pub(crate) type ApiResult<T = Response> = Result<T, ApiError>;

impl From<StorageError> for ApiError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Damaged { .. } => {
                Self::NotYetVerified("data that failed its checksum".into())
            }
            error => Self::Internal(error.to_string()),
        }
    }
}

/// Routes check their ranges before they query a state.
impl From<StateError> for ApiError {
    fn from(error: StateError) -> Self {
        Self::Internal(error.to_string())
    }
}

impl ApiError {
    /// `subject` names what was read, such as `slot 7`.
    pub fn from_history(error: HistoryError, subject: std::fmt::Arguments) -> Self {
        match error {
            HistoryError::NotYetVerified => Self::NotYetVerified(subject.to_string()),
            HistoryError::NotHeld => Self::NotHeld {
                subject: format!("the data of {subject}"),
                cause: ONLY_RECORD_CAUSE,
            },
            HistoryError::UnverifiedProofSlot(slot) => {
                Self::NotYetVerified(format!("slot {slot}, which the proof of {subject} needs,"))
            }
            HistoryError::NotFound(_) => Self::NotFound(format!("{subject}: {error}")),
            HistoryError::Pruned => Self::Gone {
                subject: subject.to_string(),
                cause: "it is older than the node retains, so ask another node",
            },
            HistoryError::BadRequest(message) => Self::BadRequest(message),
            HistoryError::Storage(error) => error.into(),
        }
    }

    fn get_status_code(&self) -> StatusCode {
        match self {
            Self::BadRequest(_) => StatusCode::BAD_REQUEST,
            Self::NotFound(_) => StatusCode::NOT_FOUND,
            Self::NoToken => StatusCode::UNAUTHORIZED,
            Self::WrongToken => StatusCode::FORBIDDEN,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::NotAcceptable(_) => StatusCode::NOT_ACCEPTABLE,
            Self::Gone { .. } => StatusCode::GONE,
            Self::BodyTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::BodyTooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Self::TooManyIds(_) => StatusCode::URI_TOO_LONG,
            Self::UnsupportedMediaType(_) => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            Self::NotYetVerified(_)
            | Self::Absent(_)
            | Self::NotHeld { .. }
            | Self::Syncing
            | Self::Busy(_) => StatusCode::SERVICE_UNAVAILABLE,
            Self::Unhealthy { code, .. } => *code,
            Self::Internal(_) => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        match &self {
            Self::Busy(limit) => {
                metrics::counter!("cassowary_api_busy_total", "limit" => *limit).increment(1);
            }
            Self::NotYetVerified(_) | Self::Absent(_) => {
                metrics::counter!("cassowary_api_not_yet_verified_total").increment(1);
            }
            Self::Internal(cause) => tracing::error!(cause, "API request failed"),
            _ => {}
        }
        let status = self.get_status_code();
        let body = ErrorMessage { code: status.as_u16(), message: self.to_string() };
        let mut response = (status, Json(body)).into_response();
        if status == StatusCode::SERVICE_UNAVAILABLE {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}
