//! Access to the fields of data records, by their compiled locations.

use std::slice::ChunksExact;

use super::element::{FIELD_COUNT, Field};
use crate::FlowRecord;

/// Where a field is in a record. An absent field has length 0.
#[derive(Clone, Copy, Default)]
pub(super) struct Location {
    pub offset: u32,
    pub length: u32,
}

pub(super) type Locations = [Location; FIELD_COUNT];

/// Consecutive records whose fields have the same locations: a whole data set, or one record if
/// the template has variable-length fields.
pub(super) struct RecordRun<'a> {
    pub locations: &'a Locations,
    pub rows: ChunksExact<'a, u8>,
}

impl<'a> RecordRun<'a> {
    pub fn has_field(&self, field: Field) -> bool {
        self.locations[field as usize].length > 0
    }

    pub fn get_offset(&self, field: Field) -> u32 {
        self.locations[field as usize].offset
    }

    #[inline(always)]
    pub fn list_records(&self) -> impl Iterator<Item = RecordView<'a>> + use<'a> {
        let locations = self.locations;
        self.rows.clone().map(move |row| RecordView { locations, row })
    }

    /// Returns the field of each record, if it has exactly `N` bytes. The constant length and the
    /// loop-invariant offset leave no bounds check in the caller's loop.
    #[inline(always)]
    pub fn list_values<const N: usize>(
        &self,
        field: Field,
    ) -> Option<impl Iterator<Item = [u8; N]> + use<'a, N>> {
        let Location { offset, length } = self.locations[field as usize];
        let read = move |row: &[u8]| {
            *row[offset as usize..].first_chunk().expect("a field lies within its record")
        };
        (length as usize == N).then(|| self.rows.clone().map(read))
    }

    /// Passes the integer `field` of each record to `store`, unless the field is absent.
    #[inline(always)]
    pub fn copy_integers(
        &self,
        field: Field,
        records: &mut [FlowRecord],
        mut store: impl FnMut(&mut FlowRecord, u64),
    ) {
        match self.locations[field as usize].length {
            0 => {}
            1 => self.copy_integers_of_length::<1>(field, records, store),
            2 => self.copy_integers_of_length::<2>(field, records, store),
            4 => self.copy_integers_of_length::<4>(field, records, store),
            8 => self.copy_integers_of_length::<8>(field, records, store),
            _ => {
                for (view, record) in self.list_records().zip(records) {
                    store(record, view.get_integer(field).unwrap_or(0));
                }
            }
        }
    }

    #[inline(always)]
    fn copy_integers_of_length<const N: usize>(
        &self,
        field: Field,
        records: &mut [FlowRecord],
        mut store: impl FnMut(&mut FlowRecord, u64),
    ) {
        let Some(values) = self.list_values::<N>(field) else { return };
        for (value, record) in values.zip(records) {
            store(record, convert_integer(&value));
        }
    }
}

/// Reads a big-endian integer of at most 8 bytes.
#[inline(always)]
pub(super) fn convert_integer(bytes: &[u8]) -> u64 {
    match *bytes {
        [a] => a.into(),
        [a, b] => u16::from_be_bytes([a, b]).into(),
        [a, b, c, d] => u32::from_be_bytes([a, b, c, d]).into(),
        [a, b, c, d, e, f, g, h] => u64::from_be_bytes([a, b, c, d, e, f, g, h]),
        _ => bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte)),
    }
}

/// One record of a run.
#[derive(Clone, Copy)]
pub(super) struct RecordView<'a> {
    locations: &'a Locations,
    row: &'a [u8],
}

impl<'a> RecordView<'a> {
    #[inline(always)]
    pub fn get_bytes(self, field: Field) -> Option<&'a [u8]> {
        let Location { offset, length } = self.locations[field as usize];
        (length > 0).then(|| &self.row[offset as usize..][..length as usize])
    }

    #[inline(always)]
    pub fn get_integer(self, field: Field) -> Option<u64> {
        self.get_bytes(field).map(convert_integer)
    }

    /// Reads a float64, which may be reduced to a float32 (RFC 7011 section 6.2).
    pub fn get_float(self, field: Field) -> Option<f64> {
        let bytes = self.get_bytes(field)?;
        let reduced = bytes.try_into().map(|bytes| f32::from_be_bytes(bytes).into());
        reduced.or_else(|_| bytes.try_into().map(f64::from_be_bytes)).ok()
    }
}
