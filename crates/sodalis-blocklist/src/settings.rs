//! The `[blocklist]` table of `gateway.toml`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use super::Format;

const MAX_EXPIRY_SECONDS: u64 = 86_400;
const MAX_ENTRY_LIMIT: usize = 1_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BlocklistSettings {
    /// Makes the firewall and router outputs drop traffic. It is off by default because source
    /// addresses can be spoofed. Turn it on once the dry-run figures are acceptable. See
    /// `journal/blocklist.md`.
    pub enforce: bool,
    /// Lists whole /24s and /48s, which also stops sources that rotate their address. It is off by
    /// default because it blocks their neighbours. Turn it on if only known clients need access.
    pub include_prefixes: bool,
    /// How long a source stays listed after the close of the last epoch that released it.
    pub expiry_seconds: u64,
    pub max_entries: usize,
    /// The lowest `min_members` of a listed source.
    pub min_members: u16,
    /// The limit of each rule that matches reflected traffic.
    pub reflector_bytes_per_second: u32,
    pub outputs: Vec<OutputSettings>,
}

impl Default for BlocklistSettings {
    fn default() -> Self {
        Self {
            enforce: false,
            include_prefixes: false,
            expiry_seconds: 600,
            max_entries: 50_000,
            min_members: 3,
            reflector_bytes_per_second: 1_250_000,
            outputs: Vec::new(),
        }
    }
}

/// A file that the gateway replaces whenever the blocklist changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutputSettings {
    pub format: Format,
    pub path: PathBuf,
    /// A program and its arguments, run after each update without a shell.
    #[serde(default)]
    pub command: Vec<String>,
}

impl BlocklistSettings {
    pub fn validate_fields(&self) -> anyhow::Result<()> {
        let Self { expiry_seconds, max_entries, .. } = self;
        ensure!(
            (1..=MAX_EXPIRY_SECONDS).contains(expiry_seconds),
            "blocklist.expiry_seconds = {expiry_seconds} must be 1 to {MAX_EXPIRY_SECONDS}"
        );
        ensure!(
            (1..=MAX_ENTRY_LIMIT).contains(max_entries),
            "blocklist.max_entries = {max_entries} must be 1 to {MAX_ENTRY_LIMIT}"
        );
        ensure!(
            self.reflector_bytes_per_second > 0,
            "blocklist.reflector_bytes_per_second must be at least 1"
        );
        let mut paths = BTreeSet::new();
        for OutputSettings { path, .. } in &self.outputs {
            ensure!(paths.insert(path), "two blocklist.outputs have the path {}", path.display());
        }
        Ok(())
    }
}
