//! Packets count in the epochs in which they flowed, however an exporter delays or batches its records.

use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::*;

const EPOCH_MILLIS: u32 = 1000 * EPOCH_SECONDS;

/// Returns the highest rate at which a member under the plain rule is flooded by steady SYNs. They are
/// exported after each of `gap_seconds` in turn, as one record or else as single samples.
fn measure_peak_rate(
    packets_per_second: u32,
    gap_seconds: &[u32],
    is_one_record: bool,
) -> Option<u64> {
    let (mut member, mut millis, mut closed_count) = (Member::create_plain(), 500, 0);
    let sample = create_senders(Vector::Syn, 45, 1, 100)[0];
    let mut peak_rate = None;
    for gap_millis in gap_seconds.iter().cycle().take(48).map(|seconds| 1000 * seconds) {
        millis += gap_millis;
        while closed_count < millis / EPOCH_MILLIS {
            peak_rate = peak_rate
                .max(member.run_epoch([]).report.activity.flood_rates.remove(&Vector::Syn));
            closed_count += 1;
        }
        member.counter.set_arrival((millis % EPOCH_MILLIS).into());
        let sample_count = packets_per_second / 1000 * gap_millis / 1000;
        match is_one_record {
            true => member.add_records([FlowRecord {
                packets: Some(sample_count.into()),
                duration_millis: Some(gap_millis),
                ..sample
            }]),
            false => member.add_records((0..sample_count).map(|index| FlowRecord {
                age_millis: index * gap_millis / sample_count,
                ..sample
            })),
        }
    }
    peak_rate
}

#[test]
fn steady_traffic_keeps_its_rate_at_any_export_schedule() {
    let periodic = [1, 3, 7, 9, 10, 13, 15, 30, 60, 120].map(|seconds| vec![seconds]);
    // A late flush, a flush that covers two periods, and a changed period.
    let irregular = [vec![9, 9, 14, 4], vec![7, 7, 14], vec![5, 5, 5, 60, 60]];
    for gaps in periodic.into_iter().chain(irregular) {
        for is_one_record in [false, true] {
            let context = format!("gaps={gaps:?} is_one_record={is_one_record}");
            assert_eq!(measure_peak_rate(95_000, &gaps, is_one_record), None, "{context}");
            let rate = measure_peak_rate(105_000, &gaps, is_one_record);
            assert!(rate.is_some_and(|it| it.abs_diff(105_000) < 3000), "{context}: {rate:?}");
        }
    }
}

#[test]
fn pulse_is_listed_on_arrival_and_held_whatever_its_delay() {
    for age_seconds in [0, 15, 60, 140] {
        let mut member = create_member();
        run_idle_epochs(&mut member, 30);
        let pulse = create_senders(Vector::Dns, 45, 10, 15_000).into_iter();
        let pulse = pulse.map(|record| FlowRecord { age_millis: 1000 * age_seconds, ..record });
        for index in 0..600 {
            let report = run_records(&mut member, pulse.clone().filter(|_| index % 12 == 0));
            let expected = if index % 12 < WINDOW_EPOCHS { 10 } else { 0 };
            assert_eq!(list_hosts(&report).len(), expected, "age={age_seconds} index={index}");
        }
    }
}

#[test]
fn only_exporter_lists_no_steady_sender_whether_its_silent_epochs_are_closed_or_skipped() {
    for (period, is_skipped) in [2, 6, 12].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut member = create_member();
        for index in 0..40 {
            let mut records = create_senders(Vector::Gre, 46, 10, 20_000 * u64::from(period));
            // Too little for a flood, unless it were counted in one epoch.
            records.extend(create_senders(
                Vector::Dns,
                47,
                5 * u8::from(index >= 10),
                200 * u64::from(period),
            ));
            records.extend(create_senders(
                Vector::Dns,
                45,
                5 * u8::from(index == 39),
                20_000 * u64::from(period),
            ));
            let duration_millis = Some(period * EPOCH_MILLIS);
            // One export is lost.
            let records = records.into_iter().filter(|_| index != 20);
            let hosts = list_hosts(
                &member.run_epoch(records.map(|it| FlowRecord { duration_millis, ..it })).report,
            );
            let expected = (0..5 * u8::from(index == 39)).map(|it| format!("45.{it}.0.7"));
            assert_eq!(hosts, Vec::from_iter(expected), "period={period} index={index}");
            match is_skipped {
                true => member.epoch = member.epoch + u64::from(period - 1),
                false => (1..period).for_each(|_| _ = member.run_epoch([])),
            }
        }
    }
}

#[test]
fn record_without_a_duration_counts_over_a_minute() {
    let consortium = DetectionSettings { flood_noise_packets_per_second: 0, ..Default::default() };
    for (packets_per_second, expected_count) in [(24_000, 0), (26_000, 1)] {
        let mut member = Member::new(&consortium, &create_settings());
        run_idle_epochs(&mut member, 30);
        let record = create_senders(Vector::Syn, 45, 1, 6 * packets_per_second)[0];
        let report = run_records(&mut member, [FlowRecord { duration_millis: None, ..record }]);
        assert_eq!(list_hosts(&report).len(), expected_count);
    }
}

#[test]
fn samples_add_up_only_within_the_flood_window() {
    let flood = create_senders(Vector::Dns, 45, 1, 200_000);
    for gap_epochs in 1..=WINDOW_EPOCHS {
        let mut member = create_idle_member();
        let mut run_epoch = |index: u32| {
            let light =
                create_senders(Vector::Dns, 46, index.is_multiple_of(gap_epochs).into(), 100);
            list_hosts(&run_records(&mut member, [&flood[..], &light].concat())).len()
        };
        (0..gap_epochs).for_each(|index| assert_eq!(run_epoch(index), 1));
        assert_eq!(run_epoch(gap_epochs), if gap_epochs < WINDOW_EPOCHS { 2 } else { 1 });
    }
}
