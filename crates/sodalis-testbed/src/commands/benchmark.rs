//! `sodalis benchmark`: close-to-result latency and cost, with every answer checked.

use std::path::PathBuf;
use std::thread::JoinHandle;
use std::{fs, thread};

use anyhow::{Context, ensure};
use sodalis_host::get_unix_millis;
use sodalis_protocol::Name;

use crate::benchmark::{FaultArguments, Measurement, Report, measure_host};
use crate::local_cluster::{
    ClusterArguments, ClusterDirectory, ProcessList, ShutdownSignal, Supervisor, TrafficArguments,
};

/// The least time between the start of a measurement and its first epoch.
const START_DELAY_MILLIS: u64 = 1_000;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
#[command(mut_arg("members", |members| members.default_value("40")))]
pub struct Arguments {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    run: RunArguments,
    /// Keep the cluster's files and logs in DIR.
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Clone, clap::Args)]
struct RunArguments {
    /// Epochs to time.
    #[arg(long, value_name = "N", default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    epochs: u64,
    #[command(flatten)]
    traffic: TrafficArguments,
    #[command(flatten)]
    faults: FaultArguments,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Send traffic to one machine's processes of a running cluster, and measure them.
    Measure {
        /// The directory given to `cluster up` on this machine.
        #[arg(long)]
        dir: PathBuf,
        /// The host given to `cluster up` on this machine.
        #[arg(long)]
        host: Option<Name>,
        /// Traffic starts with the first epoch after this time, which all machines must share.
        #[arg(long, value_name = "UNIX_SECONDS")]
        start_time: Option<u32>,
        /// The measurement file to write.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        run: RunArguments,
    },
    /// Merge and check the measurement files of all machines.
    Report {
        #[arg(value_name = "FILE", required = true)]
        paths: Vec<PathBuf>,
    },
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.step {
        None => {
            let shutdown = ShutdownSignal::register_handlers()?;
            let mut supervisor = Supervisor::start_local(
                arguments.dir.as_deref(),
                arguments.cluster.create_specification()?,
            )?;
            supervisor.wait_until_healthy(&shutdown)?;
            let cluster = ClusterDirectory::open_path(supervisor.get_cluster().get_path())?;
            let join_task = |task| supervisor.join_task(task, &shutdown);
            let measurement = measure_cluster(&cluster, None, None, &arguments.run, join_task)?;
            drop(supervisor);
            print_report(vec![measurement])
        }
        Some(Step::Measure { dir, host, start_time, output, run }) => {
            ensure!(host.is_none() || start_time.is_some(), "--host requires --start-time");
            let shutdown = ShutdownSignal::register_handlers()?;
            let measurement = measure_cluster(
                &ClusterDirectory::open_path(&dir)?,
                host.as_ref(),
                start_time,
                &run,
                |task| shutdown.join_task(task, || Ok(())),
            )?;
            fs::write(&output, serde_json::to_vec(&measurement)?)
                .with_context(|| format!("cannot write {}", output.display()))
        }
        Some(Step::Report { paths }) => {
            let read_file =
                |path: &PathBuf| sodalis_host::parse_file(path, |text| serde_json::from_str(text));
            print_report(paths.iter().map(read_file).collect::<anyhow::Result<_>>()?)
        }
    }
}

fn measure_cluster(
    cluster: &ClusterDirectory,
    host: Option<&Name>,
    start_time: Option<u32>,
    run: &RunArguments,
    join_task: impl FnOnce(JoinHandle<anyhow::Result<Measurement>>) -> anyhow::Result<Measurement>,
) -> anyhow::Result<Measurement> {
    let specification = cluster.get_specification();
    let timing = specification.settings.timing;
    let now_millis = get_unix_millis();
    let start_millis =
        start_time.map_or(now_millis + START_DELAY_MILLIS, |seconds| u64::from(seconds) * 1000);
    ensure!(
        start_millis > now_millis,
        "--start-time has passed; the time is {}",
        now_millis / 1000
    );
    let first_epoch = timing.get_epoch_at(start_millis) + 1;
    let traffic = run.traffic.create_traffic(
        specification.members.len(),
        &specification.settings,
        first_epoch.0,
    )?;
    let duration_seconds = (timing.get_close_millis(first_epoch + run.epochs) - now_millis) / 1000;
    tracing::info!(
        "timing {} epochs from epoch {first_epoch}, which takes {duration_seconds} s",
        run.epochs
    );
    let (processes, running) = (cluster.list_processes(host)?, ProcessList::read_file(cluster)?);
    let (epoch_count, retention) =
        (run.epochs, specification.retention.unwrap_or_default().get_duration());
    let measure = move || measure_host(&processes, &running, &traffic, epoch_count, retention);
    let epochs = first_epoch.0..first_epoch.0 + epoch_count;
    run.faults
        .inject_during(cluster, epochs, run.traffic.seed, || join_task(thread::spawn(measure)))
}

fn print_report(measurements: Vec<Measurement>) -> anyhow::Result<()> {
    let report = Report::merge_measurements(measurements)?;
    let failures = report.list_failures();
    for failure in &failures {
        eprintln!("{failure}");
    }
    print!("{report}");
    ensure!(
        failures.is_empty(),
        "the run has {} failures, listed above its figures",
        failures.len()
    );
    Ok(())
}
