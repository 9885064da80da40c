//! The record of consecutive gate messages that share one proof, and this party's three roles in it.

use std::ops::Range;

use sodalis_sketch::SecretBuffer;

use super::peers::Peers;
use super::report::Report;
use crate::message::{Message, decode_values};
use crate::proof::{self, Element, Group, Prover, ProverInput, VerifierInput};
use crate::{Channel, Kernel, MessageKind, MpcError};

const GROUP_WORD_COUNT: usize = size_of::<Group>() / size_of::<u64>();

/// A segment is proved once the next layer does not fit in this many words: one batch.
pub(super) const SEGMENT_WORD_COUNT: usize = proof::MAX_BATCH_GROUP_COUNT * GROUP_WORD_COUNT;

/// Each vector has one bit for each gate, and is padded with zeros to whole groups.
pub(super) struct Segment {
    /// Unique in the session. It selects the proof's keys.
    index: usize,
    /// `[side][component]`.
    operands: [[SecretBuffer<Group>; 2]; 2],
    /// The previous party's masks and the next party's gate messages, once the first has arrived.
    products: Option<[SecretBuffer<Group>; 2]>,
    word_count: usize,
}

fn select_words(groups: &mut [Group], words: Range<usize>) -> &mut [u64] {
    &mut bytemuck::cast_slice_mut(groups)[words]
}

impl Segment {
    pub fn new(index: usize, word_capacity: usize) -> Self {
        let allocate = |()| SecretBuffer::new_zeroed(word_capacity.div_ceil(GROUP_WORD_COUNT));
        let operands = [(); 2].map(|()| [(); 2].map(allocate));
        Self { index, operands, products: None, word_count: 0 }
    }

    pub fn count_words(&self) -> usize {
        self.word_count
    }

    /// Returns the record of `word_count` more words of operands.
    pub fn extend_operands(&mut self, word_count: usize) -> [[&mut [u64]; 2]; 2] {
        let words = self.word_count..self.word_count + word_count;
        self.word_count = words.end;
        let sides = self.operands.each_mut();
        sides.map(|side| side.each_mut().map(|groups| select_words(groups, words.clone())))
    }

    /// Returns the record of the previous party's masks and of the next party's message for `words`.
    pub fn get_products_mut(&mut self, words: Range<usize>) -> [&mut [u64]; 2] {
        let allocate = |()| SecretBuffer::new_zeroed(self.operands[0][0].len());
        let products = self.products.get_or_insert_with(|| [(); 2].map(allocate));
        products.each_mut().map(|groups| select_words(groups, words.clone()))
    }

    /// `gate_digest` covers all gate messages sent so far.
    pub fn send_proof<C: Channel>(
        &self,
        kernel: Kernel,
        prover: &mut Prover,
        peers: &mut Peers<C>,
        gate_digest: &[u8; 32],
    ) -> Result<(), MpcError> {
        let keys = &peers.prover_keys;
        let operands = self.operands.each_ref();
        let proof = prover.prove_gates(
            kernel,
            &ProverInput(
                operands.map(|side| side.each_ref().map(|groups| self.truncate_groups(groups))),
            ),
            &[&keys.left, &keys.right].map(|key| key.derive_proof_key(self.index)),
            keys.left.start_transcript(self.index, gate_digest),
        );
        let encode_elements =
            |kind, elements| Message::concatenate_parts(kind, &[bytemuck::cast_slice(elements)]);
        peers.links.send_message(
            peers.previous,
            encode_elements(MessageKind::Proof, &proof.padded_messages),
        )?;
        peers
            .links
            .send_message(peers.next, encode_elements(MessageKind::Challenges, &proof.challenges))
    }

    /// Receives both peers' proofs, and adds to this party's reports as the left verifier of the next
    /// party and as the right verifier of the previous one. `gate_digest` covers all gate messages
    /// received so far.
    pub async fn receive_proofs<C: Channel>(
        self,
        kernel: Kernel,
        peers: &mut Peers<C>,
        gate_digest: &[u8; 32],
        [left_report, right_report]: &mut [Report; 2],
    ) -> Result<(), MpcError> {
        let group_count = self.count_groups();
        let length = size_of::<Element>() * proof::count_proof_elements(group_count);
        let proof = decode_values(
            &peers.links.receive_message(peers.next, MessageKind::Proof, length).await?,
        );
        let length = size_of::<Element>() * proof::count_challenges(group_count);
        let payload =
            peers.links.receive_message(peers.previous, MessageKind::Challenges, length).await?;
        let keys = peers.receive_keys().await?;

        let challenges =
            keys.left.start_transcript(self.index, gate_digest).replay_proof(group_count, &proof);
        let (input, key) =
            (self.get_shares(1, &proof, &challenges), keys.left.derive_proof_key(self.index));
        left_report.add_proof(kernel, input, &key, &keys.left.right_commitment);

        let (challenges, key) = (decode_values(&payload), keys.right.derive_proof_key(self.index));
        let pads = proof::generate_pads(&key, proof.len());
        let input = self.get_shares(0, &pads, &challenges);
        right_report.add_proof(kernel, input, &key, &keys.right.right_commitment);
        Ok(())
    }

    /// Returns the shares of the peer with which this party holds `component`.
    fn get_shares<'a>(
        &'a self,
        component: usize,
        proof: &'a [Element],
        challenges: &'a [Element],
    ) -> VerifierInput<'a> {
        let products = self.products.as_ref().expect("gate messages precede their proof");
        VerifierInput {
            operands: self.operands.each_ref().map(|side| self.truncate_groups(&side[component])),
            products: self.truncate_groups(&products[component]),
            proof,
            challenges,
        }
    }

    fn count_groups(&self) -> usize {
        self.word_count.div_ceil(GROUP_WORD_COUNT)
    }

    fn truncate_groups<'a>(&self, groups: &'a [Group]) -> &'a [Group] {
        &groups[..self.count_groups()]
    }
}
