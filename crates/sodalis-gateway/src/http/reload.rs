//! `/v1/reload`: SIGHUP with an answer.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;

use super::error::{ApiError, ApiResult};
use crate::{MaterializedViews, ReloadStatus};

/// Less than the 60 s after which a connection without progress is closed.
const POLICY_TIMEOUT: Duration = Duration::from_secs(45);

pub async fn reload_config(
    State(views): State<Arc<MaterializedViews>>,
) -> ApiResult<Json<ReloadStatus>> {
    let status = views.reload_config().await;
    if let Some(error) = status.error {
        return Err(ApiError(StatusCode::UNPROCESSABLE_ENTITY, error));
    }
    // The configuration is accepted, also if the list takes longer to follow.
    let _ = tokio::time::timeout(POLICY_TIMEOUT, views.blocklist.wait_for_next_policy()).await;
    Ok(Json(status))
}
