//! The memory, descriptors and disk of the processes that ran for long.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{Event, Usage};

/// Each figure is the median of the samples in this time.
const INTERVAL_MS: u64 = 300_000;
/// A gateway's scan window fills for two intervals.
const MIN_LIFETIME_MS: u64 = 3 * INTERVAL_MS;

/// Returns a line for each measure of each process that ran for `MIN_LIFETIME_MS` without a restart.
pub fn summarize_usage(events: &[Event]) -> String {
    let mut lifetimes: BTreeMap<_, Vec<&Usage>> = BTreeMap::new();
    for event in events {
        if let Event::Usage(usage) = event {
            lifetimes.entry((&usage.process, usage.pid)).or_default().push(usage);
        }
    }
    let mut text = String::new();
    for ((process, _), samples) in lifetimes {
        let get_age_ms = |usage: &Usage| usage.time_ms.saturating_sub(samples[0].time_ms);
        if samples.last().is_none_or(|usage| get_age_ms(usage) < MIN_LIFETIME_MS) {
            continue;
        }
        let mut add_line = |measure: &str, get_value: &dyn Fn(&Usage) -> u64| {
            let intervals = samples.chunk_by(|left, right| {
                get_age_ms(left) / INTERVAL_MS == get_age_ms(right) / INTERVAL_MS
            });
            let medians: Vec<_> = intervals
                .map(|interval| {
                    let mut values: Vec<_> =
                        interval.iter().map(|usage| get_value(usage)).collect();
                    values.sort_unstable();
                    values[values.len() / 2]
                })
                .collect();
            if medians.iter().any(|&median| median > 0) {
                text += &format!("{process} {measure}, every 5 minutes: {medians:?}\n");
            }
        };
        add_line("resident MiB", &|usage| usage.resident_kib >> 10);
        add_line("descriptors", &|usage| usage.descriptor_count);
        let names: BTreeSet<_> = samples.iter().flat_map(|usage| usage.disk_kib.keys()).collect();
        for name in names {
            add_line(&format!("KiB of {name}"), &|usage| *usage.disk_kib.get(name).unwrap_or(&0));
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usage_has_medians_of_long_lifetimes_only() {
        // Process 1 runs for 16 minutes with one outlier, and process 2 for 4.
        let samples = (0..20).map(|minute| {
            Event::Usage(Usage {
                time_ms: minute * 60_000,
                process: "a1".into(),
                pid: if minute < 16 { 1 } else { 2 },
                resident_kib: minute << 10,
                descriptor_count: if minute == 7 { 900 } else { 30 },
                disk_kib: [("raft".into(), 2048), ("lock".into(), 0)].into(),
            })
        });
        let expected = "a1 resident MiB, every 5 minutes: [2, 7, 12, 15]\n\
            a1 descriptors, every 5 minutes: [30, 30, 30, 30]\n\
            a1 KiB of raft, every 5 minutes: [2048, 2048, 2048, 2048]\n";
        assert_eq!(summarize_usage(&samples.collect::<Vec<_>>()), expected);
    }
}
