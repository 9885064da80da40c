//! The addresses, prefixes, masks and ranges in one line of a list.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, bail, ensure};
use ipnet::{IpNet, IpSubnets, Ipv4Subnets, Ipv6Subnets};

/// A shorter mask is no different from an address.
const MIN_MASK_LENGTH: u8 = 8;

#[derive(Default)]
pub struct Line {
    pub prefixes: Vec<IpNet>,
    /// The addresses that have no length, mask or range, and that no prefix of this line covers.
    pub hosts: Vec<IpAddr>,
    /// The first word that is no part of an entry.
    pub first_description: Option<String>,
    /// Whether it has an address without a length, and a number.
    pub has_numbered_address: bool,
    /// The network at that address whose length or size is that number.
    pub possible_network: Option<IpNet>,
}

/// An address can become a prefix through the words after it.
enum Entry {
    Address(IpAddr),
    Prefixes(Vec<IpNet>),
}

/// Returns the text before the `#` that starts a comment, and the rest. One inside a quoted cell starts none.
pub fn split_comment(line: &str) -> (&str, &str) {
    let mut is_quoted = false;
    for (index, character) in line.char_indices() {
        match character {
            '"' => is_quoted = !is_quoted,
            // A spreadsheet quotes a comment that has a separator.
            '#' if !is_quoted || line[..index].chars().all(is_separator) => {
                return line.split_at(index);
            }
            _ => {}
        }
    }
    (line, "")
}

pub fn parse_line(text: &str) -> anyhow::Result<Line> {
    let text = join_ranges(text);
    let words = Vec::from_iter(text.split(is_separator).filter(|word| !word.is_empty()));
    let (mut line, mut entries, mut numbers) = (Line::default(), Vec::new(), Vec::new());
    for (index, &word) in words.iter().enumerate() {
        let address = word.parse::<IpAddr>().ok();
        // Further from the address, a length is a part of a description.
        let is_length = word.strip_prefix('/').is_some_and(|it| it.parse::<u32>().is_ok())
            && words[..index].last().is_some_and(|previous| previous.parse::<IpAddr>().is_ok());
        match (address, entries.last_mut()) {
            (_, Some(entry)) if is_length || address.is_some_and(has_mask_start) => {
                apply_suffix(entry, word.trim_start_matches('/'))?;
            }
            (Some(address), _) => {
                ensure!(!is_mask(address), "the mask {word} follows no address");
                entries.push(Entry::Address(address));
            }
            (None, _) => match parse_prefixes(word) {
                Some(prefixes) => entries.push(Entry::Prefixes(prefixes)),
                None if word.len() == 10 && word.to_ascii_lowercase().starts_with("0xff") => {
                    bail!("{word:?} may be a mask; write ADDRESS/LENGTH")
                }
                None if resembles_address(word, words.len() == 1) => {
                    bail!("{word:?} is not an IP address, prefix or range")
                }
                None if has_label(word) => bail!("an address is joined to other text in {word:?}"),
                None if word == "to" && is_between_prefixes(&words, index) => {
                    bail!("this may be two prefixes or a range; write FIRST-LAST with addresses")
                }
                None => {
                    numbers.extend(word.trim_start_matches('/').parse::<u64>());
                    line.first_description.get_or_insert_with(|| word.to_owned());
                }
            },
        }
    }
    let mut addresses = Vec::new();
    for entry in &entries {
        match entry {
            Entry::Address(address) => addresses.push(*address),
            Entry::Prefixes(prefixes) => line.prefixes.extend(prefixes),
        }
    }
    if let Some(prefix) = find_bounded_prefix(&addresses, &line.prefixes)? {
        line.prefixes.push(prefix);
        return Ok(line);
    }
    if let Some(&address) = addresses.first().filter(|_| line.prefixes.is_empty()) {
        line.has_numbered_address = !numbers.is_empty();
        line.possible_network = numbers.into_iter().find_map(|it| find_network(address, it));
    }
    addresses.retain(|address| !line.prefixes.iter().any(|prefix| prefix.contains(address)));
    let convert_entry = |entry| match entry {
        Entry::Address(address) => vec![address.into()],
        Entry::Prefixes(prefixes) => prefixes,
    };
    Ok(Line {
        prefixes: entries.into_iter().flat_map(convert_entry).collect(),
        hosts: addresses,
        ..line
    })
}

/// Returns whether `word` is a label, a colon and an entry, such as `ip:11.0.0.1`.
fn has_label(word: &str) -> bool {
    word.match_indices(':').any(|(index, _)| is_entry(&word[index + 1..]))
}

fn is_between_prefixes(words: &[&str], index: usize) -> bool {
    [words[..index].last(), words.get(index + 1)]
        .iter()
        .all(|word| word.is_some_and(|word| word.parse::<IpNet>().is_ok()))
}

/// Applies a length or mask to the entry before it, which may have the same one already.
fn apply_suffix(entry: &mut Entry, suffix: &str) -> anyhow::Result<()> {
    let prefix = match entry {
        Entry::Address(address) => create_prefix(*address, suffix),
        Entry::Prefixes(prefixes) => (prefixes.first())
            .and_then(|first| create_prefix(first.addr(), suffix))
            .filter(|prefix| *prefixes == [*prefix]),
    };
    let describe_error = || format!("{suffix} is no mask or length of the entry before it");
    *entry = Entry::Prefixes(vec![prefix.with_context(describe_error)?]);
    Ok(())
}

/// Returns the prefix whose first and last address are the two `addresses`. Fails if they may be the
/// bounds of another range, unless one of the line's `prefixes` covers that.
fn find_bounded_prefix(addresses: &[IpAddr], prefixes: &[IpNet]) -> anyhow::Result<Option<IpNet>> {
    for pair in addresses.windows(2) {
        let (first, last) = (pair[0], pair[1]);
        let is_covered = prefixes.iter().any(|it| it.contains(&first) && it.contains(&last));
        match (list_range(first, last).as_deref(), addresses.len()) {
            _ if is_covered => {}
            (None, 2) if is_network_range(last, first) => bail!(
                "this may be two addresses or a range; put each on its own line, or write \
                 {last}-{first}"
            ),
            (None, _) => {}
            (Some(&[prefix]), 2) => return Ok(Some(prefix)),
            (Some(&[prefix]), _) if prefix.prefix_len() + 2 >= prefix.max_prefix_len() => {}
            (Some(&[_]), _) | (_, 2) => bail!(
                "this may be two addresses or a range; put each on its own line, or write \
                 {first}-{last}"
            ),
            _ => {}
        }
    }
    Ok(None)
}

/// Returns whether the range from `first` to `last` consists of whole networks of at least four addresses.
fn is_network_range(first: IpAddr, last: IpAddr) -> bool {
    let is_network = |prefix: &IpNet| prefix.prefix_len() + 2 <= prefix.max_prefix_len();
    list_range(first, last).is_some_and(|prefixes| match prefixes[..] {
        [prefix] => is_network(&prefix),
        // Two unrelated addresses rarely bound whole /24s.
        _ => prefixes.iter().all(|it| it.prefix_len() + 8 <= it.max_prefix_len()),
    })
}

/// Returns whether `address` is the first or last of a /24, or the first of a /64. An IPv6 mask looks like a
/// multicast address, and is neither.
pub fn is_network_bound(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => matches!(address.octets()[3], 0 | 255),
        IpAddr::V6(address) => address.to_bits() as u64 == 0 && !address.is_multicast(),
    }
}

/// Returns whether the network of `address` and `mask` starts at that address.
pub fn is_network_start(address: &str, mask: &str) -> bool {
    let prefix = address.parse().ok().and_then(|address| create_prefix(address, mask));
    prefix.is_some_and(|prefix| prefix.addr() == prefix.network())
}

/// Returns the network that starts at `address`, and has `number` as its length or its size.
fn find_network(address: IpAddr, number: u64) -> Option<IpNet> {
    let length = match address {
        IpAddr::V4(_) if number > 32 && number.is_power_of_two() => {
            32_u8.checked_sub(number.ilog2() as u8)?
        }
        _ => number.try_into().ok()?,
    };
    let network = IpNet::new(address, length).ok()?;
    (length >= MIN_MASK_LENGTH && network.network() == address).then_some(network)
}

/// U+FFFD stands for a byte of a Windows encoding, such as its no-break space.
fn is_separator(character: char) -> bool {
    character.is_whitespace() || ",;|\"'()[]=\u{feff}\u{200b}\u{fffd}".contains(character)
}

/// Makes one word of `first - last`, and leaves a dash before a description alone. A number that
/// ends its cell may be the last octet of a range, so it is joined too, and then refused. So are two prefixes.
fn join_ranges(line: &str) -> String {
    let line = line.replace(['\u{2013}', '\u{2014}'], "-");
    let is_address = |word: Option<&str>| word.is_some_and(|word| word.parse::<IpAddr>().is_ok());
    let is_prefix = |word: Option<&str>| word.is_some_and(|word| word.parse::<IpNet>().is_ok());
    let mut parts = line.split('-');
    let mut previous = parts.next().unwrap_or_default();
    parts.fold(previous.to_owned(), |mut joined, part| {
        let before = previous.trim_end().rsplit(is_separator).next();
        let after = part.trim_start().split(is_separator).next();
        let cell = part.split([',', ';', '|', '\t', '"']).next().unwrap_or_default();
        let is_range = is_address(before)
            && (is_address(after) || cell.trim().parse::<u8>().is_ok())
            || is_prefix(before) && is_prefix(after);
        previous = part;
        if is_range {
            joined.truncate(joined.trim_end().len());
        }
        joined + "-" + if is_range { part.trim_start() } else { part }
    })
}

/// Parses a prefix with a length or a mask, or a range.
fn parse_prefixes(word: &str) -> Option<Vec<IpNet>> {
    if let Some((first, last)) = word.split_once('-') {
        let (first, last) = (first.parse().ok()?, last.parse().ok()?);
        return list_range(first, last).filter(|_| !is_mask(last));
    }
    let (address, suffix) = word.split_once('/')?;
    Some(vec![create_prefix(address.parse().ok()?, suffix)?])
}

/// `suffix` is a length, a netmask or a wildcard mask.
fn create_prefix(address: IpAddr, suffix: &str) -> Option<IpNet> {
    let length = match suffix.parse() {
        Ok(length) => length,
        Err(_) => get_mask_length(suffix.parse().ok()?).filter(|_| address.is_ipv4())?,
    };
    IpNet::new(address, length).ok()
}

fn get_mask_length(mask: IpAddr) -> Option<u8> {
    let IpAddr::V4(mask) = mask else { return None };
    let mut lengths =
        [mask, !mask].into_iter().filter_map(|it| ipnet::ipv4_mask_to_prefix(it).ok());
    lengths.find(|&length| length >= MIN_MASK_LENGTH)
}

/// No host has an address whose first octet is 0 or 255.
fn has_mask_start(address: IpAddr) -> bool {
    matches!(address, IpAddr::V4(address) if matches!(address.octets()[0], 0 | 255))
}

/// Returns whether `address` is a netmask or a wildcard mask of more than one host.
pub fn is_mask(address: IpAddr) -> bool {
    get_mask_length(address).is_some_and(|length| length < 32)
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
    let has_length = word.rsplit_once('/').is_some_and(|(start, length)| {
        length.parse::<u8>().is_ok() && !start.contains('/') && contains_address(start)
    });
    has_length
        || word.starts_with(|first: char| first.is_ascii_digit())
            && (count_in_start('.', 10).max(count_in_start(':', 16)) >= min_count
                || word.contains("::"))
}

/// Returns whether `text` has an address, also a mistyped one or one inside a word.
pub fn contains_address(text: &str) -> bool {
    let has_ipv4 = (text.split(|it: char| !it.is_ascii_digit() && it != '.'))
        .any(|run| run.split('.').filter(|octet| !octet.is_empty()).count() >= 4);
    let is_ipv6 = |run: &str| {
        (run.contains("::") || run.matches(':').count() >= 7)
            && run.contains(|it: char| it.is_ascii_digit())
    };
    has_ipv4 || text.split(|it: char| !it.is_ascii_hexdigit() && it != ':').any(is_ipv6)
}

/// Returns whether the first word of `text` is an address without a port, a prefix or a range.
pub fn is_entry(text: &str) -> bool {
    let word = text.split(is_separator).find(|word| !word.is_empty()).unwrap_or_default();
    (word.parse::<IpAddr>().is_ok() || parse_prefixes(word).is_some())
        && text.parse::<SocketAddr>().is_err()
}

/// Returns whether `text` resembles an entry, and is no name, time, version, MAC address or socket.
pub fn is_mistyped_entry(text: &str) -> bool {
    let text = text.trim();
    let octets = Vec::from_iter(text.split('-').next().unwrap_or_default().split('.'));
    let has_octets = octets.len() == 4 && octets.iter().all(|octet| octet.len() <= 3);
    let has_octets_and_length = octets.len() == 4
        && octets[3].split_once('/').is_some_and(|(_, length)| length.parse::<u8>().is_ok());
    resembles_address(text, false)
        && (has_octets || text.contains('/') || text.contains("::"))
        && (has_octets_and_length
            || text.chars().all(|it| it.is_ascii_hexdigit() || !it.is_alphabetic()))
        && !(text.contains('.') && text.contains(':') && !text.contains("::"))
}
