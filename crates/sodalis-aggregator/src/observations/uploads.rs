//! The members whose uploads this node has seen start. A leader waits longer while most are incomplete.

use std::sync::Arc;

use parking_lot::Mutex;
use sodalis_protocol::epoch::{GroupState, UploadingMembers};
use sodalis_protocol::submission::SubmissionHeader;

#[derive(Default)]
pub struct UploadLog(Mutex<Arc<UploadingMembers>>);

impl UploadLog {
    /// Also forgets the epochs that `state` has sealed.
    pub fn record_header(&self, header: &SubmissionHeader, state: &GroupState) {
        let mut members = self.0.lock();
        let members = Arc::make_mut(&mut members);
        members.entry(header.epoch).or_default().insert(header.member.clone());
        members.retain(|&epoch, _| !state.is_sealed(epoch));
    }

    pub fn get_members(&self) -> Arc<UploadingMembers> {
        self.0.lock().clone()
    }
}
