//! `/v1/reload`: SIGHUP with an answer.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;

use super::api::Api;
use super::error::{ApiError, ApiResult};
use crate::ReloadStatus;

/// Less than the 60 s after which a connection without progress is closed.
const POLICY_TIMEOUT: Duration = Duration::from_secs(45);

pub async fn reload_config(State(api): State<Api>) -> ApiResult<Json<ReloadStatus>> {
    let views = api.views.clone();
    let reload = api.main_runtime.spawn(async move { views.reload_config().await });
    let status = reload.await.map_err(ApiError::from_unavailability)?;
    if let Some(error) = status.error {
        return Err(ApiError(StatusCode::UNPROCESSABLE_ENTITY, error));
    }
    // The configuration is accepted, also if the list takes longer to follow.
    let _ = tokio::time::timeout(POLICY_TIMEOUT, api.views.blocklist.wait_for_next_policy()).await;
    Ok(Json(status))
}
