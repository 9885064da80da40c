//! The AS, country and tags of entries and sources, and the policies that select by them.

use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use ipnet::IpNet;
use maxminddb_writer::metadata::IpVersion;
use maxminddb_writer::paths::IpAddrWithMask;
use serde_json::{Value, json};
use sodalis_blocklist::{Enrichment, EnrichmentSettings};
use sodalis_gateway::GatewayConfig;
use tempfile::TempDir;

use crate::support::*;

pub const HOSTILE_NAME: &str = "=cmd|\"A\", <script>alert(1)</script>\n/system reboot";
pub const SETTINGS: &str = "
enrichment.databases = ['asn.mmdb', 'country.mmdb']
enrichment.tags = { research = ['first.txt', 'second.json'], cloud = 'cloud.csv' }
";

pub fn create_database(records: &[(&str, Value)]) -> Vec<u8> {
    let mut database = maxminddb_writer::Database::default();
    database.metadata.ip_version = IpVersion::V6;
    database.metadata.binary_format_major_version = 2;
    database.metadata.database_type = "Test".to_owned();
    for (prefix, record) in records {
        // IPv4 is at ::/96.
        let path = match prefix.parse().unwrap() {
            IpNet::V4(net) => {
                IpAddrWithMask::new(net.addr().to_ipv6_compatible().into(), 96 + net.prefix_len())
            }
            IpNet::V6(net) => IpAddrWithMask::new(net.addr().into(), net.prefix_len()),
        };
        let record = database.insert_value(record).unwrap();
        database.insert_node(path, record);
    }
    database.write_to(Vec::new()).unwrap()
}

fn create_as_record(asn: u32, name: &str) -> Value {
    json!({ "autonomous_system_number": asn, "autonomous_system_organization": name })
}

/// Writes the files of [`SETTINGS`].
pub fn create_directory() -> Arc<TempDir> {
    let directory = Arc::new(TempDir::new().unwrap());
    let asns = create_database(&[
        ("11.0.0.0/23", create_as_record(64500, "Example Net")),
        ("11.0.2.0/24", create_as_record(64501, HOSTILE_NAME)),
        ("2a00::/16", create_as_record(64500, "Example Net")),
    ]);
    let countries = create_database(&[
        ("11.0.0.0/24", json!({ "country": { "iso_code": "NL" } })),
        ("11.0.1.0/24", json!({ "country": { "iso_code": "DE" } })),
    ]);
    for (name, contents) in [
        ("asn.mmdb", &asns[..]),
        ("country.mmdb", &countries),
        ("first.txt", b"# Scanners\r\n11.0.1.0/28\r\n"),
        ("second.json", br#"{"prefixes": [{"ipv6Prefix": "2a00:1::1"}]}"#),
        ("cloud.csv", b"Network;Region\n11.0.0.0/23;R\xe9union\n"),
    ] {
        std::fs::write(directory.path().join(name), contents).unwrap();
    }
    directory
}

pub fn publish_scanners(gateway: &TestGateway) {
    let hosts = ["11.0.0.1", "11.0.1.1", "11.0.2.1", "11.0.3.1", "2a00:1::1"];
    gateway.publish_sources(hosts.map(create_scanner).into());
}

fn list_origins(rows: &Value) -> Value {
    let rows = rows.as_array().unwrap().iter();
    rows.map(|row| json!([row["asn"], row["as_name"], row["country"], row["tags"]])).collect()
}

#[test]
fn entries_sources_and_events_have_their_origin() {
    let gateway = TestGateway::start_in(create_directory(), SETTINGS);
    let expected = json!([
        [64500, "Example Net", "NL", ["cloud"]],
        [64500, "Example Net", "DE", ["cloud", "research"]],
        [64501, HOSTILE_NAME.replace('\n', " "), null, []],
        [null, null, null, []],
        [64500, "Example Net", null, ["research"]],
    ]);
    // The second list takes the origins from the first.
    for _ in 0..2 {
        publish_scanners(&gateway);
        assert_eq!(list_origins(&gateway.fetch_json("/v1/blocklist")["entries"]), expected);
    }
    assert_eq!(list_origins(&gateway.fetch_json("/v1/epochs/latest/sources")["sources"]), expected);
    assert_contains(
        &gateway.run_command("explain 11.0.1.2").unwrap(),
        "Origin: AS64500 Example Net, DE, tagged cloud research\n",
    );
    let gateway = gateway.restart_gateway(SETTINGS);
    let events = gateway.fetch_text("/v1/events");
    let events = events.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    assert_eq!(list_origins(&events.collect()), expected);
}

#[test]
fn searches_and_policies_select_by_origin() {
    let output = "[[blocklist.outputs]]\nformat = 'text'\npath = 'list'\n\
         policy = { enforce = true, asns = ['AS64500', 64501], exclude_countries = ['nl'], \
         exclude_tags = ['research'] }";
    let gateway = TestGateway::start_in(create_directory(), &format!("{SETTINGS}{output}"));
    publish_scanners(&gateway);
    for (query, expected_count) in [
        ("asn=64500", 3),
        ("asn=as64500&country=de", 1),
        ("exclude_asn=64500", 2),
        ("exclude_country=NL", 4),
        ("tag=research", 2),
        ("tag=cloud&exclude_tag=research", 1),
    ] {
        for path in ["/v1/blocklist/entries", "/v1/epochs/latest/sources"] {
            let page = gateway.fetch_json(&format!("{path}?{query}"));
            assert_eq!(page["match_count"], expected_count, "{path}?{query}");
        }
        for path in ["/v1/blocklist?format=csv&", "/v1/epochs/latest/sources.csv?"] {
            let row_count = gateway.fetch_text(&format!("{path}{query}")).lines().count() - 1;
            assert_eq!(row_count, expected_count, "{path}{query}");
        }
    }
    let (status, body) = gateway.fetch_response("/v1/blocklist?exclude_tag=reserach");
    assert!(status == 400 && body.contains("is not in enrichment.tags"), "{status} {body}");
    wait_until("the output has the selected entry", || {
        (std::fs::read(gateway.get_path("list")).ok()? == b"11.0.2.1/32\n").then_some(())
    });

    let gateway = gateway.restart_gateway(&format!("{SETTINGS}blocklist.exclude_tags = ['cloud']"));
    assert_eq!(gateway.list_blocked(), ["11.0.2.1/32", "11.0.3.1/32", "2a00:1::/64"]);
    let explanation = gateway.run_command("explain 11.0.1.1").unwrap();
    assert_contains(&explanation, "11.0.0.0/23 is protected: blocklist.exclude_tags");
}

#[test]
fn name_from_a_database_is_text_in_csv_files_and_absent_from_router_scripts() {
    let gateway = TestGateway::start_in(create_directory(), SETTINGS);
    publish_scanners(&gateway);
    for path in ["/v1/blocklist?format=csv&", "/v1/epochs/latest/sources.csv?"] {
        let text = gateway.fetch_text(&format!("{path}asn=64501"));
        assert_contains(&text, ",asn,as_name,country,tags\r\n");
        let columns = ",64501,\"'=cmd|\"\"A\"\", <script>alert(1)</script> /system reboot\",,\r\n";
        assert!(text.ends_with(columns), "{text}");
    }
    for format in ["text", "nftables", "bird", "flowspec", "routeros"] {
        let script = gateway.fetch_text(&format!("/v1/blocklist?format={format}&enforce=true"));
        assert!(script.contains("11.0.2.1") && !script.contains("reboot"), "{script}");
    }
}

fn describe_address(path: &Path) -> anyhow::Result<String> {
    let settings: EnrichmentSettings = toml::from_str(&format!("databases = {path:?}"))?;
    let enrichment = Enrichment::read_files(&settings)?;
    Ok(enrichment.create_lookup()("11.0.0.1/32".parse()?).unwrap().to_string())
}

#[test]
fn database_is_read_in_each_vendors_layout_and_packaging() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("vendor.mmdb");
    let country = json!({ "iso_code": "NL", "names": { "en": "Netherlands" } });
    for (record, expected) in [
        (json!({ "registered_country": country }), "NL"),
        (json!({ "asn": "AS64500", "name": "Net", "domain": "example.net" }), "AS64500 Net"),
        (json!({ "asn": "", "as_name": "", "country": "NL", "country_name": "Netherlands" }), "NL"),
        (
            json!({ "asn": "AS64500", "as_name": "Net", "country": "Netherlands", "country_code": "NL" }),
            "AS64500 Net, NL",
        ),
        (
            json!({ "country": country, "traits": create_as_record(64500, "Net") }),
            "AS64500 Net, NL",
        ),
    ] {
        std::fs::write(&path, create_database(&[("11.0.0.0/8", record)])).unwrap();
        assert_eq!(describe_address(&path).unwrap(), expected);
    }
    let script = "echo Terms >LICENSE && tar czf vendor.tar.gz LICENSE *.mmdb && gzip -k *.mmdb";
    capture_output(Command::new("sh").args(["-c", script]).current_dir(&directory)).unwrap();
    for name in ["vendor.tar.gz", "vendor.mmdb.gz"] {
        assert_eq!(describe_address(&directory.path().join(name)).unwrap(), "AS64500 Net, NL");
    }

    let database = create_database(&[("11.0.0.0/8", json!({ "is_anonymous": true }))]);
    for (contents, expected) in [
        (&database[..], "has neither AS numbers nor country codes"),
        (&database[..database.len() / 2], "is not a complete MaxMind DB"),
    ] {
        std::fs::write(&path, contents).unwrap();
        assert_contains(&format!("{:#}", describe_address(&path).unwrap_err()), expected);
    }
}

#[test]
fn policy_that_needs_a_missing_list_or_database_is_refused() {
    let output = "[[blocklist.outputs]]\nformat = 'text'\npath = 'list'\npolicy";
    for (settings, expected) in [
        ("blocklist.exclude_tags = ['research']".to_owned(), "\"research\" is not in enrichment"),
        (format!("{SETTINGS}{output}.tags = ['Cloud']"), "\"Cloud\" is not in enrichment.tags"),
        (format!("{output}.exclude_asns = [64500]"), "needs enrichment.databases"),
        (format!("{SETTINGS}{output}.countries = ['NLD']"), "country code of two letters"),
        ("enrichment.tags.'=a' = 'list'".to_owned(), "must start with a letter or digit"),
    ] {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        write!(file, "{BASE_CONFIG}{settings}").unwrap();
        let error = GatewayConfig::read_file(file.path()).unwrap_err();
        assert_contains(&format!("{error:#}"), expected);
    }
}

#[test]
fn selection_by_a_field_that_no_database_has_is_refused() {
    for (database, key, value, parameter, expected) in [
        ("asn", "exclude_countries", "'DE'", "exclude_country=DE", "with country codes"),
        ("asn", "countries", "'DE'", "country=DE", "with country codes"),
        ("country", "exclude_asns", "64500", "exclude_asn=64500", "with AS numbers"),
        ("country", "asns", "64500", "asn=64500", "with AS numbers"),
    ] {
        let settings = format!("enrichment.databases = '{database}.mmdb'\n");
        let gateway = TestGateway::start_in(create_directory(), &settings);
        let (status, body) = gateway.fetch_response(&format!("/v1/blocklist?{parameter}"));
        assert!(status == 400 && body.contains(expected), "{status} {body}");
        gateway.write_settings(&format!(
            "{settings}[[blocklist.outputs]]\nformat = 'text'\npath = 'list'\n\
             policy.{key} = [{value}]"
        ));
        assert_contains(&gateway.run_command("reload").unwrap_err(), expected);
    }
}

#[test]
fn compressed_database_with_a_wrong_or_missing_checksum_is_refused() {
    let directory = create_directory();
    let script = "seq 50000 >LICENSE && tar czf asn.tar.gz asn.mmdb LICENSE && gzip -k asn.mmdb";
    capture_output(Command::new("sh").args(["-c", script]).current_dir(&*directory)).unwrap();
    for name in ["asn.tar.gz", "asn.mmdb.gz"] {
        let path = directory.path().join(name);
        assert_eq!(describe_address(&path).unwrap(), "AS64500 Example Net");
        let mut bytes = std::fs::read(&path).unwrap();
        let checksum_index = bytes.len() - 8;
        bytes[checksum_index] ^= 1;
        for contents in [&bytes[..], &bytes[..checksum_index]] {
            std::fs::write(&path, contents).unwrap();
            assert_contains(&format!("{:#}", describe_address(&path).unwrap_err()), "cannot read");
        }
    }
}
