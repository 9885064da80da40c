//! Applying the scan rule to the probes of unused space, and moving them into the window.
//!
//! Without a noise floor, a source's votes depend only on its own rows and window entries, and more
//! rows remove none. So the rule runs ahead of the close, the close repeats it only for the sources
//! with newer rows, and the report gets the union. A block that may get a floor is *deferred*: only
//! the close votes on it. If a block that already has votes gets a floor, the close starts again.

use std::hash::BuildHasher;
use std::mem;
use std::sync::Arc;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use sodalis_protocol::Epoch;
use sodalis_sketch::{Family, Parallelism};

use crate::address::AddressFamily;
use crate::report::output::{Output, PrefixVote};
use crate::scan::noise::{
    History, MIN_BLOCK_HOST_COUNT, MIN_NOISE_RECORD_COUNT, Noise, RaisedZones, SOURCES_PER_BLOCK,
    count_noise_candidates, get_block,
};
use crate::scan::partition::{PARTITIONS_PER_TASK, count_dropped_sources, count_rows};
use crate::scan::row::COUNT_SCALE;
use crate::scan::targets::{Target, TargetSet};
use crate::scan::unused_space::ancestors::add_ancestor_votes;
use crate::scan::unused_space::source_index::SourceIndex;
use crate::scan::unused_space::table::{NoiseInterval, RowCursor, Table};
use crate::scan::unused_space::window::{Entry, Patch, Window};
use crate::scan::unused_space::window_update::WindowUpdate;
use crate::scan::voter::Voter;
use crate::settings::Rules;

/// An epoch's noise enters the window provisionally if it fills at most this part of it.
const PROVISIONAL_DIVISOR: usize = 4;

pub struct ScanRule<'a, F: AddressFamily> {
    pub epoch: Epoch,
    pub rules: &'a Rules,
    /// The partitions of the window before `epoch`. The close may empty them.
    pub windows: &'a mut [Window<F>],
    pub max_entry_count: usize,
    /// The latest epoch in which the probes of the epoch or of the window were noisy.
    pub last_noisy_epoch: Option<Epoch>,
    pub parallelism: Parallelism,
}

/// The window that ends with a closed epoch.
pub struct ClosedWindow<F: AddressFamily> {
    pub windows: Vec<Window<F>>,
    /// Whether the probes of the epoch or of the window are noisy.
    pub is_noisy: bool,
    /// Whether a probe of the epoch had no room in the tables or in the window.
    pub has_lost_probes: bool,
}

/// The outcome of the rule for the rows that the tables had at some time.
pub struct ScanOutcome<F: AddressFamily> {
    epoch: Epoch,
    partitions: Vec<PartitionOutcome<F>>,
    total: TaskOutput,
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
    /// For each block with rows that a preparation has seen.
    blocks: HashMap<u64, PreparedBlock>,
}

#[derive(Default)]
struct PreparedBlock {
    /// An upper bound on [`count_noise_candidates`], for the epoch and for the window.
    candidate_count: usize,
    is_deferred: bool,
    /// Whether a preparation voted on it, without a floor.
    has_votes: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Pass {
    /// Applies no floor, and may see a part of a block's sources.
    Preparation,
    /// Sees whole blocks. `has_all_noise` admits the epoch's noise to the window, provisionally.
    Close { has_all_noise: bool },
}

/// What tasks add to a [`ScanOutcome`], besides its partitions.
#[derive(Default)]
struct TaskOutput {
    output: Output,
    /// The epoch's noise records, in the zones where they could reach the threshold.
    noise_record_count: f64,
    epoch_zones: RaisedZones,
    window_zones: RaisedZones,
    /// Whether a floor applies to a block with [`PreparedBlock::has_votes`].
    has_invalid_votes: bool,
    /// Whether noise had no room in the window.
    has_lost_probes: bool,
}

impl TaskOutput {
    fn merge_task(&mut self, other: Self) {
        self.output.merge_output(other.output);
        self.noise_record_count += other.noise_record_count;
        self.epoch_zones.merge_zones(other.epoch_zones);
        self.window_zones.merge_zones(other.window_zones);
        self.has_invalid_votes |= other.has_invalid_votes;
        self.has_lost_probes |= other.has_lost_probes;
    }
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
        // With much noise, most blocks would be deferred.
        let is_noisy = self.sort_tables(tables) >= MIN_NOISE_RECORD_COUNT || self.was_noisy();
        let windows =
            self.windows.iter().map(|window| Window::from_entries(window.entries.clone()));
        (!is_noisy).then(|| self.compute_outcome(tables, windows.collect(), Pass::Preparation))
    }

    /// Adds the epoch's votes to `output`. In a block whose epoch is noisy, only the hosts that stand
    /// out count in the window, and the threshold is also applied to the epoch alone.
    pub fn apply_to_tables(
        self,
        tables: &mut [Table<F>],
        earlier: Option<ScanOutcome<F>>,
        output: &mut Output,
    ) -> ClosedWindow<F> {
        let ScanOutcome { partitions, mut total, .. } =
            self.complete_outcome(tables, earlier).unwrap_or_else(|| {
                self.drop_last_noise(tables);
                let noise_record_count = self.sort_tables(tables);
                let has_all_noise = self.has_all_noise(tables, noise_record_count);
                let windows = self.windows.iter_mut().map(mem::take).collect();
                self.compute_outcome(tables, windows, Pass::Close { has_all_noise })
            });
        output.merge_output(total.output);
        total.epoch_zones.merge_zones(total.window_zones);
        output.evidence.add_noise_floor(None, total.epoch_zones);
        let windows = partitions.into_iter().map(|partition| partition.window).collect();
        let noise_record_count = total.noise_record_count.max(total.window_zones.record_count);
        ClosedWindow {
            windows,
            is_noisy: noise_record_count >= MIN_NOISE_RECORD_COUNT,
            has_lost_probes: total.has_lost_probes || has_dropped_rows(tables),
        }
    }

    fn was_noisy(&self) -> bool {
        (self.last_noisy_epoch).is_some_and(|last| self.epoch.0.wrapping_sub(last.0) <= 1)
    }

    fn get_threshold(&self) -> u64 {
        u64::from(self.rules.scan_min_probes) * COUNT_SCALE
    }

    fn limit_parallelism(&self, tables: &[Table<F>]) -> Parallelism {
        self.parallelism.limit_to_elements(count_rows(tables) + Window::count_entries(self.windows))
    }

    /// Returns whether `tables` have all the epoch's noise, and the window has room for it.
    fn has_all_noise(&self, tables: &[Table<F>], noise_record_count: f64) -> bool {
        let max_count = self.max_entry_count / PROVISIONAL_DIVISOR;
        // Noise takes one entry for each host.
        let count_hosts = || {
            let parallelism = self.limit_parallelism(tables);
            parallelism.map_tasks(tables.iter(), |table| table.count_hosts_and_sources()[0])
        };
        !has_dropped_rows(tables)
            && (noise_record_count < MIN_NOISE_RECORD_COUNT
                || count_rows(tables) <= max_count
                || count_hosts().iter().sum::<usize>() <= max_count)
    }

    /// If spoofed probes were dropped during the epoch, drops those since then too, which is quicker
    /// than passing them through the window and through both rules.
    fn drop_last_noise(&self, tables: &mut [Table<F>]) {
        let has_dropped_noise = tables.iter().any(Table::has_dropped_noise);
        let has_dropped_sources = count_dropped_sources(tables) > 0;
        let parallelism = self.limit_parallelism(tables);
        parallelism.map_tasks(tables.iter_mut().zip(&*self.windows), |(table, window)| {
            if has_dropped_noise {
                table.drop_scattered_rows(window.list_counted_hosts());
                table.drop_noise(NoiseInterval::Whole, window.create_known_host_test(self.rules));
            }
            if has_dropped_sources {
                table.drop_single_records(window.create_known_host_test(self.rules));
            }
        });
    }

    /// Sorts `tables`, and returns their noise records.
    fn sort_tables(&self, tables: &mut [Table<F>]) -> f64 {
        let noise_counts = self.limit_parallelism(tables).map_tasks(tables.iter_mut(), |table| {
            table.sort_rows();
            table.count_noise_records(self.get_threshold())
        });
        noise_counts.iter().sum()
    }

    /// Drops each of `windows` once its successor is built, so that the next one can reuse its memory.
    fn compute_outcome(
        &self,
        tables: &mut [Table<F>],
        windows: Vec<Window<F>>,
        pass: Pass,
    ) -> ScanOutcome<F> {
        let create_partition = |window| PartitionOutcome { window, ..PartitionOutcome::default() };
        let mut outcome = ScanOutcome {
            epoch: self.epoch,
            partitions: windows.into_iter().map(create_partition).collect(),
            total: TaskOutput::default(),
        };
        self.update_partitions(tables, &mut outcome, |table, _, partition, task| {
            let (votes, window) =
                self.vote_on_partition(table, &partition.window, pass, &mut partition.blocks, task);
            task.output.add_votes(&votes);
            let digests = digest_sources::<F>(&votes).map(|(source, digest, _)| (source, digest));
            partition.digests = Vec::from_iter(digests);
            partition.digests.sort();
            (partition.cursor, partition.window) = (table.create_cursor(), window);
        });
        outcome
    }

    /// Returns `earlier` with the rows that `tables` got since.
    fn update_outcome(
        &self,
        tables: &mut [Table<F>],
        earlier: Option<ScanOutcome<F>>,
    ) -> Option<ScanOutcome<F>> {
        let mut outcome = earlier.filter(|earlier| earlier.epoch == self.epoch)?;
        self.update_partitions(tables, &mut outcome, |table, window, partition, task| {
            self.update_partition(table, window, partition, task);
        });
        Some(outcome)
    }

    /// Returns `earlier` with all rows and the deferred blocks, unless it has votes to withdraw.
    fn complete_outcome(
        &self,
        tables: &mut [Table<F>],
        earlier: Option<ScanOutcome<F>>,
    ) -> Option<ScanOutcome<F>> {
        let mut outcome = self.update_outcome(tables, earlier)?;
        self.update_partitions(tables, &mut outcome, |table, window, partition, task| {
            let deferred_blocks = partition.blocks.iter().filter(|(_, state)| state.is_deferred);
            let mut blocks = Vec::from_iter(deferred_blocks.map(|(&block, _)| block));
            if !blocks.is_empty() {
                blocks.sort_unstable();
                let pass = Pass::Close { has_all_noise: true };
                let (votes, patch) =
                    self.vote_on_blocks(&blocks, table, window, pass, partition, task);
                task.output.add_votes(&votes);
                partition.window.patches.push(patch);
            }
        });
        let TaskOutput { has_invalid_votes, noise_record_count, .. } = outcome.total;
        (!has_invalid_votes && self.has_all_noise(tables, noise_record_count)).then_some(outcome)
    }

    /// Calls `update` for each partition.
    fn update_partitions(
        &self,
        tables: &mut [Table<F>],
        outcome: &mut ScanOutcome<F>,
        update: impl Fn(&mut Table<F>, &Window<F>, &mut PartitionOutcome<F>, &mut TaskOutput) + Sync,
    ) {
        let entry_count =
            outcome.partitions.iter().map(|it| it.window.entries.len()).sum::<usize>();
        let parallelism = self.parallelism.limit_to_elements(count_rows(tables) + entry_count);
        let tasks = (tables.chunks_mut(PARTITIONS_PER_TASK))
            .zip(self.windows.chunks(PARTITIONS_PER_TASK))
            .zip(outcome.partitions.chunks_mut(PARTITIONS_PER_TASK));
        let task_outputs = parallelism.map_tasks(tasks, |((tables, windows), partitions)| {
            let output = outcome.total.output.create_task_output();
            let mut task = TaskOutput { output, ..TaskOutput::default() };
            for ((table, window), partition) in tables.iter_mut().zip(windows).zip(partitions) {
                update(table, window, partition, &mut task);
            }
            task
        });
        task_outputs.into_iter().for_each(|task| outcome.total.merge_task(task));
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
        let (digests, old_window) = partition.copy_sources(window, &sources);
        let mut blocks = Vec::from_iter(sources.iter().map(|it| it / SOURCES_PER_BLOCK as u64));
        blocks.dedup();
        for &block in &blocks {
            // No pass has seen the window's hosts in a block that had no rows.
            partition.blocks.entry(block).or_insert_with(|| {
                let entries = window.get_block_entries(block).iter();
                let candidate_count = entries.filter(|entry| !entry.is_provisional()).count();
                let is_deferred = candidate_count >= MIN_BLOCK_HOST_COUNT;
                PreparedBlock { candidate_count, is_deferred, has_votes: false }
            });
        }
        let pass = Pass::Preparation;
        let (votes, changed_window) =
            self.vote_on_partition(&changed_table, &old_window, pass, &mut partition.blocks, task);
        for (source, digest, votes) in digest_sources::<F>(&votes) {
            if digests.binary_search(&(source, digest)).is_err() {
                task.output.add_votes(votes);
            }
        }
        let entries = Arc::unwrap_or_clone(changed_window.entries);
        partition.window.patches.push(Patch { sources, entries });

        // Noise is estimated from whole blocks, so it is measured again in those that may have some.
        blocks.retain(|&block| {
            let state = partition.blocks.entry(block).or_default();
            let is_measured = !state.is_deferred && state.candidate_count >= MIN_BLOCK_HOST_COUNT;
            if is_measured {
                state.candidate_count = 0;
            }
            is_measured
        });
        if !blocks.is_empty() {
            let mut discarded_task = TaskOutput::default();
            self.vote_on_blocks(&blocks, table, window, pass, partition, &mut discarded_task);
        }
    }

    /// Returns the votes and the new window entries of all sources of the ascending `blocks`.
    fn vote_on_blocks(
        &self,
        blocks: &[u64],
        table: &Table<F>,
        window: &Window<F>,
        pass: Pass,
        partition: &mut PartitionOutcome<F>,
        task: &mut TaskOutput,
    ) -> (Vec<PrefixVote>, Patch<F>) {
        let list_sources = |block| (block * SOURCES_PER_BLOCK as u64..).take(SOURCES_PER_BLOCK);
        let sources = Vec::from_iter(blocks.iter().flat_map(list_sources));
        let table = table.copy_sources(&mut partition.cursor, &sources);
        let entries = blocks.iter().flat_map(|&block| window.get_block_entries(block));
        let window = Window::from_entries(Vec::from_iter(entries.copied()));
        let (votes, window) =
            self.vote_on_partition(&table, &window, pass, &mut partition.blocks, task);
        (votes, Patch { sources, entries: Arc::unwrap_or_clone(window.entries) })
    }

    /// Returns the votes and the new window. A preparation updates `blocks`.
    fn vote_on_partition(
        &self,
        table: &Table<F>,
        window: &Window<F>,
        pass: Pass,
        blocks: &mut HashMap<u64, PreparedBlock>,
        task: &mut TaskOutput,
    ) -> (Vec<PrefixVote>, Window<F>) {
        let threshold = self.get_threshold();
        let create_voter = || Voter::new(threshold, table.dropped_source_count);
        let (mut epoch_voter, mut window_voter) = (create_voter(), create_voter());
        let max_noise_count = self.max_entry_count / PROVISIONAL_DIVISOR;
        let added_count = table.count_rows().min(max_noise_count / F::PARTITION_COUNT);
        let mut update = WindowUpdate::new(window, added_count, self.epoch, self.rules);
        let mut targets = TargetSet::new(self.rules.scan_min_destinations);
        let mut tallies = Vec::new();
        let measure_zones = |noise: Option<Noise>| {
            noise.map(|noise| noise.measure_raised_zones(threshold)).unwrap_or_default()
        };
        table.visit_blocks(|rows, epoch_tallies| {
            let block = get_block::<F>(rows[0].get_host());
            update.skip_to_block(block, |tally| window_voter.add_inactive_host(&tally));
            let (position, had_noise) =
                (update.get_position(), update.has_noise_entries(epoch_tallies));
            let mut epoch_noise = table.estimate_probe_noise(epoch_tallies);
            let mut add_all_hosts = || {
                update.add_block(rows, epoch_tallies, false, &mut tallies);
                Noise::estimate_from_probes::<F>(&tallies)
            };
            match pass {
                Pass::Preparation => {
                    let state = blocks.entry(block).or_default();
                    state.is_deferred |= add_all_hosts().or(epoch_noise).is_some() || had_noise;
                    // A repeated probe would withdraw this vote.
                    state.is_deferred |= tallies.iter().any(|tally| tally.scans_service);
                    state.candidate_count += count_noise_candidates::<F>(epoch_tallies)
                        .max(count_noise_candidates::<F>(&tallies));
                    if state.is_deferred {
                        return;
                    }
                    state.has_votes = true;
                }
                Pass::Close { has_all_noise } => {
                    let zones = measure_zones(epoch_noise);
                    task.noise_record_count += zones.record_count;
                    if had_noise
                        || zones.source_count > 0
                        || measure_zones(add_all_hosts()).source_count > 0
                    {
                        let has_votes = blocks.get(&block).is_some_and(|it| it.has_votes);
                        update.restore_position(position);
                        update.mark_history(epoch_tallies, has_all_noise);
                        if epoch_tallies.iter().any(|tally| tally.history != History::New) {
                            epoch_noise = table.estimate_probe_noise(epoch_tallies);
                        }
                        let zones = epoch_noise.map_or_else(RaisedZones::default, |noise| {
                            noise.mark_active_scanners::<F>(epoch_tallies);
                            noise.mark_noise::<F>(epoch_tallies, threshold)
                        });
                        if zones.source_count > 0 {
                            task.has_invalid_votes |= has_votes;
                            task.has_lost_probes |= !has_all_noise;
                            task.epoch_zones.merge_zones(zones);
                            epoch_voter.add_block(epoch_tallies, rows, &mut task.output, |group| {
                                targets.clear_targets();
                                for row in group.list_rows(rows) {
                                    targets.insert_latest_target(Target::from_row(row));
                                }
                                targets.is_scan()
                            });
                        }
                        update.add_block(rows, epoch_tallies, has_all_noise, &mut tallies);
                        if let Some(noise) = Noise::estimate_from_probes::<F>(&tallies) {
                            let zones = noise.mark_noise::<F>(&mut tallies, threshold);
                            task.has_invalid_votes |= has_votes && zones.source_count > 0;
                            task.window_zones.merge_zones(zones);
                        }
                    }
                }
            }
            window_voter.add_block(&tallies, rows, &mut task.output, |group| {
                update.is_scan(group.list_indices())
            });
        });
        update.skip_to_block(u64::MAX, |tally| window_voter.add_inactive_host(&tally));
        let mut votes = window_voter.finish_votes();
        votes.extend(epoch_voter.finish_votes());
        let window = update.finish_window();
        if F::FAMILY == Family::Ipv6 {
            add_ancestor_votes(&window.entries, self.epoch, self.rules, &mut votes);
        }
        (votes, window)
    }
}

impl<F: AddressFamily> PartitionOutcome<F> {
    /// Returns the digests and the part of `window` of the ascending `sources`.
    fn copy_sources(
        &mut self,
        window: &Window<F>,
        sources: &[u64],
    ) -> (Vec<(u64, u64)>, Window<F>) {
        let get_source = |&(source, _): &(u64, u64)| source;
        let [entry_index, digest_index] = self.indices.get_or_insert_with(|| {
            let entry_index = SourceIndex::new(&window.entries, Entry::get_source);
            [entry_index, SourceIndex::new(&self.digests, get_source)]
        });
        let entries = entry_index.copy_items(&window.entries, sources, Entry::get_source);
        let digests = digest_index.copy_items(&self.digests, sources, get_source);
        (digests, Window::from_entries(entries))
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
