//! Counts false and missed releases while every member is under a spoofed flood.
//!
//! `cargo run --release -p sodalis-detect --example spoofed_flood MEMBERS EPOCHS [FILTER]...`
//!
//! A filter is a spoofed range, `used` or `unused`.

#[path = "../tests/detection/scenario.rs"]
mod scenario;
#[path = "../tests/detection/traffic.rs"]
mod traffic;

use scenario::Scenario;
use sodalis_detect::MemberPolicy;
use traffic::parse_prefix;

/// The spoofed range, the range of the real sources, and whether those may be distributed.
const RANGES: [(&str, &str, bool); 7] = [
    ("0.0.0.0/0", "32.0.0.0/3", true),
    ("45.0.0.0/8", "64.0.0.0/4", true),
    ("45.0.0.0/8", "45.0.0.0/8", false),
    ("45.16.0.0/16", "64.0.0.0/4", true),
    ("2000::/3", "2a00::/12", true),
    ("2a00::/24", "2a00::/24", true),
    ("2a00:1::/32", "2600::/12", true),
];

fn main() {
    let parse_argument = |index, default| {
        std::env::args().nth(index).map_or(default, |text| text.parse().expect("an integer"))
    };
    println!(
        "| Spoofed range | Real sources in | Target | False releases | Missed | Most false votes of a member | Incomplete reports |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- |");
    let filters: Vec<_> = std::env::args().skip(3).collect();
    for (spoofed_range, real_range, has_distributed_sources) in RANGES {
        for (target, floods_unused_space) in [("used", false), ("unused", true)] {
            if filters.iter().any(|filter| filter != spoofed_range && filter != target) {
                continue;
            }
            let scenario = Scenario {
                member_count: parse_argument(1, 24),
                flood_epoch_count: parse_argument(2, 2),
                records_per_epoch: 50_000_000,
                spoofed_range: parse_prefix(spoofed_range),
                real_range: parse_prefix(real_range),
                floods_unused_space,
                has_distributed_sources,
                memory_limit_mib: MemberPolicy::default().memory_limit_mib / 2,
                seed: 1,
            };
            let outcome = scenario.run_detection();
            println!(
                "| {spoofed_range} | {real_range} | {target} | {} | {} of {} | {} | {} |",
                outcome.false_release_count,
                outcome.miss_count,
                outcome.real_source_count,
                outcome.max_false_vote_count,
                outcome.incomplete_report_count
            );
        }
    }
}
