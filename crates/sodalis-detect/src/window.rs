//! The probes of each host in the trailing scan window.

use sodalis_protocol::Epoch;

use crate::address::AddressFamily;
use crate::noise::{Depth, Tally, get_block};
use crate::partition::{create_partitions, get_partition};
use crate::row::{COUNT_SCALE, Row};
use crate::saved_window::{SavedEntry, SavedFamily};
use crate::settings::{Rules, Structure};

/// A host's older entries are dropped once its newer ones reach the threshold and this count, which
/// is above the host floor of any noise that enters the window.
const MIN_RETAINED_PROBE_COUNT: u32 = 8;

/// The probes of one host in one epoch.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Entry<F: AddressFamily> {
    host: F::Host,
    /// The low bits of the epoch number.
    epoch: u32,
    probe_count: u32,
}

impl<F: AddressFamily> Entry<F> {
    fn get_host(&self) -> u64 {
        { self.host }.into()
    }
}

fn sum_probes<F: AddressFamily>(entries: &[Entry<F>]) -> u32 {
    entries.iter().fold(0, |sum, entry| sum.saturating_add(entry.probe_count))
}

/// One partition's entries of the closed epochs, sorted by host and then newest first.
#[derive(Default)]
pub struct Window<F: AddressFamily> {
    entries: Vec<Entry<F>>,
    /// The low bits of the last closed epoch.
    epoch: u32,
}

impl<F: AddressFamily> Window<F> {
    pub fn count_probes(&self, host: u64) -> u32 {
        let start = self.entries.partition_point(|entry| entry.get_host() < host);
        let end = self.entries.partition_point(|entry| entry.get_host() <= host);
        sum_probes(&self.entries[start..end])
    }

    /// Returns a predicate for whether a host reached the scan threshold. Its calls must have
    /// ascending hosts.
    pub fn create_known_host_test(&self, rules: &Rules) -> impl FnMut(u64) -> bool {
        let min_probes = rules.scan_min_probes;
        let hosts = self.list_hosts().filter(move |entries| sum_probes(entries) >= min_probes);
        let mut hosts = hosts.map(|entries| entries[0].get_host()).peekable();
        move |host| {
            while hosts.next_if(|&known_host| known_host < host).is_some() {}
            hosts.peek() == Some(&host)
        }
    }

    pub fn count_entries(windows: &[Self]) -> usize {
        windows.iter().map(|window| window.entries.len()).sum()
    }

    pub fn save_partitions(windows: &[Self], last_noisy_epoch: Option<Epoch>) -> SavedFamily {
        let epoch = windows[0].epoch;
        let mut entries = Vec::with_capacity(Self::count_entries(windows));
        entries.extend(windows.iter().flat_map(|window| &window.entries).map(|entry| SavedEntry {
            host: entry.get_host(),
            age: epoch.wrapping_sub(entry.epoch),
            probe_count: entry.probe_count,
        }));
        SavedFamily { epoch, last_noisy_epoch, entries }
    }

    /// The next update drops the entries that have expired since `saved` was created.
    pub fn restore_partitions(saved: SavedFamily) -> Vec<Self> {
        let mut windows: Vec<Self> = create_partitions::<F, _>();
        for SavedEntry { host, age, probe_count } in saved.entries {
            let (entries, epoch) =
                (&mut windows[get_partition::<F>(host)].entries, saved.epoch.wrapping_sub(age));
            entries.extend(host.try_into().map(|host| Entry { host, epoch, probe_count }));
        }
        for window in &mut windows {
            window.epoch = saved.epoch;
            window.entries.sort_by_key(Entry::get_host);
        }
        windows
    }

    fn list_hosts(&self) -> impl Iterator<Item = &[Entry<F>]> {
        self.entries.chunk_by(|a, b| a.get_host() == b.get_host())
    }

    /// Starts to build the window that ends with `epoch`.
    pub fn start_update(&self, epoch: Epoch, rules: &Rules) -> WindowUpdate<'_, F> {
        WindowUpdate {
            old_entries: &self.entries,
            new_entries: Vec::with_capacity(self.entries.len()),
            epoch: epoch.0 as u32,
            window_epochs: rules.window_epochs,
            retained_probe_count: rules.scan_min_probes.max(MIN_RETAINED_PROBE_COUNT),
        }
    }

    /// Enforces the memory limit on all `windows`. Returns the number of dropped entries, and
    /// whether a dropped host had reached the threshold.
    ///
    /// Hosts are dropped by lowest count and then by age. Among spoofed hosts that shortens the
    /// window uniformly, so the remaining noise is still Poisson distributed.
    pub fn enforce_limit(windows: &mut [Self], rules: &Rules) -> (usize, bool) {
        let max_entry_count = rules.get_budget_bytes(Structure::Window) / size_of::<Entry<F>>();
        let old_entry_count = Self::count_entries(windows);
        if old_entry_count <= max_entry_count {
            return (0, false);
        }
        let epoch = windows[0].epoch;
        // The probes short of the threshold in the high byte, and the age in the low byte.
        let get_rank = |entries: &[Entry<F>]| {
            let deficit = rules.scan_min_probes.saturating_sub(sum_probes(entries));
            let age = epoch.wrapping_sub(entries[0].epoch);
            (deficit.min(255) << 8 | age.min(255)) as usize
        };
        let mut entry_counts = vec![0; 1 << 16];
        for entries in windows.iter().flat_map(Self::list_hosts) {
            entry_counts[get_rank(entries)] += entries.len();
        }
        let scanner_entry_count: usize = entry_counts[..1 << 8].iter().sum();
        let mut retained_count = 0;
        let fitting_ranks = entry_counts.into_iter().take_while(|entry_count| {
            retained_count += entry_count;
            retained_count <= max_entry_count
        });
        // The best rank is never dropped whole: its hosts fill the window in a fixed order.
        let rank_limit = fitting_ranks.count().max(1);
        let mut remaining_count = max_entry_count;
        for window in &mut *windows {
            let hosts = window.list_hosts().filter(|entries| get_rank(entries) < rank_limit);
            window.entries = hosts.flatten().copied().take(remaining_count).collect();
            remaining_count -= window.entries.len();
        }
        (old_entry_count - Self::count_entries(windows), scanner_entry_count > max_entry_count)
    }
}

/// Merges the open epoch into the window, one block at a time in ascending order.
pub struct WindowUpdate<'a, F: AddressFamily> {
    old_entries: &'a [Entry<F>],
    new_entries: Vec<Entry<F>>,
    epoch: u32,
    window_epochs: u32,
    retained_probe_count: u32,
}

impl<F: AddressFamily> WindowUpdate<'_, F> {
    /// Adds the hosts of `epoch_tallies` that are not noise, and replaces `window_tallies` by the
    /// window's totals in their block.
    pub fn add_block(
        &mut self,
        rows: &[Row<F>],
        epoch_tallies: &[Tally],
        window_tallies: &mut Vec<Tally>,
    ) {
        let block = get_block::<F>(rows[0].get_host());
        window_tallies.clear();
        for tally in epoch_tallies.iter().filter(|tally| tally.depth == Depth::Host) {
            self.copy_hosts(|host| host < tally.host, |old| window_tallies.push(old));
            let probe_count = (tally.count / COUNT_SCALE).try_into().unwrap_or(u32::MAX);
            let host = rows[tally.rows.start as usize].host;
            self.new_entries.push(Entry { host, epoch: self.epoch, probe_count });
            let count = self.copy_host(tally.host, probe_count);
            window_tallies.push(Tally { count, ..tally.clone() });
        }
        self.copy_hosts(|host| get_block::<F>(host) == block, |old| window_tallies.push(old));
    }

    /// Copies the hosts that precede `block`, and passes their totals to `add_tally`.
    pub fn skip_to_block(&mut self, block: u64, add_tally: impl FnMut(Tally)) {
        self.copy_hosts(|host| get_block::<F>(host) < block, add_tally);
    }

    pub fn finish_window(self) -> Window<F> {
        Window { entries: self.new_entries, epoch: self.epoch }
    }

    #[inline]
    fn copy_hosts(&mut self, is_copied: impl Fn(u64) -> bool, mut add_tally: impl FnMut(Tally)) {
        while let Some(host) = self.old_entries.first().map(Entry::get_host)
            && is_copied(host)
        {
            let count = self.copy_host(host, 0);
            if count > 0 {
                let depth = Depth::Host;
                add_tally(Tally { host, count, rows: 0..0, record_weight: 1, depth });
            }
        }
    }

    /// Copies the unexpired entries of `host` that are still needed after `probe_count` newer
    /// probes. Returns the host's total, times [`COUNT_SCALE`].
    #[inline]
    fn copy_host(&mut self, host: u64, mut probe_count: u32) -> u64 {
        while let Some((entry, remaining_entries)) = self.old_entries.split_first()
            && entry.get_host() == host
        {
            self.old_entries = remaining_entries;
            let age = self.epoch.wrapping_sub(entry.epoch);
            if age < self.window_epochs && probe_count < self.retained_probe_count {
                probe_count = probe_count.saturating_add(entry.probe_count);
                self.new_entries.push(*entry);
            }
        }
        u64::from(probe_count) * COUNT_SCALE
    }
}
