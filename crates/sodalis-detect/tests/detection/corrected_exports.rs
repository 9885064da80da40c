//! Exports whose true rates a baseline lacks, from their datagrams to the votes.

use std::net::Ipv4Addr;

use sodalis_detect::Counts;
use sodalis_flow::{Decoder, ExporterPolicy, FlowRecord};
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::ordinary_senders::restore_version_2_window;
use crate::traffic::*;

const START_SECONDS: u32 = 1_800_000_000;
const DESTINATION: Ipv4Addr = Ipv4Addr::new(198, 19, 5, 1);
/// Of each sender.
const SAMPLES_PER_SECOND: u32 = 80;

/// The ID, length and value of an information element.
type Field = (u16, usize, u128);

fn encode_words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

/// Returns an IPFIX message with a GRE record that has `fields`, and the packets of `timeout_seconds`.
fn encode_ipfix(seconds: u32, timeout_seconds: u32, fields: &[Field]) -> Vec<u8> {
    let packets = u128::from(SAMPLES_PER_SECOND * timeout_seconds);
    let fields = [fields, &[(4, 1, 47), (2, 4, packets), (34, 4, 1000)]].concat();
    let (mut template, mut values) = (encode_words(&[256 << 16 | fields.len() as u32]), Vec::new());
    for (id, length, value) in fields {
        template.extend(encode_words(&[u32::from(id) << 16 | length as u32]));
        values.extend(&value.to_be_bytes()[16 - length..]);
    }
    let sets = [(2, template), (256, values)]
        .map(|(id, body)| [encode_words(&[id << 16 | (4 + body.len() as u32)]), body].concat())
        .concat();
    [encode_words(&[10 << 16 | (16 + sets.len() as u32), seconds, seconds, 1]), sets].concat()
}

fn create_addresses(source: Ipv4Addr) -> [Field; 2] {
    [(8, 4, source.to_bits().into()), (12, 4, DESTINATION.to_bits().into())]
}

fn create_times(start_seconds: u32, end_seconds: u32) -> [Field; 2] {
    [(150, 4, start_seconds.into()), (151, 4, end_seconds.into())]
}

/// Returns an sFlow datagram with the samples of 8,800 DNS answers of 1,200 bytes. The agent states
/// `frame_length`, samples `header_length` bytes, and drops `drop_count` samples after each.
fn encode_sflow(
    source: Ipv4Addr,
    seconds: u32,
    [frame_length, header_length, drop_count]: [u32; 3],
) -> Vec<u8> {
    let (data_source, destination) = (u32::from(source.octets()[1]), DESTINATION.to_bits());
    let source = source.to_bits();
    let header = [0x4500_0000 | 1200, 0, 17 << 16, source, destination, 53 << 16 | 40_000, 0];
    let mut words = vec![5, 1, 0x7f00_0001, data_source, seconds, 0, SAMPLES_PER_SECOND];
    for index in 0..SAMPLES_PER_SECOND {
        let number = (seconds - START_SECONDS) * SAMPLES_PER_SECOND + index;
        let (pool, drops) = (number * 110, number * drop_count);
        let sample = [
            &[number, data_source, 110 / (1 + drop_count), pool, drops, 0, 0, 2][..],
            &[1, 16 + header_length, 11, frame_length, 0, header_length],
            &header[..header_length as usize / 4],
            &[3, 32, 1200, 17, source, destination, 53, 40_000, 0, 0],
        ]
        .concat();
        words.extend([1, 4 * sample.len() as u32]);
        words.extend(sample);
    }
    encode_words(&words)
}

/// Returns the listed hosts of each of 60 epochs. Four senders are exported every `timeout_seconds`, in
/// the datagrams that `encode_datagram` returns for a source and a Unix time. From
/// `first_flood_index` on, the exporter also has a flood from 45.0.0.0/8 that needs no correction.
fn list_epoch_hosts(
    mut member: Member,
    timeout_seconds: u32,
    first_flood_index: u32,
    encode_datagram: &dyn Fn(Ipv4Addr, u32) -> Vec<u8>,
) -> Vec<Vec<String>> {
    let mut decoder = Decoder::new(ExporterPolicy::new(Vec::new()));
    let run_epoch = |epoch_index: u32| {
        let flood_count = 4 * u8::from(epoch_index >= first_flood_index);
        let mut records = create_senders(Vector::Gre, 45, flood_count, 200_000);
        records.iter_mut().for_each(|record| record.dst_addr = DESTINATION.into());
        for offset in 0..EPOCH_SECONDS {
            let seconds = START_SECONDS + epoch_index * EPOCH_SECONDS + offset;
            for index in
                (0..4u32).filter(|index| (seconds + 4 * index).is_multiple_of(timeout_seconds))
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

/// Asserts that the senders are a flood after a warm-up, that a member from `create` lists none of
/// them, and that it lists a flood beside them.
#[track_caller]
fn assert_senders_are_learned(
    create: fn() -> Member,
    timeout_seconds: u32,
    encode_datagram: impl Fn(Ipv4Addr, u32) -> Vec<u8>,
) {
    let mut member = create();
    run_idle_epochs(&mut member, 30);
    let epochs = list_epoch_hosts(member, timeout_seconds, u32::MAX, &encode_datagram);
    assert!(epochs.iter().any(|hosts| hosts.len() == 4), "the senders meet no flood rule");
    for first_flood_index in [0, 3, 50] {
        let epochs =
            list_epoch_hosts(create(), timeout_seconds, first_flood_index, &encode_datagram);
        for (index, hosts) in (0..).zip(epochs) {
            let flood = ["45.0.0.7", "45.1.0.7", "45.2.0.7", "45.3.0.7"];
            let expected = if index >= first_flood_index { &flood[..] } else { &[] };
            assert_eq!(hosts, expected, "timeout_seconds={timeout_seconds} index={index}");
        }
    }
}

/// Spread over its age, this flow is too light to be among the peers of a version 2 window.
fn encode_old_flow(source: Ipv4Addr, seconds: u32, timeout_seconds: u32) -> Vec<u8> {
    let fields = [create_addresses(source), create_times(START_SECONDS - 86_400, seconds)];
    encode_ipfix(seconds, timeout_seconds, &fields.concat())
}

#[test]
fn deltas_that_keep_their_start_are_learned_after_an_upgrade() {
    for timeout in [1, 5, 7, 10, 15, 30, 60] {
        assert_senders_are_learned(restore_version_2_window, timeout, |source, seconds| {
            encode_old_flow(source, seconds, timeout)
        });
    }
}

#[test]
fn deltas_that_keep_their_start_are_learned_from_a_new_exporter() {
    for timeout in [1, 5, 7, 10, 15, 30, 60] {
        let encode = |source, seconds| encode_old_flow(source, seconds, timeout);
        let epochs = list_epoch_hosts(create_member(), timeout, u32::MAX, &encode);
        assert_eq!(epochs.concat().len(), 0, "timeout={timeout}");
    }
}

#[test]
fn flood_of_deltas_that_keep_a_start_after_the_upgrade_is_listed() {
    let start_seconds = START_SECONDS + EPOCH_SECONDS;
    let encode = |source, seconds| {
        let mut fields =
            [create_addresses(source), create_times(start_seconds.min(seconds), seconds)];
        if seconds <= start_seconds {
            // Until then, the exporter has only traffic to another network.
            fields[0][1].2 = 11 << 24;
        }
        encode_ipfix(seconds, 5, &fields.concat())
    };
    let epochs = list_epoch_hosts(restore_version_2_window(), 5, u32::MAX, &encode);
    assert_eq!(Vec::from_iter(epochs[1..].iter().map(Vec::len)), [4; 59]);
}

#[test]
fn records_without_times_are_learned_after_an_upgrade() {
    for timeout in [5, 10, 15, 30, 60] {
        assert_senders_are_learned(restore_version_2_window, timeout, |source, seconds| {
            encode_ipfix(seconds, timeout, &create_addresses(source))
        });
    }
}

#[test]
fn ipv4_mapped_addresses_are_learned_after_an_upgrade() {
    for timeout in [1, 10, 60] {
        assert_senders_are_learned(restore_version_2_window, timeout, |source, seconds| {
            let addresses = [(27, source), (28, DESTINATION)]
                .map(|(id, address)| (id, 16, address.to_ipv6_mapped().to_bits()));
            let fields = [addresses, create_times(seconds - timeout, seconds)];
            encode_ipfix(seconds, timeout, &fields.concat())
        });
    }
}

/// Asserts that a sender below the threshold is listed only if it starts after the warm-up.
#[track_caller]
fn assert_sender_is_learned(count_listings: impl Fn(Member) -> usize) {
    let mut member = restore_version_2_window();
    run_idle_epochs(&mut member, 2);
    assert!(count_listings(member) > 0, "the sender meets no flood rule");
    assert_eq!(count_listings(restore_version_2_window()), 0);
}

#[test]
fn corrected_sflow_samples_are_learned_after_an_upgrade() {
    for agent in [[28, 28, 0], [1200, 20, 0], [1200, 28, 9]] {
        assert_sender_is_learned(|member| {
            let encode = |source, seconds| encode_sflow(source, seconds, agent);
            list_epoch_hosts(member, 1, u32::MAX, &encode).concat().len()
        });
    }
}

#[test]
fn icmp_fragments_are_learned_after_an_upgrade() {
    let record = create_senders(Vector::Gre, 47, 1, 36_000)[0];
    let record = FlowRecord { protocol: Some(1), is_later_fragment: true, ..record };
    assert_sender_is_learned(|mut member| {
        (0..30).map(|_| list_hosts(&run_records(&mut member, [record])).len()).sum()
    });
}

/// Known issue: read as unsampled, each sender had 15 packets a second, and became no peer.
#[test]
#[should_panic(expected = "the steady senders are listed")]
fn sender_whose_interval_a_version_2_window_misread_is_not_listed() {
    let tunnels = create_senders(Vector::Gre, 47, 20, 15_000).into_iter();
    let tunnels = tunnels.map(|record| FlowRecord { dst_addr: DESTINATION.into(), ..record });
    let count_hosts = |mut member| list_hosts(&run_records(&mut member, tunnels.clone())).len();
    assert_eq!(count_hosts(create_member()), 0);
    assert_eq!(count_hosts(restore_version_2_window()), 0, "the steady senders are listed");
}
