//! Serves the configuration history, and tracks which version each member has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_net::Router;
use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Consortium, Digest, Epoch, Name, Party};
use tokio::sync::watch;
use tokio::time::timeout;

pub(super) const POLL_DURATION: Duration = Duration::from_secs(20);

/// Returns [`Consortium::get_next_versions`], after waiting up to [`POLL_DURATION`] for one. If the
/// node's own version `known_version` has another hash, returns the versions from it on, as proof.
#[derive(Serialize, Deserialize)]
pub(super) struct GetNextVersions {
    pub known_version: u32,
    pub known_hash: Option<Digest>,
}

impl Rpc for GetNextVersions {
    const METHOD: &'static str = "consortium.get_next_versions.v1";
    const ACCESS: Access = Access::Consortium;
    const LANE: Lane = Lane::LongPoll;
    type Response = Vec<SignedConfiguration>;
}

#[derive(Serialize, Deserialize)]
pub struct GetVersionReport;

impl Rpc for GetVersionReport {
    const METHOD: &'static str = "consortium.get_version_report.v1";
    const ACCESS: Access = Access::Consortium;
    const LANE: Lane = Lane::LongPoll;
    type Response = VersionReport;
}

/// What one node knows about the spread of configuration versions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct VersionReport {
    /// The node's effective versions, with their first epochs.
    pub versions: BTreeMap<u32, Epoch>,
    /// Why the node refused a version, unless it has accepted one since.
    pub refusal: Option<String>,
    /// The newest version of each member that has polled the node since the node's start.
    pub member_versions: BTreeMap<Name, u32>,
}

pub(super) fn add_routes(
    router: &mut Router,
    consortium: watch::Receiver<Arc<Consortium>>,
    report: Arc<Mutex<VersionReport>>,
) {
    let state = (consortium, report);
    router.add_route(&state, async |(mut consortium, report), caller, request| {
        let GetNextVersions { known_version, known_hash } = request;
        if let Party::Member(member) = caller.party {
            report.lock().member_versions.insert(member, known_version);
        }
        let is_forked = |known: &Consortium| {
            known.find_hash(known_version).is_some_and(|hash| Some(hash) != known_hash)
        };
        let known = consortium
            .wait_for(|known| known.get_latest().version > known_version || is_forked(known));
        let Ok(Ok(known)) = timeout(POLL_DURATION, known).await else { return Ok(Vec::new()) };
        if is_forked(&known) {
            return Ok(known.get_next_versions(known_version - 1).to_vec());
        }
        Ok(known.get_next_versions(known_version).to_vec())
    });
    router.add_route(&state, async |(consortium, report), _, GetVersionReport| {
        let versions = (consortium.borrow().list_effective_versions())
            .map(|configuration| (configuration.version, configuration.first_epoch))
            .collect();
        Ok(VersionReport { versions, ..report.lock().clone() })
    });
}
