//! The configuration file of one node.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sodalis_consensus::{MIN_TOLERANT_VOTER_COUNT, ReplicaConfig, Timeouts};
use sodalis_ledger::{Retention, SizeLimit};
use sodalis_protocol::{GroupId, Name, Party, is_network_address};

/// Relative paths are relative to the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub group: GroupId,
    /// Unique within the group.
    pub name: Name,
    /// The socket for members and for the nodes of all groups.
    pub listen: SocketAddr,
    /// The `host:port` at which they reach `listen`.
    pub address: String,
    /// The socket for `/metrics` and `/healthz`.
    pub http_listen: SocketAddr,
    /// The path of `consortium.toml`.
    pub consortium: PathBuf,
    pub key_directory: PathBuf,
    pub data_directory: PathBuf,
    /// How long results are kept.
    #[serde(default)]
    pub retention: Retention,
    /// The oldest results are deleted early if the stored ones exceed this size.
    pub max_result_bytes: Option<SizeLimit>,
    /// The least time without a message from the group's leader before an election.
    #[serde(default = "NodeConfig::get_default_election_timeout_ms")]
    pub election_timeout_ms: u32,
    /// The name and address of each of the group's first voters, equal on all its nodes. Any
    /// other node adds storage and compute without taking part in elections.
    pub voters: BTreeMap<Name, String>,
}

impl NodeConfig {
    fn get_default_election_timeout_ms() -> u32 {
        Timeouts::default().election.as_millis() as u32
    }

    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let mut config: Self = sodalis_host::read_toml_file(path)?;
        anyhow::ensure!(
            config.election_timeout_ms >= 50,
            "invalid {}: election_timeout_ms is {}, expected at least 50",
            path.display(),
            config.election_timeout_ms
        );
        anyhow::ensure!(
            config.voters.len() >= MIN_TOLERANT_VOTER_COUNT,
            "invalid {}: the voter count is {}, expected at least {MIN_TOLERANT_VOTER_COUNT}",
            path.display(),
            config.voters.len()
        );
        anyhow::ensure!(
            config.listen != config.http_listen,
            "invalid {}: listen and http_listen are both {}",
            path.display(),
            config.listen
        );
        let mut addresses = config.voters.values().chain(Some(&config.address));
        if let Some(address) = addresses.find(|address| !is_network_address(address)) {
            anyhow::bail!("invalid {}: the address {address:?} is not host:port", path.display());
        }
        let paths = [&mut config.consortium, &mut config.key_directory, &mut config.data_directory];
        sodalis_host::resolve_paths(path, paths);
        Ok(config)
    }

    pub fn create_replica_config(&self) -> ReplicaConfig {
        let election = Duration::from_millis(self.election_timeout_ms.into());
        ReplicaConfig {
            party: Party::Group(self.group),
            name: self.name.clone(),
            address: self.address.clone(),
            voters: self.voters.clone(),
            voter_lookup: None,
            timeouts: Timeouts { election, ..Timeouts::default() },
        }
    }
}
