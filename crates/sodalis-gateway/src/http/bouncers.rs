//! The paths of CrowdSec's Local API that bouncers read.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{ConnectInfo, Query, State};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use jiff::Timestamp;
use serde::Deserialize;
use sodalis_blocklist::{Decision, DecisionFilter, DecisionLog, Poll};
use sodalis_host::{Disk, ignore_not_found, write_durably};
use sodalis_protocol::Digest;
use sodalis_protocol::rpc::{decode_value, encode_value};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::Api;
use super::error::{ApiError, ApiResult};
use crate::Gateway;

/// In the data directory.
const DECISION_FILE: &str = "decisions-v1";
/// Starts format 2, and precedes the log's hash and the log. Format 1 is only the log.
const FORMAT_LINE: &str = "sodalis decisions 2\n";
/// A response waits this long for the disk.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_BOUNCER_COUNT: usize = 4096;

#[derive(Default)]
pub struct Bouncers {
    /// `None` until the first poll.
    log: Option<DecisionLog>,
    /// The most recent caller last.
    last_polls: VecDeque<LastPoll>,
    hasher: RandomState,
    write_lock: Arc<Mutex<()>>,
}

struct LastPoll {
    /// A hash of the bouncer's address, `User-Agent` and filter.
    bouncer_id: u64,
    /// A hash of its port, and of the client that a proxy names.
    connection_id: u64,
    time: Timestamp,
}

#[derive(Deserialize)]
pub struct StreamQuery {
    #[serde(default)]
    startup: bool,
}

/// Like CrowdSec, it answers `null` if no decision matches.
pub async fn list_decisions(
    State(api): State<Api>,
    Query(filter): Query<DecisionFilter>,
) -> ApiResult<Json<Option<Vec<Decision>>>> {
    let decisions =
        api.wait_for_blocklist().await?.list_decisions(&filter, api.frontend.gateway.get_time());
    let decisions = decisions.map_err(ApiError::from_invalid_request)?;
    Ok(Json((!decisions.is_empty()).then_some(decisions)))
}

/// The response is a list of changes, so an unknown state deletes only the bans that have expired.
pub async fn stream_decisions(
    State(api): State<Api>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Query(query): Query<StreamQuery>,
    Query(filter): Query<DecisionFilter>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    api.wait_for_confirmed_blocklist().await?;
    let mut bouncers = api.bouncers.clone().lock_owned().await;
    // The list is read under the lock, so that the log never returns to an older one.
    let (blocklist, gateway) =
        (api.wait_for_confirmed_blocklist().await?, api.frontend.gateway.clone());
    let answer_poll = move || {
        let (gateway, Bouncers { log, last_polls, hasher, .. }) =
            (&api.frontend.gateway, &mut *bouncers);
        let (disk, time) = (gateway.host.get_disk(), gateway.get_time());
        let may_lack_bans = log.is_none() && !query.startup;
        let log = log.get_or_insert_with(|| read_log(&*disk));
        let encoded_log =
            log.record_changes(&blocklist, may_lack_bans, time).then(|| encode_log(log));
        let user_agent = headers.get(header::USER_AGENT).and_then(|value| value.to_str().ok());
        let bouncer_id = hasher.hash_one((client.ip(), user_agent, &filter));
        let connection_id = hasher.hash_one((client.port(), headers.get("x-forwarded-for")));
        let previous_poll =
            last_polls.iter().find(|poll| poll.bouncer_id == bouncer_id && !query.startup);
        let changes = log.list_changes(&Poll {
            filter: &filter,
            user_agent: user_agent.unwrap_or_default(),
            previous_time: previous_poll.map(|poll| poll.time),
            // An HTTP/1.1 client reuses a connection only after it has read the whole response.
            has_previous_response: previous_poll
                .is_some_and(|poll| poll.connection_id == connection_id),
            time,
        });
        let body = api
            .budget
            .charge_bytes(serde_json::to_vec(&changes).map_err(ApiError::from_unavailability)?)?;
        last_polls.retain(|poll| poll.bouncer_id != bouncer_id);
        if last_polls.len() == MAX_BOUNCER_COUNT {
            last_polls.pop_front();
        }
        last_polls.push_back(LastPoll { bouncer_id, connection_id, time });
        ApiResult::Ok((body, encoded_log, bouncers))
    };
    let (body, encoded_log, bouncers) = gateway.host.run_blocking(answer_poll).await?;
    if let Some(bytes) = encoded_log {
        let write = write_log(&gateway, &bouncers, bytes);
        let result = timeout(WRITE_TIMEOUT, write).await.unwrap_or_else(|error| Err(error.into()));
        if let Err(error) = result {
            tracing::error!(%error, "after a restart, bouncers may keep bans until they expire");
        }
    }
    Ok(([(header::CONTENT_TYPE, "application/json")], body.into_body()).into_response())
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
