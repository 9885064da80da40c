//! Selection against decoding every record.

use std::net::IpAddr;

use proptest::prelude::*;
use proptest::sample::{Index, select, subsequence};
use proptest::test_runner::RngSeed;
use sodalis_flow::{Decoder, FlowRecord, KeyTests, OmittedRecords, RecordKeys, RecordSelector};

use crate::support::*;

const SETTINGS: [&str; 7] = [
    "",
    "sampling_interval = 7",
    "default_sampling_interval = 9",
    "external_interfaces = [1]",
    "direction = 'egress'",
    "direction = 'ingress'",
    "ignored_destinations = ['0.0.0.2/32']",
];
/// The addresses and the fields of a key, each with its usual value and a rare one.
const KEY_FIELDS: [(u16, u16, [u64; 2]); 6] = [
    (8, 4, [0x0b00_0001, 0x0c00_0001]),
    (12, 4, [1, 2]),
    (4, 1, [6, 17]),
    (6, 2, [0x110, 2]),
    (7, 2, [443, 80]),
    (1, 4, [1400, 0]),
];
/// Packets in three lengths.
const PACKET_FIELDS: [(u16, u16, [u64; 2]); 3] =
    [(2, 4, [3, 0]), (2, 8, [3, 1 << 40 | 3]), (2, 2, [3, 0])];
/// Interfaces, direction, fragment offset, sampling interval, sampler and firewall event.
const OPTIONAL_FIELDS: [(u16, u16, [u64; 2]); 7] = [
    (10, 2, [1, 2]),
    (14, 2, [2, 1]),
    (61, 1, [0, 1]),
    (88, 2, [0, 5]),
    (34, 4, [50, 1 << 24]),
    (48, 1, [1, 2]),
    (233, 1, [1, 2]),
];
/// Intervals of the domain, of a sampler and of an interface.
const OPTIONS: [[Field; 2]; 3] =
    [[(149, 4, 1), (34, 4, 100)], [(48, 1, 2), (50, 4, 200)], [(10, 2, 2), (34, 4, 300)]];

/// Rejects the usual key.
struct TestSelector;

impl RecordSelector for TestSelector {
    fn select_records(&self, keys: &RecordKeys) -> KeyTests {
        keys.test_keys(|key| {
            (key.protocol, key.tcp_flags, key.src_port, key.src_bits) != (6, 0x10, 443, 0x0b00_0001)
        })
    }
}

fn is_omittable(record: &FlowRecord) -> bool {
    (record.protocol, record.tcp_flags, record.src_port) == (Some(6), Some(0x10), Some(443))
        && record.src_addr == IpAddr::from([11, 0, 0, 1])
        && !record.is_later_fragment
}

fn decode_datagram(
    decoder: &mut Decoder,
    datagram: &[u8],
    selector: Option<&dyn RecordSelector>,
) -> (Vec<FlowRecord>, OmittedRecords) {
    let (source, mut records, mut omitted) = (ROUTER.parse().unwrap(), vec![], Default::default());
    let _ = decoder.decode_selected(source, 0, datagram, selector, &mut records, &mut omitted);
    (records, omitted)
}

/// Returns a decoder whose exporter is past the records that are all inspected.
fn create_decoder(settings: &str) -> Decoder {
    let mut decoder = Decoder::new(parse_policy(&[&format!("address = '192.0.2.1'\n{settings}")]));
    let fields = [(8, 4, 1), (12, 4, 1), (10, 1, 1)];
    let rows = encode_set(300, &encode_values(&fields).repeat(1 << 12));
    let datagram = encode_ipfix(&[encode_template(2, 300, &fields), rows].concat());
    (0..1 << 8).for_each(|_| _ = decode_datagram(&mut decoder, &datagram, None));
    decoder
}

fn sum_traffic(records: &[FlowRecord]) -> [u128; 2] {
    let get_interval = |it: &FlowRecord| u128::from(it.sampling_interval.map_or(1, u32::from));
    [|it: &FlowRecord| it.packets, |it: &FlowRecord| it.bytes].map(|get_count| {
        records.iter().map(|it| u128::from(get_count(it).unwrap_or(0)) * get_interval(it)).sum()
    })
}

/// Generates a message with options, a template and two data sets, which may be malformed.
fn generate_datagram() -> impl Strategy<Value = Vec<u8>> {
    let fields = (select(&PACKET_FIELDS[..]), subsequence(&OPTIONAL_FIELDS[..], 0..=4))
        .prop_map(|(packets, optional)| [&KEY_FIELDS[..], &[packets], &optional].concat())
        .prop_shuffle();
    // Each row has the rare value in the field of this index, if that exists.
    let rare_indexes = prop::collection::vec(0..40_usize, 0..150);
    (fields, subsequence(&OPTIONS[..], 0..=2), rare_indexes, 0..8, any::<(Index, u8)>()).prop_map(
        |(fields, options, rare_indexes, fault, (index, byte))| {
            let create_row = |rare_index| -> Vec<Field> {
                let fields = fields.iter().enumerate();
                fields.map(|(i, it)| (it.0, it.1, it.2[usize::from(i == rare_index)])).collect()
            };
            let mut sets: Vec<_> = options.iter().flat_map(|it| encode_options(it)).collect();
            sets.extend(encode_template(2, 256, &create_row(0)));
            for indexes in rare_indexes.chunks(100) {
                let rows = indexes.iter().flat_map(|&index| encode_values(&create_row(index)));
                sets.extend(encode_set(256, &rows.chain([0; 3]).collect::<Vec<_>>()));
            }
            sets.extend(if fault == 0 { &[1, 0, 0, 99][..] } else { &[] });
            if fault < 3 {
                let index = index.index(sets.len().min(100));
                sets[index] = byte;
            }
            encode_ipfix(&sets)
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 24,
        max_shrink_iters: 0,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn selection_omits_only_rejected_records_and_keeps_all_totals(
        settings in select(&SETTINGS[..]),
        datagrams in prop::collection::vec(generate_datagram(), 60),
    ) {
        let [mut reference, mut decoder] = [settings; 2].map(create_decoder);
        for (domain_id, mut datagram) in (2_u8..).zip(datagrams) {
            // Half of the datagrams have no options from earlier ones.
            datagram[15] = if domain_id % 2 == 0 { domain_id } else { 1 };
            let (expected, _) = decode_datagram(&mut reference, &datagram, None);
            let (records, OmittedRecords { totals, .. }) =
                decode_datagram(&mut decoder, &datagram, Some(&TestSelector));
            let needed = [&expected, &records]
                .map(|it| Vec::from_iter(it.iter().filter(|record| !is_omittable(record))));
            prop_assert_eq!(&needed[0], &needed[1]);
            prop_assert_eq!(records.len() as u64 + totals.record_count, expected.len() as u64);
            let [packets, bytes] = sum_traffic(&records);
            prop_assert_eq!([packets + totals.packets, bytes + totals.bytes], sum_traffic(&expected));
            let counters = [&reference, &decoder].map(|it| it.get_exporter_health()[0].counters);
            prop_assert_eq!(counters[0], counters[1]);
        }
    }
}

#[test]
fn one_omitted_tcp_record_in_16_is_sampled_in_both_families() {
    let ipv6_source = "b00:1::5";
    for (addresses, source) in
        [(&[(8, 4), (12, 4)], "11.0.0.1"), (&[(27, 16), (28, 16)], ipv6_source)]
    {
        let get_key =
            |port| [(4, 1, 6), (6, 1, 0x10), (7, 2, 443), (11, 2, port), (2, 4, 1), (1, 4, 99)];
        let address_fields = addresses.map(|(element, length)| (element, length, 0));
        let template = encode_template(2, 256, &[&address_fields[..], &get_key(0)].concat());
        let address = match parse_address(source) {
            IpAddr::V4(address) => address.octets().to_vec(),
            IpAddr::V6(address) => address.octets().to_vec(),
        };
        let (mut decoder, mut sampled_count) = (create_decoder(""), 0);
        for ports in Vec::from_iter(40_000..41_600_u16).chunks(5) {
            let encode_row = |&port: &u16| {
                [&address[..], &address, &encode_values(&get_key(port.into()))].concat()
            };
            let rows = Vec::from_iter(ports.iter().flat_map(encode_row));
            let datagram = encode_ipfix(&[template.clone(), encode_set(256, &rows)].concat());
            let (records, omitted) = decode_datagram(&mut decoder, &datagram, Some(&TestSelector));
            // A few datagrams are decoded whole, for inspection.
            let ports = &ports[records.len()..];
            assert_eq!(omitted.totals.bytes, 99 * ports.len() as u128, "{source}");
            let count = ports.iter().filter(|&&port| OmittedRecords::is_sampled(port, 99)).count();
            assert_eq!(omitted.tcp_sources, vec![parse_address(source); count]);
            sampled_count += count;
        }
        assert!((90..=105).contains(&sampled_count), "sampled_count={sampled_count}");
    }
}
