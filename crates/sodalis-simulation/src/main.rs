//! Runs seeds of a scenario, or measures a simulated cluster.

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;

use clap::{Parser, Subcommand, ValueEnum};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupId, GroupSet, Party};
use sodalis_simulation::cluster::targets::{
    ADAPTATION_EPOCH_COUNT, Condition, MeasurementPlan, slow_down_groups,
};
use sodalis_simulation::faults::{Fault, Slowness};
use sodalis_simulation::world::{RunReport, Traffic, World};
use sodalis_simulation::{Scenario, run_seeds};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEVERITY_STEP_COUNT: u32 = 10;
const PHASES: [&str; 2] = ["slowest gateway, first two epochs", "slowest gateway, later epochs"];

/// Runs seeded simulations and prints the seeds that break a promise. RUST_LOG selects the log
/// output of the simulated processes, which is readable only for a single seed.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    #[arg(default_value = "mixed")]
    scenario: Scenario,
    #[command(subcommand)]
    command: Option<Command>,
    /// The first seed.
    #[arg(long, global = true, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds. RAYON_NUM_THREADS limits how many run at once.
    #[arg(long, global = true, default_value_t = 1)]
    count: u64,
    /// The number of groups, 3 or 4. The scenarios in which a whole group may fail always have 4.
    #[arg(long, global = true, default_value = "3", value_parser = parse_groups)]
    groups: GroupSet,
}

fn parse_groups(text: &str) -> Result<GroupSet, String> {
    GroupSet::with_count(text.parse().map_err(|error| format!("{error}"))?)
}

#[derive(Subcommand)]
enum Command {
    /// Prints the latency under one condition and, with one seed, the traffic of its last epoch.
    Measure {
        condition: Condition,
        #[command(flatten)]
        plan: MeasurementPlan,
    },
    /// Prints the latency against the severity of one slow node in each group, as CSV. That node is
    /// the leader in odd seeds.
    Severity {
        /// The default is every kind.
        #[arg(long)]
        kind: Option<Slowness>,
        /// In the unit of the kind. The default is its whole range.
        #[arg(long, requires = "kind")]
        value: Option<f64>,
        #[command(flatten)]
        plan: MeasurementPlan,
    },
}

fn main() -> ExitCode {
    let Arguments { scenario, command, seed, count, groups } = Arguments::parse();
    let reports = match command {
        None => scenario.run_seeds(seed..seed + count, groups),
        Some(Command::Measure { condition, plan }) => {
            println!("targets: {:?}", condition.get_targets(plan.member_count));
            run_seeds(seed..seed + count, async |world| {
                world.set_groups(groups);
                record_phases(&world, plan.measure_condition(&world, condition).await);
                if count == 1 {
                    print_traffic(&world);
                }
            })
        }
        Some(Command::Severity { kind, value, plan }) => {
            return sweep_severities(kind, value, plan, seed..seed + count, groups);
        }
    };
    let failures: Vec<_> = reports.iter().filter(|report| !report.violations.is_empty()).collect();
    for RunReport { seed, violations, .. } in &failures {
        let name =
            command.is_none().then(|| format!(" ({:?})", scenario.select_scenario(*seed, groups)));
        println!("seed {seed}{}: {}", name.unwrap_or_default(), violations.join("; "));
    }
    print_counts(&reports);
    print_durations(&reports);
    println!("{} of {count} seeds failed", failures.len());
    ExitCode::from(u8::from(!failures.is_empty()))
}

fn record_phases(world: &World, latencies: Vec<Duration>) {
    for (index, latency) in latencies.into_iter().enumerate() {
        world.record_duration(PHASES[usize::from(index >= ADAPTATION_EPOCH_COUNT)], latency);
    }
}

fn sweep_severities(
    kind: Option<Slowness>,
    value: Option<f64>,
    plan: MeasurementPlan,
    seeds: Range<u64>,
    groups: GroupSet,
) -> ExitCode {
    let mut exit_code = ExitCode::SUCCESS;
    println!("kind,value,worst_of_first_two_epochs_ms,worst_later_epoch_ms,failed_seeds");
    for &kind in Slowness::value_variants().iter().filter(|it| kind.is_none_or(|kind| kind == **it))
    {
        let severities =
            (0..=SEVERITY_STEP_COUNT).map(|it| f64::from(it) / f64::from(SEVERITY_STEP_COUNT));
        let values = severities.map(|severity| kind.interpolate_value(severity)).collect();
        for value in value.map_or(values, |value| vec![value]) {
            let reports = run_seeds(seeds.clone(), async |world| {
                world.set_groups(groups);
                let (fault, is_leader) = (Fault::Slow(kind, value), world.get_seed() % 2 == 1);
                let inject = async |cluster: &_| slow_down_groups(cluster, fault, is_leader).await;
                record_phases(&world, plan.measure_latencies(&world, false, inject).await);
            });
            let [first_ms, later_ms] = PHASES.map(|phase| {
                let durations =
                    reports.iter().flat_map(|it| &it.durations).filter(|it| it.0 == phase);
                durations.map(|it| it.1.as_millis()).max().unwrap_or_default()
            });
            let failures = Vec::from_iter(reports.iter().filter(|it| !it.violations.is_empty()));
            println!("{kind:?},{value},{first_ms},{later_ms},{}", failures.len());
            for RunReport { seed, violations, .. } in failures {
                eprintln!("{kind:?} {value}, seed {seed}: {}", violations.join("; "));
                exit_code = ExitCode::FAILURE;
            }
        }
    }
    exit_code
}

fn print_traffic(world: &World) {
    let traffic = world.get_traffic();
    for party in [Party::Member(TestConsortium::get_member_name(1)), Party::Group(GroupId::A)] {
        println!("sent by {party}:");
        let last_period = traffic.iter().rfind(|((_, sender), _)| *sender == party);
        for (method, Traffic { call_count, byte_count }) in
            last_period.into_iter().flat_map(|it| it.1)
        {
            println!("  {method:36} {call_count:7} calls {byte_count:12} bytes");
        }
    }
}

fn print_counts(reports: &[RunReport]) {
    let (mut totals, mut maxima) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, (usize, u64)>::new());
    for report in reports {
        for (name, count) in &report.event_counts {
            *totals.entry(name).or_default() += count;
        }
        for (name, value) in &report.maxima {
            let maximum = maxima.entry(name).or_default();
            *maximum = (*value, report.seed).max(*maximum);
        }
    }
    totals.iter().for_each(|(name, total)| println!("{name}: {total}"));
    maxima.iter().for_each(|(name, (value, seed))| println!("{name}: max {value} (seed {seed})"));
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
