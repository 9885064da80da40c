//! `sodalis recovery`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use sodalis_aggregator::{AcceptCheckpoint, ApplyCheckpoint, BeginRecovery, ProposeCheckpoint};
use sodalis_host::{
    IfExists, get_unix_millis, ignore_not_found, parse_file, read_toml_file, write_private_file,
};
use sodalis_ledger::fetch_entries;
use sodalis_net::Peer;
use sodalis_protocol::config::Proposal;
use sodalis_protocol::recovery::Checkpoint;
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::{Consortium, Digest, GroupId, Name, PublicKey, Signature};

use crate::administration::connection::{Connection, ConnectionArguments};
use crate::administration::differences::print_proposal;
use crate::administration::keys::KeyDirectory;
use crate::administration::signatures::SignatureFile as ProposalSignatureFile;
use crate::backup::restore::{export_backup, restore_node};

const FILE_FORMAT: u32 = 1;
/// A node verifies the entry of each epoch, and an old backup may lack millions.
const CALL_TIMEOUT: Duration = Duration::from_secs(600);
/// Allows for the groups' clocks, which must also have passed the last epoch of a checkpoint.
const CLOCK_MARGIN_MILLIS: u64 = 1_000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Copy only the results and the configuration history of a backup, for another party
    Export {
        /// The output of `sodalis backup`
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
        /// The new directory to hand over
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
    },
    /// Declare that a stopped node's data is from the past, so that it signs no epoch again
    Restore {
        /// The output of `export`, or this operator's own backup, for an empty data directory
        #[arg(long, value_name = "DIR")]
        backup: Option<PathBuf>,
    },
    /// Suspend this operator's group until the epochs that have closed are final
    Begin,
    /// Write a checkpoint that keeps every known result, and fails the other closed epochs
    Propose {
        /// Continue without these members' gateways; any newer result of theirs is contradicted
        #[arg(long, value_name = "MEMBER", num_args = 1..)]
        ignore_member: Vec<Name>,
        /// Also record this version: the outputs of `consortium propose --output`, and of each
        /// `consortium sign --output`
        #[arg(long, value_names = ["PROPOSAL", "SIGNATURE"], num_args = 2..)]
        proposal: Vec<PathBuf>,
        /// The checkpoint to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Have this operator's group check a checkpoint, before it is signed with --offline
    Accept {
        /// The output of `propose`
        checkpoint: PathBuf,
    },
    /// Have this operator's group check a checkpoint, and sign it
    Sign {
        /// The output of `propose`
        checkpoint: PathBuf,
        /// The directory of this operator's private keys
        #[arg(long, value_name = "DIR", default_value = "keys")]
        keys: PathBuf,
        /// Use this consortium.toml, and do not ask the group; run `accept` first
        #[arg(long, value_name = "FILE")]
        offline: Option<PathBuf>,
        /// The signature file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Append a signed checkpoint to the ledger, after which results resume
    Apply {
        /// The output of `propose`
        checkpoint: PathBuf,
        /// The outputs of `sign`
        #[arg(required = true)]
        signatures: Vec<PathBuf>,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CheckpointFile {
    format: u32,
    checkpoint: Checkpoint,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignatureFile {
    checkpoint: Digest,
    /// An operator has several keys if a rotation takes effect within the checkpoint.
    signatures: BTreeMap<PublicKey, Signature>,
}

#[tokio::main]
pub async fn run_command(Arguments { connection, action }: Arguments) -> anyhow::Result<()> {
    if let Action::Sign { checkpoint: path, keys, offline: Some(history), output } = &action {
        let consortium = parse_file(history, str::parse)?;
        let checkpoint = read_checkpoint(path, &consortium)?;
        let (group, file) = sign_checkpoint(&checkpoint, &consortium, keys)?;
        check_acceptance(path, group, &checkpoint, &consortium)?;
        return write_signature_file(group, &file, output);
    }
    if let Action::Export { backup, output } = &action {
        return export_backup(backup, output);
    }
    let config_path = connection.find_config_path()?;
    let connect = || Connection::connect_to_groups(&config_path);
    let accept_checkpoint = async |path: &Path| {
        let connection = connect().await?;
        let checkpoint = read_checkpoint(path, &connection.consortium)?;
        call_own_group(&connection, AcceptCheckpoint(checkpoint.clone())).await?;
        anyhow::Ok((checkpoint, connection))
    };
    match action {
        Action::Export { .. } => unreachable!("it needs no configuration, and has returned above"),
        Action::Restore { backup } => {
            tokio::task::block_in_place(|| restore_node(&config_path, backup.as_deref()))?;
        }
        Action::Begin => {
            let epoch = call_own_group(&connect().await?, BeginRecovery).await?;
            println!("the group is suspended, and has the results before epoch {epoch}");
        }
        Action::Propose { ignore_member, proposal, output } => {
            propose_checkpoint(&connect().await?, ignore_member, &proposal, &output).await?;
        }
        Action::Accept { checkpoint: path } => {
            let (checkpoint, connection) = accept_checkpoint(&path).await?;
            let path = get_acceptance_path(&path, connection.get_own_group()?);
            let fingerprint = checkpoint.compute_fingerprint(&connection.consortium);
            let version = connection.consortium.get_latest().version;
            write_private_file(&path, &format!("{fingerprint} {version}\n"), IfExists::Replace)?;
            println!("the group has accepted it; `sign --offline` also needs {}", path.display());
        }
        Action::Sign { checkpoint, keys, output, .. } => {
            let (checkpoint, connection) = accept_checkpoint(&checkpoint).await?;
            let (group, file) = sign_checkpoint(&checkpoint, &connection.consortium, &keys)?;
            write_signature_file(group, &file, &output)?;
        }
        Action::Apply { checkpoint, signatures } => {
            apply_checkpoint(&connect().await?, &checkpoint, &signatures).await?;
        }
    }
    Ok(())
}

async fn call_own_group<R: Rpc>(
    connection: &Connection,
    request: R,
) -> anyhow::Result<R::Response> {
    let peer = find_own_node(connection).await?;
    Ok(connection.client.call_rpc(&peer, &request, CALL_TIMEOUT).await?)
}

async fn find_own_node(connection: &Connection) -> anyhow::Result<Peer> {
    let group = connection.get_own_group()?;
    let (peer, _) = (connection.query_group(group).await)
        .with_context(|| format!("no node of group {group} answers"))?;
    Ok(peer)
}

async fn propose_checkpoint(
    connection: &Connection,
    ignored_members: Vec<Name>,
    proposal_paths: &[PathBuf],
    output: &Path,
) -> anyhow::Result<()> {
    let mut request = ProposeCheckpoint {
        proposal: None,
        ignored_members: ignored_members.into_iter().collect(),
    };
    if let [path, signature_paths @ ..] = proposal_paths {
        let mut proposal = Proposal::new(read_toml_file(path)?);
        for path in signature_paths {
            let file: ProposalSignatureFile = read_toml_file(path)?;
            file.add_to_proposal(&mut proposal, connection.consortium.get_latest())?;
        }
        request.proposal = Some(Arc::new(proposal));
    }
    let (checkpoint, groups) = call_own_group(connection, request).await?;
    println!("groups {groups} have reported");
    print_checkpoint(&checkpoint, &connection.consortium)?;
    let close_millis = connection.consortium.get_start_millis(checkpoint.resume_epoch);
    let delay_millis = (close_millis + CLOCK_MARGIN_MILLIS).saturating_sub(get_unix_millis());
    tokio::time::sleep(Duration::from_millis(delay_millis)).await;
    let file = CheckpointFile { format: FILE_FORMAT, checkpoint };
    write_private_file(output, &serde_json::to_string_pretty(&file)?, IfExists::Replace)
}

/// Reads, verifies and prints a checkpoint.
fn read_checkpoint(path: &Path, consortium: &Consortium) -> anyhow::Result<Arc<Checkpoint>> {
    let CheckpointFile { format, checkpoint } = parse_file(path, |it| serde_json::from_str(it))?;
    ensure!(format == FILE_FORMAT, "{} has the unknown format {format}", path.display());
    (checkpoint.verify_contents(get_unix_millis(), consortium))
        .with_context(|| format!("invalid {}", path.display()))?;
    print_checkpoint(&checkpoint, consortium)?;
    Ok(Arc::new(checkpoint))
}

fn print_checkpoint(checkpoint: &Checkpoint, consortium: &Consortium) -> anyhow::Result<()> {
    let Checkpoint { base, outcomes, resume_epoch, proposal, ignored_members } = checkpoint;
    if let Some(proposal) = proposal {
        print_proposal(proposal, Some(consortium.get_latest()))?;
    }
    let result_count = outcomes.values().filter(|it| it.manifest.is_some()).count() as u64;
    println!("first epoch: {}", base.next_epoch);
    println!("resume epoch: {resume_epoch}");
    println!("kept results: {result_count}");
    println!("failed epochs: {}", resume_epoch.0 - base.next_epoch.0 - result_count);
    ignored_members.iter().for_each(|member| println!("ignored member: {member}"));
    println!("checkpoint: {}", checkpoint.compute_fingerprint(consortium));
    Ok(())
}

fn sign_checkpoint(
    checkpoint: &Checkpoint,
    consortium: &Consortium,
    key_directory: &Path,
) -> anyhow::Result<(GroupId, SignatureFile)> {
    let (keys, fingerprint) =
        (KeyDirectory(key_directory.to_owned()), checkpoint.compute_fingerprint(consortium));
    let (mut file, mut own_group) =
        (SignatureFile { checkpoint: fingerprint, signatures: BTreeMap::new() }, None);
    let versions = checkpoint.list_versions(consortium).into_values();
    for (group, operator) in versions.flat_map(|version| version.groups.iter_by_group()) {
        if let Ok(key) = keys.find_operator_key(operator.get_operator_key()) {
            file.signatures.insert(key.get_public_key(), key.sign_digest(fingerprint));
            own_group = Some(group);
        }
    }
    let group = own_group.with_context(|| {
        format!("{} has no readable key of a current operator", key_directory.display())
    })?;
    Ok((group, file))
}

fn get_acceptance_path(checkpoint_path: &Path, group: GroupId) -> PathBuf {
    checkpoint_path.with_added_extension(format!("accepted-by-{group}"))
}

/// Only a running group can check the members' approvals of a version. The file protects the operator
/// from its own omission, so it needs no signature. It also has the newest version, because an older
/// history can select a key that has been replaced.
fn check_acceptance(
    checkpoint_path: &Path,
    group: GroupId,
    checkpoint: &Checkpoint,
    consortium: &Consortium,
) -> anyhow::Result<()> {
    let path = get_acceptance_path(checkpoint_path, group);
    let text = ignore_not_found(std::fs::read_to_string(&path))?;
    let fingerprint = checkpoint.compute_fingerprint(consortium).to_string();
    if let Some(version) = text.as_ref().and_then(|text| text.strip_prefix(&fingerprint)) {
        let expected: u32 =
            version.trim().parse().with_context(|| format!("invalid {}", path.display()))?;
        let version = consortium.get_latest().version;
        ensure!(
            version >= expected,
            "the history ends at version {version}, expected {expected}; get it with `sodalis consortium export`"
        );
    } else {
        let cause = format!("{} does not show that group {group} has accepted it", path.display());
        ensure!(
            checkpoint.proposal.is_none(),
            "the checkpoint records a version, and {cause}; run `sodalis recovery accept`, and copy that file"
        );
        println!("the checkpoint fails any result that only your nodes have, because {cause}");
    }
    Ok(())
}

fn write_signature_file(group: GroupId, file: &SignatureFile, output: &Path) -> anyhow::Result<()> {
    write_private_file(output, &toml::to_string(file)?, IfExists::Replace)?;
    println!("signed for group {group}");
    Ok(())
}

async fn apply_checkpoint(
    connection: &Connection,
    path: &Path,
    signature_paths: &[PathBuf],
) -> anyhow::Result<()> {
    let checkpoint = read_checkpoint(path, &connection.consortium)?;
    let fingerprint = checkpoint.compute_fingerprint(&connection.consortium);
    let mut signatures = BTreeMap::new();
    for path in signature_paths {
        let file: SignatureFile = read_toml_file(path)?;
        ensure!(file.checkpoint == fingerprint, "{} signs another checkpoint", path.display());
        let versions = checkpoint.list_versions(&connection.consortium).into_values();
        let mut groups = versions.flat_map(|version| version.groups.iter_by_group());
        ensure!(
            groups.any(|(_, group)| file.signatures.contains_key(&group.get_operator_key())),
            "{} has no current operator's key; sign again, with the output of `sodalis consortium export`",
            path.display()
        );
        signatures.extend(file.signatures);
    }
    call_own_group(connection, ApplyCheckpoint(checkpoint.clone(), signatures)).await?;
    check_last_entry(connection, &checkpoint).await?;
    println!("the ledger continues at epoch {}", checkpoint.resume_epoch);
    Ok(())
}

/// A node skips the entries before its head, also if it has other outcomes for their epochs.
async fn check_last_entry(connection: &Connection, checkpoint: &Checkpoint) -> anyhow::Result<()> {
    let expected = checkpoint.list_unsigned_entries().last().context("the checkpoint is empty")?;
    let (peer, epoch) = (find_own_node(connection).await?, expected.epoch);
    let entries = fetch_entries(&connection.client, &peer, epoch, CALL_TIMEOUT).await?;
    ensure!(
        entries.first().is_none_or(|entry| entry.hash == expected.hash),
        "the checkpoint has no effect: the ledger has already passed epoch {epoch} with other entries"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::testing::TestConsortium;

    use super::*;

    #[test]
    fn offline_signature_needs_the_history_with_which_the_group_has_accepted() {
        let (history, directory) =
            (TestConsortium::new(5).consortium, tempfile::tempdir().unwrap());
        let (checkpoint, path) =
            (Checkpoint::new(history.get_genesis()), directory.path().join("a"));
        let check_version = |version: u32| {
            let text = format!("{} {version}\n", checkpoint.compute_fingerprint(&history));
            std::fs::write(get_acceptance_path(&path, GroupId::A), text).unwrap();
            check_acceptance(&path, GroupId::A, &checkpoint, &history)
        };
        check_version(1).unwrap();
        assert!(check_version(2).unwrap_err().to_string().contains("version 1, expected 2"));
    }
}
