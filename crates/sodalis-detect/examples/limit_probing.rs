//! Prints the errors of the probers that measure ordinary traffic against a limit of the detector.
//!
//! `cargo run --release -p sodalis-detect --example limit_probing TRIALS`

#[path = "../tests/detection/limit_probers.rs"]
mod limit_probers;
#[path = "../tests/detection/prober.rs"]
#[allow(dead_code, reason = "the example `probing` uses the rest")]
mod prober;
#[path = "../tests/detection/traffic.rs"]
mod traffic;

use limit_probers::{DEFEATED_PROBERS, NTP_PROBERS, REMAINING_PROBERS};
use prober::Errors;

fn main() {
    let ([trial_count], _) = traffic::parse_arguments();
    for prober in DEFEATED_PROBERS.iter().chain(&NTP_PROBERS).chain(&REMAINING_PROBERS) {
        let Errors { probing, guessing } = prober.measure_errors(trial_count as u64);
        println!("{}: {probing:.0}, and {guessing:.0} by guessing", prober.name);
    }
}
