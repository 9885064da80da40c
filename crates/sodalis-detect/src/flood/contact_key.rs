//! The hash of [`super::contacts`]. A member's collectors and its gateway must agree on it, so it uses no
//! library hash that may change.

use serde::{Deserialize, Serialize};

/// Set in the contacts of servers. They are many, and a collision with one would excuse any suspect.
pub(super) const IS_SERVER: u32 = 1 << 31;

/// Selects the hash's two multipliers. Without a secret key, the holder of an IPv6 /32 finds an own address with
/// the contact of any peer. The default is public, and gives the leading 31 bits of release 0.4.0's hash. It has no `Debug`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ContactKey {
    secret: [[u8; 8]; 2],
    /// Whether contacts have all 32 bits and no [`IS_SERVER`], as in release 0.4.0.
    #[serde(skip)]
    pub(crate) is_untagged: bool,
}

impl ContactKey {
    pub fn generate_key() -> Self {
        Self { secret: rand::random(), is_untagged: false }
    }

    /// Returns the key that a gateway of release 0.4.0 implies.
    pub fn create_untagged() -> Self {
        Self { is_untagged: true, ..Self::default() }
    }

    /// Returns the contact of the server `host`.
    #[inline(always)]
    pub(crate) fn hash_server(&self, host: u64) -> u32 {
        self.hash_peer(host, u64::MAX) | (u32::from(!self.is_untagged) * IS_SERVER)
    }

    /// Returns the contact of `host` and the member's prefix at `own_prefix`.
    #[inline(always)]
    pub(crate) fn hash_peer(&self, host: u64, own_prefix: u64) -> u32 {
        // The multipliers stay odd.
        let [first, second] = self.secret.map(|bytes| u64::from_le_bytes(bytes) << 1);
        let mixed = host.wrapping_mul(0x9e37_79b9_7f4a_7c15 ^ first) ^ own_prefix;
        ((mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93 ^ second) >> 32) as u32
            >> u32::from(!self.is_untagged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn untagged_key_gives_the_contacts_of_release_0_4_0() {
        let key = ContactKey::create_untagged();
        assert_eq!(
            [key.hash_peer(0x2d01_0203, 0xc6_1209), key.hash_server(0x2d01_0203)],
            [0xca50_2bac, 0xc6d1_a250]
        );
    }
}
