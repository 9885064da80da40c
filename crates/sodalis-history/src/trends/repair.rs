//! Makes the totals consistent after a corrupt file has lost blocks.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use redb::{ReadableTable, WriteTransaction};
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;

use super::blocks::BlockReader;
use super::merge::{list_keys, sum_hours};
use super::{END_EPOCH_KEY, HOUR_SECONDS, Step, UNCERTAIN_END_KEY, read_end_epoch};
use crate::salvage::Gap;
use crate::tables::{METADATA, TREND_BLOCKS, TrendKey, write_metadata};

const HOUR_MILLIS: u64 = 1000 * HOUR_SECONDS as u64;
const HOUR_STEP: u8 = Step::Hour as u8;
const DAY_STEP: u8 = Step::Day as u8;

/// Deletes the periods that may be incomplete, and derives each lost day from its hours. If lost
/// hours are within `retention` and `replaceable_epochs`, it moves the end of the totals back to them, and returns that epoch.
pub(crate) fn repair_totals(
    transaction: &WriteTransaction,
    gaps: &[Gap<TrendKey>],
    is_end_known: bool,
    timing: Timing,
    retention: Duration,
    replaceable_epochs: &Range<Epoch>,
) -> Result<Option<Epoch>> {
    let mut blocks = transaction.open_table(TREND_BLOCKS)?;
    let get_hour = |key: Option<TrendKey>| key.filter(|key| key.0 == HOUR_STEP).map(|key| key.1);
    let hour_gaps = gaps.iter().filter(|[previous, _]| previous.is_none_or(|it| it.0 == HOUR_STEP));
    let mut lost_hours = Vec::from_iter(hour_gaps.map(|&[previous, next]| {
        get_hour(previous).unwrap_or(0)..=get_hour(next).unwrap_or(u32::MAX)
    }));
    let end_epoch = if is_end_known {
        read_end_epoch(&transaction.open_table(METADATA)?)?
    } else {
        let mut hour_blocks = blocks.range(..(DAY_STEP, 0, 0))?;
        let last_hour = hour_blocks.next_back().transpose()?.map_or(0, |it| it.0.value().1);
        lost_hours.push(last_hour..=u32::MAX);
        find_first_epoch(last_hour, timing)
    };
    for &(step, index, _) in gaps.iter().flatten().flatten() {
        let step = if step == HOUR_STEP { Step::Hour } else { Step::Day };
        blocks.retain_in(list_keys((step, index)), |_, _| false)?;
    }
    let retention_start =
        timing.get_start_millis(end_epoch).saturating_sub(retention.as_millis() as u64);
    let replaceable_hour = timing.get_start_millis(replaceable_epochs.start).div_ceil(HOUR_MILLIS);
    let retained_hour = (retention_start / HOUR_MILLIS).max(replaceable_hour) as u32;
    let keeps_open_hour =
        !is_end_known && (Epoch(1)..find_first_epoch(retained_hour, timing)).contains(&end_epoch);
    let end_epoch = if is_end_known { end_epoch } else { end_epoch.max(replaceable_epochs.end) };
    let retained_gaps = lost_hours.iter().filter(|hours| *hours.end() >= retained_hour);
    let end_hour = retained_gaps.map(|hours| retained_hour.max(*hours.start())).min();
    let new_end_epoch = end_hour.map(|hour| find_first_epoch(hour, timing).min(end_epoch));
    if let Some((hour, epoch)) = end_hour.zip(new_end_epoch) {
        blocks.retain_in((HOUR_STEP, hour, 0)..(DAY_STEP, 0, 0), |_, _| false)?;
        blocks.retain_in((DAY_STEP, hour / 24, 0).., |_, _| false)?;
        write_metadata(transaction, END_EPOCH_KEY, &epoch)?;
        if keeps_open_hour {
            write_metadata(transaction, UNCERTAIN_END_KEY, &epoch)?;
        }
    }
    let mut lost_days = BTreeSet::new();
    for block in blocks.iter()? {
        match block?.0.value() {
            (HOUR_STEP, hour, _) => lost_days.insert(hour / 24),
            (_, day, _) => lost_days.remove(&day),
        };
    }
    let mut reader = BlockReader::new()?;
    lost_days.into_iter().try_for_each(|day| sum_hours(&mut reader, &mut blocks, day))?;
    Ok(new_end_epoch)
}

/// Returns the first epoch that starts in `hour`.
pub(super) fn find_first_epoch(hour: u32, timing: Timing) -> Epoch {
    Epoch((u64::from(hour) * HOUR_MILLIS).div_ceil(timing.get_epoch_millis()))
}
