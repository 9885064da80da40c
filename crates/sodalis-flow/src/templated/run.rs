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

    #[inline(always)]
    pub fn get_record(&self, index: usize) -> Option<RecordView<'a>> {
        self.rows.clone().nth(index).map(|row| self.view_row(row))
    }

    /// `row` must have the locations of this run.
    #[inline(always)]
    pub fn view_row(&self, row: &'a [u8]) -> RecordView<'a> {
        RecordView { locations: self.locations, row }
    }

    /// Passes the integer `field` of each record to `store`, unless the field is absent.
    #[inline(always)]
    pub fn copy_integers(
        &self,
        field: Field,
        records: &mut [FlowRecord],
        store: impl FnMut(&mut FlowRecord, u64),
    ) {
        self.zip_integers(field, records.iter_mut(), store);
    }

    /// Passes each of `items` to `visit`, with the integer `field` of the record of the same index.
    #[inline(always)]
    pub fn zip_integers<T>(
        &self,
        field: Field,
        items: impl Iterator<Item = T>,
        mut visit: impl FnMut(T, u64),
    ) {
        match self.locations[field as usize].length {
            0 => {}
            1 => self.zip_integers_of_length::<1, T>(field, items, visit),
            2 => self.zip_integers_of_length::<2, T>(field, items, visit),
            4 => self.zip_integers_of_length::<4, T>(field, items, visit),
            8 => self.zip_integers_of_length::<8, T>(field, items, visit),
            _ => {
                for (view, item) in self.list_records().zip(items) {
                    visit(item, view.get_integer(field).unwrap_or(0));
                }
            }
        }
    }

    #[inline(always)]
    fn zip_integers_of_length<const N: usize, T>(
        &self,
        field: Field,
        items: impl Iterator<Item = T>,
        mut visit: impl FnMut(T, u64),
    ) {
        let Some(values) = self.list_values::<N>(field) else { return };
        for (value, item) in values.zip(items) {
            visit(item, convert_integer(&value));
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
    pub row: &'a [u8],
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
