//! The /24s and /48s that the member has reported itself, which show what the consortium adds.

use std::cmp::Reverse;
use std::sync::Arc;

use anyhow::{Context, Result};
use ipnet::IpNet;
use serde::Serialize;
use sodalis_blocklist::{Blocklist, join_sorted};
use sodalis_protocol::Epoch;
use sodalis_sketch::{Level, Prefix, Report};

use crate::addresses::widen_to_source;
use crate::database::Database;
use crate::merge_sorted;
use crate::tables::{extend_sequence, read_sequence, write_sequence};

pub(crate) const SEQUENCE_NAME: &str = "own reports";
/// The rows of the sources that are new or have returned since all rows were stored, oldest first.
const ADDITIONS_NAME: &str = "own report additions";
/// Bounds the memory at 48 MB. Beyond it, the sources that were reported longest ago are forgotten.
const MAX_ROW_COUNT: usize = 2_000_000;
/// All rows are stored as often as this average rate allows.
const SAVED_ROWS_PER_EPOCH: usize = 10_000;
const SAVE_ERROR: &str = "cannot save the member's reports";

/// By [`get_key`]: the first and the last epoch with a vote.
pub(crate) type Row = (u64, [Epoch; 2]);

pub struct OwnReports {
    database: Arc<Database>,
    rows: Vec<Row>,
    /// The epochs of the last periodic save of all rows, and of the next one.
    saved_epoch: Epoch,
    next_save_epoch: Epoch,
    has_unsaved_votes: bool,
}

/// How the blocklist's entries relate to the member's own reports of their /24 or /48.
#[derive(Clone, Copy, Default, Serialize)]
pub struct ListValue {
    pub entry_count: usize,
    /// The entries that the member has not reported within its retention.
    pub unreported_count: usize,
    /// The entries that were listed in an earlier epoch than the member's first report.
    pub listed_first_count: usize,
    /// The median of those entries' lead times.
    pub median_lead_seconds: Option<u64>,
}

fn get_key(Prefix { level, index }: Prefix) -> u64 {
    (level as u64) << 48 | index
}

impl OwnReports {
    pub(crate) fn read_from_database(database: Arc<Database>) -> Result<Self> {
        let [mut rows, mut additions]: [Vec<Row>; 2] = database.read_snapshot(|snapshot| {
            Ok([read_sequence(snapshot, SEQUENCE_NAME)?, read_sequence(snapshot, ADDITIONS_NAME)?])
        })?;
        additions.sort_unstable_by_key(|&(key, [_, last])| (key, Reverse(last)));
        additions.dedup_by_key(|row| row.0);
        // Release 0.4.0 stores later rows without removing the additions.
        merge_sorted(&mut rows, additions, |old, new| {
            if new[1] > old[1] {
                *old = new;
            }
        });
        let (saved_epoch, next_save_epoch, has_unsaved_votes) = Default::default();
        Ok(Self { database, rows, saved_epoch, next_save_epoch, has_unsaved_votes })
    }

    /// Adds the votes of `epoch`, and forgets the sources last reported before
    /// `first_retained_epoch`. An error means only that the stored rows are out of date.
    pub fn add_report(
        &mut self,
        epoch: Epoch,
        report: &Report,
        first_retained_epoch: Epoch,
    ) -> Result<()> {
        let mut keys = Vec::new();
        for level in Level::ALL.into_iter().filter(|level| level.is_source()) {
            keys.extend(
                report.get_votes(level).map(|vote| get_key(Prefix { level, index: vote.index })),
            );
        }
        keys.sort_unstable();
        keys.dedup();
        self.rows.retain(|(_, [_, last])| *last >= first_retained_epoch);
        let pairs = join_sorted(&self.rows, &keys, |row| row.0, |&&key| key);
        let additions = Vec::from_iter(pairs.filter_map(|pair| match pair {
            (None, Some(&key)) => Some((key, [epoch; 2])),
            (Some(&(key, [first, last])), Some(_)) if last < self.saved_epoch => {
                Some((key, [first, epoch]))
            }
            _ => None,
        }));
        let votes = keys.iter().map(|&key| (key, [epoch; 2]));
        merge_sorted(&mut self.rows, votes, |old, new| old[1] = new[1]);
        if let Some(index) = self.rows.len().checked_sub(MAX_ROW_COUNT + 1) {
            let mut epochs = Vec::from_iter(self.rows.iter().map(|(_, [_, last])| *last));
            let cutoff = *epochs.select_nth_unstable(index).1;
            self.rows.retain(|(_, [_, last])| *last > cutoff || *last == epoch);
        }
        self.has_unsaved_votes |= !keys.is_empty();
        if self.has_unsaved_votes && epoch >= self.next_save_epoch {
            self.save_rows()?;
            let interval = self.rows.len().div_ceil(SAVED_ROWS_PER_EPOCH) as u64;
            (self.saved_epoch, self.next_save_epoch) = (epoch, epoch + interval);
        } else if !additions.is_empty() {
            let append_rows =
                |transaction: &_| extend_sequence(transaction, ADDITIONS_NAME, additions.iter());
            let result = self.database.commit_change(append_rows).context(SAVE_ERROR);
            result.inspect_err(|_| self.next_save_epoch = epoch)?;
        }
        Ok(())
    }

    /// Stores the votes that are in memory only.
    pub fn save_rows(&mut self) -> Result<()> {
        if self.has_unsaved_votes {
            let write_rows = |transaction: &_| {
                write_sequence(transaction, ADDITIONS_NAME, std::iter::empty::<Row>())?;
                write_sequence(transaction, SEQUENCE_NAME, self.rows.iter())
            };
            self.database.commit_change(write_rows).context(SAVE_ERROR)?;
            self.has_unsaved_votes = false;
        }
        Ok(())
    }

    pub fn compute_value(&self, blocklist: &Blocklist, epoch_seconds: u64) -> ListValue {
        let (mut unreported_count, mut leads) = (0, Vec::new());
        // The keys of the entries ascend like those of the rows, so one pass joins them.
        let mut rows = self.rows.iter().peekable();
        let mut find_first_epoch = |prefix: IpNet| {
            let key = get_key(Prefix::from_network(widen_to_source(prefix))?);
            while rows.next_if(|row| row.0 < key).is_some() {}
            rows.peek().filter(|row| row.0 == key).map(|(_, [first_epoch, _])| *first_epoch)
        };
        for entry in &blocklist.entries {
            match find_first_epoch(entry.prefix) {
                None => unreported_count += 1,
                Some(epoch) if epoch > entry.first_epoch => {
                    leads.push(epoch.0 - entry.first_epoch.0)
                }
                Some(_) => {}
            }
        }
        leads.sort_unstable();
        ListValue {
            entry_count: blocklist.entries.len(),
            unreported_count,
            listed_first_count: leads.len(),
            median_lead_seconds: leads.get(leads.len() / 2).map(|count| count * epoch_seconds),
        }
    }
}
