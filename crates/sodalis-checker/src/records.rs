//! Turns the workload into one member's flow records. No I/O.

use std::net::{IpAddr, Ipv4Addr};

use anyhow::{Context, Result};
use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::ipfix::{ACK, FlowRecord, SYN};
use crate::workload::{
    Behavior, SCAN_THRESHOLD, SHARED_PORT, UNUSED_SPACE_SAMPLING_INTERVAL,
    USED_SPACE_SAMPLING_INTERVAL, Workload,
};

const ORDINARY_RECORD_COUNT: usize = 100_000;
const CLIENT_PORT: u16 = 40_000;
const SERVER_PORT: u16 = 443;

pub struct RecordGenerator {
    pub member_index: usize,
    used_address: IpAddr,
    unused_ipv4_address: IpAddr,
    unused_ipv6_address: IpAddr,
}

impl RecordGenerator {
    pub fn new(
        member_index: usize,
        address_space: &[IpNet],
        unused_space: &[IpNet],
    ) -> Result<Self> {
        let find_address = |space: &[IpNet], is_ipv4: bool| {
            let prefix = space.iter().find(|prefix| prefix.addr().is_ipv4() == is_ipv4);
            prefix
                .and_then(|prefix| prefix.hosts().nth(1))
                .with_context(|| format!("{space:?} lacks an address family"))
        };
        Ok(Self {
            member_index,
            used_address: find_address(address_space, true)?,
            unused_ipv4_address: find_address(unused_space, true)?,
            unused_ipv6_address: find_address(unused_space, false)?,
        })
    }

    /// Returns the records that decide the votes of `epoch`, except for the edge probes.
    pub fn create_records(&self, workload: &Workload, epoch: u64) -> Vec<FlowRecord> {
        let mut records = Vec::new();
        for sighting_epoch in [epoch, epoch + 1] {
            let sightings = workload.list_sightings(sighting_epoch);
            for sighting in
                sightings.iter().filter(|sighting| sighting.member_index == self.member_index)
            {
                let destination = if sighting.address.is_ipv4() {
                    self.unused_ipv4_address
                } else {
                    self.unused_ipv6_address
                };
                let mut record = create_probe(sighting.address, destination, sighting.port);
                let record_count = match sighting.behavior {
                    Behavior::Scan { probe_count, .. } if sighting_epoch == epoch => probe_count,
                    Behavior::Scan { previous_probe_count, .. } => previous_probe_count,
                    _ if sighting_epoch != epoch => 0,
                    Behavior::Flood { packet_count } => {
                        record = FlowRecord {
                            destination: self.used_address,
                            packet_count,
                            sampling_interval: USED_SPACE_SAMPLING_INTERVAL,
                            ..record
                        };
                        1
                    }
                    Behavior::Backscatter => {
                        record = FlowRecord {
                            tcp_flags: SYN | ACK,
                            destination_port: SHARED_PORT + 1,
                            ..record
                        };
                        10
                    }
                };
                // Each probe of a scanner has a target of its own, also across two epochs.
                let first_index = if sighting_epoch == epoch { 0 } else { 8 };
                records.extend((first_index..first_index + record_count as u8).map(|index| {
                    FlowRecord {
                        destination: change_last_byte(record.destination, index),
                        ..record
                    }
                }));
            }
        }
        records
    }

    /// Returns clients' ACKs to the flooded address.
    pub fn create_ordinary_records(&self, seed: u64) -> Vec<FlowRecord> {
        let mut random = StdRng::seed_from_u64(seed);
        let create_record = |_| {
            let source = Ipv4Addr::from_bits(random.random()).into();
            FlowRecord {
                tcp_flags: ACK,
                sampling_interval: USED_SPACE_SAMPLING_INTERVAL,
                ..create_probe(source, self.used_address, SERVER_PORT)
            }
        };
        (0..ORDINARY_RECORD_COUNT).map(create_record).collect()
    }

    /// Returns the records of an [`EdgeProbe`](crate::workload::EdgeProbe) from `source`.
    pub fn create_edge_records(&self, source: IpAddr) -> impl Iterator<Item = FlowRecord> {
        (0..SCAN_THRESHOLD as u8).map(move |index| {
            create_probe(source, change_last_byte(self.unused_ipv4_address, index), SHARED_PORT)
        })
    }
}

fn create_probe(source: IpAddr, destination: IpAddr, destination_port: u16) -> FlowRecord {
    FlowRecord {
        source,
        destination,
        source_port: CLIENT_PORT,
        destination_port,
        tcp_flags: SYN,
        packet_count: 1,
        packet_bytes: 60,
        sampling_interval: UNUSED_SPACE_SAMPLING_INTERVAL,
    }
}

fn change_last_byte(address: IpAddr, mask: u8) -> IpAddr {
    match address {
        IpAddr::V4(address) => (address.to_bits() ^ u32::from(mask)).to_be_bytes().into(),
        IpAddr::V6(address) => (address.to_bits() ^ u128::from(mask)).to_be_bytes().into(),
    }
}
