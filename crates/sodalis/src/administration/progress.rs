//! What proposals and pending versions still need from operators and members.

use std::fmt;

use serde::Serialize;
use sodalis_protocol::config::{Proposal, Signer};
use sodalis_protocol::{Configuration, Digest, Epoch, Name};

use super::connection::Connection;
use super::differences::describe_start;
use super::group_survey::GroupSurvey;
use super::pool::find_missing_approvals;
use super::releases::ReleaseSurvey;

/// A version that has not started.
#[derive(Serialize)]
pub struct FutureVersion {
    version: u32,
    first_epoch: Epoch,
    #[serde(skip)]
    start: String,
    #[serde(skip)]
    member_count: usize,
    /// Present if the version has a new operator.
    members_without_approval: Option<Vec<Name>>,
    feature_level: u32,
    /// Present if the version raises `feature_level`.
    parties_unable_to_follow: Option<Vec<String>>,
}

#[derive(Serialize)]
pub struct PendingVersion(FutureVersion);

#[derive(Serialize)]
pub struct ProposalProgress {
    fingerprint: Digest,
    signed_by: Vec<String>,
    /// Why it is not fully signed.
    missing_signatures: Option<String>,
    #[serde(flatten)]
    proposed: FutureVersion,
}

impl FutureVersion {
    pub async fn query_groups(
        connection: &Connection,
        version: &Configuration,
        parent: &Configuration,
    ) -> Self {
        let mut parties_unable_to_follow = None;
        if version.feature_level > parent.feature_level {
            let groups = GroupSurvey::query_groups(connection).await;
            let releases = ReleaseSurvey::query_nodes(connection, &groups).await;
            parties_unable_to_follow = Some(releases.list_unable_parties(version));
        }
        Self {
            version: version.version,
            first_epoch: version.first_epoch,
            start: describe_start(version),
            member_count: version.members.len(),
            members_without_approval: find_missing_approvals(connection, version, parent).await,
            feature_level: version.feature_level,
            parties_unable_to_follow,
        }
    }
}

/// Writes a line for each kind of party that must act before the version starts.
impl fmt::Display for FutureVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { member_count, feature_level, .. } = self;
        if let Some(missing) = &self.members_without_approval {
            let names = Vec::from_iter(missing.iter().map(Name::as_str)).join(" ");
            writeln!(
                formatter,
                "  {} of {member_count} members have approved the new operator (missing: {})",
                member_count - missing.len(),
                if missing.is_empty() { "none" } else { &names }
            )?;
        }
        match self.parties_unable_to_follow.as_deref() {
            None => Ok(()),
            Some([]) => writeln!(formatter, "  every party supports feature_level {feature_level}"),
            Some(parties) => writeln!(
                formatter,
                "  these could not follow feature_level {feature_level}: {}",
                parties.join(", ")
            ),
        }
    }
}

impl PendingVersion {
    /// Returns the recorded versions that have not started.
    pub async fn list_all(connection: &Connection) -> Vec<Self> {
        let history = &*connection.consortium;
        let current_epoch = history.get_epoch_at(sodalis_host::get_unix_millis());
        let versions = Vec::from_iter(history.list_versions_from(current_epoch));
        let mut pending = Vec::new();
        for (parent, version) in versions.iter().zip(&versions[1..]) {
            pending.push(Self(FutureVersion::query_groups(connection, version, parent).await));
        }
        pending
    }
}

impl fmt::Display for PendingVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FutureVersion { version, start, .. } = &self.0;
        write!(formatter, "version {version} is pending, and starts in {start}\n{}", self.0)
    }
}

impl ProposalProgress {
    pub async fn query_groups(connection: &Connection, proposal: &Proposal) -> Self {
        let parent = connection.consortium.get_latest();
        let signers = proposal.list_signers(parent).into_iter();
        let describe_signer =
            |it: Signer| format!("{}{}", it.group, if it.is_new { " (new)" } else { "" });
        Self {
            fingerprint: proposal.compute_fingerprint(),
            signed_by: signers
                .filter(|it| proposal.is_signed_by(it))
                .map(describe_signer)
                .collect(),
            missing_signatures: proposal.check_signers(parent).err().map(|it| it.to_string()),
            proposed: FutureVersion::query_groups(connection, &proposal.configuration, parent)
                .await,
        }
    }
}

impl fmt::Display for ProposalProgress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FutureVersion { version, start, .. } = &self.proposed;
        writeln!(formatter, "proposal {} for version {version}", self.fingerprint)?;
        let names = self.signed_by.join(", ");
        writeln!(formatter, "  signed by: {}", if names.is_empty() { "none" } else { &names })?;
        match &self.missing_signatures {
            None => {
                writeln!(formatter, "  it is fully signed, and starts no earlier than {start}")?
            }
            Some(cause) => writeln!(formatter, "  {cause}")?,
        }
        self.proposed.fmt(formatter)
    }
}
