//! The drivers that the fuzz targets share.

use std::io::Cursor;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use sodalis_flow::{Decoder, ExporterPolicy, FileFormat, FlowFile};

/// Splits `input` into datagrams, each after a 2-byte length, and decodes them with one decoder.
/// `version` is prepended to each, which keeps the fuzzer on one protocol.
pub fn decode_datagrams(version: &[u8], input: &[u8]) {
    let decoder = decode_with_policy(version, input, ExporterPolicy::default());
    let mut restored = Decoder::new(ExporterPolicy::default());
    restored.restore_templates(decoder.save_templates());
    assert_eq!(restored.save_templates(), decoder.save_templates());
    // As in a collector, which also normalizes the records.
    decode_with_policy(version, input, ExporterPolicy::new(Vec::new()));
}

fn decode_with_policy(version: &[u8], mut input: &[u8], policy: ExporterPolicy) -> Decoder {
    let (mut decoder, mut arrival_millis) = (Decoder::new(policy), 1_800_000_000_000);
    let source = SocketAddr::from((Ipv4Addr::LOCALHOST, 1));
    while let Some((length, rest)) = input.split_first_chunk() {
        let body;
        (body, input) = rest.split_at(rest.len().min(u16::from_be_bytes(*length).into()));
        let mut records = Vec::new();
        arrival_millis += 10_000;
        let _ = decoder.decode_datagram(
            source,
            arrival_millis,
            &[version, body].concat(),
            &mut records,
        );
        assert!(records.len() <= body.len(), "{} records in {} bytes", records.len(), body.len());
        if body.len() % 4 == 1 {
            decoder.take_loss_start(arrival_millis);
        }
    }
    decoder
}

pub fn read_file(format: FileFormat, input: &[u8]) {
    for policy in [ExporterPolicy::default(), ExporterPolicy::new(Vec::new())] {
        let reader = Cursor::new(input.to_vec());
        if let Ok(file) = FlowFile::from_reader(Path::new("input"), format, reader, policy) {
            file.for_each(drop);
        }
    }
}
