//! `sodalis replay`: runs recorded flows through a local cluster.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{env, thread};

use anyhow::{Context, ensure};
use sodalis_protocol::config::Timing;
use sodalis_protocol::{DetectionSettings, GroupSet, Name};
use sodalis_testbed::local_cluster::{
    ClusterDirectory, ClusterSpecification, Settings, ShutdownSignal, Supervisor, parse_group_count,
};

use crate::recording::{
    MemberDirectory, Recording, TimeOptions, format_epoch_start, list_entries,
    read_detection_settings,
};
use crate::replay::{Replay, StatusCounts};

const NODES_PER_GROUP: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// Holds members/<name>/ with member.toml and flow files, and optionally detection.toml.
    dir: PathBuf,
    /// Write each epoch's result to FILE, as a JSON line.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Keep the cluster's files in DIR, whose consortium.toml verifies the output. Without it, that
    /// file is saved beside the output.
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,
    /// Aggregator groups, 3 or 4. The findings are the same.
    #[arg(long, value_name = "N", default_value = "3", value_parser = parse_group_count)]
    groups: GroupSet,
    #[command(flatten)]
    range: TimeOptions,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { dir, output: output_path, state_dir, groups, range } = arguments;
    let detection_path = Some(dir.join("detection.toml")).filter(|path| path.exists());
    let detection = read_detection_settings(detection_path.as_deref())?;
    let (names, members) = open_members(&dir.join("members"), &detection)?;
    let detectors = members.iter().map(|member| member.create_detector(&detection));
    let detectors = detectors.collect::<anyhow::Result<_>>()?;
    check_output_paths(&output_path, state_dir.as_deref())?;

    let spill_directory = state_dir.clone().unwrap_or_else(env::temp_dir);
    let recording = Recording::read_files(&members, range, &spill_directory)?;
    let file_warnings = recording.files.iter().flatten().flat_map(|file| file.list_warnings());
    for warning in file_warnings.chain(recording.list_time_warnings()) {
        eprintln!("warning: {warning}");
    }
    let first_epoch = *recording.epochs.start();
    eprintln!(
        "Starting a cluster for {} records of {} members, in {} epochs from {}",
        recording.count_records(),
        names.len(),
        recording.count_epochs(),
        format_epoch_start(first_epoch),
    );

    let shutdown = ShutdownSignal::register_handlers()?;
    let specification = ClusterSpecification {
        members: names,
        groups,
        nodes_per_group: NODES_PER_GROUP,
        voters_per_group: NODES_PER_GROUP,
        collectors_per_member: 0,
        base_port: None,
        retention: None,
        first_epoch,
        settings: Settings { timing: Timing::create_logical(), detection, ..Settings::default() },
    };
    let mut supervisor = Supervisor::start_local(state_dir.as_deref(), specification)?;
    supervisor.wait_until_healthy(&shutdown)?;
    let output = File::create(&output_path)
        .with_context(|| format!("cannot create {}", output_path.display()))?;
    let mut consortium_path = supervisor.get_cluster().get_consortium_path();
    if state_dir.is_none() && fs::symlink_metadata(&output_path)?.is_file() {
        let copy_path = output_path.with_extension("consortium.toml");
        fs::copy(consortium_path, &copy_path)
            .with_context(|| format!("cannot write {}", copy_path.display()))?;
        consortium_path = copy_path;
    }

    let runtime = tokio::runtime::Runtime::new()?;
    let replay = runtime.block_on(Replay::open_for_cluster(supervisor.get_cluster()))?;
    let task = thread::spawn(move || {
        runtime.block_on(replay.play_recording(recording, detectors, output))
    });
    let StatusCounts { published, withheld, failed } = supervisor.join_task(task, &shutdown)?;
    let output_path = output_path.display();
    ensure!(failed == 0, "{failed} epochs failed; their results in {output_path} give the reason");
    drop(supervisor);
    eprintln!("Wrote {published} published and {withheld} withheld epochs to {output_path}");
    if consortium_path.exists() {
        let consortium_path = consortium_path.display();
        eprintln!("Check them with: sodalis verify {output_path} --consortium {consortium_path}");
    }
    Ok(())
}

fn open_members(
    directory: &Path,
    detection: &DetectionSettings,
) -> anyhow::Result<(Vec<Name>, Vec<MemberDirectory>)> {
    let (paths, others): (Vec<_>, _) =
        list_entries(directory)?.into_iter().partition(|path| path.is_dir());
    for other in others {
        eprintln!("warning: {}: skipped, expected a member's directory", other.display());
    }
    ensure!(!paths.is_empty(), "{} holds no member's directory", directory.display());
    let open_member = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy().parse::<Name>();
        let name = name.with_context(|| format!("{} does not name a member", path.display()))?;
        Ok((name, MemberDirectory::open_path(path, detection)?))
    };
    paths.iter().map(open_member).collect()
}

/// Fails before the flow files are read, and without truncating the output of an earlier run.
fn check_output_paths(output: &Path, state_directory: Option<&Path>) -> anyhow::Result<()> {
    if let Some(directory) = state_directory {
        ensure!(
            !ClusterDirectory::is_cluster(directory),
            "--state-dir {} already holds a cluster; remove it or name another directory",
            directory.display()
        );
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create --state-dir {}", directory.display()))?;
    }
    let has_parent = std::path::absolute(output)?.parent().is_some_and(Path::is_dir);
    ensure!(
        has_parent && !output.is_dir(),
        "--output {} is not a file in an existing directory",
        output.display()
    );
    Ok(())
}
