//! What a collector sends to its gateway, and what either saves of it.

use std::net::{IpAddr, Ipv6Addr};

use ipnet::IpNet;
use sodalis_collector::link::{FrameAssembler, PushCounts, PushFrame};
use sodalis_detect::{Counter, Counts, Detector, MemberSettings, SavedWindow};
use sodalis_flow::{Decoder, ExporterPolicy, FlowRecord, SavedTemplates};
use sodalis_protocol::rpc::{decode_message, decode_value, encode_message, encode_value};
use sodalis_protocol::{DetectionSettings, Epoch};

use crate::fixtures::read_all_releases;

const EPOCH: Epoch = Epoch(180_000_000);
/// Precedes the body of a saved file. It is removed, because no mutation would match it.
const HASH_BYTES: usize = 32;

fn create_member() -> MemberSettings {
    let parse_prefixes = |texts: [&str; 2]| texts.map(|it| it.parse::<IpNet>().unwrap()).into();
    MemberSettings {
        address_space: parse_prefixes(["10.0.0.0/16", "2a00::/32"]),
        unused_space: parse_prefixes(["10.0.0.0/24", "2a00::/48"]),
        detection: Default::default(),
    }
}

fn create_detector() -> Detector {
    let settings = DetectionSettings { slow_scan_window_seconds: 3600, ..Default::default() };
    let mut detector = Detector::new(&settings, &create_member(), 10).unwrap();
    detector.set_noise_key([0; 32]);
    detector
}

/// Has probes of unused and used space, logins and a reflected flood, in both address families.
fn create_counts(step: u8) -> Counts {
    let member = create_member();
    let mut counter = Counter::new(&member.address_space, &member.unused_space);
    for index in 0..12 {
        let (subnet, host) = (index / 2 % 2, index + step);
        let [src_addr, dst_addr]: [IpAddr; 2] = match index % 2 {
            0 => [[11, 0, 0, 1], [10, 0, subnet, host]].map(IpAddr::from),
            _ => [(0x2a01, 0), (0x2a00, subnet)]
                .map(|(a, c)| Ipv6Addr::new(a, 0, c.into(), host.into(), 0, 0, 0, 1).into()),
        };
        let (protocol, source_port, flags, packets) =
            [(6, 40_000, 2, 1), (6, 40_000, 0x1b, 12), (17, 123, 0, 5000)][usize::from(index / 4)];
        counter.add_records(&[FlowRecord {
            src_addr,
            dst_addr,
            protocol: Some(protocol),
            src_port: Some(source_port),
            dst_port: Some(22),
            tcp_flags: Some(flags),
            packets: Some(packets),
            bytes: Some(packets * 400),
            sampling_interval: 1000.try_into().ok(),
            duration_millis: Some(2000),
            ..FlowRecord::EMPTY
        }]);
    }
    counter.take_counts()
}

pub fn list_stream_seeds() -> Vec<Vec<u8>> {
    let frames: [(u64, u64, &[u8]); 2] = [(0, 5, &[2, 3]), (0, 0, &[3, 0, 0, 0, 1])];
    vec![encode_value(&frames[..])]
}

/// The input is the start offset, the offset and the payload of each frame.
pub fn assemble_frames(input: &[u8]) {
    let Ok((frames, _)) = postcard::take_from_bytes::<Vec<(u64, u64, &[u8])>>(input) else {
        return;
    };
    let mut assembler = FrameAssembler::default();
    for (start_offset, offset, payload) in frames {
        _ = assembler.add_frame(&PushFrame {
            instance: 0,
            start_offset: start_offset.to_le_bytes(),
            offset: offset.to_le_bytes(),
            length: u32::MAX.to_le_bytes(),
            padded_length: [0; 4],
            epoch: [0; 8],
            payload: payload.to_vec().into(),
        });
    }
}

pub fn list_count_seeds() -> Vec<Vec<u8>> {
    vec![encode_message(&PushCounts {
        batches: vec![(EPOCH, create_counts(0))],
        ..Default::default()
    })]
}

pub fn detect_from_counts(input: &[u8]) {
    let Ok(PushCounts { batches, .. }) = decode_message(input) else { return };
    let mut detector = create_detector();
    for (_, counts) in &batches {
        for epoch in [EPOCH, EPOCH + 3] {
            detector.add_counts(counts);
            detector.close_epoch(epoch);
        }
        detector.add_late_counts(EPOCH, counts);
    }
    let saved = encode_value(&detector.save_window());
    detector.restore_window(decode_value(&saved).unwrap()).unwrap();
}

pub fn list_window_seeds() -> Vec<Vec<u8>> {
    let mut detector = create_detector();
    let [old, mut new] = [0, 1].map(|step| {
        detector.add_counts(&create_counts(step));
        detector.close_epoch(EPOCH + step.into());
        detector.save_window()
    });
    let files = read_all_releases("intake/scan-window-v1");
    let seeds = [encode_value(&new), encode_value(&(&old, new.take_changes(&old, true)))];
    files.iter().map(|file| file[HASH_BYTES..].to_vec()).chain(seeds).collect()
}

/// The input is a snapshot, which its uncompressed changes may follow.
pub fn restore_window(input: &[u8]) {
    let Ok((mut window, rest)) = postcard::take_from_bytes::<SavedWindow>(input) else { return };
    if let Ok(changes) = decode_value(rest) {
        window.apply_changes(changes);
    }
    let mut detector = create_detector();
    if detector.restore_window(window).is_ok() {
        detector.add_counts(&create_counts(2));
        detector.close_epoch(EPOCH + 2);
        detector.save_window();
    }
}

pub fn list_template_seeds() -> Vec<Vec<u8>> {
    let file = read_all_releases("collector/templates-127.0.0.1-2055").pop().unwrap();
    let line_length = file.iter().position(|&byte| byte == b'\n').unwrap() + 1;
    vec![file[line_length + HASH_BYTES..].to_vec()]
}

pub fn restore_templates(input: &[u8]) {
    if let Ok((unix_millis, mut saved)) = decode_value::<(u64, SavedTemplates)>(input) {
        saved.mark_stale(unix_millis);
        let mut decoder = Decoder::new(ExporterPolicy::default());
        decoder.restore_templates(saved);
        decoder.save_templates();
    }
}
