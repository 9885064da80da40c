//! Sends one collector's flow records.

use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::Arc;

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::Agent;
use crate::cluster::{Process, get_member_name};
use crate::history::{Event, Traffic};
use crate::ipfix::{Message, encode_messages};
use crate::records::RecordGenerator;

const TICK_MS: u64 = 10;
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
    generator: RecordGenerator,
    collector_index: usize,
    socket: UdpSocket,
    flow_address: SocketAddr,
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
        let flow_address = collector.flow_addr.as_deref().context("collector without flow_addr")?;
        let member_index = agent.workload.members.iter().position(|name| name == member);
        let member_index = member_index.context("collector without a member")?;
        let generator =
            RecordGenerator::new(member_index, &collector.address_space, &collector.unused_space)
                .with_context(|| format!("cannot create records for {}", collector.name))?;
        let ordinary_records = generator.create_ordinary_records(agent.workload.seed);
        collector.enter_namespace()?;
        Ok(Self {
            member: member.to_owned(),
            generator,
            collector_index,
            socket: UdpSocket::bind("0.0.0.0:0")?,
            flow_address: flow_address.to_socket_addrs()?.next().context("unknown flow_addr")?,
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
                == (self.generator.member_index, self.collector_index, is_before_close)
        });
        let records =
            probes.iter().flat_map(|probe| self.generator.create_edge_records(probe.address));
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
        let mut random = StdRng::seed_from_u64(epoch << 8 | self.generator.member_index as u64);
        let mut records = self.generator.create_records(&self.agent.workload, epoch);
        let collector_count = self.agent.workload.collector_count;
        records.retain(|_| random.random_range(0..collector_count) == self.collector_index);
        records.shuffle(&mut random);
        let mut messages = encode_messages(&records);
        messages.shuffle(&mut random);
        messages
    }
}
