//! The stored totals. A period's rows are in blocks, so that a series reads one block for each period.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use redb::{ReadableTable, Table};
use serde::{Deserialize, Serialize};
use zstd::bulk::Decompressor;

use super::{Subject, Totals};
use crate::merge_sorted;
use crate::tables::{TrendKey, compress_bytes};

const MAX_BLOCK_LENGTH: usize = 256;
const COLUMN_COUNT: usize = 5;
/// postcard needs up to 10 bytes for a number, and for the length of a column.
const MAX_BLOCK_BYTES: usize = 10 * COLUMN_COUNT * (MAX_BLOCK_LENGTH + 1);

pub(super) type Row = (Subject, Totals);
/// A step, and how many of them precede the period since 1970.
pub(super) type Period = (Step, u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Hour = 1,
    Day = 24,
}

impl Step {
    pub(super) fn get_hour_count(self) -> u32 {
        self as u32
    }
}

fn get_key((step, index): Period, subject: Subject) -> TrendKey {
    (step as u8, index, subject.0)
}

/// Reuses its buffers, which cost more to create than a block costs to decode.
pub(super) struct BlockReader {
    decompressor: Decompressor<'static>,
    bytes: Vec<u8>,
}

impl BlockReader {
    pub fn new() -> Result<Self> {
        Ok(Self { decompressor: Decompressor::new()?, bytes: Vec::with_capacity(MAX_BLOCK_BYTES) })
    }

    /// Passes the rows of `subjects` in `period` to `visit`, in order.
    pub fn visit_rows(
        &mut self,
        table: &impl ReadableTable<TrendKey, &'static [u8]>,
        period: Period,
        subjects: &RangeInclusive<Subject>,
        mut visit: impl FnMut(Row),
    ) -> Result<()> {
        let keys = get_key(period, *subjects.start())..=get_key(period, Subject(u64::MAX));
        for block in table.range(keys)? {
            self.decompressor.decompress_to_buffer(block?.1.value(), &mut self.bytes)?;
            let columns: [Vec<u64>; COLUMN_COUNT] = postcard::from_bytes(&self.bytes)?;
            let row_count = columns[0].len();
            ensure!(columns.iter().all(|it| it.len() == row_count), "a block of trends is damaged");
            let mut subject = Subject(0);
            for index in 0..row_count {
                let [distance, epochs, releases, peak_sources, peak_packets_per_second] =
                    columns.each_ref().map(|column| column[index]);
                subject.0 += distance;
                if subjects.contains(&subject) {
                    visit((
                        subject,
                        Totals { epochs, releases, peak_sources, peak_packets_per_second },
                    ));
                }
                if subject >= *subjects.end() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

/// Adds `additions`, which are in order, to the stored rows of `period`.
pub(super) fn add_rows(
    table: &mut Table<TrendKey, &'static [u8]>,
    period: Period,
    additions: &[Row],
) -> Result<()> {
    let (mut rows, [first, last]) = (Vec::new(), [0, u64::MAX].map(Subject));
    BlockReader::new()?.visit_rows(table, period, &(first..=last), |row| rows.push(row))?;
    merge_sorted(&mut rows, additions.iter().copied(), Totals::add_totals);
    table.retain_in(get_key(period, first)..=get_key(period, last), |_, _| false)?;
    let dimensions = rows.chunk_by(|one, other| one.0.get_dimension() == other.0.get_dimension());
    for block in dimensions.flat_map(|rows| rows.chunks(MAX_BLOCK_LENGTH)) {
        let (mut columns, mut previous) = (<[Vec<u64>; COLUMN_COUNT]>::default(), first);
        for &(subject, totals) in block {
            let Totals { epochs, releases, peak_sources, peak_packets_per_second } = totals;
            let distance = subject.0 - std::mem::replace(&mut previous, subject).0;
            let values = [distance, epochs, releases, peak_sources, peak_packets_per_second];
            columns.iter_mut().zip(values).for_each(|(column, value)| column.push(value));
        }
        table.insert(
            get_key(period, previous),
            &*compress_bytes(&postcard::to_stdvec(&columns)?)?,
        )?;
    }
    Ok(())
}

pub(super) fn remove_periods_before(
    table: &mut Table<TrendKey, &'static [u8]>,
    (step, index): Period,
) -> Result<()> {
    let keys = get_key((step, 0), Subject(0))..get_key((step, index), Subject(0));
    Ok(table.retain_in(keys, |_, _| false)?)
}
