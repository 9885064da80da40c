//! Omits the records that a [`RecordSelector`](crate::RecordSelector) rejects, before they are decoded.
//!
//! A record is omitted only if decoding would accept it unchanged, with the sampling interval of its
//! set's first record. All others are decoded, so no rule of decoding is repeated here.

use std::mem;
use std::net::IpAddr;
use std::num::NonZeroU32;

use super::data::{DIRECTIONS, SetContext};
use super::element::Field::{self, *};
use super::run::{Location, Locations, RecordRun, RecordView};
use crate::health::MAX_USUAL_INTERVAL;
use crate::selection::{KeyTests, RecordKey, RecordKeys, Selection, read_bytes};
use crate::{ExporterSettings, FlowRecord, OmittedRecords, protocol};

const CHUNK_ROW_COUNT: usize = u64::BITS as usize;
/// After a set of which most records were selected, this many datagrams are decoded whole.
const BYPASS_DATAGRAM_COUNT: u32 = 15;
/// The fields on which a record's sampling interval depends, unless options name interfaces.
const INTERVAL_FIELDS: [Field; 5] =
    [SamplingInterval, RandomInterval, SamplerId, MeteringProcessId, LineCardId];

/// Where the records of a template have what selection reads.
#[derive(Clone)]
pub(super) struct KeyLayout {
    offsets: [u16; 6],
    /// Of the destination port, if the records have one.
    port_offset: Option<u16>,
    is_ipv6: bool,
    has_interval_field: bool,
    /// Whether a counter has more bytes than its key.
    has_long_counter: bool,
}

impl KeyLayout {
    /// Returns `None` unless the records have one pair of addresses, and every field of a key.
    pub fn from_locations(locations: &Locations) -> Option<Self> {
        let has_field = |field: Field| locations[field as usize].length > 0;
        let is_ipv6 =
            match [SourceIpv4, DestinationIpv4, SourceIpv6, DestinationIpv6].map(has_field) {
                [true, true, false, false] => false,
                [false, false, true, true] => true,
                _ => return None,
            };
        // Decoding keeps the low bytes of a longer integer.
        let find_low_bytes = |field: Field, byte_count| {
            let Location { offset, length } = locations[field as usize];
            u16::try_from(offset + length.checked_sub(byte_count)?).ok()
        };
        let offsets = [
            find_low_bytes(Protocol, 1)?,
            find_low_bytes(TcpFlags, 1)?,
            find_low_bytes(SourcePort, 2)?,
            if is_ipv6 { find_low_bytes(SourceIpv6, 16)? } else { find_low_bytes(SourceIpv4, 4)? },
            find_low_bytes(Packets, 4)?,
            find_low_bytes(Bytes, 4)?,
        ];
        let port_offset = match has_field(DestinationPort) {
            true => Some(find_low_bytes(DestinationPort, 2)?),
            false => None,
        };
        let has_interval_field = INTERVAL_FIELDS.into_iter().any(has_field);
        let has_long_counter = [Packets, Bytes].iter().any(|&it| locations[it as usize].length > 4);
        Some(Self { offsets, port_offset, is_ipv6, has_interval_field, has_long_counter })
    }
}

impl SetContext<'_> {
    /// Adds rows of `body` to `selection.omitted`, and returns their number and the other rows, in
    /// the buffer `selection.state.rows`. Returns `None` if the set must be decoded whole.
    #[inline(always)]
    pub fn omit_records(&self, body: &[u8], selection: &mut Selection) -> Option<(u32, Vec<u8>)> {
        let layout = self.template.key_layout.as_ref()?;
        let first_row = body.get(..self.template.min_record_length)?;
        let interval = self.find_first_interval(first_row, layout)?;
        if interval > NonZeroU32::new(MAX_USUAL_INTERVAL) || self.has_flow_intervals() {
            return None;
        }
        let interval = selection.settings.correct_interval(interval);
        let (mut selected_rows, mut omitted_count) = (mem::take(&mut selection.state.rows), 0);
        selected_rows.clear();
        for rows in body.chunks(CHUNK_ROW_COUNT * first_row.len()) {
            let run = self.template.create_run(rows);
            let keys = RecordKeys { rows: run.rows.clone(), offsets: layout.offsets };
            let mut tests = selection.selector.select_records(&keys);
            tests.selected |= self.find_irregular_rows(&run, first_row, layout, selection.settings);
            omitted_count +=
                omit_rows(&run, tests, layout, interval, selection, &mut selected_rows);
        }
        if selected_rows.len() > body.len() / 2 {
            selection.state.bypass_count = BYPASS_DATAGRAM_COUNT;
        }
        Some((omitted_count, selected_rows))
    }

    /// Returns the exported interval of `row`, unless that depends on more than [`INTERVAL_FIELDS`].
    #[inline(always)]
    fn find_first_interval(&self, row: &[u8], layout: &KeyLayout) -> Option<Option<NonZeroU32>> {
        let mut options = self.options.iter().flatten();
        if !layout.has_interval_field
            && let Some(interval) = options.clone().next().and_then(|it| it.find_uniform_interval())
        {
            return Some(Some(interval));
        }
        if options.any(|options| options.has_interface_scopes()) {
            return None;
        }
        let mut records = [FlowRecord::EMPTY];
        self.read_intervals(&self.template.create_run(row), &mut records);
        Some(records[0].sampling_interval)
    }

    /// Returns the bits of the rows that may be later fragments, exceed a key, be filtered, or have another
    /// sampling interval than `first_row`.
    #[inline(always)]
    fn find_irregular_rows(
        &self,
        run: &RecordRun,
        first_row: &[u8],
        layout: &KeyLayout,
        settings: &ExporterSettings,
    ) -> u64 {
        let mut bits = test_field(run, FragmentOffset, |offset| offset & 0x1fff != 0);
        if layout.is_ipv6 {
            // The source may be an IPv4-mapped address.
            for (index, row) in run.rows.clone().enumerate() {
                bits |= u64::from(read_bytes(row, layout.offsets[3].into()) == [0; 4]) << index;
            }
        }
        if layout.has_long_counter {
            bits |= test_field(run, Packets, |count| count > u32::MAX.into())
                | test_field(run, Bytes, |count| count > u32::MAX.into());
        }
        if layout.has_interval_field {
            for field in INTERVAL_FIELDS {
                let first_value = run.view_row(first_row).get_integer(field);
                bits |= test_field(run, field, |value| Some(value) != first_value);
            }
        }
        if settings.filters_records() {
            if !settings.ignored_destinations.is_empty()
                || !run.has_field(InputInterface) && !settings.accepts_interface(None)
            {
                return u64::MAX;
            }
            bits |=
                test_field(run, InputInterface, |id| !settings.accepts_interface(Some(id as u32)));
            bits |= test_field(run, Direction, |value| {
                !settings.accepts_direction(DIRECTIONS.get(value as usize).copied())
            });
        }
        bits
    }
}

/// Returns the bits of the rows whose `field` is present and meets `predicate`.
#[inline(always)]
fn test_field(run: &RecordRun, field: Field, predicate: impl Fn(u64) -> bool) -> u64 {
    let mut bits = 0;
    run.zip_integers(field, 0.., |index, value| bits |= u64::from(predicate(value)) << index);
    bits
}

/// Appends the `selected` rows of `run` to `selected_rows`, and returns the number of the others.
#[inline(always)]
fn omit_rows(
    run: &RecordRun,
    KeyTests { selected, sums: [mut packets, mut bytes] }: KeyTests,
    layout: &KeyLayout,
    interval: Option<NonZeroU32>,
    Selection { omitted, .. }: &mut Selection,
    selected_rows: &mut Vec<u8>,
) -> u32 {
    let (mut bits, mut omitted_count) = (selected, run.rows.len() as u32);
    while let Some(view) = run.get_record(bits.trailing_zeros() as usize) {
        selected_rows.extend_from_slice(view.row);
        let key = RecordKey::read_row(view.row, &layout.offsets);
        (packets, bytes) = (packets - u64::from(key.packets), bytes - u64::from(key.bytes));
        (bits, omitted_count) = (bits & (bits - 1), omitted_count - 1);
    }
    let (totals, factor) = (&mut omitted.totals, u128::from(interval.map_or(1, u32::from)));
    totals.record_count += u64::from(omitted_count);
    totals.unknown_interval_count += u64::from(if interval.is_none() { omitted_count } else { 0 });
    totals.packets += u128::from(packets) * factor;
    totals.bytes += u128::from(bytes) * factor;

    let [protocol_offset, _, _, source_offset, _, bytes_offset] = layout.offsets.map(usize::from);
    let mut sampled = !selected
        & run.rows.clone().rfold(0, |bits, row| {
            let port = layout.port_offset.map_or([0; 2], |offset| read_bytes(row, offset.into()));
            let bytes = u32::from_be_bytes(read_bytes(row, bytes_offset));
            bits << 1 | u64::from(OmittedRecords::is_sampled(u16::from_be_bytes(port), bytes))
        });
    while let Some(RecordView { row, .. }) = run.get_record(sampled.trailing_zeros() as usize) {
        if row[protocol_offset] == protocol::TCP {
            omitted.tcp_sources.push(match layout.is_ipv6 {
                true => IpAddr::from(read_bytes::<16>(row, source_offset)),
                false => IpAddr::from(read_bytes::<4>(row, source_offset)),
            });
        }
        sampled &= sampled - 1;
    }
    omitted_count
}
