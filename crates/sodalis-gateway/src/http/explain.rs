//! `/v1/explain` and `/v1/history`: why an address or prefix is or is not in the blocklist.

use std::net::IpAddr;
use std::path::PathBuf;

use axum::Json;
use axum::extract::{Path, Query, State};
use ipnet::IpNet;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_blocklist::{
    AllowlistEntry, BlocklistEntry, BlocklistSummary, Origin, OutputSettings, Protection,
    parse_prefix,
};
use sodalis_history::AddressHistory;
use sodalis_protocol::{Digest, Epoch, GroupId};
use sodalis_sketch::{Findings, Kind, Source, Vector};
use tokio::time::timeout;

use super::api::{Api, LOAD_TIMEOUT};
use super::error::{ApiError, ApiResult};
use crate::clock::convert_to_timestamp;
use crate::results::ResultError;
use crate::{EpochSummary, Gateway, MaterializedViews};

const MAX_EPOCH_COUNT: u64 = 86_400;
/// Without `epochs`, the search for signed releases ends after this many bytes of results, which
/// takes about 0.2 s.
const DEFAULT_SEARCH_BYTES: usize = 48 << 20;
const MAX_ENTRY_COUNT: usize = 100;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExplainQuery {
    epochs: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Explanation {
    pub address: IpAddr,
    /// The /32 or /64 of `address`, or the requested prefix if that is shorter.
    pub host: IpNet,
    /// Of `host`; absent without an `[enrichment]` table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
    pub searched_epoch_count: usize,
    /// The searched epochs that released the /24 or /48 of `address`.
    pub releases: Vec<Release>,
    pub own_evidence: OwnEvidence,
    pub policy: AppliedPolicy,
    pub history: AddressHistory,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Release {
    pub epoch: Epoch,
    pub start: Timestamp,
    pub hash: Digest,
    pub signed_by: Vec<GroupId>,
    /// Its `hosts` are the explained host, or none.
    pub source: Source,
}

/// What this member saw, as of the last closed epoch.
#[derive(Debug, Serialize, Deserialize)]
pub struct OwnEvidence {
    /// A lower bound on the host's probes in the scan window.
    pub window_probe_count: u32,
    /// The member's votes for the /24 or /48, if they are among its 1,000 heaviest.
    pub votes: Vec<OwnVote>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct OwnVote {
    pub kind: Kind,
    pub vector: Option<Vector>,
    pub estimated_packets: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AppliedPolicy {
    /// `None` while the gateway is reading its ledger.
    pub blocklist: Option<BlocklistSummary>,
    /// The entry that contains the host.
    pub entry: Option<BlocklistEntry>,
    /// The entries that overlap it. `entries` has the first 100.
    pub entry_count: usize,
    pub entries: Vec<BlocklistEntry>,
    /// The outputs that select one of those entries and are no dry run.
    pub enforcing_outputs: Vec<PathBuf>,
    /// The protected prefixes that overlap the host.
    pub protections: Vec<Protection>,
    pub allowlist: Vec<AllowlistEntry>,
    pub include_prefixes: bool,
    pub min_members: u16,
    pub expiry_seconds: u64,
}

pub async fn get_history(
    State(api): State<Api>,
    Path(text): Path<String>,
) -> ApiResult<Json<AddressHistory>> {
    let prefix = parse_prefix(&text).map_err(ApiError::from_invalid_request)?;
    use_history(&api, read_history(&api.views, prefix)).await.map(Json)
}

/// Runs `read` once the history is complete, and while no other lookup runs.
pub(super) async fn use_history<T>(
    api: &Api,
    read: impl Future<Output = ApiResult<T>>,
) -> ApiResult<T> {
    let mut is_loaded = api.views.is_history_loaded.subscribe();
    if timeout(LOAD_TIMEOUT, is_loaded.wait_for(|is_loaded| *is_loaded)).await.is_ok() {
        let _guard = api.lookup_lock.lock().await;
        let output = read.await?;
        // A rebuild may have started since.
        if *is_loaded.borrow() {
            return Ok(output);
        }
    }
    Err(ApiError::from_unavailability("the history is still being read from the ledger"))
}

pub async fn explain_prefix(
    State(api): State<Api>,
    Path(text): Path<String>,
    Query(query): Query<ExplainQuery>,
) -> ApiResult<Json<Explanation>> {
    let prefix = parse_prefix(&text).map_err(ApiError::from_invalid_request)?;
    let (views, address) = (&api.views, prefix.addr());
    let (epoch_count, max_bytes) = match query.epochs {
        None => {
            let (blocklist, epoch) = (&views.blocklist, views.gateway.get_current_epoch());
            let slow_count = u64::from(blocklist.count_slow_scan_epochs(epoch));
            (blocklist.get_window_epoch_count() + slow_count, DEFAULT_SEARCH_BYTES)
        }
        Some(count) if count <= MAX_EPOCH_COUNT => (count, usize::MAX),
        Some(count) => {
            return Err(ApiError::from_invalid_request(format!(
                "epochs = {count} exceeds {MAX_EPOCH_COUNT}"
            )));
        }
    };
    let _guard = api.lookup_lock.lock().await;
    let history = read_history(views, prefix).await?;
    let (releases, searched_epoch_count) =
        search_releases(&views.gateway, &history, epoch_count, max_bytes).await?;
    Ok(Json(Explanation {
        address,
        host: history.prefix,
        origin: views.blocklist.get_policy().enrichment.create_lookup()(history.prefix).cloned(),
        searched_epoch_count,
        releases,
        own_evidence: collect_own_evidence(views, address).await,
        policy: describe_policy(views, history.prefix).await,
        history,
    }))
}

async fn read_history(views: &MaterializedViews, prefix: IpNet) -> ApiResult<AddressHistory> {
    AddressHistory::check_prefix(prefix).map_err(ApiError::from_invalid_request)?;
    let store = views.store.clone();
    let history = views.gateway.run_api_job(move || store.addresses.read_history(prefix));
    history.await.map_err(ApiError::from_unavailability)
}

/// Searches the newest `epoch_count` results backwards, and reads only those that `history` does
/// not exclude. Returns the releases in order, and the number of epochs searched.
async fn search_releases(
    gateway: &Gateway,
    history: &AddressHistory,
    epoch_count: u64,
    max_bytes: usize,
) -> ApiResult<(Vec<Release>, usize)> {
    let (ledger, consortium) = (gateway.get_ledger(), gateway.get_consortium());
    let end_epoch = ledger.get_head().next_epoch;
    let oldest_epoch =
        ledger.read_entries(Epoch(0), 1).await?.first().map_or(end_epoch, |entry| entry.epoch);
    let (mut releases, mut searched_count, mut read_bytes) = (Vec::new(), 0, 0);
    for epoch in (oldest_epoch.0..end_epoch.0).rev().take(epoch_count as usize).map(Epoch) {
        searched_count += 1;
        if !history.excludes_epoch(epoch, convert_to_timestamp(consortium.get_start_millis(epoch)))
            && let Some(entry) = ledger.read_entry(epoch).await?
            && let Some(body) = match gateway.wait_for_body(&entry).await {
                Err(ResultError::ExpiredBody(_)) => {
                    searched_count -= 1;
                    break;
                }
                body => body?,
            }
        {
            read_bytes += body.len();
            let host = history.prefix;
            let source =
                gateway.run_api_job(move || Findings::find_encoded_source(&body, host)).await;
            if let Some(source) = source.map_err(ApiError::from_unavailability)? {
                let EpochSummary { epoch, start, hash, .. } = gateway.summarize_entry(&entry);
                let signed_by = entry.signatures.into_keys().collect();
                releases.push(Release { epoch, start, hash, signed_by, source });
            }
            if read_bytes > max_bytes {
                break;
            }
        }
    }
    releases.reverse();
    Ok((releases, searched_count))
}

async fn collect_own_evidence(views: &MaterializedViews, address: IpAddr) -> OwnEvidence {
    let evidence = views.intake.get_status().evidence;
    let sources = evidence.sources.iter().filter(|source| source.prefix.contains(&address));
    let votes = sources.map(|source| OwnVote {
        kind: source.kind,
        vector: source.vector,
        estimated_packets: source.estimated_packets,
    });
    let votes = votes.collect();
    // A low-priority thread that held the detector's lock could delay the close.
    let intake = views.intake.clone();
    let count_probes = async move { intake.count_window_probes(address).await };
    let window_probe_count = views.gateway.host.get_compute_runtime().spawn(count_probes).await;
    OwnEvidence { window_probe_count: window_probe_count.unwrap_or_default(), votes }
}

async fn describe_policy(views: &MaterializedViews, host: IpNet) -> AppliedPolicy {
    let (service, policy) = (&views.blocklist, views.blocklist.get_policy());
    let overlaps_host = |prefix: IpNet| prefix.contains(&host) || host.contains(&prefix);
    let mut allowlist = service.list_allowlist();
    allowlist.retain(|entry| overlaps_host(entry.prefix));
    let mut protections = service.list_protections(&policy, &allowlist);
    protections.retain(|protection| overlaps_host(protection.prefix));
    let blocklist = service.get_blocklist();
    let entries =
        blocklist.as_ref().map(|it| it.find_overlapping(host).into_owned()).unwrap_or_default();
    let is_enforcing = |output: &&OutputSettings| {
        (blocklist.as_ref().zip(output.resolve_policy().ok())).is_some_and(|(blocklist, policy)| {
            let selected = service.select_entries(&policy, blocklist);
            selected.summary.enforce && !selected.find_overlapping(host).is_empty()
        })
    };
    let enforcing_outputs = policy.settings.outputs.iter().filter(is_enforcing);
    AppliedPolicy {
        enforcing_outputs: enforcing_outputs.map(|output| output.path.clone()).collect(),
        entry_count: entries.len(),
        entries: entries.iter().take(MAX_ENTRY_COUNT).copied().collect(),
        entry: blocklist.as_ref().and_then(|blocklist| blocklist.find_entry(host)),
        blocklist: blocklist.map(|blocklist| blocklist.summary.clone()),
        protections,
        allowlist,
        include_prefixes: policy.settings.include_prefixes,
        min_members: policy.settings.min_members,
        expiry_seconds: policy.settings.expiry_seconds,
    }
}
