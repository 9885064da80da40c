//! Applying the flood rule of one vector to a closed epoch.

use sodalis_sketch::{Parallelism, Vector};

use crate::address::AddressFamily;
use crate::destinations::FloodedPrefixes;
use crate::noise::{MIN_NOISE_RECORD_COUNT, RaisedZones};
use crate::partition::{PARTITIONS_PER_TASK, count_dropped_sources, count_rows};
use crate::row::COUNT_SCALE;
use crate::settings::Rules;
use crate::table::Table;
use crate::voter::{MIN_SCATTERED_SOURCE_COUNT, Output, Voter};

/// Applies the threshold to the rows of `tables` that go to flooded destinations. `probes` holds
/// only rows to flooded destinations.
pub fn apply_flood_rule<F: AddressFamily>(
    mut tables: Vec<Table<F>>,
    probes: &[Table<F>],
    vector: Vector,
    flooded: &FloodedPrefixes,
    rules: &Rules,
    parallelism: Parallelism,
    output: &mut Output,
) {
    let threshold = u64::from(rules.flood_min_sampled_packets) * COUNT_SCALE;
    let parallelism = parallelism.limit_to_elements(count_rows(&tables) + count_rows(probes));
    let has_shared_rows = probes.iter().any(|table| table.has_shared_rows(vector));
    let noise_counts = parallelism.map_tasks(tables.iter_mut().zip(probes), |(table, probes)| {
        table.retain_rows(|row| flooded.contains_row(vector, row));
        table.sort_rows();
        if has_shared_rows {
            table.copy_shared_rows(probes, vector);
        }
        if vector == Vector::Udp {
            table.drop_streams();
        }
        table.count_noise_records(threshold)
    });
    let is_noisy = noise_counts.iter().sum::<f64>() >= MIN_NOISE_RECORD_COUNT;

    let results = parallelism.map_tasks(tables.chunks_mut(PARTITIONS_PER_TASK), |tables| {
        let mut voter = Voter::new(Some(vector), threshold, count_dropped_sources(tables));
        let (mut output, mut zones) = (Output::default(), RaisedZones::default());
        for table in tables.iter_mut().map(std::mem::take) {
            table.visit_blocks(|rows, tallies| {
                if is_noisy && let Some(noise) = table.estimate_noise(tallies) {
                    zones.merge_zones(noise.mark_noise::<F>(tallies, threshold, |_| false));
                }
                voter.add_block(tallies, rows, &mut output);
            });
        }
        (voter.finish_report(&mut output.report), zones, output)
    });
    let (mut light_source_count, mut zones) = (0, RaisedZones::default());
    for (task_source_count, task_zones, task_output) in results {
        light_source_count += task_source_count;
        zones.merge_zones(task_zones);
        output.merge_output(task_output);
    }
    if is_noisy || light_source_count >= MIN_SCATTERED_SOURCE_COUNT {
        output.report.activity.spoofed_floods.insert_flag(vector);
    }
    output.evidence.add_noise_floor(Some(vector), zones);
}
