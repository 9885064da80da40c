//! The allowlist that operators change while the gateway runs.

use std::net::IpAddr;

use anyhow::{Context, bail, ensure};
use ipnet::IpNet;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_host::{Disk, ignore_not_found, write_durably};

use crate::canonicalize_prefix;

/// In the data directory.
pub const ALLOWLIST_FILE: &str = "allowlist-v1.json";
const MAX_REASON_LENGTH: usize = 500;
pub const MAX_ALLOWLIST_LENGTH: usize = 10_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AllowlistEntry {
    pub prefix: IpNet,
    pub reason: String,
    pub added: Timestamp,
    /// `None` for a permanent entry.
    pub expires: Option<Timestamp>,
}

/// The body of `POST /v1/allowlist`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AllowlistRequest {
    /// An address or a prefix.
    pub prefix: String,
    pub reason: String,
    pub expires_in_seconds: Option<u32>,
}

/// Parses a prefix, or an address as the prefix that contains only it.
pub fn parse_prefix(text: &str) -> anyhow::Result<IpNet> {
    let text = text.trim();
    let parse_address = |_| text.parse().map(|address: IpAddr| address.into());
    let Ok(prefix) = text.parse::<IpNet>().or_else(parse_address).map(canonicalize_prefix) else {
        bail!("{text:?} is neither an IP address nor a prefix");
    };
    let enclosing = prefix.trunc();
    ensure!(prefix == enclosing, "{prefix} has host bits set; the enclosing prefix is {enclosing}");
    Ok(prefix)
}

impl AllowlistEntry {
    pub fn from_request(request: AllowlistRequest, now: Timestamp) -> anyhow::Result<Self> {
        let reason = request.reason.trim().to_owned();
        ensure!(
            (1..=MAX_REASON_LENGTH).contains(&reason.chars().count())
                && !reason.contains(char::is_control),
            "reason must be one line of 1 to {MAX_REASON_LENGTH} characters"
        );
        ensure!(request.expires_in_seconds != Some(0), "the expiry must be at least 1 second");
        let lifetime =
            request.expires_in_seconds.map(|s| jiff::SignedDuration::from_secs(s.into()));
        let expires = lifetime.map(|lifetime| now.checked_add(lifetime)).transpose()?;
        Ok(Self { prefix: parse_prefix(&request.prefix)?, reason, added: now, expires })
    }

    pub fn is_active(&self, now: Timestamp) -> bool {
        self.expires.is_none_or(|expires| now < expires)
    }
}

/// Fails on a damaged file, because an empty allowlist would block what the operator protected.
pub fn read_allowlist(disk: &dyn Disk) -> anyhow::Result<Vec<AllowlistEntry>> {
    let read_entries = || match ignore_not_found(disk.read_file(ALLOWLIST_FILE))? {
        Some(bytes) => anyhow::Ok(serde_json::from_slice(&bytes)?),
        None => Ok(Vec::new()),
    };
    let mut entries: Vec<AllowlistEntry> = read_entries()
        .with_context(|| format!("cannot read {ALLOWLIST_FILE} in the data directory"))?;
    entries.iter_mut().for_each(|entry| entry.prefix = canonicalize_prefix(entry.prefix));
    Ok(entries)
}

pub fn write_allowlist(disk: &dyn Disk, entries: &[AllowlistEntry]) -> std::io::Result<()> {
    write_durably(disk, ALLOWLIST_FILE, &[&serde_json::to_vec_pretty(entries)?])
}
