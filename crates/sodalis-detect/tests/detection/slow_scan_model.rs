//! Scanners of the whole IPv4 Internet, seen by 40 members with an unused /18 each. The example
//! `scan_windows` uses it too.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;

use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Level;

use crate::traffic::*;

const MEMBER_COUNT: u64 = 40;
const MIN_REPORTERS: usize = 3;
/// The part of all IPv4 addresses that one member monitors.
const MONITORED_FRACTION: f64 = 1.0 / (1 << 18) as f64;

#[derive(Clone, Copy)]
pub struct Sender {
    /// The sampled probes a second at each member.
    pub probe_rate: f64,
    pub port: u16,
    /// The sampled packets of each probe.
    pub packet_count: u64,
    /// A client goes through this many addresses of each member in turn. A scanner draws them at random.
    pub client_address_count: Option<u8>,
}

impl Sender {
    pub fn create_scanner(packets_per_second: f64, sampling_interval: u32, port: u16) -> Self {
        let probe_rate = packets_per_second * MONITORED_FRACTION / f64::from(sampling_interval);
        Self { probe_rate, port, packet_count: 1, client_address_count: None }
    }
}

/// Returns the address of the sender at `index`. Each has a /24 of its own.
fn get_sender_address(index: usize) -> IpAddr {
    Ipv4Addr::from_bits((64 << 24) + 0x1100 * index as u32 + 1).into()
}

/// Returns the indices of those `senders` that are released within `epoch_count` epochs of their start.
pub fn list_released_senders(
    settings: &DetectionSettings,
    senders: &[Sender],
    sampling_interval: u32,
    epoch_count: usize,
) -> BTreeSet<usize> {
    let list_member_votes = |seed| {
        let (mut member, mut rng) =
            (Member::new(settings, &create_settings()), SeededRng::seed_from_u64(seed));
        let mut epochs = vec![Vec::new(); epoch_count];
        for (index, sender) in senders.iter().enumerate() {
            let (source, mut seconds) = (get_sender_address(index), 0.0);
            for probe_index in 0_u32.. {
                seconds -= rng.random::<f64>().ln() / sender.probe_rate;
                let Some(records) = epochs.get_mut((seconds / f64::from(EPOCH_SECONDS)) as usize)
                else {
                    break;
                };
                let destination = match sender.client_address_count {
                    Some(count) => {
                        get_unused_address(source, (probe_index % u32::from(count)) as u8)
                    }
                    None => draw_address(create_settings().unused_space[0], &mut rng),
                };
                records.push(FlowRecord {
                    packets: Some(sender.packet_count),
                    sampling_interval: NonZeroU32::new(sampling_interval),
                    ..create_syn(source, destination, sender.port)
                });
            }
        }
        let mut votes = BTreeSet::new();
        for (epoch_index, records) in epochs.into_iter().enumerate() {
            let report = member.run_epoch(records).report;
            votes.extend(report.get_votes(Level::V4Slash32).map(|vote| (vote.index, epoch_index)));
        }
        votes
    };
    let member_votes: Vec<_> = (0..MEMBER_COUNT).into_par_iter().map(list_member_votes).collect();
    let mut counts = BTreeMap::<_, usize>::new();
    member_votes.into_iter().flatten().for_each(|vote| *counts.entry(vote).or_default() += 1);
    let released = counts.into_iter().filter(|&(_, count)| count >= MIN_REPORTERS);
    released.map(|((host, _), _)| (host as usize - (64 << 24)) / 0x1100).collect()
}
