//! `sodalis consortium`.

mod session;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use sodalis_collector::store_approvals;
use sodalis_host::{IfExists, parse_file, read_toml_file, write_private_file};
use sodalis_ledger::read_keyring;
use sodalis_protocol::config::Approvals;
use sodalis_protocol::{Consortium, Digest, Party};

use self::session::{Overrides, Session};
use crate::administration::connection::{Connection, ConnectionArguments};
use crate::administration::differences::{print_proposal, print_version};
use crate::administration::keys::KeyDirectory;
use crate::administration::progress::FutureVersion;
use crate::administration::proposal::Changes;
use crate::administration::recommendations::list_recommendations;
use crate::administration::service_files::write_service_file;
use crate::administration::signatures::{SignatureFile, assemble_first_version, check_own_keys};

#[derive(clap::Args)]
pub struct Arguments {
    /// This party's copy of the history, for commands that do not connect to the groups
    #[arg(long, value_name = "FILE", default_value = "consortium.toml", global = true)]
    consortium: PathBuf,
    /// The directory of this party's private keys
    #[arg(long, value_name = "DIR", default_value = "keys", global = true)]
    keys: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Propose the next version to this operator's group, or write it to a file
    Propose {
        #[command(flatten)]
        changes: Changes,
        /// Also sign it
        #[arg(long, conflicts_with = "output")]
        sign: bool,
        /// Write the proposal to this file, and do not submit it
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Show what a proposal changes, and its fingerprint
    #[command(visible_alias = "compare")]
    Review {
        /// The proposal's fingerprint or file
        proposal: String,
        /// Also write the proposal to this file, for a machine that signs offline
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Sign a proposal with this operator's long-term key
    Sign {
        /// The proposal's fingerprint or file
        proposal: String,
        /// Write the signature to this file, and do not submit it
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        /// Sign although too few members have approved a new operator to publish results
        #[arg(long, conflicts_with = "output")]
        ignore_approvals: bool,
        /// Sign a higher feature_level although some parties would exit at its start
        #[arg(long, conflicts_with = "output")]
        ignore_releases: bool,
    },
    /// Submit a proposal, and any signature files, to this operator's group
    Submit {
        /// The proposal's fingerprint or file
        proposal: String,
        /// The outputs of `sign --output`
        signatures: Vec<PathBuf>,
        /// Submit although too few members have approved a new operator to publish results
        #[arg(long)]
        ignore_approvals: bool,
        /// Submit a higher feature_level although some parties would exit at its start
        #[arg(long)]
        ignore_releases: bool,
    },
    /// Let this member's gateway submit to the new operator of a proposal or version
    Approve {
        /// Its fingerprint, confirmed with the operators, or its file
        proposal: String,
    },
    /// Write the groups' current history, for a new party or an offline machine
    Export {
        /// The history to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Write the history of a new consortium, from version 1 and every group's signature
    Assemble {
        /// The output of `propose --output`
        proposal: String,
        /// The outputs of `sign --output`
        #[arg(required = true)]
        signatures: Vec<PathBuf>,
        /// The history to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Approve a history and all its operators, and replace this party's copy with it
    Install {
        /// The output of `assemble` or `export`
        history: PathBuf,
        /// The fingerprint of its newest version, confirmed with the operators
        #[arg(long, value_name = "HASH")]
        fingerprint: Digest,
    },
}

impl Action {
    fn needs_connection(&self) -> bool {
        let is_fingerprint = |text: &str| text.parse::<Digest>().is_ok();
        match self {
            Self::Propose { output, .. } => output.is_none(),
            Self::Review { proposal, .. } => is_fingerprint(proposal),
            Self::Sign { proposal, output, .. } => output.is_none() || is_fingerprint(proposal),
            Self::Submit { .. } | Self::Approve { .. } | Self::Export { .. } => true,
            Self::Assemble { .. } | Self::Install { .. } => false,
        }
    }
}

#[tokio::main]
pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { consortium: history_path, keys, connection, action } = arguments;
    let keys = KeyDirectory(keys);
    let session = match action.needs_connection() || connection.is_given() {
        true => {
            Session::Online(Connection::connect_to_groups(&connection.find_config_path()?).await?)
        }
        false => Session::read_history(&history_path)?,
    };
    match action {
        Action::Propose { changes, sign, output } => {
            let parent = session.get_history().map(Consortium::get_latest);
            let proposal = changes.create_proposal(parent)?;
            print_proposal(&proposal, parent)?;
            for recommendation in list_recommendations(&proposal.configuration) {
                eprintln!("recommendation: {recommendation}");
            }
            if let Some(path) = output {
                if let (Ok(connection), Some(parent)) = (session.get_connection(), parent) {
                    let proposed = &proposal.configuration;
                    print!("{}", FutureVersion::query_groups(connection, proposed, parent).await);
                }
                return write_toml_file(&path, &proposal.configuration);
            }
            let signature = sign.then(|| SignatureFile::sign_proposal(&proposal, parent, &keys));
            session
                .submit_proposal(proposal, signature.transpose()?.as_slice(), Overrides::default())
                .await
        }
        Action::Review { proposal, output } => {
            let (proposal, _) = session.review_proposal(&proposal).await?;
            output.map_or(Ok(()), |path| write_toml_file(&path, &proposal.configuration))
        }
        Action::Sign { proposal, output, ignore_approvals, ignore_releases } => {
            let overrides = Overrides { ignore_approvals, ignore_releases };
            let (proposal, parent) = session.review_proposal(&proposal).await?;
            let signature = SignatureFile::sign_proposal(&proposal, parent, &keys)?;
            match output {
                Some(path) => write_toml_file(&path, &signature),
                None => session.submit_proposal(proposal, &[signature], overrides).await,
            }
        }
        Action::Submit { proposal, signatures, ignore_approvals, ignore_releases } => {
            let overrides = Overrides { ignore_approvals, ignore_releases };
            let (proposal, _) = session.find_proposal(&proposal).await?;
            session.submit_proposal(proposal, &read_signatures(&signatures)?, overrides).await
        }
        Action::Approve { proposal } => approve_operators(&session, &proposal).await,
        Action::Export { output } => {
            let connection = session.get_connection()?;
            connection.check_confirmation()?;
            let history = &connection.consortium;
            let latest = history.get_latest();
            println!("version {}, fingerprint {}", latest.version, latest.compute_hash());
            write_private_file(&output, &history.encode_file(), IfExists::Replace)
        }
        Action::Assemble { proposal, signatures, output } => {
            let (proposal, parent) = session.find_proposal(&proposal).await?;
            ensure!(
                parent.is_none(),
                "only version 1 is assembled, and the ledger records the later ones; pass the same \
                 files to `sodalis consortium submit --config NODE/aggregator.toml`"
            );
            let history =
                assemble_first_version(proposal.configuration, &read_signatures(&signatures)?)?;
            write_private_file(&output, &history.encode_file(), IfExists::Replace)
        }
        Action::Install { history, fingerprint } => {
            let previous = Session::read_history(&history_path)?;
            let installed = install_history(&history, &history_path, fingerprint, &keys)?;
            print_version(
                installed.get_latest(),
                previous.get_history().map(Consortium::get_latest),
            )
        }
    }
}

async fn approve_operators(session: &Session, reference: &str) -> anyhow::Result<()> {
    let connection = session.get_connection()?;
    ensure!(
        matches!(connection.transport.get_identity().party, Party::Member(_)),
        "this command needs the configuration file of a gateway"
    );
    let (proposal, parent) = session.review_proposal(reference).await?;
    let parent = parent.context("version 1 is approved with `sodalis consortium install`")?;
    let approvals = Approvals::from_version(&proposal.configuration, Some(parent));
    if approvals.0.is_empty() {
        println!("it has no new operator, and needs no approval");
        return Ok(());
    }
    store_approvals(&connection.key_directory, &approvals)?;
    println!(
        "approved; the gateway reads the approval from {}",
        connection.key_directory.display()
    );
    Ok(())
}

/// Replaces `destination` with the history in `source`, and returns that history.
pub fn install_history(
    source: &Path,
    destination: &Path,
    fingerprint: Digest,
    keys: &KeyDirectory,
) -> anyhow::Result<Consortium> {
    let approved: Consortium = parse_file(source, str::parse)?;
    let latest = approved.get_latest();
    ensure!(
        latest.compute_hash() == fingerprint,
        "version {} does not have the fingerprint {fingerprint}",
        latest.version
    );
    let session = Session::read_history(destination)?;
    session.get_history().map_or(Ok(()), |installed| installed.check_consistency(&approved))?;
    let installed = session.get_history().map(Consortium::get_latest);
    let installed_version = installed.map_or(0, |installed| installed.version);
    ensure!(
        installed_version <= latest.version,
        "the later version {installed_version} is installed"
    );
    let (mut own, keyring) = (keys.read_public_file()?, read_keyring(&keys.0)?);
    // A group checks its keys when it signs. A member checks each version that is not superseded.
    if matches!(own.party, Party::Member(_)) {
        let versions =
            approved.list_versions_from(approved.get_epoch_at(sodalis_host::get_unix_millis()));
        for version in versions.filter(|version| version.version > installed_version) {
            // The public file names only the newest of the member's signing keys.
            let key =
                version.find_signing_key(&own.party).filter(|&it| keyring.find_key(it).is_some());
            own.signing_key = key.unwrap_or(own.signing_key);
            check_own_keys(version, installed, &own)?;
        }
    }
    write_service_file(destination, &approved.encode_file())?;
    Ok(approved)
}

fn read_signatures(paths: &[PathBuf]) -> anyhow::Result<Vec<SignatureFile>> {
    paths.iter().map(|path| read_toml_file(path)).collect()
}

fn write_toml_file(path: &Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    write_private_file(path, &toml::to_string(value)?, IfExists::Replace)
}
