//! What the uploads of one submission to the different groups have achieved together. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sodalis_net::timeouts::{compute_load_allowance, compute_spare_upload_delay};
use sodalis_protocol::acceptance::{Acceptance, AcceptanceCertificate};
use sodalis_protocol::{Consortium, GroupId, GroupSet, Signed};
use tokio::time::Instant;

#[derive(Clone, Debug, Default)]
pub struct UploadProgress {
    /// Verified.
    pub acceptances: BTreeMap<GroupId, Signed<Acceptance>>,
    pub certificate: Option<Arc<AcceptanceCertificate>>,
    /// The groups that have committed the certificate, or have signed that the submission counts.
    pub certified_groups: GroupSet,
    /// By shard index, the groups of which a node has acknowledged the shard.
    pub(super) shard_holders: BTreeMap<usize, GroupSet>,
    /// The groups whose upload has ended.
    pub(super) finished_groups: GroupSet,
    /// When the spare gets the shares, unless there is a certificate by then.
    spare_upload_time: Option<Instant>,
}

impl UploadProgress {
    /// Adds a verified `acceptance`. Once just one more is needed, the primaries have
    /// [`compute_spare_upload_delay`] to supply it, so that no single primary can exclude the member.
    pub(super) fn add_acceptance(
        &mut self,
        acceptance: Signed<Acceptance>,
        consortium: &Consortium,
        overload_allowance: Duration,
    ) {
        let configuration = consortium.get_configuration(acceptance.epoch);
        self.acceptances.insert(acceptance.group, acceptance);
        if self.acceptances.len() + 1 == configuration.get_quorums().acceptance {
            let allowance =
                compute_load_allowance(configuration.members.len()) + overload_allowance;
            let delay = compute_spare_upload_delay(allowance);
            self.schedule_spare_upload(Instant::now() + delay);
        }
        if self.certificate.is_none() {
            self.certificate =
                AcceptanceCertificate::from_acceptances(self.acceptances.values(), consortium)
                    .map(Arc::new);
        }
    }

    /// An earlier time stands.
    pub(super) fn schedule_spare_upload(&mut self, time: Instant) {
        self.spare_upload_time = Some(self.spare_upload_time.map_or(time, |known| known.min(time)));
    }

    pub(super) fn find_spare_upload_time(&self, is_urgent: bool) -> Option<Instant> {
        is_urgent
            .then(Instant::now)
            .or(self.spare_upload_time)
            .filter(|_| self.certificate.is_none())
    }

    /// Returns whether `group` has accepted the submission, or has confirmed its certificate.
    pub fn has_confirmation(&self, group: GroupId) -> bool {
        self.acceptances.contains_key(&group) || self.certified_groups.contains(&group)
    }

    /// Returns whether every group of a triple has acknowledged `shard`.
    pub fn has_arrived(&self, shard: usize) -> bool {
        self.shard_holders.get(&shard).is_some_and(|groups| groups.list_triples().next().is_some())
    }

    /// Returns whether a triple has committed the certificate, or has given its final answer. A group
    /// that then lacks the shares can fetch them from the others.
    pub fn is_delivered(&self) -> bool {
        let groups = self.certified_groups.iter().chain(&*self.finished_groups);
        groups.copied().collect::<GroupSet>().list_triples().next().is_some()
    }

    /// Returns whether an upload to `groups` can achieve nothing more before the manifest is decided.
    /// A certificate needs `quorum` acceptances.
    pub(super) fn is_settled(&self, groups: GroupSet, quorum: usize) -> bool {
        let is_finished = |group: &GroupId| self.finished_groups.contains(group);
        let has_accepted = |group: &GroupId| self.acceptances.contains_key(group);
        let can_be_certified =
            groups.iter().filter(|it| has_accepted(it) || !is_finished(it)).count() >= quorum;
        groups.iter().all(|group| {
            is_finished(group)
                || self.certified_groups.contains(group)
                || has_accepted(group) && !can_be_certified
        })
    }
}
