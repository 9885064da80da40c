//! `sodalis config`.

use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;

use anyhow::{Context, ensure};
use ipnet::IpNet;
use jiff::Timestamp;
use sodalis_aggregator::NodeConfig;
use sodalis_collector::{ApprovalFollower, CollectorConfig};
use sodalis_gateway::blocklist::Policy;
use sodalis_gateway::http::ApiTokens;
use sodalis_gateway::{GatewayConfig, PreparedReceivers};
use sodalis_ledger::{Participant, read_keyring};
use sodalis_protocol::{Configuration, Consortium, Epoch, GroupId, Keyring, Party};
use tokio::sync::watch;

use crate::administration::connection::Connection;

const NODE_ROLE: &str = "node";

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Check a node's, gateway's or collector's file, with its keys, without starting it
    Check {
        /// The configuration file
        file: PathBuf,
    },
}

#[tokio::main]
pub async fn run_command(Arguments::Check { file }: Arguments) -> anyhow::Result<()> {
    let (role, mut connection) = check_file(&file)?;
    if role == NODE_ROLE {
        let config = NodeConfig::read_file(&file)?;
        // An administration machine may lack the version with the group's new networks.
        if check_node_address(&config, &connection).is_err() {
            connection.fetch_versions().await?;
            check_node_address(&config, &connection)?;
        }
    }
    let (history, _) = get_history(&connection);
    let latest = history.get_latest();
    println!("{}: a valid {role} of {}", file.display(), connection.transport.get_identity().party);
    println!("configuration version {}, fingerprint {}", latest.version, latest.compute_hash());
    println!(
        "the certificate expires at {}",
        Timestamp::from_second(connection.transport.get_expiry_seconds())?
    );
    Ok(())
}

/// Returns the role of the process whose configuration is valid, and a connection with its keys.
pub fn check_file(file: &Path) -> anyhow::Result<(&'static str, Connection)> {
    let table: toml::Table = sodalis_host::read_toml_file(file)?;
    Ok(if table.contains_key("group") || table.contains_key("voters") {
        let config = NodeConfig::read_file(file)?;
        config.create_replica_config().validate_fields()?;
        let party = Party::Group(config.group);
        let NodeConfig { consortium, key_directory, data_directory, .. } = &config;
        Participant::check_files(&party, consortium, key_directory, data_directory)?;
        (NODE_ROLE, check_keys(file, party, key_directory)?)
    } else if table.contains_key("gateway") {
        let config = CollectorConfig::read_file(file)?;
        let connection = Connection::open_with_config(file)?;
        config.check_party(&connection.transport.get_identity().party)?;
        check_approvals(&connection, &config.consortium)?;
        ("collector", connection)
    } else {
        let config = GatewayConfig::read_file(file)?;
        let party = Party::Member(config.member.clone());
        let GatewayConfig { consortium, key_directory, data_directory, .. } = &config;
        Participant::check_files(&party, consortium, key_directory, data_directory)?;
        let connection = check_keys(file, party, key_directory)?;
        check_approvals(&connection, consortium)?;
        let (history, epoch) = get_history(&connection);
        let warnings = config.check_settings(&history, epoch)?;
        for warning in warnings.into_iter().chain(config.blocklist.check_root_zone()) {
            eprintln!("warning: {warning}");
        }
        check_gateway_files(&config).with_context(|| format!("invalid {}", file.display()))?;
        ("gateway", connection)
    })
}

/// Returns the history, and the current epoch.
fn get_history(connection: &Connection) -> (Arc<Consortium>, Epoch) {
    let history = &connection.consortium;
    (history.clone(), history.get_epoch_at(sodalis_host::get_unix_millis()))
}

/// Returns the versions from `epoch` on in which the operator with `keyring` runs `group`.
fn list_node_versions<'a>(
    history: &'a Consortium,
    group: GroupId,
    keyring: &Keyring,
    epoch: Epoch,
) -> anyhow::Result<Vec<&'a Configuration>> {
    let tenure = history.get_tenure(group, keyring);
    let versions = Vec::from_iter(
        history.list_versions_from(epoch).filter(|it| tenure.contains(it.first_epoch)),
    );
    ensure!(!versions.is_empty(), "the operator with these keys no longer runs group {group}");
    Ok(versions)
}

/// Fails if no process would connect to the node's `address`, so that it could never join its group.
fn check_node_address(config: &NodeConfig, connection: &Connection) -> anyhow::Result<()> {
    let NodeConfig { group, address, .. } = config;
    let (history, epoch) = get_history(connection);
    let versions =
        list_node_versions(&history, *group, &read_keyring(&config.key_directory)?, epoch)?;
    let networks = IpNet::aggregate(
        &versions.iter().flat_map(|it| it.groups[*group].networks.clone()).collect(),
    );
    match address.to_socket_addrs() {
        Ok(resolved) => ensure!(
            resolved
                .map(|socket| socket.ip().to_canonical())
                .any(|ip| networks.iter().any(|network| network.contains(&ip))),
            "address {address} is outside the networks of group {group}, {networks:?}, so no \
             process would connect to it"
        ),
        // The administration machine may have other name servers than the nodes.
        Err(error) => {
            eprintln!("warning: cannot check address {address} against {networks:?}: {error}")
        }
    }
    Ok(())
}

/// Fails if a member's process could not read its approvals.
fn check_approvals(connection: &Connection, installed_path: &Path) -> anyhow::Result<()> {
    let Connection { transport, consortium, key_directory, .. } = connection;
    let history = watch::channel(consortium.clone()).1;
    ApprovalFollower::restrict_transport(transport, history, installed_path, key_directory)
        .map(drop)
}

/// Reads the files that a start and a reload read.
fn check_gateway_files(config: &GatewayConfig) -> anyhow::Result<()> {
    ApiTokens::check_files(config)?;
    PreparedReceivers::from_config(config)?;
    Policy::read_files(config)?;
    config.check_output_paths()?;
    for path in config.blocklist.outputs.iter().map(|output| &output.path) {
        let (name, absolute_path) = (path.display(), absolute(path)?);
        let directory = absolute_path.parent().unwrap_or(&absolute_path);
        #[cfg(target_os = "linux")]
        if nix::sys::statfs::statfs(directory)?.filesystem_type() != nix::sys::statfs::TMPFS_MAGIC {
            eprintln!(
                "warning: the blocklist output {name} is on a disk, and its entries stay in force \
                 while that disk hangs; move it to /run/sodalis-gateway"
            );
        }
    }
    Ok(())
}

fn check_keys(
    config_path: &Path,
    party: Party,
    key_directory: &Path,
) -> anyhow::Result<Connection> {
    let connection = Connection::open_with_config(config_path)?;
    let (history, epoch) = get_history(&connection);
    let latest = history.get_latest();
    ensure!(latest.find_signing_key(&party).is_some(), "version {} omits {party}", latest.version);
    let keyring = read_keyring(key_directory)?;
    let versions = match party {
        Party::Group(group) => list_node_versions(&history, group, &keyring, epoch)?,
        Party::Member(_) => history.list_versions_from(epoch).collect(),
    };
    for version in versions {
        let public_key = version.find_signing_key(&party);
        let Some(key) = public_key.filter(|&key| keyring.find_key(key).is_none()) else { continue };
        let (directory, number) = (key_directory.display(), version.version);
        let cause = format!("{directory} lacks the signing key {key} of version {number}");
        // A member that has lost its keys prepares its gateway for the version with the new ones.
        ensure!(matches!(party, Party::Member(_)) && number < latest.version, cause);
        eprintln!("warning: {cause}");
    }
    Ok(connection)
}
