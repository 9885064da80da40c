//! The paths of CrowdSec's Local API that bouncers read.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use axum::Json;
use axum::extract::{ConnectInfo, Query, State};
use axum::http::{HeaderMap, Method, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use sodalis_blocklist::{Blocklist, BouncerKind, DecisionFilter, DecisionLog, Delivery, Poll};
use sodalis_host::{Disk, ignore_not_found, write_durably};
use sodalis_protocol::Digest;
use sodalis_protocol::rpc::{decode_value, encode_value};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::Api;
use super::blocklist::OMITTED_HEADER;
use super::budget::Charged;
use super::error::{ApiError, ApiResult};
use super::response_cache::ResponseCache;
use crate::Gateway;

/// In the data directory.
const DECISION_FILE: &str = "decisions-v1";
/// Starts format 2, and precedes the log's hash and the log. Format 1 is only the log.
const FORMAT_LINE: &str = "sodalis decisions 2\n";
/// A response waits this long for the disk.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// Beyond this many bouncers or connections, the half that polled longest ago is forgotten.
const MAX_CURSOR_COUNT: usize = 1 << 15;
const PROXY_HEADERS: [&str; 4] = ["forwarded", "via", "x-forwarded-for", "x-real-ip"];

type Parameters = Query<Vec<(String, String)>>;

#[derive(Default)]
pub struct Bouncers {
    /// `None` until the first poll.
    log: Option<DecisionLog>,
    /// The list that `log` has recorded last.
    recorded_list: Weak<Blocklist>,
    responses: ResponseCache<Poll, Arc<Charged<Bytes>>>,
    /// By a hash of the bouncer's address, `User-Agent` and filter.
    bouncer_cursors: Cursors,
    /// By a hash of the same, its port, and the client that a proxy names.
    connection_cursors: Cursors,
    hasher: RandomState,
    write_lock: Arc<Mutex<()>>,
}

#[derive(Default)]
struct Cursors(HashMap<u64, Cursor>);

/// The log's position and the Unix time at a poll.
#[derive(Clone, Copy)]
struct Cursor {
    sequence: u32,
    second: i64,
}

struct StreamRequest {
    client: SocketAddr,
    headers: HeaderMap,
    filter: DecisionFilter,
    is_startup: bool,
}

impl Cursors {
    fn replace_cursor(&mut self, id: u64, cursor: Cursor) {
        if self.0.len() >= MAX_CURSOR_COUNT {
            let mut seconds = Vec::from_iter(self.0.values().map(|cursor| cursor.second));
            let median = *seconds.select_nth_unstable(MAX_CURSOR_COUNT / 2).1;
            self.0.retain(|_, cursor| cursor.second > median);
        }
        self.0.insert(id, cursor);
    }
}

impl Bouncers {
    fn find_delivery(&self, bouncer_id: u64, connection_id: u64, is_proxied: bool) -> Delivery {
        let Some(&latest) = self.bouncer_cursors.0.get(&bouncer_id) else {
            return Delivery::Unknown;
        };
        // An HTTP/1.1 client reuses a connection only after it has read the whole response.
        match self.connection_cursors.0.get(&connection_id).copied() {
            None => Delivery::Unconfirmed { sequence: latest.sequence, second: latest.second },
            Some(Cursor { sequence, second }) if is_proxied => {
                Delivery::Proxied { sequence, second }
            }
            Some(Cursor { sequence, .. }) if sequence == latest.sequence => {
                Delivery::Exact { sequence }
            }
            Some(Cursor { sequence, .. }) => Delivery::AtLeast { sequence },
        }
    }

    /// Returns the encoded log if it has changed.
    fn record_list(
        &mut self,
        gateway: &Gateway,
        blocklist: &Arc<Blocklist>,
        is_startup: bool,
    ) -> Option<Vec<u8>> {
        if self.recorded_list.ptr_eq(&Arc::downgrade(blocklist)) {
            return None;
        }
        let may_lack_bans = self.log.is_none() && !is_startup;
        let log = self.log.get_or_insert_with(|| read_log(&*gateway.host.get_disk()));
        log.record_changes(blocklist, may_lack_bans, gateway.get_time());
        (self.recorded_list, self.responses) = (Arc::downgrade(blocklist), Default::default());
        Some(encode_log(log))
    }

    /// Moves the bouncer's cursors only if there is a response.
    fn answer_poll(&mut self, api: &Api, request: StreamRequest) -> ApiResult<Arc<Charged<Bytes>>> {
        let StreamRequest { client, headers, filter, is_startup } = request;
        let user_agent = headers.get(header::USER_AGENT).and_then(|value| value.to_str().ok());
        let proxy_values = PROXY_HEADERS.map(|name| headers.get(name));
        let bouncer_id = self.hasher.hash_one((client.ip(), user_agent, &filter));
        let connection_id = self.hasher.hash_one((bouncer_id, client.port(), proxy_values));
        let delivery = match is_startup {
            true => Delivery::Startup,
            false => self.find_delivery(
                bouncer_id,
                connection_id,
                proxy_values.iter().any(Option::is_some),
            ),
        };
        let kind = BouncerKind::from_user_agent(user_agent.unwrap_or_default());
        let second = api.frontend.gateway.get_time().as_second();
        let (poll, log) =
            (Poll { filter, kind, delivery, second }, self.log.get_or_insert_default());
        self.responses.retain_keys(|poll| poll.second == second);
        let body = match self.responses.find_response(&poll) {
            Some(body) => body,
            None => {
                let bytes = log.render_changes(&poll).map_err(ApiError::from_unavailability)?;
                let body = api.budget.charge_bytes(bytes)?;
                self.responses.add_response(poll, body.clone(), body.value.len());
                body
            }
        };
        let cursor = Cursor { sequence: log.get_sequence(), second };
        self.bouncer_cursors.replace_cursor(bouncer_id, cursor);
        self.connection_cursors.replace_cursor(connection_id, cursor);
        Ok(body)
    }
}

/// Returns the list of a dry run. It has no bans whatever the results are, so it needs none.
fn find_dry_run_list(api: &Api) -> Option<Arc<Blocklist>> {
    static EMPTY_LIST: LazyLock<Arc<Blocklist>> = LazyLock::new(Arc::default);
    (!api.frontend.blocklist.settings.enforce).then(|| EMPTY_LIST.clone())
}

/// Like CrowdSec, it answers `null` if no decision matches.
pub async fn list_decisions(
    State(api): State<Api>,
    Query(parameters): Parameters,
) -> ApiResult<Response> {
    let filter =
        DecisionFilter::from_parameters(&parameters).map_err(ApiError::from_invalid_request)?;
    let blocklist = match find_dry_run_list(&api) {
        Some(blocklist) => blocklist,
        None => api.wait_for_blocklist().await?,
    };
    let decisions = blocklist.list_decisions(&filter, api.frontend.gateway.get_time());
    let headers = [(OMITTED_HEADER, blocklist.summary.omitted_count)];
    Ok((headers, Json((!decisions.is_empty()).then_some(decisions))).into_response())
}

/// The response is a list of changes, so an unknown state deletes only the bans that have expired.
pub async fn stream_decisions(
    State(api): State<Api>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Query(parameters): Parameters,
    method: Method,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let filter =
        DecisionFilter::from_parameters(&parameters).map_err(ApiError::from_invalid_request)?;
    let load_list = async || match find_dry_run_list(&api) {
        Some(blocklist) => Ok(blocklist),
        None => api.wait_for_confirmed_blocklist().await,
    };
    load_list().await?;
    let content_type = [(header::CONTENT_TYPE, "application/json")];
    if method == Method::HEAD {
        return Ok(content_type.into_response());
    }
    let mut bouncers = api.bouncers.clone().lock_owned().await;
    // The list is read under the lock, so that the log never returns to an older one.
    let (blocklist, gateway) = (load_list().await?, api.frontend.gateway.clone());
    let omitted_count = [(OMITTED_HEADER, blocklist.summary.omitted_count)];
    let is_startup = parameters.iter().any(|(name, value)| name == "startup" && value == "true");
    let answer_poll = move || {
        let encoded_log = bouncers.record_list(&api.frontend.gateway, &blocklist, is_startup);
        let body =
            bouncers.answer_poll(&api, StreamRequest { client, headers, filter, is_startup });
        (body, encoded_log, bouncers)
    };
    let (body, encoded_log, bouncers) = gateway.host.run_blocking(answer_poll).await;
    if let Some(bytes) = encoded_log {
        let write = write_log(&gateway, &bouncers, bytes);
        let result = timeout(WRITE_TIMEOUT, write).await.unwrap_or_else(|error| Err(error.into()));
        if let Err(error) = result {
            tracing::error!(%error, "after a restart, bouncers may keep bans until they expire");
        }
    }
    Ok((content_type, omitted_count, body?.into_body()).into_response())
}

async fn write_log(gateway: &Gateway, bouncers: &Bouncers, bytes: Vec<u8>) -> io::Result<()> {
    let (disk, guard) = (gateway.host.get_disk(), bouncers.write_lock.clone().lock_owned().await);
    let write = move || {
        let _guard = guard;
        write_durably(&*disk, DECISION_FILE, &[&bytes])
    };
    gateway.host.run_blocking(write).await
}

fn encode_log(log: &DecisionLog) -> Vec<u8> {
    let bytes = encode_value(log);
    [FORMAT_LINE.as_bytes(), &Digest::hash_bytes(FORMAT_LINE, &bytes).0, &bytes].concat()
}

fn decode_log(file: &[u8]) -> anyhow::Result<DecisionLog> {
    let Some(rest) = file.strip_prefix(FORMAT_LINE.as_bytes()) else {
        return Ok(decode_value(file)?);
    };
    match rest.split_first_chunk() {
        Some((hash, bytes)) if *hash == Digest::hash_bytes(FORMAT_LINE, bytes).0 => {
            Ok(decode_value(bytes)?)
        }
        _ => anyhow::bail!("the hash does not match the contents"),
    }
}

fn read_log(disk: &dyn Disk) -> DecisionLog {
    let read_file = || match ignore_not_found(disk.read_file(DECISION_FILE))? {
        Some(bytes) => decode_log(&bytes),
        None => Ok(DecisionLog::default()),
    };
    read_file().unwrap_or_else(|error| {
        tracing::error!(%error, "ignoring {DECISION_FILE}; bouncers may keep bans until they expire");
        DecisionLog::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a file of format 1 with one ban: its prefix, change, three times and flood flag.
    fn encode_first_format() -> Vec<u8> {
        let (prefix, time): (ipnet::IpNet, i64) = ("45.1.2.3/32".parse().unwrap(), 1_800_000_000);
        encode_value(&vec![(prefix, (0_u8, time, false, time + 600, time + 600))])
    }

    #[test]
    fn log_of_format_1_is_read_and_rewritten_unchanged() {
        let log = decode_log(&encode_first_format()).unwrap();
        assert_eq!(encode_value(&decode_log(&encode_log(&log)).unwrap()), encode_first_format());
    }

    #[test]
    fn log_with_any_inverted_bit_is_refused() {
        let file = encode_log(&decode_log(&encode_first_format()).unwrap());
        for bit_index in 0..8 * file.len() {
            let mut damaged = file.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(decode_log(&damaged).is_err(), "bit_index={bit_index}");
        }
    }
}
