//! An honest group of the model: the product's state, signer and planner, without cryptography.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use sodalis_protocol::agreement::AgreementRecord;
use sodalis_protocol::epoch::{GroupState, Record, StatementSet, StatementSigner, StatementStore};
use sodalis_protocol::{
    Consortium, GroupId, Signature, SignatureError, Signed, Statement, StatementSigning,
};

use crate::group::create_default_planner;

/// The statement store takes verified statements, so the model needs no real signatures.
pub fn forge_signature<T>(statement: T) -> Signed<T> {
    Signed { statement, signature: Signature([0; 64]) }
}

struct FakeKeys;

impl StatementSigning for FakeKeys {
    fn sign_statement<T: Statement>(&self, statement: T) -> Result<Signed<T>, SignatureError> {
        Ok(forge_signature(statement))
    }
}

pub fn compute_fingerprint(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

#[derive(Debug)]
pub struct HonestGroup {
    pub id: GroupId,
    pub state: GroupState,
    pub statement_set: StatementSet,
    fingerprint: u64,
}

impl Hash for HonestGroup {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.fingerprint);
    }
}

impl PartialEq for HonestGroup {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
    }
}

impl HonestGroup {
    /// Signs `state`. Only the fence reports and the seals in `store` affect that.
    pub fn sign_state(
        id: GroupId,
        state: GroupState,
        store: &StatementStore,
        consortium: &Consortium,
    ) -> Arc<Self> {
        let planner = create_default_planner(id, consortium, &state, store);
        let statement_set = StatementSigner::default().sign_state(&planner, &FakeKeys).unwrap();
        let fingerprint = compute_fingerprint(&(id, &state, &statement_set.epochs));
        Arc::new(Self { id, state, statement_set, fingerprint })
    }

    pub fn apply_records(&self, records: impl IntoIterator<Item = Record>) -> GroupState {
        let mut state = self.state.clone();
        for record in records {
            state.apply_record(self.state.abbreviate_record(erase_signers(record)));
        }
        state
    }

    /// Adds the current statements of this group to the `store` of `receiver`.
    pub fn send_statements(&self, receiver: &Self, store: &mut StatementStore) {
        let set = &self.statement_set;
        store.insert_fence_report(self.id, set.fence_end_epoch, &receiver.state);
        set.certificates
            .iter()
            .for_each(|certificate| store.insert_certificate(certificate.clone()));
        for (&epoch, statements) in &set.epochs {
            store.insert_statements(self.id, epoch, statements);
        }
    }
}

/// Erases which quorum has signed a certificate or an entry, because that multiplies equivalent states.
fn erase_signers(mut record: Record) -> Record {
    match &mut record {
        Record::Agree {
            record: AgreementRecord::Lock(it) | AgreementRecord::Decide(it), ..
        } => {
            it.signatures.clear();
        }
        Record::Adopt(entry) => entry.signatures.clear(),
        _ => {}
    }
    record
}
