//! Carries the totals of an earlier snapshot into a later one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::Result;
use redb::{ReadTransaction, ReadableTable, Table, WriteTransaction};
use sodalis_protocol::Epoch;

use super::blocks::{BlockReader, Period, Row, add_rows};
use super::epoch_totals::read_epoch_totals;
use super::{Step, Subject, Totals, read_end_and_uncertainty, read_end_epoch};
use crate::merge_sorted;
use crate::tables::{AS_NAMES, METADATA, SEQUENCES, TREND_BLOCKS, TrendKey};

const ALL_SUBJECTS: RangeInclusive<Subject> = Subject(0)..=Subject(u64::MAX);

/// Takes from `earlier` each hour of which it covers more epochs, together with the single results
/// that follow it. Its totals must not end later than those of `transaction`, or a restored gateway
/// would add the epochs in between again.
pub(crate) fn merge_totals(
    earlier: &ReadTransaction,
    transaction: &WriteTransaction,
) -> Result<()> {
    let additions = merge_epoch_totals(earlier, transaction)?;
    let (earlier_blocks, mut reader) = (earlier.open_table(TREND_BLOCKS)?, BlockReader::new()?);
    let mut blocks = transaction.open_table(TREND_BLOCKS)?;
    let mut days = BTreeSet::from_iter(additions.keys().map(|hour| hour / 24));
    for block in earlier_blocks.range(..(Step::Day as u8, 0, 0))? {
        days.insert(block?.0.value().1 / 24);
    }
    for day in days {
        let (mut taken_additions, mut has_later_hour) = (Vec::new(), false);
        for hour in list_hours(day) {
            let rows = additions.get(&hour.1).map_or(&[][..], Vec::as_slice);
            let added_count = rows.first().map_or(0, |(_, totals)| totals.epochs);
            let earlier_count = count_epochs(&mut reader, &earlier_blocks, hour)? + added_count;
            let later_count = count_epochs(&mut reader, &blocks, hour)?;
            if earlier_count > later_count {
                copy_period(&earlier_blocks, &mut blocks, hour, [rows])?;
                taken_additions.push(rows);
            } else {
                has_later_hour |= later_count > 0;
            }
        }
        match (taken_additions.is_empty(), has_later_hour) {
            (true, _) => {}
            (false, true) => sum_hours(&mut reader, &mut blocks, day)?,
            (false, false) => {
                copy_period(&earlier_blocks, &mut blocks, (Step::Day, day), taken_additions)?;
            }
        }
    }
    let mut names = transaction.open_table(AS_NAMES)?;
    for row in earlier.open_table(AS_NAMES)?.iter()? {
        let (asn, name) = row?;
        if names.get(asn.value())?.is_none() {
            names.insert(asn.value(), name.value())?;
        }
    }
    Ok(())
}

/// Returns by hour the sums of the single results between the ends of both totals, as far as either
/// file has them. It copies those of `earlier` that follow both ends.
fn merge_epoch_totals(
    earlier: &ReadTransaction,
    transaction: &WriteTransaction,
) -> Result<BTreeMap<u32, Vec<Row>>> {
    let (start_epoch, is_uncertain) = read_end_and_uncertainty(earlier)?;
    let end_epoch = read_end_epoch(&transaction.open_table(METADATA)?)?;
    let mut table = transaction.open_table(SEQUENCES)?;
    let mut results = read_epoch_totals(&table, start_epoch..end_epoch)?;
    for totals in read_epoch_totals(&earlier.open_table(SEQUENCES)?, start_epoch..Epoch(u64::MAX))?
    {
        match totals.epoch < end_epoch {
            true => results.push(totals),
            false => totals.encode_row()?.write_row(&mut table)?,
        }
    }
    results.sort_by_key(|totals| totals.epoch);
    results.dedup_by_key(|totals| totals.epoch);
    let mut sums = BTreeMap::<_, Vec<_>>::new();
    for totals in results.into_iter().skip_while(|totals| is_uncertain && !totals.has_sources()) {
        merge_sorted(sums.entry(totals.hour).or_default(), totals.rows, Totals::add_totals);
    }
    Ok(sums)
}

/// Replaces the totals of `day` by the sums of its hours.
pub(super) fn sum_hours(
    reader: &mut BlockReader,
    blocks: &mut Table<TrendKey, &'static [u8]>,
    day: u32,
) -> Result<()> {
    blocks.retain_in(list_keys((Step::Day, day)), |_, _| false)?;
    list_hours(day).try_for_each(|hour| {
        let mut rows = Vec::new();
        reader.visit_rows(blocks, hour, &ALL_SUBJECTS, |row| rows.push(row))?;
        add_rows(blocks, (Step::Day, day), &rows)
    })
}

fn list_hours(day: u32) -> impl Iterator<Item = Period> {
    (24 * day..24 * (day + 1)).map(|hour| (Step::Hour, hour))
}

pub(super) fn list_keys((step, index): Period) -> RangeInclusive<TrendKey> {
    (step as u8, index, 0)..=(step as u8, index, u64::MAX)
}

fn count_epochs(
    reader: &mut BlockReader,
    table: &impl ReadableTable<TrendKey, &'static [u8]>,
    period: Period,
) -> Result<u64> {
    let (subjects, mut count) = (Subject::ALL_SOURCES..=Subject::ALL_SOURCES, 0);
    reader.visit_rows(table, period, &subjects, |(_, totals)| count = totals.epochs)?;
    Ok(count)
}

/// Also adds each of `additions`.
fn copy_period<'a>(
    source: &impl ReadableTable<TrendKey, &'static [u8]>,
    destination: &mut Table<TrendKey, &'static [u8]>,
    period: Period,
    additions: impl IntoIterator<Item = &'a [Row]>,
) -> Result<()> {
    destination.retain_in(list_keys(period), |_, _| false)?;
    for block in source.range(list_keys(period))? {
        let (key, bytes) = block?;
        destination.insert(key.value(), bytes.value())?;
    }
    let mut additions = additions.into_iter().filter(|rows| !rows.is_empty());
    additions.try_for_each(|rows| add_rows(destination, period, rows))
}
