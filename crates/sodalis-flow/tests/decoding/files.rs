//! Flow files.

use std::io::{Cursor, Write};

use sodalis_flow::{ExporterPolicy, FileFormat, FlowFile, FlowRecord};

use crate::support::*;

const NFDUMP_HEADER: &str = "ts,te,td,sa,da,sp,dp,pr,flg,ipkt,ibyt";
const NFDUMP_ROW: &str =
    "2027-01-15 07:59:58,2027-01-15 08:00:00,2.000,11.0.0.1,10.0.0.2,40000,23,TCP,......S.,3,180";

/// The flow that every file of these tests holds.
fn get_expected_record() -> FlowRecord {
    FlowRecord {
        src_addr: parse_address("11.0.0.1"),
        dst_addr: parse_address("10.0.0.2"),
        protocol: Some(6),
        src_port: Some(40_000),
        dst_port: Some(23),
        tcp_flags: Some(2),
        packets: Some(3),
        bytes: Some(180),
        duration_millis: Some(2000),
        end_unix_millis: EXPORT_MILLIS,
        ..FlowRecord::EMPTY
    }
}

fn encode_message() -> Vec<u8> {
    let key = [(4, 1, 6), (7, 2, 40_000), (11, 2, 23), (6, 1, 2)];
    encode_ipfix(&encode_flow(&[&key[..], &[(2, 4, 3), (1, 4, 180), (161, 4, 2000)]].concat()))
}

fn encode_little_endian(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

pub fn encode_pcap(link_type: u32, frames: &[Vec<u8>]) -> Vec<u8> {
    let mut file = encode_little_endian(&[0xa1b2_c3d4, 0x0004_0002, 0, 0, 65_535, link_type]);
    for frame in frames {
        let length = frame.len() as u32;
        file.extend(encode_little_endian(&[EXPORT_SECONDS, 250_000, length, length]));
        file.extend(frame);
    }
    file
}

/// Returns a big-endian file of raw IP packets, with timestamps in nanoseconds.
fn encode_pcapng(packet: &[u8]) -> Vec<u8> {
    let encode_block = |block_type, mut body: Vec<u8>| {
        body.resize(body.len().next_multiple_of(4), 0);
        let length = body.len() as u32 + 12;
        [encode_words(&[block_type, length]), body, encode_words(&[length])].concat()
    };
    let (nanos, length) = ((EXPORT_MILLIS + 250) * 1_000_000, packet.len() as u32);
    let packet_header = encode_words(&[0, (nanos >> 32) as u32, nanos as u32, length, length]);
    let blocks = [
        encode_block(0x0a0d_0d0a, encode_words(&[0x1a2b_3c4d, 1 << 16, u32::MAX, u32::MAX])),
        encode_block(1, encode_words(&[101 << 16, 0, 9 << 16 | 1, 9 << 24, 0])),
        encode_block(6, [&packet_header, packet].concat()),
    ];
    blocks.concat()
}

pub fn read_with_policy(
    name: &str,
    bytes: &[u8],
    policy: ExporterPolicy,
) -> Result<Vec<FlowRecord>, String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(name);
    std::fs::write(&path, bytes).unwrap();
    FlowFile::open_path(&path, policy)
        .and_then(Iterator::collect)
        .map_err(|error| error.to_string())
}

fn read_file(name: &str, bytes: impl AsRef<[u8]>) -> Result<Vec<FlowRecord>, String> {
    read_with_policy(name, bytes.as_ref(), ExporterPolicy::default())
}

fn compress_gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn compress_bzip2(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

/// Returns the name and content of a file in each format.
pub fn list_sample_files() -> Vec<(&'static str, Vec<u8>)> {
    let udp = encode_udp(&encode_message());
    let packet = encode_ipv4(17, 0, &udp);
    let other_traffic = encode_ethernet(0x0800, &encode_ipv4(17, 0, &encode_udp(b"other")));
    let fragments = [encode_ipv4(17, 5, &udp[40..]), encode_ipv4(17, 0x2000, &udp[..40])];
    let goflow2 = r#"{"type":"IPFIX","time_flow_start_ns":1799999998000000000,"sampling_rate":0,
        "time_flow_end_ns":1800000000000000000,"bytes":180,"packets":3,"src_addr":"11.0.0.1",
        "dst_addr":"10.0.0.2","proto":"TCP","src_port":40000,"dst_port":23,"tcp_flags":2}"#;
    let goflow2_v1 = r#"{"TimeFlowStart":1799999998,"TimeFlowEnd":1800000000,"Bytes":180,
        "Packets":3,"SrcAddr":"11.0.0.1","DstAddr":"10.0.0.2","Proto":6,"SrcPort":40000,
        "DstPort":23,"TcpFlags":2}"#;
    let recent_nfdump = "firstSeen,duration,proto,srcAddr,srcPort,dstAddr,dstPort,flags,packets,bytes\n\
        2027-01-15 07:59:58.000,2.000,6,11.0.0.1,40000,10.0.0.2,23,......S.,3,180\n";
    vec![
        ("a.ipfix", encode_message()),
        ("ethernet.pcap", encode_pcap(1, &[other_traffic, encode_ethernet(0x0800, &packet)])),
        (
            "cooked.pcap",
            encode_pcap(113, &[[vec![0; 2], encode_ethernet(0x0800, &packet)].concat()]),
        ),
        ("fragments.pcap", encode_pcap(101, &fragments)),
        ("a.pcapng", encode_pcapng(&packet)),
        ("a.csv", format!("{NFDUMP_HEADER}\n{NFDUMP_ROW}\nSummary\nflows,bytes\n1,180\n").into()),
        ("recent.CSV", recent_nfdump.into()),
        ("a.jsonl", goflow2.replace('\n', "").into()),
        ("v1.2027.jsonl", goflow2_v1.replace('\n', "").into()),
    ]
}

#[test]
fn every_format_and_compression_gives_the_same_record() {
    for (name, bytes) in list_sample_files() {
        // Several gzip members, the first of which ends inside the file's header.
        let gzip = [compress_gzip(&bytes[..3]), compress_gzip(&bytes[3..])].concat();
        let zstd = zstd::encode_all(&bytes[..], 1).unwrap();
        let bzip2 = [compress_bzip2(&bytes[..3]), compress_bzip2(&bytes[3..])].concat();
        for (suffix, bytes) in [("", bytes), (".bz2", bzip2), (".gz", gzip), (".zst", zstd)] {
            let name = format!("{name}{suffix}");
            assert_eq!(read_file(&name, bytes), Ok(vec![get_expected_record()]), "{name}");
        }
    }
}

#[test]
fn truncated_compressed_file_is_an_error() {
    for (name, bytes) in list_sample_files() {
        let zstd = zstd::encode_all(&bytes[..], 1).unwrap();
        for compressed in [compress_bzip2(&bytes), compress_gzip(&bytes), zstd] {
            assert!(read_file(name, &compressed[..compressed.len() - 2]).is_err(), "{name}");
        }
    }
}

#[test]
fn ipfix_file_applies_template_withdrawals() {
    let data = encode_set(256, &encode_values(&ADDRESSES));
    // Withdrawals of one template, another, all templates and all options templates.
    for (set_id, template_id, expected_count) in [(2, 256, 1), (2, 257, 2), (2, 2, 1), (3, 3, 2)] {
        let withdrawal = encode_set(set_id, &encode_halfwords(&[template_id, 0]));
        let file = encode_ipfix(&[encode_flow(&[]), withdrawal, data.clone()].concat());
        assert_eq!(read_file("a.ipfix", file).unwrap().len(), expected_count, "{template_id}");
    }
}

#[test]
fn sflow_record_ends_at_its_capture_time() {
    let datagram = encode_sflow(&[encode_sampled_header(11, &encode_ipv4(1, 0, &[]))]);
    let packet = encode_ipv4(17, 0, &encode_udp(&datagram));
    for bytes in [encode_pcapng(&packet), encode_pcap(101, &[packet])] {
        assert_eq!(read_file("a.pcap", bytes).unwrap()[0].end_unix_millis, EXPORT_MILLIS + 250);
    }
}

#[test]
fn capture_longer_than_the_buffers_is_read_completely() {
    let packet = encode_ipv4(17, 0, &encode_udp(&encode_message()));
    let records = read_file("a.pcap", encode_pcap(101, &vec![packet; 30_000])).unwrap();
    assert_eq!(records.len(), 30_000);
}

#[test]
fn resaved_csv_gives_the_same_record() {
    let clean = format!("{NFDUMP_HEADER}\n{NFDUMP_ROW}\n");
    let quote = |line: &str| format!("\"{}\"", line.replace(',', "\", \""));
    for text in [
        format!("\u{feff}{}", clean.replace('\n', "\r\n")),
        clean.replace(',', ";").replace("2.000", "2,0"),
        clean.replace(',', "\t").to_uppercase(),
        clean.replace('-', "/"),
        clean.replace(",11.", ",::ffff:11.").replace(",10.", ",::ffff:10."),
        clean.replace('\n', "\r").replace(",23,", ",23.0,"),
        clean
            .replace("15 07:59:58", "15T08:59:58+01:00")
            .replace("2027-01-15 08:00:00", "1800000000"),
        clean.replace(",23,", ",2.3E+01,").replace(",40000,", ",4e4,"),
        clean.replace("2027-01-15", "15.01.2027"),
        clean.replace("2027-01-15 0", "1/15/2027 "),
        clean.replace("2027-01-15", "15 Jan 2027"),
        format!("{NFDUMP_HEADER},Bytes\n{NFDUMP_ROW},0.18 kB\n{}note\n", ",".repeat(11)),
        format!("{clean}Summary\nflows\n1\n").replace('\n', ",note\n"),
        format!("id,{NFDUMP_HEADER}\n1,{NFDUMP_ROW}\n2,Summary\n3,flows\n4,1\n"),
        format!("Flows of January\n\n{NFDUMP_HEADER}\n,,,\n{NFDUMP_ROW}\n\n"),
        format!("{}\n{}", quote(NFDUMP_HEADER), quote(NFDUMP_ROW)),
        format!("{NFDUMP_HEADER}\nNo matching flows\nSummary\nflows\n0\n{clean}"),
    ] {
        assert_eq!(read_file("a.csv", &text), Ok(vec![get_expected_record()]), "{text}");
    }
}

#[test]
fn csv_in_another_encoding_gives_the_same_record() {
    let text = format!("\u{feff}{NFDUMP_HEADER},note\n{NFDUMP_ROW},café\n");
    let utf16 = text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
    let latin1 = text.chars().skip(1).map(|character| character as u8).collect();
    for bytes in [utf16, latin1] {
        assert_eq!(read_file("a.csv", bytes), Ok(vec![get_expected_record()]));
    }
}

#[test]
fn icmp_type_is_read_in_every_spelling() {
    for port in ["2048", "2048.0", "2.048E+03", "8.0"] {
        let row = NFDUMP_ROW.replace("23,TCP", &format!("{port},ICMP"));
        let records = read_file("a.csv", format!("{NFDUMP_HEADER}\n{row}")).unwrap();
        assert_eq!(records[0].get_icmp_type(), Some(8), "{port}");
    }
}

#[test]
fn cell_that_turns_a_rule_off_causes_a_warning() {
    for (from, to, expected) in [
        ("TCP", "TPC", "1 records with an unknown protocol name"),
        ("TCP", "", "1 records with an unknown protocol name"),
        ("23,TCP", ",ICMP", "1 ICMP records without a type"),
        ("23,TCP", ",UDP", "1 TCP or UDP records without ports"),
    ] {
        let input = Cursor::new(format!("{NFDUMP_HEADER}\n{}", NFDUMP_ROW.replace(from, to)));
        let (path, format) = ("a.csv".as_ref(), FileFormat::NfdumpCsv);
        let mut file = FlowFile::from_reader(path, format, input, Default::default()).unwrap();
        assert_eq!(file.by_ref().flatten().count(), 1);
        let warnings = file.get_exporter_health()[0].list_warnings().join("\n");
        assert!(warnings.contains(expected), "{warnings}");
    }
}

#[test]
fn capture_tells_exports_on_any_port_from_dns_messages() {
    let encode_packet = |ports: [u16; 2], payload: &[u8]| {
        let udp = [&encode_halfwords(&ports), &encode_udp(payload)[4..]].concat();
        encode_ipv4(17, 0, &udp)
    };
    let netflow9_sets =
        [encode_template(0, 256, &ADDRESSES), encode_set(256, &[1; 8]), vec![0; 40]];
    let exports = [
        [encode_words(&[5 << 16 | 1]), vec![1; 20 + 48]].concat(),
        encode_netflow9(0, &netflow9_sets.concat()),
        encode_message(),
        encode_sflow(&[encode_sampled_header(11, &encode_ipv4(1, 0, &[8]))]),
    ];
    let mut packets: Vec<_> =
        (7000..).zip(exports).map(|(port, export)| encode_packet([5000, port], &export)).collect();
    let answer = encode_halfwords(&[0xc00c, 1, 1, 0, 300, 4, 0xcb00, 0x7101]);
    for identifier in [5, 9, 10] {
        for (ports, flags) in [([53, 40_000], 0x8180), ([53, 2055], 0x8180), ([40_000, 53], 0)] {
            let header = encode_halfwords(&[identifier, flags, 1, 4, 0, 0]);
            let question = b"\x03www\x07example\x03com\0\0\x01\0\x01";
            packets
                .push(encode_packet(ports, &[&header, &question[..], &answer.repeat(4)].concat()));
        }
    }
    let input = Cursor::new(encode_pcap(101, &packets));
    let (path, format) = ("a.pcap".as_ref(), FileFormat::Capture);
    let mut file = FlowFile::from_reader(path, format, input, Default::default()).unwrap();
    assert_eq!(file.by_ref().flatten().count(), 4);
    let exporters = file.get_exporter_health();
    assert_eq!(exporters.iter().map(|exporter| exporter.counters.datagrams).sum::<u64>(), 4);
}

#[test]
fn nfdump_counters_are_scaled_exactly_once() {
    let text =
        format!("{NFDUMP_HEADER}\n{NFDUMP_ROW}\n{}", NFDUMP_ROW.replace("3,180", "3000,180000"));
    let policy = parse_policy(&["address = '0.0.0.0/0'\nsampling_interval = 1000"]);
    let expected = FlowRecord { sampling_interval: 1000.try_into().ok(), ..get_expected_record() };
    assert_eq!(read_with_policy("a.csv", text.as_bytes(), policy), Ok(vec![expected; 2]));
}

/// Returns each row's packets, bytes and interval, given its exporter, packets and bytes.
fn read_nfdump_counters(rows: &[(u8, u64, u64)], policy: ExporterPolicy) -> Vec<(u64, u64, u32)> {
    let mut text = format!("{NFDUMP_HEADER},ra\n");
    for (exporter, packets, bytes) in rows {
        text += &NFDUMP_ROW.replace("3,180", &format!("{packets},{bytes},192.0.2.{exporter}\n"));
    }
    let get_counters = |record: FlowRecord| {
        let interval = record.sampling_interval.map_or(1, u32::from);
        (record.packets.unwrap(), record.bytes.unwrap(), interval)
    };
    read_with_policy("a.csv", text.as_bytes(), policy)
        .unwrap()
        .into_iter()
        .map(get_counters)
        .collect()
}

#[test]
fn nfdump_interval_is_inferred_for_each_exporter() {
    // The last block has fewer than 8 rows.
    let (mut rows, mut expected) = (Vec::new(), Vec::new());
    for index in 0..16_384 + 5 {
        let (exporter, interval) = [(1, 1000), (2, 512), (3, 1)][index as usize % 3];
        let (packets, bytes) = (1 + index % 2, 60 + index % 100);
        rows.push((exporter, packets * interval, bytes * interval));
        expected.push((packets, bytes, interval as u32));
    }
    assert!(read_nfdump_counters(&rows, ExporterPolicy::default()) == expected);
}

#[test]
fn nfdump_interval_is_not_inferred_from_equal_flows_and_is_replaced_by_the_settings() {
    let equal_flows = read_nfdump_counters(&[(1, 100, 6000); 50], ExporterPolicy::default());
    assert_eq!(equal_flows, [(100, 6000, 1); 50]);

    let rows: Vec<_> = (1..=50).map(|index| (1, 100 * index, 6000 * index)).collect();
    let policy = parse_policy(&["address = '192.0.2.1'\nsampling_interval = 1"]);
    assert_eq!(read_nfdump_counters(&rows, policy)[1], (2, 120, 1));
}

#[test]
fn nfdump_samplers_of_one_exporter_are_told_apart_by_interface_or_refused() {
    let create_text = |intervals: [u64; 2], interface_column: &str| {
        let mut text = format!("{NFDUMP_HEADER},{interface_column}\n");
        for index in 0..600 {
            let (interface, interval) = (index % 2, intervals[index as usize % 2]);
            let packets = [1, 1, 1, 2, 3][index as usize % 5];
            let counters = [packets, 60 * packets + index].map(|counter| counter * interval);
            let cells = format!("{},{},{interface}\n", counters[0], counters[1]);
            text += &NFDUMP_ROW.replace("3,180", &cells);
        }
        text.into_bytes()
    };
    for intervals in [[1000, 512], [1, 1000], [100, 1000], [1000, 997], [1000, 2000]] {
        let records = read_file("a.csv", create_text(intervals, "in")).unwrap();
        for (index, record) in records.iter().enumerate() {
            let interval = record.sampling_interval.map_or(1, |interval| interval.get().into());
            let expected = (intervals[index % 2], Some([1, 1, 1, 2, 3][index % 5]));
            assert_eq!((interval, record.packets), expected, "{intervals:?}, row {index}");
        }
        // One sample of the second is then the same as two equal packets of the first.
        if intervals != [1000, 2000] {
            let error = read_file("a.csv", create_text(intervals, "out")).unwrap_err();
            assert!(error.contains("has several sampling intervals"), "{intervals:?}: {error}");
        }
    }
    assert!(read_file("a.csv", create_text([1000, 1000], "out")).is_ok());
}

#[test]
fn errors_name_file_position_and_cause() {
    let alter_row =
        |from, to| format!("{NFDUMP_HEADER}\n\n{}", NFDUMP_ROW.replace(from, to)).into();
    let (message, packet) = (encode_message(), encode_ipv4(17, 0, &encode_udp(&encode_message())));
    let capture = encode_pcap(101, std::slice::from_ref(&packet));
    let cases: [(Vec<u8>, &str); 17] = [
        (vec![], "a.txt: unknown file extension"),
        ([&message[..], &message[..20]].concat(), "a.ipfix: message at byte 90: the file ends"),
        (encode_netflow9(0, &[]), "a.ipfix: message at byte 0: version is 9, expected 10"),
        (message.clone(), "a.pcap: the file does not start with a pcap"),
        (capture[..60].to_vec(), "a.pcap: packet 1: the file ends 98 bytes early"),
        (encode_pcap(101, &[packet[..68].to_vec()]), "a.pcap: packet 1: only 40 of 90 bytes"),
        (encode_pcap(101, &[encode_ipv4(6, 0, &[])]), "a.pcap: none of the 1 packets"),
        (encode_pcap(105, &[packet]), "a.pcap: packet 1: link type 105"),
        (NFDUMP_ROW.into(), "a.csv: no header"),
        (alter_row("11.0.0.1", "11.0.0"), "a.csv: line 3: column sa: \"11.0.0\" is not an IP"),
        (
            alter_row("2027-01-15", "01/02/2027"),
            "a.csv: line 3: column ts: \"01/02/2027 07:59:58\"",
        ),
        (alter_row("08:00:00", "08:00+01:00"), "a.csv: line 3: column te: \"2027-01-15 08:00+01"),
        (alter_row("TCP", "\x1b[32mTCP\x1b[0m"), "a.csv: line 3: protocol"),
        (alter_row("TCP", "TCP."), "a.csv: line 3: protocol \"TCP.\""),
        (alter_row(",180", ",1,800"), "a.csv: line 3: the row has 12 columns, and the header 11"),
        ("\n{\"src_addr\":\"::1\"}".into(), "a.jsonl: line 2: missing field `dst_addr`"),
        (vec![b' '; 2 << 20], "a.jsonl: line 1: longer than 1 MiB"),
    ];
    for (bytes, expected) in cases {
        let error = read_file(expected.split(':').next().unwrap(), bytes).unwrap_err();
        assert!(error.contains(expected), "expected {expected:?}, got {error:?}");
    }
}
