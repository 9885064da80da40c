//! Merging the probes of an epoch into the scan window.

use sodalis_protocol::Epoch;

use crate::address::AddressFamily;
use crate::scan::noise::{Depth, History, Tally, get_block, get_zone};
use crate::scan::row::{COUNT_SCALE, ENOUGH_FOLDED_TARGETS, Row};
use crate::scan::sorting::take_group;
use crate::scan::targets::{Target, TargetSet};
use crate::scan::unused_space::recurrence::{
    HostProbes, MIN_RETAINED_PROVISIONAL_COUNT, ZoneNoise, get_unexpired_entries,
};
use crate::scan::unused_space::service_scan::is_service_scan;
use crate::scan::unused_space::window::{Entry, Window};
use crate::settings::Rules;

/// A host's older entries are dropped once its newer ones are a scan, and reach the threshold and
/// this count, which is above the host floor of any noise that counts in the window.
const MIN_RETAINED_PROBE_COUNT: u32 = 8;

/// Builds the window that ends with `epoch`, one block at a time in ascending order.
pub struct WindowUpdate<'a, F: AddressFamily> {
    old_entries: &'a [Entry<F>],
    new_entries: Vec<Entry<F>>,
    epoch: Epoch,
    rules: &'a Rules,
    targets: TargetSet,
    /// One for each tally of the latest block.
    hosts: Vec<HostEntries>,
}

#[derive(Clone, Copy)]
struct HostEntries {
    /// The index in `new_entries` of the first.
    start: u32,
    /// Whether their targets are a scan.
    is_scan: bool,
}

impl<'a, F: AddressFamily> WindowUpdate<'a, F> {
    /// Reserves room for `added_count` more entries than `window` has, so that a full one is not doubled.
    pub fn new(window: &'a Window<F>, added_count: usize, epoch: Epoch, rules: &'a Rules) -> Self {
        Self {
            old_entries: &window.entries,
            new_entries: Vec::with_capacity(window.entries.len() + added_count),
            epoch,
            rules,
            targets: TargetSet::new(rules.scan_min_destinations),
            hosts: Vec::new(),
        }
    }

    /// Copies the hosts that precede `block`, and passes the totals of the scanning ones to
    /// `add_tally`.
    pub fn skip_to_block(&mut self, block: u64, mut add_tally: impl FnMut(Tally)) {
        let add_host = |tally, is_scan| {
            if is_scan {
                add_tally(tally);
            }
        };
        self.copy_hosts(|host| get_block::<F>(host) < block, add_host);
    }

    /// Returns the state between two blocks.
    pub fn get_position(&self) -> (&'a [Entry<F>], usize) {
        (self.old_entries, self.new_entries.len())
    }

    /// Undoes the blocks since [`Self::get_position`].
    pub fn restore_position(&mut self, (old_entries, new_count): (&'a [Entry<F>], usize)) {
        self.old_entries = old_entries;
        self.new_entries.truncate(new_count);
    }

    /// Returns whether a host of `tallies`, which are of the next block, has provisional entries.
    pub fn has_noise_entries(&self, tallies: &[Tally]) -> bool {
        let last_host = tallies.last().map_or(0, |tally| tally.host);
        let entries = self.old_entries.iter().take_while(|entry| entry.get_host() <= last_host);
        entries.filter(|entry| entry.is_provisional()).any(|entry| {
            tallies.binary_search_by_key(&entry.get_host(), |tally| tally.host).is_ok()
        })
    }

    /// Sets the history of the `tallies` of the next block. Recurrence can be judged only if
    /// `has_all_noise`, that is if the memory limit has not removed hosts from `tallies`.
    pub fn mark_history(&self, tallies: &mut [Tally], has_all_noise: bool) {
        let min_probes = u64::from(self.rules.scan_min_probes);
        let mut entries = self.old_entries;
        let window = (self.epoch, self.rules.window_epochs);
        for tallies in tallies.chunk_by_mut(|a, b| get_zone::<F>(a.host) == get_zone::<F>(b.host)) {
            let zone = get_zone::<F>(tallies[0].host);
            let zone_entries =
                take_group(&mut entries, zone, |entry| get_zone::<F>(entry.get_host()));
            let (mut remaining_entries, mut zone_noise) = (zone_entries, None);
            for index in 0..if zone_entries.is_empty() { 0 } else { tallies.len() } {
                let entries =
                    take_group(&mut remaining_entries, tallies[index].host, Entry::get_host);
                let entries = get_unexpired_entries(entries, window);
                let counted_entries = entries.iter().filter(|entry| !entry.is_provisional());
                if counted_entries.map(Entry::count_probes).sum::<u64>() >= min_probes {
                    tallies[index].history = History::Known;
                }
                let host = HostProbes::new(entries, &tallies[index], self.epoch, min_probes);
                if let Some(host) = host.filter(|_| has_all_noise)
                    && (zone_noise
                        .get_or_insert_with(|| ZoneNoise::new(zone_entries, tallies, window)))
                    .is_recurring::<F>(host)
                {
                    tallies[index].history = History::Recurring;
                }
            }
        }
    }

    /// Adds the hosts of `epoch_tallies` that are not noise, and the others provisionally if
    /// `admits_noise`. Replaces `window_tallies` by the window's totals in their block.
    pub fn add_block(
        &mut self,
        rows: &[Row<F>],
        epoch_tallies: &[Tally],
        admits_noise: bool,
        window_tallies: &mut Vec<Tally>,
    ) {
        let block = get_block::<F>(rows[0].get_host());
        window_tallies.clear();
        self.hosts.clear();
        for tally in epoch_tallies.iter().filter(|tally| admits_noise || tally.depth == Depth::Host)
        {
            self.copy_hosts(|host| host < tally.host, |old, _| window_tallies.push(old));
            let (rows, probe_count) = (&rows[tally.get_row_range()], tally.count / COUNT_SCALE);
            let start = self.new_entries.len();
            if tally.depth == Depth::Host {
                self.add_rows(rows, probe_count);
                let count = self.copy_host(tally.host, start, probe_count, tally.history);
                let meets_threshold = self.targets.is_scan()
                    && count >= u64::from(self.rules.scan_min_probes) * COUNT_SCALE;
                let min_count = self.rules.scan_min_service_addresses;
                let scans_service =
                    !meets_threshold && is_service_scan(&self.new_entries[start..], min_count);
                window_tallies.push(Tally { count, scans_service, ..tally.clone() });
            } else {
                let entry =
                    Entry::new(rows[0].host, self.epoch, Target::from_row(&rows[0]), probe_count);
                self.new_entries.push(
                    entry.with_provisional(true).with_single_packet(rows[0].is_single_packet()),
                );
                window_tallies.extend(self.copy_inactive_host(tally.host, start));
            }
        }
        self.copy_hosts(|host| get_block::<F>(host) == block, |old, _| window_tallies.push(old));
    }

    /// Returns whether the targets of the latest block's tallies at `indices` are a scan.
    #[inline]
    pub fn is_scan(&mut self, indices: impl Iterator<Item = usize> + Clone) -> bool {
        if indices.clone().any(|index| self.hosts[index].is_scan) {
            return true;
        }
        self.targets.clear_targets();
        for index in indices {
            let next = self.hosts.get(index + 1);
            let end = next.map_or(self.new_entries.len(), |next| next.start as usize);
            for entry in &self.new_entries[self.hosts[index].start as usize..end] {
                self.targets.insert_target(entry.get_target());
            }
        }
        self.targets.is_scan()
    }

    pub fn finish_window(self) -> Window<F> {
        Window::from_entries(self.new_entries)
    }

    fn is_unexpired(&self, entry: &Entry<F>) -> bool {
        entry.get_age(self.epoch) < self.rules.window_epochs
    }

    /// Adds the entries for the `probe_count` probes in the `rows` of one host, and leaves their
    /// targets in `self.targets`.
    #[inline]
    fn add_rows(&mut self, rows: &[Row<F>], probe_count: u64) {
        let has_single_packets = rows.iter().all(Row::is_single_packet);
        let create_entry = |target, count| {
            Entry::new(rows[0].host, self.epoch, target, count)
                .with_single_packet(has_single_packets)
        };
        if self.targets.fold_targets(rows) == ENOUGH_FOLDED_TARGETS {
            self.targets.insert_target(Target::ENOUGH);
            self.new_entries.push(create_entry(Target::ENOUGH, probe_count));
            return;
        }
        self.targets.clear_targets();
        let first_target = Target::from_row(&rows[0]);
        self.targets.insert_target(first_target);
        let mut remaining_count = probe_count;
        for target in rows[1..].iter().map(Target::from_row) {
            if self.targets.insert_target(target) {
                self.new_entries.push(create_entry(target, 1));
                remaining_count -= 1;
            }
        }
        self.new_entries.push(create_entry(first_target, remaining_count));
    }

    #[inline]
    fn copy_hosts(
        &mut self,
        is_copied: impl Fn(u64) -> bool,
        mut add_tally: impl FnMut(Tally, bool),
    ) {
        while let Some(host) = self.old_entries.first().map(Entry::get_host)
            && is_copied(host)
        {
            if let Some(tally) = self.copy_inactive_host(host, self.new_entries.len()) {
                add_tally(tally, self.targets.is_scan());
            }
        }
    }

    #[inline]
    fn copy_inactive_host(&mut self, host: u64, start: usize) -> Option<Tally> {
        self.targets.clear_targets();
        let count = self.copy_host(host, start, 0, History::New);
        (count > 0).then(|| Tally::new(host, count, 0..0))
    }

    /// Copies the unexpired entries of `host` that are still needed after the `probe_count` probes
    /// of its entries from index `start` on. Returns the host's total, times [`COUNT_SCALE`].
    #[inline]
    fn copy_host(
        &mut self,
        host: u64,
        start: usize,
        mut probe_count: u64,
        history: History,
    ) -> u64 {
        let mut retained_count =
            u64::from(self.rules.scan_min_probes.max(MIN_RETAINED_PROBE_COUNT));
        let retained_provisional_count = retained_count.max(MIN_RETAINED_PROVISIONAL_COUNT);
        if history == History::Recurring {
            retained_count = retained_provisional_count;
        }
        let mut provisional_count = 0;
        while let Some((&entry, remaining_entries)) = self.old_entries.split_first()
            && entry.get_host() == host
        {
            self.old_entries = remaining_entries;
            if !self.is_unexpired(&entry) {
                continue;
            }
            if entry.is_provisional() && history != History::Recurring {
                if provisional_count < retained_provisional_count {
                    provisional_count += entry.count_probes();
                    self.new_entries.push(entry);
                }
            } else if self.targets.insert_target(entry.get_target()) || probe_count < retained_count
            {
                probe_count += entry.count_probes();
                self.new_entries.push(entry.with_provisional(false));
            }
        }
        if probe_count > 0 {
            self.hosts.push(HostEntries { start: start as u32, is_scan: self.targets.is_scan() });
        }
        probe_count * COUNT_SCALE
    }
}
