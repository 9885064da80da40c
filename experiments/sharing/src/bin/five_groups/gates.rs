//! Inputs, AND gates and openings. Five parties run in one thread, each on its own shares and keys.

use std::array::from_fn;

use sharing_experiment::{Stream, Vector, view_bytes};

use crate::code::{COMPONENTS, PARTY_COUNT, find_component};

/// One party's shares `a + b·ω` of many bits, as the planes `a` and `b`.
pub type Planes = Vec<[Vector; 2]>;
pub type Shared = [Planes; PARTY_COUNT];

/// Returns `Σ coefficient·bits`, where each coefficient is a mask for each plane.
#[inline(always)]
fn convert_components<const N: usize>(
    bits: [Vector; N],
    coefficients: &[[Vector; 2]; N],
) -> [Vector; 2] {
    from_fn(|plane| (0..N).fold(Vector::ZERO, |sum, k| sum ^ (bits[k] & coefficients[k][plane])))
}

fn get_coefficient(component: usize, party: usize) -> [Vector; 2] {
    let element = COMPONENTS[component][party];
    [element & 1, element >> 7].map(|bit| Vector::from_byte(bit * 0xff))
}

/// A member's upload: component 0 explicitly, and nine seeds.
pub struct Upload {
    seed: usize,
    explicit: Vec<Vector>,
}

impl Upload {
    pub fn new(seed: usize, votes: &[Vector]) -> Self {
        let mut streams: [_; 9] = from_fn(|index| Stream::new(&[0, seed, index + 1]));
        let mask = |&vote| streams.iter_mut().fold(vote, |sum, stream| sum ^ stream.draw_vector());
        Self { seed, explicit: votes.iter().map(mask).collect() }
    }

    /// Converts the six components that `party` holds.
    pub fn read_shares(&self, party: usize) -> Planes {
        let mut held = (0..10).filter(|&component| COMPONENTS[component][party] != 0);
        let held: [_; 6] = from_fn(|_| held.next().unwrap());
        let coefficients = held.map(|component| get_coefficient(component, party));
        let [a, b, c, d, e, f] = &mut held.map(|index| Stream::new(&[0, self.seed, index]));
        let read_vector = |&explicit| {
            let first = if held[0] == 0 { explicit } else { a.draw_vector() };
            convert_components(
                [
                    first,
                    b.draw_vector(),
                    c.draw_vector(),
                    d.draw_vector(),
                    e.draw_vector(),
                    f.draw_vector(),
                ],
                &coefficients,
            )
        };
        self.explicit.iter().map(read_vector).collect()
    }
}

pub fn share_constant(bit: bool, length: usize) -> Shared {
    let bits = [Vector::from_byte(u8::from(bit) * 0xff)];
    from_fn(|party| vec![convert_components(bits, &[get_coefficient(0, party)]); length])
}

pub fn xor_shares(x: &Shared, y: &Shared) -> Shared {
    from_fn(|i| x[i].iter().zip(&y[i]).map(|(x, y)| [x[0] ^ y[0], x[1] ^ y[1]]).collect())
}

/// Returns a party's additive share of a product: the coefficient of 1 in `x·conj(y)`.
#[inline(always)]
fn multiply_shares(x: [Vector; 2], y: [Vector; 2]) -> Vector {
    (x[0] & (y[0] ^ y[1])) ^ (x[1] & y[1])
}

/// Returns the secret, without the comparison of shares that a real opening needs.
pub fn reconstruct_secret(x: &Shared) -> Vec<Vector> {
    let get_term = |party: usize, k: usize| multiply_shares(x[party][k], get_coefficient(0, party));
    let sum_terms = |k| (0..PARTY_COUNT).fold(Vector::ZERO, |sum, party| sum ^ get_term(party, k));
    (0..x[0].len()).map(sum_terms).collect()
}

/// A flipped bit in one party's message for one gate.
#[derive(Clone, Copy)]
pub struct Fault {
    pub party: usize,
    pub gate: usize,
    pub cell: usize,
}

#[derive(Default)]
pub struct Session {
    pub id: usize,
    pub faults: Vec<Fault>,
    /// The operands and the result of each gate.
    pub triples: Vec<[Shared; 3]>,
    /// Each party's hashes of the messages from its previous and its next neighbour.
    pub received: [[blake3::Hasher; 2]; PARTY_COUNT],
    pub sent_byte_count: usize,
}

impl Session {
    /// Each party sends one masked bit to both neighbours, which is the component of those three.
    /// The other five components are pseudorandom.
    pub fn and_shares(&mut self, x: Shared, y: Shared) -> &Shared {
        let mut z = Shared::default();
        let messages: [_; PARTY_COUNT] =
            from_fn(|i| self.compute_message(i, &x[i], &y[i], &mut z[i]));
        for (party, z) in z.iter_mut().enumerate() {
            let senders = [4, 1, 0].map(|offset| (party + offset) % PARTY_COUNT);
            let coefficients = senders.map(|i| get_coefficient(find_component(i, 1), party));
            let [previous, next, own] = senders.map(|sender| &messages[sender]);
            for (k, z) in z.iter_mut().enumerate() {
                let term = convert_components([previous[k], next[k], own[k]], &coefficients);
                *z = [z[0] ^ term[0], z[1] ^ term[1]];
            }
            for (hasher, message) in self.received[party].iter_mut().zip([previous, next]) {
                hasher.update(view_bytes(message));
                self.sent_byte_count += size_of_val(&message[..]);
            }
        }
        self.triples.push([x, y, z]);
        &self.triples.last().unwrap()[2]
    }

    /// Returns the message of `party`, and writes the pseudorandom part of its result to `z`.
    fn compute_message(&self, party: usize, x: &Planes, y: &Planes, z: &mut Planes) -> Vec<Vector> {
        let gate = self.triples.len();
        let components = [0, 2, 3].map(|offset| find_component(party + offset, 2));
        let coefficients = components.map(|component| get_coefficient(component, party));
        let [own, second, third] = &mut components.map(|k| Stream::new(&[1, self.id, gate, k]));
        let [a, b, c, d] = &mut list_pairs(party).map(|k| Stream::new(&[2, self.id, gate, k]));
        z.reserve(x.len());
        let mask_product = |(&x, &y)| {
            let random = [own.draw_vector(), second.draw_vector(), third.draw_vector()];
            z.push(convert_components(random, &coefficients));
            multiply_shares(x, y)
                ^ random[0]
                ^ a.draw_vector()
                ^ b.draw_vector()
                ^ c.draw_vector()
                ^ d.draw_vector()
        };
        let mut message: Vec<_> = x.iter().zip(y).map(mask_product).collect();
        for fault in self.faults.iter().filter(|fault| (fault.party, fault.gate) == (party, gate)) {
            let bit =
                Vector::from_byte(1 << (fault.cell % 8)).keep_lanes(1 << (fault.cell / 8 % 64));
            message[fault.cell / 512] ^= bit;
        }
        message
    }
}

/// Returns the labels of the keys that `party` has in common with one other party.
pub fn list_pairs(party: usize) -> [usize; 4] {
    [1, 2, 3, 4].map(|offset| (1 << party) | (1 << ((party + offset) % PARTY_COUNT)))
}
