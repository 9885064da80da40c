use proptest::prelude::*;
use serde_json::{Value, json};
use sodalis_sketch::{Findings, FindingsError, InvalidShard, Source, get_member_band};

fn create_json() -> Value {
    json!({
        "format": 2,
        "sources": [
            {"prefix": "203.0.113.0/24", "min_members": 3, "kinds": ["scan", "flood"],
             "hosts": ["203.0.113.7/32", "203.0.113.9/32"], "services": ["telnet"],
             "host_roles": [["scanner"], ["flooder", "reflector"]],
             "vectors": ["ws_discovery", "tcp"], "min_packets": 1000, "min_destinations": 16,
             "min_ports": 1, "min_flooded_destinations": 2},
            {"prefix": "2001:db8:1::/48", "min_members": 20, "kinds": [],
             "hosts": ["2001:db8:1:2::/64"], "services": [], "vectors": [], "min_packets": 1,
             "min_destinations": 0, "min_ports": 0, "min_flooded_destinations": 0,
             "host_roles": [[]]},
        ],
        "intermediate_prefixes": ["203.0.113.0/28", "203.0.113.32/28", "2001:d00::/24",
                                  "2001:db8::/32", "2001:db8::/40", "2001:db8:1::/56"],
        "activity": {
            "probed_ports": ["tcp/23", "udp/5"],
            "floods": [{"vector": "syn", "min_packets_per_second": 1_000_000},
                       {"vector": "udp_reflection", "min_packets_per_second": 1}],
            "spoofed_floods": ["syn", "tcp_reply"], "reflection_ports": [123, 10_001],
            "min_flooded_destinations": 4, "min_probed_ports": 256,
            "min_probed_addresses": 16,
            "incomplete_reports": true,
        },
    })
}

fn parse_findings(json: &Value) -> Result<Findings, Box<dyn std::error::Error>> {
    let findings = Findings {
        format: serde_json::from_value(json["format"].clone())?,
        sources: serde_json::from_value(json["sources"].clone())?,
        intermediate_prefixes: serde_json::from_value(json["intermediate_prefixes"].clone())?,
        activity: serde_json::from_value(json["activity"].clone())?,
        truncated: true,
        invalid_shards: vec![InvalidShard { contributor_index: 300, shard: 2 }],
    };
    findings.validate_fields()?;
    Ok(findings)
}

fn create_version1_json() -> Value {
    let mut json = create_json();
    json["intermediate_prefixes"].as_array_mut().unwrap().remove(1);
    for (pointer, value) in [
        ("/format", json!(1)),
        ("/sources/0/host_roles", json!([])),
        ("/sources/1/host_roles", json!([])),
        ("/sources/0/vectors", json!(["ws_discovery"])),
        ("/activity/floods/1/vector", json!("coap")),
        ("/activity/spoofed_floods", json!(["syn"])),
        ("/activity/reflection_ports", json!([])),
    ] {
        *json.pointer_mut(pointer).unwrap() = value;
    }
    json
}

#[test]
fn json_survives_the_binary_encoding() {
    for (json, expected_hash) in
        [(create_version1_json(), "e0c81cc1980431ad"), (create_json(), "c59bc647339a6ef9")]
    {
        let bytes = parse_findings(&json).unwrap().encode_bytes();
        let hash = blake3::hash(&bytes).to_hex();
        assert_eq!(&hash[..16], expected_hash, "the format needs a new version");
        let decoded = Findings::decode_bytes(&bytes).unwrap();
        assert_eq!(json!(decoded.format), json["format"]);
        assert_eq!(json!(decoded.sources), json["sources"]);
        assert_eq!(json!(decoded.intermediate_prefixes), json["intermediate_prefixes"]);
        assert_eq!(json!(decoded.activity), json["activity"]);
    }
}

#[test]
fn version_1_refuses_what_its_signatures_would_not_cover() {
    for (pointer, value) in [
        ("/activity/reflection_ports", json!([123])),
        ("/activity/spoofed_floods", json!(["tcp"])),
        ("/activity/floods/1/vector", json!("tcp")),
        ("/sources/0/vectors", json!(["tcp"])),
    ] {
        let mut json = create_version1_json();
        *json.pointer_mut(pointer).unwrap() = value;
        let message = parse_findings(&json).unwrap_err().to_string();
        assert!(message.contains("format version 1 cannot have"), "{pointer}: {message}");
    }
}

#[test]
fn one_source_is_found_in_the_encoding() {
    let findings = parse_findings(&create_json()).unwrap();
    for (host, source_index, is_released) in [
        ("203.0.113.9/32", Some(0), true),
        ("203.0.113.8/32", Some(0), false),
        ("2001:db8:1:2::/64", Some(1), true),
        ("203.0.114.9/32", None, false),
        ("2001:db8:2::/64", None, false),
    ] {
        let host = host.parse().unwrap();
        let expected = source_index.map(|index: usize| {
            let source = findings.sources[index].clone();
            let roles = source.host_roles.last().copied().filter(|_| is_released);
            let hosts = Vec::from_iter(is_released.then_some(host));
            Source { hosts, host_roles: Vec::from_iter(roles), ..source }
        });
        assert_eq!(
            Findings::find_encoded_source(&findings.encode_bytes(), host),
            Ok(expected),
            "{host}"
        );
    }
}

#[test]
fn only_new_sources_without_rows_get_priority() {
    let encode_sources = |sources: &[(&str, u64)]| {
        let create_source = |&(prefix, min_packets): &(&str, u64)| Source {
            min_packets,
            ..Source::new(prefix.parse().unwrap(), 3, Default::default())
        };
        Findings { sources: sources.iter().map(create_source).collect(), ..Findings::default() }
            .encode_bytes()
    };
    let previous = encode_sources(&[("11.0.0.0/24", 0), ("11.0.2.0/24", 1), ("2a00::/48", 0)]);
    let latest = encode_sources(&[
        ("11.0.1.0/24", 0),
        ("11.0.2.0/24", 0),
        ("11.0.3.0/24", 1),
        ("2a00::/48", 0),
        ("2a01::/48", 0),
    ]);
    let sources = Findings::list_new_sources_without_rows(&previous, &latest).unwrap();
    let networks = Vec::from_iter(sources.iter().map(|source| source.to_network().to_string()));
    assert_eq!(networks, ["11.0.1.0/24", "2a01::/48"]);
}

#[test]
fn json_that_is_not_canonical_is_rejected_with_its_cause() {
    for (pointer, value, expected) in [
        ("/sources/0/kinds", json!(["flood", "scan"]), "out of canonical order"),
        ("/sources/0/services", json!(["ssh", "ssh"]), "repeated"),
        ("/sources/0/prefix", json!("203.0.113.1/24"), "not a valid element of sources"),
        ("/sources/1/prefix", json!("203.0.113.0/24"), "sources[1] is repeated"),
        ("/sources/0/hosts/1", json!("203.0.113.7/32"), "hosts[1] is repeated"),
        ("/sources/0/hosts/1", json!("203.0.114.7/32"), "not a valid element of hosts"),
        ("/sources/0/hosts/1", json!("203.0.113.16/28"), "not a valid element of hosts"),
        ("/sources/0/host_roles", json!([[]]), "1 elements in host_roles, expected 2"),
        ("/format", json!(1), "2 elements in host_roles, expected 0"),
        ("/activity/reflection_ports/1", json!(123), "reflection_ports[1] is repeated"),
        ("/sources/0/min_packets", json!(1001), "1001 for Packets"),
        ("/intermediate_prefixes/0", json!("203.0.113.0/24"), "of intermediate_prefixes"),
        ("/activity/probed_ports/0", json!("tcp/023"), "expected a port"),
        ("/activity/probed_ports/0", json!("udp/6"), "probed_ports[1]"),
        ("/activity/floods/1/vector", json!("syn"), "repeated flood"),
        ("/activity/floods/1/min_packets_per_second", json!(0), "not a level"),
        ("/activity/min_probed_ports", json!(257), "not a level"),
    ] {
        let mut json = create_json();
        *json.pointer_mut(pointer).unwrap() = value;
        let message = parse_findings(&json).unwrap_err().to_string();
        assert!(message.contains(expected), "{pointer}: {message}");
    }
}

#[test]
fn truncated_extended_or_newer_encoding_is_rejected() {
    let bytes = parse_findings(&create_json()).unwrap().encode_bytes();
    assert!((0..bytes.len()).all(|length| Findings::decode_bytes(&bytes[..length]).is_err()));
    assert_eq!(
        Findings::decode_bytes(&[&bytes[..], &[0]].concat()),
        Err(FindingsError::NotCanonical)
    );
    assert_eq!(
        Findings::decode_bytes(&[&[3], &bytes[1..]].concat()),
        Err(FindingsError::UnknownVersion(3))
    );
}

#[test]
fn band_above_the_threshold_is_at_most_half_the_contributors() {
    for (reporter_count, contributor_count, min_reporters, expected) in [
        (4, 40, 3, 3),
        (5, 10, 3, 5),
        (9, 9, 3, 3),
        (39, 39, 3, 10),
        (40, 40, 3, 20),
        (9, 40, 7, 7),
    ] {
        assert_eq!(get_member_band(reporter_count, contributor_count, min_reporters), expected);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn altered_encoding_never_decodes_to_the_same_findings(index: prop::sample::Index, mask in 1u8..) {
        for json in [create_json(), create_version1_json()] {
            let findings = parse_findings(&json).unwrap();
            let mut bytes = findings.encode_bytes();
            *index.get_mut(&mut bytes) ^= mask;
            prop_assert_ne!(Findings::decode_bytes(&bytes), Ok(findings));
        }
    }
}
