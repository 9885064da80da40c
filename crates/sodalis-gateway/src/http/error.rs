//! Error responses: a status code, and the cause in JSON.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use sodalis_ledger::LedgerError;

use crate::results::ResultError;

pub const RETRY_AFTER_SECONDS: u32 = 5;

#[derive(Debug, thiserror::Error)]
#[error("{1}")]
pub struct ApiError(pub StatusCode, pub String);

pub type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    pub fn from_missing_resource(cause: String) -> Self {
        Self(StatusCode::NOT_FOUND, cause)
    }

    pub fn from_unavailability(cause: impl std::fmt::Display) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, format!("{cause:#}"))
    }

    pub fn from_invalid_request(cause: impl std::fmt::Display) -> Self {
        Self(StatusCode::BAD_REQUEST, cause.to_string())
    }
}

impl From<ResultError> for ApiError {
    fn from(error: ResultError) -> Self {
        match error {
            ResultError::ExpiredBody(_) => Self::from_missing_resource(error.to_string()),
            _ => Self::from_unavailability(error),
        }
    }
}

impl From<LedgerError> for ApiError {
    fn from(error: LedgerError) -> Self {
        Self::from_unavailability(error)
    }
}

/// Gives axum's refusals of a query, a path or a body the format of all other errors.
pub async fn convert_rejection(response: Response) -> Response {
    let content_type = response.headers().get(header::CONTENT_TYPE);
    let is_text = content_type.is_some_and(|it| it.as_bytes().starts_with(b"text/plain"));
    let status = response.status();
    if !status.is_client_error() || !is_text {
        return response;
    }
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    ApiError(status, String::from_utf8_lossy(&body).into_owned()).into_response()
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let is_temporary = self.0 == StatusCode::SERVICE_UNAVAILABLE;
        let headers = is_temporary.then_some([(header::RETRY_AFTER, RETRY_AFTER_SECONDS)]);
        // CrowdSec's bouncers read `message`, and crash without it.
        let body = serde_json::json!({ "error": self.1, "message": self.1 });
        (self.0, headers, Json(body)).into_response()
    }
}
