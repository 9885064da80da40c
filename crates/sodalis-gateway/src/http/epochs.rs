//! `/v1/epochs` and `/v1/stream`.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use serde::Deserialize;
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::Entry;
use tokio::time::{Instant, timeout};

use super::api::{Api, LOAD_TIMEOUT};
use super::documents::{Document, DocumentFormat};
use super::error::{ApiError, ApiResult};
use super::streaming::{
    BodySender, JSON_LINES, SERVER_SENT_EVENTS, parse_last_event_id, stream_response,
};
use crate::results::EntryCursor;
use crate::{EpochSummary, Gateway};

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

enum ResultView {
    Full(Arc<Document>),
    Summary(EpochSummary),
}

impl Api {
    /// Returns `None` if the findings are no longer retained, which readers skip like such an entry.
    async fn find_view(&self, entry: &Entry, is_summary: bool) -> ApiResult<Option<ResultView>> {
        match self.load_view(entry, is_summary).await {
            Err(ApiError(StatusCode::NOT_FOUND, _)) => Ok(None),
            result => result.map(Some),
        }
    }

    async fn load_view(&self, entry: &Entry, is_summary: bool) -> ApiResult<ResultView> {
        Ok(match is_summary {
            true => ResultView::Summary(self.views.gateway.load_summary(entry).await?),
            false => ResultView::Full(self.load_document(entry, DocumentFormat::Json).await?),
        })
    }
}

impl ResultView {
    /// Sends `prefix`, the JSON on one line, and `suffix`.
    async fn send_to_body(
        self,
        body: &BodySender,
        prefix: &str,
        suffix: &str,
    ) -> anyhow::Result<()> {
        match self {
            Self::Full(document) => document.send_to_body(body, prefix, suffix).await?,
            Self::Summary(summary) => {
                let json = serde_json::to_string(&summary)?;
                body.send_bytes(format!("{prefix}{json}{suffix}")).await?;
            }
        }
        Ok(())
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
    ledger.read_entry(epoch).await?.ok_or_else(|| match catch_up.and(gateway.check_catch_up()) {
        Ok(()) => {
            ApiError::from_missing_resource(format!("no verified result for epoch {selector}"))
        }
        Err(cause) => ApiError::from_unavailability(cause),
    })
}

pub async fn get_epoch(
    State(api): State<Api>,
    Path(selector): Path<String>,
    Query(query): Query<EpochQuery>,
) -> ApiResult<Response> {
    let entry = find_entry(&api.views.gateway, &selector).await?;
    let view = api.load_view(&entry, query.summary).await?;
    Ok(stream_response("application/json", |body| async move {
        view.send_to_body(&body, "", "\n").await
    }))
}

pub async fn list_epochs(
    State(api): State<Api>,
    Query(query): Query<RangeQuery>,
) -> ApiResult<Response> {
    let (gateway, first_epoch) =
        (&api.views.gateway, query.after.map_or(Epoch(0), |after| after + 1));
    let ledger = gateway.get_ledger();
    let is_stored =
        |limit| first_epoch.0.saturating_add(limit as u64) <= ledger.get_head().next_epoch.0;
    if query.after.is_none() || !query.limit.is_some_and(is_stored) {
        let _ = timeout(LOAD_TIMEOUT, gateway.wait_for_catch_up()).await;
        gateway.check_catch_up().map_err(ApiError::from_unavailability)?;
    }
    let mut cursor = EntryCursor::new(ledger, first_epoch);
    let end_epoch = ledger.get_head().next_epoch;
    Ok(stream_response(JSON_LINES, |body| async move {
        let mut remaining_count = query.limit.unwrap_or(usize::MAX);
        while remaining_count > 0 && cursor.get_next_epoch() < end_epoch {
            let Some(entry) = cursor.read_next().await? else {
                return api.views.gateway.check_catch_up().map_err(anyhow::Error::msg);
            };
            if let Some(view) = api.find_view(&entry, query.summary).await? {
                view.send_to_body(&body, "", "\n").await?;
                remaining_count -= 1;
            }
        }
        Ok(())
    }))
}

pub async fn stream_epochs(
    State(api): State<Api>,
    Query(query): Query<RangeQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let (gateway, request_time) = (api.views.gateway.clone(), Instant::now());
    let after = parse_last_event_id(&headers)?.map(Epoch).or(query.after);
    let (is_caught_up, head_epoch) =
        (gateway.check_catch_up().is_ok(), gateway.get_ledger().get_head().next_epoch);
    let permit = api.budget.admit_stream()?;
    Ok(stream_response(SERVER_SENT_EVENTS, |body| async move {
        let _permit = permit;
        let first_epoch = match after {
            Some(after) => after + 1,
            None if is_caught_up => head_epoch,
            None => {
                body.keep_alive_until(gateway.wait_for_catch_up()).await?;
                let elapsed_millis = request_time.elapsed().as_millis() as u64;
                let request_millis = gateway.clock.get_unix_millis().saturating_sub(elapsed_millis);
                let request_epoch = gateway.get_consortium().get_epoch_at(request_millis);
                request_epoch.min(gateway.get_ledger().get_head().next_epoch).max(head_epoch)
            }
        };
        let mut cursor = EntryCursor::new(gateway.get_ledger(), first_epoch);
        for _ in 0..query.limit.unwrap_or(usize::MAX) {
            let (entry, view) = loop {
                let entry = body.keep_alive_until(cursor.wait_for_next()).await?;
                if let Some(view) = api.find_view(&entry, query.summary).await? {
                    break (entry, view);
                }
            };
            view.send_to_body(&body, &format!("id: {}\ndata: ", entry.epoch), "\n\n").await?;
        }
        Ok(())
    }))
}
