//! Where a `consortium` command finds the history and the proposals: at the groups, or in files.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use sodalis_host::{parse_file, read_toml_file};
use sodalis_ledger::read_keyring;
use sodalis_net::tls::Credentials;
use sodalis_protocol::config::{GroupConfiguration, Proposal, SubmitProposal};
use sodalis_protocol::{Configuration, Consortium, Digest};

use crate::administration::connection::Connection;
use crate::administration::differences::print_proposal;
use crate::administration::group_survey::GroupSurvey;
use crate::administration::pool::{fetch_proposals, find_missing_approvals};
use crate::administration::progress::ProposalProgress;
use crate::administration::proposal::check_proposal;
use crate::administration::releases::ReleaseSurvey;
use crate::administration::signatures::SignatureFile;

/// The checks that an operator's signature skips.
#[derive(Default)]
pub struct Overrides {
    pub ignore_approvals: bool,
    pub ignore_releases: bool,
}

pub enum Session {
    Online(Connection),
    /// There is no history before version 1.
    Offline(Option<Consortium>),
}

impl Session {
    pub fn read_history(path: &Path) -> anyhow::Result<Self> {
        Ok(Self::Offline(path.exists().then(|| parse_file(path, str::parse)).transpose()?))
    }

    pub fn get_history(&self) -> Option<&Consortium> {
        match self {
            Self::Online(connection) => Some(&connection.consortium),
            Self::Offline(history) => history.as_ref(),
        }
    }

    pub fn get_connection(&self) -> anyhow::Result<&Connection> {
        match self {
            Self::Online(connection) => Ok(connection),
            Self::Offline(_) => bail!("this command needs --config FILE"),
        }
    }

    /// Like [`Self::find_proposal`], and prints what the proposal changes.
    pub async fn review_proposal(
        &self,
        reference: &str,
    ) -> anyhow::Result<(Proposal, Option<&Configuration>)> {
        let (proposal, parent) = self.find_proposal(reference).await?;
        print_proposal(&proposal, parent)?;
        Ok((proposal, parent))
    }

    /// Returns the valid proposal with the fingerprint or path `reference`, and its parent. The
    /// ledger may have recorded it already.
    pub async fn find_proposal(
        &self,
        reference: &str,
    ) -> anyhow::Result<(Proposal, Option<&Configuration>)> {
        let proposal =
            match reference.parse() {
                Ok(fingerprint) => self.fetch_proposal(fingerprint).await?,
                Err(_) => Proposal::new(read_toml_file(Path::new(reference)).context(
                    "expected the file of a proposal, or all 64 digits of its fingerprint",
                )?),
            };
        let version = proposal.configuration.version;
        let find_version = |version| self.get_history()?.find_version(version);
        ensure!(
            find_version(version).is_none()
                || self.find_recorded(proposal.compute_fingerprint()).is_some(),
            "another proposal has become version {version}; propose the changes again"
        );
        let parent = find_version(version.saturating_sub(1));
        ensure!(
            parent.is_some() || version <= 1,
            "the history lacks version {}, which the proposal changes; get it with `sodalis consortium export`",
            version - 1
        );
        check_proposal(&proposal, parent)?;
        Ok((proposal, parent))
    }

    /// Accepts the fingerprint of a version, and that of the proposal from which it was recorded.
    fn find_recorded(&self, fingerprint: Digest) -> Option<Proposal> {
        self.get_history()?.get_versions().iter().find_map(|version| {
            let proposed = version.find_entry().and_then(|entry| entry.proposal);
            let candidates =
                [Some(&version.configuration), proposed.as_ref().map(|it| &it.configuration)];
            let found =
                candidates.into_iter().flatten().find(|it| it.compute_hash() == fingerprint);
            found.cloned().map(Proposal::new)
        })
    }

    async fn fetch_proposal(&self, fingerprint: Digest) -> anyhow::Result<Proposal> {
        if let Some(recorded) = self.find_recorded(fingerprint) {
            return Ok(recorded);
        }
        let proposals = fetch_proposals(self.get_connection()?).await;
        let found = proposals.iter().find(|it| it.compute_fingerprint() == fingerprint);
        found.map(|it| Proposal::clone(it)).with_context(|| {
            format!("no reachable group has the proposal {fingerprint}; `sodalis status` lists the pending ones")
        })
    }

    /// Adds `proposal` with `signatures` to the pool of this operator's group.
    pub async fn submit_proposal(
        &self,
        mut proposal: Proposal,
        signatures: &[SignatureFile],
        overrides: Overrides,
    ) -> anyhow::Result<()> {
        let connection = self.get_connection()?;
        let group = connection.get_own_group()?;
        let parent = connection.consortium.get_latest();
        if proposal.configuration.version <= parent.version {
            println!("the ledger has recorded it already");
            return Ok(());
        }
        let mut has_current_signer = false;
        for signature in signatures {
            let signer = signature.add_to_proposal(&mut proposal, parent)?;
            has_current_signer |= !signer.is_new;
            if signer.group == group && signer.is_required && !signer.is_new {
                check_node_keys(&connection.key_directory, &proposal.configuration.groups[group])?;
            }
        }
        if has_current_signer && !overrides.ignore_approvals {
            check_approvals(connection, &proposal.configuration).await?;
        }
        if has_current_signer
            && !overrides.ignore_releases
            && proposal.configuration.feature_level > parent.feature_level
        {
            let groups = GroupSurvey::query_groups(connection).await;
            let releases = ReleaseSurvey::query_nodes(connection, &groups).await;
            releases.check_support(&proposal.configuration)?;
        }
        let groups = proposal.configuration.get_groups();
        if groups.len() < parent.get_groups().len() {
            let consequence = "every epoch would fail without a fourth group";
            let survey = GroupSurvey::query_groups(connection).await;
            survey.check_availability(groups, &connection.consortium, consequence)?;
        }
        let request = SubmitProposal(proposal);
        connection.call_group(group, &request).await?;
        print!("{}", ProposalProgress::query_groups(connection, &request.0).await);
        Ok(())
    }
}

/// A group whose nodes lack the `proposed` keys drops out when the version starts.
fn check_node_keys(key_directory: &Path, proposed: &GroupConfiguration) -> anyhow::Result<()> {
    let credentials = Credentials::load_directory(key_directory)?;
    ensure!(
        read_keyring(key_directory)?.find_key(proposed.signing_key).is_some()
            && proposed.authorities.iter().any(|pem| credentials.is_issued_by(pem)),
        "{} lacks the proposed signing key, or a certificate from a proposed authority; first run \
         `sodalis keys issue` for every node",
        key_directory.display()
    );
    Ok(())
}

async fn check_approvals(connection: &Connection, proposed: &Configuration) -> anyhow::Result<()> {
    let parent = connection.consortium.get_latest();
    let Some(missing) = find_missing_approvals(connection, proposed, parent).await else {
        return Ok(());
    };
    let approval_count = proposed.members.len() - missing.len();
    ensure!(
        approval_count >= proposed.min_contributors,
        "only {approval_count} members have approved the new operator, so every epoch would be \
         withheld; wait for at least {}, or pass --ignore-approvals to `sign` or `submit`",
        proposed.min_contributors
    );
    Ok(())
}
