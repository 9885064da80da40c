//! `/v1/submissions` and `/v1/alarms`.

use std::io;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use serde::{Deserialize, Serialize};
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

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SubmissionQuery {
    /// Whether to return a record that the disk has refused.
    #[serde(default)]
    unsaved: bool,
}

impl Gateway {
    /// [`Self::find_settled_submission`] that fails for a record which a crash would lose.
    pub async fn find_durable_submission(
        &self,
        epoch: Epoch,
    ) -> io::Result<Option<SubmissionRecord>> {
        let record = self.find_settled_submission(epoch).await?;
        self.outbox.find_record_error(epoch).map_or(Ok(record), |cause| {
            Err(io::Error::other(format!(
                "the record of epoch {epoch} is in memory only, where `unsaved=true` reads it: {cause}"
            )))
        })
    }
}

pub async fn get_submission(
    State(gateway): State<Arc<Gateway>>,
    Path(epoch): Path<Epoch>,
    Query(query): Query<SubmissionQuery>,
) -> ApiResult<Json<SubmissionView>> {
    let record = match query.unsaved {
        true => gateway.find_settled_submission(epoch).await,
        false => gateway.find_durable_submission(epoch).await,
    };
    let record = record.map_err(ApiError::from_unavailability)?.ok_or_else(|| {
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
