//! Fuzzes the wire or stored format that the environment variable `FORMAT` names.

#![no_main]

mod cluster;
mod collector;
mod documents;
mod fixtures;
mod frames;
mod gateway_store;
mod ledger;
mod messages;
mod mutation;

use std::alloc::System;
use std::fs;
use std::path::Path;
use std::sync::LazyLock;

// The source file of `frames::frame` imports these from its crate's root.
use sodalis_net::{CallError, Message, Peer, paths};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// For one input, freed or not. libFuzzer's own limit does not see memory that is never written.
const MAX_ALLOCATED_BYTES: usize = 1 << 30;

/// The name, the function that returns the seed inputs, and the function that runs one input.
type Format = (&'static str, fn() -> Vec<Vec<u8>>, fn(&[u8]));

const FORMATS: &[Format] = &[
    ("cluster", cluster::list_cluster_seeds, cluster::run_with_altered_messages),
    ("collector_stream", collector::list_stream_seeds, collector::assemble_frames),
    ("configuration", ledger::list_configuration_seeds, ledger::check_configuration),
    ("consortium_file", documents::list_consortium_seeds, documents::read_consortium),
    ("checkpoint", ledger::list_checkpoint_seeds, ledger::verify_checkpoint),
    ("counts", collector::list_count_seeds, collector::detect_from_counts),
    ("data_directory", cluster::list_directory_seeds, cluster::start_on_altered_files),
    ("database_values", gateway_store::list_value_seeds, gateway_store::read_with_value),
    ("entry", ledger::list_entry_seeds, ledger::verify_entry),
    ("flow_templates", collector::list_template_seeds, collector::restore_templates),
    ("frames", frames::list_seeds, frames::read_frames),
    ("messages", messages::list_seeds, messages::decode_by_kind),
    ("prefix_list", documents::list_prefix_seeds, documents::read_prefix_list),
    ("result_body", ledger::list_body_seeds, ledger::decode_body),
    ("saved_result", documents::list_result_seeds, documents::verify_result),
    ("scan_window", collector::list_window_seeds, collector::restore_window),
    ("snapshot", gateway_store::list_snapshot_seeds, gateway_store::read_snapshot),
    ("webhook", documents::list_webhook_seeds, documents::check_webhook),
];

static FORMAT: LazyLock<Format> = LazyLock::new(|| {
    let name = std::env::var("FORMAT").unwrap_or_default();
    let names = Vec::from_iter(FORMATS.iter().map(|format| format.0));
    let format = FORMATS.iter().find(|format| format.0 == name);
    *format.unwrap_or_else(|| panic!("FORMAT is {name:?}, expected one of {names:?}"))
});

/// libFuzzer reads the corpus after this call.
fn write_seeds() {
    let (name, list_seeds, _) = *FORMAT;
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name);
    if !directory.join("seed-0").exists() {
        fs::create_dir_all(&directory).unwrap();
        for (index, seed) in list_seeds().into_iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed).unwrap();
        }
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    let ((name, _, run_input), region) = (*FORMAT, Region::new(ALLOCATOR));
    run_input(input);
    let byte_count = region.change().bytes_allocated;
    assert!(
        byte_count <= MAX_ALLOCATED_BYTES || name == "cluster",
        "an input of {} bytes allocated {byte_count} bytes",
        input.len()
    );
});
