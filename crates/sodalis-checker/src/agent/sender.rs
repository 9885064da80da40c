//! Sends one member's flow records.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Agent;
use crate::cluster::Process;
use crate::history::{Event, Traffic};
use crate::http::HttpClient;
use crate::ipfix::{ACK, FlowRecord, Message, SYN, encode_messages};
use crate::workload::{Behavior, SHARED_PORT};

const TICK_MS: u64 = 10;
const ORDINARY_RECORD_COUNT: usize = 100_000;
const COUNTER_NAMES: [&str; 2] =
    ["sodalis_collector_records_total", "sodalis_collector_kernel_drops_total"];

pub struct Sender {
    agent: Arc<Agent>,
    member: String,
    member_index: usize,
    client: HttpClient,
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
    pub fn new(agent: Arc<Agent>, gateway: &Process, records_per_second: u64) -> Result<Self> {
        let find_address = |space: &[IpNet], is_ipv4: bool| {
            let prefix = space.iter().find(|prefix| prefix.addr().is_ipv4() == is_ipv4);
            prefix
                .and_then(|prefix| prefix.hosts().nth(1))
                .with_context(|| format!("{} lacks an address family in {space:?}", gateway.name))
        };
        let used_address = find_address(&gateway.address_space, true)?;
        let flow_address = gateway.flow_addr.as_deref().context("gateway without flow_addr")?;
        let mut random = StdRng::seed_from_u64(agent.workload.seed);
        let ordinary_records: Vec<_> = (0..ORDINARY_RECORD_COUNT)
            .map(|_| FlowRecord {
                source: Ipv4Addr::from_bits(random.random()).into(),
                destination: used_address,
                destination_port: 443,
                tcp_flags: ACK,
                packet_count: 1,
            })
            .collect();
        let member_index = agent.workload.members.iter().position(|name| *name == gateway.name);
        gateway.enter_namespace()?;
        Ok(Self {
            member: gateway.name.clone(),
            member_index: member_index.context("gateway is not a member")?,
            client: HttpClient::new(gateway),
            socket: UdpSocket::bind("0.0.0.0:0")?,
            flow_address: flow_address.to_socket_addrs()?.next().context("unknown flow_addr")?,
            used_address,
            unused_ipv4_address: find_address(&gateway.unused_space, true)?,
            unused_ipv6_address: find_address(&gateway.unused_space, false)?,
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
            let is_confirmed = self.send_decisive_records(epoch)?;
            self.send_until((epoch + 1) * epoch_ms, &mut [])?;
            self.agent.recorder.record_event(&Event::Traffic(Traffic {
                member: self.member.clone(),
                epoch,
                record_count: self.sent_record_count - initial_record_count,
                is_confirmed,
            }))?;
            if self.agent.stop_file.exists() {
                return Ok(epoch);
            }
            epoch = (epoch + 1).max(self.agent.recorder.get_time_ms() / epoch_ms);
        }
    }

    /// Sends the records that decide the result, between 10% and 50% of the epoch. Returns whether
    /// the collector had counted them all by 90%.
    fn send_decisive_records(&mut self, epoch: u64) -> Result<bool> {
        let epoch_ms = self.agent.workload.epoch_ms;
        let compute_time_ms = |percent: u64| epoch * epoch_ms + epoch_ms * percent / 100;
        let mut messages = encode_messages(&self.create_records(epoch));
        self.send_until(compute_time_ms(10), &mut [])?;
        let initial_counters = self.fetch_counters(compute_time_ms(70));
        let initial_record_count = self.sent_record_count;
        self.send_until(compute_time_ms(50), &mut messages)?;
        let Ok([received_count, drop_count]) = initial_counters else { return Ok(false) };
        let expected_count = received_count + self.sent_record_count - initial_record_count;
        for percent in [60, 70, 80] {
            self.send_until(compute_time_ms(percent), &mut [])?;
            if let Ok([count, new_drop_count]) = self.fetch_counters(compute_time_ms(90))
                && count >= expected_count
            {
                let is_in_time = self.agent.recorder.get_time_ms() < compute_time_ms(90);
                return Ok(is_in_time && new_drop_count == drop_count);
            }
        }
        Ok(false)
    }

    /// Fails at `deadline_ms`. A longer wait for a paused gateway would move records into a later
    /// epoch, in which a scanner's probes of two epochs meet the flood rule.
    fn fetch_counters(&self, deadline_ms: u64) -> Result<[u64; 2]> {
        let timeout_ms = deadline_ms.saturating_sub(self.agent.recorder.get_time_ms());
        self.client.fetch_metrics_within(COUNTER_NAMES, Duration::from_millis(timeout_ms.max(1)))
    }

    /// Spreads `messages` and ordinary records evenly over the time until `end_ms`.
    fn send_until(&mut self, end_ms: u64, messages: &mut [Message]) -> Result<()> {
        let agent = self.agent.clone();
        let start_ms = agent.recorder.get_time_ms();
        let tick_count = (end_ms.saturating_sub(start_ms) / TICK_MS).max(1);
        let messages_per_tick = messages.len().div_ceil(tick_count as usize);
        let mut messages = messages.iter_mut();
        let mut ordinary_messages = std::mem::take(&mut self.ordinary_messages);
        let mut ordinary_index = self.sent_record_count as usize;
        for tick in 1..=tick_count {
            messages
                .by_ref()
                .take(messages_per_tick)
                .try_for_each(|message| self.send_message(message))?;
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
        Ok(())
    }

    fn send_message(&mut self, message: &mut Message) -> Result<()> {
        let export_time = (self.agent.recorder.get_time_ms() / 1000) as u32;
        let datagram = message.stamp_header(export_time, self.sent_record_count as u32);
        self.socket.send_to(datagram, self.flow_address)?;
        self.sent_record_count += u64::from(message.record_count);
        Ok(())
    }

    fn create_records(&self, epoch: u64) -> Vec<FlowRecord> {
        let mut records = Vec::new();
        for sighting_epoch in [epoch, epoch + 1] {
            let sightings = self.agent.workload.list_sightings(sighting_epoch);
            for sighting in
                sightings.iter().filter(|sighting| sighting.member_index == self.member_index)
            {
                let mut record = FlowRecord {
                    source: sighting.address,
                    destination: if sighting.address.is_ipv4() {
                        self.unused_ipv4_address
                    } else {
                        self.unused_ipv6_address
                    },
                    destination_port: sighting.port,
                    tcp_flags: SYN,
                    packet_count: 1,
                };
                let record_count = match sighting.behavior {
                    Behavior::Scan { probe_count, .. } if sighting_epoch == epoch => probe_count,
                    Behavior::Scan { previous_probe_count, .. } => previous_probe_count,
                    _ if sighting_epoch != epoch => 0,
                    Behavior::Flood { packet_count } => {
                        record =
                            FlowRecord { destination: self.used_address, packet_count, ..record };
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

fn change_last_byte(address: IpAddr, mask: u8) -> IpAddr {
    match address {
        IpAddr::V4(address) => (address.to_bits() ^ u32::from(mask)).to_be_bytes().into(),
        IpAddr::V6(address) => (address.to_bits() ^ u128::from(mask)).to_be_bytes().into(),
    }
}
