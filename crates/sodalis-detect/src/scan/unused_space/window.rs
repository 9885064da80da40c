//! The probes of each host in the trailing scan window.

use std::sync::Arc;

use sodalis_protocol::Epoch;

use crate::address::AddressFamily;
use crate::scan::noise::get_block;
use crate::scan::partition::get_partition;
use crate::scan::sorting::replace_groups;
use crate::scan::targets::{Target, TargetSet};
use crate::scan::unused_space::saved_entries::SavedEntries;
use crate::settings::{Rules, Structure};

const IS_PROVISIONAL: u64 = 1 << Target::BITS;
const IS_SINGLE_PACKET: u64 = IS_PROVISIONAL << 1;
const PROBE_COUNT_SHIFT: u32 = Target::BITS + 2;
/// A window has at least this part of its budget, whatever the other family's takes.
const MIN_BUDGET_DIVISOR: usize = 4;
/// A host is summarized at the memory limit if it has met the scan rule within this part of the window.
const SUMMARY_DIVISOR: u32 = 4;

/// Some probes of one host in one epoch.
#[derive(Clone, Copy, PartialEq)]
#[repr(C, packed(4))]
pub struct Entry<F: AddressFamily> {
    host: F::Host,
    /// The low bits of the epoch number.
    epoch: u32,
    /// The target, [`IS_PROVISIONAL`], [`IS_SINGLE_PACKET`] and the probe count.
    bits: u64,
}

impl<F: AddressFamily> Entry<F> {
    /// `probe_count` saturates at 15 bits.
    #[inline]
    pub fn new(host: F::Host, epoch: Epoch, target: Target, probe_count: u64) -> Self {
        let bits = probe_count.min(u64::MAX >> PROBE_COUNT_SHIFT) << PROBE_COUNT_SHIFT | target.0;
        Self { host, epoch: epoch.0 as u32, bits }
    }

    pub fn get_host(&self) -> u64 {
        { self.host }.into()
    }

    pub fn get_source(&self) -> u64 {
        F::get_source(self.get_host())
    }

    /// Returns the epochs from the entry's own to `epoch`.
    pub fn get_age(&self, epoch: Epoch) -> u32 {
        (epoch.0 as u32).wrapping_sub(self.epoch)
    }

    pub fn get_target(&self) -> Target {
        Target(self.bits % IS_PROVISIONAL)
    }

    pub fn count_probes(&self) -> u64 {
        self.bits >> PROBE_COUNT_SHIFT
    }

    /// Returns whether the probes were taken for noise. They count only once their host recurs.
    pub fn is_provisional(&self) -> bool {
        self.bits & IS_PROVISIONAL != 0
    }

    /// Returns whether each of the probes is known to have no retransmission.
    pub fn is_single_packet(&self) -> bool {
        self.bits & IS_SINGLE_PACKET != 0
    }

    #[must_use]
    pub fn with_single_packet(self, is_single_packet: bool) -> Self {
        Self { bits: self.bits | if is_single_packet { IS_SINGLE_PACKET } else { 0 }, ..self }
    }

    #[must_use]
    pub fn with_provisional(self, is_provisional: bool) -> Self {
        let flag = if is_provisional { IS_PROVISIONAL } else { 0 };
        Self { bits: self.bits & !IS_PROVISIONAL | flag, ..self }
    }
}

/// Returns the probes of the `entries` that are not provisional.
fn sum_probes<F: AddressFamily>(entries: &[Entry<F>]) -> u64 {
    entries.iter().filter(|entry| !entry.is_provisional()).map(Entry::count_probes).sum()
}

/// One partition's entries of the closed epochs, sorted by host and then newest first.
#[derive(Default)]
pub struct Window<F: AddressFamily> {
    /// [`SavedEntries`] share them until they are encoded.
    pub entries: Arc<Vec<Entry<F>>>,
    /// What a close has left to [`Self::apply_patches`], oldest first. Only [`Self::count_probes`]
    /// may be called before that.
    pub patches: Vec<Patch<F>>,
}

/// Sorted entries that replace all those of the sorted `sources`.
pub struct Patch<F: AddressFamily> {
    pub sources: Vec<u64>,
    pub entries: Vec<Entry<F>>,
}

impl<F: AddressFamily> Window<F> {
    pub fn from_entries(entries: impl Into<Arc<Vec<Entry<F>>>>) -> Self {
        Self { entries: entries.into(), patches: Vec::new() }
    }

    pub fn count_probes(&self, host: u64) -> u64 {
        let mut patches = self.patches.iter().rev();
        let patch = patches.find(|patch| patch.sources.binary_search(&F::get_source(host)).is_ok());
        let entries = patch.map_or(&*self.entries, |patch| &patch.entries);
        let start = entries.partition_point(|entry| entry.get_host() < host);
        let end = entries.partition_point(|entry| entry.get_host() <= host);
        sum_probes(&entries[start..end])
    }

    pub fn apply_patches(&mut self) {
        for Patch { sources, entries } in std::mem::take(&mut self.patches) {
            replace_groups(Arc::make_mut(&mut self.entries), &sources, &entries, Entry::get_source);
        }
    }

    /// Returns a predicate for whether a host reached the scan threshold. Its calls must have
    /// ascending hosts.
    pub fn create_known_host_test(&self, rules: &Rules) -> impl FnMut(u64) -> bool {
        let min_probes = u64::from(rules.scan_min_probes);
        let hosts = self.list_hosts().filter(move |entries| sum_probes(entries) >= min_probes);
        let mut hosts = hosts.map(|entries| entries[0].get_host()).peekable();
        move |host| {
            while hosts.next_if(|&known_host| known_host < host).is_some() {}
            hosts.peek() == Some(&host)
        }
    }

    /// Forgets that targets were enough for a lower `scan_min_destinations`.
    pub fn forget_scan_verdicts(&mut self) {
        let entries = Arc::make_mut(&mut self.entries).iter_mut();
        for entry in entries.filter(|entry| entry.get_target() == Target::ENOUGH) {
            entry.bits ^= Target::ENOUGH.0 ^ Target::UNKNOWN.0;
        }
    }

    pub fn count_entries(windows: &[Self]) -> usize {
        windows.iter().map(|window| window.entries.len()).sum()
    }

    pub fn get_block_entries(&self, block: u64) -> &[Entry<F>] {
        let start = self.entries.partition_point(|entry| get_block::<F>(entry.get_host()) < block);
        let entries = &self.entries[start..];
        &entries[..entries.partition_point(|entry| get_block::<F>(entry.get_host()) == block)]
    }

    /// Returns the entries that fit beside `other_byte_count` of the other family's window.
    pub fn get_max_entry_count(other_byte_count: usize, rules: &Rules) -> usize {
        let budget = rules.get_budget_bytes(Structure::Window);
        budget.saturating_sub(other_byte_count).max(budget / MIN_BUDGET_DIVISOR)
            / size_of::<Entry<F>>()
    }

    /// Returns the entries of `windows`, with their ages at `epoch`.
    pub fn save_entries(windows: &[Self], epoch: Epoch) -> SavedEntries<F> {
        SavedEntries::new(windows.iter().map(|window| window.entries.clone()).collect(), epoch)
    }

    /// The inverse of [`Self::save_entries`]. The next close drops the entries that have expired.
    pub fn restore_entries(windows: &mut [Self], saved: SavedEntries<F>, epoch: Epoch) {
        windows.fill_with(Self::default);
        let entries = saved.list_entries().filter_map(|saved| saved.to_entry(epoch));
        Self::insert_entries(windows, entries, epoch);
    }

    /// Inserts `entries` of `last_epoch` and before, in any order.
    pub fn insert_entries(
        windows: &mut [Self],
        entries: impl IntoIterator<Item = Entry<F>>,
        last_epoch: Epoch,
    ) {
        for entry in entries {
            Arc::make_mut(&mut windows[get_partition::<F>(entry.get_host())].entries).push(entry);
        }
        for window in windows {
            Arc::make_mut(&mut window.entries)
                .sort_by_key(|entry| (entry.get_host(), entry.get_age(last_epoch)));
        }
    }

    pub fn retain_hosts(&mut self, is_retained: impl Fn(u64) -> bool) {
        Arc::make_mut(&mut self.entries).retain(|entry| is_retained(entry.get_host()));
    }

    /// Returns the host of each entry that is not provisional.
    pub fn list_counted_hosts(&self) -> impl Iterator<Item = u64> {
        self.entries.iter().filter(|entry| !entry.is_provisional()).map(Entry::get_host)
    }

    fn list_hosts(&self) -> impl Iterator<Item = &[Entry<F>]> {
        self.entries.chunk_by(|a, b| a.get_host() == b.get_host())
    }

    /// Returns the entries that are evicted together, with their rank: the probes short of the
    /// threshold in the high byte, and the age in the low byte. Each entry of a host that is taken for
    /// noise has its own age, or the hosts that noise hit lately would seem to recur.
    fn rank_entries(
        &self,
        epoch: Epoch,
        rules: &Rules,
    ) -> impl Iterator<Item = (usize, &[Entry<F>])> {
        self.list_hosts().flat_map(move |entries| {
            let probe_count = sum_probes(entries);
            let deficit = u64::from(rules.scan_min_probes).saturating_sub(probe_count).min(255);
            entries.chunks(if probe_count == 0 { 1 } else { entries.len() }).map(move |entries| {
                ((deficit as usize) << 8 | entries[0].get_age(epoch).min(255) as usize, entries)
            })
        })
    }

    /// Replaces the entries of each fast scanner by a single one, which expires when they would have ceased to
    /// be a scan. Such a host loses a vote only if it pauses for most of the window.
    fn summarize_scanners(&mut self, epoch: Epoch, rules: &Rules) {
        let (mut summarized, mut targets) =
            (Vec::new(), TargetSet::new(rules.scan_min_destinations));
        for entries in self.list_hosts() {
            targets.clear_targets();
            let mut probe_count = 0;
            let oldest_needed =
                entries.iter().filter(|entry| !entry.is_provisional()).find(|entry| {
                    targets.insert_target(entry.get_target());
                    probe_count += entry.count_probes();
                    targets.is_scan() && probe_count >= rules.scan_min_probes.into()
                });
            let max_age =
                entries[0].get_age(epoch).saturating_add(rules.window_epochs / SUMMARY_DIVISOR);
            match oldest_needed.filter(|entry| entry.get_age(epoch) <= max_age) {
                Some(&Entry { host, epoch, .. }) => {
                    let (epoch, probe_count) = (Epoch(epoch.into()), sum_probes(entries));
                    summarized.push(Entry::new(host, epoch, Target::ENOUGH, probe_count));
                }
                None => summarized.extend_from_slice(entries),
            }
        }
        summarized.shrink_to_fit();
        self.entries = summarized.into();
    }

    /// Enforces `max_entry_count` on all `windows`, which end with `epoch`. Returns the number of
    /// dropped entries, and the latest epoch among them.
    ///
    /// Fast scanners are summarized first, so that a large botnet keeps all its votes. If that does not suffice,
    /// hosts are dropped by lowest count and then by age. Among spoofed hosts that shortens the
    /// window uniformly, so the remaining noise is still Poisson distributed.
    pub fn enforce_limit(
        windows: &mut [Self],
        max_entry_count: usize,
        epoch: Epoch,
        rules: &Rules,
    ) -> (usize, Option<Epoch>) {
        let old_entry_count = Self::count_entries(windows);
        if old_entry_count <= max_entry_count {
            return (0, None);
        }
        windows.iter_mut().for_each(|window| window.summarize_scanners(epoch, rules));
        let summary_age = if Self::count_entries(windows) < old_entry_count { 0 } else { u32::MAX };
        let mut entry_counts = vec![0; 1 << 16];
        for (rank, entries) in windows.iter().flat_map(|window| window.rank_entries(epoch, rules)) {
            entry_counts[rank] += entries.len();
        }
        let mut retained_count = 0;
        let fitting_ranks = entry_counts.into_iter().take_while(|entry_count| {
            retained_count += entry_count;
            retained_count <= max_entry_count
        });
        // The best rank is never dropped whole: its hosts fill the window in a fixed order.
        let rank_limit = fitting_ranks.count().max(1);
        let (mut remaining_count, mut min_dropped_age) = (max_entry_count, summary_age);
        for window in &mut *windows {
            let mut is_retained = Vec::with_capacity(window.entries.len());
            for (rank, entries) in window.rank_entries(epoch, rules) {
                let quota = if rank < rank_limit { remaining_count } else { 0 };
                let (retained, dropped) = entries.split_at(entries.len().min(quota));
                is_retained.extend((0..entries.len()).map(|index| index < retained.len()));
                remaining_count -= retained.len();
                if let Some(entry) = dropped.first() {
                    min_dropped_age = min_dropped_age.min(entry.get_age(epoch));
                }
            }
            let mut is_retained = is_retained.into_iter();
            Arc::make_mut(&mut window.entries).retain(|_| is_retained.next() == Some(true));
        }
        let dropped_epoch = Epoch(epoch.0.saturating_sub(min_dropped_age.into()));
        (old_entry_count - Self::count_entries(windows), Some(dropped_epoch))
    }
}
