//! Prints the recall of each class of attackers, and the listed part of each innocent class.
//!
//! `cargo run --release -p sodalis-detect --example recall FIRST_SEED SEED_COUNT [SETTING]...`
//!
//! A setting is a line of TOML, such as `vote_lifetime_seconds=60`. Odd seeds have an active timeout
//! of 60 s, and even ones of 10 s.

#[path = "../tests/detection/intent.rs"]
mod intent;
#[path = "../tests/detection/traffic.rs"]
mod traffic;

use intent::{SourceOutcome, run_traffic};
use sodalis_generator::{Intent, IntentTraffic};

/// A scanner with this many records is likely to reach three members in one epoch.
const FAST_SCAN_RECORD_COUNT: u32 = 60;

fn format_share(outcomes: &[SourceOutcome], name: &str, min_record_count: u32) -> String {
    let visible = outcomes.iter().filter(|outcome| {
        outcome.class.name == name && outcome.is_visible && outcome.record_count >= min_record_count
    });
    let released_count = visible.clone().filter(|outcome| outcome.is_released).count();
    format!("{released_count}/{}", visible.count())
}

fn main() {
    let ([first_seed, seed_count], consortium) = traffic::parse_arguments();
    let feeds = [1, 1000].map(|sampling_interval| {
        let run_seed = |seed| {
            let active_timeout_epochs = if seed % 2 == 1 { 6 } else { 1 };
            run_traffic(
                IntentTraffic { seed: seed as u64, sampling_interval, active_timeout_epochs },
                &consortium,
            )
        };
        Vec::from_iter((first_seed..first_seed + seed_count).flat_map(run_seed))
    });
    println!(
        "{:<36}{:>10}{:>10}  From {FAST_SCAN_RECORD_COUNT} records",
        "Released/visible", "Unsampled", "1:1000"
    );
    let outcomes = &feeds[0][..feeds[0].len() / seed_count];
    for SourceOutcome { class, .. } in
        outcomes.iter().step_by(IntentTraffic::SOURCES_PER_CLASS as usize)
    {
        let format_feeds = |min_count| {
            feeds
                .each_ref()
                .map(|feed| format!("{:>10}", format_share(feed, class.name, min_count)))
                .concat()
        };
        let fast_shares =
            (class.intent == Intent::Scan).then(|| format_feeds(FAST_SCAN_RECORD_COUNT));
        println!("{:<36}{}{}", class.name, format_feeds(0), fast_shares.unwrap_or_default());
    }
}
