//! Identifiers.

use std::fmt;
use std::ops::Add;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::GroupId;

/// An epoch number: its start in Unix seconds, divided by the consortium's `epoch_seconds`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Epoch(pub u64);

impl Epoch {
    pub fn get_previous(self) -> Option<Self> {
        self.0.checked_sub(1).map(Self)
    }

    /// Returns which of two network paths carries this epoch's uploads and gates.
    ///
    /// BBR, on a host or in a tunnel, throttles a connection 10 s after its lowest round-trip time.
    /// On a path that has a burst every 10 s, that is during the next burst.
    pub fn get_path_index(self) -> usize {
        (self.0 % 2) as usize
    }
}

impl Add<u64> for Epoch {
    type Output = Self;

    /// Saturates, because epoch numbers arrive from the network.
    fn add(self, count: u64) -> Self {
        Self(self.0.saturating_add(count))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The name of a member, node or collector. It is safe in a path, metric label or log line.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(Arc<str>);

#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "name {0:?} must be 1 to 63 ASCII letters, digits, '-', '_' or '.', and start with a letter or digit"
)]
pub struct NameError(String);

impl Name {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Name {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        let is_valid = text.len() <= 63
            && text.starts_with(|first: char| first.is_ascii_alphanumeric())
            && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if !is_valid {
            return Err(NameError(text.chars().take(80).collect()));
        }
        Ok(Self(text.into()))
    }
}

impl TryFrom<String> for Name {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        text.parse()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// Returns whether `text` has the form `host:port`, and so is safe to log.
pub fn is_network_address(text: &str) -> bool {
    text.len() <= 260
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.:[]".contains(&byte))
        && text
            .rsplit_once(':')
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

/// An organization that holds keys: an aggregator group or a member.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Party {
    Group(GroupId),
    Member(Name),
}

impl fmt::Display for Party {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Group(group) => write!(formatter, "group {group}"),
            Self::Member(name) => write!(formatter, "member {name}"),
        }
    }
}

/// A BLAKE3 hash. Hexadecimal in text formats.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "hex_array")] pub [u8; 32]);

impl Digest {
    /// Returns 32 bytes from the system's secure random generator.
    pub fn generate_random() -> Self {
        Self(generate_random_bytes())
    }

    /// Hashes `bytes` in the domain `context`.
    pub fn hash_bytes(context: &str, bytes: &[u8]) -> Self {
        Self(blake3::derive_key(context, bytes))
    }

    /// Hashes the binary encoding of `value` in the domain `context`.
    pub fn hash_value(context: &str, value: &impl Serialize) -> Self {
        Self::hash_bytes(context, &crate::rpc::encode_value(value))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..6]))
    }
}

impl FromStr for Digest {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        hex_array::parse_hex(text).map(Self)
    }
}

/// Reads the system's secure random generator.
pub fn generate_random_bytes() -> [u8; 32] {
    let mut bytes = [0; 32];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system random generator failed");
    bytes
}

/// Serializes a byte array as lowercase hexadecimal in text formats, and as bytes otherwise.
pub mod hex_array {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn parse_hex<const N: usize>(text: &str) -> Result<[u8; N], String> {
        let mut bytes = [0; N];
        hex::decode_to_slice(text, &mut bytes)
            .map_err(|_| format!("expected {} hexadecimal digits", 2 * N))?;
        Ok(bytes)
    }

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(&hex::encode(bytes))
        } else {
            serializer.serialize_bytes(bytes)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
        deserializer: D,
    ) -> Result<[u8; N], D::Error> {
        if deserializer.is_human_readable() {
            return parse_hex(&String::deserialize(deserializer)?).map_err(D::Error::custom);
        }
        serde_bytes::deserialize(deserializer)
    }
}
