//! The proposed configuration versions of the model, and the histories that entries make of them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use sodalis_protocol::config::Proposal;
use sodalis_protocol::epoch::GroupState;
use sodalis_protocol::ledger::{Outcome, UnsignedEntry};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Configuration, Consortium, Digest, Epoch, GroupSet, Party};

use crate::group::FIRST;

/// Returns two fully signed rivals. Both rotate every group's key, and the first also gives three groups
/// a fourth.
pub fn create_rivals(parent: &Configuration) -> [Arc<Proposal>; 2] {
    let mut rivals = [(); 2].map(|()| parent.create_successor(FIRST));
    let four_groups = TestConsortium::with_groups(GroupSet::FOUR, 5, |_| {}).consortium;
    rivals[0].groups.d.clone_from(&four_groups.get_latest().groups.d);
    rivals[1].min_reporters += 1;
    rivals.map(|mut rival| {
        for id in parent.get_groups() {
            let key = TestConsortium::get_rotated_key(&Party::Group(id));
            rival.groups[id].signing_key = key.get_public_key();
        }
        Arc::new(TestConsortium::sign_proposal(rival))
    })
}

/// The epoch and the fingerprint of each recorded version.
type Records = Vec<(Epoch, Digest)>;

pub struct Versions {
    initial: Arc<Consortium>,
    pub rivals: [Arc<Proposal>; 2],
    pub by_fingerprint: BTreeMap<Digest, Arc<Proposal>>,
    histories: Mutex<BTreeMap<Records, Option<Arc<Consortium>>>>,
}

impl Versions {
    pub fn new(initial: Arc<Consortium>) -> Self {
        let rivals = create_rivals(initial.get_latest());
        let by_fingerprint = rivals.clone().map(|it| (it.compute_fingerprint(), it)).into();
        Self { initial, rivals, by_fingerprint, histories: Mutex::default() }
    }

    /// Returns the history that the product derives from `records`, unless it refuses one of them.
    pub fn find_history(&self, records: Records) -> Option<Arc<Consortium>> {
        let append_version =
            |consortium: Arc<Consortium>, &(epoch, fingerprint): &(Epoch, Digest)| {
                let proposal = Some(self.by_fingerprint[&fingerprint].clone());
                let entry = UnsignedEntry::new(epoch, Digest::default(), Outcome::Failed, proposal);
                let mut extended = Consortium::clone(&consortium);
                extended.apply_entry(&TestConsortium { consortium }.sign_entry(entry)).ok()?;
                Some(Arc::new(extended))
            };
        let derive_history =
            |it: &Records| it.iter().try_fold(self.initial.clone(), append_version);
        self.histories.lock().unwrap().entry(records).or_insert_with_key(derive_history).clone()
    }

    /// Returns the history of a group whose ledger has the final entries of `state`.
    pub fn get_history(&self, state: &GroupState) -> Arc<Consortium> {
        let records = state.get_final_epochs().iter().filter_map(|(&epoch, state)| {
            Some((epoch, state.entry.proposal.as_ref()?.compute_fingerprint()))
        });
        // A property reports the refusal.
        self.find_history(records.collect()).unwrap_or_else(|| self.initial.clone())
    }
}
