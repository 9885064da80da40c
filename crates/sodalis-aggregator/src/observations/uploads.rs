//! The uploads that this node has seen start and end, and their standby copies. A leader waits longer while
//! most uploads are incomplete, or while they wait for the group's own copies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sodalis_net::timeouts::TOLERATED_STALL;
use sodalis_protocol::Epoch;
use sodalis_protocol::epoch::{CertificateAges, GroupState, UploadingMembers};
use sodalis_protocol::submission::SubmissionHeader;
use tokio::time::Instant;

#[derive(Default)]
pub struct UploadLog {
    members: Mutex<Arc<UploadingMembers>>,
    /// When this node applied each certificate of an unsealed epoch. It needs them if it becomes the leader.
    certificate_times: Mutex<BTreeMap<Epoch, Vec<Instant>>>,
    /// Since when each epoch has had a standby copy in progress. Each such copy holds a reference.
    copy_start_times: Mutex<BTreeMap<Epoch, Weak<Instant>>>,
}

impl UploadLog {
    /// Also forgets the epochs that `state` has sealed.
    pub fn record_header(&self, header: &SubmissionHeader, state: &GroupState) {
        let mut members = self.members.lock();
        let members = Arc::make_mut(&mut members);
        members.entry(header.epoch).or_default().insert(header.member.clone());
        members.retain(|&epoch, _| !state.is_sealed(epoch));
    }

    pub fn get_members(&self) -> Arc<UploadingMembers> {
        self.members.lock().clone()
    }

    pub fn record_certificates(&self, state: &GroupState) {
        let mut times = self.certificate_times.lock();
        times.retain(|&epoch, _| !state.is_sealed(epoch));
        for (&epoch, open) in state.get_open_epochs() {
            if !state.is_sealed(epoch) {
                times.entry(epoch).or_default().resize(open.certificates.len(), Instant::now());
            }
        }
    }

    pub fn list_certificate_ages(&self, is_needed: impl Fn(&Epoch) -> bool) -> CertificateAges {
        let list_ages =
            |times: &[Instant]| times.iter().map(|it| it.elapsed().as_millis() as u64).collect();
        let times = self.certificate_times.lock();
        times
            .iter()
            .filter(|(epoch, _)| is_needed(epoch))
            .map(|(&epoch, it)| (epoch, list_ages(it)))
            .collect()
    }

    /// The copy counts as in progress until the result is dropped.
    pub fn register_copy(&self, epoch: Epoch) -> Arc<Instant> {
        let mut start_times = self.copy_start_times.lock();
        start_times.retain(|_, time| time.strong_count() > 0);
        let known_time = start_times.entry(epoch).or_default();
        let start_time = known_time.upgrade().unwrap_or_else(|| Arc::new(Instant::now()));
        *known_time = Arc::downgrade(&start_time);
        start_time
    }

    /// Returns the epochs that have had a copy in progress for over `TOLERATED_STALL`. A link with enough
    /// capacity copies the shards of one member sooner.
    pub fn list_copy_backlogs(&self) -> BTreeSet<Epoch> {
        let is_backlog =
            |time: &Weak<Instant>| time.upgrade().is_some_and(|it| it.elapsed() > TOLERATED_STALL);
        let start_times = self.copy_start_times.lock();
        start_times.iter().filter(|(_, time)| is_backlog(time)).map(|(&epoch, _)| epoch).collect()
    }
}
