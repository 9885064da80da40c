//! The allowlist that operators change while the gateway runs.

use std::cmp::Reverse;
use std::fmt;
use std::net::IpAddr;

use anyhow::{Context, bail, ensure};
use ipnet::IpNet;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_host::{Disk, decode_json_file, ignore_not_found, write_json_file};

use crate::canonicalize_prefix;

/// In the data directory.
pub const ALLOWLIST_FILE: &str = "allowlist-v1.json";
/// Beside it, for the case that it is damaged.
const COPY_FILE: &str = "allowlist-copy-v1.json";
/// Format 1 is the array of the entries, without a checksum.
const FORMAT: u32 = 2;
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

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AllowlistFile<E> {
    format: u32,
    entries: E,
}

#[derive(Debug)]
struct UnknownFormat(u32);

impl fmt::Display for UnknownFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "its format is {}, expected {FORMAT}", self.0)
    }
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
    Ok(read_entries(disk, ALLOWLIST_FILE)?.unwrap_or_default())
}

/// Returns `None` if the file is absent.
fn read_entries(disk: &dyn Disk, path: &str) -> anyhow::Result<Option<Vec<AllowlistEntry>>> {
    let decode_entries = || match ignore_not_found(disk.read_file(path))? {
        Some(bytes) if is_format_1(&bytes) => Ok(Some(serde_json::from_slice(&bytes)?)),
        Some(bytes) => {
            let AllowlistFile { format, entries } = decode_json_file(&bytes)?;
            ensure!(format == FORMAT, UnknownFormat(format));
            Ok(Some(entries))
        }
        None => Ok(None),
    };
    let entries: Option<Vec<AllowlistEntry>> =
        decode_entries().with_context(|| format!("cannot read {path} in the data directory"))?;
    let Some(mut entries) = entries else { return Ok(None) };
    entries.iter_mut().for_each(|entry| entry.prefix = canonicalize_prefix(entry.prefix));
    // Format 1 can hold a prefix and its IPv4-mapped form.
    entries.sort_by_key(|entry| (entry.prefix, Reverse(entry.expires.unwrap_or(Timestamp::MAX))));
    entries.dedup_by_key(|entry| entry.prefix);
    Ok(Some(entries))
}

fn is_format_1(bytes: &[u8]) -> bool {
    bytes.trim_ascii_start().starts_with(b"[")
}

/// Like [`read_allowlist`], but takes the copy in place of a damaged file. It then also returns the damage.
pub fn recover_allowlist(
    disk: &dyn Disk,
) -> anyhow::Result<(Vec<AllowlistEntry>, Option<anyhow::Error>)> {
    match read_allowlist(disk) {
        Ok(entries) => Ok((entries, None)),
        Err(error) => match read_entries(disk, COPY_FILE) {
            Ok(Some(entries)) if !error.is::<UnknownFormat>() => Ok((entries, Some(error))),
            _ => Err(error),
        },
    }
}

/// Gives both files the `entries` from [`recover_allowlist`], with a checksum.
pub fn repair_allowlist(disk: &dyn Disk, entries: &[AllowlistEntry]) -> std::io::Result<()> {
    let is_copy_current =
        read_entries(disk, COPY_FILE).is_ok_and(|it| it.as_deref() == Some(entries));
    let bytes = ignore_not_found(disk.read_file(ALLOWLIST_FILE));
    let is_absent = matches!(bytes, Ok(None));
    if is_absent || !is_copy_current {
        // On a full disk, an outdated copy must not stay.
        ignore_not_found(disk.remove_file(COPY_FILE))?;
    }
    if bytes.ok().flatten().is_some_and(|it| is_format_1(&it)) || read_allowlist(disk).is_err() {
        write_allowlist(disk, entries)?;
    }
    if is_absent || is_copy_current { Ok(()) } else { write_entries(disk, COPY_FILE, entries) }
}

/// The copy comes first, so that a change that fails has normally no effect after a restart.
pub fn write_allowlist_with_copy(
    disk: &dyn Disk,
    entries: &[AllowlistEntry],
) -> std::io::Result<()> {
    write_entries(disk, COPY_FILE, entries)?;
    write_allowlist(disk, entries)
}

pub fn write_allowlist(disk: &dyn Disk, entries: &[AllowlistEntry]) -> std::io::Result<()> {
    write_entries(disk, ALLOWLIST_FILE, entries)
}

fn write_entries(disk: &dyn Disk, path: &str, entries: &[AllowlistEntry]) -> std::io::Result<()> {
    write_json_file(disk, path, &AllowlistFile { format: FORMAT, entries })
}

#[cfg(test)]
mod tests {
    use sodalis_host::SystemDisk;

    use super::*;

    #[test]
    fn stored_forms_of_one_prefix_keep_the_later_expiry() {
        let directory = tempfile::tempdir().unwrap();
        let disk = SystemDisk::open_directory(directory.path()).unwrap();
        let create_entry = |prefix: &str, seconds: Option<i64>| AllowlistEntry {
            prefix: prefix.parse().unwrap(),
            reason: "peer".into(),
            added: Timestamp::UNIX_EPOCH,
            expires: seconds.map(|seconds| Timestamp::from_second(seconds).unwrap()),
        };
        for (plain, mapped, expected) in
            [(None, Some(1), None), (Some(1), None, None), (Some(2), Some(1), Some(2))]
        {
            let entries =
                [create_entry("45.1.1.0/24", plain), create_entry("::ffff:45.1.1.0/120", mapped)];
            disk.write_file(ALLOWLIST_FILE, &[&serde_json::to_vec(&entries).unwrap()]).unwrap();
            assert_eq!(read_allowlist(&disk).unwrap(), [create_entry("45.1.1.0/24", expected)]);
        }
    }

    #[test]
    fn copy_follows_a_file_that_is_replaced_or_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let disk = SystemDisk::open_directory(directory.path()).unwrap();
        let [old_entries, new_entries] = ["45.1.1.7", "45.1.1.8"].map(|prefix| {
            let (prefix, reason) = (prefix.to_owned(), "customer".to_owned());
            let request = AllowlistRequest { prefix, reason, expires_in_seconds: None };
            vec![AllowlistEntry::from_request(request, Timestamp::UNIX_EPOCH).unwrap()]
        });
        let start_gateway = || {
            let (entries, _) = recover_allowlist(&disk).ok()?;
            repair_allowlist(&disk, &entries).unwrap();
            Some(entries)
        };
        let damage_file = |path| disk.write_file(path, &[&[0; 100]]).unwrap();
        write_allowlist_with_copy(&disk, &old_entries).unwrap();
        write_allowlist(&disk, &new_entries).unwrap();
        assert_eq!(start_gateway().unwrap(), new_entries);
        for path in [ALLOWLIST_FILE, COPY_FILE, ALLOWLIST_FILE] {
            damage_file(path);
            assert_eq!(start_gateway().unwrap(), new_entries, "path={path}");
        }
        let later_file = AllowlistFile { format: FORMAT + 1, entries: &old_entries };
        write_json_file(&disk, ALLOWLIST_FILE, &later_file).unwrap();
        assert_eq!(start_gateway(), None);
        disk.remove_file(ALLOWLIST_FILE).unwrap();
        assert_eq!(start_gateway().unwrap(), []);
        damage_file(ALLOWLIST_FILE);
        assert_eq!(start_gateway(), None);
    }

    #[test]
    fn inverted_bit_changes_no_entry_unnoticed() {
        let directory = tempfile::tempdir().unwrap();
        let disk = SystemDisk::open_directory(directory.path()).unwrap();
        let (prefix, reason) = ("45.1.1.7".to_owned(), "customer".to_owned());
        let request = AllowlistRequest { prefix, reason, expires_in_seconds: Some(60) };
        let entries = [AllowlistEntry::from_request(request, Timestamp::UNIX_EPOCH).unwrap()];
        write_allowlist(&disk, &entries).unwrap();
        assert_eq!(read_allowlist(&disk).unwrap(), entries);
        let bytes = disk.read_file(ALLOWLIST_FILE).unwrap();
        for bit_index in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            disk.write_file(ALLOWLIST_FILE, &[&damaged]).unwrap();
            assert!(read_allowlist(&disk).is_err(), "bit_index={bit_index}");
        }
    }
}
