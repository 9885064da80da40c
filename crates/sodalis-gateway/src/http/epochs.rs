//! `/v1/epochs` and `/v1/stream`.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::{Entry, EpochResult};
use tokio::time::timeout;

use super::error::{ApiError, ApiResult};
use super::streaming::{BodySender, stream_response};
use crate::results::{EntryCursor, ResultError};
use crate::{EpochSummary, Gateway};

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochQuery {
    #[serde(default)]
    summary: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RangeQuery {
    after: Option<Epoch>,
    limit: Option<usize>,
    #[serde(default)]
    summary: bool,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Document {
    Full(Arc<EpochResult>),
    Summary(EpochSummary),
}

impl Document {
    async fn load_entry(
        gateway: &Gateway,
        entry: &Entry,
        is_summary: bool,
    ) -> Result<Self, ResultError> {
        Ok(match is_summary {
            true => Self::Summary(gateway.load_summary(entry).await?),
            false => Self::Full(gateway.load_result(entry).await?),
        })
    }

    /// Sends `prefix`, the document on one line, and `suffix`.
    async fn send_to_body(
        self,
        body: &BodySender,
        prefix: String,
        suffix: &'static str,
    ) -> anyhow::Result<()> {
        let output = body.send_output(move |writer| {
            writer.write_all(prefix.as_bytes())?;
            serde_json::to_writer(&mut *writer, &self)?;
            writer.write_all(suffix.as_bytes())
        });
        Ok(output.await?)
    }
}

/// Returns the entry that a path segment names: an epoch number or `latest`.
pub async fn find_entry(gateway: &Gateway, selector: &str) -> ApiResult<Entry> {
    let (catch_up, ledger) = (gateway.check_catch_up(), gateway.get_ledger());
    let epoch = match selector {
        "latest" => {
            catch_up.as_ref().map_err(ApiError::from_unavailability)?;
            ledger.get_head().next_epoch.get_previous().unwrap_or_default()
        }
        number => Epoch(number.parse().map_err(|_| {
            ApiError::from_invalid_request(format!(
                "epoch {number:?} is neither a number nor \"latest\""
            ))
        })?),
    };
    ledger.read_entry(epoch).await?.ok_or_else(|| match catch_up {
        Ok(()) => {
            ApiError::from_missing_resource(format!("no verified result for epoch {selector}"))
        }
        Err(cause) => ApiError::from_unavailability(cause),
    })
}

pub async fn get_epoch(
    State(gateway): State<Arc<Gateway>>,
    Path(selector): Path<String>,
    Query(query): Query<EpochQuery>,
) -> ApiResult<Response> {
    let entry = find_entry(&gateway, &selector).await?;
    let document = Document::load_entry(&gateway, &entry, query.summary).await?;
    Ok(stream_response("application/json", |body| async move {
        document.send_to_body(&body, String::new(), "\n").await
    }))
}

pub async fn list_epochs(
    State(gateway): State<Arc<Gateway>>,
    Query(query): Query<RangeQuery>,
) -> Response {
    let ledger = gateway.get_ledger();
    let mut cursor = EntryCursor::new(ledger, query.after.map_or(Epoch(0), |after| after + 1));
    let end_epoch = ledger.get_head().next_epoch;
    stream_response("application/x-ndjson", |body| async move {
        let mut remaining_count = query.limit.unwrap_or(usize::MAX);
        while remaining_count > 0
            && cursor.get_next_epoch() < end_epoch
            && let Some(entry) = cursor.read_next().await?
        {
            let document = Document::load_entry(&gateway, &entry, query.summary).await?;
            document.send_to_body(&body, String::new(), "\n").await?;
            remaining_count -= 1;
        }
        Ok(())
    })
}

pub async fn stream_epochs(
    State(gateway): State<Arc<Gateway>>,
    Query(query): Query<RangeQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let last_event_id = headers.get("last-event-id").map(|value| {
        let epoch = value.to_str().ok().and_then(|text| text.trim().parse().ok());
        epoch
            .map(Epoch)
            .ok_or_else(|| ApiError::from_invalid_request("Last-Event-ID is not an epoch number"))
    });
    let ledger = gateway.get_ledger();
    let after = last_event_id.transpose()?.or(query.after);
    let mut cursor =
        EntryCursor::new(ledger, after.map_or(ledger.get_head().next_epoch, |after| after + 1));
    Ok(stream_response("text/event-stream", |body| async move {
        for _ in 0..query.limit.unwrap_or(usize::MAX) {
            let entry = loop {
                match timeout(KEEP_ALIVE_INTERVAL, cursor.wait_for_next()).await {
                    Ok(entry) => break entry,
                    Err(_) => body.send_bytes(":\n\n").await?,
                }
            };
            let document = Document::load_entry(&gateway, &entry, query.summary).await?;
            document.send_to_body(&body, format!("id: {}\ndata: ", entry.epoch), "\n\n").await?;
        }
        Ok(())
    }))
}
