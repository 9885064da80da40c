//! The rule for slow scans of unused space.
//!
//! The [`log`] keeps each host's first probes since its source's last turn in the [`schedule`]. At the next
//! turn, the [`rule`] judges them once. All members vote in that same epoch, so a vote is repeated only if
//! that epoch has no published result; see [`turns`].

mod log;
mod rule;
mod schedule;
mod turns;

use std::collections::hash_map;
use std::mem;

use foldhash::HashMap;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::LayoutKey;

use self::log::{Entry, Segment};
pub use self::log::{LogChanges, ProbeLog};
use self::schedule::Schedule;
use self::turns::{Turn, Turns};
use crate::address::{AddressFamily, RangeSet};
use crate::report::output::Output;
use crate::scan::row::Row;
use crate::scan::targets::Target;
use crate::scan::unused_space::table::Table;
use crate::secret::{NoiseKey, SecretLimit};
use crate::settings::{Rules, Structure};

/// Beyond [`get_max_entry_count`], a host adds this many returns to its first target. They show that it is
/// a client that goes through a long list of addresses again and again.
const MAX_RETURN_COUNT: u32 = rule::MIN_RETRY_COUNT as u32;

/// The entries of a host that may repeat a recent target without counting towards [`get_max_entry_count`].
/// Linux retransmits a SYN in up to 4 later epochs of 10 s.
const MAX_REPEAT_COUNT: u8 = 4 * 17;

/// The probes of an epoch that has been closed.
pub struct ClosedProbes<F: AddressFamily> {
    pub tables: Vec<Table<F>>,
    /// Whether a memory limit has dropped some of them.
    pub has_lost_probes: bool,
}

/// What the log has of one host in its latest window.
#[derive(Clone, Copy)]
struct HostState {
    /// See [`Schedule::get_window_number`].
    window_number: u8,
    /// Without those in `repeat_count`.
    entry_count: u16,
    /// See [`MAX_REPEAT_COUNT`].
    repeat_count: u8,
    first_target_hash: u32,
}

impl HostState {
    fn new(window_number: u8, first_target: Target) -> Self {
        Self {
            window_number,
            entry_count: 0,
            repeat_count: 0,
            first_target_hash: hash_target(first_target),
        }
    }

    /// Counts an entry that repeats a recent target, and returns whether there was room for it.
    fn add_repeat(&mut self) -> bool {
        let has_room = self.repeat_count < MAX_REPEAT_COUNT;
        self.repeat_count += u8::from(has_room);
        has_room
    }
}

fn hash_target(target: Target) -> u32 {
    (target.0 ^ target.0 >> 32) as u32
}

/// Returns the entries that a host may add in one window: enough for every pattern of a scan.
fn get_max_entry_count(rules: &Rules) -> u32 {
    let max_count = u32::from(u16::MAX) - MAX_RETURN_COUNT;
    rules.scan_min_probes.max(4 * rules.scan_min_destinations - 3).min(max_count)
}

#[derive(Default)]
pub struct SlowScans<F: AddressFamily> {
    schedule: Schedule,
    /// See [`rule::get_retry_delay`].
    retry_delay: u32,
    log: ProbeLog<F>,
    /// The entries of all segments of `log`.
    entry_count: usize,
    hosts: HashMap<F::Host, HostState>,
    /// The epoch from which the size limit is drawn: the first since the start or the last overflow.
    limit_epoch: Option<Epoch>,
    turns: Turns<F>,
    /// The votes of the open epoch, if they have been computed ahead of its close.
    prepared_votes: Option<(Epoch, Output)>,
}

impl<F: AddressFamily> SlowScans<F> {
    pub fn new(rules: &Rules) -> Self {
        let mut scans = Self::default();
        scans.update_rules(rules);
        scans
    }

    pub fn update_rules(&mut self, rules: &Rules) {
        self.retry_delay = rule::get_retry_delay(rules);
        let mut schedule = self.schedule;
        schedule.epoch_count = rules.slow_window_epochs;
        self.set_schedule(schedule);
    }

    pub fn set_layout_key(&mut self, key: &LayoutKey) {
        self.set_schedule(self.schedule.with_layout_key(key));
    }

    fn set_schedule(&mut self, schedule: Schedule) {
        self.prepared_votes = None;
        if mem::replace(&mut self.schedule, schedule) != schedule {
            self.restore_probes(self.save_probes());
        }
    }

    pub fn save_probes(&self) -> ProbeLog<F> {
        self.log.clone()
    }

    /// Replaces the probes by those of `log`, which may have been written under another schedule.
    pub fn restore_probes(&mut self, log: ProbeLog<F>) {
        let schedule = self.schedule;
        *self = Self { schedule, retry_delay: self.retry_delay, ..Self::default() };
        if schedule.epoch_count == 0 {
            return;
        }
        self.log.last_incomplete_epoch = log.last_incomplete_epoch;
        for Segment { epoch, entries } in log.segments {
            for entry in entries.iter() {
                let is_repeat =
                    self.list_recent_targets(entry, epoch).contains(&entry.get_target());
                let state = self.update_host_state(entry, epoch);
                if !(is_repeat && state.add_repeat()) {
                    state.entry_count += 1;
                }
            }
            self.append_segment(epoch, entries.to_vec());
        }
    }

    /// Returns the state of the host of `entry`, which starts anew if its turn has passed before `epoch`.
    fn update_host_state(&mut self, entry: &Entry<F>, epoch: Epoch) -> &mut HostState {
        let window_number = self.schedule.get_window_number::<F>(entry.get_host(), epoch);
        let new_state = HostState::new(window_number, entry.get_target());
        let state = self.hosts.entry(entry.host).or_insert(new_state);
        if state.window_number != window_number || state.entry_count == u16::MAX {
            *state = new_state;
        }
        state
    }

    /// Returns the targets of the host of `entry` whose probes in `epoch` may be retransmissions.
    fn list_recent_targets(&self, entry: &Entry<F>, epoch: Epoch) -> Vec<Target> {
        let (key, mut targets) = (self.get_sort_key(entry), Vec::new());
        if self.hosts.get(&{ entry.host }).is_none_or(|it| it.repeat_count >= MAX_REPEAT_COUNT) {
            return targets;
        }
        let is_recent = |segment: &&Segment<F>| segment.epoch + self.retry_delay.into() > epoch;
        for Segment { entries, .. } in self.log.segments.iter().rev().take_while(is_recent) {
            let start = entries.partition_point(|it| self.get_sort_key(it) < key);
            let entries = entries[start..].iter().take_while(|it| it.get_host() == key.1);
            targets.extend(entries.map(Entry::get_target));
        }
        targets
    }

    fn get_sort_key(&self, entry: &Entry<F>) -> (u32, u64) {
        (self.schedule.get_phase::<F>(entry.get_host()), entry.get_host())
    }

    fn append_segment(&mut self, epoch: Epoch, mut entries: Vec<Entry<F>>) {
        entries.sort_by_cached_key(|entry| self.get_sort_key(entry));
        self.entry_count += entries.len();
        self.log.segments.push_back(Segment { epoch, entries: entries.into() });
    }

    /// Removes the segments that neither `epoch` nor a later one votes on, and those after `epoch`.
    fn remove_expired_segments(&mut self, epoch: Epoch) {
        if self.log.segments.back().is_some_and(|segment| segment.epoch > epoch) {
            self.log.segments.retain(|segment| segment.epoch <= epoch);
            self.restore_probes(self.save_probes());
        }
        let schedule = self.schedule;
        let is_expired = |it: &mut Segment<F>| it.epoch + schedule.epoch_count.into() < epoch;
        while let Some(segment) = self.log.segments.pop_front_if(is_expired) {
            self.entry_count -= segment.entries.len();
            for entry in segment.entries.iter() {
                let window_number =
                    schedule.get_window_number::<F>(entry.get_host(), segment.epoch);
                if let hash_map::Entry::Occupied(state) = self.hosts.entry(entry.host)
                    && state.get().window_number == window_number
                {
                    state.remove();
                }
            }
        }
    }

    /// Adds the `probes` of the closed `epoch`. Returns the number of hosts that had no room.
    ///
    /// No limit selects among hosts, because a prober would count which of its own remain, and subtract.
    /// An epoch with the hosts of a spoofed flood is skipped whole, and a full log is discarded whole.
    pub fn add_probes(
        &mut self,
        epoch: Epoch,
        ClosedProbes { mut tables, has_lost_probes }: ClosedProbes<F>,
        noise_key: &NoiseKey,
        rules: &Rules,
    ) -> usize {
        self.remove_expired_segments(epoch);
        tables.iter_mut().for_each(Table::sort_rows);
        let host_count = tables.iter().map(|table| table.count_hosts_and_sources()[0]).sum();
        let capacity = rules.get_budget_bytes(Structure::SlowWindow);
        let max_epoch_bytes = noise_key.draw_varying_limit(
            SecretLimit::SlowEpochBytes,
            epoch.0 as u32,
            capacity / 16..capacity / 8,
        );
        let is_skipped =
            has_lost_probes || Self::count_bytes(host_count, host_count) > max_epoch_bytes;
        let dropped_count = if is_skipped {
            host_count
        } else {
            let max_bytes = self.draw_size_limit(epoch, capacity, noise_key);
            let max_bytes = max_bytes.saturating_sub(self.turns.count_bytes());
            self.append_tables(epoch, &tables, max_bytes, rules)
        };
        if is_skipped || dropped_count > 0 {
            self.log.last_incomplete_epoch = Some(epoch);
        }
        dropped_count
    }

    fn count_bytes(entry_count: usize, host_count: usize) -> usize {
        // A hash table that has just doubled has over two slots for each host.
        entry_count * size_of::<Entry<F>>() + host_count * 2 * size_of::<(F::Host, HostState)>()
    }

    /// Returns the size at which the log overflows. Each overflow shows a prober one sum of the ordinary
    /// probes and of two secrets. The limit is new after each overflow, so that sums cannot be subtracted.
    /// The padding is constant, so that they cannot be averaged. It grows with the segments as ordinary
    /// probes do, so that filling a discarded log does not show it by itself.
    fn draw_size_limit(&mut self, epoch: Epoch, capacity: usize, noise_key: &NoiseKey) -> usize {
        let (time, quarter) = (self.limit_epoch.get_or_insert(epoch).0 as u32, capacity / 4);
        let padding = noise_key.draw_varying_limit(SecretLimit::SlowPaddingBytes, 0, 0..quarter);
        noise_key.draw_varying_limit(SecretLimit::SlowWindowBytes, time, 3 * quarter..capacity)
            - (padding * self.log.segments.len() / self.schedule.epoch_count as usize).min(padding)
    }

    /// Appends the segment of `epoch`, even if it is empty. If that exceeds `max_bytes`, discards the log
    /// instead, and returns the number of its hosts.
    fn append_tables(
        &mut self,
        epoch: Epoch,
        tables: &[Table<F>],
        max_bytes: usize,
        rules: &Rules,
    ) -> usize {
        let mut entries = Vec::new();
        let rows = tables.iter().map(Table::get_rows);
        for rows in rows.flat_map(|rows| rows.chunk_by(|a, b| a.get_host() == b.get_host())) {
            self.add_host_rows(rows, epoch, rules, &mut entries);
            if Self::count_bytes(self.entry_count + entries.len(), self.hosts.len()) > max_bytes {
                let discarded_count = self.hosts.len();
                *self = Self {
                    schedule: self.schedule,
                    retry_delay: self.retry_delay,
                    ..Self::default()
                };
                return discarded_count;
            }
        }
        self.append_segment(epoch, entries);
        0
    }

    /// Appends to `entries` those targets among the `rows` of one host that can still change its verdict.
    fn add_host_rows(
        &mut self,
        rows: &[Row<F>],
        epoch: Epoch,
        rules: &Rules,
        entries: &mut Vec<Entry<F>>,
    ) {
        let max_count = get_max_entry_count(rules);
        let first_entry = Entry::from_rows(&rows[..1]);
        let entry_count = self.update_host_state(&first_entry, epoch).entry_count;
        let recent_targets = match u32::from(entry_count) {
            count if (1..max_count).contains(&count) => {
                self.list_recent_targets(&first_entry, epoch)
            }
            _ => Vec::new(),
        };
        let state = self.update_host_state(&first_entry, epoch);
        let first_target_hash = state.first_target_hash;
        let is_first_target =
            |row: &Row<F>| hash_target(Target::from_destination(row)) == first_target_hash;
        let mut rows = match u32::from(state.entry_count) {
            count if count < max_count => rows.to_vec(),
            count if count < max_count + MAX_RETURN_COUNT => {
                rows.iter().copied().filter(is_first_target).collect()
            }
            _ => return,
        };
        // A restore takes the host's first entry for its first target.
        rows.sort_unstable_by_key(|row| (!is_first_target(row), Target::from_destination(row).0));
        let targets =
            rows.chunk_by(|a, b| Target::from_destination(a) == Target::from_destination(b));
        let end_count = max_count.max(u32::from(entry_count) + 1);
        for rows in targets {
            let entry = Entry::from_rows(rows);
            if recent_targets.contains(&entry.get_target()) && state.add_repeat() {
                entries.push(entry);
            } else if u32::from(state.entry_count) < end_count {
                entries.push(entry);
                state.entry_count += 1;
            }
        }
    }

    /// See [`Turns::record_outcome`].
    pub fn record_outcome(&mut self, epoch: Epoch, repeat_epoch: Option<Epoch>) {
        if self.schedule.epoch_count == 0 {
            return;
        }
        self.turns.record_outcome(epoch, repeat_epoch);
        self.prepared_votes.take_if(|(prepared_epoch, _)| Some(*prepared_epoch) == repeat_epoch);
    }

    fn collect_turn(&self, epoch: Epoch) -> Turn<F> {
        let schedule = self.schedule;
        let due_phase = schedule.get_due_phase(epoch);
        let get_phase = |entry: &Entry<F>| schedule.get_phase::<F>(entry.get_host());
        let is_in_window = |it: Epoch| it < epoch && epoch <= it + schedule.epoch_count.into();
        let mut probes = Vec::new();
        for segment in self.log.segments.iter().filter(|segment| is_in_window(segment.epoch)) {
            let start = segment.entries.partition_point(|entry| get_phase(entry) < due_phase);
            let entries =
                segment.entries[start..].iter().take_while(|it| get_phase(it) == due_phase);
            probes.extend(entries.map(|&entry| (entry, segment.epoch)));
        }
        probes.sort_by_key(|(entry, _)| entry.get_host());
        let is_incomplete = self.log.last_incomplete_epoch.is_some_and(is_in_window);
        Turn { epoch, vote_epoch: epoch, probes, is_incomplete }
    }

    /// Does the work of [`Self::add_votes`] ahead of the close. It depends on no probe of `epoch`.
    pub fn prepare_votes(
        &mut self,
        epoch: Epoch,
        excluded_hosts: &RangeSet<F::Host>,
        rules: &Rules,
    ) {
        let schedule = self.schedule;
        if schedule.epoch_count == 0 || self.prepared_votes.as_ref().is_some_and(|it| it.0 == epoch)
        {
            return;
        }
        for skipped_epoch in self.turns.list_skipped_epochs(epoch, schedule.epoch_count) {
            self.turns.add_turn(self.collect_turn(skipped_epoch), schedule.epoch_count);
        }
        self.turns.apply_outcomes(epoch);
        self.turns.add_turn(self.collect_turn(epoch), schedule.epoch_count);
        let mut output = Output::default();
        let get_source = |(entry, _): &rule::Probe<F>| F::get_source(entry.get_host());
        for turn in self.turns.list_due_turns(epoch) {
            let mut probes = turn.probes.clone();
            probes.retain(|(entry, _)| !excluded_hosts.contains_value(entry.host));
            for probes in probes.chunk_by(|a, b| get_source(a) == get_source(b)) {
                rule::vote_on_source(probes, rules, &mut output);
            }
            output.report.activity.is_incomplete |= turn.is_incomplete;
        }
        self.prepared_votes = Some((epoch, output));
    }

    /// Adds the votes for the slow scanners whose turn is `epoch` to `output`.
    pub fn add_votes(
        &mut self,
        epoch: Epoch,
        excluded_hosts: &RangeSet<F::Host>,
        rules: &Rules,
        output: &mut Output,
    ) {
        self.prepare_votes(epoch, excluded_hosts, rules);
        if let Some((_, votes)) = self.prepared_votes.take() {
            output.report.activity.is_incomplete |= votes.report.activity.is_incomplete;
            output.merge_output(votes);
        }
    }
}
