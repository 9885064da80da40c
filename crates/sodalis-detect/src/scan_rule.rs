//! Applying the scan rule to the probes of unused space, and moving them into the window.
//!
//! Without a noise floor, a source's votes depend only on its own rows and window entries, and more
//! rows remove none. So the rule runs ahead of the close, the close repeats it only for the sources
//! with newer rows, and the report gets the union. If a floor applies, the close starts again.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use sodalis_protocol::Epoch;
use sodalis_sketch::{Family, Parallelism};

use crate::address::AddressFamily;
use crate::noise::{
    MIN_BLOCK_HOST_COUNT, MIN_NOISE_RECORD_COUNT, Noise, RaisedZones, SOURCES_PER_BLOCK,
    count_noise_candidates, get_block,
};
use crate::output::{Output, PrefixVote};
use crate::partition::{PARTITIONS_PER_TASK, count_dropped_sources, count_rows, create_partitions};
use crate::row::COUNT_SCALE;
use crate::settings::Rules;
use crate::source_index::SourceIndex;
use crate::table::{NoiseInterval, RowCursor, Table};
use crate::targets::{Target, TargetSet};
use crate::voter::Voter;
use crate::window::{Entry, Patch, Window};
use crate::window_update::WindowUpdate;

/// An epoch's noise enters the window provisionally if it fills at most this part of it.
const PROVISIONAL_DIVISOR: usize = 4;

pub struct ScanRule<'a, F: AddressFamily> {
    pub epoch: Epoch,
    pub rules: &'a Rules,
    /// The partitions of the window before `epoch`.
    pub windows: &'a [Window<F>],
    /// The latest epoch in which the probes of the epoch or of the window were noisy.
    pub last_noisy_epoch: Option<Epoch>,
    pub parallelism: Parallelism,
}

/// The outcome of the rule for the rows that the tables had at some time.
pub struct ScanOutcome<F: AddressFamily> {
    epoch: Epoch,
    partitions: Vec<PartitionOutcome<F>>,
    output: Output,
    /// The noise records among the epoch's rows.
    noise_record_count: f64,
    zones: ByInterval<RaisedZones>,
}

#[derive(Default)]
struct PartitionOutcome<F: AddressFamily> {
    /// The rows of the table that the outcome covers.
    cursor: RowCursor,
    /// Each source that the first pass reported, in ascending order, and a digest of its votes.
    digests: Vec<(u64, u64)>,
    /// Of the previous window's entries, and of `digests`.
    indices: Option<[SourceIndex; 2]>,
    window: Window<F>,
    /// For each block with rows. Empty unless the outcome can be updated.
    noise: HashMap<u64, BlockNoise>,
}

#[derive(Default)]
struct BlockNoise {
    /// An upper bound on [`count_noise_candidates`] for both intervals.
    candidate_count: usize,
    /// The noise records in the zones where they could reach the threshold.
    record_counts: ByInterval<f64>,
}

/// A value for the probes of the closed epoch, and one for those of the whole window.
#[derive(Clone, Copy, Default)]
struct ByInterval<T> {
    epoch: T,
    window: T,
}

/// What one task adds to a [`ScanOutcome`], besides its partitions.
#[derive(Default)]
struct TaskOutput {
    output: Output,
    zones: ByInterval<RaisedZones>,
}

impl<F: AddressFamily> ScanRule<'_, F> {
    /// Returns the outcome so far, unless the close could not build on it.
    pub fn prepare_outcome(
        &self,
        tables: &mut [Table<F>],
        earlier: Option<ScanOutcome<F>>,
    ) -> Option<ScanOutcome<F>> {
        // The IPv6 levels above the sources add up several of them.
        if F::FAMILY == Family::Ipv6 || has_dropped_rows(tables) {
            return None;
        }
        if earlier.is_some() {
            return self.update_outcome(tables, earlier);
        }
        let noise_record_count = self.sort_tables(tables);
        (!self.find_noisy_intervals(noise_record_count).window)
            .then(|| self.compute_outcome(tables, noise_record_count))
            .filter(|outcome| outcome.zones.window.record_count < MIN_NOISE_RECORD_COUNT)
    }

    /// Adds the epoch's votes to `output`. Returns the window that ends with the epoch, and whether
    /// that is noisy. Where the epoch is noisy, only the hosts that stand out count in the window,
    /// and the threshold is also applied to the epoch alone.
    pub fn apply_to_tables(
        &self,
        tables: &mut [Table<F>],
        earlier: Option<ScanOutcome<F>>,
        output: &mut Output,
    ) -> (Vec<Window<F>>, bool) {
        let outcome = self.update_outcome(tables, earlier).unwrap_or_else(|| {
            self.drop_last_noise(tables);
            let noise_record_count = self.sort_tables(tables);
            self.compute_outcome(tables, noise_record_count)
        });
        let ScanOutcome { partitions, noise_record_count, mut zones, .. } = outcome;
        output.merge_output(outcome.output);
        let is_epoch_noisy = noise_record_count >= MIN_NOISE_RECORD_COUNT;
        if is_epoch_noisy || self.was_noisy() {
            zones.epoch.merge_zones(zones.window);
            output.evidence.add_noise_floor(None, zones.epoch);
        }
        let windows = partitions.into_iter().map(|partition| partition.window).collect();
        (windows, is_epoch_noisy || zones.window.record_count >= MIN_NOISE_RECORD_COUNT)
    }

    fn was_noisy(&self) -> bool {
        (self.last_noisy_epoch)
            .is_some_and(|last| self.epoch.0.wrapping_sub(last.0) < self.rules.window_epochs.into())
    }

    fn get_threshold(&self) -> u64 {
        u64::from(self.rules.scan_min_probes) * COUNT_SCALE
    }

    fn limit_parallelism(&self, tables: &[Table<F>]) -> Parallelism {
        self.parallelism.limit_to_elements(count_rows(tables) + Window::count_entries(self.windows))
    }

    /// If spoofed probes were dropped during the epoch, drops those since then too, which is quicker
    /// than passing them through the window and through both rules.
    fn drop_last_noise(&self, tables: &mut [Table<F>]) {
        let has_dropped_noise = tables.iter().any(Table::has_dropped_noise);
        let has_dropped_sources = count_dropped_sources(tables) > 0;
        self.limit_parallelism(tables).map_tasks(
            tables.iter_mut().zip(self.windows),
            |(table, window)| {
                if has_dropped_noise {
                    table.drop_scattered_rows(window.list_counted_hosts());
                    table.drop_noise(
                        NoiseInterval::Whole,
                        window.create_known_host_test(self.rules),
                    );
                }
                if has_dropped_sources {
                    table.drop_single_records(window.create_known_host_test(self.rules));
                }
            },
        );
    }

    /// Sorts `tables`, and returns their noise records.
    fn sort_tables(&self, tables: &mut [Table<F>]) -> f64 {
        let noise_counts = self.limit_parallelism(tables).map_tasks(tables.iter_mut(), |table| {
            table.sort_rows();
            table.count_noise_records(self.get_threshold())
        });
        noise_counts.iter().sum()
    }

    fn find_noisy_intervals(&self, noise_record_count: f64) -> ByInterval<bool> {
        let is_epoch_noisy = noise_record_count >= MIN_NOISE_RECORD_COUNT;
        ByInterval { epoch: is_epoch_noisy, window: is_epoch_noisy || self.was_noisy() }
    }

    fn compute_outcome(&self, tables: &mut [Table<F>], noise_record_count: f64) -> ScanOutcome<F> {
        let is_noisy = self.find_noisy_intervals(noise_record_count);
        let has_all_noise = !has_dropped_rows(tables)
            && count_rows(tables)
                <= Window::<F>::get_max_entry_count(self.rules) / PROVISIONAL_DIVISOR;
        let mut outcome = ScanOutcome {
            epoch: self.epoch,
            partitions: create_partitions::<F, _>(),
            output: Output::default(),
            noise_record_count,
            zones: ByInterval::default(),
        };
        self.update_partitions(tables, &mut outcome, |table, window, partition, task| {
            let noise =
                (F::FAMILY == Family::Ipv4 && !is_noisy.window).then_some(&mut partition.noise);
            let (votes, window) =
                self.vote_on_partition(table, window, is_noisy, has_all_noise, noise, task);
            task.output.add_votes(&votes);
            let digests = digest_sources::<F>(&votes).map(|(source, digest, _)| (source, digest));
            partition.digests = Vec::from_iter(digests);
            partition.digests.sort();
            (partition.cursor, partition.window) = (table.create_cursor(), window);
        });
        outcome
    }

    /// Returns `earlier` with the rows that `tables` got since, unless those made it noisy.
    fn update_outcome(
        &self,
        tables: &mut [Table<F>],
        earlier: Option<ScanOutcome<F>>,
    ) -> Option<ScanOutcome<F>> {
        let mut outcome = earlier.filter(|earlier| earlier.epoch == self.epoch)?;
        self.update_partitions(tables, &mut outcome, |table, window, partition, task| {
            self.update_partition(table, window, partition, task);
        });
        (outcome.noise_record_count, outcome.zones) = Default::default();
        for block in outcome.partitions.iter().flat_map(|partition| partition.noise.values()) {
            outcome.noise_record_count += block.record_counts.epoch;
            outcome.zones.window.record_count += block.record_counts.window;
        }
        (outcome.noise_record_count < MIN_NOISE_RECORD_COUNT).then_some(outcome)
    }

    /// Calls `update` for each partition.
    fn update_partitions(
        &self,
        tables: &mut [Table<F>],
        outcome: &mut ScanOutcome<F>,
        update: impl Fn(&mut Table<F>, &Window<F>, &mut PartitionOutcome<F>, &mut TaskOutput) + Sync,
    ) {
        let parallelism = self.limit_parallelism(tables);
        let tasks = (tables.chunks_mut(PARTITIONS_PER_TASK))
            .zip(self.windows.chunks(PARTITIONS_PER_TASK))
            .zip(outcome.partitions.chunks_mut(PARTITIONS_PER_TASK));
        let task_outputs = parallelism.map_tasks(tasks, |((tables, windows), partitions)| {
            let mut task =
                TaskOutput { output: outcome.output.create_task_output(), ..TaskOutput::default() };
            for ((table, window), partition) in tables.iter_mut().zip(windows).zip(partitions) {
                update(table, window, partition, &mut task);
            }
            task
        });
        for task in task_outputs {
            outcome.output.merge_output(task.output);
            outcome.zones.epoch.merge_zones(task.zones.epoch);
            outcome.zones.window.merge_zones(task.zones.window);
        }
    }

    /// Votes again on the sources that got rows after `partition` was computed.
    fn update_partition(
        &self,
        table: &mut Table<F>,
        window: &Window<F>,
        partition: &mut PartitionOutcome<F>,
        task: &mut TaskOutput,
    ) {
        if table.count_rows() == partition.cursor.row_count {
            return;
        }
        let changed_table = table.copy_changed_sources(&mut partition.cursor);
        let rows = changed_table.get_rows().chunk_by(|a, b| a.get_source() == b.get_source());
        let sources: Vec<u64> = rows.map(|rows| rows[0].get_source()).collect();
        let get_source = |&(source, _): &(u64, u64)| source;
        let [entry_index, digest_index] = partition.indices.get_or_insert_with(|| {
            let entry_index = SourceIndex::new(&window.entries, Entry::get_source);
            [entry_index, SourceIndex::new(&partition.digests, get_source)]
        });
        let digests = digest_index.copy_items(&partition.digests, &sources, get_source);
        let mut blocks = Vec::from_iter(sources.iter().map(|it| it / SOURCES_PER_BLOCK as u64));
        blocks.dedup();
        for &block in &blocks {
            // No pass has counted the window's hosts in a block that had no rows.
            partition.noise.entry(block).or_insert_with(|| BlockNoise {
                candidate_count: window.count_block_entries(block),
                ..BlockNoise::default()
            });
        }
        let vote_on_sources = |table: &Table<F>, sources: &[u64], noise: &mut _, task: &mut _| {
            let entries = entry_index.copy_items(&window.entries, sources, Entry::get_source);
            let window = Window { entries, patches: Vec::new() };
            self.vote_on_partition(table, &window, ByInterval::default(), false, Some(noise), task)
        };
        let (votes, changed_window) =
            vote_on_sources(&changed_table, &sources, &mut partition.noise, task);
        for (source, digest, votes) in digest_sources::<F>(&votes) {
            if digests.binary_search(&(source, digest)).is_err() {
                task.output.add_votes(votes);
            }
        }

        // Noise is estimated from whole blocks, so it is measured again in those that may have some.
        let mut block_sources = Vec::new();
        for block in blocks {
            if partition.noise[&block].candidate_count >= MIN_BLOCK_HOST_COUNT {
                partition.noise.remove(&block);
                block_sources.extend((block * SOURCES_PER_BLOCK as u64..).take(SOURCES_PER_BLOCK));
            }
        }
        if !block_sources.is_empty() {
            let block_table = table.copy_sources(&mut partition.cursor, &block_sources);
            let mut discarded_task = TaskOutput::default();
            vote_on_sources(
                &block_table,
                &block_sources,
                &mut partition.noise,
                &mut discarded_task,
            );
        }
        partition.window.patches.push(Patch { sources, entries: changed_window.entries });
    }

    /// Returns the votes and the new window. Adds the noise of each block to `block_noise`.
    fn vote_on_partition(
        &self,
        table: &Table<F>,
        window: &Window<F>,
        is_noisy: ByInterval<bool>,
        has_all_noise: bool,
        mut block_noise: Option<&mut HashMap<u64, BlockNoise>>,
        TaskOutput { output, zones }: &mut TaskOutput,
    ) -> (Vec<PrefixVote>, Window<F>) {
        let threshold = self.get_threshold();
        let create_voter = || Voter::new(None, threshold, table.dropped_source_count);
        let (mut epoch_voter, mut window_voter) = (create_voter(), create_voter());
        let mut update = WindowUpdate::new(window, self.epoch, self.rules);
        let mut targets = TargetSet::new(self.rules.scan_min_destinations);
        let mut tallies = Vec::new();
        table.visit_blocks(|rows, epoch_tallies| {
            let block = get_block::<F>(rows[0].get_host());
            update.skip_to_block(block, |tally| window_voter.add_inactive_host(&tally));
            if is_noisy.window {
                update.mark_history(epoch_tallies, has_all_noise);
            }
            if is_noisy.epoch
                && let Some(noise) = table.estimate_noise(epoch_tallies)
            {
                let block_zones = noise.mark_noise::<F>(epoch_tallies, threshold);
                if block_zones.source_count > 0 {
                    zones.epoch.merge_zones(block_zones);
                    epoch_voter.add_block(epoch_tallies, rows, output, |group| {
                        targets.clear_targets();
                        for row in group.list_rows(rows) {
                            targets.insert_target(Target::from_row(row));
                        }
                        targets.is_scan()
                    });
                }
            }
            update.add_block(rows, epoch_tallies, has_all_noise, &mut tallies);
            let window_zones = match Noise::estimate_from_tallies::<F>(&tallies) {
                Some(noise) if is_noisy.window => noise.mark_noise::<F>(&mut tallies, threshold),
                Some(noise) => noise.measure_raised_zones(threshold),
                None => RaisedZones::default(),
            };
            zones.window.merge_zones(window_zones);
            if let Some(block_noise) = &mut block_noise {
                let candidate_count = count_noise_candidates::<F>(epoch_tallies)
                    .max(count_noise_candidates::<F>(&tallies));
                let total = block_noise.entry(block).or_default();
                total.candidate_count += candidate_count;
                total.record_counts.window += window_zones.record_count;
                if candidate_count >= MIN_BLOCK_HOST_COUNT
                    && let Some(noise) = table.estimate_noise(epoch_tallies)
                {
                    total.record_counts.epoch += noise.measure_raised_zones(threshold).record_count;
                }
            }
            window_voter
                .add_block(&tallies, rows, output, |group| update.is_scan(group.list_indices()));
        });
        update.skip_to_block(u64::MAX, |tally| window_voter.add_inactive_host(&tally));
        let mut votes = window_voter.finish_votes();
        votes.extend(epoch_voter.finish_votes());
        (votes, update.finish_window())
    }
}

/// Returns each source of the IPv4 `votes`, a digest of its votes without their weights, and those.
fn digest_sources<F: AddressFamily>(
    votes: &[PrefixVote],
) -> impl Iterator<Item = (u64, u64, &[PrefixVote])> {
    votes.chunk_by(|_, next| next.prefix.level != F::SOURCE_LEVEL).map(|votes| {
        let hash_vote = |vote: &PrefixVote| {
            FixedState::default().hash_one((vote.prefix.index, vote.attributes.to_bits()))
        };
        (votes[0].prefix.index, votes.iter().map(hash_vote).fold(0, u64::wrapping_add), votes)
    })
}

fn has_dropped_rows<F: AddressFamily>(tables: &[Table<F>]) -> bool {
    tables.iter().any(|table| table.has_dropped_noise() || table.dropped_source_count > 0)
}
