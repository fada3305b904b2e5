//! The one error type of the API, on both sides of the connection.

use axum::{
    Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use qvol_core::CallError;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// Status 400.
    Invalid,
    /// Status 403: the role of the caller's certificate does not allow the request.
    Forbidden,
    /// Status 404.
    NotFound,
    /// Status 409: the cluster's state does not allow the request.
    Refused,
    /// Status 503: the request may or may not have taken effect, and can be repeated.
    Unavailable,
}

/// What became of a request that changes something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Done,
    /// It did not take effect, and never will.
    Failed,
    /// It may have taken effect, but will not from now on.
    Superseded,
    /// It is recorded in the store, and is retried.
    Pending,
    /// It may have taken effect, or may later.
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub kind: ErrorKind,
    /// The cause and the next step.
    pub message: String,
    /// Absent from the error of a query, and of a request that was refused before it started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outcome: Option<Outcome>,
}

pub type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    pub fn invalid(message: impl Into<String>) -> Self {
        Self { kind: ErrorKind::Invalid, message: message.into(), outcome: None }
    }

    pub(crate) fn not_found(message: impl Into<String>) -> Self {
        Self { kind: ErrorKind::NotFound, message: message.into(), outcome: None }
    }

    pub(crate) fn volume_not_found(name: &str) -> Self {
        Self::not_found(format!("no volume {name:?}; see `qvol volume list`"))
    }

    pub fn refused(message: impl Into<String>) -> Self {
        Self { kind: ErrorKind::Refused, message: message.into(), outcome: None }
    }

    pub fn unavailable(message: impl Into<String>) -> Self {
        Self { kind: ErrorKind::Unavailable, message: message.into(), outcome: None }
    }

    pub(crate) fn lacks_majority(name: &str) -> Self {
        Self::unavailable(format!("it has no reachable majority; see `qvol volume show {name}`"))
    }

    /// Keeps an outcome that is set already.
    pub(crate) fn with_outcome(self, outcome: Outcome) -> Self {
        Self { outcome: self.outcome.or(Some(outcome)), ..self }
    }

    /// Describes the failure of a call. `operation` completes "cannot ...".
    pub(crate) fn from_call(operation: &str, error: &CallError) -> Self {
        let message = format!("cannot {operation}: {error}");
        match error {
            CallError::Timeout => Self::unavailable(format!(
                "{message}; it may still take effect, so check `qvol status` and retry"
            ))
            .with_outcome(Outcome::Unknown),
            CallError::Busy(_) => Self::unavailable(format!("{message}; retry later")),
            CallError::NotFound | CallError::Deleted => Self::not_found(message),
            CallError::Refused(_) => Self::refused(message),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = match self.kind {
            ErrorKind::Invalid => StatusCode::BAD_REQUEST,
            ErrorKind::Forbidden => StatusCode::FORBIDDEN,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Refused => StatusCode::CONFLICT,
            ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, Json(self)).into_response()
    }
}
