//! The attributes that the MISP feed has served. MISP keeps one until the feed marks it as deleted.

use anyhow::Result;
use ipnet::IpNet;
use jiff::{SignedDuration, Timestamp};
use sodalis_blocklist::{Blocklist, BlocklistSettings, MispDeletion, join_sorted};

use crate::Store;
use crate::addresses::widen_to_source;
use crate::events::Tracker;
use crate::tables::{read_sequence, write_sequence};

const SEQUENCE_NAME: &str = "misp attributes";
/// A deletion is repeated for this long, so that it reaches each of several instances that fetch daily.
const DELETION_RETENTION_SECONDS: u32 = 2 * 86_400;
/// Beyond it, the oldest deletions end early. The newest ones are always served.
const MAX_DELETION_COUNT: usize = 200_000;

/// A prefix, and the Unix second of its deletion.
type Row = (IpNet, Option<u32>);

impl Store {
    /// After a loss of the store, the feed may have served any host of a recent result. This records
    /// them as served, so that [`Self::record_misp_feed`] deletes those that are no longer listed.
    /// `has_failed_write` has the same effect as a loss.
    pub fn recover_misp_feed(
        &self,
        settings: &BlocklistSettings,
        now: Timestamp,
        has_failed_write: bool,
    ) -> Result<()> {
        let start_time = now - SignedDuration::from_secs(DELETION_RETENTION_SECONDS.into());
        let recovered_rows = self.database.read_snapshot(|snapshot| {
            if !has_failed_write && !Tracker::has_loss_since(snapshot, start_time)? {
                return Ok(None);
            }
            let mut releases =
                self.addresses.list_recent_releases(snapshot, start_time, MAX_DELETION_COUNT)?;
            releases.retain(|it| settings.include_prefixes || widen_to_source(it.0) != it.0);
            releases.sort_unstable_by_key(|&(prefix, second)| (prefix, -second));
            releases.dedup_by_key(|release| release.0);
            let stored: Vec<Row> = read_sequence(snapshot, SEQUENCE_NAME)?;
            let pairs = join_sorted(&stored, releases, |row| row.0, |release| release.0);
            let rows = Vec::from_iter(pairs.filter_map(|pair| match pair {
                (Some(&row @ (_, Some(deletion))), Some((_, second)))
                    if second < deletion.into() =>
                {
                    Some(row)
                }
                (_, Some((prefix, _))) => Some((prefix, None)),
                (row, None) => row.copied(),
            }));
            Ok((rows != stored).then_some(rows))
        })?;
        recovered_rows.map_or(Ok(()), |rows| self.write_misp_rows(&rows))
    }

    /// Records that the feed has served `prefixes`, which are in ascending order.
    pub fn record_served_attributes(&self, prefixes: impl Iterator<Item = IpNet>) -> Result<()> {
        let stored: Vec<Row> =
            self.database.read_snapshot(|snapshot| read_sequence(snapshot, SEQUENCE_NAME))?;
        let pairs = join_sorted(stored, prefixes, |row| row.0, |&prefix| prefix);
        let rows = pairs.filter_map(|(row, prefix)| prefix.map(|it| (it, None)).or(row));
        self.write_misp_rows(&Vec::from_iter(rows))
    }

    fn write_misp_rows(&self, rows: &[Row]) -> Result<()> {
        (self.database)
            .commit_change(|transaction| write_sequence(transaction, SEQUENCE_NAME, rows.iter()))
    }

    /// Records that the feed serves `blocklist`, and returns the attributes that it must delete.
    pub fn record_misp_feed(&self, blocklist: &Blocklist) -> Result<Vec<MispDeletion>> {
        let stored =
            self.database.read_snapshot(|snapshot| read_sequence(snapshot, SEQUENCE_NAME))?;
        let rows = update_rows(&stored, blocklist);
        if rows != stored {
            self.write_misp_rows(&rows)?;
        }
        let deletions = rows.into_iter().filter_map(|(prefix, second)| Some((prefix, second?)));
        Ok(deletions.map(|(prefix, second)| MispDeletion { prefix, second }).collect())
    }
}

fn update_rows(stored: &[Row], blocklist: &Blocklist) -> Vec<Row> {
    let second = blocklist.summary.modified_second.unwrap_or_default();
    let pairs = join_sorted(stored, blocklist.list_prefixes(), |row| row.0, |&prefix| prefix);
    let mut rows = Vec::from_iter(pairs.filter_map(|pair| match pair {
        (_, Some(prefix)) => Some((prefix, None)),
        (old, None) => old.map(|&(prefix, deletion)| (prefix, deletion.or(Some(second)))),
    }));
    let mut seconds = Vec::from_iter(rows.iter().filter_map(|row| row.1));
    let mut min_second = second.saturating_sub(DELETION_RETENTION_SECONDS);
    if let Some(excess_count) = seconds.len().checked_sub(MAX_DELETION_COUNT) {
        min_second = min_second.max(*seconds.select_nth_unstable(excess_count).1);
    }
    rows.retain(|row| row.1.is_none_or(|deletion| deletion >= min_second));
    rows
}
