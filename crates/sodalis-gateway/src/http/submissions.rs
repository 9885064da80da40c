//! `/v1/submissions` and `/v1/alarms`.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use serde::Serialize;
use sodalis_protocol::Epoch;
use sodalis_submitter::{SubmissionRecord, SubmissionState};

use super::error::{ApiError, ApiResult};
use crate::{AbstentionCause, AlarmEvidence, Gateway};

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
    let record =
        gateway.find_settled_submission(epoch).await.map_err(ApiError::from_unavailability)?;
    let record = record.ok_or_else(|| {
        ApiError::from_missing_resource(match gateway.find_abstention(epoch) {
            // An earlier process may have ended between its upload and the write of its record.
            Some(cause @ AbstentionCause::ClosedBeforeStart) => {
                format!("this gateway has no record for epoch {epoch}: {cause}")
            }
            Some(cause) => format!("this gateway did not submit for epoch {epoch}: {cause}"),
            None => format!("this gateway has no record for epoch {epoch}"),
        })
    })?;
    Ok(Json(SubmissionView { state: record.get_state(), record }))
}

pub async fn list_alarms(State(gateway): State<Arc<Gateway>>) -> Json<Vec<AlarmEvidence>> {
    Json(gateway.list_alarms().into_iter().map(AlarmEvidence::from).collect())
}
