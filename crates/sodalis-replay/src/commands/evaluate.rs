//! `sodalis evaluate`: shows what one member would report, without a cluster.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::env;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::mem::discriminant;
use std::path::PathBuf;

use anyhow::Context;
use ipnet::IpNet;
use sodalis_detect::{EpochReport, MIN_USED_SPACE_TARGETS, MemberSettings, Warning};
use sodalis_flow::ExporterCounters;
use sodalis_protocol::config::Timing;
use sodalis_protocol::{DetectionSettings, Epoch};
use sodalis_sketch::{Attributes, Level, Prefix, Report, Vector};

use crate::recording::{
    MemberDirectory, Progress, RecordedFile, Recording, TimeOptions, format_epoch_start,
    read_detection_settings,
};

const PRINTED_ROW_COUNT: usize = 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// Holds member.toml and the member's flow files.
    dir: PathBuf,
    /// The consortium's detection settings [default: the built-in ones].
    #[arg(long, value_name = "FILE")]
    detection: Option<PathBuf>,
    /// Write each epoch's reported prefixes and evidence to FILE, as a JSON line.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    range: TimeOptions,
}

/// Totals over all epochs.
#[derive(Default)]
struct Summary {
    probe_count: u64,
    /// The epochs in which each source was reported, and the union of its attribute votes.
    sources: HashMap<Prefix, (u64, Attributes)>,
    /// The epochs and the peak rate of each flood.
    floods: BTreeMap<(IpNet, Vector), (u64, u64)>,
    noisy_epoch_count: u64,
    /// The first warning of each kind.
    warnings: Vec<(Epoch, Warning)>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let detection = read_detection_settings(arguments.detection.as_deref())?;
    let members = [MemberDirectory::open_path(&arguments.dir, &detection)?];
    let mut detector = members[0].create_detector(&detection)?;
    let recording = Recording::read_files(&members, arguments.range, &env::temp_dir())?;
    let create_file = |path: &PathBuf| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    };
    let mut output = arguments.output.as_ref().map(create_file).transpose()?.map(BufWriter::new);

    let (mut summary, epochs) = (Summary::default(), recording.list_active_epochs());
    let progress = Progress::start_phase("Applying the detection rules", epochs.len() as u64);
    for epoch in epochs {
        if let Some(report) = recording.detect_epoch(0, epoch, &mut detector)? {
            summary.add_epoch(epoch, &report);
            if let Some(output) = &mut output {
                write_epoch(output, epoch, &report).context("cannot write --output")?;
            }
        }
        progress.add_completed(1);
    }
    drop(progress);

    let stdout = &mut io::stdout().lock();
    writeln!(
        stdout,
        "{} records, of which {} are probes, in {} epochs from {}",
        recording.count_records(),
        summary.probe_count,
        recording.count_epochs(),
        format_epoch_start(*recording.epochs.start()),
    )?;
    summary.write_sources(stdout)?;
    summary.write_floods(stdout)?;
    write_sensitivity(stdout, &members[0].settings, &detection, &recording.files[0])?;
    write_classes(stdout, &members[0].settings, &detection, &recording.files[0])?;
    Ok(summary.write_faults(stdout, &recording.files[0])?)
}

/// Returns the votes of `report` at the selected levels, with the union of their attributes.
fn collect_votes(report: &Report, is_selected: fn(Level) -> bool) -> BTreeMap<Prefix, Attributes> {
    let mut votes = BTreeMap::<_, Attributes>::new();
    for level in Level::ALL.into_iter().filter(|&level| is_selected(level)) {
        for vote in report.get_votes(level) {
            *votes.entry(Prefix { level, index: vote.index }).or_default() |= vote.attributes;
        }
    }
    votes
}

fn write_epoch(output: &mut impl Write, epoch: Epoch, report: &EpochReport) -> io::Result<()> {
    let list_prefixes = |is_selected| -> Vec<_> {
        collect_votes(&report.report, is_selected).into_keys().map(Prefix::to_network).collect()
    };
    let line = serde_json::json!({
        "epoch": epoch,
        "start": format_epoch_start(epoch),
        "sources": list_prefixes(Level::is_source),
        "hosts": list_prefixes(Level::is_host),
        "evidence": report.evidence,
    });
    writeln!(output, "{line}")?;
    output.flush()
}

impl Summary {
    fn add_epoch(&mut self, epoch: Epoch, EpochReport { report, evidence, .. }: &EpochReport) {
        self.probe_count += evidence.probe_count;
        self.noisy_epoch_count += u64::from(!evidence.noise_floors.is_empty());
        for (prefix, attributes) in collect_votes(report, Level::is_source) {
            let (epoch_count, union) = self.sources.entry(prefix).or_default();
            *epoch_count += 1;
            *union |= attributes;
        }
        for flood in &evidence.flooded_destinations {
            let (epoch_count, rate) = self.floods.entry((flood.prefix, flood.vector)).or_default();
            *epoch_count += 1;
            *rate = flood.packets_per_second.max(*rate);
        }
        for warning in &evidence.warnings {
            if self.warnings.iter().all(|(_, known)| discriminant(known) != discriminant(warning)) {
                self.warnings.push((epoch, *warning));
            }
        }
    }

    fn write_sources(&self, output: &mut impl Write) -> io::Result<()> {
        let mut sources: Vec<_> = self.sources.iter().collect();
        sources.sort_unstable_by_key(|&(prefix, (epoch_count, _))| (Reverse(epoch_count), prefix));
        writeln!(output, "\nSources that this member would report: {}", sources.len())?;
        write_rows(output, &sources, |&(prefix, &(epoch_count, attributes))| {
            let words = (attributes.get_kinds().iter_flags().map(|kind| kind.to_string()))
                .chain(attributes.get_services().iter_flags().map(|service| service.to_string()))
                .chain(attributes.get_vectors().iter_flags().map(|vector| vector.to_string()));
            let (prefix, words) =
                (prefix.to_network().to_string(), Vec::from_iter(words).join(" "));
            format!("{prefix:<22} in {epoch_count:>5} epochs  {words}")
        })?;
        match self.noisy_epoch_count {
            0 => Ok(()),
            count => writeln!(output, "  Spoofed traffic raised a threshold in {count} epochs."),
        }
    }

    fn write_floods(&self, output: &mut impl Write) -> io::Result<()> {
        let mut floods: Vec<_> = self.floods.iter().collect();
        floods.sort_by_key(|(_, (_, rate))| Reverse(*rate));
        writeln!(output, "\nFloods, whose destinations stay with this member: {}", floods.len())?;
        write_rows(output, &floods, |((prefix, vector), (epoch_count, rate))| {
            let prefix = prefix.to_string();
            format!("{prefix:<22} in {epoch_count:>5} epochs  {vector}, at most {rate} packets/s")
        })
    }

    fn write_faults(&self, output: &mut impl Write, files: &[RecordedFile]) -> io::Result<()> {
        let warnings = self.warnings.iter().map(|(epoch, warning)| {
            format!("epoch {epoch} ({}): {warning}", format_epoch_start(*epoch))
        });
        let faults: Vec<_> =
            files.iter().flat_map(RecordedFile::list_warnings).chain(warnings).collect();
        writeln!(output, "\nFaults of exporters and settings: {}", faults.len())?;
        faults.iter().try_for_each(|fault| writeln!(output, "  {fault}"))
    }
}

fn write_rows<T>(
    output: &mut impl Write,
    rows: &[T],
    format_row: impl Fn(&T) -> String,
) -> io::Result<()> {
    for row in rows.iter().take(PRINTED_ROW_COUNT) {
        writeln!(output, "  {}", format_row(row))?;
    }
    match rows.len().saturating_sub(PRINTED_ROW_COUNT) {
        0 => Ok(()),
        omitted_count => writeln!(output, "  and {omitted_count} more"),
    }
}

/// Writes, for each sampling interval of the exporters, the rate at which a scanner of all IPv4
/// addresses is expected to reach the threshold within the window.
fn write_sensitivity(
    output: &mut impl Write,
    member: &MemberSettings,
    detection: &DetectionSettings,
    files: &[RecordedFile],
) -> io::Result<()> {
    let prefixes = IpNet::aggregate(&member.unused_space);
    let ipv4_prefixes = prefixes.iter().filter(|prefix| prefix.addr().is_ipv4());
    let address_count: u64 = ipv4_prefixes.map(|prefix| 1 << (32 - prefix.prefix_len())).sum();
    writeln!(
        output,
        "\nSlowest visible scanner of all IPv4, with {address_count} unused addresses:"
    )?;
    if address_count == 0 {
        return writeln!(output, "  none, because unused_space has no IPv4 prefix");
    }
    let min_probes = member
        .detection
        .scan_min_probes
        .unwrap_or(detection.scan_min_probes)
        .max(detection.scan_min_destinations);
    let window_seconds =
        u64::from(detection.scan_window_seconds).next_multiple_of(Timing::default().epoch_seconds);
    let exporters = files.iter().flat_map(|file| &file.exporters);
    let intervals: BTreeSet<u32> =
        exporters.map(|exporter| exporter.sampling_interval.map_or(1, u32::from)).collect();
    intervals.into_iter().try_for_each(|interval| {
        let visible_fraction = address_count as f64 / 2f64.powi(32) / f64::from(interval);
        let rate = (f64::from(min_probes) / visible_fraction / window_seconds as f64).ceil();
        writeln!(output, "  {rate} packets/s at a sampling interval of {interval}")
    })
}

/// Writes which classes of attacks the feed can show at its highest sampling interval, and what
/// would improve that.
fn write_classes(
    output: &mut impl Write,
    member: &MemberSettings,
    detection: &DetectionSettings,
    files: &[RecordedFile],
) -> io::Result<()> {
    let exporters = Vec::from_iter(files.iter().flat_map(|file| &file.exporters));
    let intervals = exporters.iter().filter_map(|exporter| exporter.sampling_interval);
    let interval = intervals.max().map_or(1, |interval| u64::from(interval.get()));
    // An obstacle is one that every exporter has.
    let find_obstacle = |count_records: fn(&ExporterCounters) -> u64, remedy| {
        exporters.iter().all(|exporter| count_records(&exporter.counters) > 0).then_some(remedy)
    };
    let no_flags = find_obstacle(
        |counters| counters.tcp_records_without_flags.saturating_sub(counters.tcp_records / 2),
        "export TCP flags",
    );
    let no_bytes =
        find_obstacle(|counters| counters.udp_records_without_bytes, "export byte counts");
    let no_unused_space = member.unused_space.is_empty().then_some("set unused_space");
    let no_used_space = (!detection.scan_used_space).then_some("turn scan_used_space on");
    let no_baselines =
        (detection.flood_baseline_seconds == 0).then_some("set flood_baseline_seconds");

    let policy = &member.detection;
    let min_probes = policy
        .scan_min_probes
        .unwrap_or(detection.scan_min_probes)
        .max(detection.scan_min_destinations);
    let format_scan = |count: u32| {
        format!("{} packets in {} s", u64::from(count) * interval, detection.scan_window_seconds)
    };
    let (unused, used) =
        (format_scan(min_probes), format_scan(min_probes.max(MIN_USED_SPACE_TARGETS)));
    let min_samples =
        policy.flood_min_sampled_packets.unwrap_or(detection.flood_min_sampled_packets);
    let seconds = Timing::default().epoch_seconds.max(detection.flood_window_seconds.into());
    let format_flood = |samples: u32, min_rate: u64| {
        format!("{} packets/s", (u64::from(samples) * interval).div_ceil(seconds).max(min_rate))
    };
    let min_rate = detection.flood_min_source_packets_per_second;
    let (flood, stream) =
        (format_flood(min_samples, min_rate), format_flood(min_samples, 30 * min_rate));
    let reflection = match detection.flood_window_seconds.min(detection.flood_baseline_seconds) {
        0 => flood.clone(),
        _ => format_flood(min_samples.div_ceil(5).max(2).min(min_samples), min_rate / 50),
    };
    let classes = [
        ("Scans of unused space", &unused, vec![no_unused_space]),
        ("Scans of used space", &used, vec![no_used_space, no_flags]),
        ("Brute force", &used, vec![no_used_space, no_flags, no_bytes]),
        ("SYN floods", &flood, vec![no_flags]),
        ("ACK, RST and SYN-ACK floods", &flood, vec![no_baselines, no_flags, no_bytes]),
        ("Amplification", &reflection, vec![no_bytes]),
        ("ICMP and random UDP floods", &flood, vec![]),
        ("GRE and one-port UDP floods", &stream, vec![no_baselines]),
        ("Carpet bombing", &flood, vec![no_baselines]),
    ];
    writeln!(
        output,
        "\nClasses that this feed can see, and what a source must send to this member:"
    )?;
    for (name, minimum, obstacles) in classes {
        match Vec::from_iter(obstacles.into_iter().flatten()).join(" and ").as_str() {
            "" => writeln!(output, "  {name:<28} yes, from {minimum}")?,
            remedies => writeln!(output, "  {name:<28} no: {remedies}")?,
        }
    }
    if interval > 1 {
        writeln!(
            output,
            "  A sampling interval below {interval} would lower these in proportion."
        )?;
    }
    Ok(())
}
