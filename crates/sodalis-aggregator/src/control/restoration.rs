//! Keeps groups that were all restored from a backup from signing published epochs again.
//!
//! Such a group has a ledger, but no entry in its replicated state. It stays so, across restarts and
//! leaders, and signs no seal, vote or entry, until it knows that no process has a longer ledger.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use sodalis_net::{CallError, Caller};
use sodalis_protocol::ledger::{ChainHead, Outcome};
use sodalis_protocol::rpc::{Access, Rpc};
use sodalis_protocol::{Epoch, GroupId, Name, Party};
use tokio::time::{Instant, sleep};

use super::ledger_sync::adopt_next_entries;
use crate::context::NodeContext;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const QUERY_INTERVAL: Duration = Duration::from_millis(250);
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
    /// Returns whether the replicated state has neither adopted nor signed an entry.
    fn is_state_empty(&self) -> bool {
        let (state, genesis) = (self.replica.get_state(), self.get_consortium().get_genesis());
        let first_epoch = state.get_open_epochs().get(&genesis.next_epoch);
        state.get_head() == genesis && first_epoch.is_none_or(|open| open.unsigned_entry.is_none())
    }

    /// Returns whether a majority of the voters has started with an earlier state since `next_epoch`
    /// closed.
    fn may_be_rolled_back(&self, next_epoch: Epoch) -> bool {
        let Ok(now_millis) = self.get_group_millis() else { return true };
        let find_epoch = |time: Option<Instant>| {
            let millis = now_millis.saturating_sub(time?.elapsed().as_millis() as u64);
            Some(self.get_consortium().get_epoch_at(millis))
        };
        let restarts = self.replica.get_majority_restarts();
        let empty_time = restarts.last_without_log.max(*self.probes.empty_state_time.lock());
        find_epoch(restarts.last) > find_epoch(empty_time).max(Some(next_epoch))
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
    let next_epoch = context.get_current_state()?.get_head().next_epoch;
    let next_epoch = next_epoch.max(context.ledger.get_head().next_epoch);
    let has_continued = !context.is_state_empty();
    if !has_continued {
        *context.probes.empty_state_time.lock() = Some(Instant::now());
    }
    Ok(RestorationStatus {
        next_epoch,
        has_continued,
        may_be_rolled_back: context.may_be_rolled_back(next_epoch),
        has_signed_result: context.has_signed_result(next_epoch),
    })
}

pub async fn confirm_restore(
    context: Arc<NodeContext>,
    _: Caller,
    ConfirmRestore { ignored_members }: ConfirmRestore,
) -> Result<(), CallError> {
    context.get_current_state()?;
    if context.is_restored() {
        let next_epoch = context.ledger.get_head().next_epoch;
        let mut members = context.probes.stall_reports.list_longer_ledgers(next_epoch);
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
        tracing::warn!("an operator has confirmed that the restored ledger is the newest");
        adopt_next_entries(&context).await.map_err(CallError::from_unavailability)?;
    }
    Ok(())
}

/// Waits until the group is not restored, or may adopt this node's ledger.
pub async fn wait_for_newest_ledger(context: &NodeContext) {
    let mut warning_time = Instant::now();
    while context.is_restored() {
        let mut parties = list_awaited_parties(context).await;
        if parties.is_empty() {
            return;
        }
        if warning_time.elapsed() > WARNING_INTERVAL {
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
/// ledger of a group that has continued, and only gateways if that group may be rolled back or has
/// signed a further result. Two intact groups need no gateway, because every entry needs one of them.
async fn list_awaited_parties(context: &NodeContext) -> Vec<Party> {
    let query_group = async |group: GroupId| {
        let peers = context.list_live_peers(group);
        let query_node = |peer| context.client.call_rpc(peer, &QueryRestoration, QUERY_TIMEOUT);
        let statuses = join_all(peers.iter().map(query_node)).await.into_iter().flatten();
        let status = statuses.max_by_key(|status| {
            let RestorationStatus { may_be_rolled_back, has_signed_result, .. } = *status;
            (status.next_epoch, status.has_continued, may_be_rolled_back, has_signed_result)
        });
        (group, status.filter(|status| status.next_epoch <= context.ledger.get_head().next_epoch))
    };
    let mut queries = FuturesUnordered::from_iter(context.group.get_others().map(query_group));
    let (mut parties, mut continued_count, mut intact_count) = (Vec::new(), 0, 0);
    while let Some((group, level_status)) = queries.next().await {
        match level_status {
            Some(status) if status.has_continued => {
                continued_count += 1;
                intact_count += usize::from(!status.may_be_rolled_back);
                if intact_count == 2 || !(status.may_be_rolled_back || status.has_signed_result) {
                    return Vec::new();
                }
            }
            Some(_) => {}
            None => parties.push(Party::Group(group)),
        }
    }
    if continued_count > 0 {
        parties.clear();
    }
    // Gateways upload their ledgers only if at least two groups are restored.
    let needs_upload = continued_count < 2;
    // A member may have joined since the backup.
    let histories = [Some(context.get_consortium()), context.ledger.find_unaccepted_history()];
    let members = BTreeSet::from_iter(histories.into_iter().flatten().flat_map(|history| {
        let configuration = history.get_configuration(context.get_wall_epoch());
        let next_epoch = context.ledger.get_head().next_epoch;
        context.probes.stall_reports.list_possible_holders(configuration, next_epoch, needs_upload)
    }));
    parties.extend(members.into_iter().map(Party::Member));
    parties
}
