//! The history of one address or prefix, and the released hosts of an address space.

use std::cmp::Reverse;
use std::ops::Range;

use anyhow::{Result, ensure};
use ipnet::IpNet;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::Offset;
use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;

use super::rows::{ReleaseCounts, Row, limit_length, widen_to_source};
use super::{AddressIndex, IndexedEpochs};
use crate::merge_sorted;

const MAX_LISTED_HOST_COUNT: usize = 100;

#[derive(Debug, Serialize, Deserialize)]
pub struct AddressHistory {
    /// The requested prefix, or the /64 that contains it.
    pub prefix: IpNet,
    /// The period that the index covers, unless it is empty.
    pub searched: Option<Range<Timestamp>>,
    /// The periods inside `searched` whose results were no longer available for the index.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing: Vec<Range<Timestamp>>,
    /// `None` if nothing inside `prefix` was released. Unless `prefix` is a host, a /24 or a /48,
    /// each `epoch_count` is a lower bound.
    pub total: Option<Releases>,
    /// The UTC days with a release.
    pub days: Vec<DailyReleases>,
    /// The released hosts inside `prefix`. `hosts` has the 100 most recent.
    pub host_count: usize,
    pub hosts: Vec<PrefixReleases>,
    /// The /24 or /48 around `prefix`, which may have been released for other hosts.
    pub enclosing_source: Option<PrefixReleases>,
    /// The released hosts of `enclosing_source` outside `prefix`, like `hosts`.
    pub neighbor_count: usize,
    pub neighbors: Vec<PrefixReleases>,
}

/// The released hosts inside some prefixes. The periods are those of [`AddressHistory`].
pub struct RangeReleases {
    pub searched: Option<Range<Timestamp>>,
    pub missing: Vec<Range<Timestamp>>,
    /// In ascending order. A /24 or /48 stands for its hosts if no result has named any.
    pub hosts: Vec<PrefixReleases>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Releases {
    /// The start of `first_epoch`.
    pub first_seen: Timestamp,
    /// The close of `last_epoch`.
    pub last_seen: Timestamp,
    #[serde(flatten)]
    pub counts: ReleaseCounts,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DailyReleases {
    pub date: Date,
    #[serde(flatten)]
    pub releases: Releases,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PrefixReleases {
    pub prefix: IpNet,
    #[serde(flatten)]
    pub releases: Releases,
}

impl AddressHistory {
    /// Fails if the answer for `prefix` could take more than a second.
    pub fn check_prefix(prefix: IpNet) -> Result<()> {
        let min_length = if prefix.addr().is_ipv4() { 8 } else { 16 };
        ensure!(
            prefix.prefix_len() >= min_length,
            "{prefix} is too wide; the limit is a /{min_length}"
        );
        Ok(())
    }

    /// Returns whether no source in the result of `epoch`, which starts at `start`, can contain
    /// `prefix`.
    pub fn excludes_epoch(&self, epoch: Epoch, start: Timestamp) -> bool {
        let is_wider_than_source =
            !widen_to_source(self.prefix.addr().into()).contains(&self.prefix);
        let enclosing = self.enclosing_source.as_ref().map(|source| &source.releases);
        let counts = enclosing.or(self.total.as_ref()).map(|releases| releases.counts);
        let is_indexed = self.searched.as_ref().is_some_and(|searched| searched.contains(&start))
            && !self.missing.iter().any(|period| period.contains(&start));
        let is_inside =
            counts.is_some_and(|counts| (counts.first_epoch..=counts.last_epoch).contains(&epoch));
        is_wider_than_source || (is_indexed && !is_inside)
    }
}

impl AddressIndex {
    /// `prefix` must pass [`AddressHistory::check_prefix`].
    pub fn read_history(&self, prefix: IpNet) -> Result<AddressHistory> {
        let prefix = limit_length(prefix, 32, 64);
        let (mut totals, mut days) = (Vec::new(), Vec::new());
        let IndexedEpochs { epochs, missing_epochs } =
            self.read_days(&[widen_to_source(prefix)], Epoch(0), |rows| {
                let inside = rows.iter().filter(|row| prefix.contains(&row.0));
                days.extend(inside.map(|row| row.1).reduce(merge_concurrent));
                merge_sorted(&mut totals, rows, ReleaseCounts::merge_newer);
            })?;
        let enclosing_source =
            totals.first().filter(|row| row.0.prefix_len() < prefix.prefix_len());
        let all_hosts = totals.iter().filter(|row| widen_to_source(row.0) != row.0);
        let (hosts, neighbors): (Vec<_>, Vec<_>) =
            all_hosts.partition(|row| prefix.contains(&row.0));
        let total = days.iter().copied().reduce(|mut total, day| {
            total.merge_newer(day);
            total
        });
        let describe_day = |counts| {
            let releases = self.describe_counts(counts);
            DailyReleases { date: Offset::UTC.to_datetime(releases.first_seen).date(), releases }
        };
        Ok(AddressHistory {
            prefix,
            searched: (!epochs.is_empty()).then(|| self.get_period(epochs)),
            missing: missing_epochs.into_iter().map(|epochs| self.get_period(epochs)).collect(),
            total: total.map(|counts| self.describe_counts(counts)),
            days: days.into_iter().map(describe_day).collect(),
            enclosing_source: enclosing_source.map(|row| self.describe_row(row)),
            host_count: hosts.len(),
            hosts: self.describe_most_recent(hosts),
            neighbor_count: neighbors.len(),
            neighbors: self.describe_most_recent(neighbors),
        })
    }

    /// Returns the hosts inside `ranges` that `min_epoch` or a later one has released. Their counts
    /// can include earlier epochs of the segment of `min_epoch`. The ranges are sorted and disjoint.
    pub fn list_hosts(&self, ranges: &[IpNet], min_epoch: Epoch) -> Result<RangeReleases> {
        let mut totals = Vec::new();
        let add_day = |rows| merge_sorted(&mut totals, rows, ReleaseCounts::merge_newer);
        let IndexedEpochs { epochs, missing_epochs } =
            self.read_days(ranges, min_epoch, add_day)?;
        let describe_epochs = |epochs: Range<Epoch>| {
            (min_epoch < epochs.end && !epochs.is_empty())
                .then(|| self.get_period(epochs.start.max(min_epoch)..epochs.end))
        };
        let next_prefixes = totals.iter().skip(1).map(|row| Some(row.0)).chain([None]);
        let hosts = (totals.iter().zip(next_prefixes))
            .filter(|(row, next)| next.is_none_or(|next| !row.0.contains(&next)));
        Ok(RangeReleases {
            searched: describe_epochs(epochs),
            missing: missing_epochs.into_iter().filter_map(describe_epochs).collect(),
            hosts: hosts.map(|(row, _)| self.describe_row(row)).collect(),
        })
    }

    fn get_period(&self, epochs: Range<Epoch>) -> Range<Timestamp> {
        self.get_start_time(epochs.start)..self.get_start_time(epochs.end)
    }

    fn get_start_time(&self, epoch: Epoch) -> Timestamp {
        Timestamp::from_millisecond(self.timing.get_start_millis(epoch) as i64)
            .unwrap_or(Timestamp::MAX)
    }

    fn describe_counts(&self, counts: ReleaseCounts) -> Releases {
        let first_seen = self.get_start_time(counts.first_epoch);
        Releases { first_seen, last_seen: self.get_start_time(counts.last_epoch + 1), counts }
    }

    fn describe_row(&self, &(prefix, counts): &Row) -> PrefixReleases {
        PrefixReleases { prefix, releases: self.describe_counts(counts) }
    }

    fn describe_most_recent(&self, mut rows: Vec<&Row>) -> Vec<PrefixReleases> {
        rows.sort_by_key(|row| Reverse(row.1.last_epoch));
        rows.into_iter().take(MAX_LISTED_HOST_COUNT).map(|row| self.describe_row(row)).collect()
    }
}

/// Combines the counts of two prefixes, whose epochs may coincide.
fn merge_concurrent(first: ReleaseCounts, second: ReleaseCounts) -> ReleaseCounts {
    ReleaseCounts {
        first_epoch: first.first_epoch.min(second.first_epoch),
        last_epoch: first.last_epoch.max(second.last_epoch),
        epoch_count: first.epoch_count.max(second.epoch_count),
        evidence: first.evidence.merge_with(second.evidence),
    }
}
