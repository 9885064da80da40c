//! One sumcheck for the gates of all parties.
//!
//! Each party runs the prover on its own shares, which yields an additive share of each message.
//! It broadcasts that under a pad, whose sum is shared in the code. The broadcasts' hash is the
//! challenge.

use std::array::from_fn;
use std::iter::successors;

use sharing_experiment::{Stream, Vector, create_matrix, multiply_bytes};

use crate::code::{COMPONENTS, OMEGA, PARTY_COUNT, conjugate_element};
use crate::field::Elements;
use crate::gates::{Session, list_pairs};

type Shares = [Elements; PARTY_COUNT];
/// 64 words of 64 gates. A word is one lane of eight vectors.
type Block = [[Vector; 2]; 8];
/// A linear map from a word of shares to a byte.
type WordMap = [[u64; 2]; 8];

#[derive(Default)]
pub struct Check {
    pub round_count: usize,
    /// The round in which party 0 alters its broadcast.
    pub faulty_round: Option<usize>,
    session_id: usize,
    pad_count: usize,
    transcript: blake3::Hasher,
}

impl Check {
    pub fn verify_gates(&mut self, session: &Session) -> bool {
        self.session_id = session.id;
        for party in 0..PARTY_COUNT {
            let digest = session.received[party][1].finalize();
            if digest != session.received[(party + 2) % PARTY_COUNT][0].finalize() {
                return false;
            }
            // A party sends its nonce only when it has all of its gate messages.
            let nonce = self.draw_element(5, party);
            self.transcript.update(&nonce.get_lane(0));
        }
        let (mut vectors, mut claim) = self.fold_words(session);
        self.halve_vectors(&mut vectors, &mut claim, Elements::sum_lanes);
        for entries in &mut vectors {
            let split = |lane| entries[0].map(|entry| Elements::from_bytes(&entry.get_lane(lane)));
            *entries = (0..64).map(split).collect();
        }
        self.halve_vectors(&mut vectors, &mut claim, |scalar| scalar);

        let [u, v]: [Shares; 2] = from_fn(|side| from_fn(|party| vectors[party][0][side]));
        let (mu, nu) = (self.draw_shares(|element| element), self.draw_shares(conjugate_element));
        let linear = self.reshare_terms(from_fn(|i| u[i] * nu[i] + mu[i] * v[i]));
        let square = self.reshare_terms(from_fn(|i| mu[i] * nu[i]));
        let e = self.end_round();
        // Real parties must compare their transcripts in one round, and may open in the next.
        self.round_count += 2;
        let u = open_shares(from_fn(|i| u[i] + e * mu[i]), conjugate_element);
        let v = open_shares(from_fn(|i| v[i] + e * nu[i]), |element| element);
        let claim =
            open_shares(from_fn(|i| claim[i] + e * (linear[i] + e * square[i])), conjugate_element);
        let (Some(u), Some(v), Some(claim)) = (u, v, claim) else { return false };
        (u * v).get_lane(0) == claim.get_lane(0)
    }

    /// Reduces the gates to a claim about an inner product, which has one entry for each word.
    fn fold_words(&mut self, session: &Session) -> ([Vec<[Elements; 2]>; PARTY_COUNT], Shares) {
        let gamma = self.end_round();
        let isolate = |(lane, x): (usize, Elements)| Elements(x.0.map(|x| x.keep_lanes(1 << lane)));
        let lane_weights: Elements = (0..64).zip(list_powers(gamma)).map(isolate).sum();
        let step = list_powers(gamma).nth(64).unwrap();
        let list_weighted = |party| {
            list_groups(session, party).zip(successors(Some(lane_weights), |&x| Some(x * step)))
        };

        let sums: [_; PARTY_COUNT] = from_fn(|party| extend_products(list_weighted(party)));
        let sums =
            Vec::from_iter((0..64).map(|point| self.reshare_terms(from_fn(|i| sums[i][point]))));
        let s = self.end_round();

        let (short, long) = (evaluate_basis(64, s), evaluate_basis(128, s));
        let [x_maps, y_maps, z_maps]: [[_; 16]; 3] =
            [(&short, OMEGA), (&short, OMEGA ^ 1), (&long, OMEGA)]
                .map(|(basis, omega)| from_fn(|byte| create_map(basis, byte, omega)));
        let mut claim: Shares = from_fn(|i| (0..64).map(|k| long[64 + k] * sums[k][i]).sum());
        let vectors = from_fn(|party| {
            let mut entries = Vec::with_capacity(8 * list_groups(session, party).count());
            let mut results = Elements::ZERO;
            for ([x, y, z], weight) in list_weighted(party) {
                let fold = |block, maps| Elements(apply_maps(block, maps));
                let mut sum = Elements::ZERO;
                for b in 0..8 {
                    let v = fold(&y[b], &y_maps).scale_by(1 << b);
                    entries.push([fold(&x[b], &x_maps) * weight, v]);
                    sum = sum + fold(&z[b], &z_maps).scale_by(1 << b);
                }
                results = results + sum * weight;
            }
            claim[party] = claim[party] + results.sum_lanes();
            entries
        });
        (vectors, claim)
    }

    fn halve_vectors(
        &mut self,
        vectors: &mut [Vec<[Elements; 2]>; PARTY_COUNT],
        claim: &mut Shares,
        to_scalar: fn(Elements) -> Elements,
    ) {
        while vectors[0].len() > 1 {
            let half = vectors[0].len().div_ceil(2);
            let sums = vectors.each_mut().map(|entries| {
                entries.resize(2 * half, [Elements::ZERO; 2]);
                let (mut q0, mut q2) = (Elements::ZERO, Elements::ZERO);
                for [[u0, v0], [u1, v1]] in entries.as_chunks().0 {
                    q0 = q0 + *u0 * *v0;
                    q2 = q2 + (*u0 + *u1) * (*v0 + *v1);
                }
                [q0, q2].map(to_scalar)
            });
            let [q0, q2] = from_fn(|index| self.reshare_terms(from_fn(|party| sums[party][index])));
            let r = self.end_round();
            *claim = from_fn(|i| q0[i] + r * (claim[i] + q2[i] + r * q2[i]));
            for entries in vectors.iter_mut() {
                for (k, side) in (0..half).flat_map(|k| [(k, 0), (k, 1)]) {
                    let (even, odd) = (entries[2 * k][side], entries[2 * k + 1][side]);
                    entries[k][side] = even + r * (even + odd);
                }
                entries.truncate(half);
            }
        }
    }

    /// Returns shares of a secret random element, in the image of the code under `map`.
    fn draw_shares(&mut self, map: fn(u8) -> u8) -> Shares {
        self.pad_count += 1;
        let values: [_; 10] = from_fn(|component| self.draw_element(3, component));
        from_fn(|party| (0..10).map(|k| values[k].scale_by(map(COMPONENTS[k][party]))).sum())
    }

    fn draw_element(&self, purpose: usize, key: usize) -> Elements {
        let mut stream = Stream::new(&[purpose, self.session_id, self.pad_count, key]);
        Elements::from_bytes(&stream.draw_vector().to_bytes())
    }

    /// Converts additive shares to shares in the code.
    fn reshare_terms(&mut self, terms: Shares) -> Shares {
        let (pad, one) = (self.draw_shares(|element| element), COMPONENTS[0]);
        let broadcast = |party: usize| {
            let zero = list_pairs(party).iter().map(|&pair| self.draw_element(4, pair)).sum();
            let is_faulty = party == 0 && self.faulty_round == Some(self.round_count);
            let error = Elements::from_byte(is_faulty.into());
            let message =
                terms[party] + pad[party].scale_by(conjugate_element(one[party])) + zero + error;
            self.transcript.update(&message.get_lane(0));
            message
        };
        let padded: Elements = (0..PARTY_COUNT).map(broadcast).sum();
        from_fn(|party| padded.scale_by(one[party]) + pad[party])
    }

    fn end_round(&mut self) -> Elements {
        self.round_count += 1;
        Elements::from_bytes(self.transcript.finalize().as_bytes())
    }
}

/// Returns the secret, if every three shares give the same one. `to_dual` maps to the dual code.
fn open_shares(shares: Shares, to_dual: fn(u8) -> u8) -> Option<Elements> {
    let decode = |word: &[u8; 5]| (0..5).map(|i| shares[i].scale_by(to_dual(word[i]))).sum();
    let values: Vec<Elements> = COMPONENTS.iter().map(decode).collect();
    values.iter().all(|value| value.get_lane(0) == values[0].get_lane(0)).then_some(values[0])
}

/// Lists the operands and results of a party's gates, eight blocks at a time.
fn list_groups(session: &Session, party: usize) -> impl Iterator<Item = [&[Block; 8]; 3]> {
    session.triples.iter().flat_map(move |triple| {
        let [x, y, z] = triple.each_ref().map(|shared| shared[party].as_chunks().0.as_chunks().0);
        assert_eq!(64 * x.len(), triple[0][party].len(), "every gate must be in a whole group");
        (0..x.len()).map(|index| [&x[index], &y[index], &z[index]])
    })
}

/// Returns the weighted sum of `X·conj(Y)` at the points 64 to 127.
fn extend_products<'a>(
    groups: impl Iterator<Item = ([&'a [Block; 8]; 3], Elements)>,
) -> Vec<Elements> {
    static MAPS: std::sync::LazyLock<[Vec<WordMap>; 2]> = std::sync::LazyLock::new(|| {
        let bases = Vec::from_iter((64..128).map(|k| evaluate_basis(64, Elements::from_byte(k))));
        [OMEGA, OMEGA ^ 1].map(|omega| bases.iter().map(|x| create_map(x, 0, omega)).collect())
    });
    let [x_maps, y_maps] = MAPS.each_ref().map(|maps| maps.as_chunks::<16>().0);
    let mut sums = vec![Elements::ZERO; 64];
    for ([x, y, _], weight) in groups {
        for (part, sums) in sums.chunks_mut(16).enumerate() {
            let mut products = [Vector::ZERO; 16];
            for b in 0..8 {
                let (x, y) = (apply_maps(&x[b], &x_maps[part]), apply_maps(&y[b], &y_maps[part]));
                (0..16).for_each(|k| products[k] ^= x[k] * y[k] * Vector::from_byte(1 << b));
            }
            for (sum, product) in sums.iter_mut().zip(products) {
                (0..16).for_each(|byte| sum.0[byte] ^= weight.0[byte] * product);
            }
        }
    }
    sums.into_iter().map(Elements::sum_lanes).collect()
}

#[inline(never)]
fn apply_maps(block: &Block, maps: &[WordMap; 16]) -> [Vector; 16] {
    let mut results = [Vector::ZERO; 16];
    for (result, map) in results.iter_mut().zip(maps) {
        for (planes, matrices) in block.iter().zip(map) {
            *result ^= planes[0].apply_matrix(matrices[0]) ^ planes[1].apply_matrix(matrices[1]);
        }
    }
    results
}

/// Returns the map to one byte of `Σ basis[j]·(a_j + b_j·omega)`.
fn create_map(basis: &[Elements], byte: usize, omega: u8) -> WordMap {
    let get_image = |j: usize, factor| multiply_bytes(basis[j].0[byte].to_bytes()[0], factor);
    from_fn(|k| [1, omega].map(|factor| create_matrix(from_fn(|j| get_image(8 * k + j, factor)))))
}

fn list_powers(base: Elements) -> impl Iterator<Item = Elements> {
    successors(Some(Elements::from_byte(1)), move |&power| Some(power * base))
}

/// Returns the Lagrange basis of the bytes below `count`, a power of two, at `point`.
fn evaluate_basis(count: u8, point: Elements) -> Vec<Elements> {
    let denominator = (1..count).fold(1, multiply_bytes);
    let inverse = (1..=255).find(|&x| multiply_bytes(x, denominator) == 1).unwrap();
    let mut basis = vec![Elements::from_byte(inverse)];
    for j in 0..count - 1 {
        basis.push(basis[usize::from(j)] * (point + Elements::from_byte(j)));
    }
    let mut suffix = Elements::from_byte(1);
    for (value, j) in basis.iter_mut().zip(0..count).rev() {
        *value = *value * suffix;
        suffix = suffix * (point + Elements::from_byte(j));
    }
    basis
}
