//! `sodalis join`.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use ipnet::IpNet;
use sodalis_host::parse_file;
use sodalis_protocol::{Consortium, Digest, Name, Party};
use toml::Value;

use super::config::check_file;
use super::consortium::install_history;
use super::sample::draw_member_sample;
use crate::administration::keys::KeyDirectory;
use crate::administration::prefixes::read_prefix_option;
use crate::administration::service_files::write_service_file;

const CONFIG_FILE: &str = "gateway.toml";
const FLOW_PORT: u16 = 2055;

#[derive(clap::Args)]
#[command(
    after_help = "Each LIST is addresses or prefixes, separated by commas or spaces, or the name of \
                        a text file with them."
)]
pub struct Arguments {
    /// The signed history from the operators, to install first [default: use the installed one]
    #[arg(requires = "fingerprint")]
    history: Option<PathBuf>,
    /// The fingerprint of its newest version, confirmed with the operators
    #[arg(long, value_name = "HASH", requires = "history")]
    fingerprint: Option<Digest>,
    /// All prefixes of the member and of its customers
    #[arg(long, value_name = "LIST", required = true)]
    address_space: Vec<String>,
    /// The part of the address space that has no hosts
    #[arg(long, value_name = "LIST", required = true)]
    unused_space: Vec<String>,
    /// The addresses from which the routers export flows
    #[arg(long, visible_alias = "router", value_name = "LIST", required = true)]
    routers: Vec<String>,
    /// Accept unused space that is no larger than the sample, although probing then shows its size
    #[arg(long)]
    allow_whole_space: bool,
    /// The gateway directory to write
    #[arg(long, value_name = "DIR", default_value = "/etc/sodalis")]
    output: PathBuf,
    /// The UDP socket for flows [default: port 2055 of every address]
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: Option<SocketAddr>,
    /// The socket for the API and the dashboard
    #[arg(long, value_name = "ADDRESS:PORT", default_value = "127.0.0.1:7480")]
    http_listen: SocketAddr,
    /// The gateway's data directory; a relative path starts at the gateway directory
    #[arg(long, value_name = "DIR", default_value = "/var/lib/sodalis")]
    data_directory: String,
    /// The member's installed copy of the history
    #[arg(long, value_name = "FILE", default_value = "consortium.toml")]
    consortium: PathBuf,
    /// The directory of the member's private keys
    #[arg(long, value_name = "DIR", default_value = "keys")]
    keys: PathBuf,
}

#[tokio::main]
pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config_path = arguments.output.join(CONFIG_FILE);
    ensure!(!config_path.exists(), "{} exists; edit it, or remove it first", config_path.display());
    let address_space = read_prefix_option("--address-space", &arguments.address_space)?;
    let unused_space = read_prefix_option("--unused-space", &arguments.unused_space)?;
    let routers = read_prefix_option("--routers", &arguments.routers)?;
    // The check of the file sees only the sample.
    let aggregated_space = IpNet::aggregate(&address_space);
    let is_outside = |unused: &&IpNet| !aggregated_space.iter().any(|it| it.contains(*unused));
    if let Some(prefix) = unused_space.iter().find(is_outside) {
        bail!("--unused-space has {prefix}, which is outside --address-space");
    }

    let keys = KeyDirectory(arguments.keys.clone());
    let public_file =
        keys.read_public_file().context("first run `sodalis keys create --member NAME`")?;
    let Party::Member(member) = public_file.party else {
        bail!("{} has the keys of {}, expected a member's", keys.0.display(), public_file.party);
    };
    if let Some((history, fingerprint)) = arguments.history.as_ref().zip(arguments.fingerprint) {
        install_history(history, &arguments.consortium, fingerprint, &keys)?;
    }
    let history: Consortium = parse_file(&arguments.consortium, str::parse)
        .context("pass the operators' history, and its --fingerprint")?;
    let latest = history.get_latest();
    ensure!(
        latest.members.contains_key(&member),
        "version {} has no member {member}; ask the operators for a history that has it",
        latest.version
    );
    let sample = draw_member_sample(&unused_space, &history, &keys.0, arguments.allow_whole_space)?;
    let listen = arguments.listen.unwrap_or_else(|| select_flow_socket(&routers));
    let config = format_config(&arguments, &member, listen, [&address_space, &sample, &routers])?;

    let write_directory = |directory: &Path| {
        let key_directory = directory.join("keys");
        keys.issue_certificate(&"gateway".parse()?, &key_directory)?;
        keys.copy_signing_keys(&key_directory)?;
        write_service_file(&directory.join("consortium.toml"), &history.encode_file())?;
        // This file comes last, so that the command can be repeated after a failure.
        write_service_file(&directory.join(CONFIG_FILE), &config)
    };
    // An invalid directory must not reach the place where the service would start with it. The trial
    // has keys, so it is not in the system's temporary directory.
    let trial = tempfile::tempdir_in(&keys.0)?;
    write_directory(trial.path())?;
    check_file(&trial.path().join(CONFIG_FILE))?;
    write_directory(&arguments.output)?;

    println!("{}: a valid gateway of member {member}", config_path.display());
    println!("configuration version {}, fingerprint {}", latest.version, latest.compute_hash());
    println!("it monitors a secret sample of {} unused prefixes", sample.len());
    println!(
        "export flows to UDP port {}, start the gateway, and run `sodalis diagnose`",
        listen.port()
    );
    Ok(())
}

/// An IPv6 socket also receives from IPv4 routers.
fn select_flow_socket(routers: &[IpNet]) -> SocketAddr {
    match routers.iter().any(|router| router.addr().is_ipv6()) {
        true => (Ipv6Addr::UNSPECIFIED, FLOW_PORT).into(),
        false => (Ipv4Addr::UNSPECIFIED, FLOW_PORT).into(),
    }
}

fn format_config(
    arguments: &Arguments,
    member: &Name,
    listen: SocketAddr,
    [address_space, sample, routers]: [&[IpNet]; 3],
) -> anyhow::Result<String> {
    let exporters = routers.iter().map(|router| format!("    {{ address = \"{router}\" }},\n"));
    Ok(format!(
        "member = {member}\n\
         consortium = \"consortium.toml\"\n\
         key_directory = \"keys\"\n\
         data_directory = {data_directory}\n\
         http_listen = \"{http_listen}\"\n\
         address_space = {address_space}\n\
         # The secret sample of the unused space. Do not share it.\n\
         unused_space = {sample}\n\n\
         [collector]\n\
         listen = [\"{listen}\"]\n\
         exporters = [\n{exporters}]\n",
        member = Value::from(member.as_str()),
        data_directory = Value::from(&*arguments.data_directory),
        http_listen = arguments.http_listen,
        address_space = Value::try_from(address_space)?,
        sample = Value::try_from(sample)?,
        exporters = String::from_iter(exporters),
    ))
}
