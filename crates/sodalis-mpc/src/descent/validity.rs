//! The checks that remove a member whose shard votes for more than an honest one can.
//!
//! Each check computes a residual from that member's shard alone, which is zero for an honest
//! member. A linear hash of it is opened, after its gates are verified.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use sodalis_sketch::{DensityCheck, InvalidShard};

use super::frontier::Frontier;
use super::plan::{Input, Plan, PlanBuilder};
use super::{Descent, Member};
use crate::{Backend, ConditionalOpening, Goal, Kernel, MpcError, SecretBits};

const HASH_BIT_COUNT: usize = 128;
const FINGERPRINT_BIT_COUNT: usize = 8;

/// The vectors of [`DensityCheck::write_equations`], for one member after another.
pub(super) struct DensityEquations {
    vectors: [SecretBits; 3],
    member_word_count: usize,
}

impl DensityEquations {
    pub fn read_members<B: Backend>(check: &DensityCheck, members: &[&Member]) -> Self {
        let length = check.count_equation_words();
        let create_vector =
            |()| SecretBits::new_zeroed(B::COMPONENT_COUNT, 64 * length * members.len());
        let mut vectors = [(); 3].map(create_vector);
        for (position, member) in members.iter().enumerate() {
            for (component, reader) in member.readers.iter().enumerate() {
                let outputs = (vectors.each_mut()).map(|bits| {
                    &mut bits.get_component_mut(component)[position * length..][..length]
                });
                Kernel::detect_fastest().run_with_features(
                    #[inline(always)]
                    || check.write_equations(&member.sample_seed, reader, outputs),
                );
            }
        }
        Self { vectors, member_word_count: length }
    }

    pub fn plan_residuals(&self) -> Plan<'_> {
        let cell_count = 64 * self.vectors[0].get_component(0).len();
        let mut builder = PlanBuilder::new(cell_count, Goal::FewestBits);
        let [left, right, expected] =
            self.vectors.each_ref().map(|bits| builder.add_input(Input::Column(bits, 0)));
        let product = builder.circuit.and_wires(left, right);
        let residual = builder.circuit.xor_wires(product, expected);
        builder.build_plan(&[residual])
    }

    /// Returns the hash of the residual of `member`, whose id commits to all that it depends on.
    pub fn hash_member(
        &self,
        residuals: &SecretBits,
        position: usize,
        member: &Member,
    ) -> SecretBits {
        let length = self.member_word_count;
        residuals.map_components(HASH_BIT_COUNT, |words, hash| {
            hash_linearly(&member.id, &words[position * length..][..length], hash);
        })
    }
}

impl Frontier {
    /// The outputs are each member's residual: its `fingerprint_errors` of the nodes that it voted
    /// for. An honest member votes for a prefix that is not a source only if it stores the row.
    pub fn plan_row_check<'a>(&'a self, fingerprint_errors: &'a [SecretBits]) -> Plan<'a> {
        let cell_count = self.nodes.len() * FINGERPRINT_BIT_COUNT;
        let mut builder = PlanBuilder::new(cell_count, Goal::FewestBits);
        let add_residual = |(votes, errors)| {
            let vote = builder.add_input(Input::Repeated(votes, FINGERPRINT_BIT_COUNT));
            let error = builder.add_input(Input::Column(errors, 0));
            builder.circuit.and_wires(vote, error)
        };
        let outputs: Vec<_> = self.votes.iter().zip(fingerprint_errors).map(add_residual).collect();
        builder.build_plan(&outputs)
    }
}

impl<B: Backend> Descent<'_, B> {
    /// Returns the hash of each output of [`Frontier::plan_row_check`].
    pub(super) fn hash_row_residuals(&self, residuals: &[SecretBits]) -> Vec<SecretBits> {
        // Other members' votes select the nodes, so the key must depend on all inputs.
        let hash =
            |words: &[u64], hash: &mut [u64]| hash_linearly(&self.manifest_hash, words, hash);
        residuals.iter().map(|bits| bits.map_components(HASH_BIT_COUNT, hash)).collect()
    }

    /// Opens the hash of each member's residual, and `values` if all are zero. Otherwise names and
    /// removes the members whose hash is not, and returns their former positions in descending order.
    pub(super) async fn open_if_valid(
        &mut self,
        hashes: &[&SecretBits],
        values: &[&SecretBits],
    ) -> Result<Result<Vec<Vec<u64>>, Vec<usize>>, MpcError> {
        if hashes.is_empty() {
            return self.backend.open(values).await.map(Ok);
        }
        let opened = match self.backend.open_if_zero(hashes, values).await? {
            ConditionalOpening::Values(values) => return Ok(Ok(values)),
            ConditionalOpening::Conditions(hashes) => hashes,
        };
        let is_invalid = |&position: &usize| opened[position].iter().any(|&word| word != 0);
        let positions: Vec<usize> = (0..hashes.len()).rev().filter(is_invalid).collect();
        for &position in &positions {
            let contributor_index = self.members.remove(position).contributor_index;
            self.findings
                .invalid_shards
                .push(InvalidShard { contributor_index, shard: self.shard });
        }
        self.findings.invalid_shards.sort();
        Ok(Err(positions))
    }
}

/// Writes the GHASH of `words`, which is linear over GF(2): an AES-GCM tag minus the tag of zeros.
fn hash_linearly(public_key: &[u8; 32], words: &[u64], hash: &mut [u64]) {
    let key = UnboundKey::new(&AES_256_GCM, public_key).expect("an AES-256 key has 32 bytes");
    let key = LessSafeKey::new(key);
    for words in [words, &vec![0; words.len()]] {
        let nonce = Nonce::assume_unique_for_key([0; NONCE_LEN]);
        let message = Aad::from(bytemuck::cast_slice::<u64, u8>(words));
        let tag = key.seal_in_place_separate_tag(nonce, message, &mut []);
        let tag = tag.expect("AES-GCM accepts an empty plaintext");
        let bytes = bytemuck::cast_slice_mut::<u64, u8>(hash).iter_mut();
        bytes.zip(tag.as_ref()).for_each(|(byte, tag)| *byte ^= tag);
    }
}
