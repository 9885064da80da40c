//! The name servers without which a member's customers could resolve no names.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::IpNet;

/// The addresses in IANA's root hints file.
pub(crate) const ROOT_NAME_SERVERS: &str = "
    198.41.0.4/32      2001:503:ba3e::2:30/128
    170.247.170.2/32   2801:1b8:10::b/128
    192.33.4.12/32     2001:500:2::c/128
    199.7.91.13/32     2001:500:2d::d/128
    192.203.230.10/32  2001:500:a8::e/128
    192.5.5.241/32     2001:500:2f::f/128
    192.112.36.4/32    2001:500:12::d0d/128
    198.97.190.53/32   2001:500:1::53/128
    192.36.148.17/32   2001:7fe::53/128
    192.58.128.30/32   2001:503:c27::2:30/128
    193.0.14.129/32    2001:7fd::1/128
    199.7.83.42/32     2001:500:9f::42/128
    202.12.27.33/32    2001:dc3::35/128";

pub(crate) const TLD_NAME_SERVERS: &str = include_str!("tld-name-servers.txt");

pub(crate) const PUBLIC_RESOLVERS: &str = "
    8.8.8.0/24 8.8.4.0/24 2001:4860:4860::/48                          # Google
    1.1.1.0/24 1.0.0.0/24 2606:4700:4700::/48                          # Cloudflare
    9.9.9.0/24 149.112.112.0/24 2620:fe::/48                           # Quad9
    208.67.222.0/24 208.67.220.0/24 2620:119:35::/48 2620:119:53::/48  # OpenDNS
    94.140.14.0/23 2a10:50c0::/48                                      # AdGuard";

/// Parses one of this module's lists.
pub(crate) fn parse_built_in_list(text: &str) -> Vec<IpNet> {
    let lines = text.lines().filter_map(|line| line.split('#').next());
    let words = lines.flat_map(str::split_whitespace);
    words.map(|word| word.parse().expect("a valid constant")).collect()
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum RootZoneError {
    #[error("line {line_number}: {text:?} is not an IP address")]
    InvalidAddress { line_number: usize, text: String },
    #[error("the file has no A or AAAA record; expected the root zone in master file format")]
    NoAddress,
    #[error(
        "the file has only the root's own name servers; expected the root zone, not the root hints"
    )]
    RootHints,
    #[error("the file's NSEC records end before {next_name:?}, as after an incomplete download")]
    Truncated { next_name: String },
}

/// Returns the addresses of the A and AAAA records in a zone file (RFC 1035, section 5.1). In the
/// root zone, they are those of all root and TLD name servers.
pub fn parse_root_zone(text: &str) -> Result<Vec<IpNet>, RootZoneError> {
    let (mut addresses, mut owner, mut has_tld_server) = (Vec::new(), "", false);
    // Each NSEC record names the owner of the next, and the last one names the root.
    let (mut nsec_owners, mut next_names) = (BTreeSet::from([".".to_owned()]), BTreeSet::new());
    for (line, line_number) in text.lines().zip(1..).filter(|(line, _)| !line.starts_with('$')) {
        let record = line.split(';').next().unwrap_or_default();
        let has_owner = !record.starts_with(char::is_whitespace);
        owner = record.split_whitespace().next().filter(|_| has_owner).unwrap_or(owner);
        let is_ttl_or_class = |word: &&str| {
            word.starts_with(|first: char| first.is_ascii_digit())
                || word.eq_ignore_ascii_case("IN")
        };
        let mut words =
            record.split_whitespace().skip(has_owner.into()).skip_while(is_ttl_or_class);
        let kind = words.next().unwrap_or_default().to_ascii_uppercase();
        if kind == "NSEC" {
            nsec_owners.insert(normalize_name(owner));
            next_names.extend(words.next().map(normalize_name));
        } else if matches!(&*kind, "A" | "AAAA") {
            has_tld_server |= !normalize_name(owner).ends_with(".root-servers.net.");
            let text = words.next().unwrap_or_default().to_owned();
            let address = text.parse::<IpAddr>();
            let address =
                address.map_err(|_| RootZoneError::InvalidAddress { line_number, text })?;
            addresses.push(address.into());
        }
    }
    addresses.sort_unstable();
    addresses.dedup();
    match next_names.difference(&nsec_owners).next().cloned() {
        _ if addresses.is_empty() => Err(RootZoneError::NoAddress),
        Some(next_name) => Err(RootZoneError::Truncated { next_name }),
        None if !has_tld_server => Err(RootZoneError::RootHints),
        None => Ok(addresses),
    }
}

/// Returns `name` in lower case and with its final dot, which a file with the root as its origin may omit.
fn normalize_name(name: &str) -> String {
    format!("{}.", name.trim_end_matches(['.', '@']).to_ascii_lowercase())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn built_in_prefixes_have_no_host_bits() {
        let lists = [ROOT_NAME_SERVERS, TLD_NAME_SERVERS, PUBLIC_RESOLVERS];
        for prefix in lists.into_iter().flat_map(parse_built_in_list) {
            assert_eq!(prefix, prefix.trunc());
        }
    }

    /// The list is partial. The records are from an archived copy of IANA's root zone.
    #[test]
    #[should_panic(expected = "unprotected TLD name servers")]
    fn built_in_list_has_the_name_servers_of_the_root_zone() {
        let zone = "pch.nic.zm. A 204.61.216.73\n\
            gransy.nic.zm. A 185.28.194.194\n\
            ns1.telone.co.zw. A 194.133.122.47";
        let prefixes = parse_built_in_list(TLD_NAME_SERVERS);
        let mut servers = parse_root_zone(zone).unwrap();
        servers.retain(|server| !prefixes.iter().any(|prefix| prefix.contains(server)));
        assert!(servers.is_empty(), "unprotected TLD name servers: {servers:?}");
    }

    #[test]
    fn root_zone_is_read_as_iana_dig_and_name_servers_write_it() {
        let text = "\u{feff}; <<>> DiG <<>> . AXFR\r\n$TTL 2d\n\
            example.\t172800\tIN\tNS\ta\n\
            a.nic.example.\t172800\tIN\tA\t11.0.0.53\r\n\
            \t\t172800 aaaa 2a00:1::53 ; same owner\n\
            a A 11.0.0.53\n\
            example. 86400 IN NSEC . NS A AAAA\n";
        let expected = ["11.0.0.53/32", "2a00:1::53/128"].map(|text| text.parse().unwrap());
        assert_eq!(parse_root_zone(text), Ok(expected.to_vec()));
        assert_eq!(parse_root_zone("<html>Not Found</html>"), Err(RootZoneError::NoAddress));
        let error = parse_root_zone("\na.nic.example. A 11.0.").unwrap_err();
        assert_eq!(error.to_string(), "line 2: \"11.0.\" is not an IP address");
    }

    #[test]
    fn root_hints_and_an_incomplete_zone_are_refused() {
        let hints = ". NS A.ROOT-SERVERS.NET.\nA.ROOT-SERVERS.NET. 3600000 A 198.41.0.4\n";
        assert_eq!(parse_root_zone(hints), Err(RootZoneError::RootHints));
        let start = format!(
            "{hints}. NSEC aaa. NS\naaa. NS a\n$TTL 86400\n  NSEC zw. NS\na.nic.aaa. A 11.0.0.53\n"
        );
        let expected = RootZoneError::Truncated { next_name: "zw.".to_owned() };
        assert_eq!(parse_root_zone(&start), Err(expected));
        assert_eq!(parse_root_zone(&(start + "ZW NSEC . NS")).map(|it| it.len()), Ok(2));
    }
}
