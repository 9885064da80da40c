//! What one party may consume on a server, over all its connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use sodalis_base::Party;
use tokio::time::Instant;

use crate::{CallError, RateLimiter};

/// Applies to requests and responses.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;
/// A party may exceed a rate by this duration's worth before it is throttled.
const BURST_SECONDS: f64 = 1.0;
/// What one node forwards for one group: the rate of a 1 Gbit/s link.
const MAX_TUNNEL_BYTES_PER_SECOND: u64 = 125_000_000;

#[derive(Clone, Copy, Debug)]
pub struct PartyLimits {
    pub max_connections: usize,
    pub max_request_bytes: usize,
    /// A request is in flight from its first frame until its response is written.
    pub max_in_flight_requests: usize,
    /// Requests and unwritten responses.
    pub max_in_flight_bytes: usize,
    /// A request has one frame, and one more for each 64 KiB.
    pub max_frames_per_second: u32,
    /// Requests and responses.
    pub max_bytes_per_second: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    /// For aggregator groups and the server's own party.
    pub infrastructure: PartyLimits,
    /// For every other member.
    pub member: PartyLimits,
    /// Connections that have not authenticated yet, from all sources together.
    pub max_handshakes: usize,
    /// The file descriptors of all members together, for their tunnels and for the connections
    /// beyond one for each lane.
    pub max_shared_descriptors: usize,
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self {
            infrastructure: PartyLimits {
                max_connections: 4096,
                max_request_bytes: MAX_MESSAGE_BYTES,
                max_in_flight_requests: 16_384,
                max_in_flight_bytes: 1 << 30,
                max_frames_per_second: 500_000,
                max_bytes_per_second: 10 << 30,
            },
            member: PartyLimits {
                max_connections: 64,
                max_request_bytes: 32 << 20,
                max_in_flight_requests: 512,
                max_in_flight_bytes: 64 << 20,
                max_frames_per_second: 4000,
                max_bytes_per_second: 32 << 20,
            },
            // The three lanes of 5,000 gateways and of the largest groups, all starting at once.
            max_handshakes: 18_000,
            max_shared_descriptors: 16_384,
        }
    }
}

impl ServerLimits {
    pub fn select_call_limits(&self, caller: &Party, own_party: &Party) -> PartyLimits {
        match caller {
            Party::Member(_) if caller != own_party => self.member,
            _ => self.infrastructure,
        }
    }

    /// Returns the limits on the tunnels that `party` opens, and on the bytes that it sends in any.
    pub fn select_tunnel_limits(&self, party: &Party) -> PartyLimits {
        let max_bytes_per_second = MAX_TUNNEL_BYTES_PER_SECOND;
        match party {
            Party::Member(_) => self.member,
            Party::Group(_) => PartyLimits { max_bytes_per_second, ..self.infrastructure },
        }
    }
}

/// One party's current consumption.
pub struct Quota {
    limits: PartyLimits,
    upload_bytes: Arc<AtomicUsize>,
    usage: Mutex<Usage>,
}

struct Usage {
    reserved: Amounts,
    /// The time that the frames and the bytes take at exactly their permitted rates.
    frame_seconds: RateLimiter,
    byte_seconds: RateLimiter,
}

#[derive(Clone, Copy, Default)]
struct Amounts {
    connections: usize,
    requests: usize,
    bytes: usize,
}

/// Returns its amounts to the quota when dropped.
pub struct Reservation {
    quota: Arc<Quota>,
    amounts: Amounts,
}

impl Quota {
    /// `upload_bytes` is the current [`TrustSet::upload_bytes`](sodalis_base::trust::TrustSet).
    pub fn new(limits: PartyLimits, upload_bytes: Arc<AtomicUsize>) -> Arc<Self> {
        let [frame_seconds, byte_seconds] = [(); 2].map(|()| RateLimiter::new(1.0, BURST_SECONDS));
        let usage = Usage { reserved: Amounts::default(), frame_seconds, byte_seconds };
        Arc::new(Self { limits, upload_bytes, usage: Mutex::new(usage) })
    }

    pub fn reserve_connection(self: &Arc<Self>) -> Result<Reservation, CallError> {
        let reserved = &mut self.usage.lock().reserved;
        check_limit("connections", reserved.connections + 1, self.limits.max_connections)?;
        reserved.connections += 1;
        let amounts = Amounts { connections: 1, ..Amounts::default() };
        Ok(Reservation { quota: self.clone(), amounts })
    }

    pub fn count_connections(&self) -> usize {
        self.usage.lock().reserved.connections
    }

    pub fn reserve_request(self: &Arc<Self>, bytes: usize) -> Result<Reservation, CallError> {
        let PartyLimits { max_request_bytes, max_in_flight_requests, max_in_flight_bytes, .. } =
            self.get_limits();
        if bytes > max_request_bytes {
            return Err(CallError::Invalid(format!(
                "a request of {bytes} bytes exceeds the limit of {max_request_bytes}"
            )));
        }
        let reserved = &mut self.usage.lock().reserved;
        check_limit("requests in flight", reserved.requests + 1, max_in_flight_requests)?;
        check_limit("bytes in flight", reserved.bytes + bytes, max_in_flight_bytes)?;
        reserved.requests += 1;
        reserved.bytes += bytes;
        let amounts = Amounts { connections: 0, requests: 1, bytes };
        Ok(Reservation { quota: self.clone(), amounts })
    }

    /// Accounts for a received frame, and waits while the party is above its rates.
    pub async fn throttle_frame(&self, bytes: usize) {
        let now = Instant::now();
        let resume_time = {
            let (limits, mut usage) = (self.get_limits(), self.usage.lock());
            let frame_seconds = 1.0 / f64::from(limits.max_frames_per_second);
            let frames_time = usage.frame_seconds.charge_amount(frame_seconds, now);
            frames_time.max(usage.charge_bytes(bytes, &limits, now))
        };
        if let Some(resume_time) = resume_time {
            tokio::time::sleep_until(resume_time).await;
        }
    }

    /// Returns the requests and bytes that one connection should have in flight at most, so that
    /// the lanes of one client together stay within the quota.
    pub fn get_connection_window(&self) -> (usize, usize) {
        let limits = self.get_limits();
        (limits.max_in_flight_requests.div_ceil(4), limits.max_in_flight_bytes / 2)
    }

    /// Raises the limits where a whole upload to this one node, and a retry, would exceed them.
    fn get_limits(&self) -> PartyLimits {
        let (limits, upload_bytes) = (self.limits, self.upload_bytes.load(Ordering::Relaxed));
        let frame_count = u32::try_from(upload_bytes >> 13).unwrap_or(u32::MAX);
        PartyLimits {
            max_request_bytes: limits
                .max_request_bytes
                .max(2 * upload_bytes)
                .min(MAX_MESSAGE_BYTES),
            max_in_flight_bytes: limits.max_in_flight_bytes.max(4 * upload_bytes),
            max_frames_per_second: limits.max_frames_per_second.max(frame_count),
            max_bytes_per_second: limits.max_bytes_per_second.max(2 * upload_bytes as u64),
            ..limits
        }
    }
}

impl Usage {
    fn charge_bytes(
        &mut self,
        bytes: usize,
        limits: &PartyLimits,
        now: Instant,
    ) -> Option<Instant> {
        self.byte_seconds.charge_amount(bytes as f64 / limits.max_bytes_per_second as f64, now)
    }
}

impl Reservation {
    /// Accounts for a response. One response may exceed the limit on bytes in flight; the party's
    /// other calls then fail until it has been written.
    pub fn add_response(&mut self, bytes: usize) -> Result<(), CallError> {
        let (limits, mut usage) = (self.quota.get_limits(), self.quota.usage.lock());
        check_limit("bytes in flight", usage.reserved.bytes, limits.max_in_flight_bytes)?;
        usage.reserved.bytes += bytes;
        self.amounts.bytes += bytes;
        usage.charge_bytes(bytes, &limits, Instant::now());
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let reserved = &mut self.quota.usage.lock().reserved;
        reserved.connections -= self.amounts.connections;
        reserved.requests -= self.amounts.requests;
        reserved.bytes -= self.amounts.bytes;
    }
}

fn check_limit(resource: &str, amount: usize, limit: usize) -> Result<(), CallError> {
    if amount > limit {
        return Err(CallError::Unavailable(format!(
            "{amount} {resource} exceed this party's limit of {limit}"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_member_quota() -> Arc<Quota> {
        Quota::new(ServerLimits::default().member, Arc::default())
    }

    async fn measure_throttling(frame_count: usize, frame_bytes: usize) -> f64 {
        let (quota, start) = (create_member_quota(), Instant::now());
        for _ in 0..frame_count {
            quota.throttle_frame(frame_bytes).await;
        }
        start.elapsed().as_secs_f64().round()
    }

    #[tokio::test(start_paused = true)]
    async fn frames_beyond_the_burst_pass_at_the_permitted_rates() {
        assert_eq!(measure_throttling(64, 64 << 10).await, 0.0);
        assert_eq!(measure_throttling(5 * 4000, 0).await, 4.0);
        assert_eq!(measure_throttling(3 * 512, 64 << 10).await, 2.0);
    }

    #[tokio::test(start_paused = true)]
    async fn quota_follows_the_size_of_an_upload() {
        let (quota, start_time) = (create_member_quota(), Instant::now());
        assert!(!quota.reserve_request(100 << 20).err().unwrap().is_retryable());
        quota.upload_bytes.store(100 << 20, Ordering::Relaxed);
        let _upload_and_retry = [(); 2].map(|()| quota.reserve_request(100 << 20).unwrap());
        quota.throttle_frame(100 << 20).await;
        assert!(start_time.elapsed().is_zero());
    }

    #[tokio::test]
    async fn unwritten_responses_count_as_in_flight() {
        let quota = create_member_quota();
        let [mut first, mut second] = [(); 2].map(|()| quota.reserve_request(10).unwrap());
        first.add_response(200 << 20).unwrap();
        assert!(second.add_response(200 << 20).is_err());
        assert!(quota.reserve_request(10).is_err());
        drop(first);
        assert!(quota.reserve_request(10).is_ok());
    }
}
