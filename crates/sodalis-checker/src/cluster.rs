//! The files that `sodalis cluster up` writes.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ipnet::IpNet;
use nix::sched::{CloneFlags, setns};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::history::{Consortium, Group};

/// A consortium has the first three of these groups, or all four.
pub const GROUP_NAMES: [&str; 4] = ["a", "b", "c", "d"];
/// The groups that a result needs.
pub const QUORUM: usize = 3;
/// The time from the close until the uploads start, by default.
pub const UPLOAD_OFFSET_MS: u64 = 150;
const DEFAULT_EXPIRY_SECONDS: u64 = 600;

/// One entry of `cluster.json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Process {
    pub role: String,
    pub name: String,
    pub pid: i32,
    pub command: Vec<String>,
    pub data_dir: PathBuf,
    pub http_addr: String,
    pub group: Option<String>,
    pub flow_addr: Option<String>,
    #[serde(default)]
    pub address_space: Vec<IpNet>,
    #[serde(default)]
    pub unused_space: Vec<IpNet>,
    /// The namespace whose loopback interface has `http_addr` and `flow_addr`, if not the caller's.
    pub network_namespace: Option<PathBuf>,
}

impl Process {
    pub fn get_config_path(&self) -> Result<&Path> {
        let path = self.command.iter().skip_while(|argument| *argument != "--config").nth(1);
        Ok(Path::new(
            path.with_context(|| format!("the command of {} has no --config", self.name))?,
        ))
    }

    pub fn load_config(&self) -> Result<toml::Table> {
        Ok(read_file(self.get_config_path()?)?.parse()?)
    }

    /// Makes the calling thread's new sockets and child processes use `network_namespace`.
    pub fn enter_namespace(&self) -> Result<()> {
        let Some(path) = &self.network_namespace else { return Ok(()) };
        setns(File::open(path)?, CloneFlags::CLONE_NEWNET)
            .with_context(|| format!("cannot enter {}", path.display()))
    }
}

/// Returns `blocklist.expiry_seconds` of a gateway's `config`.
pub fn get_expiry_seconds(config: &toml::Table) -> u64 {
    let value = config.get("blocklist").and_then(|table| table.get("expiry_seconds")?.as_integer());
    value.map_or(DEFAULT_EXPIRY_SECONDS, i64::cast_unsigned)
}

/// Returns the member of a gateway such as `m01`, or of a separate collector such as `m01-c1`.
pub fn get_member_name(process_name: &str) -> &str {
    process_name.split_once("-c").map_or(process_name, |(member, _)| member)
}

/// One entry of `topology.json`.
#[derive(Clone, Deserialize)]
pub struct Assignment {
    pub role: String,
    pub name: String,
    pub host: String,
}

pub struct Cluster {
    /// The processes on this machine.
    pub processes: Vec<Process>,
    /// The processes on all machines.
    pub assignments: Vec<Assignment>,
    /// All members of the consortium.
    pub members: Vec<String>,
    pub epoch_ms: u64,
    pub consortium: Consortium,
}

impl Cluster {
    pub fn load_directory(directory: &Path) -> Result<Self> {
        let consortium: serde_json::Value =
            toml::from_str(&read_file(&directory.join("consortium.toml"))?)?;
        let configuration = &consortium["versions"][0]["configuration"];
        let members = configuration["members"].as_object().context("no members table")?;
        let get_timing =
            |key: &str| configuration["timing"][key].as_u64().with_context(|| format!("no {key}"));
        let assignments = load_assignments(directory)?;
        let load_group = |name: &str| {
            let nodes = list_nodes(&assignments, name);
            let node = nodes.first().with_context(|| format!("group {name} has no node"))?;
            let config = load_config(&directory.join("aggregators").join(&node.name))?;
            let voters = config.get("voters").and_then(|voters| voters.as_table());
            let group = Group {
                signing_key: String::deserialize(&configuration["groups"][name]["signing_key"])?,
                voters: voters.context("no voters table")?.keys().cloned().collect(),
                node_count: nodes.len(),
            };
            Ok((name.to_owned(), group))
        };
        let scan_window = &configuration["detection"]["scan_window_seconds"];
        Ok(Self {
            consortium: Consortium {
                id: String::deserialize(&configuration["consortium_id"])?,
                groups: list_group_names(&assignments)
                    .into_iter()
                    .map(load_group)
                    .collect::<Result<_>>()?,
                max_seal_deadline_ms: get_timing("max_seal_deadline_ms")?,
                vote_deadline_ms: get_timing("vote_deadline_ms")?,
                scan_window_ms: scan_window.as_u64().context("no scan_window_seconds")? * 1000,
                retention_ms: load_retention_ms(directory, &assignments)?,
            },
            processes: load_processes(&directory.join("cluster.json"))?,
            assignments,
            members: members.keys().cloned().collect(),
            epoch_ms: get_timing("epoch_seconds")? * 1000,
        })
    }

    /// Returns the names of the processes that receive the records of `member`, its gateway first.
    pub fn list_collector_names(&self, member: &str) -> Vec<&str> {
        let names = self.assignments.iter().map(|assignment| assignment.name.as_str());
        names.filter(|name| get_member_name(name) == member).collect()
    }

    pub fn list_gateways(&self) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(|process| process.role == "gateway")
    }
}

/// Returns the groups that have a node among `assignments`.
pub fn list_group_names(assignments: &[Assignment]) -> Vec<&'static str> {
    GROUP_NAMES.into_iter().filter(|group| !list_nodes(assignments, group).is_empty()).collect()
}

pub fn list_nodes<'a>(assignments: &'a [Assignment], group: &str) -> Vec<&'a Assignment> {
    let nodes = assignments.iter().filter(|assignment| assignment.role == "aggregator");
    nodes.filter(|node| node.name.starts_with(group)).collect()
}

pub fn load_assignments(directory: &Path) -> Result<Vec<Assignment>> {
    load_processes(&directory.join("topology.json"))
}

pub fn load_config(process_directory: &Path) -> Result<toml::Table> {
    Ok(read_file(&process_directory.join("config.toml"))?.parse()?)
}

/// Returns the `retention` of the first gateway, which `sodalis cluster` writes in seconds.
fn load_retention_ms(directory: &Path, assignments: &[Assignment]) -> Result<Option<u64>> {
    let gateway = assignments.iter().find(|assignment| assignment.role == "gateway");
    let config =
        load_config(&directory.join("gateways").join(&gateway.context("no gateway")?.name))?;
    let Some(value) = config.get("retention") else { return Ok(None) };
    let seconds = value.as_str().and_then(|text| text.strip_suffix('s')?.parse::<u64>().ok());
    let seconds = seconds.with_context(|| format!("retention is {value}, expected seconds"))?;
    Ok(Some(seconds * 1000))
}

fn load_processes<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let mut document: serde_json::Value = serde_json::from_str(&read_file(path)?)?;
    Ok(serde_json::from_value(document["processes"].take())?)
}

fn read_file(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
