//! Keeps a gateway from submitting or abstaining for an epoch that cannot have closed.
//!
//! Consortium time follows two groups whose clocks are ahead, but the groups finalize no such epoch.
//! A member submits once for each epoch, so a submission at a false time would take the place of
//! the true one. The ledger or the monotonic clock must therefore confirm each close.

use sodalis_protocol::config::{ClockKind, Timing};
use sodalis_protocol::liveness::find_second_highest;
use sodalis_protocol::{Epoch, GroupId, GroupSet, PerGroup};
use tokio::time::Instant;

use super::Gateway;

/// A time in Unix milliseconds, which advances with the monotonic clock.
#[derive(Clone, Copy)]
struct Sample(u64, Instant);

impl Sample {
    fn get_millis(self) -> u64 {
        self.0.saturating_add(self.1.elapsed().as_millis() as u64)
    }
}

pub(super) struct EpochLimit {
    /// The wall clock at the start of the process.
    start_sample: Sample,
    /// The last consortium time that the ledger confirmed.
    confirmed_sample: Option<Sample>,
    /// The first epoch without an entry, and the time, as each group last reported them.
    statuses: PerGroup<Option<(Epoch, Sample)>>,
}

impl EpochLimit {
    pub fn new(wall_millis: u64) -> Self {
        let start_sample = Sample(wall_millis, Instant::now());
        Self { start_sample, confirmed_sample: None, statuses: PerGroup::default() }
    }

    pub fn record_status(&mut self, group: GroupId, next_epoch: Epoch, unix_millis: u64) {
        self.statuses[group] = Some((next_epoch, Sample(unix_millis, Instant::now())));
    }

    /// Returns the first epoch that neither `own_next_epoch` nor two groups show to be final.
    fn get_next_epoch(&self, own_next_epoch: Epoch) -> Epoch {
        let epochs = self.statuses.iter_values().flatten().map(|(next_epoch, _)| *next_epoch);
        find_second_highest(epochs).unwrap_or_default().max(own_next_epoch)
    }

    /// Like the groups, it tolerates an error of up to the vote deadline.
    fn confirm_close(
        &mut self,
        epoch: Epoch,
        own_next_epoch: Epoch,
        timing: &Timing,
        now_millis: u64,
    ) -> bool {
        let next_epoch = self.get_next_epoch(own_next_epoch);
        let min_millis = timing.get_close_millis(epoch).saturating_sub(timing.vote_deadline_ms);
        let next_close_millis = timing.get_close_millis(next_epoch);
        if now_millis.abs_diff(next_close_millis) <= timing.vote_deadline_ms {
            self.confirmed_sample = Some(Sample(now_millis, Instant::now()));
        }
        // The wall clock may be as wrong as two groups', so one group can dispute it unless three agree.
        let is_confirmed_at_start = || {
            let has_passed = |sample: &Sample| sample.get_millis() >= min_millis;
            let samples = self.statuses.iter_values().flatten().map(|(_, sample)| *sample);
            let min_count = samples.clone().count().min(GroupSet::THREE.len());
            has_passed(&self.start_sample) && samples.filter(has_passed).count() >= min_count
        };
        next_close_millis >= min_millis
            || (self.confirmed_sample)
                .map_or_else(is_confirmed_at_start, |it| it.get_millis() >= min_millis)
    }
}

impl Gateway {
    /// Returns whether `epoch`, which has closed in consortium time, can really have closed.
    pub(super) fn confirm_close(&self, epoch: Epoch) -> bool {
        let timing = self.get_consortium().get_configuration(epoch).timing;
        let (next_epoch, now_millis) =
            (self.ledger.get_head().next_epoch, self.clock.get_unix_millis());
        timing.clock == ClockKind::Logical
            || self.epoch_limit.lock().confirm_close(epoch, next_epoch, &timing, now_millis)
    }

    /// Returns whether the ledger has confirmed a close since the start. Before that, the time rests
    /// on wall clocks alone.
    pub(super) fn is_time_confirmed(&self) -> bool {
        self.get_consortium().get_latest().timing.clock == ClockKind::Logical
            || self.epoch_limit.lock().confirmed_sample.is_some()
    }

    /// Returns the first epoch that is not known to be final, even if this gateway lacks entries.
    pub(super) fn get_first_undecided_epoch(&self) -> Epoch {
        let next_epoch = self.ledger.get_head().next_epoch;
        self.epoch_limit.lock().get_next_epoch(next_epoch)
    }

    /// Waits until consortium time reaches `unix_millis`, or steps back so far that the groups
    /// refuse `epoch` as not open yet.
    pub(super) async fn sleep_until_or_step_back(&self, unix_millis: u64, epoch: Epoch) {
        let timing = self.get_consortium().get_configuration(epoch).timing;
        let is_too_early = |now_millis| timing.get_epoch_at(now_millis) + 1 < epoch;
        self.clock.sleep_until_or(unix_millis, is_too_early).await;
    }
}
