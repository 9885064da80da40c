//! The linear map from a cell's votes to the power sums of its voters' locators.

use bytemuck::Zeroable;
use sodalis_sketch::SecretBuffer;

use super::field::WordRow;
use super::multiply_words;
use crate::kernel::{InstructionSet, Kernel, dispatch, transpose_bits, transpose_bytes};
use crate::keys::Key;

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

pub(super) fn draw_locators(coin: &Key, member_count: usize) -> Vec<u64> {
    let mut locators = vec![0; member_count];
    coin.derive_bytes("locators", 0, bytemuck::cast_slice_mut(&mut locators));
    locators
}

impl Locators {
    pub fn derive_from_coin(
        kernel: Kernel,
        coin: &Key,
        member_count: usize,
        power_count: usize,
    ) -> Self {
        let locators = draw_locators(coin, member_count);
        let multiply = |left, right| multiply_words(kernel, left, right);
        let raise_powers = |powers: &Vec<u64>| {
            let pairs = powers.iter().zip(&locators);
            Some(
                pairs
                    .map(|(&power, &locator)| multiply(power, multiply(locator, locator)))
                    .collect(),
            )
        };
        let powers = std::iter::successors(Some(locators.clone()), raise_powers);
        Self::from_powers(kernel, powers.take(power_count).collect())
    }

    /// `powers` may be any functions of the locators.
    pub(super) fn from_powers(kernel: Kernel, powers: Vec<Vec<u64>>) -> Self {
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
    pub fn list_powers(&self, member: usize) -> impl Iterator<Item = u64> {
        self.powers.iter().map(move |powers| powers[member])
    }

    pub fn create_adder(&self, word_count: usize) -> PowerAdder<'_> {
        // An odd stride spreads the members' tiles over all cache sets.
        let stride = word_count.div_ceil(TILE_WORD_COUNT) | 1;
        let tiles = SecretBuffer::new_zeroed(stride * self.count_members().next_multiple_of(8));
        PowerAdder { locators: self, word_count, stride, tiles }
    }
}

/// The buffers for the sums of the cells of `word_count` words.
pub(crate) struct PowerAdder<'a> {
    locators: &'a Locators,
    word_count: usize,
    /// The number of `tiles` of each member.
    stride: usize,
    tiles: SecretBuffer<Tile>,
}

impl PowerAdder<'_> {
    /// `sums` has an equal part for each power, of at least `word_count` rows. `read_votes` receives
    /// a member and a slice for its words.
    pub fn sum_powers(
        &mut self,
        mut read_votes: impl FnMut(usize, &mut [u64]),
        sums: &mut [WordRow],
    ) {
        let Self { locators, word_count, stride, .. } = *self;
        let tiles = &mut *self.tiles;
        for (group, tiles) in tiles.chunks_exact_mut(8 * stride).enumerate() {
            // The votes of members past the last are stale, and have the locator zero.
            let members = 8 * group..locators.count_members();
            for (member, votes) in members.zip(tiles.chunks_exact_mut(stride)) {
                read_votes(member, &mut votes.as_flattened_mut()[..word_count]);
            }
            locators.kernel.run_with_features(
                #[inline(always)]
                || transpose_members(tiles.as_flattened_mut()),
            );
        }
        let row_count = sums.len() / locators.count_powers();
        let matrix_length = locators.matrices.len() / locators.count_powers();
        for tile in 0..word_count.div_ceil(TILE_WORD_COUNT) {
            let rows = TILE_WORD_COUNT * tile..word_count.min(TILE_WORD_COUNT * (tile + 1));
            for (matrices, sums) in
                locators.matrices.chunks(matrix_length).zip(sums.chunks_mut(row_count))
            {
                let (tiles, sums) = (&tiles[tile..], &mut sums[rows.clone()]);
                dispatch!(locators.kernel, |isa| sum_tiles(
                    isa,
                    tiles,
                    stride,
                    bytemuck::cast_slice(matrices),
                    sums
                ));
            }
        }
    }
}

/// Applies [`transpose_bits`] to the eight equal parts of `words`.
#[inline(always)]
fn transpose_members(words: &mut [u64]) {
    let length = words.len() / 8;
    let mut parts = words.chunks_exact_mut(length);
    let parts: [_; 8] = std::array::from_fn(|_| parts.next().expect("there are eight parts"));
    #[expect(clippy::needless_range_loop, reason = "it indexes each of the parts")]
    for index in 0..length {
        let mut vectors = [[0]; 8];
        for member in 0..8 {
            vectors[member] = [parts[member][index]];
        }
        transpose_bits(&mut vectors);
        for member in 0..8 {
            [parts[member][index]] = vectors[member];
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

/// Writes the sums of one power for the first `64 * sums.len()` cells of every `stride`-th
/// of the transposed `tiles`.
fn sum_tiles<I: InstructionSet>(
    isa: I,
    tiles: &[Tile],
    stride: usize,
    matrices: &[[I::Matrix; 8]],
    sums: &mut [WordRow],
) {
    isa.run(
        #[inline(always)]
        || {
            let part_count = size_of::<Tile>() / size_of::<I::Bytes>();
            let vectors: &[I::Bytes] = bytemuck::cast_slice(tiles);
            let cell_pairs: &mut [[u64; 2]] = bytemuck::cast_slice_mut(sums);
            for pass in 0..4 * part_count {
                let (tile_pair, part) = (pass / part_count, pass % part_count);
                // Vector `8 t + b` is byte `b` of the sums of tile `2 * tile_pair + t`.
                let mut sum_bytes = [I::Bytes::zeroed(); 16];
                for first_byte in (0..8).step_by(I::ACCUMULATOR_COUNT / 2) {
                    let mut accumulators = [[I::Bytes::zeroed(); 2]; 8];
                    for (group, matrices) in matrices.iter().enumerate() {
                        let index = (8 * group + 2 * tile_pair) * stride * part_count + part;
                        let even = isa.prepare_operand(vectors[index]);
                        let odd = isa.prepare_operand(vectors[index + stride * part_count]);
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
