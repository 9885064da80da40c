//! The rate from which this member can see a scanner of the whole IPv4 Internet.

use ipnet::IpNet;
use serde::Serialize;
use sodalis_protocol::Epoch;

use crate::settings::Rules;

/// At each of these rates, a scanner that draws its targets from all of IPv4 leaves `scan_min_probes` in
/// the window on average. A consortium finds slower ones, because any three of its members suffice.
#[derive(Clone, Copy, PartialEq, Serialize)]
pub struct ScanSensitivity {
    pub unused_ipv4_addresses: u64,
    /// The lowest among the recent probes of those addresses.
    pub sampling_interval: u32,
    /// For `scan_window_seconds`.
    pub packets_per_second: u64,
    /// For `slow_scan_window_seconds`, unless that is 0.
    pub slow_packets_per_second: Option<u64>,
}

#[derive(Default)]
pub struct SensitivityMeter {
    address_count: u64,
    /// The lowest recent sampling interval, and the last epoch that had it.
    min_interval: Option<(u32, Epoch)>,
}

impl SensitivityMeter {
    pub fn set_unused_space(&mut self, unused_space: &[IpNet]) {
        let prefixes = IpNet::aggregate(&unused_space.to_vec());
        let ipv4_prefixes = prefixes.iter().filter(|prefix| prefix.addr().is_ipv4());
        self.address_count = ipv4_prefixes.map(|prefix| 1 << (32 - prefix.prefix_len())).sum();
    }

    /// `sampling_interval` is the lowest among the IPv4 probes of `epoch`.
    pub fn close_epoch(
        &mut self,
        epoch: Epoch,
        sampling_interval: Option<u32>,
        rules: &Rules,
    ) -> Option<ScanSensitivity> {
        if let Some(interval) = sampling_interval
            && self.min_interval.is_none_or(|(min_interval, last_epoch)| {
                interval <= min_interval
                    || epoch.0.wrapping_sub(last_epoch.0) >= rules.window_epochs.into()
            })
        {
            self.min_interval = Some((interval, epoch));
        }
        let (sampling_interval, _) = self.min_interval.filter(|_| self.address_count > 0)?;
        let packets_per_probe =
            f64::from(sampling_interval) * 2_f64.powi(32) / self.address_count as f64;
        let compute_rate = |epoch_count: u32| {
            let seconds = f64::from(epoch_count) * f64::from(rules.epoch_seconds);
            (f64::from(rules.scan_min_probes) * packets_per_probe / seconds).ceil() as u64
        };
        Some(ScanSensitivity {
            unused_ipv4_addresses: self.address_count,
            sampling_interval,
            packets_per_second: compute_rate(rules.window_epochs),
            slow_packets_per_second: (rules.slow_window_epochs > 0)
                .then(|| compute_rate(rules.slow_window_epochs)),
        })
    }
}
