//! Makes the address history consistent after a corrupt file has lost rows.

use std::ops::Range;

use anyhow::Result;
use redb::{ReadTransaction, ReadableTable, WriteTransaction};
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;

use super::DAY_MILLIS;
use super::segments::read_newest_rows;
use crate::tables::{
    ADDRESS_BLOCKS, EPOCHS_KEY, MISSING_EPOCHS_KEY, read_metadata, write_metadata,
};

pub(crate) fn find_day_start(epoch: Epoch, timing: Timing) -> Epoch {
    let day = timing.get_start_millis(epoch) / DAY_MILLIS;
    Epoch((day * DAY_MILLIS).div_ceil(timing.get_epoch_millis()))
}

/// Returns the epoch after the last release in the segments, or 0 without any. They can end later only by results without sources.
pub(crate) fn find_release_end(snapshot: &ReadTransaction) -> Result<Epoch> {
    let blocks = snapshot.open_table(ADDRESS_BLOCKS)?;
    let Some((key, _)) = blocks.last()? else { return Ok(Epoch(0)) };
    let rows = read_newest_rows(snapshot, Epoch(key.value().1), usize::MAX)?;
    Ok(rows.iter().map(|(_, counts)| counts.last_epoch + 1).max().unwrap_or_default())
}

/// Returns the first epoch from which a ledger with `ledger_epochs` can supply whole segments again.
pub(crate) fn find_first_replaceable_epoch(
    transaction: &WriteTransaction,
    ledger_epochs: &Range<Epoch>,
) -> Result<Epoch> {
    let mut has_earlier_segment = false;
    for block in transaction.open_table(ADDRESS_BLOCKS)?.iter()? {
        let segment_start = Epoch(block?.0.value().1);
        if segment_start >= ledger_epochs.start {
            return Ok(if has_earlier_segment { segment_start } else { Epoch(0) });
        }
        has_earlier_segment = true;
    }
    Ok(if has_earlier_segment { ledger_epochs.end } else { ledger_epochs.start })
}

/// Deletes the segments from `end_epoch` on, so that the ledger supplies them again. The remaining epochs
/// from `lost_epoch` on count as missing. `snapshot` is the state before `transaction`.
pub(crate) fn truncate_history(
    snapshot: &ReadTransaction,
    transaction: &WriteTransaction,
    end_epoch: Epoch,
    lost_epoch: Option<Epoch>,
    timing: Timing,
) -> Result<()> {
    let mut blocks = transaction.open_table(ADDRESS_BLOCKS)?;
    let day = timing.get_start_millis(end_epoch) / DAY_MILLIS;
    blocks.retain_in((day, end_epoch.0, 0).., |_, _| false)?;
    let truncate_range = |range: Range<Epoch>, end_epoch| {
        Some(range.start..range.end.min(end_epoch)).filter(|range| !range.is_empty())
    };
    let mut epochs: Range<Epoch> = read_metadata(snapshot, EPOCHS_KEY)?;
    if epochs.is_empty() {
        epochs = blocks.first()?.map_or(end_epoch, |block| Epoch(block.0.value().1))..end_epoch;
    }
    let epochs = truncate_range(epochs, end_epoch).unwrap_or_default();
    let lost_epoch = lost_epoch.map_or(end_epoch, |epoch| epoch.max(epochs.start).min(end_epoch));
    let stored: Vec<Range<Epoch>> = read_metadata(snapshot, MISSING_EPOCHS_KEY)?;
    let earlier = stored.into_iter().filter_map(|range| truncate_range(range, lost_epoch));
    let missing_epochs =
        Vec::from_iter(earlier.chain(truncate_range(lost_epoch..epochs.end, end_epoch)));
    write_metadata(transaction, EPOCHS_KEY, &epochs)?;
    write_metadata(transaction, MISSING_EPOCHS_KEY, &missing_epochs)
}
