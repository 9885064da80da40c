//! Measures one epoch from reports to encoded findings, on one core.
//!
//! Usage: `cargo run --release -p sodalis-mpc --example descent -- SCENARIO MEMBERS SEED [LAYOUT [MIN_REPORTERS]]`,
//! where `SCENARIO` is `empty`, `typical`, `uneven` or `outbreak`, `MEMBERS` is a list such as
//! `40,120,400,1000`, and `LAYOUT` is `large`, or `LayoutParameters` in JSON.

mod metering;
mod traffic;

use std::error::Error;
use std::time::{Duration, Instant};

use metering::ShardCost;
use sodalis_mpc::{EvaluationParameters, merge_plaintext};
use sodalis_sketch::{
    Findings, Layout, LayoutParameters, Level, Parallelism, Sharing, build_sketch, split_sketch,
};
use traffic::Traffic;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn measure_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (run(), start.elapsed())
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [scenario, member_counts, seed, options @ ..] = arguments.as_slice() else {
        return Err("expected the arguments SCENARIO MEMBERS SEED [LAYOUT [MIN_REPORTERS]]".into());
    };
    let layout_parameters = match options.first().map_or("{}", String::as_str) {
        json if json.starts_with('{') => serde_json::from_str(json)?,
        preset => LayoutParameters::default().apply_preset(preset.parse()?),
    };
    let min_reporters = options.get(1).map_or(Ok(3), |text| text.parse())?;
    layout_parameters.validate_fields()?;
    for member_count in member_counts.split(',') {
        let typical = Traffic::create_typical(member_count.parse()?);
        let traffic = match scenario.as_str() {
            "empty" => Traffic { shared_source_count: 0, private_source_count: 0, ..typical },
            "typical" => typical,
            // Like the flow generator's typical traffic: the largest member has 25,000 /24s, and
            // most have a few hundred. Each further member adds to the released sources.
            "uneven" => Traffic {
                get_member_size: |index, _| (index + 1.0).powf(-0.8),
                reach: 2_100.0,
                private_source_count: 15_000,
                ..typical
            },
            "outbreak" => Traffic { outbreak_source_count: 1_000_000, ..typical },
            _ => return Err(format!("unknown scenario {scenario:?}").into()),
        };
        measure_epoch(&traffic, &layout_parameters, min_reporters, seed.parse()?)?;
    }
    Ok(())
}

/// Prints one party's cost for the shards of `costs`.
fn print_costs(name: &str, costs: &[ShardCost]) {
    let [before, after] = [0, 1].map(|phase| {
        let usages = costs.iter().map(|cost| cost.usage[phase]);
        format!(
            "{:5.1} MB, {:4} messages, CPU {:4} ms",
            usages.clone().map(|usage| usage.byte_count).sum::<usize>() as f64 / 3e6,
            usages.clone().map(|usage| usage.message_count).sum::<usize>() / 3,
            usages.map(|usage| usage.cpu_time).sum::<Duration>().as_millis() / 3,
        )
    });
    let mut times: Vec<Duration> = costs.iter().map(|cost| cost.modelled_time).collect();
    times.sort();
    println!(
        "{name:8} before the manifest: {before}; after it: {after}, {} rounds, \
         modelled time {} ms (median shard {} ms)",
        costs.iter().map(|cost| cost.round_count).fold(0, usize::max),
        times[times.len() - 1].as_millis(),
        times[times.len() / 2].as_millis(),
    );
}

fn measure_epoch(
    traffic: &Traffic,
    layout_parameters: &LayoutParameters,
    min_reporters: usize,
    seed: u64,
) -> Result<(), Box<dyn Error>> {
    let member_count = traffic.member_count;
    let node_count = if member_count <= 400 { 8 } else { 16 };
    println!("{member_count} members, {node_count} nodes a group");
    let layout = Layout::new(&layout_parameters.adapt_to_members(member_count), &[7; 32], seed);
    let parameters = EvaluationParameters {
        min_reporters,
        member_count,
        context: [9; 32],
        has_idle_time: true,
        parallelism: Parallelism::SEQUENTIAL,
    };

    let (mut sketches, mut timings) = (Vec::new(), Vec::new());
    for report in traffic.draw_reports(seed) {
        let ((sketch, _), build_time) = measure_time(|| build_sketch(&layout, &report));
        timings.push((build_time, report.count_votes(Level::V4Slash24)));
        sketches.push(sketch);
    }
    let expected = merge_plaintext(&layout, &sketches, min_reporters);
    let split = |(member, sketch)| split_sketch(&sketch, Sharing::new(3, member % 3), &[0; 32]);
    let (shares, split_time) =
        measure_time(|| Vec::from_iter(sketches.into_iter().enumerate().map(split)));
    timings.sort();
    let (build_time, vote_count) = timings[timings.len() / 2];
    let upload_size: usize =
        shares[0].iter().flat_map(|shard| &shard.blobs).map(|blob| 2 * blob.len()).sum();
    println!(
        "median member: {vote_count} /24 votes, build {build_time:.1?}, split {:.1?}, \
         upload {upload_size} B; fastest build {:.1?}",
        split_time / member_count as u32,
        timings[0].0
    );

    let ipv6_shard_count = layout_parameters.ipv6_shard_count;
    let ipv4_shard_count = layout.get_shard_count() - ipv6_shard_count - 1;
    let count_link_users = |shard| match shard < ipv4_shard_count {
        true => ipv4_shard_count.div_ceil(node_count),
        false => ipv6_shard_count.div_ceil(node_count),
    };
    // A running node has a warm heap, so the first evaluation is not measured.
    metering::evaluate_epoch(&layout, &parameters, &shares, count_link_users);
    let (findings, costs) =
        metering::evaluate_epoch(&layout, &parameters, &shares, count_link_users);
    let (shards, encode_time) =
        measure_time(|| Vec::from_iter(findings.iter().map(Findings::encode_bytes)));
    let (bytes, merge_time) = measure_time(|| Findings::merge_encoded(&shards));
    let bytes = bytes?;
    assert!(bytes == expected.encode_bytes(), "the merges differ");
    let (ipv4_costs, other_costs) = costs.split_at(ipv4_shard_count);
    let (ipv6_costs, activity_costs) = other_costs.split_at(ipv6_shard_count);
    for (name, costs) in
        [("IPv4", ipv4_costs), ("IPv6", ipv6_costs), ("activity", activity_costs), ("all", &costs)]
    {
        print_costs(name, costs);
    }

    let (decoded, decode_time) = measure_time(|| Findings::decode_bytes(&bytes));
    let sources = decoded?.sources;
    println!(
        "findings: {} sources, {} with hosts, {} B, encode {encode_time:.1?}, \
         merge {merge_time:.1?}, decode {decode_time:.1?}",
        sources.len(),
        sources.iter().filter(|source| !source.hosts.is_empty()).count(),
        bytes.len(),
    );
    Ok(())
}
