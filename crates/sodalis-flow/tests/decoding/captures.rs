//! Exports of real routers, whose licences keep them out of this repository.

use serde_json::Value;
use sodalis_flow::{ExporterPolicy, FlowFile};

#[test]
#[ignore = "needs third-party captures in SODALIS_FLOW_CAPTURES"]
fn vendor_captures_decode_to_expected_records() {
    let directory = std::env::var_os("SODALIS_FLOW_CAPTURES")
        .expect("SODALIS_FLOW_CAPTURES must name a directory of NAME.pcap and NAME.expected.jsonl");
    let entries = std::fs::read_dir(&directory).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let captures: Vec<_> = paths.filter(|path| path.extension() == Some("pcap".as_ref())).collect();
    assert!(!captures.is_empty(), "no capture in {}", directory.display());
    for path in captures {
        let mut file = FlowFile::open_path(&path, ExporterPolicy::default()).unwrap();
        let decoded: Vec<Value> =
            file.by_ref().map(|record| serde_json::to_value(record.unwrap()).unwrap()).collect();
        let expected = std::fs::read_to_string(path.with_extension("expected.jsonl")).unwrap();
        for (index, line) in expected.lines().enumerate() {
            let expected: Value = serde_json::from_str(line).unwrap();
            assert_eq!(decoded.get(index), Some(&expected), "{} record {index}", path.display());
        }
        assert_eq!(decoded.len(), expected.lines().count(), "{}", path.display());
        for exporter in file.get_exporter_health() {
            assert_eq!(exporter.last_error, None, "{}", path.display());
        }
    }
}
