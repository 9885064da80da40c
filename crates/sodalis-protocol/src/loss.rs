//! Why a submission lacks records or votes. The causes stay with the member, and only the
//! [`Gap`] that a fault leaves is public.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ledger::Status;
use crate::release::REPEATED_SLOW_VOTES_LEVEL;
use crate::{Configuration, Epoch, Name};

/// The records that a member knows it lacks after a fault. A greater value includes the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Gap {
    /// Records of an earlier epoch, on which a vote of this one can depend, or of an exporter whose
    /// template is missing.
    Window,
    /// Records of this epoch. The member is partial, and does not count towards `min_contributors`.
    Epoch,
}

/// The members whose header has a [`Gap`].
pub type Gaps = BTreeMap<Name, Gap>;

pub fn count_partial_members(gaps: &Gaps) -> usize {
    gaps.values().filter(|gap| **gap == Gap::Epoch).count()
}

impl Configuration {
    /// Returns the first epoch on whose records a vote of `epoch` can depend: the start of the scan
    /// window of the oldest vote that `vote_lifetime_seconds` repeats, or of the slow scan window.
    pub fn get_first_input_epoch(&self, epoch: Epoch) -> Epoch {
        let durations = [self.detection.scan_window_seconds, self.detection.vote_lifetime_seconds];
        let count_epochs = |seconds| u64::from(seconds).div_ceil(self.timing.epoch_seconds);
        let first_index =
            (epoch.0 + 1).saturating_sub(durations.into_iter().map(count_epochs).sum());
        Epoch(first_index.min(epoch.0.saturating_sub(self.count_slow_scan_epochs().into())))
    }

    /// Returns the epochs between two votes on a slow scanner, or 0 if that rule is off.
    pub fn count_slow_scan_epochs(&self) -> u32 {
        self.detection.slow_scan_window_seconds.div_ceil(self.timing.epoch_seconds as u32)
    }

    /// Returns whether a party may know the result of an epoch with `status`. An epoch can fail after its
    /// evaluation, and the entry does not show that. A repetition of the same votes without one member would
    /// name that member's.
    pub fn may_disclose_result(&self, status: Status) -> bool {
        status != Status::Withheld
    }

    /// Returns the epoch in which members repeat their votes for slow scanners, if `epoch` has disclosed no result.
    pub fn find_slow_repeat_epoch(&self, epoch: Epoch) -> Option<Epoch> {
        (self.feature_level >= REPEATED_SLOW_VOTES_LEVEL)
            .then(|| epoch + self.timing.get_window_length())
    }

    /// Returns whether its votes depend on records that a member did not keep under `earlier`.
    pub(crate) fn needs_discarded_records(&self, earlier: &Self) -> bool {
        let (new, old) = (&self.detection, &earlier.detection);
        let allowlist = BTreeSet::from_iter(&new.allowlist);
        new.scan_window_seconds > old.scan_window_seconds
            || new.scan_min_probes > old.scan_min_probes
            || new.scan_min_destinations > old.scan_min_destinations
            || new.vote_lifetime_seconds > old.vote_lifetime_seconds
            || (new.slow_scan_window_seconds > 0
                && (new.slow_scan_window_seconds != old.slow_scan_window_seconds
                    || self.layout_key != earlier.layout_key))
            || (new.scan_used_space && !old.scan_used_space)
            || (new.flood_baseline_seconds > 0 && old.flood_baseline_seconds == 0)
            || old.allowlist.iter().any(|entry| !allowlist.contains(entry))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    pub cause: LossCause,
    /// Absent for a loss in the gateway itself.
    pub collector: Option<Name>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum LossCause {
    #[error("the gateway started during the epoch")]
    GatewayStarted,
    #[error("no collector has connected")]
    NoCollector,
    #[error("the collector started during the epoch")]
    CollectorStarted,
    #[error("the collector was down or unreachable")]
    CollectorUnreachable,
    #[error("the process was suspended, or lost datagrams while it was starved of CPU time")]
    CollectorSuspended,
    #[error("the kernel dropped datagrams at a full socket")]
    SocketFull,
    #[error("counts were discarded from a full queue")]
    QueueFull,
    #[error("the detector reached its memory limit")]
    MemoryLimit,
    #[error("the votes exceeded the sketch's capacity")]
    SketchCapacity,
    #[error("a fault in an earlier epoch may have removed records from the scan window")]
    WindowGap,
    #[error("an exporter's data was skipped, because its template has not arrived")]
    MissingTemplate,
    #[error("a clock stepped, so records may have counted in another epoch")]
    ClockStepped,
    #[error("the time was too uncertain, so records may have counted in another epoch")]
    ClockUncertain,
    #[error("the collector's link was slower than link_mbit_per_second, and counts came too late")]
    SlowLink,
    #[error("an exporter's data was skipped, because the collector started without its template")]
    TemplateLost,
    #[error("the gateway has lost its list of collectors; name them in expected_collectors")]
    CollectorListLost,
    #[error("an exporter's sequence numbers show that datagrams did not arrive")]
    SequenceGap,
    /// Never in a submission, but in a record that is derived from the epoch's entry.
    #[error("the gateway stopped before it stored the submission's receipts and losses")]
    RecordLost,
}

impl LossCause {
    /// Returns what the header shows of this loss.
    pub fn get_gap(self) -> Option<Gap> {
        match self {
            // A forged datagram can lack a template, and must not withhold an epoch.
            Self::WindowGap | Self::MissingTemplate => Some(Gap::Window),
            _ => (!self.depends_on_traffic()).then_some(Gap::Epoch),
        }
    }

    /// Returns whether the loss adds a secret vote for `incomplete_reports` instead of a [`Gap`],
    /// because a sender can cause or forge it.
    pub fn depends_on_traffic(self) -> bool {
        matches!(
            self,
            Self::SocketFull
                | Self::SequenceGap
                | Self::QueueFull
                | Self::MemoryLimit
                | Self::SketchCapacity
        )
    }
}

impl From<LossCause> for Loss {
    fn from(cause: LossCause) -> Self {
        Self { cause, collector: None }
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.collector {
            Some(collector) => write!(formatter, "{collector}: {}", self.cause),
            None => self.cause.fmt(formatter),
        }
    }
}
