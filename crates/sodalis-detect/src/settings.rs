//! A member's own settings, and the rules that follow from them and the consortium's.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_protocol::config::deserialize_prefixes;
use sodalis_protocol::{DetectionSettings, DetectionSettingsError, Epoch};
use sodalis_sketch::Prefix;

use crate::address::{AddressFamily, canonicalize_prefix};
use crate::scan::row::{COUNT_SCALE, Row};

const MIN_MEMORY_LIMIT_MIB: u32 = 4;

/// A member's address space and its own detection settings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberSettings {
    /// The member's prefixes. Floods are detected on these destinations.
    pub address_space: Vec<IpNet>,
    /// The member's prefixes that no host uses. Scans are detected on these destinations.
    #[serde(default)]
    pub unused_space: Vec<IpNet>,
    #[serde(default)]
    pub detection: MemberPolicy,
}

/// The `[detection]` table. A threshold that is absent has the consortium's value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MemberPolicy {
    pub scan_min_probes: Option<u32>,
    pub flood_min_packets_per_second: Option<u64>,
    pub flood_min_sampled_packets: Option<u32>,
    /// Sources that this member never reports, besides the consortium's allowlist.
    #[serde(deserialize_with = "deserialize_prefixes")]
    pub allowlist: Vec<IpNet>,
    /// The bound on the detector's memory, which is allocated only as traffic requires.
    pub memory_limit_mib: u32,
    pub overrides: Vec<DestinationOverride>,
}

impl Default for MemberPolicy {
    fn default() -> Self {
        Self {
            scan_min_probes: None,
            flood_min_packets_per_second: None,
            flood_min_sampled_packets: None,
            allowlist: Vec::new(),
            memory_limit_mib: 1024,
            overrides: Vec::new(),
        }
    }
}

/// The flood threshold of the destination /24s or /48s that overlap `prefix`. The longest matching
/// prefix applies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DestinationOverride {
    pub prefix: IpNet,
    pub flood_min_packets_per_second: u64,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum SettingsError {
    #[error(transparent)]
    Consortium(#[from] DetectionSettingsError),
    #[error("address_space is empty, expected at least one prefix")]
    EmptyAddressSpace,
    #[error("{setting} prefix {prefix} has host bits set; the enclosing prefix is {}", prefix.trunc())]
    HostBitsSet { setting: &'static str, prefix: IpNet },
    #[error("{setting} is {value}, expected at least the consortium's {minimum}")]
    ThresholdLowered { setting: &'static str, value: u64, minimum: u64 },
    #[error("memory_limit_mib is {0}, expected at least {MIN_MEMORY_LIMIT_MIB}")]
    MemoryLimitTooLow(u32),
    #[error("epoch_seconds is 0, expected at least 1")]
    ZeroEpochLength,
}

impl MemberSettings {
    /// Checks these settings by themselves and against the `consortium`'s.
    pub fn validate_fields(&self, consortium: &DetectionSettings) -> Result<(), SettingsError> {
        consortium.validate_fields()?;
        self.validate_own_fields()?;
        self.check_minimums(consortium)
    }

    /// Checks what no version of the consortium can invalidate.
    pub fn validate_own_fields(&self) -> Result<(), SettingsError> {
        let policy = &self.detection;
        if self.address_space.is_empty() {
            return Err(SettingsError::EmptyAddressSpace);
        }
        if policy.memory_limit_mib < MIN_MEMORY_LIMIT_MIB {
            return Err(SettingsError::MemoryLimitTooLow(policy.memory_limit_mib));
        }
        check_prefixes("address_space", &self.address_space)?;
        check_prefixes("unused_space", &self.unused_space)?;
        check_prefixes("allowlist", &policy.allowlist)?;
        check_prefixes("overrides", policy.overrides.iter().map(|entry| &entry.prefix))
    }

    /// Fails for a threshold that has no effect, because the `consortium`'s is higher.
    pub fn check_minimums(&self, consortium: &DetectionSettings) -> Result<(), SettingsError> {
        let policy = &self.detection;
        check_thresholds("scan_min_probes", policy.scan_min_probes, consortium.scan_min_probes)?;
        check_thresholds(
            "flood_min_sampled_packets",
            policy.flood_min_sampled_packets,
            consortium.flood_min_sampled_packets,
        )?;
        let override_rates =
            policy.overrides.iter().map(|entry| entry.flood_min_packets_per_second);
        check_thresholds(
            "flood_min_packets_per_second",
            override_rates.chain(policy.flood_min_packets_per_second),
            consortium.flood_min_packets_per_second,
        )
    }
}

fn check_prefixes<'a>(
    setting: &'static str,
    prefixes: impl IntoIterator<Item = &'a IpNet>,
) -> Result<(), SettingsError> {
    match prefixes.into_iter().find(|prefix| **prefix != prefix.trunc()) {
        Some(&prefix) => Err(SettingsError::HostBitsSet { setting, prefix }),
        None => Ok(()),
    }
}

fn check_thresholds<T: Into<u64> + Ord>(
    setting: &'static str,
    values: impl IntoIterator<Item = T>,
    minimum: T,
) -> Result<(), SettingsError> {
    match values.into_iter().find(|value| *value < minimum) {
        Some(value) => Err(SettingsError::ThresholdLowered {
            setting,
            value: value.into(),
            minimum: minimum.into(),
        }),
        None => Ok(()),
    }
}

/// The thresholds and limits in effect.
pub(crate) struct Rules {
    pub epoch_seconds: u32,
    pub window_epochs: u32,
    pub scan_min_probes: u32,
    pub scan_min_destinations: u32,
    /// `u32::MAX` while that rule does not apply.
    pub scan_min_service_addresses: u32,
    pub scan_used_space: bool,
    pub flood_min_sampled_packets: u32,
    /// The time constant of the baselines, or 0 without them.
    pub baseline_epochs: u32,
    /// `flood_noise_packets_per_second`, for an epoch.
    pub flood_noise_packets: f64,
    /// `flood_min_source_packets_per_second`, for an epoch.
    pub flood_min_source_packets: u64,
    /// The lowest `flood_min_sampled_packets` and `flood_min_source_packets` of these rules and of
    /// pending ones. Peers are learned by them.
    pub lowest_sender_thresholds: (u32, u64),
    pub vote_lifetime_epochs: u32,
    pub vote_repeat_percent: u32,
    pub allowlist: Vec<IpNet>,
    memory_limit_bytes: usize,
    flood_min_packets_per_second: u64,
    overrides: Vec<DestinationOverride>,
}

impl Rules {
    /// Takes the higher of the consortium's and the member's value of each threshold.
    pub fn new(consortium: &DetectionSettings, policy: &MemberPolicy, epoch_seconds: u32) -> Self {
        fn raise_to_minimum<T: Ord + Default>(minimum: T, value: Option<T>) -> T {
            minimum.max(value.unwrap_or_default())
        }
        let min_rate = consortium.flood_min_packets_per_second;
        let allowlist = consortium.allowlist.iter().chain(&policy.allowlist);
        let mut overrides = policy.overrides.clone();
        for entry in &mut overrides {
            entry.flood_min_packets_per_second = entry.flood_min_packets_per_second.max(min_rate);
        }
        let flood_min_sampled_packets = raise_to_minimum(
            consortium.flood_min_sampled_packets,
            policy.flood_min_sampled_packets,
        );
        let flood_min_source_packets =
            consortium.flood_min_source_packets_per_second.saturating_mul(epoch_seconds.into());
        Self {
            epoch_seconds,
            window_epochs: consortium.scan_window_seconds.div_ceil(epoch_seconds),
            scan_min_probes: raise_to_minimum(consortium.scan_min_probes, policy.scan_min_probes),
            flood_min_sampled_packets,
            scan_min_destinations: consortium.scan_min_destinations,
            scan_min_service_addresses: (consortium.get_min_service_addresses())
                .filter(|_| policy.scan_min_probes.is_none())
                .unwrap_or(u32::MAX),
            scan_used_space: consortium.scan_used_space,
            baseline_epochs: consortium.flood_baseline_seconds.div_ceil(epoch_seconds),
            flood_noise_packets: consortium.flood_noise_packets_per_second as f64
                * f64::from(epoch_seconds),
            flood_min_source_packets,
            lowest_sender_thresholds: (flood_min_sampled_packets, flood_min_source_packets),
            vote_lifetime_epochs: consortium.vote_lifetime_seconds.div_ceil(epoch_seconds),
            vote_repeat_percent: consortium.vote_repeat_percent,
            allowlist: allowlist.copied().map(canonicalize_prefix).collect(),
            memory_limit_bytes: (policy.memory_limit_mib as usize) << 20,
            flood_min_packets_per_second: raise_to_minimum(
                min_rate,
                policy.flood_min_packets_per_second,
            ),
            overrides,
        }
    }

    pub fn has_baselines(&self) -> bool {
        self.baseline_epochs > 0
    }

    /// Returns whether what was learned of traffic until `last_epoch` says little about `epoch`.
    pub fn is_stale(&self, last_epoch: Epoch, epoch: Epoch) -> bool {
        epoch.0.abs_diff(last_epoch.0) > 6 * u64::from(self.baseline_epochs)
    }

    /// Returns `flood_min_sampled_packets`, times [`COUNT_SCALE`].
    pub fn get_flood_min_count(&self) -> u64 {
        u64::from(self.flood_min_sampled_packets) * COUNT_SCALE
    }

    /// Returns the lowest value of [`Self::get_flood_min_packets`].
    pub fn get_lowest_flood_packets(&self) -> f64 {
        let rates = self.overrides.iter().map(|entry| entry.flood_min_packets_per_second);
        rates.fold(self.flood_min_packets_per_second, u64::min) as f64
            * f64::from(self.epoch_seconds)
    }

    /// Returns the estimated packets in an epoch at which the /24 or /48 at `index` is flooded.
    pub fn get_flood_min_packets<F: AddressFamily>(&self, index: u64) -> u64 {
        let destination = Prefix { level: F::SOURCE_LEVEL, index }.to_network();
        self.select_flood_min_packets(|prefix| {
            prefix.contains(&destination) || destination.contains(&prefix)
        })
    }

    /// Returns the same for the carpet bombing of `region`. Only overrides of all of it apply.
    pub fn get_region_min_packets<F: AddressFamily>(&self, region: u64) -> u64 {
        let [first, last] = [0, (1 << F::REGION_BITS) - 1].map(|offset| {
            Prefix { level: F::SOURCE_LEVEL, index: region << F::REGION_BITS | offset }.to_network()
        });
        self.select_flood_min_packets(|prefix| prefix.contains(&first) && prefix.contains(&last))
    }

    fn select_flood_min_packets(&self, is_matching: impl Fn(IpNet) -> bool) -> u64 {
        let rate = (self.overrides.iter().filter(|entry| is_matching(entry.prefix)))
            .max_by_key(|entry| (entry.prefix.prefix_len(), entry.flood_min_packets_per_second))
            .map_or(self.flood_min_packets_per_second, |entry| entry.flood_min_packets_per_second);
        rate.saturating_mul(self.epoch_seconds.into())
    }

    pub fn get_max_row_count<F: AddressFamily>(&self) -> usize {
        self.get_budget_bytes(Structure::Rows) / size_of::<Row<F>>()
    }

    /// Returns the part of the memory limit for one of the structures of one address family.
    pub fn get_budget_bytes(&self, structure: Structure) -> usize {
        // The divisors leave room for two families, for copies during a merge, and for the report.
        self.memory_limit_bytes
            / match structure {
                Structure::Rows => 6,
                Structure::Window | Structure::UsedSpace | Structure::Destinations => 8,
                Structure::LongFlows | Structure::LastingVotes => 32,
                Structure::Peers => 64,
            }
    }
}

/// A structure whose size depends on traffic.
#[derive(Clone, Copy)]
pub(crate) enum Structure {
    Rows,
    Window,
    Destinations,
    LongFlows,
    UsedSpace,
    LastingVotes,
    /// Those of one vector.
    Peers,
}
