//! When a released host sent the traffic of its last release. Members repeat a vote after the traffic has
//! ended, and routers export a record after its packets, so the release itself is later.

use jiff::{SignedDuration, Timestamp};
use serde::Serialize;
use sodalis_history::PrefixReleases;
use sodalis_protocol::Consortium;
use sodalis_sketch::Kind;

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

impl OwnHost {
    pub fn new(row: PrefixReleases, consortium: &Consortium) -> Self {
        let (releases, kinds) = (row.releases, row.releases.counts.evidence.kinds);
        let configuration = consortium.get_configuration(releases.counts.last_epoch);
        let (rules, epoch_seconds) = (&configuration.detection, configuration.timing.epoch_seconds);
        // A row without kinds may be that of any rule.
        let select_seconds =
            |kind, seconds| if kinds.is_empty() || kinds.contains_flag(kind) { seconds } else { 0 };
        let flood_seconds = select_seconds(Kind::Flood, rules.flood_window_seconds);
        let slow_seconds = select_seconds(Kind::SlowScan, rules.slow_scan_window_seconds);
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
        let host = OwnHost::new(serde_json::from_str(&row.to_string()).unwrap(), &keys.consortium);
        assert_eq!(
            [host.last_active_after, host.estimated_time].map(|it| it.as_second()),
            [1170, 1350]
        );
    }
}
