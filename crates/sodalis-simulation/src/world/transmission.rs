//! Moves one message over one or more links: rates, delay, loss, resets and partitions.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Machine;
use super::capacity::{Direction, wait_for_queue};

/// The longest time that a message waits for a partition to heal, as in a TCP send buffer.
const MAX_BUFFERING_TIME: Duration = Duration::from_secs(20);
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(220);
/// A message of at most this size overtakes the others on its connection.
pub const MAX_SMALL_MESSAGE_BYTES: usize = 16 << 10;
/// The unit of link sharing and of loss.
const CHUNK_BYTES: usize = 128 << 10;
/// The IP, TCP, TLS and frame headers of a message.
pub const OVERHEAD_BYTES: usize = 120;

pub enum Failure {
    Reset,
    /// Nothing arrives, and nobody is told.
    Silence,
}

pub enum Departure {
    /// Only the links' delay remains.
    Complete,
    /// A packet that passes the queues at this time, and may be lost after them.
    Queued(Instant),
}

/// The machines that a message passes: its sender, any forwarders, and its recipient.
#[derive(Clone)]
pub struct Hops(pub Vec<Arc<Machine>>);

impl Hops {
    pub fn reverse_direction(&self) -> Self {
        Self(self.0.iter().rev().cloned().collect())
    }

    /// Returns once the last of `byte_count` bytes has left. `on_sent` gets the size of each chunk.
    pub async fn send_bytes(
        &self,
        connection: &Mutex<()>,
        mut byte_count: usize,
        on_sent: impl Fn(usize),
    ) -> Departure {
        self.0[0].wait_until_resumed().await;
        if byte_count <= MAX_SMALL_MESSAGE_BYTES {
            on_sent(byte_count);
            return self.send_packet(byte_count);
        }
        let _exclusive_use = connection.lock().await;
        while byte_count > 0 {
            for link in self.0.windows(2) {
                link[0].world.wait_until_link_is_open(&link[0], &link[1]).await;
                link[0].wait_until_resumed().await;
                link[1].wait_until_resumed().await;
            }
            let chunk_bytes = byte_count.min(CHUNK_BYTES);
            on_sent(chunk_bytes);
            let queue_time = self.reserve_links(chunk_bytes, false);
            wait_for_queue(self.retransmit_losses(queue_time).await).await;
            byte_count -= chunk_bytes;
        }
        Departure::Complete
    }

    fn send_packet(&self, byte_count: usize) -> Departure {
        Departure::Queued(self.reserve_links(byte_count, true))
    }

    fn reserve_links(&self, byte_count: usize, is_small: bool) -> Instant {
        let mut end_time = Instant::now();
        for link in self.0.windows(2) {
            end_time = end_time
                .max(link[0].reserve_link(Direction::Egress, byte_count, is_small))
                .max(link[1].reserve_link(Direction::Ingress, byte_count, is_small));
        }
        end_time
    }

    /// Returns `end_time` plus the retransmission timeouts. Each transmission meets the loss rate of
    /// its own time.
    async fn retransmit_losses(&self, mut end_time: Instant) -> Instant {
        let world = &self.0[0].world;
        for link in self.0.windows(2) {
            let is_lost = || {
                let probability = (link.iter().map(|it| it.conditions.borrow().loss_probability))
                    .fold(world.get_link_state(&link[0], &link[1]).loss_probability, f64::max);
                probability > 0.0 && world.draw_bool(probability)
            };
            let mut retransmission_timeout = RETRANSMISSION_TIMEOUT;
            while retransmission_timeout < MAX_BUFFERING_TIME && is_lost() {
                end_time += retransmission_timeout;
                retransmission_timeout *= 2;
                sleep_until(end_time).await;
            }
        }
        end_time
    }

    /// Waits until a message has arrived.
    pub async fn wait_for_arrival(&self, departure: Departure) -> Result<(), Failure> {
        let departure_time = match departure {
            Departure::Complete => Instant::now(),
            Departure::Queued(queue_time) => self.retransmit_losses(queue_time).await,
        };
        let world = &self.0[0].world;
        for (index, link) in self.0.windows(2).enumerate() {
            let mut delay = world.draw_millis(0..=1);
            if link[0].identity.party != link[1].identity.party {
                delay += world.get_round_trip_time() / 2;
            }
            let mut is_reset = index > 0 && link[0].get_process().is_none();
            for machine in link {
                let conditions = machine.conditions.borrow();
                delay += conditions.network_delay.mul_f64(world.draw_number(0.9..1.1));
                is_reset |= world.draw_bool(conditions.reset_probability);
            }
            sleep_until(departure_time.max(Instant::now()) + delay).await;
            if world.get_link_state(&link[0], &link[1]).partition_count > 0 {
                let buffering_time = MAX_BUFFERING_TIME.mul_f64(world.draw_number(0.0..1.0));
                let healed = world.wait_until_link_is_open(&link[0], &link[1]);
                timeout(buffering_time, healed).await.map_err(|_| Failure::Silence)?;
                sleep(RETRANSMISSION_TIMEOUT.mul_f64(world.draw_number(0.0..1.0))).await;
            }
            link[1].wait_until_resumed().await;
            if link[1].conditions.borrow().is_powered_off {
                return Err(Failure::Silence);
            } else if is_reset {
                return Err(Failure::Reset);
            }
        }
        Ok(())
    }

    /// Sends one packet of `payload_bytes` there and back. The recipient spends `cpu_time` on it.
    pub async fn exchange_packets(
        &self,
        payload_bytes: usize,
        cpu_time: Duration,
        is_control: bool,
    ) -> Result<(), Failure> {
        self.0[0].wait_until_resumed().await;
        self.wait_for_arrival(self.send_packet(OVERHEAD_BYTES + payload_bytes)).await?;
        let reverse = self.reverse_direction();
        reverse.0[0].use_cpu(cpu_time, is_control).await;
        reverse.wait_for_arrival(reverse.send_packet(OVERHEAD_BYTES + payload_bytes)).await
    }
}
