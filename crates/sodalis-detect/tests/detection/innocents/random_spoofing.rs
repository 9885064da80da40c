//! Seeded property tests of randomly spoofed floods: of any shape, in bursts, with little memory and across faults.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::RangeInclusive;

use ipnet::IpNet;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::ICMP;

use super::faults::Fault;
use super::spoofed_shapes::{count_hosts, list_released_prefixes};
use crate::flood_traffic::*;
use crate::traffic::*;

#[derive(Debug)]
struct SpoofedFlood {
    protocol: u8,
    /// The source and destination port. `None` is random.
    ports: [Option<u16>; 2],
    tcp_flags: u8,
    packet_bytes: u64,
    address_count: u16,
    /// Whether the packets of one flow and epoch share a record.
    has_flow_cache: bool,
    range: IpNet,
    /// The draws of a source address in an epoch.
    draw_count: u32,
}

/// The source, the destination and the ports.
type Flow = (IpAddr, IpAddr, [u16; 2]);

impl SpoofedFlood {
    fn draw_shape(rng: &mut SeededRng) -> Self {
        Self {
            protocol: [1, 6, 6, 17, 17, 17, 47, 200][rng.random_range(0..8)],
            ports: [
                [None, Some(53), Some(123), Some(443), Some(40_000)][rng.random_range(0..5)],
                [None, Some(22), Some(80), Some(7777)][rng.random_range(0..4)],
            ],
            tcp_flags: rng.random_range(0..64),
            packet_bytes: [40, 60, 540, 1400][rng.random_range(0..4)],
            address_count: [1, 256, 16_384][rng.random_range(0..3)],
            has_flow_cache: rng.random(),
            range: parse_prefix(&match rng.random_ratio(1, 4) {
                true => format!("2a00::/{}", rng.random_range(24..=55)),
                false => format!("48.0.0.0/{}", rng.random_range(8..=23)),
            }),
            draw_count: 3000 << rng.random_range(0..4),
        }
    }

    fn draw_flow(&self, rng: &mut SeededRng) -> Flow {
        let [high, low] = rng.random_range(0..self.address_count).to_be_bytes();
        let source = draw_address(self.range, rng);
        let ports = self.ports.map(|it| it.unwrap_or_else(|| rng.random()));
        let ports = if matches!(self.protocol, 6 | 17) { ports } else { [0; 2] };
        (source, get_used_address(source, high, low), ports)
    }

    fn create_record(&self, (source, destination, ports): Flow, packets: u64) -> FlowRecord {
        FlowRecord {
            protocol: Some(self.protocol),
            tcp_flags: (self.protocol == 6).then_some(self.tcp_flags),
            icmp_type: (self.protocol == ICMP).then_some(8),
            ..create_udp(source, destination, ports.into(), packets, self.packet_bytes)
        }
    }

    /// Returns the records of an epoch with one sample for each draw, in ascending order of source.
    fn draw_records(&self, rng: &mut SeededRng) -> Vec<FlowRecord> {
        let mut flows = BTreeMap::<_, u64>::new();
        for index in 0..self.draw_count {
            let record_index = if self.has_flow_cache { 0 } else { index };
            *flows.entry((self.draw_flow(rng), record_index)).or_default() += 1;
        }
        let create_record = |((flow, _), packets)| FlowRecord {
            duration_millis: Some(if packets > 1 { 5000 } else { 0 }),
            ..self.create_record(flow, packets)
        };
        flows.into_iter().map(create_record).collect()
    }

    /// Returns the records of an epoch in which each draw has one of `burst_lengths` samples at a random time.
    fn draw_bursts(
        &self,
        burst_lengths: RangeInclusive<u64>,
        rng: &mut SeededRng,
    ) -> Vec<FlowRecord> {
        let mut flows = BTreeMap::<_, (u64, u32, u32)>::new();
        let mut records = Vec::new();
        for _ in 0..self.draw_count {
            let (flow, age_millis) = (self.draw_flow(rng), rng.random_range(0..10_000));
            let length = rng.random_range(burst_lengths.clone());
            if self.has_flow_cache {
                let (packets, newest, oldest) =
                    flows.entry(flow).or_insert((0, age_millis, age_millis));
                (*packets, *newest, *oldest) =
                    (*packets + length, age_millis.min(*newest), age_millis.max(*oldest));
            } else {
                records.extend(
                    (0..length).map(|_| FlowRecord { age_millis, ..self.create_record(flow, 1) }),
                );
            }
        }
        records.extend(flows.into_iter().map(|(flow, (packets, newest, oldest))| FlowRecord {
            age_millis: newest,
            duration_millis: Some(oldest - newest),
            ..self.create_record(flow, packets)
        }));
        records
    }
}

#[test]
fn randomly_spoofed_flood_of_any_shape_lists_no_host() {
    for seed in 0..64 {
        let flood = SpoofedFlood::draw_shape(&mut SeededRng::seed_from_u64(seed));
        let released = list_released_prefixes(3, |rng| flood.draw_records(rng));
        assert_eq!(count_hosts(&released), 0, "seed={seed} {flood:?}");
    }
}

#[test]
fn randomly_spoofed_bursts_of_any_shape_list_no_host() {
    let check_seed = |seed| {
        let mut rng = SeededRng::seed_from_u64(seed);
        let host_bits = rng.random_range(9..=14);
        let range = match rng.random_ratio(1, 4) {
            true => format!("2a00::/{}", 64 - host_bits),
            false => format!("48.0.0.0/{}", 32 - host_bits),
        };
        let flood = SpoofedFlood {
            range: parse_prefix(&range),
            draw_count: (1 << host_bits >> rng.random_range(0..4)).clamp(500, 3000),
            ..SpoofedFlood::draw_shape(&mut rng)
        };
        let lengths = [3..=3, 1..=6, 12..=12, 8..=16, 1..=30][rng.random_range(0..5)].clone();
        let count =
            count_hosts(&list_released_prefixes(7, |rng| flood.draw_bursts(lengths.clone(), rng)));
        (count > 0).then(|| format!("seed={seed} {flood:?} lengths={lengths:?} host_count={count}"))
    };
    let failures: Vec<_> = (0..24).into_par_iter().filter_map(check_seed).collect();
    assert!(failures.is_empty(), "forged hosts are listed:\n{}", failures.join("\n"));
}

/// Returns the hosts and the sources for which a member votes during `flood`, beside the SYNs of `client_count` new
/// clients of other destinations in each epoch.
fn list_false_votes(
    flood: &SpoofedFlood,
    client_count: u64,
    family_limit_mib: u32,
    fault: Option<(u32, Fault)>,
    seed: u64,
) -> [BTreeSet<IpNet>; 2] {
    let (mut member, mut rng) =
        (Member::with_memory_limit(family_limit_mib), SeededRng::seed_from_u64(seed));
    member.set_noise_seed(seed);
    let (clients, mut votes) = (parse_prefix("64.0.0.0/3"), BTreeSet::new());
    let create_syn = |rng: &mut SeededRng| {
        let client = draw_address(clients, rng);
        FlowRecord {
            sampling_interval: None,
            ..create_syn(client, get_used_address(client, 100, 1), 443)
        }
    };
    for index in 0..12 {
        if let Some((_, fault)) = fault.filter(|it| it.0 == index) {
            fault.apply_fault(&mut member, family_limit_mib);
        }
        let records = if index < 4 { Vec::new() } else { flood.draw_records(&mut rng) };
        let mut records = Vec::from_iter(mix_records(records, client_count, create_syn, &mut rng));
        rand::seq::SliceRandom::shuffle(&mut records[..], &mut rng);
        votes.extend(list_votes(&run_records(&mut member, records)));
    }
    [true, false].map(|is_host| {
        let prefixes = votes
            .iter()
            .filter(|it| if is_host { it.level.is_host() } else { it.level.is_source() });
        prefixes.map(|prefix| prefix.to_network()).collect()
    })
}

/// A single member's votes show a fault of the noise floor long before three members' would coincide.
#[test]
fn no_memory_limit_or_fault_adds_votes_for_forged_addresses() {
    let check_seed = |seed| {
        let mut rng = SeededRng::seed_from_u64(seed);
        let mut flood = SpoofedFlood::draw_shape(&mut rng);
        if flood.range.addr().is_ipv4() {
            flood.range = parse_prefix(&format!("48.0.0.0/{}", rng.random_range(15..=23)));
        }
        let client_count = [0, 0, 20_000][rng.random_range(0..3)];
        let fault = (rng.random_range(4..10), Fault::draw_fault(&mut rng));
        let [exact, limited] =
            [(1024, None), (2 << rng.random_range(0..3), Some(fault))].map(|(limit_mib, fault)| {
                list_false_votes(&flood, client_count, limit_mib, fault, seed)
            });
        let [host_count, source_count] =
            [0, 1].map(|index| limited[index].difference(&exact[index]).count());
        // The manual's bound is 3 in 10 million for each host and window. Narrower floods can list their sources.
        let is_narrow =
            flood.range.prefix_len() > if flood.range.addr().is_ipv4() { 21 } else { 45 };
        (host_count > 1 || (source_count > 1 && !is_narrow)).then(|| {
            format!("seed={seed} {flood:?} {fault:?} client_count={client_count}: {host_count} hosts, {source_count} sources")
        })
    };
    let failures: Vec<_> = (100..132).into_par_iter().filter_map(check_seed).collect();
    assert!(failures.is_empty(), "forged addresses have votes:\n{}", failures.join("\n"));
}
