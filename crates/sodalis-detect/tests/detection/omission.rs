use sodalis_detect::{Counter, is_omittable};
use sodalis_flow::protocol::{ICMP, TCP, UDP};
use sodalis_flow::{FlowRecord, OmittedRecords, RecordKey};

use crate::traffic::*;

#[test]
fn omittable_records_are_no_evidence() {
    let (settings, source) = (create_settings(), parse_address("11.0.0.7"));
    let mut counter = Counter::new(&settings.address_space, &settings.unused_space);
    let mut records = Vec::new();
    let mut omittable_count = 0;
    let kinds = (0..=255).map(|flags| (TCP, flags)).chain([(UDP, 0), (UDP, 0x10), (ICMP, 0x10)]);
    for (protocol, tcp_flags) in kinds {
        for src_port in (0..1100).chain([0x0435, 0x3500, 0xbb01, 50_000]) {
            for bytes in [80, 1023, 1024] {
                let key =
                    RecordKey { protocol, tcp_flags, src_port, src_bits: 0, packets: 2, bytes };
                if !is_omittable(key) {
                    continue;
                }
                omittable_count += 1;
                records.clear();
                for destination in [get_used_address(source, 1, 1), get_unused_address(source, 1)] {
                    records.extend([19, 22, 40_000].map(|port| FlowRecord {
                        protocol: Some(protocol),
                        tcp_flags: Some(tcp_flags),
                        src_port: Some(src_port),
                        packets: Some(2),
                        bytes: Some(bytes.into()),
                        ..create_syn(source, destination, port)
                    }));
                }
                counter.add_records(&records);
                // Only the sources of the sample of TCP records remain, as hosts and as contacts.
                let is_sampled = |record: &&FlowRecord| {
                    protocol == TCP && OmittedRecords::is_sampled(record.dst_port.unwrap(), bytes)
                };
                let expected = 2 * size_of::<u32>() * records.iter().filter(is_sampled).count();
                assert_eq!(counter.take_counts().get_byte_count(), expected, "{:?}", records[0]);
            }
        }
    }
    // TCP with ACK, except a bare SYN-ACK or RST-ACK, from the low ports; and QUIC.
    assert_eq!(omittable_count, (128 - 16) * 1024 * 3 + 2 * 3);
}
