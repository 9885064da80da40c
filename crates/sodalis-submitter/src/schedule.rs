//! When each shard leaves. The times depend only on public values.

use std::num::NonZeroU32;
use std::time::Duration;

use sodalis_protocol::config::Timing;
use sodalis_protocol::{Configuration, Name};
use sodalis_sketch::{Layout, get_component_size};

/// The time from the first slot to the last, unless the rate needs more or the deadline allows
/// less. The first shard waits for the whole report, and the others follow within about this time.
const SLOT_SPAN: Duration = Duration::from_millis(100);
/// The late slot follows the last slot by this fraction of the time that the seal deadline leaves.
const LATE_SLOT_DIVISOR: u32 = 3;
/// The slots take at most this fraction of the time from the first one to the seal deadline.
const MAX_SPAN_DIVISOR: u32 = 4;
/// Staggering takes at most this part of the time from the late upload's end to the seal deadline.
const MAX_STAGGER_PERCENT: u32 = 70;
/// Uploads that the nodes' links carry in this time are not staggered.
const UNSTAGGERED_TRANSFER_TIME: Duration = Duration::from_millis(300);
/// Stands in for a roster that is unknown.
const MIN_NODE_COUNT: usize = 3;
/// The link rate that the sizing guide asks of a large consortium's nodes.
pub const DEFAULT_NODE_MBIT_PER_SECOND: NonZeroU32 = NonZeroU32::new(2_000).unwrap();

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
        let deadline = Duration::from_millis(configuration.timing.seal_deadline_ms);
        let total_byte_count = count_upload_bytes(&layout);
        let transfer_time = mbit_per_second.map(|it| compute_transfer_time(total_byte_count, it));
        let transfer_time = transfer_time.unwrap_or_default();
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

    /// Delays the upload by `member`'s position in the configuration, so that each of a group's
    /// `node_count` nodes receives at about `node_mbit_per_second`. The delay is zero in a small consortium.
    ///
    /// Hundreds of simultaneous transfers would overflow the buffer of a node's link, and some
    /// would wait for several retransmission timeouts; see `journal/large-uploads.md`.
    /// The shards that are due by the delayed start leave together, in one call to each node.
    pub fn stagger_slots(
        mut self,
        configuration: &Configuration,
        member: &Name,
        node_count: usize,
        node_mbit_per_second: NonZeroU32,
    ) -> Self {
        let Configuration { members, timing, first_epoch, .. } = configuration;
        let layout = configuration.create_layout(*first_epoch);
        let shard_sizes = (0..layout.get_shard_count()).map(|it| count_shard_bytes(&layout, it));
        // A node gets its own shards and as many standby copies.
        let mean_size = count_upload_bytes(&layout) / node_count.max(MIN_NODE_COUNT) as u64;
        let node_size = shard_sizes.fold(mean_size, u64::max) + mean_size;
        // Two of the three primaries get the explicit component.
        let byte_count = node_size * members.len() as u64 * 2 / 3;
        // A transfer in the late slot takes at most as long as the other slots together.
        let last_slot = self.slots[self.slots.len() - 1];
        let end = self.late_slot.map_or(last_slot, |slot| slot + last_slot - self.slots[0]);
        let slack = Duration::from_millis(timing.seal_deadline_ms).saturating_sub(end);
        let window = compute_transfer_time(byte_count, node_mbit_per_second);
        let window =
            window.saturating_sub(UNSTAGGERED_TRANSFER_TIME).min(slack * MAX_STAGGER_PERCENT / 100);
        let member_index = members.range(..member.clone()).count();
        let delay_millis = window.as_millis() as usize * member_index / members.len().max(1);
        let delay = Duration::from_millis(delay_millis as u64);
        let start = self.slots[0] + delay;
        self.slots.iter_mut().for_each(|slot| *slot = start.max(*slot));
        self.late_slot.iter_mut().for_each(|slot| *slot += delay);
        self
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

fn compute_transfer_time(byte_count: u64, mbit_per_second: NonZeroU32) -> Duration {
    Duration::from_micros(8 * byte_count / u64::from(mbit_per_second.get()))
}

/// Returns the size of the explicit components and of one seed for each shard.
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
    fn members_of_a_large_consortium_take_turns_before_the_deadline() {
        for (member_count, node_count, node_rate, expected_millis) in [
            (40, 3, 2_000, 0..=0),
            (400, 8, 2_000, 700..=850),
            (400, 3, 2_000, 1_150..=1_250),
            (400, 3, 25_000, 0..=0),
            (400, 8, 100, 1_150..=1_250),
        ] {
            let keys =
                TestConsortium::with_changes(member_count, |c| c.layout = Default::default());
            let (configuration, rate) = (keys.consortium.get_latest(), NonZeroU32::new(360));
            let schedule = UploadSchedule::new(configuration, Duration::from_millis(150), rate);
            let compute_delay = |member| {
                let node_rate = NonZeroU32::new(node_rate).unwrap();
                let staggered =
                    schedule.clone().stagger_slots(configuration, member, node_count, node_rate);
                let delay = staggered.slots[0] - schedule.slots[0];
                let last_slot = *schedule.slots.last().unwrap();
                assert_eq!(staggered.slots.last(), Some(&last_slot.max(staggered.slots[0])));
                assert!(staggered.slots.iter().zip(&schedule.slots).all(|(new, old)| new >= old));
                assert_eq!(staggered.late_slot, Some(schedule.late_slot.unwrap() + delay));
                assert!(staggered.late_slot < Some(Duration::from_millis(2_400)), "{staggered:?}");
                delay.as_millis()
            };
            let delays = Vec::from_iter(configuration.members.keys().map(compute_delay));
            let (middle, last) = (delays[member_count / 2], delays[member_count - 1]);
            assert!(
                delays[0] == 0 && delays.is_sorted() && expected_millis.contains(&last),
                "last={last}"
            );
            assert!(middle.abs_diff(last / 2) <= 2, "{delays:?}");
        }
    }

    #[test]
    fn staggered_late_upload_on_a_slow_link_ends_before_the_deadline() {
        let keys = TestConsortium::with_changes(400, |c| c.layout = Default::default());
        let (configuration, rate) = (keys.consortium.get_latest(), NonZeroU32::new(30).unwrap());
        let last_member = configuration.members.keys().next_back().unwrap();
        let schedule = UploadSchedule::new(configuration, Duration::from_millis(150), Some(rate))
            .stagger_slots(configuration, last_member, 3, rate);
        let byte_count =
            count_upload_bytes(&configuration.create_layout(configuration.first_epoch));
        let end = schedule.late_slot.unwrap() + compute_transfer_time(byte_count, rate);
        assert!(end < Duration::from_millis(2_900), "{schedule:?}");
    }

    #[test]
    fn slots_follow_the_offset_and_the_rate_and_meet_the_deadline() {
        let keys = TestConsortium::with_changes(5, |c| c.layout = Default::default());
        for (offset_millis, rate, expected_last_millis, expected_late_millis) in [
            (150, 360, 240..=250, Some(1100..=1170)),
            (500, 360, 590..=600, Some(1330..=1400)),
            (100, 34, 800..=1100, Some(1300..=1450)),
            (100, 15, 1800..=2400, None),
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
