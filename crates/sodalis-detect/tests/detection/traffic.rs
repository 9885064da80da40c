//! Synthetic records and a member that runs them through detection. The examples use it too.

#![allow(dead_code, reason = "each example uses a different part")]

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::NonZeroU32;
use std::time::Duration;

use ipnet::IpNet;
use nix::time::ClockId;
use rand::{Rng, SeedableRng};
use sodalis_detect::{Counter, Detector, EpochReport, MemberSettings};
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::{TCP, UDP};
use sodalis_protocol::{DetectionSettings, Epoch};
use sodalis_sketch::{Level, Prefix, Report};

pub type SeededRng = rand::rngs::SmallRng;

pub const EPOCH_SECONDS: u32 = 10;
pub const SYN: u8 = 0x02;
pub const PSH: u8 = 0x08;
pub const ACK: u8 = 0x10;

pub fn parse_address(text: &str) -> IpAddr {
    text.parse().unwrap()
}

pub fn parse_prefix(text: &str) -> IpNet {
    text.parse().unwrap()
}

pub fn draw_address(prefix: IpNet, rng: &mut SeededRng) -> IpAddr {
    match prefix {
        IpNet::V4(net) => {
            (net.network() | net.hostmask() & Ipv4Addr::from_bits(rng.random())).into()
        }
        IpNet::V6(net) => {
            (net.network() | net.hostmask() & Ipv6Addr::from_bits(rng.random())).into()
        }
    }
}

/// Returns host `index` of a used /24 or /48 of the member, in the family of `source`.
pub fn get_used_address(source: IpAddr, prefix_index: u8, index: u8) -> IpAddr {
    match source {
        IpAddr::V4(_) => [198, 18, prefix_index, index].into(),
        IpAddr::V6(_) => {
            [0x2001, 0xdb8, 0x100 + u16::from(prefix_index), 0, 0, 0, 0, index.into()].into()
        }
    }
}

/// Returns host `index` of an unused /24 or /48 of the member, in the family of `source`.
pub fn get_unused_address(source: IpAddr, index: u8) -> IpAddr {
    get_used_address(source, 128, index)
}

/// Returns a record of one SYN, sampled at 1 in 1,000.
pub fn create_syn(source: IpAddr, destination: IpAddr, port: u16) -> FlowRecord {
    FlowRecord {
        src_addr: source,
        dst_addr: destination,
        protocol: Some(TCP),
        src_port: Some(40_000),
        dst_port: Some(port),
        tcp_flags: Some(SYN),
        packets: Some(1),
        bytes: Some(44),
        sampling_interval: NonZeroU32::new(1000),
        duration_millis: Some(0),
        ..FlowRecord::EMPTY
    }
}

/// Returns a record of `packets` UDP packets of `size` bytes, sampled at 1 in 1,000.
pub fn create_udp(
    source: IpAddr,
    destination: IpAddr,
    ports: (u16, u16),
    packets: u64,
    size: u64,
) -> FlowRecord {
    FlowRecord {
        protocol: Some(UDP),
        src_port: Some(ports.0),
        tcp_flags: Some(0),
        packets: Some(packets),
        bytes: Some(packets * size),
        ..create_syn(source, destination, ports.1)
    }
}

/// Returns a probe to the Telnet port of unused address `index`.
pub fn create_probe(source: IpAddr, index: u8) -> FlowRecord {
    create_syn(source, get_unused_address(source, index), 23)
}

pub fn create_settings() -> MemberSettings {
    MemberSettings {
        address_space: vec![parse_prefix("198.18.0.0/16"), parse_prefix("2001:db8:100::/40")],
        unused_space: vec![parse_prefix("198.18.128.0/18"), parse_prefix("2001:db8:180::/42")],
        ..MemberSettings::default()
    }
}

/// One collector and its detector.
pub struct Member {
    pub counter: Counter,
    pub detector: Detector,
    pub epoch: Epoch,
}

impl Default for Member {
    fn default() -> Self {
        Self::new(&DetectionSettings::default(), &create_settings())
    }
}

impl Member {
    pub fn new(consortium: &DetectionSettings, settings: &MemberSettings) -> Self {
        let mut detector = Detector::new(consortium, settings, EPOCH_SECONDS).unwrap();
        detector.set_noise_key([1; 32]);
        Self {
            counter: Counter::new(&settings.address_space, &settings.unused_space),
            detector,
            epoch: Epoch(180_000_000),
        }
    }

    /// Returns a member with every refinement of the rules off.
    pub fn create_plain() -> Self {
        Self::new(&DetectionSettings::create_plain(), &create_settings())
    }

    pub fn set_noise_seed(&mut self, seed: u64) {
        self.detector.set_noise_key(SeededRng::seed_from_u64(seed).random());
    }

    pub fn prepare_close(&mut self) {
        self.detector.prepare_close(self.epoch + 1);
    }

    /// Returns a member that has `family_limit_mib` for each address family.
    pub fn with_memory_limit(family_limit_mib: u32) -> Self {
        let mut settings = create_settings();
        settings.detection.memory_limit_mib = 2 * family_limit_mib;
        Self::new(&DetectionSettings::default(), &settings)
    }

    pub fn add_records(&mut self, records: impl IntoIterator<Item = FlowRecord>) {
        let mut records = records.into_iter().peekable();
        while records.peek().is_some() {
            self.counter.add_records(&records.by_ref().take(1000).collect::<Vec<_>>());
            self.detector.add_counts(&self.counter.take_counts());
        }
    }

    pub fn run_epoch(&mut self, records: impl IntoIterator<Item = FlowRecord>) -> EpochReport {
        self.add_records(records);
        self.epoch = self.epoch + 1;
        self.detector.close_epoch(self.epoch)
    }
}

/// Returns the prefixes that `report` votes for, at every level.
pub fn list_votes(report: &Report) -> BTreeSet<Prefix> {
    let list_level =
        |level| report.get_votes(level).map(move |vote| Prefix { level, index: vote.index });
    Level::ALL.into_iter().flat_map(list_level).collect()
}

/// Returns `noise_count` records from `create_noise`, with `signal` spread among them at random.
pub fn mix_records(
    signal: Vec<FlowRecord>,
    noise_count: u64,
    mut create_noise: impl FnMut(&mut SeededRng) -> FlowRecord,
    rng: &mut SeededRng,
) -> impl Iterator<Item = FlowRecord> {
    let mut signal: Vec<_> =
        signal.into_iter().map(|record| (rng.random_range(0..=noise_count), record)).collect();
    signal.sort_by_key(|(position, _)| std::cmp::Reverse(*position));
    let mut noise_index = 0;
    std::iter::from_fn(move || {
        if let Some((_, record)) = signal.pop_if(|(position, _)| *position == noise_index) {
            return Some(record);
        }
        noise_index += 1;
        (noise_index <= noise_count).then(|| create_noise(rng))
    })
}

/// Returns the /24s and /48s that `report` votes for, in ascending order.
pub fn list_sources(report: &Report) -> Vec<String> {
    let sources = list_votes(report).into_iter().filter(|prefix| prefix.level.is_source());
    sources.map(|prefix| prefix.to_network().to_string()).collect()
}

/// Returns an example's `N` leading integers, and the settings in its other arguments, each a line
/// of TOML.
pub fn parse_arguments<const N: usize>() -> ([usize; N], DetectionSettings) {
    let mut arguments = std::env::args().skip(1);
    let numbers = [(); N].map(|()| {
        let number = arguments.next().and_then(|text| text.parse().ok());
        number.unwrap_or_else(|| panic!("expected {N} integers, and then settings"))
    });
    (numbers, toml::from_str(&Vec::from_iter(arguments).join("\n")).unwrap())
}

/// Adds the CPU time that the process uses during `work` to `total`.
pub fn measure_cpu_time<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let get_cpu_time = || Duration::from(ClockId::CLOCK_PROCESS_CPUTIME_ID.now().expect("Linux"));
    let start = get_cpu_time();
    let output = work();
    *total += get_cpu_time() - start;
    output
}
