//! Keeps groups that were all restored from a backup from signing published epochs again.
//!
//! Such a group has a ledger, but no entry in its replicated state. It stays so, across restarts and
//! leaders, and signs no seal, vote or entry, until it knows that no process has a longer ledger.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use sodalis_ledger::UPLOAD_WAIT_DURATION;
use sodalis_net::{CallError, Caller};
use sodalis_protocol::epoch::{EPOCH_WINDOW, Record, ReportStall};
use sodalis_protocol::ledger::{ChainHead, Outcome};
use sodalis_protocol::rpc::{Access, Rpc};
use sodalis_protocol::{Epoch, GroupId, Name, Party};
use tokio::time::{Instant, sleep, sleep_until};

use crate::context::NodeContext;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const QUERY_INTERVAL: Duration = Duration::from_millis(250);
/// How long a confirmation waits for a lost version to reach the other groups.
const VERSION_SPREAD_TIMEOUT: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// How many of the awaited parties a message names.
const MAX_NAMED_PARTY_COUNT: usize = 10;

#[derive(Serialize, Deserialize)]
pub struct QueryRestoration;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RestorationStatus {
    /// The end of the node's ledger, or of its group's final epochs if that is later.
    next_epoch: Epoch,
    /// Whether the group is neither new nor restored.
    has_continued: bool,
    /// Whether it may have started from old disks.
    may_be_rolled_back: bool,
    /// Whether it has signed a result that its ledger lacks. Without either, a continued group has the
    /// newest ledger.
    has_signed_result: bool,
    /// The node's newest accepted version.
    version: u32,
    /// Whether the group is new or restored, and [`sodalis_ledger::Ledger::has_lost_version`] holds.
    has_lost_version: bool,
}

impl Rpc for QueryRestoration {
    const METHOD: &'static str = "group.query_restoration.v1";
    const ACCESS: Access = Access::Groups;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 128;
    type Response = RestorationStatus;
}

/// An operator's statement that no process has a longer ledger than its restored group.
#[derive(Default, Serialize, Deserialize)]
pub struct ConfirmRestore {
    /// The members whose reports of a longer ledger do not count, because a report may be false.
    pub ignored_members: Vec<Name>,
}

impl Rpc for ConfirmRestore {
    const METHOD: &'static str = "group.confirm_restore.v1";
    const ACCESS: Access = Access::OwnParty;
    type Response = ();
}

impl NodeContext {
    fn is_state_empty(&self) -> bool {
        self.replica.get_state().is_empty()
    }

    /// Returns whether a majority of the voters may have started with an earlier state since
    /// `next_epoch` closed.
    fn may_be_rolled_back(&self, next_epoch: Epoch) -> bool {
        let fence = *self.replica.get_state().get_fence();
        fence.covers(next_epoch) && !fence.follows_empty_state()
    }

    /// Returns whether the group has signed a result from `next_epoch` on, which may be final elsewhere.
    fn has_signed_result(&self, next_epoch: Epoch) -> bool {
        (self.replica.get_state().get_open_epochs().range(next_epoch..))
            .filter_map(|(_, open)| open.unsigned_entry.as_ref())
            .any(|entry| entry.outcome != Outcome::Failed)
    }

    /// Returns whether this node's ledger has entries of which the replicated state knows nothing.
    pub fn is_restored(&self) -> bool {
        self.is_state_empty() && self.ledger.get_head() != self.get_consortium().get_genesis()
    }

    /// Returns the end of the final epochs that a member can expect from this group.
    pub fn get_final_head(&self) -> ChainHead {
        if self.is_restored() {
            self.ledger.get_head()
        } else {
            self.replica.get_state().get_head()
        }
    }

    pub fn check_restoration(&self) -> Result<(), CallError> {
        match self.is_restored() {
            true => Err(CallError::from_unavailability(
                "the group is restored, and waits for the ledgers of all groups and gateways",
            )),
            false => Ok(()),
        }
    }
}

pub async fn answer_query(
    context: Arc<NodeContext>,
    _: Caller,
    _: QueryRestoration,
) -> Result<RestorationStatus, CallError> {
    // Read before `version`, so that one of the two shows a version that arrives meanwhile.
    let has_lost_version = context.is_state_empty() && context.ledger.has_lost_version().await;
    let next_epoch = context.get_current_state()?.get_head().next_epoch;
    let next_epoch = next_epoch.max(context.ledger.get_head().next_epoch);
    Ok(RestorationStatus {
        next_epoch,
        has_continued: !context.is_state_empty(),
        may_be_rolled_back: context.may_be_rolled_back(next_epoch),
        has_signed_result: context.has_signed_result(next_epoch),
        version: context.get_consortium().get_latest().version,
        has_lost_version,
    })
}

pub async fn receive_stall_report(
    context: Arc<NodeContext>,
    caller: Caller,
    report: ReportStall,
) -> Result<bool, CallError> {
    let Party::Member(member) = caller.party else {
        return Err(CallError::Unauthorized(format!("{} is not a member", caller.party)));
    };
    context.stall_reports.add_report(member, report);
    Ok(context.is_restored())
}

pub async fn confirm_restore(
    context: Arc<NodeContext>,
    _: Caller,
    ConfirmRestore { ignored_members }: ConfirmRestore,
) -> Result<(), CallError> {
    context.get_current_state()?;
    if !context.is_restored() {
        return Ok(());
    }
    // A running gateway must have had the time to report its ledger.
    sleep_until(*context.restore_time.get_or_init(Instant::now) + UPLOAD_WAIT_DURATION).await;
    let statuses = query_groups(&context).await;
    if !context.is_restored() {
        return Ok(());
    }
    let next_epoch = context.ledger.get_head().next_epoch;
    let mut members = context.stall_reports.list_longer_ledgers(next_epoch);
    members.retain(|member| !ignored_members.contains(member));
    if !members.is_empty() {
        let names = members.iter().take(MAX_NAMED_PARTY_COUNT).map(Name::to_string);
        return Err(CallError::from_unavailability(format!(
            "{} gateways report results from epoch {next_epoch} on, which would get a second \
             history: {}; wait for their uploads, or discard them with `--ignore-member`",
            members.len(),
            Vec::from_iter(names).join(", ")
        )));
    }
    if let Some((group, _)) = statuses.iter().find(|(_, status)| status.next_epoch > next_epoch) {
        return Err(CallError::from_unavailability(format!(
            "group {group} has results from epoch {next_epoch} on, which this node still lacks"
        )));
    }
    if is_quorum_restored(&context, &statuses) {
        context.ledger.request_lost_versions();
    }
    let deadline = Instant::now() + VERSION_SPREAD_TIMEOUT;
    while let Some(group) = find_version_mismatch(&context).await {
        if Instant::now() > deadline {
            return Err(CallError::from_unavailability(describe_version_mismatch(group)));
        }
        sleep(QUERY_INTERVAL).await;
    }
    tracing::warn!("an operator has confirmed that the restored ledger is the newest");
    adopt_next_entries(&context).await.map_err(CallError::from_unavailability)
}

/// Commits one batch of the stored entries that follow the replicated state.
pub async fn adopt_next_entries(context: &NodeContext) -> anyhow::Result<()> {
    let next_epoch = context.replica.get_state().get_head().next_epoch;
    let mut entries =
        context.ledger.read_entries(next_epoch, EPOCH_WINDOW as usize).await?.into_iter();
    let first = entries.next().context("the ledger has no entry at its head")?;
    let records = [Record::Resume(first)].into_iter().chain(entries.map(Record::Adopt));
    let state = context.replica.propose_records(records.collect()).await?;
    ensure!(state.get_head().next_epoch > next_epoch, "they belong to another chain");
    Ok(())
}

/// Accepts the started versions of this node's installed file, once it has the newest ledger. If the
/// restored groups are no quorum, the others have every version in use.
pub async fn recover_lost_versions(context: Arc<NodeContext>) {
    context.ledger.wait_for_epoch(context.get_consortium().get_genesis().next_epoch).await;
    while context.is_restored() {
        if context.get_current_state().is_ok() {
            context.restore_time.get_or_init(Instant::now);
            if context.ledger.has_lost_version().await
                && list_awaited_parties(&context).await.is_empty()
                && is_quorum_restored(&context, &query_groups(&context).await)
                && context.is_restored()
            {
                context.ledger.request_lost_versions();
            }
        }
        sleep(QUERY_INTERVAL).await;
    }
}

async fn query_nodes(context: &NodeContext, group: GroupId) -> Vec<RestorationStatus> {
    let peers = context.list_live_peers(group);
    let query_node = |peer| context.client.call_rpc(peer, &QueryRestoration, QUERY_TIMEOUT);
    join_all(peers.iter().map(query_node)).await.into_iter().flatten().collect()
}

/// Returns the status of each node that answers, with its group.
async fn query_groups(context: &NodeContext) -> Vec<(GroupId, RestorationStatus)> {
    let query_group = async |group| {
        query_nodes(context, group).await.into_iter().map(move |status| (group, status))
    };
    join_all(context.get_consortium().get_groups().into_iter().map(query_group))
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// Returns whether this group and the other restored ones can have signed an entry by themselves.
fn is_quorum_restored(context: &NodeContext, statuses: &[(GroupId, RestorationStatus)]) -> bool {
    let restored_groups = context.list_other_groups().into_iter().filter(|other| {
        let nodes = statuses.iter().filter(|(group, _)| group == other);
        nodes.map(|(_, status)| status.has_continued).max() == Some(false)
    });
    1 + restored_groups.count() >= context.get_consortium().get_latest().get_quorums().failure
}

/// Returns a restored group that has, or has lost, another version than this node. Entries that are
/// signed before they agree could contradict that version for ever.
async fn find_version_mismatch(context: &NodeContext) -> Option<GroupId> {
    let mut statuses = query_groups(context).await;
    let needs_installed_files = is_quorum_restored(context, &statuses);
    statuses.retain(|(_, status)| !status.has_continued);
    let own_version = context.get_consortium().get_latest().version;
    context.get_consortium().get_groups().into_iter().find(|&group| {
        let nodes = statuses.iter().filter(|it| it.0 == group).map(|(_, status)| status);
        nodes.clone().map(|status| status.version).max().is_some_and(|it| it != own_version)
            || (needs_installed_files && nodes.clone().any(|status| status.has_lost_version))
    })
}

fn describe_version_mismatch(group: GroupId) -> String {
    format!(
        "the restored groups do not agree on the configuration, because a node of group {group} has \
         or installs another version; install the current `consortium.toml` on all their endpoints"
    )
}

/// Waits until the group is not restored, or may adopt this node's ledger.
pub async fn wait_for_newest_ledger(context: &NodeContext) {
    let mut warning_time = Instant::now();
    while context.is_restored() {
        let mut parties = list_awaited_parties(context).await;
        if parties.is_empty() {
            let Some(group) = find_version_mismatch(context).await else { return };
            if warning_time.elapsed() > WARNING_INTERVAL {
                warning_time = Instant::now();
                tracing::warn!("{}", describe_version_mismatch(group));
            }
        } else if warning_time.elapsed() > WARNING_INTERVAL {
            warning_time = Instant::now();
            let party_count = parties.len();
            parties.truncate(MAX_NAMED_PARTY_COUNT);
            tracing::warn!(
                party_count,
                parties = ?Vec::from_iter(parties.iter().map(Party::to_string)),
                "this restored group waits for parties that may have results from epoch {} on; \
                 if none has, run `sodalis group confirm-restore`",
                context.ledger.get_head().next_epoch
            );
        }
        sleep(QUERY_INTERVAL).await;
    }
}

/// Returns the parties that may have results that this node lacks. There are none once it has the
/// ledgers of two intact groups, because every entry needs one of them. Among three groups, one intact
/// group is enough unless it has signed a further result.
async fn list_awaited_parties(context: &NodeContext) -> Vec<Party> {
    let query_group = async |group: GroupId| {
        let status = query_nodes(context, group).await.into_iter().max_by_key(|status| {
            let RestorationStatus { may_be_rolled_back, has_signed_result, .. } = *status;
            (status.next_epoch, status.has_continued, may_be_rolled_back, has_signed_result)
        });
        (group, status.filter(|status| status.next_epoch <= context.ledger.get_head().next_epoch))
    };
    let other_groups = context.list_other_groups();
    // Every result has the signature of one of any this many groups.
    let witness_count = other_groups.len() - 1;
    let mut queries = FuturesUnordered::from_iter(other_groups.into_iter().map(query_group));
    let (mut parties, mut continued_count, mut intact_count) = (Vec::new(), 0, 0);
    while let Some((group, level_status)) = queries.next().await {
        match level_status {
            Some(status) if status.has_continued => {
                continued_count += 1;
                intact_count += usize::from(!status.may_be_rolled_back);
                let has_every_result =
                    witness_count == 1 && !(status.may_be_rolled_back || status.has_signed_result);
                if intact_count == 2 || has_every_result {
                    return Vec::new();
                }
            }
            Some(_) => {}
            None => parties.push(Party::Group(group)),
        }
    }
    if continued_count >= witness_count {
        parties.clear();
    }
    // Gateways upload their ledgers only if at least two groups are restored.
    let needs_upload = continued_count < 2;
    // A member may have joined since the backup.
    let histories = [Some(context.get_consortium()), context.ledger.find_unaccepted_history()];
    let members = BTreeSet::from_iter(histories.into_iter().flatten().flat_map(|history| {
        let configuration = history.get_configuration(context.get_wall_epoch());
        let next_epoch = context.ledger.get_head().next_epoch;
        context.stall_reports.list_possible_holders(configuration, next_epoch, needs_upload)
    }));
    parties.extend(members.into_iter().map(Party::Member));
    parties
}
