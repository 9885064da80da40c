use sodalis_sketch::{
    Attributes, Kind, Layout, LayoutParameters, LayoutPreset, Parallelism, Report, Sketch,
    SketchBuilder, get_component_size,
};

fn create_layout(json: &str, member_count: usize) -> Layout {
    let parameters: LayoutParameters = serde_json::from_str(json).unwrap();
    Layout::new(&parameters.adapt_to_members(member_count), &[0; 32], 0)
}

#[test]
fn default_upload_is_under_the_limit() {
    for layout in [40, 400, 1000].map(|member_count| create_layout("{}", member_count)) {
        let get_upload_size = |shard| {
            2 * get_component_size(&layout, shard, true)
                + 4 * get_component_size(&layout, shard, false)
        };
        let upload_size: usize = (0..layout.get_shard_count()).map(get_upload_size).sum();
        assert!(upload_size < 8_400_000, "{upload_size} bytes leave no room for headers and TLS");
    }
}

#[test]
fn large_layout_has_an_upload_of_3_megabytes_in_even_shards() {
    let parameters = LayoutParameters::default().apply_preset(LayoutPreset::Large);
    assert_eq!(parameters.validate_fields(), Ok(()));
    assert_eq!(parameters.apply_preset(LayoutPreset::Default), LayoutParameters::default());
    let layout = Layout::new(&parameters.adapt_to_members(2000), &[0; 32], 0);
    let get_size = |shard| get_component_size(&layout, shard, true);
    let sizes = Vec::from_iter((0..layout.get_shard_count()).map(get_size));
    let sketch_size: usize = sizes.iter().sum();
    assert!(2 * sketch_size < 2_900_000, "{sketch_size} bytes leave no room for headers and TLS");
    assert!(sizes.iter().all(|&size| size < sketch_size / 16), "{sizes:?}");
}

#[test]
fn shard_count_follows_the_members_unless_it_is_configured() {
    for (json, member_count, expected) in [
        ("{}", 40, 18),
        ("{}", 400, 34),
        ("{}", 1000, 66),
        (r#"{"ipv4_shard_count": "default", "ipv6_scope": "default"}"#, 1000, 66),
        (r#"{"ipv4_shard_count": 16}"#, 1000, 18),
        (r#"{"ipv4_shard_count": 4, "ipv6_shard_count": 4}"#, 400, 9),
        (r#"{"ipv4_row_capacity": 40000}"#, 1000, 34),
        (r#"{"ipv4_scope": "11.0.0.0/12"}"#, 1000, 18),
    ] {
        assert_eq!(create_layout(json, member_count).get_shard_count(), expected, "{json}");
    }
}

#[test]
fn upload_starts_with_ipv6_and_ends_with_the_activity_shard() {
    let layout = create_layout(r#"{"ipv4_shard_count": 2, "ipv6_shard_count": 2}"#, 5);
    assert_eq!(layout.list_upload_order(), [2, 3, 0, 1, 4]);
}

#[test]
fn sources_outside_the_scope_are_counted() {
    let mut report = Report::default();
    for host in ["11.0.0.1", "2a00::1", "2a20::1", "3000::1"] {
        report.add_host(host.parse().unwrap(), 1, Attributes::default());
    }
    for (json, expected) in [("{}", 2), (r#"{"ipv6_scope": "2000::/3"}"#, 0)] {
        let builder =
            SketchBuilder::new(&create_layout(json, 5), &[&report], None, Parallelism::SEQUENTIAL);
        assert_eq!(builder.count_out_of_scope_sources(), expected, "{json}");
    }
}

#[test]
fn invalid_parameter_is_named() {
    for (json, expected) in [
        (r#"{"ipv4_shard_count": 12}"#, "ipv4_shard_count is 12, but must be a power of two"),
        (r#"{"ipv6_shard_count": 0}"#, "ipv6_shard_count is 0"),
        (r#"{"ipv4_shard_count": 512}"#, "at most 256"),
        (r#"{"ipv4_scope": "11.0.0.0/16"}"#, "ipv4_shard_count is 16"),
        (r#"{"ipv4_scope": "11.0.0.1/8"}"#, "ipv4_scope is 11.0.0.1/8"),
        (r#"{"ipv4_scope": "224.0.0.0/8"}"#, "below 224.0.0.0"),
        (r#"{"ipv6_scope": "::/0"}"#, "in 2000::/3"),
        (r#"{"ipv4_row_capacity": 15}"#, "ipv4_row_capacity is 15"),
        (r#"{"ipv6_row_capacity": 1048576}"#, "must be at most 33554432 bytes"),
        (r#"{"ipv6_shard_count": 32}"#, "at most 16"),
        (r#"{"max_expanded_prefixes": 0}"#, "max_expanded_prefixes is 0"),
        (r#"{"compact_root_votes": 0}"#, "compact_root_votes is 0"),
        (r#"{"compact_root_votes": 65536}"#, "from ipv4_shard_count=16 to 57344"),
        (r#"{"max_probed_port": 1000}"#, "max_probed_port is 1000"),
    ] {
        let parameters: LayoutParameters = serde_json::from_str(json).unwrap();
        let result = parameters.validate_fields().and_then(|()| parameters.check_sketch_size());
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{json}: {message}");
    }
}

fn hash_sketch(layout_key: u8, epoch: u64, table_seed: u8) -> String {
    let layout = Layout::new(&LayoutParameters::new_minimal(), &[layout_key; 32], epoch);
    let mut report = Report::default();
    for (weight, host) in (0..).zip((0..100).map(|octet| format!("11.2.{octet}.4"))) {
        report.add_host(host.parse().unwrap(), weight, Attributes::default().with_kind(Kind::Scan));
    }
    report.add_host(
        "2a01:2:3:4::".parse().unwrap(),
        1,
        Attributes::default().with_kind(Kind::Flood),
    );
    report.activity.probed_ports.push(("udp/53".parse().unwrap(), 1));
    report.activity.probed_port_count = 1;
    let builder = SketchBuilder::new(&layout, &[&report], None, Parallelism::SEQUENTIAL);
    let build_shard = |shard| builder.build_shard_with_seed(shard, [table_seed; 16]);
    let sketch = Sketch { shards: (0..layout.get_shard_count()).map(build_shard).collect() };
    let shards: Vec<_> =
        (0..layout.get_shard_count()).map(|shard| sketch.get_shard(shard)).collect();
    blake3::hash(&shards.concat()).to_hex()[..16].into()
}

/// Members and aggregators must agree on every bit. A change needs new component format bytes.
#[test]
fn sketch_bytes_are_fixed_by_key_epoch_and_table_seed() {
    assert_eq!(hash_sketch(1, 1, 1), "c700c6ee6ff0bf48");
    assert_ne!(hash_sketch(1, 1, 2), hash_sketch(1, 1, 1));
    assert_ne!(hash_sketch(2, 1, 1), hash_sketch(1, 1, 1));
    assert_ne!(hash_sketch(1, 2, 1), hash_sketch(1, 1, 1));
}
