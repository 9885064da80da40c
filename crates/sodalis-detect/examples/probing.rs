//! Prints a prober's error in a destination's ordinary SYN rate, which is 0 to `MAX_RATE` packets a
//! second and varies by 2% to 14% between epochs.
//!
//! `cargo run --release -p sodalis-detect --example probing MAX_RATE QUIET_EPOCHS PROBES TRIALS [SETTING]...`

#[path = "../tests/detection/prober.rs"]
mod prober;
#[path = "../tests/detection/traffic.rs"]
mod traffic;

use prober::{Errors, Prober, Signal};

fn main() {
    let ([max_rate, quiet_epoch_count, probe_count, trial_count], consortium) =
        traffic::parse_arguments();
    for signal in
        [Signal::Listing, Signal::ListingBesideHeavySender, Signal::Flood, Signal::SpoofedFlood]
    {
        let prober = Prober {
            signal,
            max_rate,
            quiet_epoch_count,
            probe_count,
            trial_count: trial_count as u64,
        };
        let Errors { probing, guessing } = prober.measure_errors(&consortium);
        println!("{signal:?}: {probing:.0} packets/s, and {guessing:.0} by guessing");
    }
}
