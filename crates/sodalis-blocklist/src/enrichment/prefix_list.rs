//! Reads the prefixes in a list that a third party publishes, or that a spreadsheet has saved.

use std::io::Read;
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use ipnet::{IpNet, IpSubnets, Ipv4Subnets, Ipv6Subnets};
use serde_json::Value;

use crate::canonicalize_prefix;

/// About four million addresses.
const MAX_FILE_BYTES: u64 = 64 << 20;
const MAX_QUOTED_LENGTH: usize = 80;

pub(super) fn read_prefix_list(path: &Path) -> anyhow::Result<Vec<IpNet>> {
    let (name, mut bytes) = (path.display(), Vec::new());
    std::fs::File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {name}"))?;
    ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "{name} has over {MAX_FILE_BYTES} bytes");
    // A byte order mark selects UTF-16. Addresses are ASCII in every other encoding.
    parse_prefix_list(&encoding_rs::UTF_8.decode(&bytes).0)
        .with_context(|| format!("invalid {name}"))
}

fn parse_prefix_list(text: &str) -> anyhow::Result<Vec<IpNet>> {
    ensure!(
        !text.trim().is_empty(),
        "it is empty, as after a failed download; if the list has no entries, put a # comment in it"
    );
    let mut prefixes = Vec::new();
    if text.trim_start().starts_with(['{', '[']) {
        for value in serde_json::Deserializer::from_str(text).into_iter() {
            collect_json_strings(&value.context("it starts like JSON")?, &mut prefixes);
        }
        ensure!(!prefixes.is_empty(), "no string in the JSON is an IP address or prefix");
        return Ok(prefixes);
    }
    // A title and a header may precede the entries. Later text without one is likely a typing error.
    let mut has_title = false;
    for (line, number) in text.replace("\r\n", "\n").split(['\r', '\n']).zip(1..) {
        let describe_line = || {
            format!("line {number}, {:?}", String::from_iter(line.chars().take(MAX_QUOTED_LENGTH)))
        };
        let content = join_ranges(line.split('#').next().unwrap_or_default());
        let words = Vec::from_iter(content.split(is_separator).filter(|word| !word.is_empty()));
        let is_comment = line.trim_start().starts_with("//")
            || (line.trim_start().starts_with(';') && !is_spreadsheet_row(line));
        if !is_comment && !words.is_empty() {
            let entries = parse_words(&words).with_context(describe_line)?;
            if entries.is_empty() && !prefixes.is_empty() {
                bail!(
                    "{}: it has no IP address or prefix; start a comment with #",
                    describe_line()
                );
            }
            has_title |= entries.is_empty();
            prefixes.extend(entries);
        }
    }
    ensure!(!has_title || !prefixes.is_empty(), "it has text, but no IP address or prefix");
    Ok(prefixes)
}

fn is_separator(character: char) -> bool {
    character.is_whitespace() || ",;|\"'()[]=\u{feff}\u{200b}".contains(character)
}

/// Tells a row whose first cell is empty from a comment, in which a space follows the semicolon.
fn is_spreadsheet_row(line: &str) -> bool {
    !line.trim_start().trim_start_matches(';').starts_with(char::is_whitespace)
}

/// Makes one word of `first - last`, and leaves a dash before a description alone.
fn join_ranges(line: &str) -> String {
    let line = line.replace(['\u{2013}', '\u{2014}'], "-");
    let is_address = |word: Option<&str>| word.is_some_and(|word| word.parse::<IpAddr>().is_ok());
    let mut parts = line.split('-');
    let mut previous = parts.next().unwrap_or_default();
    parts.fold(previous.to_owned(), |mut joined, part| {
        let is_range = is_address(previous.trim_end().rsplit(is_separator).next())
            && is_address(part.trim_start().split(is_separator).next());
        previous = part;
        if is_range {
            joined.truncate(joined.trim_end().len());
        }
        joined + "-" + if is_range { part.trim_start() } else { part }
    })
}

/// Returns the entries among the `words` of one line. Other words are descriptions.
fn parse_words(words: &[&str]) -> anyhow::Result<Vec<IpNet>> {
    let addresses = Vec::from_iter(words.iter().filter_map(|word| word.parse::<IpAddr>().ok()));
    let mut entries = Vec::new();
    for word in words {
        match parse_entry(word) {
            Some(prefixes) => entries.extend(prefixes),
            None if resembles_address(word, words.len() == 1) => {
                bail!("{word:?} is not an IP address, prefix or range")
            }
            None => {}
        }
    }
    let (&[first, second], 2) = (&addresses[..], entries.len()) else { return Ok(entries) };
    if let Some(prefix) = apply_netmask(first, second) {
        return Ok(vec![prefix]);
    }
    match list_range(first, second) {
        Some(prefixes) if prefixes.len() == 1 => Ok(prefixes),
        Some(_) => bail!(
            "this may be two addresses or a range; put each on its own line, or write \
             {first}-{second}"
        ),
        None => Ok(entries),
    }
}

/// Parses an address, a prefix with a length or a netmask, or a range.
fn parse_entry(word: &str) -> Option<Vec<IpNet>> {
    if let Some((first, last)) = word.split_once('-') {
        return list_range(first.parse().ok()?, last.parse().ok()?);
    }
    let prefix = match word.split_once('/') {
        None => word.parse::<IpAddr>().ok()?.into(),
        Some((address, suffix)) => match suffix.parse() {
            Ok(length) => IpNet::new(address.parse().ok()?, length).ok()?,
            Err(_) => apply_netmask(address.parse().ok()?, suffix.parse().ok()?)?,
        },
    };
    Some(vec![canonicalize_prefix(prefix.trunc())])
}

fn apply_netmask(address: IpAddr, netmask: IpAddr) -> Option<IpNet> {
    let prefix = IpNet::with_netmask(address, netmask).ok()?;
    (address.is_ipv4() && netmask.is_ipv4() && prefix.prefix_len() >= 8).then(|| prefix.trunc())
}

fn list_range(first: IpAddr, last: IpAddr) -> Option<Vec<IpNet>> {
    let subnets: IpSubnets = match (first.to_canonical(), last.to_canonical()) {
        (IpAddr::V4(first), IpAddr::V4(last)) => Ipv4Subnets::new(first, last, 0).into(),
        (IpAddr::V6(first), IpAddr::V6(last)) => Ipv6Subnets::new(first, last, 0).into(),
        _ => return None,
    };
    Some(Vec::from_iter(subnets)).filter(|prefixes| !prefixes.is_empty())
}

/// A date such as 15.01.2027 or a time such as 08:30:00 does so only if it `is_alone` on its line.
fn resembles_address(word: &str, is_alone: bool) -> bool {
    let count_in_start = |separator: char, radix| {
        let start = word.chars().take_while(|&it| it.is_digit(radix) || it == separator);
        start.filter(|&it| it == separator).count()
    };
    let min_count = if is_alone || word.contains('/') { 2 } else { 3 };
    word.starts_with(|first: char| first.is_ascii_digit())
        && (count_in_start('.', 10).max(count_in_start(':', 16)) >= min_count
            || word.contains("::"))
}

fn collect_json_strings(value: &Value, prefixes: &mut Vec<IpNet>) {
    match value {
        Value::String(text) => prefixes.extend(parse_entry(text.trim()).into_iter().flatten()),
        Value::Array(items) => items.iter().for_each(|item| collect_json_strings(item, prefixes)),
        Value::Object(fields) => fields.values().for_each(|it| collect_json_strings(it, prefixes)),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            assert_eq!(parse_prefix_list(text).unwrap(), expected, "{text:?}");
        }
        assert_eq!(parse_prefix_list("# Nothing yet\n").unwrap(), []);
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
            let error = format!("{:#}", parse_prefix_list(text).unwrap_err());
            assert!(error.contains(expected), "{text:?}: {error}");
        }
    }
}
