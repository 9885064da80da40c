//! The proposals that a group holds until the ledger records one of them.
//!
//! A group stores what its own operator submits, and takes from other groups only fully signed
//! proposals. A faulty group can therefore neither fill the pool nor evict a proposal.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Configuration, Proposal};
use crate::rpc::{Access, Lane, Rpc};
use crate::{Digest, Epoch};

/// A full pool evicts its oldest proposal.
pub const MAX_PROPOSAL_COUNT: usize = 8;
/// The limit of a proposal's binary encoding. A member takes about 0.6 kB for each of its authorities.
pub const MAX_PROPOSAL_BYTES: usize = 4 << 20;

/// Proposals with one parent, oldest first. Cloning it is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProposalPool(Vec<Arc<Proposal>>);

impl ProposalPool {
    /// Adds `proposal`, or its signatures to a known copy. It must have passed
    /// [`Proposal::verify_incomplete`] with a recorded parent, which cancels all earlier proposals.
    pub fn insert(&mut self, proposal: Arc<Proposal>) {
        let version = proposal.configuration.version;
        self.0.retain(|known| known.configuration.version >= version);
        if self.0.iter().all(|known| known.configuration.version == version) {
            merge_proposal(&mut self.0, proposal);
            self.0.drain(..self.0.len().saturating_sub(MAX_PROPOSAL_COUNT));
        }
    }

    /// Returns the proposals that follow `parent`.
    pub fn list_pending(&self, parent: &Configuration) -> &[Arc<Proposal>] {
        match self.0.first() {
            Some(oldest) if oldest.configuration.version == parent.version + 1 => &self.0,
            _ => &[],
        }
    }

    /// Returns the fully signed proposal to record after `parent`, if it may govern `first_epoch`.
    pub fn find_signed(
        &self,
        parent: &Configuration,
        first_epoch: Epoch,
    ) -> Option<&Arc<Proposal>> {
        select_signed_proposal(self.list_pending(parent), parent)
            .filter(|proposal| proposal.configuration.first_epoch <= first_epoch)
    }
}

/// Returns the valid successors of `parent` in a group's `response` to [`ListProposals`].
pub fn select_valid_proposals(
    mut response: Vec<Arc<Proposal>>,
    parent: &Configuration,
) -> Vec<Arc<Proposal>> {
    response.truncate(MAX_PROPOSAL_COUNT);
    response.retain(|proposal| proposal.verify_incomplete(parent).is_ok());
    response
}

/// Appends `proposal` to `proposals`, or adds its signatures to the copy there.
pub fn merge_proposal(proposals: &mut Vec<Arc<Proposal>>, proposal: Arc<Proposal>) {
    match proposals.iter_mut().find(|known| known.configuration == proposal.configuration) {
        Some(known) => Arc::make_mut(known).signatures.extend(&proposal.signatures),
        None => proposals.push(proposal),
    }
}

/// Returns the fully signed proposal with the earliest epoch, and then the lowest fingerprint.
pub fn select_signed_proposal<'a>(
    proposals: &'a [Arc<Proposal>],
    parent: &Configuration,
) -> Option<&'a Arc<Proposal>> {
    let signed = proposals.iter().filter(|proposal| proposal.check_signers(parent).is_ok());
    signed.min_by(|left, right| {
        (left.configuration.first_epoch.cmp(&right.configuration.first_epoch))
            .then_with(|| left.compute_fingerprint().cmp(&right.compute_fingerprint()))
    })
}

/// Adds a proposal, with any number of signatures, to the pool of the caller's group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubmitProposal(pub Proposal);

impl Rpc for SubmitProposal {
    const METHOD: &'static str = "consortium.submit_proposal.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::LongPoll;
    type Response = ();
}

/// Returns the pending proposals in a group's pool, or `None` if their hash is `known_hash`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListProposals {
    pub known_hash: Option<Digest>,
}

impl ListProposals {
    pub fn hash_response(proposals: &[Arc<Proposal>]) -> Digest {
        Digest::hash_value("sodalis proposal list v1", &proposals)
    }
}

impl Rpc for ListProposals {
    const METHOD: &'static str = "consortium.list_proposals.v1";
    const ACCESS: Access = Access::Consortium;
    const LANE: Lane = Lane::LongPoll;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = (MAX_PROPOSAL_COUNT + 1) * MAX_PROPOSAL_BYTES;
    type Response = Option<Vec<Arc<Proposal>>>;
}
