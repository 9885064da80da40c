//! Runs a range of seeds of one scenario.

use std::collections::BTreeMap;
use std::fmt;
use std::process::ExitCode;
use std::sync::OnceLock;

use clap::Parser;
use sodalis_simulation::Scenario;
use sodalis_simulation::world::RunReport;
use tokio::time::Instant;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

/// Runs seeded simulations and prints the seeds that break a promise. With one seed, RUST_LOG
/// selects the log output of the simulated processes.
#[derive(Parser)]
struct Arguments {
    scenario: Scenario,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds. RAYON_NUM_THREADS limits how many run at once.
    #[arg(long, default_value_t = 1)]
    count: u64,
}

/// Writes the virtual time since the first log line.
fn write_virtual_time(writer: &mut Writer<'_>) -> fmt::Result {
    static START_TIME: OnceLock<Instant> = OnceLock::new();
    write!(writer, "{:8.3}", START_TIME.get_or_init(Instant::now).elapsed().as_secs_f64())
}

fn main() -> ExitCode {
    let Arguments { scenario, seed, count } = Arguments::parse();
    if count == 1 && std::env::var_os(EnvFilter::DEFAULT_ENV).is_some() {
        tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::from_default_env())
            .with_timer(write_virtual_time as fn(&mut Writer<'_>) -> fmt::Result)
            .with_ansi(false)
            .with_target(false)
            .init();
    }
    let reports = scenario.run_seeds(seed..seed + count);
    let failures: Vec<_> = reports.iter().filter(|report| !report.violations.is_empty()).collect();
    for report in &failures {
        let (seed, violations) = (report.seed, report.violations.join("; "));
        println!("seed {seed} ({:?}): {violations}", scenario.select_scenario(seed));
    }
    print_event_counts(&reports);
    print_durations(&reports);
    println!("{} of {count} seeds failed", failures.len());
    ExitCode::from(u8::from(!failures.is_empty()))
}

fn print_event_counts(reports: &[RunReport]) {
    let mut totals = BTreeMap::<_, u64>::new();
    for (name, count) in reports.iter().flat_map(|report| &report.event_counts) {
        *totals.entry(name).or_default() += count;
    }
    totals.iter().for_each(|(name, total)| println!("{name}: {total}"));
}

fn print_durations(reports: &[RunReport]) {
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    for report in reports {
        for (name, duration) in &report.durations {
            samples.entry(name).or_default().push((*duration, report.seed));
        }
    }
    for (name, mut samples) in samples {
        samples.sort_unstable();
        let [p50, p99, max] =
            [50, 99, 100].map(|percent| samples[(samples.len() - 1) * percent / 100]);
        println!("{name}: p50 {:?}, p99 {:?}, max {:?} (seed {})", p50.0, p99.0, max.0, max.1);
    }
}
