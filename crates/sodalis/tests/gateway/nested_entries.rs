//! Hosts whose action differs from that of their listed /24 or /48.

use ipnet::IpNet;
use serde_json::{Value, json};
use sodalis_sketch::{Attributes, Kind, Role, Source, Vector};

use crate::support::*;

fn create_mixed_source(prefix: &str, vectors: &[Vector], hosts: [(&str, Role); 2]) -> Source {
    let attributes = (Attributes::default().with_kind(Kind::Scan).with_kind(Kind::Flood))
        .with_vectors(vectors.iter().copied().collect());
    let mut source = Source::new(prefix.parse().unwrap(), 3, attributes);
    for (host, role) in hosts {
        source.add_host(host.parse::<IpNet>().unwrap(), [role].into_iter().collect());
    }
    source
}

#[test]
fn listed_prefix_neither_unblocks_a_scanner_nor_blocks_a_reflector() {
    let gateway =
        TestGateway::start_gateway("blocklist = { enforce = true, include_prefixes = true }");
    let list_hosts = |reflector, scanner| [(reflector, Role::Reflector), (scanner, Role::Scanner)];
    gateway.publish_sources(vec![
        create_mixed_source(
            "11.0.0.0/24",
            &[Vector::Ntp],
            list_hosts("11.0.0.1/32", "11.0.0.7/32"),
        ),
        create_mixed_source("11.0.1.0/24", &[], list_hosts("11.0.1.1/32", "11.0.1.7/32")),
        create_mixed_source(
            "11.0.2.0/24",
            &[Vector::Syn],
            list_hosts("11.0.2.1/32", "11.0.2.7/32"),
        ),
        create_scanner("11.0.3.7"),
        create_mixed_source(
            "2a00:1::/48",
            &[Vector::Dns],
            list_hosts("2a00:1::/64", "2a00:1:0:7::/64"),
        ),
    ]);
    assert_eq!(
        gateway.list_blocked(),
        ["11.0.0.7/32", "11.0.1.7/32", "11.0.2.7/32", "11.0.3.0/24", "2a00:1:0:7::/64"]
    );
    let list_entries = |range: &str| {
        let page = gateway.fetch_json(&format!("/v1/blocklist/entries?search={range}"));
        let entries = page["entries"].as_array().unwrap().iter();
        Value::from_iter(entries.map(|entry| json!([entry["prefix"], entry["action"]])))
    };
    let (prefix, host) = (["11.0.0.0/24", "rate_limit"], ["11.0.0.7/32", "block"]);
    for range in ["11.0.0.7", "11.0.0.0/25", "11.0.0.0/24"] {
        assert_eq!(list_entries(range), json!([prefix, host]), "range={range}");
    }
    assert_eq!(list_entries("11.0.0.9"), json!([prefix]));
    for (address, is_banned) in [("11.0.0.7", true), ("11.0.0.8", false), ("2a00:1:0:7::1", true)] {
        let decisions = gateway.fetch_json(&format!("/v1/decisions?ip={address}"));
        assert_eq!(decisions.is_array(), is_banned, "address={address}");
    }
    assert_contains(&gateway.run_command("explain 11.0.0.7").unwrap(), "listed as 11.0.0.7/32");
}
