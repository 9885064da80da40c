//! Exporters that share a source address.

use sodalis_flow::ExporterId;

use crate::support::*;

/// Returns the exporter of each message, given its second, source port and observation domain.
fn identify_messages<const N: usize>(messages: [(u64, u16, u32); N]) -> [ExporterId; N] {
    let mut decoder = TestDecoder::create_for_member().0;
    messages.map(|(seconds, port, domain_id)| {
        let (source, millis) = (([192, 0, 2, 1], port).into(), EXPORT_MILLIS + 1000 * seconds);
        let message = encode_ipfix_message(domain_id, 0, &encode_flow(&[]));
        decoder.decode_datagram(source, millis, &message, &mut Vec::new()).unwrap();
        decoder.get_last_exporter_id()
    })
}

#[test]
fn exporters_behind_a_relay_differ_by_domain_or_by_source_port() {
    for (port, domain_id) in [(1, 8), (2, 7)] {
        let ids = identify_messages([
            (0, 1, 7),
            (10, 1, 7),
            (15, port, domain_id),
            (20, 1, 7),
            (500, port, domain_id),
        ]);
        assert_ne!(ids[0], ids[2]);
        assert_eq!(ids, [0, 0, 2, 0, 2].map(|index| ids[index]));
    }
}

#[test]
fn exporter_keeps_its_id_after_a_restart_and_with_a_socket_for_each_export() {
    let ids = identify_messages([(0, 1, 7), (10, 1, 7), (200, 2, 7), (201, 3, 7), (210, 4, 7)]);
    assert_eq!(ids, [ids[0]; 5]);
}

#[test]
fn sflow_agent_is_identified_by_its_own_address() {
    let mut decoder = TestDecoder::create_for_member();
    let ids =
        [("192.0.2.1:1", 1), ("192.0.2.2:1", 1), ("192.0.2.1:1", 2)].map(|(source, last_byte)| {
            let mut datagram = encode_sflow(&[]);
            datagram[11] = last_byte;
            decoder.decode_from(source, &datagram);
            decoder.0.get_last_exporter_id()
        });
    assert!(ids[0] == ids[1] && ids[0] != ids[2], "{ids:?}");
}
