//! A node's part in `sodalis recovery`. See [`sodalis_protocol::recovery`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use sodalis_net::{CallError, Caller, Router};
use sodalis_protocol::config::Proposal;
use sodalis_protocol::epoch::Record;
use sodalis_protocol::ledger::Status;
use sodalis_protocol::recovery::{Checkpoint, RecoveryRecord, RecoveryReport};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Epoch, GroupId, GroupSet, Name, Party, PublicKey, Signature};

use super::approvals::ApprovalReports;
use crate::context::NodeContext;

const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const APPENDED_BATCH_COUNT: usize = 256;

/// Suspends the group's agreement on outcomes. Returns its first epoch that is not final.
#[derive(Serialize, Deserialize)]
pub struct BeginRecovery;

/// Returns a checkpoint with all that the groups hold, and the groups that have reported.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ProposeCheckpoint {
    pub proposal: Option<Arc<Proposal>>,
    pub ignored_members: BTreeSet<Name>,
}

/// Binds the group to a checkpoint, which its operator may then sign.
#[derive(Serialize, Deserialize)]
pub struct AcceptCheckpoint(pub Arc<Checkpoint>);

/// Appends the entries of a checkpoint, with the operators' signatures, to the node's ledger.
#[derive(Serialize, Deserialize)]
pub struct ApplyCheckpoint(pub Arc<Checkpoint>, pub BTreeMap<PublicKey, Signature>);

/// Returns the group's report, and [`sodalis_ledger::Ledger::list_gateway_epochs`] to its own nodes.
#[derive(Serialize, Deserialize)]
struct QueryRecovery;

type NodeReport = (RecoveryReport, BTreeMap<Name, Epoch>);

macro_rules! declare_procedure {
    ($method:literal, $access:ident, $request:ty => $response:ty) => {
        impl Rpc for $request {
            const METHOD: &'static str = $method;
            const ACCESS: Access = Access::$access;
            const LANE: Lane = Lane::Bulk;
            type Response = $response;
        }
    };
}

declare_procedure!("recovery.begin.v1", OwnParty, BeginRecovery => Epoch);
declare_procedure!("recovery.propose.v1", OwnParty, ProposeCheckpoint => (Checkpoint, GroupSet));
declare_procedure!("recovery.accept.v1", OwnParty, AcceptCheckpoint => ());
declare_procedure!("recovery.apply.v1", OwnParty, ApplyCheckpoint => ());
declare_procedure!("recovery.query.v1", Groups, QueryRecovery => NodeReport);

pub fn add_routes(context: &Arc<NodeContext>, approvals: ApprovalReports, router: &mut Router) {
    router.add_route(context, |context, _, BeginRecovery| begin_recovery(context));
    router.add_route(context, |context, _, request| propose_checkpoint(context, request));
    router.add_route(&(context.clone(), approvals), |state, _, request| {
        accept_checkpoint(state, request)
    });
    router.add_route(context, |context, _, request| apply_checkpoint(context, request));
    router.add_route(context, async |context: Arc<NodeContext>, caller: Caller, QueryRecovery| {
        let mut gateway_epochs = context.ledger.list_gateway_epochs();
        gateway_epochs.retain(|_, _| caller.party == Party::Group(context.group));
        Ok((RecoveryReport::from_state(&context.get_current_state()?.0), gateway_epochs))
    });
}

async fn begin_recovery(context: Arc<NodeContext>) -> Result<Epoch, CallError> {
    let (state, consortium) = (context.get_current_state()?, context.get_consortium());
    let (next_epoch, unix_millis) = (state.get_head().next_epoch, context.get_group_millis()?);
    let last_status =
        state.get_final_epochs().values().last().map(|it| it.entry.outcome.get_status());
    // Only the group and the ledger count. This node may be unhealthy, or lag behind them.
    context.check_freshness()?;
    let ledger_epoch = next_epoch.max(context.ledger.get_head().next_epoch);
    if context.check_recovery_state(&state).is_ok()
        && context.ledger.get_contradiction().is_none()
        && context.check_ledger_time(ledger_epoch, unix_millis).is_ok()
        && last_status != Some(Status::Failed)
    {
        return Err(CallError::from_invalid_request(
            "the group is intact and its last epoch has a result, so there is nothing to recover yet; \
             repeat this command if `sodalis status` fails",
        ));
    }
    let end_epoch = consortium.get_epoch_at(unix_millis).max(next_epoch + 1);
    context.commit_record(Record::Recovery(RecoveryRecord::Suspend { end_epoch })).await?;
    Ok(next_epoch)
}

async fn propose_checkpoint(
    context: Arc<NodeContext>,
    ProposeCheckpoint { proposal, ignored_members }: ProposeCheckpoint,
) -> Result<(Checkpoint, GroupSet), CallError> {
    let (state, consortium) = (context.get_current_state()?, context.get_consortium());
    let unix_millis = context.get_group_millis()?;
    let mut checkpoint =
        Checkpoint { proposal, ignored_members, ..Checkpoint::new(state.get_head()) };
    check_gateways(&context, &checkpoint).await?;
    let query_group = async |group| {
        query_nodes(&context, group).await.into_iter().map(move |(report, _)| (group, report))
    };
    let groups = consortium.get_configuration(checkpoint.base.next_epoch).get_groups();
    let reports = join_all(groups.into_iter().map(query_group)).await.into_iter().flatten();
    let groups = (checkpoint.add_reports(reports, unix_millis, &consortium))
        .map_err(CallError::from_invalid_request)?;
    Ok((checkpoint, groups))
}

async fn accept_checkpoint(
    (context, approvals): (Arc<NodeContext>, ApprovalReports),
    AcceptCheckpoint(checkpoint): AcceptCheckpoint,
) -> Result<(), CallError> {
    let (state, consortium) = (context.get_current_state()?, context.get_consortium());
    (checkpoint.verify_contents(context.get_group_millis()?, &consortium))
        .and_then(|()| state.check_checkpoint(&checkpoint))
        .and_then(|()| checkpoint.check_approvals(&approvals.lock(), &consortium))
        .map_err(CallError::from_invalid_request)?;
    check_gateways(&context, &checkpoint).await?;
    let record = Record::Recovery(RecoveryRecord::Accept(checkpoint.clone()));
    match context.commit_record(record).await?.get_recovery().has_accepted(&checkpoint) {
        true => Ok(()),
        false => Err(CallError::from_unavailability("the group's state has changed meanwhile")),
    }
}

async fn apply_checkpoint(
    context: Arc<NodeContext>,
    ApplyCheckpoint(checkpoint, signatures): ApplyCheckpoint,
) -> Result<(), CallError> {
    let consortium = context.get_consortium();
    (checkpoint.verify_contents(context.get_group_millis()?, &consortium))
        .map_err(CallError::from_invalid_request)?;
    let mut entries = checkpoint.create_entries(&signatures, &consortium).peekable();
    while entries.peek().is_some() {
        let batch = entries.by_ref().take(APPENDED_BATCH_COUNT).collect();
        context.ledger.append_entries(batch).await.map_err(CallError::from_invalid_request)?;
    }
    Ok(())
}

pub(super) async fn query_nodes(context: &NodeContext, group: GroupId) -> Vec<NodeReport> {
    let peers = context.list_live_peers(group);
    let query_node = |peer| context.client.call_rpc(peer, &QueryRecovery, QUERY_TIMEOUT);
    join_all(peers.iter().map(query_node)).await.into_iter().flatten().collect()
}

/// Fails if a gateway may have results after the base of `checkpoint`. Every gateway polls every group,
/// so no other group is asked.
async fn check_gateways(context: &NodeContext, checkpoint: &Checkpoint) -> Result<(), CallError> {
    let (reports, epoch) = (query_nodes(context, context.group).await, checkpoint.base.next_epoch);
    let consortium = context.get_consortium();
    let members = consortium.list_versions_from(epoch).flat_map(|it| it.members.keys().cloned());
    let describe_member =
        |member: &Name| match reports.iter().filter_map(|(_, epochs)| epochs.get(member)).max() {
            None => Some(format!("{member} (not connected)")),
            Some(&end_epoch) => (end_epoch > epoch).then(|| format!("{member} (uploading)")),
        };
    let members = &BTreeSet::from_iter(members) - &checkpoint.ignored_members;
    match Vec::from_iter(members.iter().filter_map(describe_member)).join(", ") {
        names if names.is_empty() => Ok(()),
        names => Err(CallError::Invalid(format!(
            "these members' gateways may have results from epoch {epoch} on, which the checkpoint \
             would contradict: {names}; wait for them, or propose with `--ignore-member`"
        ))),
    }
}
