//! The totals of single results. They stand in for results that a damaged ledger has lost before
//! their hour was stored. Those of an hour that lacks earlier results stay, so that a backup can add
//! them to the other part of that hour.
//!
//! A row never changes, so one that release 0.4.0 has left behind is still true.

use std::ops::Range;

use anyhow::{Context, Result};
use redb::{ReadableTable, Table, Value};
use sodalis_protocol::Epoch;

use super::blocks::Row;
use super::{Subject, Totals};
use crate::salvage::Gap;
use crate::tables::{SequenceKey, decode_rows, encode_rows};

/// In [`crate::tables::SEQUENCES`], with the epoch as the chunk's index. It is the last name there.
const SEQUENCE_NAME: &str = "totals by epoch";

pub(super) type SequenceTable<'a> = Table<'a, SequenceKey, &'static [u8]>;

/// The epoch, its hour, and for each subject the distance from the previous one, its sources and its rate.
type StoredTotals = (Epoch, u32, Vec<[u64; 3]>);

pub(super) struct EpochTotals {
    pub epoch: Epoch,
    /// The hours since 1970.
    pub hour: u32,
    /// In order of subject, from [`Subject::ALL_SOURCES`] on.
    pub rows: Vec<Row>,
}

pub(super) struct EncodedTotals(Epoch, Vec<u8>);

impl EpochTotals {
    pub fn has_sources(&self) -> bool {
        self.rows.first().is_some_and(|(_, totals)| totals.releases > 0)
    }

    pub fn encode_row(&self) -> Result<EncodedTotals> {
        let mut previous = Subject(0);
        let rows = Vec::from_iter(self.rows.iter().map(|&(subject, totals)| {
            let distance = subject.0 - std::mem::replace(&mut previous, subject).0;
            [distance, totals.releases, totals.peak_packets_per_second]
        }));
        Ok(EncodedTotals(self.epoch, encode_rows(&[(self.epoch, self.hour, rows)])?))
    }

    fn decode_row(bytes: &[u8]) -> Result<Self> {
        let (epoch, hour, rows): StoredTotals =
            decode_rows(bytes)?.pop().context("the totals of an epoch are empty")?;
        let mut subject = Subject(0);
        let rows = rows.into_iter().map(|[distance, source_count, packets_per_second]| {
            subject.0 += distance;
            (subject, Totals::from_result(source_count, packets_per_second))
        });
        Ok(Self { epoch, hour, rows: rows.collect() })
    }
}

impl EncodedTotals {
    pub fn write_row(&self, table: &mut SequenceTable) -> Result<()> {
        Ok(table.insert(get_key(self.0), &*self.1).map(drop)?)
    }
}

fn get_key(epoch: Epoch) -> SequenceKey {
    (SEQUENCE_NAME, epoch.0.try_into().unwrap_or(u32::MAX))
}

fn get_keys(epochs: Range<Epoch>) -> Range<SequenceKey> {
    get_key(epochs.start)..get_key(epochs.end.max(epochs.start))
}

pub(super) fn read_epoch_totals(
    table: &impl ReadableTable<SequenceKey, &'static [u8]>,
    epochs: Range<Epoch>,
) -> Result<Vec<EpochTotals>> {
    table.range(get_keys(epochs))?.map(|row| EpochTotals::decode_row(row?.1.value())).collect()
}

pub(super) fn has_epoch_totals(table: &SequenceTable, epochs: Range<Epoch>) -> Result<bool> {
    Ok(table.range(get_keys(epochs))?.next().is_some())
}

pub(super) fn remove_epoch_totals(table: &mut SequenceTable, epochs: Range<Epoch>) -> Result<()> {
    Ok(table.retain_in(get_keys(epochs), |_, _| false)?)
}

/// Returns whether a `gap` of the sequences can have cost only such totals.
pub(crate) fn is_among_epoch_totals([previous_key, _]: &Gap<Vec<u8>>) -> bool {
    previous_key.as_ref().is_some_and(|key| SequenceKey::from_bytes(key).0 == SEQUENCE_NAME)
}
