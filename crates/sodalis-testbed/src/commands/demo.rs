//! `sodalis demo`: a local consortium with synthetic traffic.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use sodalis_generator::{Format, Scenario, Traffic};
use sodalis_host::get_unix_millis;
use sodalis_protocol::ledger::{EpochResult, Status};
use sodalis_protocol::{Epoch, GroupId, GroupSet};
use sodalis_sketch::Source;

use crate::benchmark::check_result;
use crate::local_cluster::{
    ClusterArguments, ClusterDirectory, Process, ProcessList, ResultStream, ShutdownSignal,
    Supervisor, TrafficArguments, create_http_agent, send_feed,
};

const RECORDS_PER_SECOND: u64 = 2_000;
const EXPECTED_START_MILLIS: u64 = 2_000;
/// With four groups, this one is killed midway. It is one of the three that evaluate until then.
const KILLED_GROUP: GroupId = GroupId::A;
const PRINTED_SOURCE_COUNT: usize = 8;
/// The time that the last result may take from its epoch's close.
const RESULT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(mut_arg("members", |members| members.default_value("6")))]
#[command(mut_arg("groups", |groups| groups.default_value("4")))]
pub struct Arguments {
    /// Results to wait for. With four groups, one group is killed after half of them.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    epochs: u32,
    /// Also write each result to FILE, as a JSON line.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Keep the cluster's files in DIR, whose consortium.toml verifies the output.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Determines all traffic.
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let shutdown = ShutdownSignal::register_handlers()?;
    let create_file = |path: &PathBuf| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    };
    let output = arguments.output.as_ref().map(create_file).transpose()?;
    let mut specification = arguments.cluster.create_specification()?;
    let (member_count, timing) = (specification.members.len(), specification.settings.timing);
    // The epoch in which a gateway starts is partial, so the ledger begins after it.
    let genesis_epoch = timing.get_epoch_at(get_unix_millis() + EXPECTED_START_MILLIS) + 1;
    specification.first_epoch = genesis_epoch;
    eprintln!(
        "Starting {} aggregator groups of {} nodes, and {member_count} members.",
        specification.groups.len(),
        specification.nodes_per_group
    );
    let mut supervisor = Supervisor::start_local(arguments.dir.as_deref(), specification)?;
    supervisor.wait_until_healthy(&shutdown)?;

    let first_epoch = genesis_epoch.max(timing.get_epoch_at(get_unix_millis()) + 1);
    let traffic_arguments = TrafficArguments {
        seed: arguments.seed,
        scenario: Scenario::Light,
        records_per_second: RECORDS_PER_SECOND,
        formats: Format::ALL.to_vec(),
        stateless: false,
    };
    let traffic = Arc::new(traffic_arguments.create_traffic(
        member_count,
        &supervisor.get_cluster().get_specification().settings,
        first_epoch.0,
    )?);
    let processes = supervisor.get_cluster().list_processes(None)?;
    let gateway = processes
        .iter()
        .find(|process| process.feed.is_some())
        .context("there is no gateway")?
        .clone();
    eprintln!(
        "Sending synthetic IPFIX, NetFlow and sFlow over UDP. The first epoch closes in {} s.\nDashboard of member {}: http://{}/",
        timing.get_close_millis(first_epoch).saturating_sub(get_unix_millis()).div_ceil(1000),
        gateway.name,
        gateway.get_http_addr(),
    );
    for process in processes {
        let Some(feed) = process.feed else { continue };
        let traffic = Arc::clone(&traffic);
        thread::spawn(move || {
            if let Err(error) =
                send_feed(&traffic, feed, process.get_flow_addr(), first_epoch.0..u64::MAX)
            {
                tracing::error!("{error:#}");
            }
        });
    }
    let cluster = ClusterDirectory::open_path(supervisor.get_cluster().get_path())?;
    let has_spare = cluster.get_specification().groups == GroupSet::FOUR;
    let first_outage_epoch = first_epoch + u64::from(arguments.epochs / 2);
    let after_result = move |epoch| match has_spare && epoch + 1 == first_outage_epoch {
        true => kill_group(&cluster),
        false => Ok(()),
    };
    let task = thread::spawn(move || {
        print_results(&gateway, &traffic, genesis_epoch, arguments.epochs, output, after_result)
    });
    supervisor.join_task(task, &shutdown)
}

fn kill_group(cluster: &ClusterDirectory) -> anyhow::Result<()> {
    let nodes = ProcessList::read_group(cluster, KILLED_GROUP)?;
    nodes.iter().try_for_each(|node| node.kill_until(cluster, u64::MAX))?;
    eprintln!(
        "\nKilled every node of group {KILLED_GROUP}. Groups {} continue without it.",
        GroupSet::FOUR.without(KILLED_GROUP)
    );
    Ok(())
}

fn print_results(
    gateway: &Process,
    traffic: &Traffic,
    genesis_epoch: Epoch,
    epoch_count: u32,
    mut output: Option<File>,
    after_result: impl Fn(Epoch) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let parameters = traffic.get_parameters();
    let epoch_length = Duration::from_secs(parameters.epoch_seconds.into());
    let agent = create_http_agent(epoch_length * epoch_count + epoch_length + RESULT_TIMEOUT);
    let mut stream = ResultStream::open_connection(
        &agent,
        gateway.get_http_addr(),
        "/v1/stream",
        genesis_epoch.0,
    )?;
    for epoch in genesis_epoch.0..parameters.first_epoch + u64::from(epoch_count) {
        let json = stream.read_result()?;
        let result: EpochResult = serde_json::from_str(&json)?;
        let latency = jiff::Timestamp::now().duration_since(result.start + epoch_length);
        if let Some(output) = &mut output {
            output.write_all(format!("{json}\n").as_bytes()).context("cannot write --output")?;
        }
        // After a slow start, the output needs the epochs without traffic to be a whole ledger.
        if epoch < parameters.first_epoch {
            continue;
        }
        let verdict = check_result(traffic, &json)?;
        ensure!(
            verdict.difference_count == 0,
            "epoch {} differs from the ground truth: {}",
            result.epoch,
            verdict.differences.join("; ")
        );
        write_result(&mut io::stdout().lock(), result, latency.as_secs_f64())?;
        after_result(Epoch(epoch))?;
    }
    Ok(())
}

fn write_result(
    output: &mut impl Write,
    mut result: EpochResult,
    latency_seconds: f64,
) -> io::Result<()> {
    let EpochResult { epoch, start, status, .. } = result;
    let contributor_count = result.contributors.len();
    writeln!(
        output,
        "\nEpoch {epoch} ({start}): {status} {latency_seconds:.2} s after its close, {contributor_count} contributors"
    )?;
    if status != Status::Published {
        return Ok(());
    }
    writeln!(
        output,
        "{} sources, each reported by at least 3 members; equal to the ground truth",
        result.sources.len()
    )?;
    writeln!(
        output,
        "  {:<22} {:>7} {:>9}  {:<16} hosts",
        "source", "members", "packets", "activity"
    )?;
    // Sorting by the rank within each kind and family shows a variety of sources.
    result.sources.sort_by_key(|source| Reverse((source.min_members, source.min_packets)));
    let mut counts = std::collections::BTreeMap::new();
    result.sources.sort_by_cached_key(|source| {
        let count = counts.entry((source.kinds.to_bits(), source.prefix.prefix_len())).or_insert(0);
        *count += 1;
        *count
    });
    for source in result.sources.iter().take(PRINTED_SOURCE_COUNT) {
        let hosts: Vec<String> = source.hosts.iter().map(ToString::to_string).collect();
        writeln!(
            output,
            "  {:<22} {:>6}+ {:>8}+  {:<16} {}",
            source.prefix.to_string(),
            source.min_members,
            source.min_packets,
            describe_activity(source),
            hosts.join(" "),
        )?;
    }
    match result.sources.len().saturating_sub(PRINTED_SOURCE_COUNT) {
        0 => Ok(()),
        omitted_count => writeln!(output, "  and {omitted_count} more"),
    }
}

fn describe_activity(source: &Source) -> String {
    let words = (source.services.iter_flags().map(|service| service.to_string()))
        .chain(source.vectors.iter_flags().map(|vector| vector.to_string()))
        .chain(source.kinds.iter_flags().map(|kind| kind.to_string()));
    words.collect::<Vec<_>>().join(" ")
}
