//! A router's flow meter: random packet sampling, and a flow cache with timeouts.

use std::fmt;
use std::net::Ipv4Addr;
use std::num::NonZeroU32;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sodalis_flow::{FlowRecord, protocol};

pub const FIN: u8 = 0x01;
pub const SYN: u8 = 0x02;
pub const RST: u8 = 0x04;
pub const PSH: u8 = 0x08;
pub const ACK: u8 = 0x10;

/// The length of each simulation. All times are seconds since its start.
pub const TOTAL_SECONDS: usize = 860;
pub const START_UNIX_SECONDS: u64 = 1_800_000_000;

#[derive(Clone, Copy, PartialEq)]
pub enum Cache {
    /// Each sample is exported by itself, as in sFlow.
    None,
    Timeouts {
        active: u32,
        inactive: u32,
        expires_on_close: bool,
    },
}

pub const SHORT_TIMEOUTS: Cache =
    Cache::Timeouts { active: 10, inactive: 5, expires_on_close: true };
pub const USUAL_TIMEOUTS: Cache =
    Cache::Timeouts { active: 60, inactive: 15, expires_on_close: true };
pub const LONG_TIMEOUTS: Cache =
    Cache::Timeouts { active: 60, inactive: 60, expires_on_close: false };

#[derive(Clone, Copy, PartialEq)]
pub struct MeterSettings {
    pub sampling_interval: u32,
    pub cache: Cache,
    pub exports_outbound: bool,
}

impl MeterSettings {
    /// Returns every combination, except for unsampled sFlow.
    pub fn list_combinations() -> Vec<Self> {
        let mut combinations = Vec::new();
        for sampling_interval in [1, 100, 1000, 4096] {
            for cache in [SHORT_TIMEOUTS, USUAL_TIMEOUTS, LONG_TIMEOUTS, Cache::None] {
                for exports_outbound in [false, true] {
                    combinations.push(Self { sampling_interval, cache, exports_outbound });
                }
            }
        }
        combinations.retain(|it| it.sampling_interval > 1 || it.cache != Cache::None);
        combinations
    }
}

impl fmt::Display for MeterSettings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cache = match self.cache {
            Cache::None => "sflow".to_owned(),
            Cache::Timeouts { active, inactive, .. } => format!("{active}-{inactive}"),
        };
        let directions = if self.exports_outbound { "both" } else { "in" };
        write!(formatter, "{}/{cache}/{directions}", self.sampling_interval)
    }
}

#[derive(Clone, Copy)]
pub struct FlowKey {
    pub protocol: u8,
    pub remote: (Ipv4Addr, u16),
    pub local: (Ipv4Addr, u16),
    pub is_outbound: bool,
}

impl FlowKey {
    pub fn reverse_direction(self) -> Self {
        Self { is_outbound: !self.is_outbound, ..self }
    }
}

/// Evenly spaced packets of one size, which includes the IP header.
#[derive(Clone, Copy)]
pub struct Burst {
    pub start: f64,
    pub duration: f64,
    pub packet_count: u64,
    pub packet_size: u32,
    pub flags: u8,
}

impl Burst {
    pub fn from_packet(start: f64, packet_size: u32, flags: u8) -> Self {
        Self { start, duration: 0.0, packet_count: 1, packet_size, flags }
    }
}

#[derive(Clone, Copy)]
struct CacheEntry {
    key: FlowKey,
    first_millis: u32,
    last_millis: u32,
    packet_count: u32,
    byte_count: u64,
    flags: u8,
}

pub struct Meter {
    settings: MeterSettings,
    random: SmallRng,
    /// The number of packets before the next sample.
    skip_count: u64,
    /// The expired entries, by the second at whose end they are exported.
    exports: Vec<Vec<CacheEntry>>,
}

impl Meter {
    pub fn new(settings: MeterSettings, seed: u64) -> Self {
        let exports = vec![Vec::new(); TOTAL_SECONDS];
        Self { settings, random: SmallRng::seed_from_u64(seed), skip_count: 0, exports }
    }

    /// Meters all packets of one flow. `bursts` must be in the order of time.
    pub fn add_flow(&mut self, key: FlowKey, bursts: impl IntoIterator<Item = Burst>) {
        if key.is_outbound && !self.settings.exports_outbound {
            return;
        }
        let mut cached: Option<CacheEntry> = None;
        for burst in bursts {
            let gap = burst.duration / burst.packet_count as f64;
            while self.skip_count < burst.packet_count {
                let millis = (1000.0 * (burst.start + gap * self.skip_count as f64)) as u32;
                if let Some(entry) = cached.take_if(|entry| self.get_expiry_millis(entry) <= millis)
                {
                    self.export_entry(entry);
                }
                let entry = cached.get_or_insert(CacheEntry {
                    key,
                    first_millis: millis,
                    last_millis: millis,
                    packet_count: 0,
                    byte_count: 0,
                    flags: 0,
                });
                assert!(millis >= entry.last_millis, "bursts overlap at {millis} ms");
                entry.last_millis = millis;
                entry.packet_count += 1;
                entry.byte_count += u64::from(burst.packet_size);
                entry.flags |= burst.flags;
                self.skip_count += 1 + self.draw_skip_count();
            }
            self.skip_count -= burst.packet_count;
        }
        if let Some(entry) = cached {
            self.export_entry(entry);
        }
    }

    /// Skips `packet_count` packets and returns true, unless one of them is sampled.
    pub fn skip_packets(&mut self, packet_count: u64) -> bool {
        self.skip_count.checked_sub(packet_count).map(|rest| self.skip_count = rest).is_some()
    }

    /// Discards the position of the next sample, which a failed [`Self::skip_packets`] has biased.
    pub fn restart_sampling(&mut self) {
        self.skip_count = self.draw_skip_count();
    }

    /// Draws from the geometric distribution, so that packets are sampled independently.
    fn draw_skip_count(&mut self) -> u64 {
        match self.settings.sampling_interval {
            1 => 0,
            interval => {
                (1.0 - self.random.random::<f64>()).log(1.0 - 1.0 / f64::from(interval)) as u64
            }
        }
    }

    fn get_expiry_millis(&self, entry: &CacheEntry) -> u32 {
        match self.settings.cache {
            Cache::None => entry.last_millis,
            Cache::Timeouts { expires_on_close: true, .. } if entry.flags & (FIN | RST) != 0 => {
                entry.last_millis
            }
            Cache::Timeouts { active, inactive, .. } => {
                (entry.first_millis + 1000 * active).min(entry.last_millis + 1000 * inactive)
            }
        }
    }

    fn export_entry(&mut self, entry: CacheEntry) {
        let second = self.get_expiry_millis(&entry) as usize / 1000;
        if let Some(entries) = self.exports.get_mut(second) {
            entries.push(entry);
        }
    }

    /// Removes the records that are exported in the last millisecond of `second`.
    pub fn take_records(&mut self, second: usize) -> impl Iterator<Item = FlowRecord> {
        let sampling_interval = NonZeroU32::new(self.settings.sampling_interval);
        std::mem::take(&mut self.exports[second]).into_iter().map(move |entry| {
            let FlowKey { protocol, remote, local, is_outbound } = entry.key;
            let (source, destination) = if is_outbound { (local, remote) } else { (remote, local) };
            FlowRecord {
                src_addr: source.0.into(),
                dst_addr: destination.0.into(),
                protocol: Some(protocol),
                // For ICMP, the destination port is `type * 256 + code`.
                src_port: Some(if protocol == protocol::ICMP { 0 } else { source.1 }),
                dst_port: Some(destination.1),
                tcp_flags: Some(entry.flags),
                packets: Some(entry.packet_count.into()),
                bytes: Some(entry.byte_count),
                sampling_interval,
                duration_millis: Some(entry.last_millis - entry.first_millis),
                end_unix_millis: 1000 * START_UNIX_SECONDS + u64::from(entry.last_millis),
                age_millis: 1000 * second as u32 + 999 - entry.last_millis,
                ..FlowRecord::EMPTY
            }
        })
    }
}
