//! Applying the scan rule to a closed epoch, and moving its probes into the window.

use sodalis_protocol::Epoch;
use sodalis_sketch::Parallelism;

use crate::address::AddressFamily;
use crate::destinations::FloodedPrefixes;
use crate::noise::{MIN_NOISE_RECORD_COUNT, Noise, RaisedZones, get_block};
use crate::partition::{PARTITIONS_PER_TASK, count_dropped_sources, count_rows};
use crate::row::COUNT_SCALE;
use crate::settings::Rules;
use crate::table::{NoiseInterval, Table};
use crate::voter::{Output, Voter};
use crate::window::Window;

pub struct ScanRule<'a> {
    pub epoch: Epoch,
    pub rules: &'a Rules,
    /// `None` if no probe belongs to a flood.
    pub flooded: Option<&'a FloodedPrefixes>,
    pub parallelism: Parallelism,
}

/// A value for the probes of the closed epoch, and one for those of the whole window.
#[derive(Clone, Copy, Default)]
struct ByInterval<T> {
    epoch: T,
    window: T,
}

impl ScanRule<'_> {
    /// Applies the threshold to `windows`. Where the epoch is noisy, only the hosts that stand out
    /// enter the window, and the threshold is also applied to the epoch alone.
    ///
    /// It leaves in `tables` only the rows that a flood rule needs.
    pub fn apply_to_tables<F: AddressFamily>(
        &self,
        tables: &mut [Table<F>],
        windows: &mut [Window<F>],
        last_noisy_epoch: &mut Option<Epoch>,
        output: &mut Output,
    ) {
        let element_count = count_rows(tables) + Window::count_entries(windows);
        let parallelism = self.parallelism.limit_to_elements(element_count);
        let is_epoch_noisy =
            self.finish_tables(tables, windows, parallelism) >= MIN_NOISE_RECORD_COUNT;
        let was_noisy = last_noisy_epoch.is_some_and(|last| {
            self.epoch.0.wrapping_sub(last.0) < self.rules.window_epochs.into()
        });
        let is_noisy = ByInterval { epoch: is_epoch_noisy, window: is_epoch_noisy || was_noisy };

        let tasks =
            tables.chunks_mut(PARTITIONS_PER_TASK).zip(windows.chunks_mut(PARTITIONS_PER_TASK));
        let results = parallelism.map_tasks(tasks, |(tables, windows)| {
            self.vote_on_partitions(tables, windows, is_noisy)
        });
        let mut zones = ByInterval::<RaisedZones>::default();
        for (task_zones, task_output) in results {
            zones.epoch.merge_zones(task_zones.epoch);
            zones.window.merge_zones(task_zones.window);
            output.merge_output(task_output);
        }
        if is_noisy.epoch || zones.window.record_count >= MIN_NOISE_RECORD_COUNT {
            *last_noisy_epoch = Some(self.epoch);
        }
        if is_noisy.window {
            zones.epoch.merge_zones(zones.window);
            output.evidence.add_noise_floor(None, zones.epoch);
        }
    }

    fn get_threshold(&self) -> u64 {
        u64::from(self.rules.scan_min_probes) * COUNT_SCALE
    }

    /// Sorts `tables`, and returns their noise records. If spoofed probes were dropped during the
    /// epoch, drops those since then too, which is quicker than passing them through the window and
    /// through both rules.
    fn finish_tables<F: AddressFamily>(
        &self,
        tables: &mut [Table<F>],
        windows: &[Window<F>],
        parallelism: Parallelism,
    ) -> f64 {
        let has_dropped_noise = tables.iter().any(Table::has_dropped_noise);
        let has_dropped_sources = count_dropped_sources(tables) > 0;
        let noise_counts =
            parallelism.map_tasks(tables.iter_mut().zip(windows), |(table, window)| {
                table.sort_rows();
                if has_dropped_noise {
                    table.drop_noise(
                        NoiseInterval::Whole,
                        window.create_known_host_test(self.rules),
                    );
                }
                if has_dropped_sources {
                    table.drop_single_records(window.create_known_host_test(self.rules));
                }
                table.count_noise_records(self.get_threshold())
            });
        noise_counts.iter().sum()
    }

    fn vote_on_partitions<F: AddressFamily>(
        &self,
        tables: &mut [Table<F>],
        windows: &mut [Window<F>],
        is_noisy: ByInterval<bool>,
    ) -> (ByInterval<RaisedZones>, Output) {
        let threshold = self.get_threshold();
        let create_voter = || Voter::new(None, threshold, count_dropped_sources(tables));
        let (mut epoch_voter, mut window_voter) = (create_voter(), create_voter());
        let (mut zones, mut output) = (ByInterval::<RaisedZones>::default(), Output::default());
        let mut window_tallies = Vec::new();
        for (table, window) in tables.iter_mut().zip(windows) {
            let mut is_known_host = window.create_known_host_test(self.rules);
            let mut update = window.start_update(self.epoch, self.rules);
            let mut flood_rows = Vec::new();
            table.visit_blocks(|rows, epoch_tallies| {
                if is_noisy.epoch
                    && let Some(noise) = table.estimate_noise(epoch_tallies)
                {
                    let block_zones =
                        noise.mark_noise::<F>(epoch_tallies, threshold, &mut is_known_host);
                    if block_zones.source_count > 0 {
                        zones.epoch.merge_zones(block_zones);
                        epoch_voter.add_block(epoch_tallies, rows, &mut output);
                    }
                }
                let block = get_block::<F>(rows[0].get_host());
                update.skip_to_block(block, |tally| window_voter.add_inactive_host(&tally));
                update.add_block(rows, epoch_tallies, &mut window_tallies);
                if let Some(noise) = Noise::estimate_from_tallies::<F>(&window_tallies) {
                    zones.window.merge_zones(match is_noisy.window {
                        true => noise.mark_noise::<F>(&mut window_tallies, threshold, |_| false),
                        false => noise.measure_raised_zones(threshold),
                    });
                }
                window_voter.add_block(&window_tallies, rows, &mut output);
                if let Some(flooded) = self.flooded {
                    flood_rows.extend(rows.iter().filter(|row| {
                        row.get_shared_vector()
                            .is_some_and(|vector| flooded.contains_row(vector, row))
                    }));
                }
            });
            update.skip_to_block(u64::MAX, |tally| window_voter.add_inactive_host(&tally));
            drop(is_known_host);
            *window = update.finish_window();
            // The votes of the next partitions reuse the memory that this frees.
            table.replace_rows(flood_rows);
        }
        epoch_voter.finish_report(&mut output.report);
        window_voter.finish_report(&mut output.report);
        (zones, output)
    }
}
