//! The detection thresholds that all members of a consortium share.

use std::net::IpAddr;

use ipnet::IpNet;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

/// The longest `scan_window_seconds` and `slow_scan_window_seconds`. It bounds the per-epoch state
/// that a gateway retains.
const MAX_SCAN_WINDOW_SECONDS: u32 = 86_400;
/// The longest `flood_window_seconds`.
const MAX_FLOOD_WINDOW_SECONDS: u32 = 600;
/// The highest `scan_min_destinations`. The work for each source grows with its square.
const MAX_SCAN_MIN_DESTINATIONS: u32 = 256;

/// The consortium's detection thresholds. A member may raise a threshold, not lower it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DetectionSettings {
    /// The trailing window of the scan rule, the current epoch included. It is rounded up to a
    /// whole number of epochs.
    pub scan_window_seconds: u32,
    /// Probe records that a prefix must send to unused space within the window.
    pub scan_min_probes: u32,
    /// Estimated packets a second of one vector at which a destination prefix is flooded.
    pub flood_min_packets_per_second: u64,
    /// Sampled packets of one vector that a prefix must send to flooded destinations in the
    /// flood window. A reflector needs a fifth of them.
    pub flood_min_sampled_packets: u32,
    /// Distinct targets that a scanner must probe within the window.
    pub scan_min_destinations: u32,
    /// Unused addresses on one service port from which a single host is a scanner, or 0. See
    /// [`Self::get_min_service_addresses`].
    pub scan_min_service_addresses: u32,
    /// Whether scans and brute force on used addresses are reported.
    pub scan_used_space: bool,
    /// The long window over which a member adds up a host's probes of unused space, or 0. It votes on
    /// them once in each window. An hour finds scanners of 150 packets a second instead of 2,000. It is
    /// off because a member's absence then shows more of its sources. Turn it on if all members accept
    /// that; see `journal/slow-scans.md`.
    pub slow_scan_window_seconds: u32,
    /// Time constant of the ordinary rate that is subtracted from a destination's total, or 0.
    pub flood_baseline_seconds: u32,
    /// Standard deviation of the secret noise on the flood threshold.
    pub flood_noise_packets_per_second: u64,
    /// Estimated rate below which a sender to a flooded destination is not reported.
    pub flood_min_source_packets_per_second: u64,
    /// How long a sender's samples add up, and its vote is held. With 0, each epoch stands alone.
    pub flood_window_seconds: u32,
    /// Estimated bits a second of one vector at which a destination prefix is flooded too, or 0.
    pub flood_min_bits_per_second: u64,
    /// How long a member keeps reporting a source after its last offending record, or 0. It finds
    /// sources that visit members in turn, and is off because a member's absence then shows more of its
    /// sources. Turn it on if all members accept that; see `journal/vote-lifetime.md`.
    pub vote_lifetime_seconds: u32,
    /// The secret, random part of those reports that is sent in each epoch.
    pub vote_repeat_percent: u32,
    /// Sources that no member reports.
    #[serde(deserialize_with = "deserialize_prefixes")]
    pub allowlist: Vec<IpNet>,
}

impl Default for DetectionSettings {
    fn default() -> Self {
        Self {
            scan_window_seconds: 600,
            scan_min_probes: 5,
            flood_min_packets_per_second: 100_000,
            flood_min_sampled_packets: 10,
            scan_min_destinations: 5,
            scan_min_service_addresses: 3,
            scan_used_space: true,
            slow_scan_window_seconds: 0,
            flood_baseline_seconds: 300,
            flood_noise_packets_per_second: 20_000,
            flood_min_source_packets_per_second: 100,
            flood_window_seconds: 60,
            flood_min_bits_per_second: 400_000_000,
            vote_lifetime_seconds: 0,
            vote_repeat_percent: 100,
            allowlist: Vec::new(),
        }
    }
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum DetectionSettingsError {
    #[error("{0} is 0, expected at least 1")]
    ZeroSetting(&'static str),
    #[error("scan_window_seconds is {0}, expected at most {MAX_SCAN_WINDOW_SECONDS}")]
    WindowTooLong(u32),
    #[error("slow_scan_window_seconds is {0}, expected at most {MAX_SCAN_WINDOW_SECONDS}")]
    SlowWindowTooLong(u32),
    #[error("flood_window_seconds is {0}, expected at most {MAX_FLOOD_WINDOW_SECONDS}")]
    FloodWindowTooLong(u32),
    #[error("scan_min_destinations is {0}, expected at most {MAX_SCAN_MIN_DESTINATIONS}")]
    TooManyDestinations(u32),
    #[error("scan_min_service_addresses is {0}, expected 3, 4, or 0 to turn the rule off")]
    InvalidServiceAddresses(u32),
    #[error("vote_repeat_percent is {0}, expected 1 to 100")]
    InvalidRepeatPercent(u32),
    #[error("allowlist prefix {0} has host bits set; the enclosing prefix is {prefix}", prefix = .0.trunc())]
    HostBitsSet(IpNet),
}

impl DetectionSettings {
    /// Returns the default thresholds with every refinement off: the plain, deterministic rules.
    pub fn create_plain() -> Self {
        Self {
            scan_min_destinations: 1,
            scan_used_space: false,
            flood_baseline_seconds: 0,
            flood_noise_packets_per_second: 0,
            flood_min_source_packets_per_second: 0,
            flood_window_seconds: 0,
            flood_min_bits_per_second: 0,
            vote_lifetime_seconds: 0,
            ..Self::default()
        }
    }

    /// Returns `scan_min_service_addresses` if it applies. It is an exception to the default thresholds, so a
    /// higher `scan_min_probes` or another `scan_min_destinations` turns it off.
    pub fn get_min_service_addresses(&self) -> Option<u32> {
        let default = Self::default();
        let applies = self.scan_min_service_addresses > 0
            && self.scan_min_probes <= default.scan_min_probes
            && self.scan_min_destinations == default.scan_min_destinations;
        applies.then_some(self.scan_min_service_addresses)
    }

    pub fn validate_fields(&self) -> Result<(), DetectionSettingsError> {
        let settings = [
            ("scan_window_seconds", self.scan_window_seconds.into()),
            ("scan_min_probes", self.scan_min_probes.into()),
            ("scan_min_destinations", self.scan_min_destinations.into()),
            ("flood_min_packets_per_second", self.flood_min_packets_per_second),
            ("flood_min_sampled_packets", self.flood_min_sampled_packets.into()),
        ];
        if let Some((name, _)) = settings.into_iter().find(|(_, value)| *value == 0) {
            return Err(DetectionSettingsError::ZeroSetting(name));
        }
        if self.scan_window_seconds > MAX_SCAN_WINDOW_SECONDS {
            return Err(DetectionSettingsError::WindowTooLong(self.scan_window_seconds));
        }
        if self.slow_scan_window_seconds > MAX_SCAN_WINDOW_SECONDS {
            return Err(DetectionSettingsError::SlowWindowTooLong(self.slow_scan_window_seconds));
        }
        if self.flood_window_seconds > MAX_FLOOD_WINDOW_SECONDS {
            return Err(DetectionSettingsError::FloodWindowTooLong(self.flood_window_seconds));
        }
        if self.scan_min_destinations > MAX_SCAN_MIN_DESTINATIONS {
            return Err(DetectionSettingsError::TooManyDestinations(self.scan_min_destinations));
        }
        // Randomly spoofed probes give too many hosts two addresses.
        if !matches!(self.scan_min_service_addresses, 0 | 3 | 4) {
            return Err(DetectionSettingsError::InvalidServiceAddresses(
                self.scan_min_service_addresses,
            ));
        }
        if !(1..=100).contains(&self.vote_repeat_percent) {
            return Err(DetectionSettingsError::InvalidRepeatPercent(self.vote_repeat_percent));
        }
        match self.allowlist.iter().find(|prefix| **prefix != prefix.trunc()) {
            Some(prefix) => Err(DetectionSettingsError::HostBitsSet(*prefix)),
            None => Ok(()),
        }
    }
}

/// Deserializes a list of prefixes. In a text format, an address stands for its /32 or /128.
pub fn deserialize_prefixes<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<IpNet>, D::Error> {
    if !input.is_human_readable() {
        return Vec::deserialize(input);
    }
    let parse_prefix = |text: &String| {
        let prefix =
            text.trim().parse().or_else(|_| text.trim().parse::<IpAddr>().map(IpNet::from));
        prefix.map_err(|_| D::Error::custom(format!("{text:?} is not an IP prefix or address")))
    };
    Vec::deserialize(input)?.iter().map(parse_prefix).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn validate_toml(text: &str) -> Result<(), DetectionSettingsError> {
        toml::from_str::<DetectionSettings>(text).unwrap().validate_fields()
    }

    #[test]
    fn validation_names_the_invalid_setting() {
        use DetectionSettingsError::*;
        assert_eq!(validate_toml(""), Ok(()));
        assert_eq!(validate_toml("scan_min_probes = 0"), Err(ZeroSetting("scan_min_probes")));
        assert_eq!(validate_toml("scan_window_seconds = 86401"), Err(WindowTooLong(86_401)));
        assert_eq!(validate_toml("allowlist = ['8.8.8.8', ' 2001:4860::/32']"), Ok(()));
        assert_eq!(validate_toml("scan_min_destinations = 257"), Err(TooManyDestinations(257)));
        assert_eq!(validate_toml("vote_repeat_percent = 101"), Err(InvalidRepeatPercent(101)));
        assert_eq!(validate_toml("flood_window_seconds = 601"), Err(FloodWindowTooLong(601)));
        let slow_window = "slow_scan_window_seconds = 86401";
        assert_eq!(validate_toml(slow_window), Err(SlowWindowTooLong(86_401)));
        let prefix = "8.8.8.8/24".parse().unwrap();
        assert_eq!(validate_toml("allowlist = ['8.8.8.8/24']"), Err(HostBitsSet(prefix)));
    }
}
