//! Secret sharing with the hexacode, a [6, 3, 4] code over GF(4).
//!
//! One coordinate is the secret, and five are shares. Any two shares are uniform, and any three
//! fix the rest. The code's dual is its conjugate, so `x·conj(y) = Σ x_i·conj(y_i)`.

use std::sync::LazyLock;

use sharing_experiment::multiply_bytes;

pub const PARTY_COUNT: usize = 5;
/// A generator of GF(4) inside GF(2^8).
pub const OMEGA: u8 = 0xbc;
const ELEMENTS: [u8; 4] = [0, 1, OMEGA, OMEGA ^ 1];

/// The ten sharings of 1 in which two shares are zero. Each converts one replicated component,
/// which the other three parties hold.
pub static COMPONENTS: LazyLock<Vec<[u8; PARTY_COUNT]>> = LazyLock::new(|| {
    let share_one = |index: usize| {
        let (a, b) = (ELEMENTS[index / 4], ELEMENTS[index % 4]);
        let evaluate = |x| multiply_bytes(multiply_bytes(a, x) ^ b, x) ^ 1;
        [a, b, evaluate(1), evaluate(OMEGA), evaluate(OMEGA ^ 1)]
    };
    let has_two_zeros = |shares: &[u8; 5]| shares.iter().filter(|&&share| share == 0).count() == 2;
    (0..16).map(share_one).filter(has_two_zeros).collect()
});

/// Returns the component of `party` and the two parties at `distance` from it on the ring.
pub fn find_component(party: usize, distance: usize) -> usize {
    let holders = [party, party + distance, party + PARTY_COUNT - distance];
    let is_held = |shares: &[u8; 5]| holders.iter().all(|index| shares[index % PARTY_COUNT] != 0);
    COMPONENTS.iter().position(is_held).unwrap()
}

pub fn conjugate_element(element: u8) -> u8 {
    multiply_bytes(element, element)
}

#[test]
fn every_pair_lacks_one_component() {
    for (first, second) in (0..PARTY_COUNT).flat_map(|i| (0..i).map(move |j| (i, j))) {
        let is_lacked = |shares: &&[u8; 5]| shares[first] == 0 && shares[second] == 0;
        assert_eq!(COMPONENTS.iter().filter(is_lacked).count(), 1);
    }
}
