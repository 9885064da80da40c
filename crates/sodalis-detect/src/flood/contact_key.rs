//! The hash of [`super::contacts`]. A member's collectors and its gateway must agree on it, so it uses no
//! library hash that may change.

use serde::{Deserialize, Serialize};

/// Set in the contacts of servers. They are many, and a collision with one would excuse any suspect.
pub(super) const IS_SERVER: u32 = 1 << 31;

/// Selects the hash's two multipliers. Without a secret key, the holder of an IPv6 /32 finds an own address with
/// the contact of any peer. The default is the public hash of release 0.4.0. It has no `Debug`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ContactKey([[u8; 8]; 2]);

impl ContactKey {
    pub fn generate_key() -> Self {
        Self(rand::random())
    }

    /// Returns the contact of the server `host`.
    #[inline(always)]
    pub(crate) fn hash_server(&self, host: u64) -> u32 {
        self.hash_peer(host, u64::MAX) | IS_SERVER
    }

    /// Returns the contact of `host` and the member's prefix at `own_prefix`.
    #[inline(always)]
    pub(crate) fn hash_peer(&self, host: u64, own_prefix: u64) -> u32 {
        // The multipliers stay odd.
        let [first, second] = self.0.map(|bytes| u64::from_le_bytes(bytes) << 1);
        let mixed = host.wrapping_mul(0x9e37_79b9_7f4a_7c15 ^ first) ^ own_prefix;
        ((mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93 ^ second) >> 33) as u32
    }
}
