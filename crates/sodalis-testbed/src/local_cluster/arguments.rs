//! The size and the settings of a test cluster.

use std::path::PathBuf;

use anyhow::ensure;
use clap::builder::RangedU64ValueParser;
use serde::{Deserialize, Serialize};
use sodalis_generator::get_member_name;
use sodalis_host::get_unix_millis;
use sodalis_ledger::Retention;
use sodalis_protocol::config::{MAX_MEMBER_COUNT, MIN_REPORTERS, Timing};
use sodalis_protocol::{DetectionSettings, Epoch, GroupSet, Name};
use sodalis_sketch::{LayoutParameters, LayoutPreset};

const MAX_NODES_PER_GROUP: u64 = 256;
const MAX_COLLECTORS_PER_MEMBER: u64 = 16;

/// The options that every command with a test cluster shares.
#[derive(Clone, Debug, clap::Args)]
pub struct ClusterArguments {
    /// Members, each with a gateway.
    #[arg(long, value_name = "N", default_value_t = 5,
          value_parser = RangedU64ValueParser::<usize>::from(1..=MAX_MEMBER_COUNT as u64))]
    pub members: usize,
    /// Aggregator groups: 3, or 4 to keep publishing while one of them is down.
    #[arg(long, value_name = "N", default_value = "3", value_parser = parse_group_count)]
    pub groups: GroupSet,
    /// Aggregator nodes in each group.
    #[arg(long, value_name = "N", default_value_t = 3,
          value_parser = RangedU64ValueParser::<usize>::from(3..=MAX_NODES_PER_GROUP))]
    pub nodes_per_group: usize,
    /// Nodes of each group that take part in its elections: 3 or 5.
    #[arg(long, value_name = "N", default_value_t = 3)]
    pub voters_per_group: usize,
    /// Collectors of each member. The first is embedded in the gateway.
    #[arg(long, value_name = "N", default_value_t = 1,
          value_parser = RangedU64ValueParser::<usize>::from(1..=MAX_COLLECTORS_PER_MEMBER))]
    pub collectors_per_member: usize,
    /// The epoch length [default: 10].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=600))]
    pub epoch_seconds: Option<u64>,
    /// The sketch's capacities: default, or large for an upload of 3 MB.
    #[arg(long, value_name = "NAME")]
    pub layout: Option<LayoutPreset>,
    /// Members that must report a prefix before it is released [default: 3].
    #[arg(long, value_name = "N",
          value_parser = RangedU64ValueParser::<usize>::from(MIN_REPORTERS as u64..=MAX_MEMBER_COUNT as u64))]
    pub min_reporters: Option<usize>,
    /// A TOML file with the consortium's `[timing]`, `[layout]` and `[detection]` tables.
    #[arg(long, value_name = "FILE")]
    pub settings: Option<PathBuf>,
    /// How long nodes and gateways keep results, such as 10m [default: 7d].
    #[arg(long, value_name = "DURATION")]
    pub retention: Option<Retention>,
    /// The first of the consecutive ports to use [default: a free range].
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: Option<u16>,
}

/// The consortium's settings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub min_reporters: usize,
    pub timing: Timing,
    pub layout: LayoutParameters,
    pub detection: DetectionSettings,
}

impl Default for Settings {
    fn default() -> Self {
        let (timing, layout, detection) = Default::default();
        Self { min_reporters: MIN_REPORTERS, timing, layout, detection }
    }
}

/// What a new cluster consists of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSpecification {
    pub members: Vec<Name>,
    #[serde(default = "get_groups_of_first_format")]
    pub groups: GroupSet,
    pub nodes_per_group: usize,
    pub voters_per_group: usize,
    /// With 0, the members have keys but no processes.
    pub collectors_per_member: usize,
    pub base_port: Option<u16>,
    pub retention: Option<Retention>,
    pub first_epoch: Epoch,
    pub settings: Settings,
}

pub fn parse_group_count(text: &str) -> anyhow::Result<GroupSet> {
    GroupSet::with_count(text.parse()?).map_err(anyhow::Error::msg)
}

fn get_groups_of_first_format() -> GroupSet {
    GroupSet::THREE
}

impl ClusterArguments {
    /// Returns a cluster whose first epoch is the current one.
    pub fn create_specification(&self) -> anyhow::Result<ClusterSpecification> {
        let Self { nodes_per_group, voters_per_group, collectors_per_member, base_port, .. } =
            *self;
        ensure!(
            matches!(voters_per_group, 3 | 5),
            "--voters-per-group is {voters_per_group}, expected 3 or 5"
        );
        let mut settings: Settings = self
            .settings
            .as_deref()
            .map(sodalis_host::read_settings_file)
            .transpose()?
            .unwrap_or_default();
        settings.min_reporters = self.min_reporters.unwrap_or(settings.min_reporters);
        if let Some(preset) = self.layout {
            settings.layout = settings.layout.apply_preset(preset);
        }
        let timing = &mut settings.timing;
        timing.epoch_seconds = self.epoch_seconds.unwrap_or(timing.epoch_seconds);
        ensure!(
            (1..=600).contains(&timing.epoch_seconds),
            "epoch_seconds is {}, expected 1 to 600",
            timing.epoch_seconds
        );
        Ok(ClusterSpecification {
            members: (0..self.members)
                .map(|index| get_member_name(index).parse())
                .collect::<Result<_, _>>()?,
            groups: self.groups,
            nodes_per_group,
            voters_per_group,
            collectors_per_member,
            base_port,
            retention: self.retention,
            first_epoch: timing.get_epoch_at(get_unix_millis()),
            settings,
        })
    }

    /// Fails if an option has neither its default value nor its value in `existing`.
    pub fn check_existing(&self, existing: &ClusterSpecification) -> anyhow::Result<()> {
        let requested = self.create_specification()?;
        let get_epoch_seconds = |specification: &ClusterSpecification| {
            specification.settings.timing.epoch_seconds as usize
        };
        let get_base_port =
            |specification: &ClusterSpecification| specification.base_port.map_or(0, usize::from);
        for (option, default, requested, existing) in [
            ("members", 5, self.members, existing.members.len()),
            ("groups", 3, self.groups.len(), existing.groups.len()),
            ("nodes-per-group", 3, self.nodes_per_group, existing.nodes_per_group),
            ("voters-per-group", 3, self.voters_per_group, existing.voters_per_group),
            (
                "collectors-per-member",
                1,
                self.collectors_per_member,
                existing.collectors_per_member,
            ),
            ("epoch-seconds", 10, get_epoch_seconds(&requested), get_epoch_seconds(existing)),
            (
                "min-reporters",
                MIN_REPORTERS,
                requested.settings.min_reporters,
                existing.settings.min_reporters,
            ),
            ("base-port", 0, get_base_port(&requested), get_base_port(existing)),
        ] {
            ensure!(
                requested == default || requested == existing,
                "--{option} is {requested}, but the existing cluster has {existing}"
            );
        }
        ensure!(
            self.retention.is_none() || self.retention == existing.retention,
            "--retention differs from the retention of the existing cluster"
        );
        ensure!(
            self.layout.is_none() || requested.settings.layout == existing.settings.layout,
            "--layout differs from the layout of the existing cluster"
        );
        ensure!(
            self.settings.is_none() || requested.settings == existing.settings,
            "--settings differs from the settings of the existing cluster"
        );
        Ok(())
    }
}
