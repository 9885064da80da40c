//! When a group stops waiting for submissions. See `journal/stragglers.md`.
//!
//! Every input is from the group's own log, so no other group can shorten the wait for a member.
//! The exception is a member that two other groups have sealed, which this group's seal then lists too.
//! An outage of two groups or an overload lengthens the wait, and the epoch fails if that passes its
//! endorsement deadline.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::arrivals::ArrivalCounts;
use super::{Arrivals, ArrivalsByEpoch, EpochState, GroupState, Participation, Planner, Record};
use crate::config::ClockKind;
use crate::ledger::Manifest;
use crate::rpc::{Access, Rpc};
use crate::{
    Configuration, Consortium, Digest, Epoch, Gap, GroupId, Name, Party, Signed, Statement,
};

/// A member that missed this many seals without a timely upload between them is a straggler.
const STRAGGLER_MISS_COUNT: usize = 2;
/// A member counts as a recent contributor until this many failed epochs with most members have lacked it.
const REFERENCE_EPOCH_COUNT: usize = 2;
/// A new leader waits for `seal_deadline_ms` divided by this, while nodes repeat their `Accept`s.
const NEW_LEADER_DELAY_DIVISOR: u64 = 10;
/// Uploads are still arriving while their last event is younger than `seal_deadline_ms` divided by this, or
/// than that share of the time that most of them have taken.
const ARRIVAL_GAP_DIVISOR: u64 = 4;
/// Arrivals extend the wait only to this multiple of the time that the backlog took. Otherwise a few
/// members could hold every seal until `max_seal_deadline_ms`, by delivering one after the other.
const MAX_BACKLOG_FACTOR: u64 = 2;
/// A gateway's way around a hung node or a cut path has this many timeouts with the overload allowance.
const ALLOWANCE_FACTOR: u64 = 2;
/// How long past `seal_deadline_ms`, or past the end of a later backlog, one of four groups waits for the
/// certificate of an upload that it has accepted. If another group fails, or withholds its acceptance,
/// the gateway must first upload to the spare.
const CERTIFICATE_TIMEOUT_MILLIS: u64 = 2_000;
/// For this long after a leader has caught up with the time, its nodes may still discard abstentions.
const NODE_CATCH_UP_MILLIS: u64 = 1_000;

/// A member's statement that it will not submit for `epoch`. It never removes a submission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abstention {
    pub epoch: Epoch,
    pub member: Name,
}

impl Statement for Abstention {
    const CONTEXT: &'static str = "sodalis abstention v1";

    fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    fn get_signer(&self) -> Party {
        Party::Member(self.member.clone())
    }
}

/// Tells any node that its group need not wait for the calling member in one epoch. The group does
/// wait for it in the next one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abstain(pub Signed<Abstention>);

impl Rpc for Abstain {
    const METHOD: &'static str = "group.abstain.v1";
    const ACCESS: Access = Access::Members;
    type Response = ();
}

/// Returns how many of `member_count` members may be missing without an extension of the deadline,
/// and how many stragglers a group does not wait for.
fn get_tolerated_count(member_count: usize) -> usize {
    (member_count / 10).max(2)
}

impl GroupState {
    pub fn has_timely_upload(&self, epoch: Epoch, member: &Name) -> bool {
        self.find_participation(epoch).is_some_and(|known| known.uploaded.contains(member))
    }

    /// Returns whether the group has accepted submission `id`, and lists it in its seal.
    ///
    /// Among three groups, that justifies a receipt before the manifest is decided. Every manifest
    /// includes this seal, and once both honest groups have accepted `id`, no other submission of
    /// `member` can have a certificate.
    pub fn has_sealed_own_acceptance(&self, epoch: Epoch, member: &Name, id: Digest) -> bool {
        let find_seal = || {
            let open = self.get_open_epochs().get(&epoch)?;
            open.manifests.get(&open.manifest_agreement.input?.get_manifest_hash()?)
        };
        self.is_accepted(epoch, member, id)
            && find_seal().is_some_and(|seal| seal.contributors.get(member) == Some(&id))
    }

    /// Returns whether an epoch that closes an endorsement deadline before `epoch` is still
    /// unsealed. The leader seals only at a plausible time, so this bounds the time of every node
    /// whose clocks are ahead.
    pub fn is_far_past_seals(&self, group: GroupId, epoch: Epoch, consortium: &Consortium) -> bool {
        let timing = consortium.get_configuration(epoch).timing;
        let unix_millis = timing.get_close_millis(epoch).saturating_sub(timing.vote_deadline_ms);
        // A group does not seal the epochs that it inherits.
        let is_unsealed = |earlier| {
            !self.is_sealed(earlier)
                && consortium.list_later_handovers(group, earlier).next().is_none()
        };
        timing.clock == ClockKind::System
            && timing.get_epoch_at(unix_millis).get_previous().is_some_and(is_unsealed)
    }

    /// Returns whether `member` announced itself for `epoch`, or was active in the previous one.
    pub fn is_expected(&self, epoch: Epoch, member: &Name) -> bool {
        let was_active = |epoch| {
            self.has_timely_upload(epoch, member)
                || self
                    .find_participation(epoch)
                    .is_some_and(|known| known.abstained.contains(member))
        };
        epoch.get_previous().is_some_and(was_active)
            || self.find_participation(epoch).is_some_and(|known| known.announced.contains(member))
    }

    /// Returns the participation in the epochs from `epoch` back to the last one that shows which members
    /// are active. The flag is `false` if the group retains no such epoch.
    ///
    /// An epoch with uploads and a complete wait shows that. So do failed epochs in which the same majority
    /// had certificates, if they span `max_seal_deadline_ms`. No single outage ends in all of those.
    fn list_recent_participations(
        &self,
        epoch: Epoch,
        configuration: &Configuration,
    ) -> (Vec<&Participation>, bool) {
        let open = self.get_open_epochs().range(..=epoch).map(|(_, it)| &it.participation);
        let finals = self.get_final_epochs().range(..=epoch).map(|(_, it)| &it.participation);
        let mut participations = Vec::from_iter(finals.chain(open));
        let complete_index =
            participations.iter().rposition(|it| it.is_complete && !it.uploaded.is_empty());
        let timing = configuration.timing;
        let run_length = 1 + timing.max_seal_deadline_ms.div_ceil(timing.get_epoch_millis()).max(1);
        let run_index = participations.windows(run_length as usize).rposition(|run| {
            run[0].certified.len() > configuration.members.len() / 2
                && run.iter().all(|it| it.certified == run[0].certified)
        });
        let index = complete_index.max(run_index);
        (participations.split_off(index.unwrap_or(0)), index.is_some())
    }

    /// Returns whether the wait for members in `epoch` ended without `member`, which was expected.
    pub fn has_missed_seal(&self, epoch: Epoch, member: &Name) -> bool {
        !self.has_timely_upload(epoch, member)
            && (self.find_participation(epoch))
                .is_some_and(|known| known.is_complete && !known.abstained.contains(member))
            && self.is_expected(epoch, member)
    }

    /// Returns whether `member` missed two of the retained seals between its last timely upload and
    /// `epoch`. A gateway that is down misses only one, because it is not expected after that.
    pub fn is_straggler(&self, epoch: Epoch, member: &Name) -> bool {
        std::iter::successors(epoch.get_previous(), |later| later.get_previous())
            .take_while(|&epoch| self.find_participation(epoch).is_some())
            .take_while(|&epoch| !self.has_timely_upload(epoch, member))
            .filter(|&epoch| self.has_missed_seal(epoch, member))
            .nth(STRAGGLER_MISS_COUNT - 1)
            .is_some()
    }
}

impl Planner<'_> {
    /// Returns the record that seals the closed `epoch`, if it is due, and adds `epoch` to `arrivals`.
    ///
    /// Of two groups that have sealed a submission, one is honest and has verified its certificate. So
    /// this group need not wait for a gateway that cannot reach it, and its seal can equal theirs.
    pub(super) fn plan_seal(
        &self,
        epoch: Epoch,
        open: &EpochState,
        arrivals: &mut ArrivalsByEpoch,
    ) -> Option<Record> {
        let configuration_hash = self.consortium.get_configuration_hash(epoch);
        let seals = (self.list_other_groups(epoch).into_iter())
            .filter_map(|group| self.find_seal(epoch, group))
            .filter(|seal| seal.configuration_hash == configuration_hash);
        let mut sealed = Vec::from_iter(seals.flat_map(|seal| seal.list_contributions()));
        sealed.retain(|&(member, id, _)| !self.state.is_certified(epoch, member, id));
        sealed.sort();
        let quorum = self.consortium.get_configuration(epoch).get_quorums().one_honest;
        let vouched =
            sealed.chunk_by(PartialEq::eq).filter(|it| it.len() >= quorum).map(|it| it[0]);
        let vouched = Manifest::from_contributions(epoch, configuration_hash, vouched);
        let known = self.arrivals.get(&epoch).copied();
        let known = known.unwrap_or_else(|| self.create_arrivals(epoch, open));
        let arrivals = arrivals.entry(epoch).or_insert(known);
        self.is_seal_due(epoch, open, &vouched, arrivals).then_some(Record::Seal(vouched))
    }

    fn create_arrivals(&self, epoch: Epoch, open: &EpochState) -> Arrivals {
        let elapsed_ms = self.get_millis_since_close(epoch);
        let has_new_leader = self.leadership_millis < elapsed_ms;
        let arrivals = Arrivals::new(open.participation.uploaded.len(), has_new_leader);
        let Some(ages) = self.certificate_ages.get(&epoch).filter(|_| has_new_leader) else {
            return arrivals;
        };
        let upload_count =
            self.uploading_members.get(&epoch).map_or(0, |it| it.len()).max(ages.len());
        let member_count = self.consortium.get_configuration(epoch).members.len();
        // The first number of certificates for which `is_majority_delayed` is false.
        let majority_count = upload_count
            .div_ceil(2)
            .min(upload_count.saturating_sub(get_tolerated_count(member_count)));
        let times = Vec::from_iter(ages.iter().map(|&age_ms| elapsed_ms.saturating_sub(age_ms)));
        arrivals.inherit_times(&times, majority_count)
    }

    /// Returns whether the members have had a quorum for less than `max_seal_deadline_ms` in total, since
    /// the close or within the last `max_seal_deadline_ms`, whichever is longer. After an outage, their
    /// retries are seconds apart, so a pause in the arrivals does not end the wait.
    fn follows_outage(&self, epoch: Epoch) -> bool {
        let timing = self.consortium.get_configuration(epoch).timing;
        let catch_up_age_millis = self.unix_millis.saturating_sub(self.update_catch_up_millis());
        let window_millis = self.get_millis_since_close(epoch).max(timing.max_seal_deadline_ms);
        self.compute_acceptance_millis(epoch, window_millis).min(catch_up_age_millis)
            < timing.max_seal_deadline_ms
            // Contacts are measured in real time, which a logical clock does not follow.
            && timing.clock == ClockKind::System
            && !self.has_all_other_seals(epoch)
    }

    /// Returns whether the reports of two groups have paused since the close, and within `seal_deadline_ms`.
    /// The uploads may have paused too, and TCP then waits about as long again before it retransmits.
    fn follows_short_outage(&self, epoch: Epoch) -> bool {
        let configuration = self.consortium.get_configuration(epoch);
        let window_millis =
            self.get_millis_since_close(epoch).min(configuration.timing.seal_deadline_ms);
        let has_paused =
            |group: &GroupId| self.contact_durations[*group].steady_millis < window_millis;
        self.list_other_groups(epoch).into_iter().filter(has_paused).count()
            >= configuration.get_quorums().one_honest
    }

    /// Among three groups, the manifest has both other seals, of which one has had its whole wait.
    fn has_all_other_seals(&self, epoch: Epoch) -> bool {
        let has_sealed = |group| self.find_seal(epoch, group).is_some();
        self.needs_all_groups(epoch) && self.list_other_groups(epoch).into_iter().all(has_sealed)
    }

    /// Returns the `catch_up_millis` of the leader's next planner.
    pub(super) fn update_catch_up_millis(&self) -> u64 {
        let window_end = self.consortium.get_window_end(self.state.get_head().next_epoch);
        let is_behind = self.consortium.get_epoch_at(self.unix_millis) >= window_end
            && self.consortium.get_latest().timing.clock == ClockKind::System;
        // A later value is from before a step back.
        if is_behind { self.unix_millis } else { self.catch_up_millis.min(self.unix_millis) }
    }

    /// Returns whether members may lack a submission for `epoch` because their ledgers did not determine its
    /// configuration at the close. Their gateways follow the groups' ledger with a delay.
    fn may_have_closed_beyond_window(&self, epoch: Epoch, open: &EpochState) -> bool {
        let timing = self.consortium.get_configuration(epoch).timing;
        let (close_millis, catch_up_millis) =
            (timing.get_close_millis(epoch), self.update_catch_up_millis());
        let has_abstention = !open.participation.abstained.is_empty();
        let delay_millis = match has_abstention {
            true => timing.max_seal_deadline_ms,
            false => NODE_CATCH_UP_MILLIS + self.overload_allowance_millis,
        };
        catch_up_millis > 0
            && close_millis < catch_up_millis.saturating_add(delay_millis)
            && !self.has_all_other_seals(epoch)
    }

    /// Returns whether the group gives up such an epoch, so that the next ones need not wait for its deadline.
    pub(super) fn is_seal_abandoned(&self, epoch: Epoch, open: &EpochState) -> bool {
        let timing = self.consortium.get_configuration(epoch).timing;
        let start_millis = timing.get_close_millis(epoch).max(self.update_catch_up_millis());
        !open.is_sealed
            && self.may_have_closed_beyond_window(epoch, open)
            && self.unix_millis.saturating_sub(start_millis) >= timing.seal_deadline_ms
    }

    fn is_seal_due(
        &self,
        epoch: Epoch,
        open: &EpochState,
        vouched: &Manifest,
        arrivals: &mut Arrivals,
    ) -> bool {
        let configuration = self.consortium.get_configuration(epoch);
        let (timing, elapsed_ms) = (configuration.timing, self.get_millis_since_close(epoch));
        let certified = BTreeMap::from_iter(
            open.list_certified()
                .chain(vouched.list_contributions())
                .map(|(name, _, gap)| (name, gap)),
        );
        let follows_outage = self.follows_outage(epoch);
        // After an outage or an abort, absence from the previous epoch says nothing.
        let (recent, has_complete_epoch) = (self.state)
            .list_recent_participations(epoch.get_previous().unwrap_or_default(), configuration);
        let is_expected = |name: &Name| {
            self.state.is_expected(epoch, name)
                || self.is_uploading(epoch, name)
                || recent.iter().any(|it| it.was_active(name))
                || follows_outage && !has_complete_epoch
        };
        let missing = configuration.members.keys().filter(|&name| {
            !certified.contains_key(name)
                && !open.participation.abstained.contains(name)
                && is_expected(name)
        });
        let full_count = certified.values().filter(|&&gap| gap != Some(Gap::Epoch)).count();
        let has_enough_contributors = full_count >= configuration.min_contributors;
        let tolerated_count = match has_enough_contributors {
            true => get_tolerated_count(configuration.members.len()),
            false => 0,
        };
        let has_backlog = missing.clone().nth(tolerated_count).is_some();
        let nodes = self.state.get_roster(self.group).nodes.iter();
        let all_nodes = (configuration.get_groups().into_iter())
            .flat_map(|group| &self.state.get_roster(group).nodes);
        let counts = ArrivalCounts {
            certificate_count: open.participation.uploaded.len(),
            demoted_node_count: nodes.filter(|node| node.slow_resource.is_some()).count(),
            has_backlog,
            unusable_node_count: all_nodes.filter(|node| !node.is_usable()).count(),
            silent_groups: self.silent_groups,
            has_copy_backlog: self.copy_backlog_epochs.contains(&epoch),
            follows_outage,
        };
        arrivals.observe_counts(counts, elapsed_ms);

        let is_interrupted = follows_outage || self.follows_short_outage(epoch);
        let is_loaded = arrivals.majority_millis >= timing.seal_deadline_ms;
        // A straggler can show its recovery only while others get their certificates by the deadline.
        let awaits_stragglers = has_backlog
            || if is_interrupted { self.has_time_for_stragglers(epoch) } else { is_loaded };
        let is_awaited = |name: &&Name| awaits_stragglers || !self.state.is_straggler(epoch, name);
        let awaited = Vec::from_iter(missing.filter(is_awaited));
        let is_overdue = elapsed_ms >= timing.max_seal_deadline_ms && !follows_outage;
        // A logical clock does not advance while the group waits.
        let can_extend = timing.clock == ClockKind::System && !self.has_all_other_seals(epoch);
        let is_majority_delayed = self.is_majority_delayed(epoch, &awaited, certified.len());
        arrivals.observe_majority(is_majority_delayed, elapsed_ms);
        // The last uploads can end together, after a pause that grows with the load. A member that misses
        // the end of that wait does not count in the next epoch.
        let references = recent.iter().rev().filter(|it| it.uploaded.len() > certified.len() / 2);
        let references = Vec::from_iter(references.take(REFERENCE_EPOCH_COUNT));
        let was_counted = |name: &&Name| {
            references.is_empty() || references.iter().any(|it| it.uploaded.contains(*name))
        };
        let running_count = match elapsed_ms < arrivals.get_load_deadline_millis() {
            true => self.count_uploads(epoch, awaited.iter().copied().filter(was_counted)),
            false => 0,
        };
        let has_loaded_backlog = is_loaded
            && (arrivals.has_failover || counts.has_copy_backlog)
            && running_count > get_tolerated_count(configuration.members.len());
        arrivals.is_overloaded =
            is_overdue && can_extend && (is_majority_delayed || has_loaded_backlog);

        // A failover repeats the uploads of some members, so the others' rate does not apply to them.
        // Even then, one member alone leaves the evaluation half of the remaining time.
        let is_on_schedule = (arrivals.has_failover || self.keeps_majority_rate(epoch, arrivals))
            && (arrivals.has_failover && awaited.len() > 1
                || elapsed_ms < arrivals.get_pause_limit_millis(timing.vote_deadline_ms));
        // In a general overload, a result without a healthy member is worse than none.
        let is_on_schedule = is_on_schedule
            || running_count > 0 && arrivals.majority_millis >= timing.max_seal_deadline_ms;
        // Without a load, one member alone cannot prolong the wait.
        let expects_arrival = running_count > usize::from(!is_loaded) && is_on_schedule
            || self.expects_arrival(epoch, open, &awaited, arrivals);

        // The previous seal decides who is expected. A fenced group makes none.
        let has_ended = |epoch: &Epoch| self.state.is_sealed(*epoch) || self.is_fenced(*epoch);
        let Some(previous) = epoch.get_previous().filter(has_ended) else {
            return epoch == Epoch(0);
        };
        if certified.len() == configuration.members.len() {
            return true;
        }
        if self.may_have_closed_beyond_window(epoch, open) {
            return false;
        }
        if is_overdue {
            let is_arriving = elapsed_ms < MAX_BACKLOG_FACTOR * arrivals.backlog_end_millis
                && expects_arrival
                && is_on_schedule;
            return !(arrivals.is_overloaded || can_extend && is_arriving);
        }
        if has_backlog || is_interrupted && !awaited.is_empty() {
            return false;
        }
        let is_expectation_reliable =
            self.state.find_participation(previous).is_some_and(|known| {
                known.is_complete && known.uploaded.len() >= configuration.min_contributors
            });
        if has_enough_contributors && is_expectation_reliable && awaited.is_empty() {
            return true;
        }
        elapsed_ms >= self.get_seal_deadline_millis(epoch)
            && self.leadership_millis >= timing.seal_deadline_ms / NEW_LEADER_DELAY_DIVISOR
            && !expects_arrival
    }

    /// After an outage, a straggler gets half of the other members' time, and leaves as much for the
    /// evaluation. It announces itself in every epoch, so it would otherwise fail an epoch of every outage.
    fn has_time_for_stragglers(&self, epoch: Epoch) -> bool {
        let timing = self.consortium.get_configuration(epoch).timing;
        let (elapsed_ms, wait_ms) =
            (self.get_millis_since_close(epoch), timing.max_seal_deadline_ms / 2);
        (self.compute_acceptance_millis(epoch, elapsed_ms) < wait_ms
            || self.follows_short_outage(epoch))
            && elapsed_ms + wait_ms < timing.vote_deadline_ms
    }

    fn get_seal_deadline_millis(&self, epoch: Epoch) -> u64 {
        self.consortium.get_configuration(epoch).timing.seal_deadline_ms
            + ALLOWANCE_FACTOR * self.overload_allowance_millis
    }

    fn is_uploading(&self, epoch: Epoch, member: &Name) -> bool {
        self.uploading_members.get(&epoch).is_some_and(|members| members.contains(member))
    }

    /// Returns how many of `members` are known to have started their uploads.
    fn count_uploads<'n>(&self, epoch: Epoch, members: impl Iterator<Item = &'n Name>) -> usize {
        members.filter(|name| self.is_uploading(epoch, name)).count()
    }

    /// Returns whether the uploads of most running members are incomplete, which no fault of one member or
    /// of one group explains. Uploads that share a full link all end at about the same time.
    fn is_majority_delayed(&self, epoch: Epoch, awaited: &[&Name], certified_count: usize) -> bool {
        // A group that lacks CPU time may not even have read the headers.
        let is_starved = self.overload_allowance_millis > 0 && certified_count == 0;
        let delayed_count = if is_starved {
            awaited.len()
        } else {
            self.count_uploads(epoch, awaited.iter().copied())
        };
        let member_count = self.consortium.get_configuration(epoch).members.len();
        delayed_count > certified_count.max(get_tolerated_count(member_count))
    }

    /// Returns the longest pause between two certificates of a backlog.
    fn compute_arrival_gap_millis(&self, epoch: Epoch, arrivals: &Arrivals) -> u64 {
        let timing = self.consortium.get_configuration(epoch).timing;
        timing.seal_deadline_ms.max(arrivals.majority_millis) / ARRIVAL_GAP_DIVISOR
            + ALLOWANCE_FACTOR * self.overload_allowance_millis
    }

    /// Returns whether the certificates lag at most one pause behind the rate of the majority, so that the
    /// pauses of a minority do not add up.
    fn keeps_majority_rate(&self, epoch: Epoch, arrivals: &Arrivals) -> bool {
        let gap_ms = self.compute_arrival_gap_millis(epoch, arrivals);
        self.get_millis_since_close(epoch)
            < arrivals.predict_arrival_millis() + gap_ms.max(CERTIFICATE_TIMEOUT_MILLIS)
    }

    /// Returns whether the certificate of one of `awaited` may be next in a backlog that is still shrinking.
    /// Overloaded links and slow nodes are no fault of the last members.
    fn expects_arrival(
        &self,
        epoch: Epoch,
        open: &EpochState,
        awaited: &[&Name],
        arrivals: &Arrivals,
    ) -> bool {
        let elapsed_ms = self.get_millis_since_close(epoch);
        let Arrivals { last_event_millis, backlog_end_millis, .. } = *arrivals;
        let gap_ms = self.compute_arrival_gap_millis(epoch, arrivals);
        let is_arriving = last_event_millis.is_some_and(|millis| elapsed_ms < millis + gap_ms)
            && elapsed_ms < MAX_BACKLOG_FACTOR * backlog_end_millis;
        let deadline_ms = self.get_seal_deadline_millis(epoch);
        let awaits_spare = !self.needs_all_groups(epoch)
            && elapsed_ms < deadline_ms.max(backlog_end_millis) + CERTIFICATE_TIMEOUT_MILLIS;
        awaited.iter().any(|name| is_arriving || awaits_spare && open.accepted.contains_key(name))
    }
}
