//! The one reader of files that list prefixes. A line gives what its author meant, or an error.

mod line;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io::Read;
use std::iter::successors;
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use ipnet::IpNet;
use serde_json::Value;

pub use self::line::is_mask;
use self::line::{
    Line, contains_address, is_mistyped_entry, is_network_bound, is_network_start, parse_line,
    split_comment,
};

/// About four million addresses.
const MAX_FILE_BYTES: u64 = 64 << 20;
const MAX_QUOTED_LENGTH: usize = 80;
/// The key of a range's first address in a JSON object has one of them.
const RANGE_KEY_PARTS: [&str; 4] = ["start", "first", "begin", "from"];
/// A header, or the keys of a JSON object's addresses, name a range if they have both parts of a pair.
const RANGE_NAME_PARTS: [[&str; 2]; 5] =
    [["start", "end"], ["begin", "end"], ["first", "last"], ["low", "high"], ["min", "max"]];

/// What a list may contain besides entries and comments.
#[derive(Clone, Copy, PartialEq)]
pub enum ListKind {
    /// Nothing. It may be empty.
    Plain,
    /// A title, a header and descriptions, as a third party publishes them. It may be JSON.
    Annotated,
}

/// Returns the prefixes in the file `path`, with their host bits as written.
pub fn read_prefix_list(path: &Path, kind: ListKind) -> anyhow::Result<Vec<IpNet>> {
    let (name, mut bytes) = (path.display(), Vec::new());
    std::fs::File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {name}"))?;
    ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "{name} has over {MAX_FILE_BYTES} bytes");
    parse_prefix_list(&bytes, kind).with_context(|| format!("invalid {name}"))
}

fn parse_prefix_list(bytes: &[u8], kind: ListKind) -> anyhow::Result<Vec<IpNet>> {
    // A byte order mark selects UTF-16. Addresses are ASCII in every other encoding.
    let text = encoding_rs::UTF_8.decode(bytes).0.replace("\r\n", "\n");
    ensure!(
        kind == ListKind::Plain || !text.trim().is_empty(),
        "it is empty, as after a failed download; if the list has no entries, put a # comment in it"
    );
    let mut list = List::default();
    if kind == ListKind::Annotated && text.trim_start().starts_with(['{', '[']) {
        for value in serde_json::Deserializer::from_str(&text).into_iter() {
            list.add_json_value(&value.context("it starts like JSON")?, &text)?;
        }
        ensure!(!list.prefixes.is_empty(), "no string in the JSON is an IP address or prefix");
    } else {
        for (line, number) in text.split(['\r', '\n']).zip(1..) {
            let describe_line = || describe_line(number, line);
            list.add_text_line(line, kind, describe_line).with_context(describe_line)?;
        }
        ensure!(
            !list.has_title || !list.prefixes.is_empty(),
            "it has text, but no IP address or prefix"
        );
    }
    list.check_separate_lengths()?;
    // A plain list has no other text that could be a length.
    if kind == ListKind::Annotated {
        list.check_hosts(&text)?;
    }
    Ok(list.prefixes)
}

fn describe_line(number: usize, text: &str) -> String {
    format!("line {number}, {:?}", String::from_iter(text.chars().take(MAX_QUOTED_LENGTH)))
}

fn describe_occurrence(document: &str, text: &str) -> String {
    let preceding = &document[..document.find(text).unwrap_or(0)];
    describe_line(preceding.matches('\n').count() + 1, text)
}

#[derive(Default)]
struct List {
    prefixes: Vec<IpNet>,
    has_title: bool,
    has_range_header: bool,
    /// The hosts that are the first or last address of a network.
    network_bounds: Vec<IpAddr>,
    /// The lines that have an address without a length, and a number.
    numbered_line_count: usize,
    /// Those whose number can be the length or size of a network at that address.
    separate_length_count: usize,
    /// The first of them whose network is more than the address, and that network.
    first_separate_length: Option<(String, IpNet)>,
}

impl List {
    fn add_text_line(
        &mut self,
        text: &str,
        kind: ListKind,
        describe_line: impl FnOnce() -> String,
    ) -> anyhow::Result<()> {
        let start = text.trim_start();
        let is_comment = start.starts_with("//") || (start.starts_with(';') && !is_row(start));
        if is_comment && kind == ListKind::Annotated {
            return Ok(());
        }
        let (content, comment) = split_comment(text);
        let line = parse_line(content)?;
        ensure!(
            kind == ListKind::Annotated || !start.starts_with(';') || line.prefixes.is_empty(),
            "it may be a comment or an entry; remove the ; or start a comment with #"
        );
        if let Some(word) = &line.first_description {
            ensure!(
                kind == ListKind::Annotated,
                "{word:?} is not an IP address, prefix or range; start a comment with #"
            );
            // A title and a header may precede the entries. Later text without one is likely a typing error.
            if line.prefixes.is_empty() {
                ensure!(!contains_address(content), "an address is joined to other text");
                ensure!(!contains_address(comment), "a # precedes its address; quote that cell");
                ensure!(
                    self.prefixes.is_empty(),
                    "it has no IP address or prefix; start a comment with #"
                );
                self.has_title = true;
                self.has_range_header |= has_range_names(content);
            }
        }
        ensure!(
            !self.has_range_header
                || !line.hosts.windows(2).any(|it| it[0].is_ipv4() == it[1].is_ipv4()),
            "the header names a range; write FIRST-LAST in one cell"
        );
        self.add_line(line, describe_line);
        Ok(())
    }

    fn add_line(&mut self, line: Line, describe_line: impl FnOnce() -> String) {
        self.network_bounds.extend(line.hosts.into_iter().filter(|&host| is_network_bound(host)));
        self.prefixes.extend(line.prefixes);
        self.numbered_line_count += usize::from(line.has_numbered_address);
        if let Some(network) = line.possible_network {
            self.separate_length_count += 1;
            if network.prefix_len() < network.max_prefix_len() {
                self.first_separate_length.get_or_insert_with(|| (describe_line(), network));
            }
        }
    }

    /// A column of counts or ports rarely fits its addresses, and a column of lengths nearly always.
    fn check_separate_lengths(&self) -> anyhow::Result<()> {
        match &self.first_separate_length {
            Some((line, network)) if 2 * self.separate_length_count > self.numbered_line_count => {
                bail!("{line}: its number may be a length or a description; write {network}")
            }
            _ => Ok(()),
        }
    }

    /// Few hosts have the first or last address of a network. If most entries do, and no other entry covers
    /// them, `document` states their lengths or ranges in a form that this reader does not know.
    fn check_hosts(&self, document: &str) -> anyhow::Result<()> {
        let networks = self.prefixes.iter().filter(|it| it.prefix_len() < it.max_prefix_len());
        let networks = BTreeSet::from_iter(networks.map(IpNet::trunc));
        let is_covered = |host: IpAddr| {
            successors(Some(IpNet::from(host)), IpNet::supernet).any(|it| networks.contains(&it))
        };
        let hosts = Vec::from_iter(self.network_bounds.iter().filter(|&&host| !is_covered(host)));
        ensure!(
            2 * hosts.len() <= self.prefixes.len(),
            "{}: it may be a host or a part of a network; write ADDRESS/LENGTH",
            describe_occurrence(document, &hosts[0].to_string())
        );
        Ok(())
    }

    /// An object's own fields form one line, because they may be the parts of one network.
    fn add_json_value(&mut self, value: &Value, document: &str) -> anyhow::Result<()> {
        match value {
            Value::String(text) => self.add_json_strings(vec![text], &[], document),
            Value::Array(items) => {
                items.iter().try_for_each(|it| self.add_json_value(it, document))
            }
            Value::Object(fields) => {
                let (mut strings, mut numbers) = (Vec::new(), Vec::new());
                for (key, value) in fields {
                    self.add_json_strings(vec![key], &[], document)?;
                    match value {
                        Value::String(text) if text.parse::<u64>().is_ok() => {
                            numbers.push(text.clone())
                        }
                        Value::String(text) => strings.push(text.trim()),
                        Value::Number(number) => numbers.push(number.to_string()),
                        _ => self.add_json_value(value, document)?,
                    }
                }
                let entry_fields =
                    fields.iter().filter(|it| it.1.as_str().is_some_and(line::is_entry));
                let keys =
                    String::from_iter(entry_fields.map(|it| it.0.to_ascii_lowercase() + " "));
                let is_range = RANGE_KEY_PARTS.iter().any(|part| keys.contains(part))
                    || has_range_names(&keys);
                strings.retain(|text| is_mistyped_entry(text) || line::is_entry(text));
                sort_addresses(&mut strings)?;
                if is_range || parse_line(&strings.join(",")).is_ok() {
                    return self.add_json_strings(strings, &numbers, document);
                }
                // The fields are unrelated addresses.
                strings
                    .into_iter()
                    .try_for_each(|it| self.add_json_strings(vec![it], &[], document))
            }
            _ => Ok(()),
        }
    }

    fn add_json_strings<'a>(
        &mut self,
        mut strings: Vec<&'a str>,
        numbers: &'a [String],
        document: &str,
    ) -> anyhow::Result<()> {
        strings.retain(|text| is_mistyped_entry(text) || line::is_entry(text));
        let Some(&first) = strings.first() else { return Ok(()) };
        strings.extend(numbers.iter().map(String::as_str));
        let describe_line = || describe_occurrence(document, first);
        self.add_line(parse_line(&strings.join(",")).with_context(describe_line)?, describe_line);
        Ok(())
    }
}

fn has_range_names(text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    RANGE_NAME_PARTS.iter().any(|parts| parts.iter().all(|part| text.contains(part)))
}

/// Puts the addresses in ascending order, and a mask after the only one that can start its network.
fn sort_addresses(strings: &mut [&str]) -> anyhow::Result<()> {
    strings.sort_by_key(|text| text.parse().ok().map(|address| (is_mask(address), address)));
    if let [.., previous, _, mask] = *strings
        && mask.parse().is_ok_and(is_mask)
        && previous.parse::<IpAddr>().is_ok()
    {
        let indexes = (0..strings.len() - 1).filter(|&it| is_network_start(strings[it], mask));
        let [index] = Vec::from_iter(indexes)[..] else {
            bail!("the mask {mask} may belong to any of {strings:?}; write ADDRESS/LENGTH");
        };
        strings[index + 1..].rotate_right(1);
    }
    Ok(())
}

/// Tells a row whose first cell is empty from a comment, in which a space follows the semicolon.
fn is_row(line: &str) -> bool {
    !line.trim_start_matches(';').starts_with(char::is_whitespace)
}
