//! The control plane's answers to members.

use std::sync::Arc;

use sodalis_net::{CallError, Caller};
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{Abstain, GroupState, Record, Roster};
use sodalis_protocol::member_api::{AdvanceClock, Announce, GetGroupStatus, GroupStatus};
use sodalis_protocol::{Consortium, Epoch, Name, Party};

use super::clock_polls::measure_group_time;
use crate::context::NodeContext;

pub async fn get_group_status(
    context: Arc<NodeContext>,
    caller: Caller,
    _: GetGroupStatus,
) -> Result<GroupStatus, CallError> {
    context.get_current_state()?;
    context.check_freshness()?;
    // A gateway uploads to the roster of whichever operator answers.
    if matches!(caller.party, Party::Member(_)) {
        context.check_tenure()?;
    }
    // A group reports only its voters' own clocks, so that no estimate depends on another.
    let [min_millis, max_millis] = measure_group_time(&context).await?;
    let (state, consortium) = (context.get_current_state()?, context.get_consortium());
    let group_millis = context.find_consortium_millis().unwrap_or(min_millis);
    let epoch_to_announce = match &caller.party {
        Party::Member(member) => find_epoch_to_announce(&state, &consortium, member, group_millis),
        Party::Group(_) => None,
    };
    let liveness = context.liveness.get_view();
    Ok(GroupStatus {
        unix_millis: min_millis,
        error_millis: [0, max_millis - min_millis],
        is_time_confirmed: context.time.lock().is_confirming(min_millis),
        roster: Roster::clone(state.get_roster(context.group)),
        leader: context.replica.get_status().leader,
        head: std::cmp::max_by_key(state.get_head(), context.ledger.get_head(), |it| it.next_epoch),
        configuration_version: consortium.get_latest().version,
        epoch_to_announce,
        liveness: liveness.own_report.clone(),
        silent_groups: liveness.silent_groups,
        is_fenced: state.get_fence().covers(state.get_head().next_epoch),
        overload_allowance_millis: context.get_group_overload_allowance().as_millis() as u64,
    })
}

/// Returns the current epoch if the group would not wait for `member` in it.
fn find_epoch_to_announce(
    state: &GroupState,
    consortium: &Consortium,
    member: &Name,
    unix_millis: u64,
) -> Option<Epoch> {
    let epoch = consortium.get_epoch_at(unix_millis);
    let configuration = consortium.get_configuration(epoch);
    // Early in an epoch, the member's upload for the previous one is probably still under way.
    let midpoint_millis =
        consortium.get_start_millis(epoch) + configuration.timing.get_epoch_millis() / 2;
    let has_missed_previous =
        state.is_sealed(epoch.get_previous()?) || unix_millis >= midpoint_millis;
    let is_eligible =
        configuration.members.contains_key(member) && state.get_window(consortium).contains(&epoch);
    (is_eligible && has_missed_previous && !state.is_expected(epoch, member)).then_some(epoch)
}

pub async fn announce_member(
    context: Arc<NodeContext>,
    caller: Caller,
    Announce { epoch }: Announce,
) -> Result<(), CallError> {
    let (state, member) = (context.get_current_state()?, check_member(&context, caller, epoch)?);
    let is_open =
        state.get_window(&context.get_consortium()).contains(&epoch) && !state.is_sealed(epoch);
    if is_open && !state.is_expected(epoch, &member) {
        context.commit_record(Record::Announce { epoch, member }).await?;
    }
    Ok(())
}

pub async fn record_abstention(
    context: Arc<NodeContext>,
    caller: Caller,
    Abstain(abstention): Abstain,
) -> Result<(), CallError> {
    let (state, epoch) = (context.get_current_state()?, abstention.epoch);
    let member = check_member(&context, caller, epoch)?;
    if member != abstention.member {
        let signer = &abstention.member;
        return Err(CallError::Unauthorized(format!("{member} cannot abstain for {signer}")));
    }
    (abstention.verify_signature(&context.get_consortium()))
        .map_err(CallError::from_invalid_request)?;
    // An abstention only shortens a wait. After an error, each gateway would retry it at every node.
    if state.is_far_past_seals(context.group, epoch, &context.get_consortium()) {
        return Ok(());
    }
    let is_new = match state.find_participation(epoch) {
        Some(participation) => !participation.abstained.contains(&member),
        None => state.get_window(&context.get_consortium()).contains(&epoch),
    };
    if is_new {
        context.commit_record(Record::Abstain { epoch, member }).await?;
    }
    Ok(())
}

/// Returns the caller's name if it is a member in `epoch`, which must be at most the next one.
fn check_member(context: &NodeContext, caller: Caller, epoch: Epoch) -> Result<Name, CallError> {
    let consortium = context.get_consortium();
    let member = match caller.party {
        Party::Member(name) if consortium.get_configuration(epoch).members.contains_key(&name) => {
            name
        }
        party => return Err(CallError::Unauthorized(format!("{party} is not in epoch {epoch}"))),
    };
    let current_epoch = consortium.get_epoch_at(context.get_group_millis()?);
    if epoch > current_epoch + 1 {
        return Err(CallError::Invalid(format!(
            "epoch {epoch} is more than one ahead of the current epoch {current_epoch}"
        )));
    }
    Ok(member)
}

pub async fn advance_clock(
    context: Arc<NodeContext>,
    _: Caller,
    AdvanceClock { unix_millis }: AdvanceClock,
) -> Result<(), CallError> {
    if context.get_consortium().get_latest().timing.clock != ClockKind::Logical {
        return Err(CallError::Unauthorized("the consortium uses the system clock".to_owned()));
    }
    context.commit_record(Record::AdvanceClock { unix_millis }).await?;
    Ok(())
}
