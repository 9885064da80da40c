//! `sodalis config`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use jiff::Timestamp;
use sodalis_aggregator::NodeConfig;
use sodalis_collector::CollectorConfig;
use sodalis_detect::Detector;
use sodalis_gateway::GatewayConfig;
use sodalis_ledger::read_keyring;
use sodalis_protocol::Party;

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
    let table: toml::Table = sodalis_host::read_toml_file(&file)?;
    let (role, connection) = if table.contains_key("group") || table.contains_key("voters") {
        let config = NodeConfig::read_file(&file)?;
        config.create_replica_config().validate_fields()?;
        ("node", check_keys(&file, Party::Group(config.group), &config.key_directory)?)
    } else if table.contains_key("gateway") {
        CollectorConfig::read_file(&file)?;
        ("collector", Connection::open_with_config(&file)?)
    } else {
        let config = GatewayConfig::read_file(&file)?;
        let connection =
            check_keys(&file, Party::Member(config.member.clone()), &config.key_directory)?;
        let latest = connection.consortium.get_latest();
        Detector::new(
            &latest.detection,
            &config.get_member_settings(),
            latest.timing.epoch_seconds as u32,
        )?;
        config.check_seal_deadline(latest)?;
        config.collector.iter().try_for_each(|collector| collector.validate_fields())?;
        ("gateway", connection)
    };
    let latest = connection.consortium.get_latest();
    println!("{}: a valid {role} of {}", file.display(), connection.transport.get_identity().party);
    println!("configuration version {}, fingerprint {}", latest.version, latest.compute_hash());
    println!(
        "the certificate expires at {}",
        Timestamp::from_second(connection.transport.get_expiry_seconds())?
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
    let latest = connection.consortium.get_latest();
    let public_key = latest.find_signing_key(&party);
    let public_key =
        public_key.with_context(|| format!("version {} omits {party}", latest.version))?;
    ensure!(
        read_keyring(key_directory)?.find_key(public_key).is_some(),
        "{} lacks the signing key {public_key} of version {}",
        key_directory.display(),
        latest.version
    );
    Ok(connection)
}
