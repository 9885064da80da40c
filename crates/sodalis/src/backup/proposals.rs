//! Keeps the signed proposals that the ledger has yet to record. Only the groups' Raft logs have them otherwise.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sodalis_host::{IfExists, ignore_not_found, read_toml_file, write_private_file};
use sodalis_protocol::Configuration;
use sodalis_protocol::config::Proposal;

use crate::administration::signatures::SignatureFile;

/// Has one directory for each proposal, with the arguments of `sodalis consortium submit`.
pub const PROPOSAL_DIRECTORY: &str = "proposals";
const PROPOSAL_FILE: &str = "proposal.toml";

/// Adds `proposals` to `backup`, and removes those that can no longer follow `parent`. One that no group has
/// stays, because the groups may have lost it.
pub fn save_proposals(
    backup: &Path,
    proposals: &[Arc<Proposal>],
    parent: &Configuration,
) -> anyhow::Result<()> {
    for proposal in proposals {
        let directory =
            backup.join(PROPOSAL_DIRECTORY).join(proposal.compute_fingerprint().to_string());
        let write_file = |name: &str, text: String| {
            write_private_file(&directory.join(name), &text, IfExists::Replace)
        };
        write_file(PROPOSAL_FILE, toml::to_string(&proposal.configuration)?)?;
        for (signer, file) in SignatureFile::list_signatures(proposal, parent) {
            let suffix = if signer.is_new { "-new" } else { "" };
            write_file(&format!("{}{suffix}.signature", signer.group), toml::to_string(&file)?)?;
        }
    }
    for directory in list_proposal_directories(backup)? {
        let saved = read_toml_file::<Configuration>(&directory.join(PROPOSAL_FILE));
        if saved.is_ok_and(|saved| saved.version <= parent.version) {
            fs::remove_dir_all(directory)?;
        }
    }
    Ok(())
}

pub fn list_proposal_directories(backup: &Path) -> std::io::Result<Vec<PathBuf>> {
    let entries = ignore_not_found(fs::read_dir(backup.join(PROPOSAL_DIRECTORY)))?;
    entries.into_iter().flatten().map(|entry| Ok(entry?.path())).collect()
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::testing::TestConsortium;
    use sodalis_protocol::{GroupSet, Party};

    use super::*;

    #[test]
    fn backup_keeps_a_signed_proposal_until_a_version_is_recorded() {
        let (history, backup) = (TestConsortium::new(5).consortium, tempfile::tempdir().unwrap());
        let (parent, backup) = (history.get_latest(), backup.path());
        let mut proposal = Proposal::new(parent.create_successor(TestConsortium::FIRST_EPOCH + 99));
        for group in GroupSet::THREE {
            proposal.sign(&TestConsortium::get_first_key(&Party::Group(group)));
        }
        save_proposals(backup, &[Arc::new(proposal.clone())], parent).unwrap();
        save_proposals(backup, &[], parent).unwrap();

        let directory = list_proposal_directories(backup).unwrap().remove(0);
        let mut restored = Proposal::new(read_toml_file(&directory.join(PROPOSAL_FILE)).unwrap());
        for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            if !path.ends_with(PROPOSAL_FILE) {
                let file: SignatureFile = read_toml_file(&path).unwrap();
                file.add_to_proposal(&mut restored, parent).unwrap();
            }
        }
        assert_eq!(restored, proposal);
        save_proposals(backup, &[], &proposal.configuration).unwrap();
        assert!(list_proposal_directories(backup).unwrap().is_empty());
    }
}
