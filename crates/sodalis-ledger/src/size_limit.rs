//! The limit on the bytes of stored results, which shortens the retention when it is reached.

use std::fmt;
use std::time::Duration;

use bytesize::ByteSize;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;

use crate::Ledger;
use crate::retention::MIN_RETENTION;

const MIN_SIZE_LIMIT: ByteSize = ByteSize::mb(1);

/// The setting `max_result_bytes`: a number of bytes, or a size with a unit, such as `"20 GB"`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "ByteSize")]
pub struct SizeLimit(u64);

impl TryFrom<ByteSize> for SizeLimit {
    type Error = String;

    fn try_from(size: ByteSize) -> Result<Self, String> {
        if size < MIN_SIZE_LIMIT {
            return Err(format!(
                "max_result_bytes is {} bytes, expected at least 1 MB, such as \"20 GB\"",
                size.0
            ));
        }
        Ok(Self(size.0))
    }
}

/// What a ledger stores, and for how long.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct RetentionStatus {
    /// The size of the stored result bodies.
    pub result_bytes: u64,
    pub max_result_bytes: Option<SizeLimit>,
    /// The setting `retention`.
    pub configured_seconds: u64,
    /// Is less than `configured_seconds` while results are missing because of `max_result_bytes`.
    pub effective_seconds: u64,
}

/// Decides which epochs a ledger keeps.
pub(crate) struct RetentionPolicy {
    pub retention: Duration,
    /// Whether the entries of checkpoints stay for ever, without their bodies. A peer whose results
    /// one has contradicted learns that only from the entry that follows its own last one.
    pub keeps_checkpoints: bool,
    size_limit: Option<SizeLimit>,
    /// The size limit deletes no younger result.
    min_retention: Duration,
    /// The epochs before this one exceeded the size limit. It never decreases, so they are not
    /// fetched again.
    first_fitting_epoch: Epoch,
    epoch_seconds: u64,
}

impl RetentionPolicy {
    /// Returns a policy that keeps everything.
    pub fn new(epoch_seconds: u64) -> Self {
        Self {
            retention: Duration::MAX,
            keeps_checkpoints: false,
            size_limit: None,
            min_retention: MIN_RETENTION,
            first_fitting_epoch: Epoch(0),
            epoch_seconds,
        }
    }

    /// Returns the first epoch to keep in a ledger that ends before `next_epoch`.
    pub fn get_first_epoch(&self, next_epoch: Epoch) -> Epoch {
        let protected_epoch = self.subtract_duration(next_epoch, self.min_retention);
        self.subtract_duration(next_epoch, self.retention)
            .max(self.first_fitting_epoch.min(protected_epoch))
    }

    fn subtract_duration(&self, epoch: Epoch, duration: Duration) -> Epoch {
        Epoch(epoch.0.saturating_sub(duration.as_secs().div_ceil(self.epoch_seconds).max(1)))
    }

    /// Applies the size limit to the epoch and size of each stored body, newest first.
    ///
    /// The ledger is full once another body like its oldest would not fit. That also holds after a
    /// restart, when the bodies that did not fit are unknown.
    pub fn apply_size_limit(&mut self, sizes: impl Iterator<Item = (Epoch, u64)>) {
        let Some(SizeLimit(mut free_bytes)) = self.size_limit else { return };
        let mut first_epoch = Epoch(0);
        for (epoch, size) in sizes {
            if size > free_bytes {
                first_epoch = epoch + 1;
                break;
            }
            free_bytes -= size;
            first_epoch = if size > free_bytes { epoch } else { Epoch(0) };
        }
        self.first_fitting_epoch = self.first_fitting_epoch.max(first_epoch);
    }
}

impl Ledger {
    /// Makes [`Self::enforce_retention`] also delete the oldest results while their bodies exceed
    /// `size_limit`. It keeps those of the last `min_retention`, and of at least a minute.
    pub fn set_size_limit(&self, size_limit: Option<SizeLimit>, min_retention: Duration) {
        let mut policy = self.storage.retention_policy.lock();
        (policy.size_limit, policy.min_retention) = (size_limit, min_retention.max(MIN_RETENTION));
    }

    /// Returns the epochs from the oldest stored result to the head. Without any, they start at 0.
    pub fn get_stored_epochs(&self) -> std::ops::Range<Epoch> {
        let oldest = self.storage.bodies.index.borrow().list_sizes().last();
        oldest.map_or(Epoch(0), |(epoch, _)| epoch)..self.get_head().next_epoch
    }

    pub fn get_retention_status(&self) -> RetentionStatus {
        let result_bytes =
            self.storage.bodies.index.borrow().list_sizes().map(|(_, size)| size).sum();
        let next_epoch = self.get_head().next_epoch;
        let policy = self.storage.retention_policy.lock();
        let retained_count = next_epoch.0 - policy.get_first_epoch(next_epoch).0;
        let configured_seconds = policy.retention.as_secs();
        RetentionStatus {
            result_bytes,
            max_result_bytes: policy.size_limit,
            configured_seconds,
            effective_seconds: configured_seconds.min(retained_count * policy.epoch_seconds),
        }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register_collector(Box::new(RetentionMetrics(self.clone())));
    }
}

struct RetentionMetrics(Ledger);

impl fmt::Debug for RetentionMetrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.get_retention_status().fmt(formatter)
    }
}

impl Collector for RetentionMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let status = self.0.get_retention_status();
        for (name, help, value) in [
            ("ledger_result_bytes", "The size of the stored results.", status.result_bytes),
            (
                "ledger_configured_retention_seconds",
                "The setting retention.",
                status.configured_seconds,
            ),
            (
                "ledger_effective_retention_seconds",
                "The retention that max_result_bytes allows.",
                status.effective_seconds,
            ),
        ] {
            let metric_encoder = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value).encode(metric_encoder)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_limit(text: &str) -> Result<SizeLimit, toml::de::Error> {
        text.parse::<toml::Value>().unwrap().try_into()
    }

    #[test]
    fn limit_is_a_number_or_has_a_unit() {
        for (text, expected) in [
            ("5_000_000", 5_000_000),
            ("'20 GB'", 20_000_000_000),
            ("'1.5gib'", 3 << 29),
            ("'500M'", 500_000_000),
        ] {
            assert_eq!(parse_limit(text), Ok(SizeLimit(expected)), "{text}");
        }
    }

    /// A number whose unit was forgotten must not delete all but one minute of results.
    #[test]
    fn small_and_ambiguous_limits_are_refused() {
        for text in ["20", "0", "-1", "'20'", "'1,5 GB'", "'7d'", "''"] {
            assert!(parse_limit(text).is_err(), "{text}");
        }
    }
}
