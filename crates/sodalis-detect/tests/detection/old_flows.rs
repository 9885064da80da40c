//! Flows that are older than their exporter, from their datagrams to the votes.

use std::net::Ipv4Addr;

use sodalis_detect::Counts;
use sodalis_flow::testing::{Field, encode_ipfix_at, encode_record};
use sodalis_flow::{Decoder, ExporterPolicy};
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::ordinary_senders::restore_version_2_window;
use crate::traffic::*;

const START_SECONDS: u32 = 1_800_000_000;
const DESTINATION: Ipv4Addr = Ipv4Addr::new(198, 19, 5, 1);
/// Of each sender.
const SAMPLES_PER_SECOND: u32 = 80;

/// Returns an IPFIX message with a GRE record that has `fields`, and the packets of `timeout_seconds`.
fn encode_ipfix(seconds: u32, timeout_seconds: u32, fields: &[Field]) -> Vec<u8> {
    let packets = u64::from(SAMPLES_PER_SECOND * timeout_seconds);
    let fields = [fields, &[(4, 1, 47), (2, 4, packets), (34, 4, 1000)]].concat();
    encode_ipfix_at(seconds, 1, seconds, &encode_record(&fields))
}

fn create_addresses(source: Ipv4Addr) -> [Field; 2] {
    [(8, 4, source.to_bits().into()), (12, 4, DESTINATION.to_bits().into())]
}

fn create_times(start_seconds: u32, end_seconds: u32) -> [Field; 2] {
    [(150, 4, start_seconds.into()), (151, 4, end_seconds.into())]
}

/// Returns the listed hosts of each of 60 epochs. Four senders are exported every `timeout_seconds`, in
/// the datagrams that `encode_datagram` returns for a source and a Unix time. From
/// `first_flood_index` on, the exporter also has a flood from 45.0.0.0/8.
fn list_epoch_hosts(
    mut member: Member,
    timeout_seconds: u32,
    first_flood_index: u32,
    encode_datagram: &dyn Fn(Ipv4Addr, u32) -> Vec<u8>,
) -> Vec<Vec<String>> {
    let mut decoder = Decoder::new(ExporterPolicy::new(Vec::new()));
    let run_epoch = |epoch_index: u32| {
        let flood_count = 6 * u8::from(epoch_index >= first_flood_index);
        let mut records = create_senders(Vector::Gre, 45, flood_count, 200_000);
        records.iter_mut().for_each(|record| record.dst_addr = DESTINATION.into());
        for offset in 0..EPOCH_SECONDS {
            let seconds = START_SECONDS + epoch_index * EPOCH_SECONDS + offset;
            for index in
                (0..6u32).filter(|index| (seconds + 4 * index).is_multiple_of(timeout_seconds))
            {
                let datagram = encode_datagram(Ipv4Addr::new(47, index as u8, 0, 7), seconds);
                let (exporter, millis) = (([127, 0, 0, 1], 2055).into(), 1000 * u64::from(seconds));
                decoder.decode_datagram(exporter, millis, &datagram, &mut records).unwrap();
            }
        }
        let mut counts = Counts::default();
        for records in records.chunks(3) {
            member.counter.add_records(records);
            counts.merge_counts(member.counter.take_counts());
        }
        let bytes = postcard::to_stdvec(&counts).unwrap();
        member.detector.add_counts(&postcard::from_bytes(&bytes).unwrap());
        list_hosts(&run_records(&mut member, []))
    };
    (0..60).map(run_epoch).collect()
}

#[test]
fn deltas_that_keep_their_start_are_learned_from_a_new_exporter_and_after_an_upgrade() {
    for create in [create_member, restore_version_2_window] {
        for timeout in [1, 5, 7, 10, 15, 30, 60] {
            let encode = |source, seconds| {
                let times = create_times(START_SECONDS - 86_400, seconds);
                encode_ipfix(seconds, timeout, &[create_addresses(source), times].concat())
            };
            for (index, hosts) in
                list_epoch_hosts(create(), timeout, 50, &encode).iter().enumerate()
            {
                let expected = (0..6 * u8::from(index >= 50)).map(|it| format!("45.{it}.0.7"));
                assert_eq!(*hosts, Vec::from_iter(expected), "timeout={timeout} index={index}");
            }
        }
    }
}

#[test]
fn flood_of_deltas_that_keep_a_start_after_the_warm_up_is_listed() {
    let start_seconds = START_SECONDS + 4 * EPOCH_SECONDS;
    let encode = |source, seconds| {
        let mut fields =
            [create_addresses(source), create_times(start_seconds.min(seconds), seconds)];
        if seconds <= start_seconds {
            // Until then, the exporter has only traffic to another network.
            fields[0][1].2 = 11 << 24;
        }
        encode_ipfix(seconds, 5, &fields.concat())
    };
    let epochs = list_epoch_hosts(create_member(), 5, u32::MAX, &encode);
    assert_eq!(Vec::from_iter(epochs[5..].iter().map(Vec::len)), [6; 55]);
}

#[test]
fn records_without_times_are_learned_after_an_upgrade() {
    for timeout in [10, 30, 60] {
        let encode = |source, seconds| encode_ipfix(seconds, timeout, &create_addresses(source));
        let epochs = list_epoch_hosts(restore_version_2_window(), timeout, u32::MAX, &encode);
        assert_eq!(epochs.concat(), [""; 0], "timeout={timeout}");
    }
}

/// Release 0.3.0 saved it in `sodalis demo`, with baselines, usual senders and feeds.
#[test]
fn version_3_window_with_flood_state_is_read_to_its_end() {
    let bytes = include_bytes!("data/window-v3");
    let (_, rest) = postcard::take_from_bytes::<sodalis_detect::SavedWindow>(bytes).unwrap();
    assert_eq!(rest.len(), 0);
}
