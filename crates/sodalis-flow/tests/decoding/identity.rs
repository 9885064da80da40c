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

#[test]
fn exporters_that_share_a_port_and_a_domain_differ_by_their_sequences() {
    for (period_seconds, first_numbers) in [(1, [900_000, 7]), (1, [7, 900_000]), (20, [50_000, 0])]
    {
        let list_datagrams = |index: usize| {
            let times = (100 * index as u64..400).step_by(period_seconds);
            times.map(move |it| (it, index, first_numbers[index] + it as u32))
        };
        let mut datagrams = Vec::from_iter(list_datagrams(0).chain(list_datagrams(1)));
        datagrams.sort_unstable();
        let ids = identify_datagrams(datagrams.iter().map(|it| (it.0, 1, it.2)));
        for (&(seconds, index, _), id) in datagrams.iter().zip(&ids).filter(|it| it.0.0 != 100) {
            assert_eq!(*id == ids[0], index == 0, "{first_numbers:?} seconds={seconds}");
        }
        assert_eq!(std::collections::BTreeSet::from_iter(ids).len(), 2);
    }
}

#[test]
fn exporters_whose_sequences_diverge_keep_their_common_id() {
    for (rates, lost_count) in [([2800, 1200], 0), ([0, 3000], 0), ([2800, 1200], 50_000)] {
        let create_datagrams = |seconds: u32| {
            let offset = seconds + lost_count * u32::from(seconds >= 700);
            rates.map(|rate| (u64::from(seconds), 1, offset + rate * seconds.saturating_sub(300)))
        };
        let ids = identify_datagrams((0..900).flat_map(create_datagrams));
        assert!(ids.iter().all(|&id| id == ids[0]), "rates={rates:?} lost_count={lost_count}");
    }
}

#[test]
fn exporter_that_starts_at_an_old_number_of_another_gets_its_own_id() {
    let first = (0..500).map(|it| (u64::from(it), 1, 100 * it));
    let mut datagrams =
        Vec::from_iter(first.chain((0..100).map(|it| (400 + u64::from(it), 1, it))));
    datagrams.sort_unstable();
    let ids = identify_datagrams(datagrams.into_iter());
    assert_eq!(std::collections::BTreeSet::from_iter(ids).len(), 2);
}

#[test]
fn loss_restart_or_reordering_keeps_the_id() {
    let sequences: [fn(u32) -> u32; 5] = [
        |index| 30 * index + 100_000 * (index / 7),
        |index| 1000 * (index % 20),
        |index| 1000 * (index % 37) + 9000 * (index / 37 % 2),
        |index| (index ^ 1) + 100_000 * ((index ^ 1) / 9),
        |index| if index % 5 == 0 { 0 } else { 50_000 + index },
    ];
    for (case_index, get_number) in sequences.into_iter().enumerate() {
        let ids = identify_datagrams((0..800).map(|it| (u64::from(it / 2), 1, get_number(it))));
        assert!(ids.iter().all(|&id| id == ids[0]), "case_index={case_index}");
    }
}

/// Asserts that a new port with a new sequence keeps the ID, after `pause_seconds` without a datagram.
fn assert_restart_keeps_id(pause_seconds: u64) {
    let later = (0..100).map(|it| (100 + pause_seconds + u64::from(it), 2, it));
    let ids = identify_datagrams((0..100).map(|it| (u64::from(it), 1, it)).chain(later));
    assert!(ids.iter().all(|&id| id == ids[0]), "the exporter gets a warm-up");
}

#[test]
fn exporter_that_restarts_after_a_pause_keeps_its_id_from_its_first_datagram() {
    [5, 30, 60, 200].into_iter().for_each(assert_restart_keeps_id);
}

#[test]
#[should_panic(expected = "the exporter gets a warm-up")]
fn exporter_that_restarts_without_a_pause_keeps_its_id() {
    assert_restart_keeps_id(0);
}

#[test]
fn restart_starts_a_warm_up_whatever_the_earlier_rate_of_the_datagrams() {
    for (period_seconds, is_restart) in [(1, true), (20, true), (1, false), (20, false)] {
        let mut decoder = TestDecoder::create_for_member().0;
        let earlier = (0..=100 / period_seconds).map(|it| (it * period_seconds, 1, 1000 + it));
        let next_number = if is_restart { 0 } else { 1001 + 100 / period_seconds };
        let mut ids = std::collections::BTreeSet::new();
        for (seconds, port, number) in earlier.chain([(110, 2, next_number)]) {
            let (source, millis) =
                (([192, 0, 2, 1], port).into(), EXPORT_MILLIS + 1000 * u64::from(seconds));
            let datagram = encode_words(&[9 << 16, 1000, EXPORT_SECONDS, number, 7]);
            decoder.decode_datagram(source, millis, &datagram, &mut Vec::new()).unwrap();
            ids.insert(decoder.get_last_exporter_id());
            ids.extend(decoder.take_skipped_exporter_id());
        }
        assert_eq!(ids.len(), 1 + usize::from(is_restart), "period_seconds={period_seconds}");
    }
}

#[test]
#[should_panic(expected = "one router has the interval of the other")]
fn exporters_that_share_a_port_and_a_domain_keep_their_own_intervals() {
    let (mut decoder, routers) = (TestDecoder::create_for_member().0, [(0, 10), (900_000, 1000)]);
    let mut decode_sets = |seconds: u32, first_number: u32, sets: &[u8]| {
        let (message, mut records) =
            (encode_ipfix_message(7, first_number + seconds, sets), Vec::new());
        let millis = EXPORT_MILLIS + 1000 * u64::from(seconds);
        decoder.decode_datagram(ROUTER.parse().unwrap(), millis, &message, &mut records).unwrap();
        records
    };
    for seconds in 0..10 {
        for (first_number, interval) in routers {
            decode_sets(seconds, first_number, &encode_options(&[(149, 4, 7), (34, 4, interval)]));
        }
    }
    let interval = decode_sets(10, 0, &encode_flow(&[]))[0].sampling_interval.unwrap();
    assert_eq!(interval.get(), 10, "one router has the interval of the other");
}

#[test]
fn losses_of_a_busy_exporter_give_a_quiet_one_on_its_port_no_further_id() {
    // The first number of the quiet one, its period, and the number and the length of the losses.
    for (first_number, period_seconds, loss_count, loss_length) in
        [(0, 60, 40, 5000), (0, 200, 1, 5000), (500_000, 5, 40, 5000), (500_000, 5, 1, 600_000)]
    {
        let get_lost_count = |seconds: u32| seconds.saturating_sub(961).min(loss_count);
        let busy =
            (0..1300).map(|it| (u64::from(it), 1, 100 * it + loss_length * get_lost_count(it)));
        let quiet =
            (0..1300).step_by(period_seconds).map(|it| (u64::from(it), 1, first_number + it));
        let mut datagrams = Vec::from_iter(busy.chain(quiet));
        datagrams.sort_by_key(|it| it.0);
        let ids = identify_datagrams(datagrams.iter().copied());
        let loss_index = datagrams.partition_point(|it| it.0 < 961);
        assert!(
            ids[loss_index..].iter().all(|id| ids[..loss_index].contains(id)),
            "first_number={first_number} period_seconds={period_seconds} loss_length={loss_length}"
        );
    }
}
