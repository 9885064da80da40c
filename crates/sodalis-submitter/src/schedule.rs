//! When each shard leaves. The times depend only on public values.

use std::num::NonZeroU32;
use std::time::Duration;

use sodalis_protocol::Configuration;
use sodalis_protocol::config::Timing;
use sodalis_sketch::{Layout, get_component_size};

/// The time from the first slot to the last, unless the rate needs more or the deadline allows
/// less. The first shard waits for the whole report, and the others follow within about this time.
const SLOT_SPAN: Duration = Duration::from_millis(100);
/// The late slot follows the last slot by this fraction of the time that the seal deadline leaves.
const LATE_SLOT_DIVISOR: u32 = 3;
/// The slots take at most this fraction of the time from the first one to the seal deadline.
const MAX_SPAN_DIVISOR: u32 = 4;

/// Times after an epoch's close.
#[derive(Clone, Debug, PartialEq)]
pub struct UploadSchedule {
    /// One for each shard of [`Layout::list_upload_order`]. The header follows the last shard.
    pub slots: Vec<Duration>,
    /// When a gateway that missed a slot sends a whole submission. Absent if that could not meet
    /// the seal deadline.
    pub late_slot: Option<Duration>,
}

impl UploadSchedule {
    /// `mbit_per_second` is the highest sending rate to one group.
    pub fn new(
        configuration: &Configuration,
        first_slot: Duration,
        mbit_per_second: Option<NonZeroU32>,
    ) -> Self {
        let layout = configuration.create_layout(configuration.first_epoch);
        let compute_transfer_time = |byte_count: u64| {
            Duration::from_micros(
                mbit_per_second.map_or(0, |r| 8 * byte_count / u64::from(r.get())),
            )
        };
        let deadline = Duration::from_millis(configuration.timing.seal_deadline_ms);
        let total_byte_count = count_upload_bytes(&layout);
        let transfer_time = compute_transfer_time(total_byte_count);
        let max_span = deadline.saturating_sub(first_slot) / MAX_SPAN_DIVISOR;
        let span = SLOT_SPAN.min(max_span).max(transfer_time);
        let mut sent_byte_count = 0;
        let compute_slot = |shard| {
            let delay_millis = span.as_millis() as u64 * sent_byte_count / total_byte_count;
            sent_byte_count += count_shard_bytes(&layout, shard);
            first_slot + Duration::from_millis(delay_millis)
        };
        let slots = layout.list_upload_order().into_iter().map(compute_slot).collect();
        let end = first_slot + span;
        let late_slot =
            deadline.checked_sub(end + transfer_time).map(|slack| end + slack / LATE_SLOT_DIVISOR);
        Self { slots, late_slot }
    }

    /// Doubles the late slot's time for each of `abstention_count` abstentions, as long as it stays
    /// in the first half of both the epoch and the longest time for which a seal waits.
    pub fn defer_late_slot(mut self, abstention_count: u8, timing: &Timing) -> Self {
        let limit =
            Duration::from_millis(timing.max_seal_deadline_ms.min(timing.get_epoch_millis())) / 2;
        for _ in 0..abstention_count {
            self.late_slot =
                self.late_slot.map(|slot| if slot * 2 <= limit { slot * 2 } else { slot });
        }
        self
    }
}

/// Returns the size of the shares for a group that gets the explicit component.
pub fn count_upload_bytes(layout: &Layout) -> u64 {
    (0..layout.get_shard_count()).map(|shard| count_shard_bytes(layout, shard)).sum()
}

fn count_shard_bytes(layout: &Layout, shard: usize) -> u64 {
    (get_component_size(layout, shard, true) + get_component_size(layout, shard, false)) as u64
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::testing::TestConsortium;

    use super::*;

    #[test]
    fn abstentions_double_the_late_slot_twice_and_move_no_other_slot() {
        let keys = TestConsortium::new(5);
        let configuration = keys.consortium.get_latest();
        let schedule = UploadSchedule::new(configuration, Duration::from_millis(150), None);
        for (abstention_count, factor) in [(0, 1), (1, 2), (2, 4), (u8::MAX, 4)] {
            let late_slot = Some(schedule.late_slot.unwrap() * factor);
            let deferred = schedule.clone().defer_late_slot(abstention_count, &Timing::default());
            assert_eq!(deferred, UploadSchedule { late_slot, ..schedule.clone() });
        }
    }

    #[test]
    fn slots_follow_the_offset_and_the_rate_and_meet_the_deadline() {
        let keys = TestConsortium::with_changes(5, |c| c.layout = Default::default());
        for (offset_millis, rate, expected_last_millis, expected_late_millis) in [
            (150, 360, 240..=250, Some(1100..=1170)),
            (500, 360, 590..=600, Some(1330..=1400)),
            (100, 30, 800..=1100, Some(1300..=1450)),
            (100, 13, 1800..=2400, None),
            (5000, 360, 5050..=5100, None),
        ] {
            let offset = Duration::from_millis(offset_millis);
            let schedule =
                UploadSchedule::new(keys.consortium.get_latest(), offset, NonZeroU32::new(rate));
            let UploadSchedule { slots, late_slot } = &schedule;
            assert!(slots[0] == offset && slots.is_sorted(), "{schedule:?}");
            let last_millis = slots[slots.len() - 1].as_millis();
            assert!(expected_last_millis.contains(&last_millis), "{schedule:?}");
            match (expected_late_millis, late_slot) {
                (Some(expected), Some(slot)) if expected.contains(&slot.as_millis()) => {}
                (None, None) => {}
                (expected, _) => panic!("expected a late slot in {expected:?}, got {schedule:?}"),
            }
        }
    }
}
