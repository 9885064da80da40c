//! The senders with which the member has recently exchanged data.
//!
//! A *contact* is a 32-bit hash, either of a server whose data any address of the member has received,
//! or of a host together with a /24 or /48 of the member that has sent it requests or data.

use std::mem;

use foldhash::HashSet;
use sodalis_flow::FlowRecord;
use sodalis_sketch::Vector;

use super::classify::{MAX_EMPTY_SEGMENT_BYTES, Purpose, classify_record, get_packet_bytes};
use crate::settings::{Rules, Structure};

/// The memory of one contact in a hash table that has just doubled.
const CONTACT_BYTES: usize = 12;
/// Set in the contacts of servers. They are many, and a collision with one would excuse any suspect.
const IS_SERVER: u32 = 1 << 31;

/// Returns the contact of the server `host`.
#[inline(always)]
pub fn hash_server(host: u64) -> u32 {
    hash_peer(host, u64::MAX) | IS_SERVER
}

/// Returns the contact of `host` and the member's prefix at `own_prefix`. Collectors and the gateway
/// must agree on it, so it uses no library hash that may change.
#[inline(always)]
pub fn hash_peer(host: u64, own_prefix: u64) -> u32 {
    let mixed = host.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ own_prefix;
    ((mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 33) as u32
}

/// Returns whether the outbound `record` is a request or data. A flood's victim sends the other
/// records too: SYN-ACKs, resets, bare ACKs, ICMP errors and the answers of its servers.
pub fn is_voluntary(record: &FlowRecord) -> bool {
    match classify_record(record) {
        Some((Vector::AckRst, _)) => get_packet_bytes(record) > MAX_EMPTY_SEGMENT_BYTES,
        Some((Vector::IcmpReply, _)) | None => false,
        Some((_, purpose)) => {
            !matches!(purpose, Purpose::Amplified | Purpose::Answer | Purpose::Lookup)
        }
    }
}

/// Each contact is kept for one to two times the age of the oldest record that counts.
#[derive(Default)]
pub struct Contacts {
    current: HashSet<u32>,
    previous: HashSet<u32>,
    /// The epochs since `current` was empty.
    age: u32,
}

impl Contacts {
    pub fn add_contacts(&mut self, contacts: impl Iterator<Item = u32>, rules: &Rules) {
        let max_count = rules.get_budget_bytes(Structure::Contacts) / CONTACT_BYTES / 2;
        for contact in contacts {
            if self.current.len() >= max_count {
                self.start_generation();
            }
            self.current.insert(contact);
        }
    }

    pub fn contains_contact(&self, contact: u32) -> bool {
        self.current.contains(&contact) || self.previous.contains(&contact)
    }

    pub fn open_epoch(&mut self, rules: &Rules) {
        self.age += 1;
        if self.age >= rules.bucket_count {
            self.start_generation();
        }
    }

    fn start_generation(&mut self) {
        mem::swap(&mut self.current, &mut self.previous);
        self.current.clear();
        self.age = 0;
    }
}
