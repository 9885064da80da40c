//! The JSON form of an entry with its findings, which is what users read and save.

use std::collections::BTreeMap;
use std::sync::Arc;

use ipnet::IpNet;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_sketch::{Activity, Findings, FindingsFormat, InvalidShard, Source};

use super::{AbortReason, Endorsement, Entry, Manifest, Outcome, Status, compute_body_hash};
use crate::config::Proposal;
use crate::recovery::CheckpointProof;
use crate::{Consortium, Digest, Epoch, Gap, Gaps, GroupId, GroupSet, Name, Signature, Signed};

/// One epoch's result. Every field is covered by the signatures or follows from one that is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochResult {
    pub epoch: Epoch,
    pub start: Timestamp,
    pub status: Status,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<AbortReason>,
    pub contributors: Vec<Name>,
    /// The `contributors` that lack records of the epoch. Their votes count, but they do not count
    /// towards `min_contributors`.
    #[serde(default)]
    pub partial_contributors: Vec<Name>,
    /// The other `contributors` that may lack votes, because they had such a fault in an earlier
    /// epoch of the scan window or the vote lifetime.
    #[serde(default)]
    pub window_gap_contributors: Vec<Name>,
    /// The encoding of the findings that the signatures cover. Absent for version 1, and unless the
    /// epoch is published.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub findings_format: Option<FindingsFormat>,
    pub sources: Vec<Source>,
    pub intermediate_prefixes: Vec<IpNet>,
    pub activity: Activity,
    pub truncated: bool,
    pub invalid_shards: Vec<InvalidShardName>,
    /// The submission id of each of `contributors`.
    pub submission_ids: Vec<Digest>,
    /// The configuration version that the entry records.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recorded_version: Option<RecordedVersion>,
    pub previous_hash: Digest,
    pub hash: Digest,
    #[serde(deserialize_with = "deserialize_signatures")]
    pub signatures: BTreeMap<GroupId, Signature>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(rename = "votes")]
    pub endorsements: Vec<Signed<Endorsement>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<CheckpointProof>,
}

/// Names a version without its contents, because `layout_key` is secret from outsiders.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecordedVersion {
    pub version: u32,
    /// The fingerprint of the proposal that the operators signed.
    pub fingerprint: Digest,
}

impl RecordedVersion {
    pub fn from_proposal(proposal: &Proposal) -> Self {
        Self {
            version: proposal.configuration.version,
            fingerprint: proposal.compute_fingerprint(),
        }
    }

    pub fn find_proposal(self, consortium: &Consortium) -> Result<Arc<Proposal>, String> {
        let mut versions = consortium.get_versions().iter();
        let version = versions.find(|it| it.configuration.version == self.version);
        let proposal = version.and_then(|version| version.find_entry()?.proposal);
        proposal.filter(|proposal| Self::from_proposal(proposal) == self).ok_or_else(|| {
            format!(
                "it records configuration version {} with fingerprint {}, which the consortium file \
                 lacks; use the consortium.toml from the data directory of a gateway or node",
                self.version, self.fingerprint
            )
        })
    }
}

/// Refuses a repeated group, of which a map would keep, and verify, only the last signature.
fn deserialize_signatures<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<GroupId, Signature>, D::Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Signatures {
        a: Option<Signature>,
        b: Option<Signature>,
        c: Option<Signature>,
        d: Option<Signature>,
    }
    let Signatures { a, b, c, d } = Signatures::deserialize(deserializer)?;
    let signatures = GroupSet::FOUR.into_iter().zip([a, b, c, d]);
    Ok(signatures.filter_map(|(group, signature)| Some((group, signature?))).collect())
}

/// A member's shard that failed the density check and counted as no votes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvalidShardName {
    pub member: Name,
    pub shard: usize,
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("epoch {epoch}: {cause}")]
pub struct ResultError {
    pub epoch: Epoch,
    pub cause: String,
}

impl EpochResult {
    /// Combines a verified `entry` with its decoded body; `findings` is empty unless published.
    pub fn new(entry: &Entry, findings: Findings, consortium: &Consortium) -> Self {
        let contributors = entry.outcome.get_manifest().map(|manifest| &manifest.contributors);
        let (contributors, submission_ids): (Vec<Name>, _) =
            contributors.into_iter().flatten().map(|(name, id)| (name.clone(), *id)).unzip();
        let invalid_shards = findings.invalid_shards.iter().filter_map(|invalid| {
            let member = contributors.get(invalid.contributor_index)?.clone();
            Some(InvalidShardName { member, shard: invalid.shard })
        });
        let manifest = entry.outcome.get_manifest();
        let list_members = |gap| manifest.map_or(Vec::new(), |it| it.list_members_with_gap(gap));
        Self {
            epoch: entry.epoch,
            start: get_start_time(entry.epoch, consortium),
            status: entry.outcome.get_status(),
            reason: entry.get_failure_reason(),
            invalid_shards: invalid_shards.collect(),
            contributors,
            partial_contributors: list_members(Gap::Epoch),
            window_gap_contributors: list_members(Gap::Window),
            findings_format: get_stated_format(entry.outcome.get_status(), findings.format),
            sources: findings.sources,
            intermediate_prefixes: findings.intermediate_prefixes,
            activity: findings.activity,
            truncated: findings.truncated,
            submission_ids,
            recorded_version: entry.proposal.as_deref().map(RecordedVersion::from_proposal),
            previous_hash: entry.previous_hash,
            hash: entry.hash,
            signatures: entry.signatures.clone(),
            endorsements: entry.endorsements.clone(),
            checkpoint: entry.checkpoint.clone(),
        }
    }

    /// Rebuilds the entry, with the body hash recomputed from the findings, for
    /// [`Entry::verify_signatures`]. Fails on any content that the entry would not cover.
    pub fn into_entry(self, consortium: &Consortium) -> Result<Entry, ResultError> {
        Ok(self.into_entry_and_body(consortium)?.0)
    }

    /// [`Self::into_entry`] that also returns the encoded findings of a published result.
    pub fn into_entry_and_body(
        self,
        consortium: &Consortium,
    ) -> Result<(Entry, Option<Vec<u8>>), ResultError> {
        let epoch = self.epoch;
        self.rebuild_entry(consortium).map_err(|cause| ResultError { epoch, cause })
    }

    fn rebuild_entry(self, consortium: &Consortium) -> Result<(Entry, Option<Vec<u8>>), String> {
        let expected_start = get_start_time(self.epoch, consortium);
        if self.start != expected_start {
            return Err(format!("start is {}, expected {expected_start}", self.start));
        }
        if !self.contributors.is_sorted_by(|first, second| first < second)
            || self.contributors.len() != self.submission_ids.len()
        {
            return Err("contributors must be sorted, distinct, and match submission_ids".into());
        }
        let mut gaps = Gaps::new();
        for (field, members, gap) in [
            ("partial_contributors", &self.partial_contributors, Gap::Epoch),
            ("window_gap_contributors", &self.window_gap_contributors, Gap::Window),
        ] {
            let add_gap = |name: &Name| {
                self.contributors.binary_search(name).is_ok()
                    && gaps.insert(name.clone(), gap).is_none()
            };
            if !members.is_sorted() || !members.iter().all(add_gap) {
                return Err(format!(
                    "{field} must be sorted, among contributors, and repeat no name of either list"
                ));
            }
        }
        let invalid_shards =
            self.invalid_shards.iter().map(|InvalidShardName { member, shard }| {
                match self.contributors.binary_search(member) {
                    Ok(contributor_index) => Ok(InvalidShard { contributor_index, shard: *shard }),
                    Err(_) => {
                        Err(format!("invalid_shards names {member}, which did not contribute"))
                    }
                }
            });
        let format = self.findings_format.unwrap_or(FindingsFormat::Version1);
        if self.findings_format != get_stated_format(self.status, format) {
            return Err("findings_format must be absent for version 1 and unless published".into());
        }
        let findings = Findings {
            format,
            invalid_shards: invalid_shards.collect::<Result<_, _>>()?,
            sources: self.sources,
            intermediate_prefixes: self.intermediate_prefixes,
            activity: self.activity,
            truncated: self.truncated,
        };
        findings.validate_fields().map_err(|error| error.to_string())?;
        let manifest = Arc::new(Manifest {
            epoch: self.epoch,
            configuration_hash: consortium.get_configuration_hash(self.epoch),
            contributors: self.contributors.into_iter().zip(self.submission_ids).collect(),
            gaps,
        });
        let mut body = None;
        let outcome = match self.status {
            Status::Published => Outcome::Published {
                manifest,
                body_hash: compute_body_hash(body.insert(findings.encode_bytes())),
            },
            status if findings != (Findings { format, ..Findings::default() }) => {
                return Err(format!("a {status} result cannot have findings"));
            }
            Status::Withheld => Outcome::Withheld { manifest },
            Status::Failed if manifest.contributors.is_empty() => Outcome::Failed,
            Status::Failed => return Err("a failed result cannot have contributors".into()),
        };
        let Self { epoch, previous_hash, hash, signatures, endorsements, checkpoint, .. } = self;
        let proposal = self.recorded_version.map(|it| it.find_proposal(consortium)).transpose()?;
        let entry = Entry {
            epoch,
            previous_hash,
            outcome,
            proposal,
            hash,
            signatures,
            endorsements,
            checkpoint,
        };
        if entry.get_failure_reason() != self.reason {
            return Err("reason does not follow from the attached votes".into());
        }
        Ok((entry, body))
    }
}

fn get_stated_format(status: Status, format: FindingsFormat) -> Option<FindingsFormat> {
    (status == Status::Published && format != FindingsFormat::Version1).then_some(format)
}

fn get_start_time(epoch: Epoch, consortium: &Consortium) -> Timestamp {
    let millis = i64::try_from(consortium.get_start_millis(epoch)).unwrap_or(i64::MAX);
    Timestamp::from_millisecond(millis).unwrap_or(Timestamp::MAX)
}
