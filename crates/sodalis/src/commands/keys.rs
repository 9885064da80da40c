//! `sodalis keys`.

use std::path::{Path, PathBuf};

use ipnet::IpNet;
use sodalis_protocol::{Consortium, GroupId, Name, Party};

use crate::administration::keys::KeyDirectory;
use crate::administration::proposal::flatten_public_file;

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
    /// Create a signing key, a certificate authority, and public.toml for the other parties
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
    /// Print this party's values as `consortium compare` shows them to those who confirm them
    #[command(visible_alias = "show", alias = "fingerprints")]
    Fingerprint {
        /// The installed history, whose newest fingerprint is printed too if it exists
        #[arg(long, value_name = "FILE", default_value = "consortium.toml")]
        consortium: PathBuf,
    },
    /// Add a new signing key, and name it in public.toml
    Rotate {
        /// Add a new certificate authority instead
        #[arg(long)]
        authority: bool,
    },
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
        Action::Rotate { authority } => {
            let mut file = directory.read_public_file()?;
            if authority {
                file.authorities.push(directory.add_authority()?);
            } else {
                file.signing_key = directory.add_signing_key()?;
            }
            directory.write_public_file(&file)?;
        }
    }
    println!(
        "give {} to the operator who proposes the next version",
        directory.get_public_path().display()
    );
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
