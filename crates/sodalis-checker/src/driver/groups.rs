//! Writes a cluster whose groups differ in their nodes and voters.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use toml::Table;

use super::machine::run_command;
use crate::cluster::{GROUP_NAMES, QUORUM, load_config};

/// Each group's name, node count and voter count.
const GROUP_SIZES: [(&str, u8, u8); 4] = [("a", 5, 3), ("b", 3, 3), ("c", 5, 5), ("d", 3, 3)];
const MAX_NODE_COUNT: u8 = 5;

#[derive(Clone, Copy, Default, clap::Args)]
pub struct GroupOption {
    /// Aggregator groups, 3 or 4. With 4, the outage of one group excuses nothing [default: 3]
    #[arg(long = "groups", value_name = "N", value_parser = clap::value_parser!(u8).range(3..=4))]
    pub count: Option<u8>,
    /// On separate or emulated machines, give every group 3 voters and no other node
    #[arg(long)]
    pub equal_groups: bool,
}

impl GroupOption {
    /// Returns the same option for `sodalis cluster`.
    pub(super) fn to_argument(self) -> Option<String> {
        self.count.map(|count| format!("--groups={count}"))
    }

    /// Returns each group's name, node count and voter count.
    pub(super) fn list_sizes(self) -> impl Iterator<Item = (&'static str, u8, u8)> {
        let equal_sizes = GROUP_NAMES.map(|name| (name, 3, 3));
        let sizes = if self.equal_groups { equal_sizes } else { GROUP_SIZES };
        sizes.into_iter().take(self.count.map_or(QUORUM, usize::from))
    }
}

/// Runs `cluster init` with `arguments`, which gives all groups one size, and applies `GROUP_SIZES`.
pub fn create_cluster_files(
    sodalis: &Path,
    hosts_path: &Path,
    directory: &Path,
    groups: GroupOption,
    arguments: &[String],
) -> Result<()> {
    run_command(
        Command::new(sodalis)
            .args(["cluster", "init", "--nodes-per-group", &MAX_NODE_COUNT.to_string()])
            .arg("--hosts")
            .arg(hosts_path)
            .arg("--dir")
            .arg(directory)
            .args(groups.to_argument())
            .args(arguments),
    )?;
    let topology_path = directory.join("topology.json");
    let mut topology: serde_json::Value = serde_json::from_slice(&fs::read(&topology_path)?)?;
    let processes = topology["processes"].as_array_mut().context("topology.json has no list")?;
    for (group, node_count, voter_count) in groups.list_sizes() {
        let get_name = |number| format!("{group}{number}");
        let get_directory = |number| directory.join("aggregators").join(get_name(number));
        let voters = (1..=voter_count)
            .map(|number| {
                Ok((get_name(number), load_config(&get_directory(number))?["address"].clone()))
            })
            .collect::<Result<Table>>()?;
        for number in 1..=node_count {
            let mut config = load_config(&get_directory(number))?;
            config.insert("voters".into(), voters.clone().into());
            fs::write(get_directory(number).join("config.toml"), config.to_string())?;
        }
        for number in node_count + 1..=MAX_NODE_COUNT {
            processes.retain(|process| process["name"] != get_name(number));
            fs::remove_dir_all(get_directory(number))?;
        }
    }
    Ok(fs::write(topology_path, topology.to_string())?)
}
