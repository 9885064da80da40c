//! Text files that people exchange, download or edit.

use std::sync::LazyLock;

use sodalis_blocklist::Enrichment;
use sodalis_gateway::WebhookSettings;
use sodalis_protocol::Consortium;
use sodalis_protocol::ledger::EpochResult;
use tempfile::NamedTempFile;

use crate::fixtures::{read_all_releases, read_latest_text};

pub fn list_consortium_seeds() -> Vec<Vec<u8>> {
    let names = ["consortium", "abandoned-version", "recorded-version"];
    names.map(|name| read_all_releases(&format!("ledger/{name}.toml"))).concat()
}

pub fn read_consortium(input: &[u8]) {
    if let Ok(consortium) = String::from_utf8_lossy(input).parse::<Consortium>() {
        let copy: Consortium = consortium.encode_file().parse().unwrap();
        assert_eq!(copy.get_fingerprint(), consortium.get_fingerprint());
    }
}

pub fn list_result_seeds() -> Vec<Vec<u8>> {
    let files = read_all_releases("cluster/results.jsonl");
    let lines = files.iter().flat_map(|file| file.split(|&byte| byte == b'\n').take(10));
    lines.map(Vec::from).collect()
}

pub fn verify_result(input: &[u8]) {
    static CONSORTIUM: LazyLock<Consortium> =
        LazyLock::new(|| read_latest_text("cluster/consortium.toml").parse().unwrap());
    if let Ok(result) = serde_json::from_slice::<EpochResult>(input)
        && let Ok(entry) = result.into_entry(&CONSORTIUM)
    {
        _ = entry.verify_signatures(&CONSORTIUM);
    }
}

pub fn list_prefix_seeds() -> Vec<Vec<u8>> {
    let seeds = [
        "Title\r\n192.0.2.0/24 ; a comment\n2001:db8::1 - 2001:db8::ff # range\n",
        "\u{feff}first,last\n\"10.0.0.0\",\"10.0.0.255\"\n10.1.0.0 255.255.0.0\n::ffff:1.2.3.4/120",
        r#"{"prefixes": [{"ip_prefix": "198.51.100.0/24"}, "0.0.0.0-255.255.255.255", "::/0"]}"#,
    ];
    seeds.map(Vec::from).into()
}

pub fn read_prefix_list(input: &[u8]) {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, input).unwrap();
    let settings = serde_json::json!({ "tags": { "list": file.path() } });
    if let Ok(enrichment) = Enrichment::read_files(&serde_json::from_value(settings).unwrap()) {
        let mut find_origin = enrichment.create_lookup();
        for prefix in enrichment.get_tagged_prefixes("list") {
            assert_eq!(find_origin(*prefix).unwrap().tags.len(), 1, "{prefix}");
        }
    }
}

pub fn list_webhook_seeds() -> Vec<Vec<u8>> {
    let seeds = [
        r#"{"text": "{{ member }}: {{ text }}"}"#,
        r#"{"text": "{% for event in events[:5] %}{{ event.destination | upper }}\n{% endfor %}"}"#,
        r#"{% if not compacted %}{{ {"a": range(3), "b": "x" * 2, "c": events} | tojson }}{% endif %}"#,
    ];
    seeds.map(Vec::from).into()
}

/// The input is the `template`, which is only rendered.
pub fn check_webhook(input: &[u8]) {
    let template = String::from_utf8_lossy(input);
    let settings = serde_json::json!({ "url": "http://receiver.invalid/", "template": template });
    _ = serde_json::from_value::<WebhookSettings>(settings).unwrap().validate_fields();
}
