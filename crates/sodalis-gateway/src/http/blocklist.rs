//! `/v1/blocklist`, `/v1/allowlist` and the CrowdSec decision stream.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::extract::{ConnectInfo, Path, Query, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use jiff::Timestamp;
use parking_lot::Mutex;
use serde::Deserialize;
use sodalis_blocklist::{
    AllowlistEntry, AllowlistRequest, Blocklist, DecisionLog, DecisionStream, Format, parse_prefix,
};

use super::error::{ApiError, ApiResult};
use super::streaming::stream_response;
use crate::Frontend;
use crate::blocklist::AllowlistError;

const MAX_BOUNCER_COUNT: usize = 256;

/// A bouncer's address and `User-Agent`.
type BouncerId = (IpAddr, Option<HeaderValue>);

#[derive(Default)]
pub struct Bouncers {
    log: DecisionLog,
    /// The most recent caller last.
    last_polls: VecDeque<(BouncerId, Timestamp)>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlocklistQuery {
    #[serde(default)]
    format: Format,
}

/// Bouncers also send filters, which are ignored.
#[derive(Deserialize)]
pub struct DecisionQuery {
    #[serde(default)]
    startup: bool,
}

impl From<AllowlistError> for ApiError {
    fn from(error: AllowlistError) -> Self {
        let status = match error {
            AllowlistError::Invalid(_) => StatusCode::BAD_REQUEST,
            AllowlistError::NotFound(_) => StatusCode::NOT_FOUND,
            AllowlistError::Storage(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, error.to_string())
    }
}

fn get_loaded_blocklist(frontend: &Frontend) -> ApiResult<Arc<Blocklist>> {
    let blocklist = frontend.blocklist.get_blocklist();
    blocklist
        .ok_or_else(|| ApiError::from_unavailability("the gateway is still reading its ledger"))
}

pub async fn get_blocklist(
    State(frontend): State<Arc<Frontend>>,
    Query(BlocklistQuery { format }): Query<BlocklistQuery>,
) -> ApiResult<Response> {
    let blocklist = get_loaded_blocklist(&frontend)?;
    if blocklist.is_unknown() {
        return Err(ApiError::from_unavailability(
            "the newest epoch is failed, withheld or overdue",
        ));
    }
    let headers = [("sodalis-stale", blocklist.summary.stale.to_string())];
    let (settings, now) = (frontend.blocklist.settings.clone(), frontend.gateway.get_time());
    let response = stream_response(format.get_content_type(), |body| async move {
        let write =
            move |writer: &mut _| format.write_blocklist(writer, &blocklist, &settings, now);
        Ok(body.send_output(write).await?)
    });
    Ok((headers, response).into_response())
}

/// The response is a list of changes, so an unknown state deletes only the bans that have expired.
pub async fn stream_decisions(
    State(frontend): State<Arc<Frontend>>,
    Extension(bouncers): Extension<Arc<Mutex<Bouncers>>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Query(query): Query<DecisionQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    get_loaded_blocklist(&frontend)?;
    let id = (client.ip(), headers.get(header::USER_AGENT).cloned());
    Ok(stream_response("application/json", |body| async move {
        let write = move |writer: &mut _| {
            let changes = bouncers.lock().poll_changes(&frontend, id, query.startup);
            Ok(serde_json::to_writer(writer, &changes)?)
        };
        Ok(body.send_output(write).await?)
    }))
}

impl Bouncers {
    fn poll_changes(
        &mut self,
        frontend: &Frontend,
        id: BouncerId,
        is_startup: bool,
    ) -> DecisionStream {
        let now = frontend.gateway.get_time();
        self.log.record_changes(&frontend.blocklist.get_blocklist().unwrap_or_default(), now);
        let index = self.last_polls.iter().position(|(known_id, _)| *known_id == id);
        let last_poll = index.and_then(|index| self.last_polls.remove(index));
        if self.last_polls.len() == MAX_BOUNCER_COUNT {
            self.last_polls.pop_front();
        }
        self.last_polls.push_back((id, now));
        self.log.list_changes(last_poll.filter(|_| !is_startup).map(|(_, time)| time), now)
    }
}

pub async fn list_allowlist(State(frontend): State<Arc<Frontend>>) -> Json<Vec<AllowlistEntry>> {
    Json(frontend.blocklist.list_allowlist().await)
}

/// `Json` requires its content type, which a form on another web site cannot send.
pub async fn add_to_allowlist(
    State(frontend): State<Arc<Frontend>>,
    Json(request): Json<AllowlistRequest>,
) -> ApiResult<Json<AllowlistEntry>> {
    Ok(Json(frontend.blocklist.add_to_allowlist(request).await?))
}

pub async fn remove_from_allowlist(
    State(frontend): State<Arc<Frontend>>,
    Path(prefix): Path<String>,
) -> ApiResult<Json<AllowlistEntry>> {
    let prefix = parse_prefix(&prefix).map_err(ApiError::from_invalid_request)?;
    Ok(Json(frontend.blocklist.remove_from_allowlist(prefix).await?))
}
