//! The `[blocklist]` table of `gateway.toml`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_protocol::{Configuration, Consortium, Epoch};
use sodalis_sketch::{get_member_band, list_upper_bands};

use crate::{EnrichmentSettings, Format, OutputPolicy, parse_root_zone};

const MAX_EXPIRY_SECONDS: u64 = 86_400;
const MAX_ENTRY_LIMIT: usize = 2_000_000;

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
    /// A copy of the DNS root zone, whose name servers are protected like the built-in ones.
    pub root_zone_file: Option<PathBuf>,
    /// No entry is listed that overlaps a prefix with one of these tags.
    pub exclude_tags: Vec<String>,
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
            root_zone_file: None,
            exclude_tags: Vec::new(),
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
    #[serde(default)]
    pub policy: OutputPolicy,
    /// A longer list reaches the `command` of an `nftables` output as differences.
    pub max_script_entries: Option<usize>,
}

/// Returns the values of `min_members` that a result can have under `configuration`.
pub fn list_member_bands(configuration: &Configuration) -> Vec<usize> {
    let upper_bands = list_upper_bands(configuration.members.len(), configuration.min_reporters);
    std::iter::once(configuration.min_reporters).chain(upper_bands).collect()
}

/// Returns the values of `min_members` that a result can meet under `configuration`, but not with
/// only `contributor_count` contributors.
pub fn find_unreachable_min_members(
    configuration: &Configuration,
    contributor_count: usize,
) -> Range<u16> {
    let find_limit = |count| get_member_band(count, count, configuration.min_reporters) + 1;
    find_limit(contributor_count)..find_limit(configuration.members.len())
}

impl OutputSettings {
    pub fn loads_nftables(&self) -> bool {
        self.format == Format::Nftables && !self.command.is_empty()
    }

    /// Returns whether the two differ at most in their `policy`.
    pub fn has_same_loader(&self, other: &Self) -> bool {
        (self.format, &self.path, &self.command, self.max_script_entries)
            == (other.format, &other.path, &other.command, other.max_script_entries)
    }

    /// Returns whether both load nftables with the same command apart from their files, and so fill
    /// the one table of the same ruleset.
    pub fn has_same_table(&self, other: &Self) -> bool {
        self.loads_nftables()
            && other.loads_nftables()
            && self.list_target_words().eq(other.list_target_words())
    }

    /// Returns the words of `command` that may select a machine or a namespace.
    fn list_target_words(&self) -> impl Iterator<Item = &str> {
        const LOCAL_WORDS: [&str; 9] =
            ["nft", "-f", "--file", "sudo", "doas", "-n", "sh", "bash", "-c"];
        let words = self.command.iter().flat_map(|it| it.split([' ', '\'', '"']));
        words.filter(|word| {
            Path::new(word).file_name().is_some_and(|name| {
                Some(name) != self.path.file_name() && LOCAL_WORDS.iter().all(|it| name != *it)
            })
        })
    }

    /// Returns `policy`, limited to the actions that `format` can express.
    pub fn resolve_policy(&self) -> anyhow::Result<OutputPolicy> {
        let mut policy = self.policy.clone();
        self.format.restrict_actions(&mut policy).map(|()| policy)
    }
}

impl BlocklistSettings {
    /// Returns whether the [`crate::Listings`] that were built with `self` also serve `other`.
    pub fn has_same_listings(&self, other: &Self) -> bool {
        (self.include_prefixes, self.expiry_seconds, self.min_members)
            == (other.include_prefixes, other.expiry_seconds, other.min_members)
    }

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
        for (index, output) in self.outputs.iter().enumerate() {
            let path = output.path.display();
            ensure!(paths.insert(&output.path), "two blocklist.outputs have the path {path}");
            if let Some(other) = self.outputs[..index].iter().find(|it| it.has_same_table(output)) {
                bail!(
                    "the blocklist.outputs {} and {path} load the same nftables table, so each would \
                     erase the other; keep one of them",
                    other.path.display()
                );
            }
            ensure!(
                output.max_script_entries.is_none() || output.loads_nftables(),
                "max_script_entries of {path} needs the format nftables and a command"
            );
            output
                .resolve_policy()
                .with_context(|| format!("invalid policy.actions for {path}"))?;
        }
        Ok(())
    }

    /// Fails if a policy needs a database or a list that `enrichment` lacks.
    pub fn check_enrichment(&self, enrichment: &EnrichmentSettings) -> anyhow::Result<()> {
        for tag in &self.exclude_tags {
            enrichment.check_tag(tag).context("invalid blocklist.exclude_tags")?;
        }
        self.outputs.iter().try_for_each(|output| {
            let describe_output = || format!("invalid policy for {}", output.path.display());
            output.policy.check_enrichment(enrichment).with_context(describe_output)
        })
    }

    /// Fails if a `min_members` lies between the bands that results state, because it would exclude
    /// sources that meet it. Returns a warning if it is a band that needs a larger consortium.
    pub fn check_member_bands(
        &self,
        configuration: &Configuration,
    ) -> anyhow::Result<Option<String>> {
        let (bands, mut warning) = (list_member_bands(configuration), None);
        let outputs =
            self.outputs.iter().map(|output| ("outputs.policy.", output.policy.min_members));
        for (table, value) in outputs.chain([("", self.min_members)]) {
            let (value, member_count) = (usize::from(value), configuration.members.len());
            if value > bands[0] && !bands.contains(&value) {
                let cause = format!(
                    "blocklist.{table}min_members = {value}, but the results of {member_count} \
                     members state only the bands {bands:?}"
                );
                let is_higher_band = list_upper_bands(2 * value, 0).any(|band| band == value);
                ensure!(is_higher_band, "{cause}; a band is min_reporters, or 5, 10, 20 and so on");
                warning = Some(format!("{cause}, so it selects no source"));
            }
        }
        Ok(warning)
    }

    /// Like [`Self::check_member_bands`] for the version that governs `epoch`, but it fails only if
    /// no version of `consortium` allows the settings. So a new version never prevents a start.
    pub fn check_member_bands_at(
        &self,
        consortium: &Consortium,
        epoch: Epoch,
    ) -> anyhow::Result<Option<String>> {
        self.check_member_bands(consortium.get_configuration(epoch)).or_else(|error| {
            let mut versions = consortium.get_versions().iter();
            match versions.any(|version| self.check_member_bands(&version.configuration).is_ok()) {
                true => Ok(Some(error.to_string())),
                false => Err(error),
            }
        })
    }

    /// Returns a warning if the list or an output is enforced without `root_zone_file`.
    pub fn check_root_zone(&self) -> Option<String> {
        let is_enforced =
            self.enforce || self.outputs.iter().any(|output| output.policy.enforce == Some(true));
        let warning = "the blocklist is enforced without blocklist.root_zone_file, so forged probes \
                       can get the name servers of some top-level domains blocked";
        (is_enforced && self.root_zone_file.is_none()).then(|| warning.to_owned())
    }

    /// Returns the addresses in `root_zone_file`.
    pub fn read_root_zone(&self) -> anyhow::Result<Vec<IpNet>> {
        let path = self.root_zone_file.as_deref();
        path.map_or(Ok(Vec::new()), |path| sodalis_host::parse_file(path, parse_root_zone))
    }
}
