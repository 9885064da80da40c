//! Calls to the aggregator groups with the certificate of an installed gateway or node.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use futures::future::select_ok;
use serde::Deserialize;
use sodalis_host::{parse_file, read_toml_file};
use sodalis_ledger::STORED_CONSORTIUM_FILE;
use sodalis_net::tls::TlsTransport;
use sodalis_net::{CallError, Client, Peer};
use sodalis_protocol::member_api::{GetGroupStatus, GroupStatus};
use sodalis_protocol::{Consortium, GroupId, Party};
use tokio::sync::watch;

pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const DEFAULT_CONFIG_PATHS: [&str; 2] =
    ["/etc/sodalis/gateway.toml", "/etc/sodalis/aggregator.toml"];

#[derive(clap::Args)]
pub struct ConnectionArguments {
    /// A gateway's or node's configuration file, whose certificate is used [default: the one in
    /// /etc/sodalis]
    #[arg(long, value_name = "FILE", global = true)]
    config: Option<PathBuf>,
    /// The directory of a cluster from `sodalis cluster up` [default: the current directory]
    #[arg(long, value_name = "DIR", conflicts_with = "config", global = true)]
    dir: Option<PathBuf>,
}

impl ConnectionArguments {
    pub fn find_config_path(self) -> anyhow::Result<PathBuf> {
        if let Some(path) = self.config {
            return Ok(path);
        }
        let cluster_path = self.dir.clone().unwrap_or_default().join("cluster.json");
        if self.dir.is_some() || cluster_path.exists() {
            let cluster: serde_json::Value =
                parse_file(&cluster_path, |text| serde_json::from_str(text))?;
            let command = cluster["processes"][0]["command"].as_array();
            let path = command.and_then(|command| command.last()?.as_str()).map(PathBuf::from);
            return path.with_context(|| format!("{} lists no process", cluster_path.display()));
        }
        let path = DEFAULT_CONFIG_PATHS.map(Path::new).into_iter().find(|path| path.exists());
        path.map(Path::to_owned).context("no configuration found; pass --config FILE or --dir DIR")
    }
}

/// The settings that the configuration files of all roles have in common.
#[derive(Deserialize)]
struct CommonConfig {
    consortium: PathBuf,
    key_directory: PathBuf,
    data_directory: PathBuf,
}

pub struct Connection {
    pub consortium: Arc<Consortium>,
    /// The process's data directory, which is on this machine only if the process is.
    pub data_directory: PathBuf,
    pub transport: Arc<TlsTransport>,
    pub client: Client,
}

impl Connection {
    /// Uses the process's installed history, or the one in its data directory if that is longer.
    pub fn open_with_config(config_path: &Path) -> anyhow::Result<Self> {
        let config: CommonConfig = read_toml_file(config_path)?;
        let mut consortium: Consortium =
            parse_file(&config_path.with_file_name(config.consortium), str::parse)?;
        let data_directory = config_path.with_file_name(config.data_directory);
        let stored_path = data_directory.join(STORED_CONSORTIUM_FILE);
        if stored_path.exists() {
            let stored: Consortium = parse_file(&stored_path, str::parse)?;
            stored
                .check_consistency(&consortium)
                .with_context(|| stored_path.display().to_string())?;
            consortium =
                std::cmp::max_by_key(consortium, stored, |history| history.get_latest().version);
        }
        let consortium = Arc::new(consortium);
        let key_directory = config_path.with_file_name(config.key_directory);
        let transport = TlsTransport::open_with_keys(
            &key_directory,
            watch::channel(consortium.clone()).1,
            None,
        )?;
        Ok(Self { consortium, data_directory, client: Client::new(transport.clone()), transport })
    }

    /// Returns the first answer from any of the group's endpoints.
    pub async fn query_group(&self, group: GroupId) -> Result<(Peer, GroupStatus), CallError> {
        let queries = self.consortium.get_latest().groups[group].endpoints.iter().map(|address| {
            let peer = Peer { party: Party::Group(group), address: address.clone() };
            async move {
                let status = self.client.call_rpc(&peer, &GetGroupStatus, CALL_TIMEOUT).await?;
                Ok((peer, status))
            }
            .boxed()
        });
        Ok(select_ok(queries).await?.0)
    }
}
