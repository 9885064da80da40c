//! Carries the totals of an earlier snapshot into a later one.

use std::ops::RangeInclusive;

use anyhow::Result;
use redb::{ReadTransaction, ReadableTable, Table, WriteTransaction};

use super::blocks::{BlockReader, Period, add_rows};
use super::{Step, Subject};
use crate::tables::{AS_NAMES, TREND_BLOCKS, TrendKey};

const ALL_SUBJECTS: RangeInclusive<Subject> = Subject(0)..=Subject(u64::MAX);

/// Takes from `earlier` each hour of which it covers more epochs. Its totals must not end later
/// than those of `transaction`, or a restored gateway would add the epochs in between again.
pub(crate) fn merge_totals(
    earlier: &ReadTransaction,
    transaction: &WriteTransaction,
) -> Result<()> {
    let (earlier_blocks, mut reader) = (earlier.open_table(TREND_BLOCKS)?, BlockReader::new()?);
    let mut blocks = transaction.open_table(TREND_BLOCKS)?;
    let get_hour = |key: TrendKey| key.1;
    let mut hour_blocks = earlier_blocks.range(..(Step::Day as u8, 0, 0))?;
    let Some(first_hour) = hour_blocks.next().transpose()?.map(|it| get_hour(it.0.value())) else {
        return Ok(());
    };
    let last_hour = hour_blocks.next_back().transpose()?.map(|it| get_hour(it.0.value()));
    for day in first_hour / 24..=last_hour.unwrap_or(first_hour) / 24 {
        let (mut has_earlier_hour, mut has_later_hour) = (false, false);
        for hour in list_hours(day) {
            let earlier_count = count_epochs(&mut reader, &earlier_blocks, hour)?;
            let later_count = count_epochs(&mut reader, &blocks, hour)?;
            if earlier_count > later_count {
                copy_period(&earlier_blocks, &mut blocks, hour)?;
                has_earlier_hour = true;
            } else {
                has_later_hour |= later_count > 0;
            }
        }
        if has_earlier_hour && has_later_hour {
            sum_hours(&mut reader, &mut blocks, day)?;
        } else if has_earlier_hour {
            copy_period(&earlier_blocks, &mut blocks, (Step::Day, day))?;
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

fn copy_period(
    source: &impl ReadableTable<TrendKey, &'static [u8]>,
    destination: &mut Table<TrendKey, &'static [u8]>,
    period: Period,
) -> Result<()> {
    destination.retain_in(list_keys(period), |_, _| false)?;
    for block in source.range(list_keys(period))? {
        let (key, bytes) = block?;
        destination.insert(key.value(), bytes.value())?;
    }
    Ok(())
}
