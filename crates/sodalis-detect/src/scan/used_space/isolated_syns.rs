//! The SYNs to web ports that no other record of their host has followed soon.
//!
//! Most sampled SYNs are such, so each takes only the size of a host. They have no limit of their own,
//! which would show the load to a prober: the limit on the table that they come from bounds them.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use super::attempt::TrailingWindow;
use crate::address::AddressFamily;

const BUCKET_BITS: u32 = 16;
const TICK_BITS: u32 = 6;
const TICK_MASK: u32 = (1 << TICK_BITS) - 1;
const FINGERPRINT_BITS: u32 = BUCKET_BITS - TICK_BITS;

pub fn is_web_port(port: u16) -> bool {
    matches!(port, 80 | 443)
}

#[derive(Default)]
pub struct IsolatedSyns<F: AddressFamily> {
    /// Indexed by the leading bits of the permuted host. An entry has its other bits, the fingerprint
    /// of the target and the low bits of the tick. A bucket is in ascending order of time.
    buckets: Vec<Vec<F::Host>>,
    /// Secret, so that no sender can fill one bucket.
    seed: u64,
    /// The epochs of a tick.
    tick_length: u32,
    /// No entry is later than this tick, or more than [`TICK_MASK`] earlier.
    last_tick: u32,
}

impl<F: AddressFamily> IsolatedSyns<F> {
    const HOST_BITS: u32 = 8 * size_of::<F::Host>() as u32;

    /// Forgets the SYNs before `window`, and adds the host, destination, port and time of each of `syns`,
    /// which are later than all others.
    pub fn update_syns(
        &mut self,
        mut syns: Vec<(F::Host, F::Address, u16, u32)>,
        window: TrailingWindow,
        seed: u64,
    ) {
        let tick_length = window.epoch_count.div_ceil(TICK_MASK);
        if (seed, tick_length) != (self.seed, self.tick_length) {
            *self = Self { seed, tick_length, ..Self::default() };
        }
        let mut buckets = std::mem::take(&mut self.buckets);
        for bucket in &mut buckets {
            let expired = bucket.iter().take_while(|&&entry| !self.is_unexpired(entry, window));
            bucket.drain(..expired.count());
            bucket.shrink_to(bucket.len() + bucket.len() / 4);
        }
        self.last_tick = window.clock / tick_length;
        syns.retain(|&(.., time)| window.clock - time + time % tick_length < window.epoch_count);
        syns.sort_unstable_by_key(|&(.., time)| time);
        for (host, destination, port, time) in syns {
            let (index, host_bits) = self.split_host(host.into());
            let fingerprint = self.compute_fingerprint(destination, port);
            let low_bits = u32::from(fingerprint) << TICK_BITS | (time / tick_length) & TICK_MASK;
            buckets.resize_with(1 << BUCKET_BITS, Vec::new);
            let bucket = &mut buckets[index];
            if bucket.len() == bucket.capacity() {
                bucket.reserve_exact(1 + bucket.len() / 8);
            }
            bucket.extend(F::Host::try_from(host_bits << BUCKET_BITS | u64::from(low_bits)).ok());
        }
        self.buckets = buckets;
    }

    /// Returns the fingerprint of the target of each SYN of `host` in `window`.
    pub fn list_fingerprints(
        &self,
        host: u64,
        window: TrailingWindow,
    ) -> impl Iterator<Item = u16> {
        let (index, host_bits) = self.split_host(host);
        let entries = self.buckets.get(index).into_iter().flatten().copied();
        let is_match = move |&entry: &F::Host| {
            Into::<u64>::into(entry) >> BUCKET_BITS == host_bits && self.is_unexpired(entry, window)
        };
        entries.filter(is_match).map(|entry| Into::<u64>::into(entry) as u16 >> TICK_BITS)
    }

    /// No two addresses of an IPv4 /22 have the same fingerprint for one `port`.
    pub fn compute_fingerprint(&self, destination: F::Address, port: u16) -> u16 {
        let address: u128 = destination.into();
        let hash = FixedState::with_seed(self.seed).hash_one((address >> FINGERPRINT_BITS, port));
        (hash as u16 ^ address as u16) % (1 << FINGERPRINT_BITS)
    }

    /// Returns the index of the bucket of `host`, and its other bits.
    fn split_host(&self, host: u64) -> (usize, u64) {
        let permuted = host.wrapping_mul(self.seed | 1) << (u64::BITS - Self::HOST_BITS);
        let index = permuted >> (u64::BITS - BUCKET_BITS);
        (index as usize, permuted << BUCKET_BITS >> (u64::BITS - Self::HOST_BITS + BUCKET_BITS))
    }

    fn is_unexpired(&self, entry: F::Host, window: TrailingWindow) -> bool {
        let age = self.last_tick.wrapping_sub(Into::<u64>::into(entry) as u32) & TICK_MASK;
        window.clock - (self.last_tick - age) * self.tick_length < window.epoch_count
    }
}
