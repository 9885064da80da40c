//! Lines and values that the text formats share.

use std::io::{BufRead, BufReader, Read};
use std::net::IpAddr;
use std::str::FromStr;

use encoding_rs_io::DecodeReaderBytes;
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::Offset;

use super::source::Input;

const MAX_LINE_LENGTH: u64 = 1 << 20;

pub(super) struct LineReader {
    /// Converts UTF-16 with a byte-order mark.
    input: BufReader<DecodeReaderBytes<Input, Vec<u8>>>,
    line: Vec<u8>,
    line_number: u64,
}

impl LineReader {
    pub fn new(input: Input) -> Self {
        Self {
            input: BufReader::new(DecodeReaderBytes::new(input)),
            line: Vec::new(),
            line_number: 0,
        }
    }

    /// Passes the next line to `parse`, and prefixes an error with the line number. Returns
    /// `false` at the end of the input.
    pub fn parse_line(
        &mut self,
        mut parse: impl FnMut(&str) -> Result<(), String>,
    ) -> Result<bool, String> {
        self.line.clear();
        let result = self.input.by_ref().take(MAX_LINE_LENGTH).read_until(b'\n', &mut self.line);
        let locate = |line_number, cause| format!("line {line_number}: {cause}");
        match result.map_err(|error| locate(self.line_number + 1, error.to_string()))? as u64 {
            0 => return Ok(false),
            MAX_LINE_LENGTH => {
                return Err(locate(self.line_number + 1, "longer than 1 MiB".into()));
            }
            _ => {}
        }
        // The values that are read are ASCII, so the encoding of other columns does not matter.
        let text = String::from_utf8_lossy(&self.line);
        // Some spreadsheets end lines with a carriage return alone.
        let text = text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
        for line in text.split('\r') {
            self.line_number += 1;
            parse(line).map_err(|cause| locate(self.line_number, cause))?;
        }
        Ok(true)
    }
}

/// Parses a protocol number or name. A well-formed name of a rare protocol, which detection would
/// ignore, or no name gives `None`.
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
        None if !is_name && !text.is_empty() => {
            Err(format!("protocol {text:?} is not a name or a number to 255"))
        }
        _ => Ok(number),
    }
}

/// Reads an IPv4-mapped IPv6 address, as databases store them, as IPv4.
pub(super) fn parse_address(text: &str) -> Option<IpAddr> {
    text.parse::<IpAddr>().ok().map(|address| address.to_canonical())
}

/// Also accepts `23.0` and `2.3E+01`, as data frame libraries and spreadsheets write whole numbers.
/// More decimals are refused, because `23.000` may have a thousands separator.
pub(super) fn parse_integer<T: FromStr>(text: &str) -> Option<T> {
    text.parse().ok().or_else(|| {
        let text = text.replace(',', ".");
        let is_unambiguous =
            text.contains(['e', 'E']) || text.ends_with(".0") || text.ends_with(".00");
        text.parse::<f64>().ok().filter(|_| is_unambiguous)?.to_string().parse().ok()
    })
}

/// Parses a date and time without an offset, unless the order of its day and month is ambiguous.
fn parse_civil_time(text: &str) -> Option<DateTime> {
    const DATE_FORMATS: [&str; 6] =
        ["%Y-%m-%d", "%d.%m.%Y", "%d-%m-%Y", "%m-%d-%Y", "%d %b %Y", "%d-%b-%Y"];
    text.parse().ok().or_else(|| {
        let parse = |format| DateTime::strptime(format!("{format} %H:%M:%S%.f"), text).ok();
        let mut times =
            DATE_FORMATS.into_iter().filter_map(parse).filter(|time| time.year() >= 1970);
        times.next().filter(|first| times.all(|time| time == *first))
    })
}

/// Parses a date and time, in UTC unless it has an offset, or Unix seconds. Returns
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
    let timestamp = timestamp.or_else(|| Offset::UTC.to_timestamp(parse_civil_time(&text)?).ok());
    timestamp.filter(|_| has_seconds)?.as_millisecond().try_into().ok()
}
