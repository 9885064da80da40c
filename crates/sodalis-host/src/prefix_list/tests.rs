use super::*;

/// Returns the prefixes as a tag has them.
fn parse_annotated(text: &str) -> anyhow::Result<Vec<IpNet>> {
    let convert_prefix = |prefix: IpNet| match prefix.addr().to_canonical() {
        address if address != prefix.addr() => address.into(),
        _ => prefix.trunc(),
    };
    Ok(parse_prefix_list(text.as_bytes(), ListKind::Annotated)?
        .into_iter()
        .map(convert_prefix)
        .collect())
}

#[test]
fn every_spelling_of_a_list_gives_the_same_prefixes() {
    let expected = ["45.1.2.0/24", "45.9.9.9/32", "2a00:1::/32"].map(|it| it.parse().unwrap());
    for text in [
        "45.1.2.0/24\n45.9.9.9\n2a00:1::/32",
        "\u{feff}# Scanners\r\n\r\n 45.1.2.7/24 # first\r45.9.9.9/32\r\n2A00:1::/32\r\n",
        "45.1.2.0/24, ::ffff:45.9.9.9, 2a00:1::/32",
        "; Updated 15.01.2027 from 11.0.0.1\n45.1.2.0/24 ; L1\n45.9.9.9 ; L2\n2a00:1::/32 ; L3",
        "Our list\n\nName;Net;Added\nA-B;45.1.2.0/24;15.01.2027\n;45.9.9.9;08:30:00\n;;\nC;2a00:1::/32;",
        "\"45.1.2.0 - 45.1.2.255\",a\n45.9.9.9 - a host\n2a00:1::/32",
        "45.1.2.0\t45.1.2.255\t24\n45.9.9.9 255.255.255.255\n2a00:1::/32",
        "45.1.2.0/255.255.255.0\n// a comment\n45.9.9.9-45.9.9.9\n2a00:1::/32",
        r#"{"date": "2027-01-15", "list": [{"net": "45.1.2.0/24"}, "45.9.9.9"]}
               {"net": "2a00:1::/32"}"#,
    ] {
        assert_eq!(parse_annotated(text).unwrap(), expected, "{text:?}");
    }
    assert_eq!(parse_annotated("# Nothing yet\n").unwrap(), []);
}

#[test]
fn doubtful_line_is_refused_with_its_number_and_cause() {
    for (text, expected) in [
        ("45.1.2.0/24\n45.1.2.256", "line 2, \"45.1.2.256\": \"45.1.2.256\" is not"),
        ("45.1.2/24 a\n45.1.2.0/24", "\"45.1.2/24\" is not"),
        ("45.1.2\n45.1.2.0/24", "\"45.1.2\" is not"),
        ("45.1.2.0/33", "is not an IP address"),
        ("45.1.2.*", "is not an IP address"),
        ("45.1.2.9-45.1.2.1", "is not an IP address"),
        ("2a00::1::/64", "is not an IP address"),
        ("45.1.2.3,45.1.2.9", "or write 45.1.2.3-45.1.2.9"),
        ("45.1.2.3\nscanner.example", "line 2, \"scanner.example\": it has no IP address"),
        ("\r\n", "it is empty"),
        ("<html>Not found</html>", "no IP address or prefix"),
        ("{\"error\": \"quota\"}", "no string in the JSON"),
        ("[\"45.1.2.3\", ", "it starts like JSON: EOF"),
    ] {
        let error = format!("{:#}", parse_annotated(text).unwrap_err());
        assert!(error.contains(expected), "{text:?}: {error}");
    }
}

#[test]
fn every_notation_of_a_network_gives_its_prefix_in_both_kinds_of_list() {
    let utf16 = "\u{feff}45.1.2.0/24 # Müller\r\n".encode_utf16().flat_map(u16::to_le_bytes);
    let files: [&[u8]; _] = [
        b"45.1.2.0 255.255.255.0",
        b"45.1.2.0;255.255.255.0",
        b"45.1.2.0 0.0.0.255",
        b"45.1.2.0/0.0.0.255",
        b"45.1.2.0\t45.1.2.255",
        b"45.1.2.0 - 45.1.2.255",
        b"45.1.2.0 /24",
        b"45.1.2.0/24,255.255.255.0",
        b"\xa045.1.2.0/24 # M\xfcller\r\n",
        b"\"# Ours, 11.0.0.1\"\r\n\"45.1.2.0/24\"",
        &Vec::from_iter(utf16),
    ];
    for (bytes, kind) in
        files.iter().flat_map(|it| [(it, ListKind::Plain), (it, ListKind::Annotated)])
    {
        let prefixes = parse_prefix_list(bytes, kind).unwrap();
        assert_eq!(prefixes, ["45.1.2.0/24".parse().unwrap()], "{}", bytes.escape_ascii());
    }
}

#[test]
fn annotated_list_keeps_a_network_among_other_cells() {
    for text in [
        "Network,Netmask,Gateway\n45.1.2.0,255.255.255.0,45.1.2.1",
        "permit 45.1.2.0 0.0.0.255",
        "subnet 45.1.2.0 netmask 255.255.255.0",
        "Name,Prefix\n\"Scanner #1\",45.1.2.0/24\nOther,45.9.9.0/24",
        r#"["45.9.9.0/24", "45.1.2.0 - 45.1.2.255"]"#,
        r#"[{"netmask": "255.255.255.0", "network": "45.1.2.0"}]"#,
        r#"[{"network": "45.1.2.0", "netmask": "255.255.255.0", "dns": "45.9.9.9"}]"#,
        "cidr,first,last\n45.1.2.0/24,45.1.2.0,45.1.2.255",
        "Name,IPv4,IPv6,First seen,Last seen\nA,45.9.9.9,2a00:1::9,1,2\nB,45.1.2.0/24",
        "45.1.2.0/24\n45.9.9.0",
        r#"[{"network": "45.1.2.0", "netmask": "255.255.255.0", "broadcast": "45.1.2.255"}]"#,
        r#"[{"cidr": "45.1.2.0/24"}, {"cidr": "2a00:1::/32", "network": "2a00:1::", "mask": "ffff:ffff::"}]"#,
        r#"[{"end": "45.1.2.255", "start": "45.1.2.0", "host": "4.3.2.1.example.net"}]"#,
        r#"{"45.1.2.0/24": "Example", "updated": "2027-01-15T08:30:00", "by": "45.9.9.9"}"#,
    ] {
        let prefixes = parse_annotated(text).unwrap();
        assert!(prefixes.contains(&"45.1.2.0/24".parse().unwrap()), "{text:?}: {prefixes:?}");
    }
    let hosts = parse_annotated("45.1.2.0,23\n45.1.2.7,23\n45.1.2.9,22").unwrap();
    assert_eq!(Vec::from_iter(hosts.iter().map(IpNet::prefix_len)), [32; 3]);
}

#[test]
fn line_that_may_lose_its_network_is_refused_with_its_number_in_both_kinds_of_list() {
    for line in [
        "45.1.2.0,24,Example",
        "2a00:1::;48",
        "ripencc|DE|ipv4|45.1.2.0|256",
        "45.1.2.0 / 24",
        "45.1.2.0 - 255",
        "45.1.2.10 - 20,Example",
        "45.1.9.0/24, ip:45.1.2.15",
        "45.1.9.0/24, ipv6:2a00:1::9",
        "45.1.9.0/24, source:range:45.1.2.10-45.1.2.20",
        "45.1.2.0/24 to 45.1.5.0/24",
        "45.1.2.0 255.255.0.255",
        "45.1.2.0-255.255.255.0",
        "45.1.2.0/24 255.255.0.0",
        "255.255.255.0",
        "45.1.2.0,45.1.2.255,45.1.2.1",
        "45.1.2.255,45.1.2.0",
        "45.1.4.255;45.1.2.0",
        "45.1.2.0 0xffffff00",
        "45.1.2.0/24 - 45.1.5.0/24",
        "Example:45.1.2.0/24",
        "Example:45.1.2.0-45.1.2.255",
        "fd00:::1/64",
        "Scanner #1,45.1.2.0/24",
    ] {
        for kind in [ListKind::Plain, ListKind::Annotated] {
            let result = parse_prefix_list(format!("#\n{line}\n45.9.9.0/24").as_bytes(), kind);
            assert!(result.is_err_and(|it| it.to_string().starts_with("line 2, ")), "{line:?}");
        }
    }
    for value in [r#""45.1.2.0/244""#, r#"{"network": "45.1.2.0", "length": 24}"#] {
        let error = parse_annotated(&format!("[\"45.9.9.0/24\",\n{value}]")).unwrap_err();
        assert!(error.to_string().starts_with("line 2, "), "{error:#}");
    }
}

#[test]
fn list_whose_networks_have_an_unknown_form_is_refused() {
    for (text, expected) in [
        (r#"[{"network": "45.2.2.0", "prefix": "/24"}]"#, "may be a host or a part"),
        (r#"{"data": [["45.3.2.0", "45.3.2.255"]]}"#, "may be a host or a part"),
        (r#"[["45.4.2.0", 24], ["2a00:1::", 48]]"#, "may be a host or a part"),
        ("Network,Length\n45.8.2.0,24.0\n45.8.8.0,22.0", "line 2, "),
        ("- start: 45.11.2.0\n  end: 45.11.2.255", "line 1, "),
        ("45.13.2.0 255.255.255", "may be a host or a part"),
        ("Start,End,Contact\n45.10.2.10,45.10.2.20,45.10.9.9", "the header names a range"),
        (r#"[{"low": "45.5.2.10", "high": "45.5.2.20"}]"#, "or write 45.5.2.10-45.5.2.20"),
        (r#"["45.6.9.9", "45.6.2.O/24"]"#, "is not an IP address"),
        (r#"{"a": "45.1.2.0", "b": "45.1.3.0", "mask": "255.255.255.0"}"#, "may belong to any"),
    ] {
        let error = format!("{:#}", parse_annotated(text).unwrap_err());
        assert!(error.contains(expected), "{text:?}: {error}");
    }
}

#[test]
fn plain_list_may_be_empty_but_has_no_other_text() {
    assert_eq!(parse_prefix_list(b"", ListKind::Plain).unwrap(), []);
    for text in ["monitor.example\n45.1.2.0/24", "45.1.2.0/24 monitor.example"] {
        let error = parse_prefix_list(text.as_bytes(), ListKind::Plain).unwrap_err();
        assert!(format!("{error:#}").contains("\"monitor.example\" is not"), "{error:#}");
    }
    for text in ["; 45.1.2.0/24", ";45.1.2.0/24", " ;; 2a00:1::9"] {
        let error = parse_prefix_list(text.as_bytes(), ListKind::Plain).unwrap_err();
        assert!(format!("{error:#}").contains("may be a comment or an entry"), "{error:#}");
    }
}

#[test]
fn description_or_other_field_neither_widens_an_entry_nor_refuses_the_list() {
    for (text, expected) in [
        ("45.1.3.7,\"probes our /16 weekly\"", &["45.1.3.7/32"][..]),
        ("IP,First seen,Last seen\n45.1.3.7,2026,2027", &["45.1.3.7/32"]),
        ("45.1.3.7 - 20 probes, http://45.1.3.7/x", &["45.1.3.7/32"]),
        ("45.1.3.0\n45.1.3.7", &["45.1.3.0/32", "45.1.3.7/32"]),
        ("45.1.3.0/24 part of a /16", &["45.1.3.0/24"]),
        (
            r#"["45.1.3.7", "2027.01.15.1", "00:11:22:aa:bb:cc", "45.1.2.3:9001", "[2a00::1]:80"]"#,
            &["45.1.3.7/32"],
        ),
        (
            r#"{"exit": "45.1.3.7", "relay": "45.9.9.9", "first_seen": "2027"}"#,
            &["45.1.3.7/32", "45.9.9.9/32"],
        ),
    ] {
        let prefixes = parse_annotated(text).unwrap();
        assert_eq!(Vec::from_iter(prefixes.iter().map(IpNet::to_string)), expected, "{text:?}");
    }
    parse_annotated(r#"{"start": "45.1.3.7", "end": "45.1.3.90"}"#).unwrap_err();
}
