//! Collector configuration.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_flow::ExporterSettings;
use sodalis_protocol::{Party, is_network_address};

use crate::LinkSettings;
use crate::link_rate::MAX_LINK_MBIT_PER_SECOND;

/// The configuration file of a collector process. Relative paths are relative to the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectorConfig {
    /// The `host:port` of the gateway's `collector_listen` socket.
    pub gateway: String,
    /// The path of `consortium.toml`, which lists the member's certificate authority.
    pub consortium: PathBuf,
    pub key_directory: PathBuf,
    pub data_directory: PathBuf,
    /// The socket for `/healthz`. On loopback it also serves `/metrics`, which have no access control.
    pub http_listen: SocketAddr,
    /// The rate at which the collector sends to its gateway, unless a flood needs more.
    pub link_mbit_per_second: Option<NonZeroU16>,
    /// If false, only the counts are sent, and an observer of the link learns their number.
    pub pad_link: Option<bool>,
    pub collector: CollectorSettings,
}

impl CollectorConfig {
    pub fn get_link_settings(&self) -> LinkSettings {
        let default = LinkSettings::default();
        LinkSettings {
            mbit_per_second: self.link_mbit_per_second.unwrap_or(default.mbit_per_second),
            is_padded: self.pad_link.unwrap_or(default.is_padded),
            ..default
        }
    }

    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let mut config: Self = sodalis_host::read_settings_file(path)?;
        config.validate_fields().with_context(|| format!("invalid {}", path.display()))?;
        let paths = [&mut config.consortium, &mut config.key_directory, &mut config.data_directory];
        sodalis_host::resolve_paths(path, paths);
        Ok(config)
    }

    /// Fails unless `party`, which owns the certificate, is a member.
    pub fn check_party(&self, party: &Party) -> anyhow::Result<()> {
        ensure!(
            matches!(party, Party::Member(_)),
            "the certificate in {} belongs to {party}, expected a member",
            self.key_directory.display()
        );
        Ok(())
    }

    fn validate_fields(&self) -> anyhow::Result<()> {
        ensure!(is_network_address(&self.gateway), "gateway = {:?} is not host:port", self.gateway);
        let rate = self.get_link_settings().mbit_per_second.get();
        ensure!(
            rate <= MAX_LINK_MBIT_PER_SECOND,
            "link_mbit_per_second = {rate} must be 1 to {MAX_LINK_MBIT_PER_SECOND}"
        );
        self.collector.validate_fields()
    }
}

/// The `[collector]` table of a collector or gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CollectorSettings {
    /// UDP sockets. Each accepts every protocol, and has its own thread.
    pub listen: Vec<SocketAddr>,
    /// The kernel's buffer for each socket. The default holds a second of 5M records a second.
    pub receive_buffer_mib: u16,
    /// The accepted exporters. If empty, only loopback addresses are accepted.
    pub exporters: Vec<ExporterSettings>,
    pub forward: Vec<ForwardSettings>,
}

/// Another collector that receives a copy of accepted datagrams.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForwardSettings {
    pub destination: SocketAddr,
    /// If not empty, only datagrams from these prefixes are forwarded.
    #[serde(default, deserialize_with = "sodalis_protocol::config::deserialize_prefixes")]
    pub sources: Vec<IpNet>,
}

impl Default for CollectorSettings {
    fn default() -> Self {
        Self { listen: vec![], receive_buffer_mib: 160, exporters: vec![], forward: vec![] }
    }
}

impl CollectorSettings {
    /// The keys that [`Self::merge_reloaded`] takes.
    pub const RELOADABLE_KEYS: [&str; 2] = ["collector.exporters", "collector.forward"];

    /// Returns the settings of listeners that were started with `self`, after a reload of `new`.
    pub fn merge_reloaded(&self, new: &Self) -> anyhow::Result<Self> {
        let (exporters, forward) = (new.exporters.clone(), new.forward.clone());
        let merged = Self { exporters, forward, ..self.clone() };
        new.validate_fields().and_then(|()| merged.validate_fields()).map(|()| merged)
    }

    pub(super) fn get_receive_buffer_bytes(&self) -> usize {
        usize::from(self.receive_buffer_mib) << 20
    }

    pub fn validate_fields(&self) -> anyhow::Result<()> {
        ensure!(!self.listen.is_empty(), "collector.listen is empty");
        ensure!(
            (1..=1023).contains(&self.receive_buffer_mib),
            "collector.receive_buffer_mib = {} must be 1 to 1023",
            self.receive_buffer_mib
        );
        let receives_loopback =
            |listen: &SocketAddr| listen.ip().is_loopback() || listen.ip().is_unspecified();
        ensure!(
            !self.exporters.is_empty() || self.listen.iter().any(receives_loopback),
            "collector.exporters is empty, so every router's datagrams would be rejected"
        );
        let mut addresses = BTreeSet::new();
        for ExporterSettings { address, .. } in &self.exporters {
            ensure!(addresses.insert(address.trunc()), "collector.exporters lists {address} twice");
        }
        for ForwardSettings { destination, .. } in &self.forward {
            let is_local = destination.ip().is_loopback() || destination.ip().is_unspecified();
            let receives_destination = |listen: &SocketAddr| {
                listen.port() == destination.port()
                    && (listen.ip() == destination.ip() || listen.ip().is_unspecified() && is_local)
            };
            ensure!(
                !self.listen.iter().any(receives_destination),
                "collector.forward destination {destination} is also in collector.listen, which \
                 would loop"
            );
        }
        Ok(())
    }
}
