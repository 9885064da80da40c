//! `POST /v1/snapshot`, from which `sodalis backup` copies the store. The method keeps the read-only
//! token from reading the member's own reports.

use axum::extract::State;
use axum::response::Response;

use super::api::Api;
use super::error::{ApiError, ApiResult};
use super::rendering::send_from_thread;
use super::streaming::stream_response;

pub async fn create_snapshot(State(api): State<Api>) -> ApiResult<Response> {
    let guard = (api.snapshot_lock.clone().try_lock_owned())
        .map_err(|_| ApiError::from_unavailability("another snapshot is being sent"))?;
    Ok(stream_response("application/octet-stream", |body| async move {
        let _guard = guard;
        send_from_thread(body, move |output| api.views.store.write_snapshot(output)).await
    }))
}
