//! Many real scanners, which must not be mistaken for randomly spoofed sources.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::small_spoofing::run_prepared_epoch;
use crate::traffic::*;

/// Returns the percentage of the active bots in `range` that get a vote, for each epoch. A bot is active in an epoch
/// with probability `activity`, and then sends `probe_count` probes.
fn measure_votes(
    range: &str,
    bot_count: usize,
    (activity, probe_count): (f64, usize),
    epoch_count: usize,
) -> Vec<usize> {
    let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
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

#[test]
fn experiment() {
    for (range, count) in [
        ("45.16.0.0/16", 100),
        ("45.16.0.0/16", 3000),
        ("45.0.0.0/8", 25_600),
        ("2a00:1::/40", 100),
        ("64.0.0.0/3", 1_000_000),
        ("128.0.0.0/2", 1_000_000),
    ] {
        for rate in [(0.2, 1), (0.9, 1), (0.9, 2), (0.9, 6)] {
            println!(
                "{range} {count} {rate:?}: {:?}",
                measure_votes(
                    range,
                    count,
                    rate,
                    if rate.0 < 0.5 {
                        30
                    } else if rate.1 == 6 {
                        3
                    } else {
                        14
                    }
                )
            );
        }
    }
}
