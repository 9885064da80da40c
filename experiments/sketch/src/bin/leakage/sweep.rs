//! Members that vote for prefixes that they never saw, to learn the others' votes.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_mpc::merge_plaintext;
use sodalis_sketch::{Layout, LayoutParameters, Sketch};
use sodalis_sketch_experiments::{PREFIX_COUNT, VoteSet, count_reporters};

const SHARD_COUNT: usize = 16;

/// The colluders are the smallest members, and vote for every /24 in turn.
pub fn report_learned_prefixes(members: &[VoteSet]) {
    println!("unreleased /24s that a full sweep shows to be reported");
    for (min_reporters, colluder_count) in [(3, 1), (3, 2), (4, 1), (4, 2), (5, 2)] {
        let reporters = count_reporters(&members[..members.len() - colluder_count]);
        let hidden = reporters.values().filter(|&&count| count < min_reporters);
        let learned = hidden.clone().filter(|&&count| count + colluder_count >= min_reporters);
        println!(
            "  min_reporters={min_reporters}, colluders={colluder_count}: {} of {}",
            learned.count(),
            hidden.count()
        );
    }
}

/// A modified gateway sets root cells directly, past the honest capacity of 7.7%.
pub fn report_density_limit() {
    println!("\nshards that pass the density check, of {}", 20 * SHARD_COUNT);
    let layout = Layout::new(&LayoutParameters::default(), &[0; 32], 0);
    for percent in [7.7, 9.0, 9.5, 10.0, 10.5, 11.0, 12.5] {
        let count_passes = |seed| {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut sketch = Sketch::new(&layout);
            for shard in 0..SHARD_COUNT {
                let root = sketch.get_shard_mut(shard);
                for cell in
                    (0..PREFIX_COUNT / SHARD_COUNT).filter(|_| rng.random_bool(percent / 100.0))
                {
                    root[cell / 8] |= 1 << (cell % 8);
                }
            }
            SHARD_COUNT - merge_plaintext(&layout, &[sketch], 3).invalid_shards.len()
        };
        let pass_count: usize = (0..20).into_par_iter().map(count_passes).sum();
        println!("  {percent}% of the cells ({:.1} epochs a sweep): {pass_count}", 100.0 / percent);
    }
}
