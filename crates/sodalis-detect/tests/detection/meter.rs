//! A router that samples the packets of modelled flows, joins them into records, and exports those.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::ops::{Range, RangeInclusive};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_sketch::Report;

use crate::flood_traffic::{create_member, run_records};
use crate::traffic::*;

const EPOCH_MILLIS: u32 = 1000 * EPOCH_SECONDS;

/// The weight, the TCP flags and the lengths of one kind of packet.
pub type PacketKind = (u32, u8, RangeInclusive<u64>);

#[derive(Clone, Copy)]
pub enum PortChoice {
    Fixed(u16),
    /// Each flow has its own.
    Ephemeral,
    /// The same, but even.
    Rtp,
}

/// Senders that behave alike. Each has a /16 of its own.
#[derive(Clone)]
pub struct Workload {
    pub first_octet: u8,
    pub sender_count: u32,
    /// The sender of a packet is `sender_count` times a uniform number to this power.
    pub skew: f64,
    /// The flows go to this many addresses from 198.18.1.0 on.
    pub address_count: u32,
    pub protocol: u8,
    pub ports: (PortChoice, PortChoice),
    pub flows_per_sender: u32,
    pub packets: &'static [PacketKind],
    /// The later fragments for each first one.
    pub fragment_count: u32,
    /// Of all senders together.
    pub packets_per_second: u32,
    pub seconds: Range<u32>,
}

impl Workload {
    fn draw_packet(&self, rng: &mut SeededRng) -> FlowRecord {
        let sender = (f64::from(self.sender_count) * rng.random::<f64>().powf(self.skew)) as u32;
        let flow = u64::from(sender) << 32 | u64::from(rng.random_range(0..self.flows_per_sender));
        let mut flow_rng = SeededRng::seed_from_u64(flow);
        let source = (u32::from(self.first_octet) << 24) + (sender << 16) + 7;
        let destination = 0xc612_0100 + flow_rng.random_range(0..self.address_count);
        let is_later_fragment = rng.random_ratio(self.fragment_count, self.fragment_count + 1);
        let [source_port, port] = [self.ports.0, self.ports.1].map(|choice| match choice {
            _ if is_later_fragment => 0,
            PortChoice::Fixed(port) => port,
            PortChoice::Ephemeral => flow_rng.random_range(1024..=u16::MAX),
            PortChoice::Rtp => 2 * flow_rng.random_range(8192..16_384),
        });
        let (_, flags, lengths) = self.packets.choose_weighted(rng, |kind| kind.0).unwrap();
        let [source, destination] = [source, destination].map(|it| IpAddr::from(it.to_be_bytes()));
        FlowRecord {
            protocol: Some(self.protocol),
            tcp_flags: Some(*flags),
            is_later_fragment,
            ..create_udp(
                source,
                destination,
                (source_port, port),
                1,
                rng.random_range(lengths.clone()),
            )
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Meter {
    pub sampling_interval: u32,
    /// The cache is flushed at this period. With 0, each sample is exported at once, as in sFlow.
    pub flush_millis: u32,
    pub seed: u64,
}

impl Meter {
    /// Returns the records of `workloads` in the order of their export, each with that time in milliseconds.
    pub fn list_exports(self, workloads: &[Workload]) -> Vec<(u32, FlowRecord)> {
        let mut rng = SeededRng::seed_from_u64(self.seed);
        let phase = rng.random_range(0..self.flush_millis.max(1));
        // The record, and the times of its first and last packet, by the time of export and the flow.
        let mut cache = BTreeMap::<_, (FlowRecord, u32, u32)>::new();
        for workload in workloads {
            let Range { start, end } = workload.seconds;
            for _ in 0..workload.packets_per_second * (end - start) / self.sampling_interval {
                let packet = workload.draw_packet(&mut rng);
                let millis = rng.random_range(1000 * start..1000 * end);
                let export_millis =
                    (millis + phase).next_multiple_of(self.flush_millis.max(1)) - phase;
                let flow = (
                    packet.src_addr,
                    packet.dst_addr,
                    (packet.protocol, packet.is_later_fragment),
                    packet.src_port,
                    packet.dst_port,
                );
                let empty = FlowRecord { packets: Some(0), bytes: Some(0), ..packet };
                let (record, first, last) =
                    cache.entry((export_millis, flow)).or_insert((empty, millis, millis));
                record.packets = record.packets.map(|packets| packets + 1);
                record.bytes = record.bytes.zip(packet.bytes).map(|(a, b)| a + b);
                record.tcp_flags = record.tcp_flags.zip(packet.tcp_flags).map(|(a, b)| a | b);
                (*first, *last) = (millis.min(*first), millis.max(*last));
            }
        }
        let exports = cache.into_iter().map(|((millis, _), (record, first, last))| {
            let sampling_interval = NonZeroU32::new(self.sampling_interval);
            let (duration_millis, age_millis) = (Some(last - first), millis - last);
            (millis, FlowRecord { sampling_interval, duration_millis, age_millis, ..record })
        });
        exports.collect()
    }

    /// Returns a new member's report of each epoch in the first `seconds` of `workloads`.
    pub fn run_workloads(self, workloads: &[Workload], seconds: u32) -> Vec<Report> {
        let mut exports = self.list_exports(workloads).into_iter().peekable();
        let mut member = create_member();
        member.set_noise_seed(self.seed);
        let run_epoch = |index| {
            while let Some((millis, record)) = exports.next_if(|it| it.0 / EPOCH_MILLIS == index) {
                member.counter.set_arrival((millis % EPOCH_MILLIS).into());
                member.counter.add_records(&[record]);
            }
            run_records(&mut member, [])
        };
        (0..seconds / EPOCH_SECONDS).map(run_epoch).collect()
    }
}
