//! `sodalis consortium`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_host::{IfExists, write_private_file};
use sodalis_host::{get_unix_millis, parse_file, read_settings_file, read_toml_file};
use sodalis_ledger::read_keyring;
use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::{
    Configuration, Consortium, Digest, GroupId, Keyring, Name, Party, PerGroup, Signature,
};

use crate::administration::keys::{KeyDirectory, PublicFile};
use crate::administration::proposal::{
    Changes, Proposal, ProposalSignature, check_issuing_authority, create_proposal, find_base,
    print_differences, read_proposal,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// This party's copy of the history; it does not exist before the first version
    #[arg(long, value_name = "FILE", default_value = "consortium.toml", global = true)]
    consortium: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write the next version, unsigned
    Propose(ProposeArguments),
    /// Show what a proposal changes, and its fingerprint
    Compare {
        /// The output of `propose`
        proposal: PathBuf,
    },
    /// Sign a proposal for this operator's group
    Sign {
        /// The output of `propose`
        proposal: PathBuf,
        /// The directory of this party's private keys
        #[arg(long, value_name = "DIR", default_value = "keys")]
        keys: PathBuf,
        /// Two other groups' signatures on the proposal, or on a --rival. They are needed if this
        /// group has signed another proposal than the one that it abandons
        #[arg(long, value_name = "FILE", num_args = 2)]
        after: Vec<PathBuf>,
        /// A third proposal, which a group of --after has signed instead
        #[arg(long, value_name = "PROPOSAL", requires = "after")]
        rival: Vec<PathBuf>,
        /// The signature file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Write the history extended by a proposal and every group's signature
    Assemble {
        /// The output of `propose`
        proposal: PathBuf,
        /// The outputs of `sign`
        #[arg(required = true)]
        signatures: Vec<PathBuf>,
        /// The history to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Approve a history, and replace this party's copy with it
    Install {
        /// The output of `assemble`
        history: PathBuf,
        /// The fingerprint of its newest version, confirmed with the operators
        #[arg(long, value_name = "HASH")]
        fingerprint: Digest,
        /// The directory of this party's private keys
        #[arg(long, value_name = "DIR", default_value = "keys")]
        keys: PathBuf,
    },
}

#[derive(clap::Args)]
struct ProposeArguments {
    /// The public.toml of each party that is new or has changed
    public_files: Vec<PathBuf>,
    /// Remove a member
    #[arg(long, value_name = "MEMBER")]
    remove: Vec<Name>,
    /// Hand this lost group over to the one in the public files
    #[arg(long, value_name = "GROUP")]
    replace_group: Option<GroupId>,
    /// A TOML file of settings to change
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
    /// How long from now the version takes effect, such as 30m or 48h
    #[arg(long, value_name = "DURATION", value_parser = sodalis_host::parse_duration)]
    start_in: Duration,
    /// Change this version, and cancel those after it [default: the newest that starts earlier,
    /// unless it made the same changes]
    #[arg(long, value_name = "VERSION")]
    base_version: Option<u32>,
    /// Replace this proposal, which some operator has signed. The new one gets the next number
    #[arg(long, value_name = "PROPOSAL")]
    abandon: Option<PathBuf>,
    /// The proposal to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// One group's signature on a proposal.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignatureFile {
    group: GroupId,
    fingerprint: Digest,
    signature: Signature,
}

pub fn run_command(Arguments { consortium: path, action }: Arguments) -> anyhow::Result<()> {
    let history: Option<Consortium> =
        path.exists().then(|| parse_file(&path, str::parse)).transpose()?;
    let history = history.as_ref();
    match action {
        Action::Propose(arguments) => propose_version(history, arguments),
        Action::Compare { proposal } => {
            read_proposal(&proposal, history)?.print_differences(history)
        }
        Action::Sign { proposal, keys, after, rival, output } => {
            let proposal = read_proposal(&proposal, history)?;
            proposal.print_differences(history)?;
            let configuration = &proposal.configuration;
            let file =
                sign_proposal(configuration, find_base(history, configuration), keys.clone())?;
            let keys = KeyDirectory(keys);
            if let Some(history) = history {
                check_issuing_authority(configuration, history, &keys.read_public_file()?)?;
            }
            let rivals: Vec<_> =
                rival.iter().map(|path| read_proposal(path, history)).collect::<Result<_, _>>()?;
            let signed = find_signed_proposals(&after, &proposal, &rivals)?;
            let others = configuration.get_groups().without(file.group).into_iter();
            keys.record_signed_proposal(
                &proposal,
                &Vec::from_iter(others.filter_map(|group| signed[group])),
                history,
            )?;
            write_private_file(&output, &toml::to_string(&file)?, IfExists::Replace)
        }
        Action::Assemble { proposal, signatures, output } => {
            let proposal = read_proposal(&proposal, history)?;
            let signatures = read_signatures(&signatures, proposal.configuration.compute_hash())?;
            let assembled = assemble_history(history, &proposal, signatures)?;
            write_private_file(&output, &assembled.encode_file(), IfExists::Replace)
        }
        Action::Install { history: source, fingerprint, keys } => {
            let approved: Consortium = parse_file(&source, str::parse)?;
            let approved = merge_histories(approved, history, fingerprint)?;
            check_member_keys(&approved, history, keys)?;
            print_differences(approved.get_latest(), history)?;
            write_private_file(&path, &approved.encode_file(), IfExists::Replace)
        }
    }
}

fn propose_version(
    history: Option<&Consortium>,
    arguments: ProposeArguments,
) -> anyhow::Result<()> {
    let changes = Changes {
        parties: arguments
            .public_files
            .iter()
            .map(|path| PublicFile::read_file(path))
            .collect::<Result<_, _>>()?,
        removed_members: arguments.remove,
        replaced_group: arguments.replace_group,
        settings: arguments
            .settings
            .as_deref()
            .map(read_settings_file)
            .transpose()?
            .unwrap_or_default(),
        start: Timestamp::now().checked_add(arguments.start_in)?,
        base_version: arguments.base_version,
        abandoned: match arguments.abandon {
            Some(path) => read_proposal(&path, history)?.list_versions().cloned().collect(),
            None => Vec::new(),
        },
    };
    let proposal = create_proposal(history, &changes)?;
    proposal.print_differences(history)?;
    write_private_file(&arguments.output, &proposal.encode_file()?, IfExists::Replace)
}

fn sign_proposal(
    proposal: &Configuration,
    current: Option<&Configuration>,
    key_directory: PathBuf,
) -> anyhow::Result<SignatureFile> {
    let keyring = read_keyring(&key_directory)?;
    let keys = KeyDirectory(key_directory);
    let own = keys.read_public_file()?;
    let Party::Group(group) = own.party else {
        bail!("only groups sign a configuration, and these keys belong to {}", own.party);
    };
    // Whoever had a key or authority in another group's name would receive that group's shares.
    check_own_keys(proposal, current, &own, &keyring)?;
    let public_key = proposal.get_approving_key(group, current);
    let key = keys.find_operator_key(public_key)?;
    let fingerprint = proposal.compute_hash();
    Ok(SignatureFile { group, fingerprint, signature: key.sign_digest(fingerprint) })
}

/// Fails if `proposal` gives the party of `own` a key that is neither its own nor in `current`.
fn check_own_keys(
    proposal: &Configuration,
    current: Option<&Configuration>,
    own: &PublicFile,
    keyring: &Keyring,
) -> anyhow::Result<()> {
    let party = &own.party;
    let is_own_authority = |pem: &String| {
        own.authorities.contains(pem)
            || current.is_some_and(|current| current.get_authorities(party).contains(pem))
    };
    ensure!(
        proposal.find_signing_key(party).is_none_or(|key| keyring.find_key(key).is_some())
            && proposal.get_authorities(party).iter().all(is_own_authority),
        "version {} gives {party} a signing key or authority that is not this operator's",
        proposal.version
    );
    Ok(())
}

/// Checks a member's keys in each new version that has not been superseded. Whoever had an
/// authority in the member's name could act as its collector, and read its unused space.
fn check_member_keys(
    approved: &Consortium,
    current: Option<&Consortium>,
    key_directory: PathBuf,
) -> anyhow::Result<()> {
    let keyring = read_keyring(&key_directory)?;
    let own = KeyDirectory(key_directory).read_public_file()?;
    // A group checks its keys when it signs.
    if matches!(own.party, Party::Group(_)) {
        return Ok(());
    }
    let epoch = approved.get_epoch_at(get_unix_millis());
    let is_new = |version| {
        version >= approved.get_configuration(epoch).version
            && current.is_none_or(|current| !current.is_effective(version))
    };
    for configuration in approved.list_effective_versions().filter(|new| is_new(new.version)) {
        check_own_keys(configuration, find_base(current, configuration), &own, &keyring)?;
    }
    Ok(())
}

/// Returns which of `proposal` and `rivals` each group has signed, by the signature files `paths`.
fn find_signed_proposals<'a>(
    paths: &[PathBuf],
    proposal: &'a Proposal,
    rivals: &'a [Proposal],
) -> anyhow::Result<PerGroup<Option<ProposalSignature<'a>>>> {
    let mut signed = PerGroup::default();
    for path in paths {
        let SignatureFile { group, fingerprint, signature } = read_toml_file(path)?;
        let name = path.display();
        let mut candidates = rivals.iter().chain([proposal]);
        let proposal = (candidates.find(|it| it.configuration.compute_hash() == fingerprint))
            .with_context(|| format!("{name} signs another proposal; name that with `--rival`"))?;
        signed[group] = Some(ProposalSignature { group, proposal, signature });
    }
    Ok(signed)
}

fn read_signatures(
    paths: &[PathBuf],
    fingerprint: Digest,
) -> anyhow::Result<PerGroup<Option<Signature>>> {
    let mut signatures = PerGroup::default();
    for path in paths.iter().map(Path::new) {
        let file: SignatureFile = read_toml_file(path)?;
        ensure!(file.fingerprint == fingerprint, "{} signs another proposal", path.display());
        signatures[file.group] = Some(file.signature);
    }
    Ok(signatures)
}

fn assemble_history(
    history: Option<&Consortium>,
    Proposal { abandoned, configuration }: &Proposal,
    signatures: PerGroup<Option<Signature>>,
) -> anyhow::Result<Consortium> {
    let groups = configuration.get_groups();
    let signatures = PerGroup::try_from_fn(groups, |group| signatures[group])
        .with_context(|| format!("a version needs the signatures of groups {groups}"))?;
    let (signatures, configuration) = (Some(signatures), configuration.clone());
    let versions = (history.into_iter().flat_map(Consortium::get_versions).cloned())
        .chain(abandoned.iter().cloned().map(SignedConfiguration::create_abandoned))
        .chain([SignedConfiguration { signatures, configuration }]);
    Ok(Consortium::new(versions.collect())?)
}

/// Returns the history to install. An older one counts only for the signatures of a version that
/// `current` has abandoned.
fn merge_histories(
    approved: Consortium,
    current: Option<&Consortium>,
    fingerprint: Digest,
) -> anyhow::Result<Consortium> {
    let latest = approved.get_latest();
    ensure!(
        latest.compute_hash() == fingerprint,
        "version {} does not have the fingerprint {fingerprint}",
        latest.version
    );
    let Some(current) = current else { return Ok(approved) };
    current.check_consistency(&approved)?;
    let merged = current.create_extension(approved.get_versions())?;
    let installed_version = current.get_latest().version;
    ensure!(
        installed_version <= latest.version || merged != *current,
        "the later version {installed_version} is installed"
    );
    Ok(merged)
}
