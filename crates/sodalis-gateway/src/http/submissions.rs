//! `/v1/submissions` and `/v1/alarms`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use serde::Serialize;
use sodalis_protocol::Epoch;
use sodalis_submitter::{SubmissionRecord, SubmissionState};

use super::error::{ApiError, ApiResult};
use crate::{Alarm, Gateway};

/// Receipts arrive just after the result, so a client that has seen the result waits for them.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Serialize)]
pub struct SubmissionView {
    state: SubmissionState,
    #[serde(flatten)]
    record: SubmissionRecord,
}

pub async fn get_submission(
    State(gateway): State<Arc<Gateway>>,
    Path(epoch): Path<Epoch>,
) -> ApiResult<Json<SubmissionView>> {
    if epoch < gateway.ledger.get_head().next_epoch {
        let wait_for_receipts = async {
            while gateway.open_records.lock().contains_key(&epoch) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let _ = tokio::time::timeout(RECEIPT_TIMEOUT, wait_for_receipts).await;
    }
    let record = gateway.find_submission(epoch).await.map_err(ApiError::from_unavailability)?;
    let record = record.ok_or_else(|| {
        ApiError::from_missing_resource(match gateway.find_abstention(epoch) {
            Some(cause) => format!("this gateway did not submit for epoch {epoch}: {cause}"),
            None => format!("this gateway has no record for epoch {epoch}"),
        })
    })?;
    Ok(Json(SubmissionView { state: record.get_state(), record }))
}

pub async fn list_alarms(State(gateway): State<Arc<Gateway>>) -> Json<Vec<Alarm>> {
    Json(gateway.list_alarms())
}
