//! `/v1/explain/{address}`: why an address is or is not in the blocklist.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use ipnet::IpNet;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_blocklist::{AllowlistEntry, BlocklistEntry, BlocklistSummary, Protection};
use sodalis_protocol::{Digest, Epoch, GroupId};
use sodalis_sketch::{Kind, Source, Vector};

use super::error::{ApiError, ApiResult};
use crate::results::EntryCursor;
use crate::{EpochSummary, Frontend};

const MAX_EPOCH_COUNT: u64 = 86_400;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExplainQuery {
    epochs: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Explanation {
    pub address: IpAddr,
    /// The /32 or /64 of `address`.
    pub host: IpNet,
    pub searched_epoch_count: usize,
    /// The searched epochs that released the /24 or /48 of `address`.
    pub releases: Vec<Release>,
    pub own_evidence: OwnEvidence,
    pub policy: AppliedPolicy,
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
    pub entry: Option<BlocklistEntry>,
    /// The protected prefixes that overlap the host.
    pub protections: Vec<Protection>,
    pub allowlist: Vec<AllowlistEntry>,
    pub include_prefixes: bool,
    pub min_members: u16,
    pub expiry_seconds: u64,
}

pub async fn explain_address(
    State(frontend): State<Arc<Frontend>>,
    Path(address): Path<IpAddr>,
    Query(query): Query<ExplainQuery>,
) -> ApiResult<Json<Explanation>> {
    let address = address.to_canonical();
    let host = IpNet::new_assert(address, if address.is_ipv4() { 32 } else { 64 }).trunc();
    let epoch_count = query.epochs.unwrap_or(frontend.blocklist.get_window_epoch_count());
    if epoch_count > MAX_EPOCH_COUNT {
        return Err(ApiError::from_invalid_request(format!(
            "epochs = {epoch_count} exceeds {MAX_EPOCH_COUNT}"
        )));
    }
    let ledger = frontend.gateway.get_ledger();
    let end_epoch = ledger.get_head().next_epoch;
    let mut cursor = EntryCursor::new(ledger, Epoch(end_epoch.0.saturating_sub(epoch_count)));
    let (mut releases, mut searched_epoch_count) = (Vec::new(), 0);
    while let Some(entry) = cursor.read_next().await?.filter(|entry| entry.epoch < end_epoch) {
        if let Some(source) = frontend.gateway.find_source(&entry, host).await? {
            let EpochSummary { epoch, start, hash, .. } = frontend.gateway.summarize_entry(&entry);
            let signed_by = entry.signatures.into_keys().collect();
            releases.push(Release { epoch, start, hash, signed_by, source });
        }
        searched_epoch_count += 1;
    }
    let own_evidence = collect_own_evidence(&frontend, address).await;
    let policy = describe_policy(&frontend, host).await;
    Ok(Json(Explanation { address, host, searched_epoch_count, releases, own_evidence, policy }))
}

async fn collect_own_evidence(frontend: &Frontend, address: IpAddr) -> OwnEvidence {
    let evidence = frontend.intake.get_status().evidence;
    let sources = evidence.sources.iter().filter(|source| source.prefix.contains(&address));
    let votes = sources.map(|source| OwnVote {
        kind: source.kind,
        vector: source.vector,
        estimated_packets: source.estimated_packets,
    });
    let votes = votes.collect();
    OwnEvidence { window_probe_count: frontend.intake.count_window_probes(address).await, votes }
}

async fn describe_policy(frontend: &Frontend, host: IpNet) -> AppliedPolicy {
    let service = &frontend.blocklist;
    let overlaps_host = |prefix: IpNet| prefix.contains(&host) || host.contains(&prefix);
    let mut allowlist = service.list_allowlist().await;
    allowlist.retain(|entry| overlaps_host(entry.prefix));
    let mut protections = service.list_protections(&allowlist);
    protections.retain(|protection| overlaps_host(protection.prefix));
    let blocklist = service.get_blocklist();
    AppliedPolicy {
        entry: blocklist.as_ref().and_then(|blocklist| blocklist.find_entry(host)).cloned(),
        blocklist: blocklist.map(|blocklist| blocklist.summary.clone()),
        protections,
        allowlist,
        include_prefixes: service.settings.include_prefixes,
        min_members: service.settings.min_members,
        expiry_seconds: service.settings.expiry_seconds,
    }
}
