//! Sends one collector's flow records.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::Arc;

use anyhow::{Context, Result};
use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::Agent;
use crate::cluster::{Process, get_member_name};
use crate::history::{Event, Traffic};
use crate::ipfix::{ACK, FlowRecord, Message, SYN, encode_messages};
use crate::workload::{
    Behavior, SCAN_THRESHOLD, SHARED_PORT, UNUSED_SPACE_SAMPLING_INTERVAL,
    USED_SPACE_SAMPLING_INTERVAL,
};

const TICK_MS: u64 = 10;
const ORDINARY_RECORD_COUNT: usize = 100_000;
/// The detector keeps the clients' records to a flooded destination for 60 s. From 1.4M of them on, it
/// may reach its default memory limit, and then has to mark the result as `truncated`.
const MAX_CLIENT_RECORDS_PER_SECOND: u64 = 2000;
const CLIENT_PORT: u16 = 40_000;
const SERVER_PORT: u16 = 443;
/// The records that decide a result are spread over the epoch, without this time at each end.
const SEND_MARGIN_MS: u64 = 300;
/// The most by which the agent's clock may differ from the consortium's.
const MAX_CLOCK_ERROR_MS: u64 = 100;
/// How long before and after a close the edge probes are sent.
const EDGE_OFFSET_MS: u64 = 50;
/// An edge probe counts as late unless its system call has returned this long before the close.
const EDGE_MARGIN_MS: u64 = 20;

pub struct Sender {
    agent: Arc<Agent>,
    member: String,
    member_index: usize,
    collector_index: usize,
    socket: UdpSocket,
    flow_address: SocketAddr,
    used_address: IpAddr,
    unused_ipv4_address: IpAddr,
    unused_ipv6_address: IpAddr,
    ordinary_messages: Vec<Message>,
    records_per_second: u64,
    sent_record_count: u64,
}

impl Sender {
    pub fn new(
        agent: Arc<Agent>,
        collector: &Process,
        collector_index: usize,
        records_per_second: u64,
    ) -> Result<Self> {
        let member = get_member_name(&collector.name);
        let find_address = |space: &[IpNet], is_ipv4: bool| {
            let prefix = space.iter().find(|prefix| prefix.addr().is_ipv4() == is_ipv4);
            prefix
                .and_then(|prefix| prefix.hosts().nth(1))
                .with_context(|| format!("{} lacks an address family in {space:?}", collector.name))
        };
        let used_address = find_address(&collector.address_space, true)?;
        let flow_address = collector.flow_addr.as_deref().context("collector without flow_addr")?;
        let ordinary_records =
            create_ordinary_records(agent.workload.seed, used_address, records_per_second);
        let member_index = agent.workload.members.iter().position(|name| name == member);
        collector.enter_namespace()?;
        Ok(Self {
            member: member.to_owned(),
            member_index: member_index.context("collector without a member")?,
            collector_index,
            socket: UdpSocket::bind("0.0.0.0:0")?,
            flow_address: flow_address.to_socket_addrs()?.next().context("unknown flow_addr")?,
            used_address,
            unused_ipv4_address: find_address(&collector.unused_space, true)?,
            unused_ipv6_address: find_address(&collector.unused_space, false)?,
            ordinary_messages: encode_messages(&ordinary_records),
            records_per_second,
            sent_record_count: 0,
            agent,
        })
    }

    /// Returns the last epoch of the run.
    pub fn send_epochs(&mut self) -> Result<u64> {
        let epoch_ms = self.agent.workload.epoch_ms;
        let mut epoch =
            self.agent.first_epoch.max(self.agent.recorder.get_time_ms().div_ceil(epoch_ms));
        self.agent.recorder.sleep_until(epoch * epoch_ms);
        loop {
            let initial_record_count = self.sent_record_count;
            let close_ms = (epoch + 1) * epoch_ms;
            let is_start_timely = self.send_edge_probes(epoch, false)?;
            let mut messages = self.create_messages(epoch);
            self.send_until(epoch * epoch_ms + SEND_MARGIN_MS, &mut [])?;
            let is_complete = self.send_until(close_ms - SEND_MARGIN_MS, &mut messages)?;
            let is_end_timely = self.send_edge_probes(epoch, true)?;
            self.send_until(close_ms, &mut [])?;
            self.agent.recorder.record_event(&Event::Traffic(Traffic {
                member: self.member.clone(),
                epoch,
                record_count: self.sent_record_count - initial_record_count,
                is_complete,
                has_late_edge_probes: !(is_start_timely && is_end_timely),
            }))?;
            if self.agent.stop_file.exists() {
                return Ok(epoch);
            }
            epoch = (epoch + 1).max(self.agent.recorder.get_time_ms() / epoch_ms);
        }
    }

    /// Sends the edge probes at the start of `epoch`, or else before its close. Returns whether they
    /// arrived within it.
    fn send_edge_probes(&mut self, epoch: u64, is_before_close: bool) -> Result<bool> {
        let agent = self.agent.clone();
        if !agent.workload.has_edge_probes {
            return Ok(true);
        }
        let close_ms = (epoch + 1) * agent.workload.epoch_ms;
        let (closing_epoch, time_ms) = if is_before_close {
            (epoch, close_ms - EDGE_OFFSET_MS)
        } else {
            (epoch - 1, epoch * agent.workload.epoch_ms + EDGE_OFFSET_MS)
        };
        let mut probes = agent.workload.list_edge_probes(closing_epoch);
        probes.retain(|probe| {
            (probe.member_index, probe.collector_index, probe.is_before_close)
                == (self.member_index, self.collector_index, is_before_close)
        });
        let records = probes.iter().flat_map(|probe| {
            (0..SCAN_THRESHOLD as u8).map(|index| {
                create_probe(
                    probe.address,
                    change_last_byte(self.unused_ipv4_address, index),
                    SHARED_PORT,
                )
            })
        });
        let messages = encode_messages(&records.collect::<Vec<_>>());
        self.send_until(time_ms, &mut [])?;
        let is_timely = || agent.recorder.get_time_ms() < close_ms - EDGE_MARGIN_MS;
        for mut message in messages.into_iter().take_while(|_| is_timely()) {
            self.send_message(&mut message)?;
        }
        Ok(is_timely())
    }

    /// Spreads `messages` and ordinary records evenly over the time until `end_ms`. Returns false if
    /// it omitted a message, which a stall of this thread could have moved into the next epoch.
    fn send_until(&mut self, end_ms: u64, messages: &mut [Message]) -> Result<bool> {
        let agent = self.agent.clone();
        let start_ms = agent.recorder.get_time_ms();
        let tick_count = (end_ms.saturating_sub(start_ms) / TICK_MS).max(1);
        let deadline_ms = end_ms + SEND_MARGIN_MS - MAX_CLOCK_ERROR_MS;
        let mut sent_count = 0;
        let mut ordinary_messages = std::mem::take(&mut self.ordinary_messages);
        let mut ordinary_index = self.sent_record_count as usize;
        for tick in 1..=tick_count {
            while sent_count < messages.len() * tick as usize / tick_count as usize
                && agent.recorder.get_time_ms() < deadline_ms
            {
                self.send_message(&mut messages[sent_count])?;
                sent_count += 1;
            }
            let tick_end_ms = start_ms + tick * TICK_MS;
            let target_count = self.sent_record_count + self.records_per_second * TICK_MS / 1000;
            // A late tick omits its ordinary records, so that a stall causes no burst.
            while self.sent_record_count < target_count
                && agent.recorder.get_time_ms() < tick_end_ms
            {
                ordinary_index = (ordinary_index + 1) % ordinary_messages.len();
                self.send_message(&mut ordinary_messages[ordinary_index])?;
            }
            agent.recorder.sleep_until(tick_end_ms);
        }
        self.ordinary_messages = ordinary_messages;
        agent.recorder.sleep_until(end_ms);
        Ok(sent_count == messages.len())
    }

    fn send_message(&mut self, message: &mut Message) -> Result<()> {
        let export_time = (self.agent.recorder.get_time_ms() / 1000) as u32;
        let datagram = message.stamp_header(export_time, self.sent_record_count as u32);
        self.socket.send_to(datagram, self.flow_address)?;
        self.sent_record_count += u64::from(message.record_count);
        Ok(())
    }

    /// Returns this collector's part of the member's records, in a random order. One source's records
    /// reach several collectors, at any time of the epoch.
    fn create_messages(&self, epoch: u64) -> Vec<Message> {
        let mut random = StdRng::seed_from_u64(epoch << 8 | self.member_index as u64);
        let mut records = self.create_records(epoch);
        let collector_count = self.agent.workload.collector_count;
        records.retain(|_| random.random_range(0..collector_count) == self.collector_index);
        records.shuffle(&mut random);
        let mut messages = encode_messages(&records);
        messages.shuffle(&mut random);
        messages
    }

    fn create_records(&self, epoch: u64) -> Vec<FlowRecord> {
        let mut records = Vec::new();
        for sighting_epoch in [epoch, epoch + 1] {
            let sightings = self.agent.workload.list_sightings(sighting_epoch);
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

/// Returns clients' ACKs to the flooded `destination`, and servers' data for the part of
/// `records_per_second` beyond `MAX_CLIENT_RECORDS_PER_SECOND`.
fn create_ordinary_records(
    seed: u64,
    destination: IpAddr,
    records_per_second: u64,
) -> Vec<FlowRecord> {
    let mut random = StdRng::seed_from_u64(seed);
    let create_record = |_| {
        let source = Ipv4Addr::from_bits(random.random()).into();
        let ack = FlowRecord {
            tcp_flags: ACK,
            sampling_interval: USED_SPACE_SAMPLING_INTERVAL,
            ..create_probe(source, destination, SERVER_PORT)
        };
        if random.random_range(0..=records_per_second) <= MAX_CLIENT_RECORDS_PER_SECOND {
            return ack;
        }
        FlowRecord {
            source_port: SERVER_PORT,
            destination_port: CLIENT_PORT,
            packet_bytes: 1500,
            ..ack
        }
    };
    (0..ORDINARY_RECORD_COUNT).map(create_record).collect()
}

fn change_last_byte(address: IpAddr, mask: u8) -> IpAddr {
    match address {
        IpAddr::V4(address) => (address.to_bits() ^ u32::from(mask)).to_be_bytes().into(),
        IpAddr::V6(address) => (address.to_bits() ^ u128::from(mask)).to_be_bytes().into(),
    }
}
