//! `sodalis config`.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;

use anyhow::{Context, ensure};
use ipnet::IpNet;
use jiff::Timestamp;
use sodalis_aggregator::NodeConfig;
use sodalis_collector::{CollectorConfig, CollectorSettings};
use sodalis_detect::Detector;
use sodalis_gateway::GatewayConfig;
use sodalis_gateway::blocklist::Policy;
use sodalis_gateway::http::ApiToken;
use sodalis_ledger::read_keyring;
use sodalis_protocol::{Configuration, Consortium, Epoch, GroupId, Keyring, Party};

use crate::administration::connection::Connection;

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
    let (role, connection) = check_file(&file)?;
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
        let connection = check_keys(file, Party::Group(config.group), &config.key_directory)?;
        check_node_address(&config, &connection)?;
        ("node", connection)
    } else if table.contains_key("gateway") {
        check_exporters(&CollectorConfig::read_file(file)?.collector)?;
        ("collector", Connection::open_with_config(file)?)
    } else {
        let config = GatewayConfig::read_file(file)?;
        let connection =
            check_keys(file, Party::Member(config.member.clone()), &config.key_directory)?;
        let (history, epoch) = get_history(&connection);
        let member_settings = config.get_member_settings();
        for version in history.list_versions_from(epoch) {
            Detector::new(
                &version.detection,
                &member_settings,
                version.timing.epoch_seconds as u32,
            )?;
            if let Err(warning) = member_settings.check_minimums(&version.detection) {
                eprintln!("warning: {warning}, which applies instead");
            }
        }
        for warning in config.check_seal_deadlines(&history, epoch)? {
            eprintln!("warning: uploads will be refused: {warning}");
        }
        config.collector.iter().try_for_each(CollectorSettings::validate_fields)?;
        check_gateway(&config).with_context(|| format!("invalid {}", file.display()))?;
        for version in history.list_versions_from(epoch) {
            let warning = config.blocklist.check_member_bands_at(&history, version.first_epoch)?;
            warning.inspect(|warning| eprintln!("warning: {warning}"));
        }
        Policy::read_files(&config)?;
        config.blocklist.check_root_zone().inspect(|warning| eprintln!("warning: {warning}"));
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

/// Finds the settings with which a gateway starts, but cannot do its job.
fn check_gateway(config: &GatewayConfig) -> anyhow::Result<()> {
    let address_space = IpNet::aggregate(&config.address_space);
    for unused in &config.unused_space {
        ensure!(
            address_space.iter().any(|prefix| prefix.contains(unused)),
            "unused_space has {unused}, which is outside address_space"
        );
    }
    ensure!(
        config.collector.is_some() || config.collector_listen.is_some(),
        "the gateway has no collector, so it would count no flows; add a [collector] table, or \
         collector_listen for separate collectors"
    );
    config.collector.iter().try_for_each(check_exporters)?;
    if !config.allow_unauthenticated_api {
        for path in [&config.api_token_file, &config.api_read_token_file].into_iter().flatten() {
            ApiToken::read_file(path)?;
        }
    }
    ensure!(
        config.collector_listen != Some(config.http_listen),
        "collector_listen and http_listen are both {}",
        config.http_listen
    );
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

fn check_exporters(settings: &CollectorSettings) -> anyhow::Result<()> {
    let receives_loopback =
        |listen: &SocketAddr| listen.ip().is_loopback() || listen.ip().is_unspecified();
    ensure!(
        !settings.exporters.is_empty() || settings.listen.iter().any(receives_loopback),
        "collector.exporters is empty, so every router's datagrams would be rejected"
    );
    Ok(())
}

fn check_keys(
    config_path: &Path,
    party: Party,
    key_directory: &Path,
) -> anyhow::Result<Connection> {
    let connection = Connection::open_with_config(config_path)?;
    connection.transport.check_party(&party)?;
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
