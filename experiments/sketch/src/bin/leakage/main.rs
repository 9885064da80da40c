//! Measures what published results reveal about members, and the recall of each countermeasure.

mod absence;
mod probing;
mod sweep;

use sodalis_protocol::DetectionSettings;
use sodalis_sketch_experiments::{MIN_REPORTERS, Setup, VoteSet, count_reporters};

/// Recall is taken in the last epoch, when the scan window holds 200 seconds.
const EPOCH_COUNT: u64 = 20;

fn count_sources(members: &[VoteSet], min_reporters: usize) -> usize {
    count_reporters(members).values().filter(|&&count| count >= min_reporters).count()
}

fn report_recall(baseline: &[VoteSet]) {
    let baseline_count = count_sources(baseline, MIN_REPORTERS);
    println!("\nrecall, relative to the {baseline_count} sources of the defaults");
    let print_recall = |name: String, source_count: usize| {
        println!("  {name}: {:.1}%", 100.0 * source_count as f64 / baseline_count as f64);
    };
    for min_reporters in [4, 5] {
        print_recall(
            format!("min_reporters={min_reporters}"),
            count_sources(baseline, min_reporters),
        );
    }
    let run_setup = |setup: Setup| {
        let epochs = Setup { epoch_count: EPOCH_COUNT, ..setup }.collect_votes();
        count_sources(epochs.last().unwrap(), MIN_REPORTERS)
    };
    for monitored_fraction in [0.5, 0.25, 0.125] {
        let setup = Setup { monitored_fraction, ..Setup::default() };
        print_recall(format!("monitored_fraction={monitored_fraction}"), run_setup(setup));
    }
    for scan_min_probes in [10, 20] {
        let detection = DetectionSettings { scan_min_probes, ..DetectionSettings::default() };
        print_recall(
            format!("scan_min_probes={scan_min_probes}"),
            run_setup(Setup { detection, ..Setup::default() }),
        );
    }
}

fn main() {
    let epochs = Setup { epoch_count: EPOCH_COUNT, ..Setup::default() }.collect_votes();
    let last_epoch = epochs.last().unwrap();
    sweep::report_learned_prefixes(last_epoch);
    sweep::report_density_limit();
    absence::report_subtraction(&epochs);
    probing::report_spoofed_listing();
    probing::report_sensor_mapping();
    probing::report_forged_votes(last_epoch);
    report_recall(last_epoch);
}
