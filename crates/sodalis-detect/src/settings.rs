//! A member's own settings, and the rules that follow from them and the consortium's.

use std::collections::BTreeSet;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_protocol::config::deserialize_prefixes;
use sodalis_protocol::{DetectionSettings, DetectionSettingsError, Epoch};

use crate::address::{AddressFamily, canonicalize_prefix};
use crate::flood::buckets::{TICKS_PER_EPOCH, Volume};
use crate::flood::contact_key::ContactKey;
use crate::flood::traffic_key::Destination;

const MIN_MEMORY_LIMIT_MIB: u32 = 4;
/// Older packets count towards no flood. It allows for an active timeout of 120 s and an export delay.
pub(crate) const MAX_PACKET_AGE_SECONDS: u32 = 160;
/// The first epoch with records may be incomplete, and the second is the first whole one.
pub(crate) const MIN_WARM_UP_EPOCHS: u32 = 2;
/// The shortest warm-up for the kinds of traffic of which legitimate senders have much.
const MIN_WARM_UP_SECONDS: u32 = 20;
/// A reflector needs this part of `flood_min_sampled_packets`.
const REFLECTOR_SAMPLE_FRACTION: f32 = 0.2;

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
            memory_limit_mib: 2048,
            overrides: Vec::new(),
        }
    }
}

impl MemberPolicy {
    /// Returns whether its votes depend on records that the detector did not keep under `earlier`.
    pub fn needs_discarded_records(&self, earlier: &Self, consortium: &DetectionSettings) -> bool {
        let [new, old] = [self, earlier].map(|policy| Rules::new(consortium, policy, 1));
        let allowlist = BTreeSet::from_iter(IpNet::aggregate(&new.allowlist));
        let is_covered = |entry: &IpNet| {
            std::iter::successors(Some(entry.trunc()), IpNet::supernet)
                .any(|it| allowlist.contains(&it))
        };
        new.scan_min_probes > old.scan_min_probes || !old.allowlist.iter().all(is_covered)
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
    /// `slow_scan_window_seconds`, or 0 while that rule is off.
    pub slow_window_epochs: u32,
    flood_min_sampled_packets: u32,
    /// The time constant of the baselines, or 0 without them.
    pub baseline_epochs: u32,
    /// `flood_noise_packets_per_second`, for an epoch.
    pub flood_noise_packets: f64,
    /// `flood_min_source_packets_per_second`, for an epoch.
    pub flood_min_source_packets: f32,
    /// `flood_window_seconds`. Both 0 and 1 stand for the open epoch alone.
    pub flood_window_epochs: u32,
    /// The epochs, the open one included, to which a record can add packets.
    pub bucket_count: u32,
    pub ticks_per_milli: f32,
    /// What [`MIN_WARM_UP_SECONDS`] adds to a warm-up of short epochs.
    pub added_warm_up_epochs: u32,
    /// The consortium's threshold, for an epoch. A member raises its packets and bytes together.
    pub lowest_flood_threshold: Volume,
    pub vote_lifetime_epochs: u32,
    pub vote_repeat_percent: u32,
    pub allowlist: Vec<IpNet>,
    pub contact_key: ContactKey,
    memory_limit_bytes: usize,
    flood_min_packets_per_second: u64,
    overrides: Vec<DestinationOverride>,
}

impl Rules {
    /// Takes the higher of the consortium's and the member's value of each threshold.
    pub fn new(consortium: &DetectionSettings, policy: &MemberPolicy, epoch_seconds: u32) -> Self {
        let min_rate = consortium.flood_min_packets_per_second;
        let allowlist = consortium.allowlist.iter().chain(&policy.allowlist);
        let mut overrides = policy.overrides.clone();
        for entry in &mut overrides {
            entry.flood_min_packets_per_second = entry.flood_min_packets_per_second.max(min_rate);
        }
        let count_epochs = |seconds: u32| seconds.div_ceil(epoch_seconds);
        let min_samples = consortium.flood_min_sampled_packets;
        Self {
            epoch_seconds,
            window_epochs: count_epochs(consortium.scan_window_seconds),
            scan_min_probes: consortium.scan_min_probes.max(policy.scan_min_probes.unwrap_or(0)),
            flood_min_sampled_packets: min_samples
                .max(policy.flood_min_sampled_packets.unwrap_or(0)),
            scan_min_destinations: consortium.scan_min_destinations,
            scan_min_service_addresses: (consortium.get_min_service_addresses())
                .filter(|_| policy.scan_min_probes.is_none())
                .unwrap_or(u32::MAX),
            scan_used_space: consortium.scan_used_space,
            slow_window_epochs: count_epochs(consortium.slow_scan_window_seconds),
            baseline_epochs: count_epochs(consortium.flood_baseline_seconds),
            flood_noise_packets: consortium.flood_noise_packets_per_second as f64
                * f64::from(epoch_seconds),
            flood_min_source_packets: consortium.flood_min_source_packets_per_second as f32
                * epoch_seconds as f32,
            flood_window_epochs: count_epochs(consortium.flood_window_seconds).min(u8::MAX.into()),
            added_warm_up_epochs: count_epochs(MIN_WARM_UP_SECONDS)
                .saturating_sub(MIN_WARM_UP_EPOCHS),
            ticks_per_milli: TICKS_PER_EPOCH as f32 / (1000.0 * epoch_seconds as f32),
            bucket_count: count_epochs(MAX_PACKET_AGE_SECONDS).max(2),
            lowest_flood_threshold: Volume {
                packets: min_rate as f32,
                bytes: match consortium.flood_min_bits_per_second {
                    0 => f32::INFINITY,
                    bits => bits as f32 / 8.0,
                },
            } * epoch_seconds as f32,
            vote_lifetime_epochs: count_epochs(consortium.vote_lifetime_seconds),
            vote_repeat_percent: consortium.vote_repeat_percent,
            allowlist: allowlist.copied().map(canonicalize_prefix).collect(),
            contact_key: ContactKey::default(),
            memory_limit_bytes: (policy.memory_limit_mib as usize) << 20,
            flood_min_packets_per_second: min_rate
                .max(policy.flood_min_packets_per_second.unwrap_or(0)),
            overrides,
        }
    }

    pub fn has_baselines(&self) -> bool {
        self.baseline_epochs > 0
    }

    /// Returns whether a flood vote of `last_epoch` is still held in `epoch`.
    pub fn is_in_flood_window(&self, last_epoch: Epoch, epoch: Epoch) -> bool {
        epoch.0.wrapping_sub(last_epoch.0) < self.flood_window_epochs.into()
    }

    /// Returns the samples in the flood window that the sender of a direct flood needs.
    pub fn get_direct_min_samples(&self) -> f32 {
        self.flood_min_sampled_packets as f32
    }

    /// Returns the same for a reflector. One sample never suffices, because it may be spoofed.
    pub fn get_reflector_min_samples(&self) -> f32 {
        let samples = self.get_direct_min_samples();
        match self.flood_window_epochs {
            0 => samples,
            _ => (samples * REFLECTOR_SAMPLE_FRACTION).max(2.0).min(samples),
        }
    }

    /// Returns the excess in an epoch at which `destination` is flooded. An override applies to every
    /// prefix that it overlaps, and to a region only if it covers all of it.
    pub fn get_flood_threshold<F: AddressFamily>(&self, destination: Destination) -> Volume {
        let is_matching = |entry: &&DestinationOverride| {
            let network = destination.to_network::<F>();
            entry.prefix.contains(&network)
                || (matches!(destination, Destination::Prefix(_))
                    && network.contains(&entry.prefix))
        };
        let rate = (self.overrides.iter().filter(is_matching))
            .max_by_key(|entry| (entry.prefix.prefix_len(), entry.flood_min_packets_per_second))
            .map_or(self.flood_min_packets_per_second, |entry| entry.flood_min_packets_per_second);
        let (packets, lowest) =
            (rate as f32 * self.epoch_seconds as f32, self.lowest_flood_threshold);
        Volume { packets, bytes: lowest.bytes * (packets / lowest.packets) }
    }

    /// Returns how many values of `T` fit into the budget of `structure`.
    pub fn count_fitting<T>(&self, structure: Structure) -> usize {
        self.get_budget_bytes(structure) / size_of::<T>()
    }

    /// Returns the part of the memory limit for one of the structures of one address family.
    pub fn get_budget_bytes(&self, structure: Structure) -> usize {
        // Each family has half of the limit. Its parts are fixed, so that no table's contents change the
        // capacity of another, and they add up to 99% of what the slow scan window leaves.
        let family_bytes = self.memory_limit_bytes / 2;
        let slow_bytes = if self.slow_window_epochs > 0 { family_bytes / 4 } else { 0 };
        (family_bytes - slow_bytes)
            / match structure {
                Structure::SlowWindow => return slow_bytes,
                Structure::Destinations => 5,
                Structure::Rows | Structure::FloodRows => 6,
                Structure::Window | Structure::UsedSpace => 8,
                Structure::HeldVotes | Structure::UsualRates => 16,
                Structure::Contacts => 20,
                Structure::LastingVotes => 32,
            }
    }
}

/// A structure whose size depends on traffic.
#[derive(Clone, Copy)]
pub(crate) enum Structure {
    Rows,
    Window,
    SlowWindow,
    Destinations,
    FloodRows,
    HeldVotes,
    UsualRates,
    Contacts,
    UsedSpace,
    LastingVotes,
}
