//! A consortium with all its private keys, for tests of this crate and of those above it.

use std::collections::BTreeMap;
use std::sync::Arc;

use sodalis_sketch::LayoutParameters;

use crate::acceptance::{Acceptance, AcceptanceCertificate};
use crate::agreement::{
    AgreementRecord, Certificate, Commit, Instance, Subject, Value, ViewStatement,
};
use crate::config::{
    GroupConfiguration, LayoutKey, MemberConfiguration, Proposal, SignedConfiguration,
};
use crate::epoch::{GroupState, Record, Roster, RosterNode};
use crate::ledger::{
    AbortReason, ChainHead, Contribution, Decision, Endorsement, Entry, EntryApproval, Manifest,
    Outcome, UnsignedEntry,
};
use crate::{
    Configuration, Consortium, Digest, Epoch, GroupSet, Keyring, Name, Party, PerGroup, Signed,
    SigningKey, Statement,
};

/// A deterministic consortium with the minimal layout and no certificate authorities.
pub struct TestConsortium {
    pub consortium: Arc<Consortium>,
}

impl TestConsortium {
    pub const FIRST_EPOCH: Epoch = Epoch(180_000_000);

    /// Creates members `m01`, `m02` and so on.
    pub fn new(member_count: usize) -> Self {
        Self::with_changes(member_count, |_| {})
    }

    /// Like [`Self::new`], with `change` applied to the configuration before it is signed.
    pub fn with_changes(member_count: usize, change: impl FnOnce(&mut Configuration)) -> Self {
        Self::with_groups(GroupSet::THREE, member_count, change)
    }

    /// Like [`Self::with_changes`], with three or four `groups`.
    pub fn with_groups(
        groups: GroupSet,
        member_count: usize,
        change: impl FnOnce(&mut Configuration),
    ) -> Self {
        let groups = PerGroup::from_fn(groups, |group| GroupConfiguration {
            operator_key: None,
            signing_key: derive_key(&Party::Group(group)).get_public_key(),
            authorities: Vec::new(),
            networks: vec!["127.0.0.0/8".parse().expect("the prefix is valid")],
            endpoints: (1..=3).map(|number| format!("{group}{number}.invalid:7400")).collect(),
        });
        let members = (0..member_count).map(Self::get_member_name).map(|name| {
            let signing_key = derive_key(&Party::Member(name.clone())).get_public_key();
            (name, MemberConfiguration { signing_key, authorities: Vec::new() })
        });
        let mut configuration = Configuration {
            consortium_id: Digest([1; 32]),
            layout_key: LayoutKey([2; 32]),
            layout: LayoutParameters::new_minimal(),
            ..Configuration::create_initial(Self::FIRST_EPOCH, groups, members.collect())
        };
        change(&mut configuration);
        let consortium = Consortium::new(vec![Self::sign_configuration(configuration)]);
        Self { consortium: Arc::new(consortium.expect("the test configuration is valid")) }
    }

    pub fn sign_configuration(configuration: Configuration) -> SignedConfiguration {
        let keys =
            PerGroup::from_fn(configuration.get_groups(), |group| derive_key(&Party::Group(group)));
        SignedConfiguration::sign_locally(configuration, keys.map_values(|key| key))
    }

    /// Signs with the first key of each group in `configuration`.
    pub fn sign_proposal(configuration: Configuration) -> Proposal {
        let mut proposal = Proposal::new(configuration);
        for group in proposal.configuration.get_groups() {
            proposal.sign(&derive_key(&Party::Group(group)));
        }
        proposal
    }

    pub fn get_member_name(index: usize) -> Name {
        format!("m{:02}", index + 1).parse().expect("the name is valid")
    }

    /// Returns the configured key of `party`, and the one of [`Self::get_rotated_key`].
    pub fn get_keyring(party: &Party) -> Keyring {
        Keyring::new([derive_key(party), Self::get_rotated_key(party)])
    }

    /// Returns the key of `party` in the first configuration version.
    pub fn get_first_key(party: &Party) -> SigningKey {
        derive_key(party)
    }

    /// Returns a key of `party` for a later configuration version.
    pub fn get_rotated_key(party: &Party) -> SigningKey {
        SigningKey::from_seed(Digest::hash_value("sodalis rotated test key", party).0)
    }

    /// Returns a manifest in which all members contribute.
    pub fn create_manifest(&self, epoch: Epoch) -> Arc<Manifest> {
        let members = self.consortium.get_configuration(epoch).members.keys();
        Arc::new(Manifest {
            epoch,
            configuration_hash: self.consortium.get_configuration_hash(epoch),
            contributors: members
                .map(|name| (name.clone(), Digest::hash_value("test id", &(epoch, name))))
                .collect(),
            gaps: [].into(),
        })
    }

    pub fn create_certificate(
        &self,
        epoch: Epoch,
        (member, submission_id, gap): Contribution<'_>,
    ) -> Arc<AcceptanceCertificate> {
        let acceptances = PerGroup::from_fn(self.consortium.get_groups(), |group| {
            self.sign_statement(Acceptance {
                epoch,
                group,
                member: member.clone(),
                submission_id,
                gap,
            })
        });
        let certificate =
            AcceptanceCertificate::from_acceptances(acceptances.iter_values(), &self.consortium);
        Arc::new(certificate.expect("all groups are a quorum"))
    }

    /// Makes `manifest` the decided and admitted one in `state`.
    pub fn decide_manifest(&self, state: &mut GroupState, manifest: Arc<Manifest>) {
        let (epoch, value) = (manifest.epoch, Value::Manifest(manifest.compute_hash()));
        let instance = Instance { epoch, subject: Subject::Manifest };
        let signatures = BTreeMap::from_iter(GroupSet::THREE.into_iter().map(|group| {
            let commit = ViewStatement { instance, group, view: 0, phase: Commit(value) };
            (group, self.sign_statement(commit).signature)
        }));
        let record = AgreementRecord::Decide(Certificate { view: 0, value, signatures });
        state.apply_record(Record::AddManifest(manifest));
        state.apply_record(Record::Agree { instance, record });
        state.apply_record(Record::Admit { epoch });
    }

    pub fn sign_statement<T: Statement>(&self, statement: T) -> Signed<T> {
        let keyring = Self::get_keyring(&statement.get_signer());
        keyring.sign_statement(statement, &self.consortium).expect("the key is configured")
    }

    /// Returns a valid entry that follows `head`.
    pub fn create_entry(&self, head: ChainHead, outcome: Outcome) -> Entry {
        self.sign_entry(UnsignedEntry::new(head.next_epoch, head.hash, outcome, None))
    }

    /// Returns this consortium with `configuration` as a recorded version that has its `first_epoch`. The
    /// entry belongs to no ledger.
    pub fn record_version(&self, configuration: Configuration) -> Self {
        let epoch = Epoch(configuration.first_epoch.0 - configuration.timing.get_window_length());
        let proposal = Some(Arc::new(Self::sign_proposal(configuration)));
        let unsigned = UnsignedEntry::new(epoch, Digest::default(), Outcome::Failed, proposal);
        let mut consortium = Consortium::clone(&self.consortium);
        consortium.apply_entry(&self.sign_entry(unsigned)).expect("the version is valid");
        Self { consortium: Arc::new(consortium) }
    }

    pub fn sign_entry(&self, unsigned: UnsignedEntry) -> Entry {
        let UnsignedEntry { epoch, hash, .. } = unsigned;
        let mut signatures = BTreeMap::new();
        let mut endorsements = Vec::new();
        let configuration = self.consortium.get_configuration(epoch);
        let signature_count = unsigned.get_signature_count(configuration.get_quorums());
        for group in configuration.get_groups().into_iter().take(signature_count) {
            let keyring = Self::get_keyring(&Party::Group(group));
            let approval = EntryApproval { epoch, group, entry_hash: hash };
            let signed =
                keyring.sign_statement(approval, &self.consortium).expect("the key is configured");
            signatures.insert(group, signed.signature);
            if unsigned.outcome == Outcome::Failed && endorsements.is_empty() {
                let endorsement =
                    Endorsement { epoch, group, decision: Decision::Abort(AbortReason::Timeout) };
                endorsements.extend(keyring.sign_statement(endorsement, &self.consortium));
            }
        }
        unsigned.into_entry(signatures, endorsements)
    }
}

/// Returns a roster of nodes `n0`, `n1` and so on, of which the first three are voters.
pub fn create_roster(node_count: usize, dead_indices: &[usize]) -> Roster {
    let create_node = |index| RosterNode {
        name: format!("n{index}").parse().expect("the name is valid"),
        address: format!("n{index}.invalid:7400"),
        is_voter: index < 3,
        live_since: (!dead_indices.contains(&index)).then_some(Epoch(0)),
        slow_resource: None,
    };
    Roster { generation: 1, nodes: (0..node_count).map(create_node).collect(), ..Roster::default() }
}

fn derive_key(party: &Party) -> SigningKey {
    SigningKey::from_seed(Digest::hash_value("sodalis test key", party).0)
}
