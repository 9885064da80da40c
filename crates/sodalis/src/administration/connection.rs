//! Calls to the aggregator groups with the certificate of an installed gateway or node.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::Deserialize;
use sodalis_host::{get_unix_millis, parse_file, read_toml_file};
use sodalis_ledger::{
    SharedHistory, VersionReport, extend_history, fetch_recorded_versions, read_history,
};
use sodalis_net::tls::TlsTransport;
use sodalis_net::{CallError, Client, Peer};
use sodalis_protocol::member_api::{GetGroupStatus, GroupStatus};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::{Consortium, GroupId, GroupSet, Party};

pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that does not answer delays a query of all nodes by this time.
pub const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// A change that demotes the leader causes an election, which can exceed the node's proposal timeout
/// although the change commits.
const RETRY_COUNT: usize = 3;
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
    pub fn is_given(&self) -> bool {
        self.config.is_some() || self.dir.is_some()
    }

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
    pub key_directory: PathBuf,
    pub transport: Arc<TlsTransport>,
    pub client: Client,
    /// Keeps `transport` level with `consortium`.
    trusted_history: SharedHistory,
    /// The groups that have reported no version after those of `consortium`.
    confirmation_count: usize,
}

impl Connection {
    /// Uses the history in the process's data directory, with the recorded versions of its installed one.
    pub fn open_with_config(config_path: &Path) -> anyhow::Result<Self> {
        let config: CommonConfig = read_toml_file(config_path)?;
        let data_directory = config_path.with_file_name(config.data_directory);
        let consortium = Arc::new(read_history(
            &config_path.with_file_name(config.consortium),
            &data_directory,
        )?);
        let trusted_history = SharedHistory::new(consortium.clone());
        let key_directory = config_path.with_file_name(config.key_directory);
        let transport =
            TlsTransport::open_with_keys(&key_directory, trusted_history.subscribe(), None)?;
        let client = Client::new(transport.clone());
        Ok(Self {
            consortium,
            data_directory,
            key_directory,
            transport,
            client,
            trusted_history,
            confirmation_count: 0,
        })
    }

    /// Like [`Self::open_with_config`], and takes newer versions from the groups.
    pub async fn connect_to_groups(config_path: &Path) -> anyhow::Result<Self> {
        let mut connection = Self::open_with_config(config_path)?;
        connection.fetch_versions().await.map(|()| connection)
    }

    /// Adds the recorded versions of `file`. Fails if it contradicts the known history.
    pub fn merge_history_file(&mut self, file: &Consortium) -> anyhow::Result<()> {
        extend_history(&self.trusted_history, |known| known.merge_file(file))?;
        self.consortium = self.trusted_history.borrow().clone();
        Ok(())
    }

    /// Fails unless the certificate is that of a node.
    pub fn get_own_group(&self) -> anyhow::Result<GroupId> {
        match self.transport.get_identity().party {
            Party::Group(group) => Ok(group),
            Party::Member(_) => {
                bail!("this command needs the configuration file of an aggregator node")
            }
        }
    }

    pub fn list_endpoints(&self, group: GroupId) -> Vec<Peer> {
        let epoch = self.consortium.get_epoch_at(get_unix_millis());
        let endpoints = self.consortium.list_endpoints(group, epoch).into_iter();
        endpoints.map(|address| Peer { party: Party::Group(group), address }).collect()
    }

    /// Takes newer versions from the groups, by the same rules as the process itself. Warns unless two
    /// groups confirm that there is no further one.
    pub async fn fetch_versions(&mut self) -> anyhow::Result<()> {
        // A new version may have groups and addresses that know of further ones.
        loop {
            let known_version = self.consortium.get_latest().version;
            self.confirmation_count = self.confirm_or_extend_history().await;
            self.consortium = self.trusted_history.borrow().clone();
            if self.consortium.get_latest().version == known_version {
                break;
            }
        }
        if self.confirmation_count < 2 {
            eprintln!("warning: {}", self.describe_unconfirmed_history());
        }
        Ok(())
    }

    /// Returns the number of groups that have reported no version after those of `consortium`. Returns
    /// early once `trusted_history` has one.
    async fn confirm_or_extend_history(&self) -> usize {
        let (client, history) = (&self.client, &self.trusted_history);
        let groups =
            self.consortium.list_groups_from(self.consortium.get_epoch_at(get_unix_millis()));
        let mut queries =
            FuturesUnordered::from_iter(groups.into_iter().map(|it| self.query_group(it)));
        let known_version = self.consortium.get_latest().version;
        let is_extended = |history: &Arc<Consortium>| history.get_latest().version > known_version;
        let (mut confirmation_count, mut reports) = (0, Vec::new());
        while confirmation_count + 1 < groups.len()
            && !is_extended(&history.borrow())
            && let Some(answer) = queries.next().await
        {
            let Ok((peer, status)) = answer else { continue };
            let (next_epoch, version) = (status.head.next_epoch, status.configuration_version);
            reports.push(VersionReport { peer, next_epoch, version });
            if version <= known_version {
                confirmation_count += 1;
            } else if reports.len() - confirmation_count >= 2 {
                fetch_recorded_versions(client, &reports, history, false).await;
            }
        }
        // A single group may have a version that the others have lost, so it counts only after their answers.
        if !is_extended(&history.borrow()) {
            fetch_recorded_versions(client, &reports, history, true).await;
        }
        confirmation_count
    }

    /// Fails unless a group has confirmed the history in [`Self::fetch_versions`].
    pub fn check_confirmation(&self) -> anyhow::Result<()> {
        ensure!(self.confirmation_count > 0, self.describe_unconfirmed_history());
        Ok(())
    }

    fn describe_unconfirmed_history(&self) -> String {
        format!(
            "{} group confirms that configuration version {} is the newest; if the groups have new \
             addresses or operators, replace the file under `consortium` with another party's export",
            if self.confirmation_count == 0 { "no" } else { "only one" },
            self.consortium.get_latest().version
        )
    }

    /// Returns the groups of the current epoch, by this machine's clock.
    pub fn get_current_groups(&self) -> GroupSet {
        self.consortium
            .get_configuration(self.consortium.get_epoch_at(get_unix_millis()))
            .get_groups()
    }

    /// Sends the idempotent `request` to a node of `group`, and repeats it after a temporary error.
    pub async fn call_group(
        &self,
        group: GroupId,
        request: &impl Rpc<Response = ()>,
    ) -> anyhow::Result<()> {
        let (peer, _) = self.query_group(group).await?;
        let mut others = self.list_endpoints(group);
        others.retain(|other| *other != peer);
        // The node that answered may be unable to commit, for example with a full disk.
        for target in std::iter::repeat_n(&peer, RETRY_COUNT).chain(&others) {
            match self.client.call_rpc(target, request, CALL_TIMEOUT).await {
                Err(error) if error.is_retryable() => eprintln!("warning: {error}; retrying"),
                result => return Ok(result?),
            }
        }
        Ok(self.client.call_rpc(&peer, request, CALL_TIMEOUT).await?)
    }

    /// Returns the first answer from any of the group's endpoints.
    pub async fn query_group(&self, group: GroupId) -> Result<(Peer, GroupStatus), CallError> {
        let endpoints = self.list_endpoints(group);
        if endpoints.is_empty() {
            return Err(CallError::Invalid(format!("the consortium no longer has group {group}")));
        }
        let queries = endpoints.into_iter().map(|peer| {
            async move {
                let status = self.client.call_rpc(&peer, &GetGroupStatus, CALL_TIMEOUT).await?;
                Ok((peer, status))
            }
            .boxed()
        });
        Ok(select_ok(queries).await?.0)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use sodalis_ledger::STORED_CONSORTIUM_FILE;
    use sodalis_protocol::testing::TestConsortium;

    use super::*;
    use crate::administration::keys::KeyDirectory;

    #[tokio::test]
    async fn tool_uses_the_accepted_history_without_a_version_that_is_only_installed() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        let keys = KeyDirectory(get_path("keys"));
        keys.create_keys(Party::Group(GroupId::A), Vec::new(), Vec::new()).unwrap();
        keys.issue_certificate(&"a1".parse().unwrap(), &keys.0).unwrap();
        let authorities = keys.read_public_file().unwrap().authorities;
        let accepted =
            TestConsortium::with_changes(5, |it| it.groups.a.authorities = authorities).consortium;
        let mut installed = (*accepted).clone();
        let refused = accepted.get_latest().create_successor(TestConsortium::FIRST_EPOCH + 1);
        installed.append_version(TestConsortium::sign_configuration(refused)).unwrap();
        fs::write(get_path("installed.toml"), installed.encode_file()).unwrap();
        fs::write(get_path(STORED_CONSORTIUM_FILE), accepted.encode_file()).unwrap();
        let config = "consortium = 'installed.toml'\nkey_directory = 'keys'\ndata_directory = '.'";
        fs::write(get_path("aggregator.toml"), config).unwrap();

        let connection = Connection::open_with_config(&get_path("aggregator.toml")).unwrap();
        assert_eq!(connection.consortium, accepted);
    }
}
