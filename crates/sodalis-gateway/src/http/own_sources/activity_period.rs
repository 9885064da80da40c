//! When a released host sent the traffic of its last release. Members repeat a vote after the traffic has
//! ended, and routers export a record after its packets, so the release itself is later.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use jiff::{SignedDuration, Timestamp};
use serde::Serialize;
use sodalis_history::PrefixReleases;
use sodalis_ledger::Ledger;
use sodalis_protocol::{Consortium, Epoch};
use sodalis_sketch::Kind;

use crate::Gateway;

/// A router's active timeout of up to 120 s, and its delay in exporting the record.
const MAX_EXPORT_DELAY_SECONDS: u32 = 160;

/// A row of the export.
#[derive(Clone, Copy, Serialize)]
pub struct OwnHost {
    #[serde(flatten)]
    pub row: PrefixReleases,
    /// The host sent its last reported traffic between this time and the row's `last_seen`.
    pub last_active_after: Timestamp,
    /// The close of the epoch in which the last records of that traffic probably arrived.
    #[serde(skip)]
    pub estimated_time: Timestamp,
    /// The members that a release of the host needed. The row's levels are those of its /24 or /48.
    #[serde(skip)]
    pub min_reporters: usize,
}

/// Returns for how many seconds members may have repeated the votes for a slow scanner that `epoch` releases.
async fn find_repetition_seconds(ledger: &Ledger, consortium: &Consortium, epoch: Epoch) -> u32 {
    let configuration = consortium.get_configuration(epoch);
    let (timing, mut turn_epoch) = (configuration.timing, epoch);
    while let Some(earlier) = turn_epoch.0.checked_sub(timing.get_window_length()).map(Epoch)
        && epoch < earlier + configuration.count_slow_scan_epochs().into()
        && let rules = consortium.get_configuration(earlier)
        && rules.find_slow_repeat_epoch(earlier) == Some(turn_epoch)
        && earlier >= consortium.get_genesis().next_epoch
    {
        // An entry that cannot be read may have had any status.
        let entry = ledger.read_entry(earlier).await.ok().flatten();
        if entry.is_some_and(|entry| rules.may_disclose_result(entry.outcome.get_status())) {
            break;
        }
        turn_epoch = earlier;
    }
    ((epoch.0 - turn_epoch.0) * timing.epoch_seconds) as u32
}

fn may_have_kind(row: &PrefixReleases, kind: Kind) -> bool {
    let kinds = row.releases.counts.evidence.kinds;
    // A row without kinds may be that of any rule.
    kinds.is_empty() || kinds.contains_flag(kind)
}

impl OwnHost {
    pub async fn from_rows(rows: Vec<PrefixReleases>, gateway: &Gateway) -> Vec<Self> {
        let (consortium, mut repetitions) = (gateway.get_consortium(), BTreeMap::new());
        for row in rows.iter().filter(|row| may_have_kind(row, Kind::SlowScan)) {
            if let Entry::Vacant(entry) = repetitions.entry(row.releases.counts.last_epoch) {
                let epoch = *entry.key();
                entry.insert(find_repetition_seconds(&gateway.ledger, &consortium, epoch).await);
            }
        }
        let create_host = |row: PrefixReleases| {
            let seconds = repetitions.get(&row.releases.counts.last_epoch);
            Self::new(row, &consortium, seconds.copied().unwrap_or(0))
        };
        rows.into_iter().map(create_host).collect()
    }

    fn new(row: PrefixReleases, consortium: &Consortium, repetition_seconds: u32) -> Self {
        let releases = row.releases;
        let configuration = consortium.get_configuration(releases.counts.last_epoch);
        let (rules, epoch_seconds) = (&configuration.detection, configuration.timing.epoch_seconds);
        let select_seconds = |kind, seconds| if may_have_kind(&row, kind) { seconds } else { 0 };
        let flood_seconds = select_seconds(Kind::Flood, rules.flood_window_seconds);
        let slow_seconds =
            select_seconds(Kind::SlowScan, rules.slow_scan_window_seconds + repetition_seconds);
        // The lifetime also repeats the last vote of each window.
        let [hold_seconds, window_seconds] = [flood_seconds, flood_seconds.max(slow_seconds)]
            .map(|it| it + rules.vote_lifetime_seconds);
        let [epoch, hold, max_age] = [
            epoch_seconds,
            hold_seconds.into(),
            u64::from(window_seconds + MAX_EXPORT_DELAY_SECONDS) + epoch_seconds,
        ]
        .map(|seconds| SignedDuration::from_secs(seconds as i64));
        let last_start = releases.last_seen - epoch;
        Self {
            row,
            last_active_after: releases.last_seen - max_age,
            estimated_time: (releases.last_seen - hold).clamp(releases.first_seen, last_start)
                + epoch,
            min_reporters: configuration.min_reporters,
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use sodalis_blocklist::Evidence;
    use sodalis_protocol::testing::TestConsortium;

    use super::*;

    #[test]
    fn vote_lifetime_adds_to_the_flood_window() {
        let keys = TestConsortium::with_changes(5, |it| it.detection.vote_lifetime_seconds = 600);
        let evidence =
            Evidence { kinds: [Kind::Flood].into_iter().collect(), ..Evidence::default() };
        let [first_seen, last_seen] = [1000, 2000].map(|it| Timestamp::from_second(it).unwrap());
        let row = json!({
            "prefix": "45.0.0.1/32", "first_seen": first_seen, "last_seen": last_seen,
            "first_epoch": 100, "last_epoch": 199, "epoch_count": 100, "evidence": evidence,
        });
        let host =
            OwnHost::new(serde_json::from_str(&row.to_string()).unwrap(), &keys.consortium, 0);
        assert_eq!(
            [host.last_active_after, host.estimated_time].map(|it| it.as_second()),
            [1170, 1350]
        );
    }
}
