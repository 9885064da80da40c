//! A flow's rate at an active timeout that is no multiple of the epoch.

use std::num::NonZeroU32;

use sodalis_flow::FlowRecord;
use sodalis_protocol::Epoch;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::Member;

const EPOCH_COUNT: u32 = 120;

fn create_timed_record(record: FlowRecord, duration_seconds: u32, end_seconds: u32) -> FlowRecord {
    let end_unix_millis = 1_800_000_000_000 + 1000 * u64::from(end_seconds);
    FlowRecord { duration_millis: Some(1000 * duration_seconds), end_unix_millis, ..record }
}

/// Returns the indices of the epochs with votes for 10 flows that are exported every `timeout_seconds`.
fn list_voting_epochs(
    packets_per_second: u64,
    timeout_seconds: u32,
    phase_seconds: u32,
) -> Vec<u32> {
    let mut member = Member::create_plain();
    run_idle_epochs(&mut member, 20);
    let rate = packets_per_second / 100 * u64::from(timeout_seconds);
    let senders = create_senders(Vector::Syn, 45, 10, rate);
    let has_votes = |index: &u32| {
        let seconds = 10 * index..10 * (index + 1);
        let exports = seconds.filter(|second| second % timeout_seconds == phase_seconds);
        let records = exports.flat_map(|second| {
            senders.iter().map(move |it| create_timed_record(*it, timeout_seconds, second))
        });
        member.counter.set_epoch(Epoch((*index).into()), 10);
        !list_hosts(&run_records(&mut member, records)).is_empty()
    };
    (0..EPOCH_COUNT).filter(has_votes).collect()
}

#[test]
fn traffic_below_the_threshold_is_no_flood_at_any_active_timeout() {
    for timeout_seconds in 10..=60 {
        for phase_seconds in [0, 4, 9] {
            let epochs = list_voting_epochs(95_000, timeout_seconds, phase_seconds);
            assert_eq!(epochs, [0; 0], "a flood at a timeout of {timeout_seconds} s");
        }
    }
}

#[test]
fn flood_keeps_its_rate_at_any_active_timeout() {
    for timeout_seconds in 10..=50 {
        // The first records do not show their phase, so some early epochs lack a part.
        let epochs = list_voting_epochs(105_000, timeout_seconds, 9);
        let later_epochs = Vec::from_iter(EPOCH_COUNT / 2..EPOCH_COUNT);
        assert!(epochs.ends_with(&later_epochs), "{epochs:?} at a timeout of {timeout_seconds} s");
    }
}

#[test]
fn flow_keeps_its_rate_at_any_active_timeout_below_the_epoch() {
    for timeout_seconds in 1..10 {
        for phase_seconds in 0..timeout_seconds {
            let epochs = list_voting_epochs(95_000, timeout_seconds, phase_seconds);
            assert_eq!(epochs, [0; 0], "a flood at a timeout of {timeout_seconds} s");
            let epochs = list_voting_epochs(105_000, timeout_seconds, phase_seconds);
            let later_epochs = Vec::from_iter(10..EPOCH_COUNT);
            assert!(epochs.ends_with(&later_epochs), "{epochs:?} at {timeout_seconds} s");
        }
    }
}

#[test]
fn parallel_records_and_a_sudden_rise_count_in_their_own_epoch() {
    for exports in [[(1, 70_000), (1, 70_000)], [(1, 100), (8, 140_000)]] {
        let mut member = Member::create_plain();
        run_idle_epochs(&mut member, 20);
        member.counter.set_epoch(Epoch(0), 10);
        let records = exports.into_iter().flat_map(|(end_seconds, packets)| {
            let senders = create_senders(Vector::Syn, 45, 10, packets / 10);
            senders.into_iter().map(move |it| create_timed_record(it, 7, end_seconds))
        });
        assert_eq!(list_hosts(&run_records(&mut member, records)).len(), 10, "{exports:?}");
    }
}

#[test]
fn epoch_after_a_rise_keeps_its_whole_record() {
    for rise_seconds in (90..180).step_by(9) {
        let mut member = Member::create_plain();
        for index in 0..rise_seconds / 10 + 4 {
            member.counter.set_epoch(Epoch(index.into()), 10);
            let exports = (10 * index..10 * (index + 1)).filter(|second| second % 9 == 0);
            let records = exports.flat_map(|second| {
                let rate = if second < rise_seconds { 200 } else { 18_000 };
                let senders = create_senders(Vector::Syn, 45, 10, rate);
                senders.into_iter().map(move |it| create_timed_record(it, 9, second))
            });
            let is_flooded =
                run_records(&mut member, records).activity.flooded_destination_count > 0;
            assert_eq!(
                is_flooded,
                index >= rise_seconds / 10,
                "rise_seconds={rise_seconds} index={index}"
            );
        }
    }
}

/// Returns whether 90 senders of 1,000 packets a second get votes in an epoch with two exports 7 s
/// apart. Each export has 7 samples of a sender, in records of `packets`.
fn has_votes_for_light_flows(packets: u64, duration_seconds: u32) -> bool {
    let mut member = Member::create_plain();
    run_idle_epochs(&mut member, 20);
    member.counter.set_epoch(Epoch(0), 10);
    let senders = create_senders(Vector::Syn, 45, 90, 100 * packets).repeat(7 / packets as usize);
    let records = [1, 8]
        .map(|end| senders.iter().map(move |it| create_timed_record(*it, duration_seconds, end)));
    !list_hosts(&run_records(&mut member, records.into_iter().flatten())).is_empty()
}

#[test]
fn light_flows_keep_their_rate_at_an_active_timeout_of_7_s() {
    assert!(!has_votes_for_light_flows(7, 7));
}

/// Known issue: no period has been measured, and two pulses of a flood leave the same records.
#[test]
#[should_panic(expected = "single samples are a flood")]
fn single_samples_that_are_exported_every_7_s_are_no_flood() {
    assert!(!has_votes_for_light_flows(1, 0), "single samples are a flood");
}

/// Returns the indices of the epochs with a flood. From epoch 10 on, `sender_count` senders of 1,000
/// packets a second leave single samples. Each flush lasts 400 ms.
fn list_flooded_epochs(sender_count: u8, period_millis: u64, phase_millis: u64) -> Vec<u64> {
    let starts = (phase_millis..).step_by(period_millis as usize);
    list_epochs_flooded_by(sender_count, starts.map(|start| (start, period_millis)))
}

/// Each of `flushes` is its start and the time that its samples cover, in milliseconds.
fn list_epochs_flooded_by(sender_count: u8, flushes: impl Iterator<Item = (u64, u64)>) -> Vec<u64> {
    let mut member = Member::create_plain();
    let senders = create_senders(Vector::Syn, 45, sender_count, 100);
    let mut samples = senders.into_iter().cycle();
    let mut arrivals =
        flushes.flat_map(|flush| [0, 200, 400].map(|delay| (flush, flush.0 + delay))).peekable();
    let is_flooded = |&index: &u64| {
        member.counter.set_epoch(Epoch(index), 10);
        while let Some(((start, covered_millis), millis)) =
            arrivals.next_if(|it| it.1 < 10_000 * (index + 1))
        {
            let count =
                if start < 100_000 { 0 } else { u64::from(sender_count) * covered_millis / 3000 };
            member.counter.set_arrival(Some(millis));
            member.add_records(samples.by_ref().take(count as usize).chain([create_server_data()]));
        }
        member.run_epoch([]).report.activity.flooded_destination_count > 0
    };
    (0..60).filter(is_flooded).collect()
}

#[test]
fn single_samples_keep_their_rate_at_any_flush_period_up_to_the_epoch() {
    for period_millis in (2000..=10_000).step_by(500) {
        for phase_millis in (0..period_millis).step_by(1450) {
            let epochs = list_flooded_epochs(95, period_millis, phase_millis);
            assert_eq!(epochs, [0; 0], "period_millis={period_millis} phase_millis={phase_millis}");
            let epochs = list_flooded_epochs(105, period_millis, phase_millis);
            assert!(
                epochs.ends_with(&Vec::from_iter(35..60)),
                "{epochs:?} {period_millis} {phase_millis}"
            );
        }
    }
}

/// Asserts that with `flushes`, 95 senders are never a flood, and 105 are one from epoch 45 on.
fn assert_rate_is_kept(flushes: impl Iterator<Item = (u64, u64)> + Clone, context: &str) {
    assert_eq!(list_epochs_flooded_by(95, flushes.clone()), [0; 0], "{context}");
    assert_flood_is_kept(flushes, context);
}

fn assert_flood_is_kept(flushes: impl Iterator<Item = (u64, u64)>, context: &str) {
    let epochs = list_epochs_flooded_by(105, flushes);
    assert!(epochs.ends_with(&Vec::from_iter(45..60)), "{context}: {epochs:?}");
}

#[test]
fn single_samples_keep_their_rate_after_a_delayed_or_lost_flush() {
    for period in [4000, 7000, 9000, 10_000] {
        for irregular_index in (200_000 / period..).take(5) {
            let flushes = (0..).map(|index| (index, 500 + index * period));
            let context = format!("period={period} irregular_index={irregular_index}");
            for delay in [1100, 1500, period / 2, period - 2000] {
                // See `flush_that_is_late_by_half_a_period_of_9_s_is_no_flood`.
                let exceeds_backlog = 10_000 % period != 0 && period + delay > 10_500;
                for last_index in [irregular_index, u64::MAX] {
                    let add_delay = |(index, start)| {
                        let is_delayed = (irregular_index..=last_index).contains(&index);
                        (start + delay * u64::from(is_delayed), period)
                    };
                    let context = format!("{context} delay={delay} last_index={last_index}");
                    let delayed = flushes.clone().map(add_delay);
                    if exceeds_backlog && last_index == irregular_index {
                        let epochs = list_epochs_flooded_by(95, delayed.clone());
                        assert!(epochs.len() <= 1, "{context}: {epochs:?}");
                        assert_flood_is_kept(delayed, &context);
                    } else {
                        assert_rate_is_kept(delayed, &context);
                    }
                }
            }
            let received = flushes.filter(|it| it.0 != irregular_index);
            assert_rate_is_kept(received.map(|it| (it.1, period)), &context);
        }
    }
}

#[test]
fn single_samples_keep_their_rate_if_jitter_changes_the_whole_second_of_a_flush() {
    for period in [5000, 7000, 10_000] {
        for seed in 1..8u64 {
            let is_early = |index: u64| (index * index * seed).wrapping_mul(0x9e37_79b9) >> 31 & 1;
            let flushes = (1..).map(|index| (index * period - 1000 * is_early(index), period));
            let epochs = list_epochs_flooded_by(95, flushes);
            assert_eq!(epochs, [0; 0], "period={period} seed={seed}");
        }
    }
}

#[test]
fn changed_flush_period_is_measured_from_two_gaps() {
    for old_period in [3000, 10_000, 20_000] {
        let starts = (0..80_000).step_by(old_period).chain((80_000..).step_by(7000));
        assert_rate_is_kept(starts.map(|start| (start, 7000)), &format!("old_period={old_period}"));
    }
}

/// Known issue: a record counts in at most two epochs, and the backlog exceeds one.
#[test]
#[should_panic(expected = "single samples are a flood")]
fn flush_that_is_late_by_half_a_period_of_9_s_is_no_flood() {
    for late_index in 22..32 {
        let get_start = |index: u64| 500 + index * 9000 + 4500 * u64::from(index == late_index);
        let epochs = list_epochs_flooded_by(95, (0..).map(|index| (get_start(index), 9000)));
        assert_eq!(epochs, [0; 0], "single samples are a flood");
    }
}

/// Known issue: the excess over the previous flush counts at once, like the start of a flood.
#[test]
#[should_panic(expected = "single samples are a flood")]
fn flush_that_covers_two_periods_is_no_flood() {
    let flushes = (0..).filter(|&index| index != 30);
    let flushes = flushes.map(|index| (index * 7000, if index == 31 { 14_000 } else { 7000 }));
    assert_eq!(list_epochs_flooded_by(95, flushes), [0; 0], "single samples are a flood");
}

#[test]
fn first_flush_of_a_flood_counts_in_its_own_epoch() {
    for phase_millis in (0..7000).step_by(1000) {
        assert_eq!(list_flooded_epochs(150, 7000, phase_millis), Vec::from_iter(10..60));
    }
}

/// Known issue: a record counts in at most two epochs.
#[test]
#[should_panic(expected = "single samples are a flood")]
fn single_samples_that_are_flushed_every_13_s_are_no_flood() {
    assert_eq!(list_flooded_epochs(95, 13_000, 0), [0; 0], "single samples are a flood");
}

/// Returns whether 95,000 packets a second, in single samples that are flushed every 7 s, are a flood
/// from the exporter's fifth flush on. It sends one other record every `heartbeat_seconds`.
fn has_flushed_flood(sampling_interval: u32, heartbeat_seconds: u64) -> bool {
    let mut member = Member::create_plain();
    let set_interval =
        |record| FlowRecord { sampling_interval: NonZeroU32::new(sampling_interval), ..record };
    let mut samples =
        create_senders(Vector::Syn, 45, 95, 100).into_iter().map(set_interval).cycle();
    (0..10).any(|index| {
        member.counter.set_epoch(Epoch(index), 10);
        for second in (10 * index..10 * (index + 1)).filter(|it| it % heartbeat_seconds == 0) {
            let count = if second % 7 == 0 { 7 * 95_000 / sampling_interval } else { 0 };
            member.counter.set_arrival(Some(1000 * second));
            member.add_records(samples.by_ref().take(count as usize).chain([create_server_data()]));
        }
        member.run_epoch([]).report.activity.flooded_destination_count > 0 && index >= 3
    })
}

#[test]
fn flushes_of_33_000_single_samples_are_no_flood() {
    assert!(!has_flushed_flood(20, 7));
}

/// Known issue: the period is measured from the exporter's silences.
#[test]
#[should_panic(expected = "single samples are a flood")]
fn flushes_of_an_exporter_that_is_never_silent_are_no_flood() {
    assert!(!has_flushed_flood(20, 1), "single samples are a flood");
}

/// Known issue: a listener defers at most 50,000 records in an epoch.
#[test]
#[should_panic(expected = "single samples are a flood")]
fn flushes_of_133_000_single_samples_are_no_flood() {
    assert!(!has_flushed_flood(5, 7), "single samples are a flood");
}
