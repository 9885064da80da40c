//! The key of the hash functions of a layout.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ids::hex_array;

/// Keys the sketch's shard bijection and hash seeds, so that an outsider cannot aim at one shard.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct LayoutKey(#[serde(with = "hex_array")] pub [u8; 32]);

impl fmt::Debug for LayoutKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LayoutKey(<redacted>)")
    }
}
