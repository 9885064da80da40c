//! Prints what `vote_lifetime_seconds` gains, and what it shows about an absent member.
//!
//! `cargo run --release -p sodalis-detect --example vote_lifetime KEPT_PERCENT [SETTING]...`
//!
//! A reader attributes to the absent member each source that is released just before and after its
//! absence, but not during it. As a countermeasure, a member sends only `KEPT_PERCENT` of the votes
//! that have no record in their epoch, at random.

#[path = "../tests/detection/traffic.rs"]
mod traffic;

use std::net::Ipv4Addr;

use rand::{Rng, SeedableRng};
use sodalis_sketch::Level;
use traffic::*;

const MEMBER_COUNT: u32 = 40;
const SOURCE_COUNT: usize = 4000;
const EPOCH_COUNT: usize = 180;
const FIRST_MEASURED_EPOCH: usize = 120;
const FIRST_SOURCE: usize = 32 << 16;
const SOURCE_STRIDE: usize = 512;

fn main() {
    let ([kept_percent], consortium) = parse_arguments();
    let mut rng = SeededRng::seed_from_u64(1);
    // Each scanner leaves 10 to 10,000 records in a window, at a random 5% to 25% of the members.
    let scanners =
        Vec::from_iter((0..SOURCE_COUNT).map(|_| {
            (10f64.powf(rng.random_range(1.0..4.0)) / 60.0, rng.random_range(0.05..0.25))
        }));
    let mut reporters = vec![[0u64; EPOCH_COUNT]; SOURCE_COUNT];
    for member_index in 0..MEMBER_COUNT {
        let mut member = Member::new(&consortium, &create_settings());
        let size = f64::from(member_index + 1).powf(-0.8);
        let rates = Vec::from_iter(
            scanners.iter().map(|&(rate, reach)| size * rate * f64::from(rng.random_bool(reach))),
        );
        for epoch_index in 0..EPOCH_COUNT {
            for (index, &rate) in rates.iter().enumerate() {
                let host =
                    Ipv4Addr::from_bits(((FIRST_SOURCE + index * SOURCE_STRIDE) << 8) as u32);
                let mut time = -rng.random::<f64>().ln();
                while time < rate.min(20.0) {
                    member.add_records([create_probe(host.into(), rng.random())]);
                    time -= rng.random::<f64>().ln();
                }
            }
            for vote in member.run_epoch([]).report.get_votes(Level::V4Slash24) {
                let is_sent = vote.weight > 0 || rng.random_range(0..100) < kept_percent;
                let epochs = &mut reporters[(vote.index as usize - FIRST_SOURCE) / SOURCE_STRIDE];
                epochs[epoch_index] |= u64::from(is_sent) << member_index;
            }
        }
    }
    let is_released = |members: u64| members.count_ones() >= 3;
    let [mut found_count, mut vote_count, mut guess_count, mut right_count] = [0.0; 4];
    for epochs in reporters.iter().map(|epochs| &epochs[FIRST_MEASURED_EPOCH..]) {
        found_count += f64::from(epochs.iter().copied().any(is_released));
        for &[before, during, after] in epochs.array_windows() {
            for member in (0..MEMBER_COUNT).map(|index| 1 << index) {
                let is_guess =
                    is_released(before) && is_released(after) && !is_released(during & !member);
                vote_count += f64::from(before & member != 0);
                guess_count += f64::from(is_guess);
                right_count += f64::from(is_guess && before & member != 0);
            }
        }
    }
    println!(
        "{found_count} sources released; {:.0}% of the attributions are right, and cover {:.1}% of the votes",
        100.0 * right_count / guess_count,
        100.0 * right_count / vote_count,
    );
}
