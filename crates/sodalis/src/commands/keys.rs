//! `sodalis keys`.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use ipnet::IpNet;
use sodalis_net::tls::Credentials;
use sodalis_protocol::{Consortium, GroupId, Name, Party};

use crate::administration::differences::flatten_public_file;
use crate::administration::keys::KeyDirectory;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of the group's or member's private keys
    #[arg(long, value_name = "DIR", default_value = "keys", global = true)]
    keys: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a party's private keys, and public.toml for the other parties
    Create {
        /// The group that this operator runs: a, b, c or d
        #[arg(long, required_unless_present = "member", requires_all = ["endpoint", "network"])]
        group: Option<GroupId>,
        /// The address of one of the group's nodes; repeat it for each voter
        #[arg(long, value_name = "HOST:PORT")]
        endpoint: Vec<String>,
        /// A prefix that contains the group's nodes, present and future; may be repeated
        #[arg(long, value_name = "PREFIX")]
        network: Vec<IpNet>,
        /// The member's name
        #[arg(long, conflicts_with_all = ["group", "endpoint", "network"])]
        member: Option<Name>,
    },
    /// Write the key directory of one process: a new certificate, and the signing keys
    Issue {
        /// The name of the node, gateway or collector
        name: Name,
        /// The process's key directory
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
        /// Omit the signing keys, which a collector does not need
        #[arg(long)]
        collector: bool,
    },
    /// Print this party's values as `consortium review` shows them to those who confirm them
    #[command(visible_alias = "show", alias = "fingerprints")]
    Fingerprint {
        /// The installed history, whose newest fingerprint is printed too if it exists
        #[arg(long, value_name = "FILE", default_value = "consortium.toml")]
        consortium: PathBuf,
    },
    /// Add a new signing key, and name it in public.toml
    Rotate(RotateArguments),
}

#[derive(clap::Args)]
struct RotateArguments {
    /// Also replace the certificate authority
    #[arg(long, conflicts_with = "authority")]
    all: bool,
    /// Add a new certificate authority instead, beside the current ones
    #[arg(long)]
    authority: bool,
    /// Replace the operator's long-term key instead, or with --all as well
    #[arg(long)]
    operator: bool,
    /// Issue the new keys to these key directories of existing processes
    #[arg(long, value_name = "DIR", num_args = 1..)]
    issue: Vec<PathBuf>,
}

pub fn run_command(Arguments { keys, action }: Arguments) -> anyhow::Result<()> {
    let directory = KeyDirectory(keys);
    match action {
        Action::Create { group, endpoint, network, member } => {
            let party = group.map(Party::Group).or(member.map(Party::Member));
            directory.create_keys(
                party.expect("one of the two options is required"),
                endpoint,
                network,
            )?;
        }
        Action::Issue { name, output, collector } => {
            directory.issue_certificate(&name, &output)?;
            return if collector { Ok(()) } else { directory.copy_signing_keys(&output) };
        }
        Action::Fingerprint { consortium } => return print_fingerprints(&directory, &consortium),
        Action::Rotate(arguments) => rotate_keys(&directory, arguments)?,
    }
    println!(
        "give {} to the operator who proposes the next version",
        directory.get_public_path().display()
    );
    Ok(())
}

fn rotate_keys(directory: &KeyDirectory, arguments: RotateArguments) -> anyhow::Result<()> {
    let RotateArguments { all, authority, operator, issue } = arguments;
    let mut file = directory.read_public_file()?;
    let is_group = matches!(file.party, Party::Group(_));
    ensure!(
        is_group || !operator,
        "--operator is for groups, and these keys belong to {}",
        file.party
    );
    let read_name = |path: &PathBuf| Ok(Credentials::load_directory(path)?.parse_name()?);
    let names: Vec<Name> = issue.iter().map(read_name).collect::<anyhow::Result<_>>()?;
    if operator || (is_group && file.operator_key.is_none()) {
        file.operator_key = Some(directory.add_operator_key()?);
    }
    if all || !(authority || operator) {
        file.signing_key = directory.add_signing_key()?;
    }
    if all {
        file.authorities.clear();
    }
    if all || authority {
        file.authorities.push(directory.add_authority()?);
    }
    directory.write_public_file(file)?;
    for (name, path) in names.iter().zip(issue) {
        directory.issue_certificate(name, &path)?;
        // A collector has no signing key, and gets none.
        if !KeyDirectory(path.clone()).list_keys("signing")?.is_empty() {
            directory.copy_signing_keys(&path)?;
        }
    }
    Ok(())
}

fn print_fingerprints(directory: &KeyDirectory, consortium_path: &Path) -> anyhow::Result<()> {
    for (key, value) in flatten_public_file(&directory.read_public_file()?)? {
        println!("{key} = {value}");
    }
    if consortium_path.exists() {
        let consortium: Consortium = sodalis_host::parse_file(consortium_path, str::parse)?;
        let latest = consortium.get_latest();
        println!("installed version {}, fingerprint {}", latest.version, latest.compute_hash());
    }
    Ok(())
}
