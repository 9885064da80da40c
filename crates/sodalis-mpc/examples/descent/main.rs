//! Measures one epoch from reports to encoded findings, on one core.
//!
//! Usage: `cargo run --release -p sodalis-mpc --example descent -- SCENARIO MEMBERS SEED [LAYOUT]`,
//! where `SCENARIO` is `empty`, `typical` or `outbreak`, and `LAYOUT` is `LayoutParameters` in JSON.

mod metering;
mod traffic;

use std::time::{Duration, Instant};

use sodalis_mpc::{EvaluationParameters, merge_plaintext};
use sodalis_sketch::{Findings, Layout, LayoutParameters, Level, build_sketch, split_sketch};
use traffic::Traffic;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn measure_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (run(), start.elapsed())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [scenario, member_count, seed, layout_json @ ..] = arguments.as_slice() else {
        return Err("expected the arguments SCENARIO MEMBERS SEED [LAYOUT]".into());
    };
    let (typical, seed) = (Traffic::create_typical(member_count.parse()?), seed.parse()?);
    let traffic = match scenario.as_str() {
        "empty" => Traffic { shared_source_count: 0, private_source_count: 0, ..typical },
        "typical" => typical,
        "outbreak" => Traffic { outbreak_source_count: 1_000_000, ..typical },
        _ => return Err(format!("unknown scenario {scenario:?}").into()),
    };
    let layout_parameters: LayoutParameters =
        serde_json::from_str(layout_json.first().map_or("{}", String::as_str))?;
    layout_parameters.validate_fields()?;
    let layout = Layout::new(&layout_parameters, &[7; 32], seed);
    let parameters = EvaluationParameters {
        min_reporters: 3,
        member_count: traffic.member_count,
        context: [9; 32],
    };

    let (mut sketches, mut shares, mut timings) = (Vec::new(), Vec::new(), Vec::new());
    for (member, report) in traffic.draw_reports(seed).enumerate() {
        let ((sketch, _), build_time) = measure_time(|| build_sketch(&layout, &report));
        let (share, split_time) = measure_time(|| split_sketch(&sketch, member % 3, &[0; 32]));
        timings.push((build_time, split_time, report.count_votes(Level::V4Slash24)));
        sketches.push(sketch);
        shares.push(share);
    }
    timings.sort();
    let (build_time, split_time, vote_count) = timings[timings.len() / 2];
    let upload_size: usize =
        shares[0].iter().flat_map(|shard| &shard.blobs).map(|blob| 2 * blob.len()).sum();
    println!(
        "median member: {vote_count} /24 votes, build {build_time:.1?}, split {split_time:.1?}, \
         upload {upload_size} B; fastest build {:.1?}",
        timings[0].0
    );

    // A running node has a warm heap, so the first evaluation is not measured.
    metering::evaluate_epoch(&layout, &parameters, &shares);
    let (findings, costs) = metering::evaluate_epoch(&layout, &parameters, &shares);
    let (findings, merge_time) = measure_time(|| Findings::merge_shards(findings));
    assert!(findings == merge_plaintext(&layout, &sketches, 3), "the merges differ");
    let (ipv4_costs, other_costs) = costs.split_at(layout_parameters.ipv4_shard_count);
    let (ipv6_costs, activity_costs) = other_costs.split_at(layout_parameters.ipv6_shard_count);
    for (name, costs) in [("IPv4", ipv4_costs), ("IPv6", ipv6_costs), ("activity", activity_costs)]
    {
        let mut times: Vec<Duration> = costs.iter().map(|cost| cost.modelled_time).collect();
        times.sort();
        println!(
            "{name} per party: {} rounds after the manifest, {:.1} MB, {} messages, CPU {} ms, \
             median modelled time after the manifest {} ms",
            costs.iter().map(|cost| cost.round_count).fold(0, usize::max),
            costs.iter().map(|cost| cost.byte_count).sum::<usize>() as f64 / 1e6,
            costs.iter().map(|cost| cost.message_count).sum::<usize>(),
            costs.iter().map(|cost| cost.cpu_time).sum::<Duration>().as_millis(),
            times[times.len() / 2].as_millis(),
        );
    }

    let (bytes, encode_time) = measure_time(|| findings.encode_bytes());
    let (decoded, decode_time) = measure_time(|| Findings::decode_bytes(&bytes));
    let sources = decoded?.sources;
    println!(
        "findings: {} sources, {} with hosts, {} B, merge {merge_time:.1?}, \
         encode {encode_time:.1?}, decode {decode_time:.1?}",
        sources.len(),
        sources.iter().filter(|source| !source.hosts.is_empty()).count(),
        bytes.len(),
    );
    Ok(())
}
