//! Measures recall, false listings and the time from an attack's onset to its release.
//!
//! `cargo run --release -p sodalis-detect --example sensitivity docs/images/detection.svg`

mod plot;
mod simulation;
#[path = "../../tests/detection/traffic.rs"]
mod traffic;

use std::error::Error;

use rayon::prelude::*;
use simulation::{Flood, Releases, Scan};
use sodalis_protocol::DetectionSettings;

const SAMPLING_INTERVALS: [u32; 3] = [1, 1000, 10_000];
const UNUSED_PREFIX_LENGTHS: [u8; 3] = [20, 16, 12];
const TIMEOUTS_SECONDS: [u32; 4] = [1, 15, 60, 120];
/// Scanner rates are 10^(step / 4) packets a second.
const RATE_STEPS: std::ops::RangeInclusive<i32> = 0..=36;

fn create_scan(packets_per_second: f64, sampling_interval: u32, unused_prefix_length: u8) -> Scan {
    let settings = DetectionSettings::default();
    Scan {
        packets_per_second,
        sampling_interval,
        unused_prefix_length,
        timeout_seconds: 1,
        settings,
    }
}

fn format_delay(releases: &Releases) -> String {
    releases.find_median_delay().map_or("none".into(), |seconds| format!("{seconds:.0} s"))
}

fn print_header(columns: &[&str]) {
    println!("\n| {} |\n|{}", columns.join(" | "), " --- |".repeat(columns.len()));
}

/// Runs every rate, sampling interval and size of unused space.
fn measure_rates() -> Vec<(Scan, Releases)> {
    print_header(&[
        "Unused space",
        "Sampling",
        "Recall of 95% from",
        "Median of 60 s from",
        "Most false listings",
    ]);
    let mut all_runs = Vec::new();
    for length in UNUSED_PREFIX_LENGTHS {
        for interval in SAMPLING_INTERVALS {
            let scans = (RATE_STEPS.into_par_iter())
                .map(|step| create_scan(10f64.powf(f64::from(step) / 4.0), interval, length));
            let runs: Vec<_> = scans.map(|scan| (scan.clone(), scan.run_trials())).collect();
            let format_min_rate = |is_met: fn(&Releases) -> bool| {
                let run = runs.iter().find(|(_, releases)| is_met(releases));
                run.map_or("none".into(), |(scan, _)| format!("{:.1e}", scan.packets_per_second))
            };
            println!(
                "| /{length} | 1 in {interval} | {} | {} | {} |",
                format_min_rate(|releases| releases.get_recall() >= 0.95),
                format_min_rate(|releases| releases
                    .find_median_delay()
                    .is_some_and(|delay| delay <= 60.0)),
                runs.iter().map(|(_, releases)| releases.count_false_listings()).max().unwrap_or(0),
            );
            all_runs.extend(runs);
        }
    }
    all_runs
}

fn measure_timeouts() {
    print_header(&["Attack", "Sampling", "Timeout 1 s", "15 s", "60 s", "120 s"]);
    let print_row = |attack: String, interval, format_cell: &(dyn Fn(u32) -> String + Sync)| {
        let cells: Vec<_> = TIMEOUTS_SECONDS.into_par_iter().map(format_cell).collect();
        println!("| {attack} | 1 in {interval} | {} |", cells.join(" | "));
    };
    for rate in [1e6, 1e8] {
        print_row(format!("Scan at {rate:e} packets/s"), 1000, &|timeout_seconds| {
            let releases = Scan { timeout_seconds, ..create_scan(rate, 1000, 16) }.run_trials();
            format!("{}, recall {:.0}%", format_delay(&releases), 100.0 * releases.get_recall())
        });
    }
    for (packets_per_second, sampling_interval) in
        [(2e3, 1), (2e3, 1000), (2e3, 10_000), (2e4, 10_000)]
    {
        let attack = format!("Reflector at {packets_per_second} packets/s");
        print_row(attack, sampling_interval, &|timeout_seconds| {
            let releases =
                Flood { packets_per_second, sampling_interval, timeout_seconds }.run_trials();
            let coverage = 100.0 * releases.get_flood_coverage();
            format!("{}, in {coverage:.0}% of epochs", format_delay(&releases))
        });
    }
}

fn measure_settings() {
    const RATES: [f64; 4] = [3e2, 1e3, 3e3, 1e4];
    print_header(&[
        "Window",
        "Probes",
        "Recall at 300 packets/s",
        "1,000",
        "3,000",
        "10,000",
        "False listings",
    ]);
    for (scan_window_seconds, scan_min_probes) in
        [(10, 5), (60, 5), (600, 1), (600, 3), (600, 5), (600, 10), (1800, 5)]
    {
        let settings =
            DetectionSettings { scan_window_seconds, scan_min_probes, ..Default::default() };
        let run_scan =
            |rate| Scan { settings: settings.clone(), ..create_scan(rate, 1, 16) }.run_trials();
        let runs: Vec<_> = RATES.into_par_iter().map(run_scan).collect();
        let recalls = runs.iter().map(|releases| format!("{:.0}%", 100.0 * releases.get_recall()));
        println!(
            "| {scan_window_seconds} s | {scan_min_probes} | {} | {} |",
            Vec::from_iter(recalls).join(" | "),
            runs.iter().map(Releases::count_false_listings).max().unwrap_or(0),
        );
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let plot_path = std::env::args_os().nth(1).ok_or("expected the path of the plot")?;
    measure_timeouts();
    measure_settings();
    plot::write_plot(plot_path.as_ref(), &measure_rates())
}
