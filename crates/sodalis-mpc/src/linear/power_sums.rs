//! The linear map from a cell's votes to the power sums of its voters' locators.

use bytemuck::Zeroable;
use sodalis_sketch::SecretBuffer;

use super::field::WordRow;
use super::multiply_scalars;
use crate::kernel::{InstructionSet, Kernel, dispatch, transpose_bits, transpose_bytes};
use crate::keys::Key;
use crate::proof::Element;

/// One member's votes for 512 cells. After [`transpose_bits`], byte `l` of tile `p` holds the votes
/// of eight members for cell `8 l + p`.
type Tile = [u64; TILE_WORD_COUNT];

const TILE_WORD_COUNT: usize = 8;

/// A public random word `a` for each member, with its odd powers `a`, `a^3`, and so on.
pub(crate) struct Locators {
    kernel: Kernel,
    /// Indexed by power, then by member.
    powers: Vec<Vec<u64>>,
    /// The kernel's matrices, indexed by power, group of eight members and byte of the sum.
    matrices: SecretBuffer<u8>,
}

impl Locators {
    pub fn derive_from_coin(
        kernel: Kernel,
        coin: &Key,
        member_count: usize,
        power_count: usize,
    ) -> Self {
        let mut locators = vec![0; member_count];
        coin.derive_bytes("locators", 0, bytemuck::cast_slice_mut(&mut locators));
        let multiply =
            |left, right| multiply_scalars(kernel, Element([left, 0]), Element([right, 0])).0[0];
        let raise_powers = |powers: &Vec<u64>| {
            let pairs = powers.iter().zip(&locators);
            Some(
                pairs
                    .map(|(&power, &locator)| multiply(power, multiply(locator, locator)))
                    .collect(),
            )
        };
        let powers: Vec<_> =
            std::iter::successors(Some(locators.clone()), raise_powers).take(power_count).collect();
        let matrices = dispatch!(kernel, |isa| build_matrices(isa, &powers));
        Self { kernel, powers, matrices }
    }

    pub fn count_members(&self) -> usize {
        self.powers[0].len()
    }

    pub fn count_powers(&self) -> usize {
        self.powers.len()
    }

    /// Returns the powers of the locator of `member`.
    pub fn list_powers(&self, member: usize) -> Vec<u64> {
        self.powers.iter().map(|powers| powers[member]).collect()
    }

    /// Writes the sums of the cells of `word_count` words. `sums` has an equal part for each power,
    /// of at least `word_count` rows. `read_votes` receives a member and a slice for its words.
    pub fn sum_powers(
        &self,
        word_count: usize,
        read_votes: impl Fn(usize, &mut [u64]),
        sums: &mut [WordRow],
    ) {
        let tile_count = word_count.div_ceil(TILE_WORD_COUNT);
        let group_count = self.count_members().div_ceil(8);
        let mut votes = SecretBuffer::<Tile>::new_zeroed(8 * tile_count);
        let mut tiles = SecretBuffer::<[Tile; 8]>::new_zeroed(tile_count * group_count);
        let (votes, tiles) = (&mut *votes, &mut *tiles);
        for group in 0..group_count {
            // The votes of members past the last are stale, and have the locator zero.
            let members = 8 * group..self.count_members();
            for (member, votes) in members.zip(votes.chunks_exact_mut(tile_count)) {
                read_votes(member, &mut votes.as_flattened_mut()[..word_count]);
            }
            self.kernel.run_with_features(
                #[inline(always)]
                || {
                    for tile in 0..tile_count {
                        let mut vectors = [[0; TILE_WORD_COUNT]; 8];
                        for member in 0..8 {
                            vectors[member] = votes[member * tile_count + tile];
                        }
                        transpose_bits(&mut vectors);
                        tiles[tile * group_count + group] = vectors;
                    }
                },
            );
        }
        let row_count = sums.len() / self.count_powers();
        let matrix_length = self.matrices.len() / self.count_powers();
        for (tile, groups) in tiles.chunks_exact(group_count).enumerate() {
            let rows = TILE_WORD_COUNT * tile..word_count.min(TILE_WORD_COUNT * (tile + 1));
            for (matrices, sums) in
                self.matrices.chunks(matrix_length).zip(sums.chunks_mut(row_count))
            {
                let sums = &mut sums[rows.clone()];
                dispatch!(self.kernel, |isa| sum_tiles(
                    isa,
                    groups,
                    bytemuck::cast_slice(matrices),
                    sums
                ));
            }
        }
    }
}

fn build_matrices<I: InstructionSet>(isa: I, powers: &[Vec<u64>]) -> SecretBuffer<u8> {
    let groups: Vec<&[u64]> = powers.iter().flat_map(|powers| powers.chunks(8)).collect();
    let mut bytes = SecretBuffer::new_zeroed(groups.len() * size_of::<[I::Matrix; 8]>());
    for (matrices, group) in bytemuck::cast_slice_mut(&mut bytes).chunks_mut(8).zip(groups) {
        let get_column = |member| u128::from(*group.get(member).unwrap_or(&0)).to_le_bytes();
        matrices.copy_from_slice(&isa.build_matrices(&std::array::from_fn(get_column))[..8]);
    }
    bytes
}

/// Writes the sums of one power for the first `64 * sums.len()` cells of the transposed tiles.
fn sum_tiles<I: InstructionSet>(
    isa: I,
    groups: &[[Tile; 8]],
    matrices: &[[I::Matrix; 8]],
    sums: &mut [WordRow],
) {
    isa.run(
        #[inline(always)]
        || {
            let part_count = size_of::<Tile>() / size_of::<I::Bytes>();
            let vectors: &[I::Bytes] = bytemuck::cast_slice(groups);
            let cell_pairs: &mut [[u64; 2]] = bytemuck::cast_slice_mut(sums);
            for pass in 0..4 * part_count {
                let (tile_pair, part) = (pass / part_count, pass % part_count);
                // Vector `8 t + b` is byte `b` of the sums of tile `2 * tile_pair + t`.
                let mut sum_bytes = [I::Bytes::zeroed(); 16];
                for first_byte in (0..8).step_by(I::ACCUMULATOR_COUNT / 2) {
                    let mut accumulators = [[I::Bytes::zeroed(); 2]; 8];
                    for (group, matrices) in vectors.chunks_exact(8 * part_count).zip(matrices) {
                        let even = isa.prepare_operand(group[2 * tile_pair * part_count + part]);
                        let odd =
                            isa.prepare_operand(group[(2 * tile_pair + 1) * part_count + part]);
                        for byte in 0..I::ACCUMULATOR_COUNT / 2 {
                            let (matrix, sums) = (&matrices[first_byte + byte], accumulators[byte]);
                            accumulators[byte] = [
                                isa.xor_bytes(sums[0], isa.apply_matrix(matrix, &even)),
                                isa.xor_bytes(sums[1], isa.apply_matrix(matrix, &odd)),
                            ];
                        }
                    }
                    for byte in 0..I::ACCUMULATOR_COUNT / 2 {
                        [sum_bytes[first_byte + byte], sum_bytes[8 + first_byte + byte]] =
                            accumulators[byte];
                    }
                }
                for (offset, vector) in transpose_bytes(isa, sum_bytes).iter().enumerate() {
                    let lanes: &[[u64; 2]] = bytemuck::cast_slice(std::slice::from_ref(vector));
                    for (lane_index, lane) in lanes.iter().enumerate() {
                        let byte_index = part * size_of::<I::Bytes>() + 16 * lane_index + offset;
                        if let Some(cell_pair) = cell_pairs.get_mut(4 * byte_index + tile_pair) {
                            *cell_pair = *lane;
                        }
                    }
                }
            }
        },
    );
}
