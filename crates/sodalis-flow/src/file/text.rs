//! Lines and values that the text formats share.

use std::io::{BufRead, Read};
use std::net::IpAddr;
use std::str::FromStr;

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::Offset;

use super::Input;

const MAX_LINE_LENGTH: u64 = 1 << 20;

pub(super) struct LineReader {
    input: Input,
    line: String,
    line_number: u64,
}

impl LineReader {
    pub fn new(input: Input) -> Self {
        Self { input, line: String::new(), line_number: 0 }
    }

    /// Passes the next line to `parse`, and prefixes an error with the line number. Returns
    /// `false` at the end of the input.
    pub fn parse_line(
        &mut self,
        mut parse: impl FnMut(&str) -> Result<(), String>,
    ) -> Result<bool, String> {
        self.line.clear();
        let result = self.input.by_ref().take(MAX_LINE_LENGTH).read_line(&mut self.line);
        let locate = |line_number, cause| format!("line {line_number}: {cause}");
        match result.map_err(|error| locate(self.line_number + 1, error.to_string()))? as u64 {
            0 => return Ok(false),
            MAX_LINE_LENGTH => {
                return Err(locate(self.line_number + 1, "longer than 1 MiB".into()));
            }
            _ => {}
        }
        // Some spreadsheets end lines with a carriage return alone.
        let text = self.line.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
        for line in text.split('\r') {
            self.line_number += 1;
            parse(line).map_err(|cause| locate(self.line_number, cause))?;
        }
        Ok(true)
    }
}

/// Parses a protocol number or name. A well-formed name of a rare protocol, which detection would
/// ignore, gives `None`.
pub(super) fn parse_protocol(text: &str) -> Result<Option<u8>, String> {
    const NAMES: [(&str, u8); 20] = [
        ("tcp", 6),
        ("udp", 17),
        ("icmp", 1),
        ("icmp6", 58),
        ("icmpv6", 58),
        ("ipv6-icmp", 58),
        ("hopopt", 0),
        ("igmp", 2),
        ("ipip", 4),
        ("ipv4", 4),
        ("ipv6", 41),
        ("rsvp", 46),
        ("gre", 47),
        ("esp", 50),
        ("ah", 51),
        ("ospf", 89),
        ("ospfigp", 89),
        ("pim", 103),
        ("vrrp", 112),
        ("sctp", 132),
    ];
    let entry = NAMES.iter().find(|(name, _)| name.eq_ignore_ascii_case(text));
    let number = entry.map(|(_, number)| *number).or_else(|| parse_integer(text));
    let is_name = text.bytes().all(|byte| byte.is_ascii_graphic() || byte == b' ')
        && text.contains(|character: char| character.is_ascii_alphabetic())
        && text.ends_with(|last: char| last.is_ascii_alphanumeric() || last == '+');
    match number {
        None if !is_name => Err(format!("protocol {text:?} is not a name or a number to 255")),
        _ => Ok(number),
    }
}

/// Reads an IPv4-mapped IPv6 address, as databases store them, as IPv4.
pub(super) fn parse_address(text: &str) -> Option<IpAddr> {
    text.parse::<IpAddr>().ok().map(|address| address.to_canonical())
}

/// Accepts the suffix `.0`, with which data frame libraries write whole numbers.
pub(super) fn parse_integer<T: FromStr>(text: &str) -> Option<T> {
    text.strip_suffix(".0").unwrap_or(text).parse().ok()
}

/// Parses a year-first date and time, in UTC unless it has an offset, or Unix seconds. Returns
/// Unix milliseconds.
pub(super) fn parse_time(text: &str) -> Option<u64> {
    // Smaller numbers are spreadsheet day serials or uptimes, and larger ones are not seconds.
    const UNIX_SECONDS: std::ops::Range<f64> = 1e8..1e10;
    if let Ok(seconds) = text.parse::<f64>() {
        return UNIX_SECONDS.contains(&seconds).then_some((seconds * 1000.0).round() as u64);
    }
    // Without seconds, a minute's records would fall into one epoch and look like a flood.
    let has_seconds = text.split_once(':').is_some_and(|(_, rest)| rest.get(2..3) == Some(":"));
    let text = text.replace('/', "-");
    let timestamp = text.parse::<Timestamp>().ok();
    let timestamp =
        timestamp.or_else(|| Offset::UTC.to_timestamp(text.parse::<DateTime>().ok()?).ok());
    timestamp.filter(|_| has_seconds)?.as_millisecond().try_into().ok()
}
