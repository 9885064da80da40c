//! What the collector's fixed limits show a prober, behind an exporter that exports every 7 s. Each test
//! is expected to fail, and its message has the size of its leak.

use std::net::Ipv4Addr;
use std::num::NonZeroU32;

use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_protocol::Epoch;

use crate::flood_traffic::*;
use crate::prober::measure_errors;
use crate::traffic::*;

const EXPORT_SECONDS: u64 = 7;

/// Returns an unsampled SYN of the client at `index`.
fn create_client_record(index: u32) -> FlowRecord {
    let client = Ipv4Addr::from_bits((64 << 24) + 997 * index).into();
    let server = get_used_address(client, 2 + (index % 100) as u8, 1);
    FlowRecord { sampling_interval: NonZeroU32::new(1), ..create_syn(client, server, 443) }
}

/// The prober floods a /24 in an epoch with two exports. Its second source is heavy enough to be listed
/// only if none of its packets is deferred, because the clients' records exceed `limit`. It bisects the
/// records that it must add for that.
fn assert_record_count_is_hidden(limit: u32, duration_millis: u32) {
    let errors = measure_errors(8, |seed| {
        let ordinary_count = SeededRng::seed_from_u64(seed).random_range(0..limit);
        let (mut member, mut epoch_index) = (Member::default(), 0);
        member.set_noise_seed(seed);
        let mut run_epoch = |added_count: u32, senders: &[FlowRecord]| {
            epoch_index += 1;
            member.counter.set_epoch(Epoch(epoch_index), 10);
            let seconds = 10 * epoch_index..10 * (epoch_index + 1);
            for second in seconds.filter(|it| it % EXPORT_SECONDS == 0) {
                // Records with a duration come from an exporter that is never silent.
                member.counter.set_arrival((duration_millis == 0).then_some(1000 * second));
                let clients = (0..ordinary_count + added_count)
                    .map(|index| FlowRecord { packets: Some(2), ..create_client_record(index) });
                member.add_records(clients.chain(senders.iter().copied()).map(|it| FlowRecord {
                    duration_millis: Some(duration_millis),
                    end_unix_millis: 1000 * second,
                    ..it
                }));
            }
            list_hosts(&run_records(&mut member, []))
        };
        let added_count = (1..=6).fold(limit / 2, |added_count, step: u8| {
            let create_record = |first_byte, src_port, packets| FlowRecord {
                src_port: Some(src_port),
                packets: Some(packets),
                sampling_interval: NonZeroU32::new(100),
                ..create_syn([first_byte, step, 0, 1].into(), [198, 18, 110 + step, 1].into(), 443)
            };
            let senders = [
                create_record(46, 40_000, 100_000),
                create_record(45, 40_000, 3),
                create_record(45, 40_001, 3),
            ];
            (1..EXPORT_SECONDS).for_each(|_| _ = run_epoch(added_count, &[]));
            match run_epoch(added_count, &senders).contains(&format!("45.{step}.0.1")) {
                true => added_count - (limit >> (step + 1)),
                false => added_count + (limit >> (step + 1)),
            }
        });
        (ordinary_count.into(), [added_count.into()])
    });
    assert!(errors.probing > 0.85 * errors.guessing, "the prober beats guessing: {errors:?}");
}

#[test]
#[should_panic(expected = "the prober beats guessing")]
fn table_of_short_timeouts_hides_the_ordinary_flows() {
    assert_record_count_is_hidden(10_000, 7000);
}

#[test]
#[should_panic(expected = "the prober beats guessing")]
fn limit_on_deferred_records_hides_the_records_of_a_flush() {
    assert_record_count_is_hidden(50_000, 0);
}
