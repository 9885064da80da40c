//! `/v1/reload`: SIGHUP with an answer.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;

use super::error::{ApiError, ApiResult};
use crate::{Frontend, ReloadStatus};

/// Less than the 60 s after which a connection without progress is closed.
const POLICY_TIMEOUT: Duration = Duration::from_secs(45);

pub async fn reload_config(State(frontend): State<Arc<Frontend>>) -> ApiResult<Json<ReloadStatus>> {
    let status = frontend.reload_config().await;
    if let Some(error) = status.error {
        return Err(ApiError(StatusCode::UNPROCESSABLE_ENTITY, error));
    }
    // The configuration is accepted, also if the list takes longer to follow.
    let _ = tokio::time::timeout(POLICY_TIMEOUT, frontend.blocklist.wait_for_next_policy()).await;
    Ok(Json(status))
}
