//! Many real scanners, which must not be mistaken for randomly spoofed sources.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::small_spoofing::run_prepared_epoch;
use crate::traffic::*;

/// Returns the percentage of the active bots in `range` that get a vote, for each epoch. A bot is active in an epoch
/// with probability `activity`, and then sends `probe_count` probes.
fn measure_votes(
    mut member: Member,
    range: &str,
    bot_count: usize,
    (activity, probe_count): (f64, usize),
    epoch_count: usize,
) -> Vec<usize> {
    let mut rng = SeededRng::seed_from_u64(1);
    let mut bots =
        Vec::from_iter((0..bot_count).map(|_| draw_address(parse_prefix(range), &mut rng)));
    bots.sort_unstable();
    bots.dedup();
    let measure_epoch = |_| {
        let active = Vec::from_iter(bots.iter().copied().filter(|_| rng.random_bool(activity)));
        let mut sources = active.repeat(probe_count);
        sources.shuffle(&mut rng);
        let create_record = |source| {
            let mut record = create_probe(source, rng.random());
            record.sampling_interval = None;
            record
        };
        let votes =
            run_prepared_epoch(&mut member, sources.into_iter().map(create_record).collect());
        100 * votes.iter().filter(|prefix| prefix.level.is_host()).count() / active.len()
    };
    (0..epoch_count).map(measure_epoch).collect()
}

/// Asserts that 98% of the bots have a vote from the eighth epoch on.
fn check_botnet(memory_limit_mib: u32, range: &str, bot_count: usize) {
    for probe_count in [1, 2, 6] {
        let member = Member::with_memory_limit(memory_limit_mib);
        let percentages = measure_votes(member, range, bot_count, (0.9, probe_count), 20);
        assert!(
            percentages[7..].iter().all(|&percentage| percentage >= 98),
            "{range} {probe_count}: {percentages:?}"
        );
    }
}

#[test]
fn bots_that_share_a_block_are_reported() {
    for (range, bot_count) in [("45.16.0.0/16", 100), ("45.16.0.0/16", 3000), ("2a00:1::/40", 100)]
    {
        check_botnet(1024, range, bot_count);
    }
}

/// This is the next test at a 32nd of its size.
#[test]
fn bots_that_fill_the_scan_window_keep_their_votes() {
    check_botnet(create_settings().detection.memory_limit_mib / 64, "45.0.0.0/8", 31_250);
}

/// Run it with `cargo test -p sodalis-detect --test detection million -- --ignored`.
#[test]
#[ignore = "takes a minute"]
fn million_bots_keep_their_votes() {
    check_botnet(create_settings().detection.memory_limit_mib / 2, "64.0.0.0/3", 1_000_000);
}
