//! Measures the time from a report to its split shards, as a gateway builds them.
//!
//! `MIMALLOC_PURGE_DELAY=-1 cargo run --release -p sodalis-sketch --example build_time SOURCES THREADS`

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Instant;

use sodalis_sketch::{
    Attributes, Layout, LayoutParameters, Parallelism, Report, SecretLimits, Sharing,
    SketchBuilder, split_shard,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EPOCH_COUNT: u64 = 15;

/// Returns one host in each of `source_count` random /24s, with 9 to 12 records. As in a detector's
/// report, the /24s ascend, and a twentieth of the votes are repeated at the end.
fn create_report(source_count: u64) -> Report {
    let (mut report, stride) = (Report::default(), (224 << 16) / source_count);
    for index in (0..source_count).chain((0..source_count).step_by(20)) {
        let hash = blake3::hash(&index.to_le_bytes());
        let random = u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]);
        let address = (index * stride + random % stride) << 8 | random >> 56;
        let weight = 60 * (9 + (random >> 48) % 4);
        report.add_host(
            Ipv4Addr::from_bits(address as u32).into(),
            weight,
            Attributes::from_bits(random.into()),
        );
    }
    report
}

fn hash_shards(layout: &Layout, builder: &SketchBuilder) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    for index in 0..layout.get_shard_count() {
        hasher.update(&builder.build_shard_with_seed(index, [4; 16]).append_witness(&[5; 32]));
    }
    hasher.finalize()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let get_argument = |index| std::env::args().nth(index).ok_or("SOURCES THREADS");
    let report = create_report(get_argument(1)?.parse()?);
    let parallelism = Parallelism::new(get_argument(2)?.parse()?);
    let (mut first_times, mut last_times) = (Vec::new(), Vec::new());
    for epoch in 0..EPOCH_COUNT {
        let layout = Layout::new(&LayoutParameters::default(), &[1; 32], epoch);
        let secrets = SecretLimits::new(&layout, &[2; 32], Arc::default());
        let start = Instant::now();
        let builder = SketchBuilder::new(&layout, &[&report], Some(secrets), parallelism);
        let build_shard = |&shard: &usize| {
            split_shard(&builder.build_shard(shard), Sharing::new(3, 0), &[3; 32]);
            start.elapsed()
        };
        let order = layout.list_upload_order();
        let (last_shard, shards) = order.split_last().expect("a layout has shards");
        first_times.push(parallelism.map_tasks(shards.iter(), build_shard)[1]);
        last_times.push(build_shard(last_shard));
        if epoch == 0 {
            println!("digest with fixed table seeds: {}", hash_shards(&layout, &builder));
        }
    }
    for (name, mut times) in [("first IPv4 shard", first_times), ("last shard", last_times)] {
        times.sort_unstable();
        let [min, median, max] = [0, times.len() / 2, times.len() - 1].map(|index| times[index]);
        println!("{name}: median {median:.1?}, from {min:.1?} to {max:.1?}");
    }
    Ok(())
}
