//! The CSV output of nfdump, with the column names before and since version 1.7.5.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::str::FromStr;

use super::scaling::{IntervalInference, ObservationPoint, undo_scaling};
use super::source::{Input, RecordSource};
use super::text::{LineReader, parse_address, parse_integer, parse_protocol, parse_time};
use crate::{Decoder, Direction, FlowRecord};

const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];
/// The number of lines, such as a title, that may precede the header.
const MAX_PREAMBLE_LINES: u32 = 32;
/// The number of rows from which sampling intervals are inferred together.
const BLOCK_ROW_COUNT: usize = 16_384;

#[derive(Clone, Copy, PartialEq)]
enum Column {
    Start,
    End,
    Received,
    Duration,
    SourceAddress,
    DestinationAddress,
    SourcePort,
    DestinationPort,
    Protocol,
    Flags,
    Packets,
    Bytes,
    ReversePackets,
    ReverseBytes,
    InputInterface,
    OutputInterface,
    Direction,
    Exporter,
}

/// Indexed by `Column`.
const COLUMN_NAMES: [(Column, &[&str]); 18] = [
    (Column::Start, &["ts", "firstSeen"]),
    (Column::End, &["te", "lastSeen"]),
    (Column::Received, &["tr", "received"]),
    (Column::Duration, &["td", "duration"]),
    (Column::SourceAddress, &["sa", "srcAddr"]),
    (Column::DestinationAddress, &["da", "dstAddr"]),
    (Column::SourcePort, &["sp", "srcPort"]),
    (Column::DestinationPort, &["dp", "dstPort"]),
    (Column::Protocol, &["pr", "proto"]),
    (Column::Flags, &["flg", "flags"]),
    (Column::Packets, &["ipkt", "packets", "inPackets"]),
    (Column::Bytes, &["ibyt", "bytes", "inBytes"]),
    (Column::ReversePackets, &["opkt", "outPackets"]),
    (Column::ReverseBytes, &["obyt", "outBytes"]),
    (Column::InputInterface, &["in", "input"]),
    (Column::OutputInterface, &["out", "output"]),
    (Column::Direction, &["dir", "direction"]),
    (Column::Exporter, &["ra", "routerIP"]),
];

struct Header {
    delimiter: char,
    /// The use of each cell of a row.
    columns: Vec<Option<Column>>,
}

/// Splits a line at delimiters outside quotes, and trims the cells.
fn split_cells(line: &str, delimiter: char) -> impl Iterator<Item = &str> {
    let mut is_quoted = false;
    let cells = line.split(move |character| {
        is_quoted ^= character == '"';
        character == delimiter && !is_quoted
    });
    cells.map(|cell| cell.trim_matches(|edge: char| edge == '"' || edge.is_whitespace()))
}

impl Header {
    /// Returns `None` unless `line` names a source and a destination address column.
    fn parse_header(line: &str) -> Option<Self> {
        let find_column = |cell: &str| {
            let is_named = |name: &&str| name.eq_ignore_ascii_case(cell);
            COLUMN_NAMES.iter().find(|(_, names)| names.iter().any(is_named)).map(|entry| entry.0)
        };
        let headers = DELIMITERS.map(|delimiter| Self {
            delimiter,
            columns: split_cells(line, delimiter).map(find_column).collect(),
        });
        let mut header = headers.into_iter().find(|header| {
            header.has_column(Column::SourceAddress)
                && header.has_column(Column::DestinationAddress)
        })?;
        // An appended column, such as a computed "Bytes", does not replace the one of nfdump.
        let mut is_seen = [false; COLUMN_NAMES.len()];
        for column in &mut header.columns {
            column.take_if(|column| std::mem::replace(&mut is_seen[*column as usize], true));
        }
        Some(header)
    }

    fn has_column(&self, column: Column) -> bool {
        self.columns.contains(&Some(column))
    }
}

struct ParsedRow {
    exporter: IpAddr,
    point: ObservationPoint,
    record: FlowRecord,
    /// The packets and bytes of a biflow's other direction.
    reverse_counters: (Option<u64>, Option<u64>),
    output_interface: Option<u32>,
    received_unix_millis: Option<u64>,
}

impl ParsedRow {
    /// Returns the row of a biflow's other direction, if that has traffic.
    fn split_biflow(&mut self) -> Option<Self> {
        let (forward, (packets, bytes)) = (&mut self.record, self.reverse_counters);
        // nfdump prints a flow's counters after the router in the same columns.
        if packets.max(bytes) <= Some(0) || (packets, bytes) == (forward.packets, forward.bytes) {
            return None;
        }
        if forward.is_empty() && self.point.is_egress {
            (forward.packets, forward.bytes) = (packets, bytes);
            return None;
        }
        let mut record = forward.create_reply(packets, bytes);
        if forward.is_empty() {
            (record.tcp_flags, record.icmp_type) = (forward.tcp_flags, forward.get_icmp_type());
        }
        record.input_interface =
            self.output_interface.filter(|&index| index != 0).or(forward.input_interface);
        Some(Self { point: ObservationPoint { is_reverse: true, ..self.point }, record, ..*self })
    }

    /// Returns whether the row describes one moment and has no counters, as a firewall's event does.
    fn is_event(&self) -> bool {
        let (packets, bytes) = self.reverse_counters;
        self.record.is_empty()
            && packets.max(bytes) <= Some(0)
            && self.record.duration_millis <= Some(0)
    }
}

/// The cells of one row, indexed by `Column`. An absent cell is empty.
struct Row<'a>([&'a str; COLUMN_NAMES.len()]);

impl<'a> Row<'a> {
    /// Returns `None` for a row without values in the columns that are read.
    fn split_row(line: &'a str, header: &Header) -> Result<Option<Self>, String> {
        let mut row = Self(Default::default());
        let (mut cell_count, mut used_cell_count) = (0, 0);
        for cell in split_cells(line, header.delimiter) {
            if let Some(Some(column)) = header.columns.get(cell_count) {
                row.0[*column as usize] = cell;
            }
            cell_count += 1;
            if !cell.is_empty() {
                used_cell_count = cell_count;
            }
        }
        let expected = header.columns.len();
        let required = header.columns.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        if used_cell_count > expected || (used_cell_count > 0 && cell_count < required) {
            return Err(format!("the row has {cell_count} columns, and the header {expected}"));
        }
        Ok(row.0.iter().any(|cell| !cell.is_empty()).then_some(row))
    }

    fn parse_cell<T>(
        &self,
        column: Column,
        expected: &str,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> Result<Option<T>, String> {
        let (cell, name) = (self.0[column as usize], COLUMN_NAMES[column as usize].1[0]);
        if cell.is_empty() {
            return Ok(None);
        }
        parse(cell).map(Some).ok_or_else(|| format!("column {name}: {cell:?} is not {expected}"))
    }

    fn parse_integer<T: FromStr>(&self, column: Column) -> Result<Option<T>, String> {
        self.parse_cell(column, "an integer in range, without separators", parse_integer)
    }

    fn parse_address(&self, column: Column) -> Result<Option<IpAddr>, String> {
        self.parse_cell(column, "an IP address", parse_address)
    }

    fn parse_time(&self, column: Column) -> Result<Option<u64>, String> {
        self.parse_cell(column, "a time with seconds, such as 2027-01-31 23:59:59", parse_time)
    }

    fn parse_cells(&self) -> Result<ParsedRow, String> {
        let exporter = self.parse_address(Column::Exporter)?;
        let mut record = self.convert_to_record()?;
        let output_interface = self.parse_integer(Column::OutputInterface)?;
        if let Some(index) = output_interface {
            record.verify_direction(index);
        }
        let is_egress = record.direction == Some(Direction::Egress);
        let point = ObservationPoint {
            interface: if is_egress { output_interface } else { record.input_interface },
            is_egress,
            is_reverse: false,
            is_ipv6: record.dst_addr.is_ipv6(),
        };
        let reverse_counters = (
            self.parse_integer(Column::ReversePackets)?,
            self.parse_integer(Column::ReverseBytes)?,
        );
        let exporter = exporter.unwrap_or(Ipv4Addr::UNSPECIFIED.into());
        // Only an inference uses this time, so an unreadable one is no error.
        let received_unix_millis = parse_time(self.0[Column::Received as usize]);
        Ok(ParsedRow {
            exporter,
            point,
            record,
            reverse_counters,
            output_interface,
            received_unix_millis,
        })
    }

    fn convert_to_record(&self) -> Result<FlowRecord, String> {
        let (start, end) = (self.parse_time(Column::Start)?, self.parse_time(Column::End)?);
        let duration = self.parse_cell(Column::Duration, "a number of seconds", parse_duration)?;
        let duration = duration.or_else(|| end?.checked_sub(start?)?.try_into().ok());
        let end = end.or_else(|| start?.checked_add(duration.unwrap_or(0).into()));
        // nfdump prints 1970 for an export whose times it cannot read.
        let received = if end == Some(0) { self.parse_time(Column::Received)? } else { None };
        let mut record = FlowRecord {
            src_addr: self.parse_address(Column::SourceAddress)?.ok_or("column sa is empty")?,
            dst_addr: self
                .parse_address(Column::DestinationAddress)?
                .ok_or("column da is empty")?,
            protocol: parse_protocol(self.0[Column::Protocol as usize])?,
            src_port: self.parse_integer(Column::SourcePort)?,
            tcp_flags: self.parse_cell(Column::Flags, "TCP flags such as ...AP.S.", parse_flags)?,
            packets: self.parse_integer(Column::Packets)?,
            bytes: self.parse_integer(Column::Bytes)?,
            duration_millis: duration.filter(|_| received.is_none()),
            end_unix_millis: received.or(end).ok_or("the row has no te or ts time")?,
            lacks_times: received.is_some(),
            input_interface: self.parse_integer(Column::InputInterface)?,
            direction: match self.0[Column::Direction as usize] {
                "0" | "I" => Some(Direction::Ingress),
                "1" | "E" => Some(Direction::Egress),
                _ => None,
            },
            ..FlowRecord::EMPTY
        };
        record.dst_port = if record.is_icmp() {
            self.parse_cell(Column::DestinationPort, "an ICMP type.code", parse_icmp_port)?
        } else {
            self.parse_integer(Column::DestinationPort)?
        };
        Ok(record)
    }
}

/// Parses seconds, with a decimal point or comma, to milliseconds.
fn parse_duration(text: &str) -> Option<u32> {
    let seconds: f64 = text.replace(',', ".").parse().ok()?;
    (seconds >= 0.0).then_some((seconds * 1000.0).round() as u32)
}

fn parse_flags(text: &str) -> Option<u8> {
    if let Some(digits) = text.strip_prefix("0x") {
        return u8::from_str_radix(digits, 16).ok();
    }
    parse_integer(text).or_else(|| {
        text.chars().filter(|&letter| letter != '.').try_fold(0, |flags, letter| {
            Some(flags | 1 << "FSRPAUEC".find(letter.to_ascii_uppercase())?)
        })
    })
}

/// Parses `type * 256 + code`, or `type.code`.
fn parse_icmp_port(text: &str) -> Option<u16> {
    let parse_pair = |(icmp_type, code): (&str, &str)| {
        Some(u16::from_be_bytes([icmp_type.parse().ok()?, code.parse().ok()?]))
    };
    text.split_once(['.', ',']).and_then(parse_pair).or_else(|| parse_integer(text))
}

enum Section {
    Preamble {
        line_count: u32,
    },
    Records(Header),
    /// The totals that nfdump appends. Another header may follow, in concatenated files.
    Summary {
        line_count: u32,
    },
}

pub(super) struct NfdumpSource {
    lines: LineReader,
    section: Section,
    inference: IntervalInference,
}

impl NfdumpSource {
    pub fn new(input: Input) -> Self {
        let section = Section::Preamble { line_count: 0 };
        Self { lines: LineReader::new(input), section, inference: IntervalInference::new() }
    }

    /// Fills `rows` with a block. Returns `false` at the end of the input.
    fn read_rows(&mut self, rows: &mut Vec<ParsedRow>) -> Result<bool, String> {
        while rows.len() < BLOCK_ROW_COUNT {
            let parse_row = |line: &str| self.section.parse_line(line).map(|row| rows.extend(row));
            if !self.lines.parse_line(parse_row)? {
                return match self.section {
                    Section::Preamble { line_count: 1.. } => Err(MISSING_HEADER.into()),
                    _ => Ok(false),
                };
            }
        }
        Ok(true)
    }
}

const MISSING_HEADER: &str =
    "no header with the columns sa and da (or srcAddr and dstAddr); use `nfdump -o csv` without -q";

impl Section {
    /// Returns `None` unless `line` is a data row.
    fn parse_line(&mut self, line: &str) -> Result<Option<ParsedRow>, String> {
        let error = match self {
            Self::Records(header) => {
                let parsed = Row::split_row(line, header)
                    .and_then(|row| row.map(|row| row.parse_cells()).transpose());
                match parsed {
                    Ok(parsed) => return Ok(parsed),
                    Err(error) => Some(error),
                }
            }
            _ if line.chars().all(|character| !character.is_alphanumeric()) => return Ok(None),
            Self::Preamble { line_count } => {
                *line_count += 1;
                (*line_count > MAX_PREAMBLE_LINES).then(|| MISSING_HEADER.into())
            }
            Self::Summary { line_count } => {
                *line_count += 1;
                (*line_count > 2).then(|| "a row follows the summary without a header".into())
            }
        };
        let has_cell = |expected: &str| {
            let Self::Records(header) = &*self else { return false };
            split_cells(line, header.delimiter).any(|cell| cell.eq_ignore_ascii_case(expected))
        };
        if let Some(header) = Header::parse_header(line) {
            if !header.has_column(Column::Protocol) {
                return Err("the header has no pr or proto column".into());
            }
            *self = Self::Records(header);
        } else if has_cell("Summary") {
            *self = Self::Summary { line_count: 0 };
        } else if let Some(error) = error.filter(|_| !line.contains("No matching flows")) {
            return Err(error);
        }
        Ok(None)
    }
}

impl RecordSource for NfdumpSource {
    fn read_unit(
        &mut self,
        decoder: &mut Decoder,
        records: &mut Vec<FlowRecord>,
    ) -> Result<bool, String> {
        let mut rows = Vec::new();
        let result = self.read_rows(&mut rows);
        let allows_inference = decoder.allows_inference();
        if allows_inference {
            let split_row = |mut row: ParsedRow| {
                let reverse = row.split_biflow();
                std::iter::once(row).chain(reverse)
            };
            rows = rows.into_iter().flat_map(split_row).collect();
        }
        let mut exporters = BTreeMap::<IpAddr, Vec<_>>::new();
        for ParsedRow { exporter, point, record, .. } in &mut rows {
            exporters.entry(*exporter).or_default().push((*point, record));
        }
        for (exporter, mut rows) in exporters {
            if let Some((configured, counters)) = decoder.find_override_and_counters(exporter) {
                counters.records_with_uncertain_interval +=
                    self.inference.infer_intervals(exporter, configured, &mut rows)?;
            }
        }
        for mut row in rows {
            // The settings may replace the interval by which nfdump has multiplied the counters.
            let (is_inferred, first_index) =
                (row.record.sampling_interval.is_some(), records.len());
            undo_scaling(&mut row.record);
            if allows_inference && row.is_event() {
                row.record.packets = Some(1);
            }
            decoder.admit_record(
                row.exporter,
                false,
                row.received_unix_millis,
                Ok(row.record),
                records,
            );
            if !is_inferred {
                records[first_index..].iter_mut().for_each(undo_scaling);
            }
        }
        result
    }
}
