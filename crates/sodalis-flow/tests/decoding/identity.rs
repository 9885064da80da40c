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

/// Returns the exporter of one NetFlow v9 datagram a second, given its source port and sequence number.
fn identify_datagrams(datagrams: impl Iterator<Item = (u64, u16, u32)>) -> Vec<ExporterId> {
    let mut decoder = TestDecoder::create_for_member().0;
    let identify_datagram = |(seconds, port, sequence_number): (u64, u16, u32)| {
        let (source, millis) = (([192, 0, 2, 1], port).into(), EXPORT_MILLIS + 1000 * seconds);
        let datagram = encode_words(&[9 << 16, 1000, EXPORT_SECONDS, sequence_number, 7]);
        decoder.decode_datagram(source, millis, &datagram, &mut Vec::new()).unwrap();
        decoder.get_last_exporter_id()
    };
    datagrams.map(identify_datagram).collect()
}

#[test]
fn port_that_continues_a_sequence_keeps_the_id() {
    for port_seconds in [1, 3, 30, 100] {
        let ids =
            identify_datagrams((0..300).map(|it| (it, 1 + (it / port_seconds) as u16, it as u32)));
        assert!(ids.iter().all(|&id| id == ids[0]), "port_seconds={port_seconds}");
    }
}

#[test]
fn restarted_exporter_gets_its_id_back_once_the_earlier_port_is_silent() {
    let ids = identify_datagrams((0..400).map(|it| (it, 1 + (it / 100) as u16, it as u32 % 100)));
    for (seconds, id) in ids.iter().enumerate().filter(|(seconds, _)| seconds % 100 >= 4) {
        assert_eq!(*id, ids[0], "seconds={seconds}");
    }
}

#[test]
fn further_exporter_keeps_its_own_id_between_the_exports_of_a_slow_one() {
    for first_seconds in [5, 125] {
        let slow = (0..400).filter(|it| it % 60 < 4).map(|it| (it, 1, 5000 + it as u32));
        let further = (first_seconds..400).map(|it| (it, 2, it as u32));
        let mut datagrams = Vec::from_iter(slow.chain(further));
        datagrams.sort_unstable();
        let ids = identify_datagrams(datagrams.iter().copied());
        for ((seconds, port, _), id) in datagrams.iter().zip(&ids) {
            assert_eq!(*id == ids[0], *port == 1, "seconds={seconds}");
        }
    }
}

#[test]
fn sflow_agents_that_state_one_address_differ_by_their_source() {
    let mut decoder = TestDecoder::create_for_member().0;
    let ids = [(0, 1), (10, 1), (15, 2), (20, 1), (25, 2)].map(|(seconds, last_byte)| {
        let (source, millis) =
            (([192, 0, 2, last_byte], 6343).into(), EXPORT_MILLIS + 1000 * seconds);
        let mut datagram = encode_sflow(&[]);
        datagram[8..12].copy_from_slice(&[127, 0, 0, 1]);
        decoder.decode_datagram(source, millis, &datagram, &mut Vec::new()).unwrap();
        decoder.get_last_exporter_id()
    });
    assert_ne!(ids[0], ids[2]);
    assert_eq!(ids, [0, 0, 2, 0, 2].map(|index| ids[index]));
}

#[test]
fn setting_that_changes_rates_gives_the_exporter_another_id() {
    let mut decoder = TestDecoder::create_for_member();
    let mut identify_exporter = |setting: &str| {
        let settings = toml::from_str(&format!("address = '0.0.0.0/0'\n{setting}")).unwrap();
        decoder.0.replace_exporters(vec![settings]);
        decoder.decode_flow(&[]);
        decoder.0.get_last_exporter_id()
    };
    let settings = [
        "",
        "sampling_interval = 1000",
        "sampling_interval = 100",
        "default_sampling_interval = 1000",
        "export_interval = 5",
        "direction = 'egress'",
        "external_interfaces = [0]",
        "ignored_destinations = ['10.0.0.0/8']",
    ];
    let ids = settings.map(&mut identify_exporter);
    assert_eq!(std::collections::BTreeSet::from(ids).len(), settings.len());
    assert_eq!(settings.map(identify_exporter), ids);
}
