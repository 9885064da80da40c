//! Whether a host returns more often than the noise of its zone explains.
//!
//! Three estimates of the noise each bound it from above. The hit hosts suit sparse scanners, the hosts
//! that were hit once suit scanners that fill the zone, and the latest probes suit noise that fills it.

use sodalis_protocol::Epoch;

use crate::address::AddressFamily;
use crate::scan::noise::{
    SOURCES_PER_ZONE, Tally, compute_epoch_count_floor, compute_host_floor,
    compute_recurrence_floor,
};
use crate::scan::row::COUNT_SCALE;
use crate::scan::sorting::take_group;
use crate::scan::unused_space::window::Entry;

/// A host's older provisional entries are dropped once its newer ones have this many probes. It is
/// above every finite [`compute_recurrence_floor`].
pub const MIN_RETAINED_PROVISIONAL_COUNT: u64 = 12;
/// The fewest epochs with which a host below the threshold is taken to recur.
const MIN_EPOCH_COUNT: u64 = 3;
/// The ages for which the probes of a zone are summed.
const AGE_COUNT: usize = 64;

/// The last epoch of the window, and its length in epochs.
type WindowSpan = (Epoch, u32);

/// The probes of a host that has some in the open epoch.
#[derive(Clone, Copy)]
pub struct HostProbes {
    /// Below the threshold only epochs count, because an exporter may repeat a record.
    total: u64,
    epoch_count: u64,
    /// The probes that every host retains, and the age of the oldest.
    latest_count: u64,
    latest_age: u32,
}

impl HostProbes {
    /// `entries` are the host's unexpired ones. Returns `None` if the probes are too few to recur.
    pub fn new<F: AddressFamily>(
        entries: &[Entry<F>],
        tally: &Tally,
        epoch: Epoch,
        min_probes: u64,
    ) -> Option<Self> {
        let (epoch_count, new_count) =
            (count_epochs(entries, epoch) + 1, tally.count / COUNT_SCALE);
        let (mut old_count, mut latest_count, mut latest_age) = (0, 0, 0);
        for entry in entries {
            if old_count < MIN_RETAINED_PROVISIONAL_COUNT {
                (latest_count, latest_age) =
                    (old_count + entry.count_probes(), entry.get_age(epoch));
            }
            old_count += entry.count_probes();
        }
        let total =
            if old_count + new_count >= min_probes { old_count + new_count } else { epoch_count };
        let latest_count = latest_count + new_count;
        let is_enough = epoch_count > 1 && total >= min_probes.min(MIN_EPOCH_COUNT);
        is_enough.then_some(Self { total, epoch_count, latest_count, latest_age })
    }
}

pub struct ZoneNoise {
    /// The sources of the zone over which its noise is spread.
    source_count: usize,
    total_floor: u64,
    epoch_count_floor: u64,
    /// For each age, the probes of the zone up to that age, and their floor once it is needed.
    latest_counts: [(u64, Option<u64>); AGE_COUNT],
}

impl ZoneNoise {
    /// `entries` and `tallies` are the zone's, of the closed epochs and of the open one.
    pub fn new<F: AddressFamily>(
        mut entries: &[Entry<F>],
        tallies: &[Tally],
        window @ (epoch, _): WindowSpan,
    ) -> Self {
        let (mut host_count, mut single_count, mut counts) = (0, 0, [0; AGE_COUNT]);
        let get_source_bit = |host| 1u16 << (F::get_source(host) % SOURCES_PER_ZONE as u64);
        let mut source_bits = 0;
        for entries in entries.chunk_by(|a, b| a.get_host() == b.get_host()) {
            let entries = get_unexpired_entries(entries, window);
            host_count += usize::from(!entries.is_empty());
            source_bits |= entries.first().map_or(0, |entry| get_source_bit(entry.get_host()));
            single_count += usize::from(count_epochs(entries, epoch) == 1);
            for entry in entries {
                let count = counts.get_mut(entry.get_age(epoch) as usize);
                count.into_iter().for_each(|count| *count += entry.count_probes());
            }
        }
        for tally in tallies {
            let entries = take_group(&mut entries, tally.host, Entry::get_host);
            let epoch_count = count_epochs(get_unexpired_entries(entries, window), epoch);
            host_count += usize::from(epoch_count == 0);
            single_count += usize::from(epoch_count == 0);
            single_count -= usize::from(epoch_count == 1);
            source_bits |= get_source_bit(tally.host);
            counts[0] += tally.count / COUNT_SCALE;
        }
        // A source outside the spoofed range, or an allowlisted one, is no evidence of light noise.
        let source_count = (source_bits.count_ones() as usize).max(SOURCES_PER_ZONE / 2);
        let mut sum = 0;
        let latest_counts = counts.map(|count| {
            sum += count;
            (sum, None)
        });
        let total_floor = compute_recurrence_floor::<F>(host_count, source_count);
        let epoch_count_floor =
            compute_epoch_count_floor::<F>(host_count, single_count, source_count);
        Self { source_count, total_floor, epoch_count_floor, latest_counts }
    }

    pub fn is_recurring<F: AddressFamily>(&mut self, host: HostProbes) -> bool {
        let zone_size = (self.source_count << (2 * F::LEVEL_BITS)) as f64;
        let is_recent_enough = |(sum, floor): &mut (u64, Option<u64>)| {
            host.latest_count
                >= *floor.get_or_insert_with(|| compute_host_floor::<F>(*sum as f64 / zone_size))
        };
        // A test of each shorter run of probes would multiply the false votes.
        let has_full_run = host.latest_count >= MIN_RETAINED_PROVISIONAL_COUNT;
        let latest = self.latest_counts.get_mut(host.latest_age as usize);
        host.total >= self.total_floor
            || host.epoch_count >= self.epoch_count_floor
            || (has_full_run && latest.is_some_and(is_recent_enough))
    }
}

/// Returns those of one host's `entries` that are in the window.
pub fn get_unexpired_entries<F: AddressFamily>(
    entries: &[Entry<F>],
    (epoch, epoch_count): WindowSpan,
) -> &[Entry<F>] {
    &entries[..entries.iter().take_while(|entry| entry.get_age(epoch) < epoch_count).count()]
}

fn count_epochs<F: AddressFamily>(entries: &[Entry<F>], epoch: Epoch) -> u64 {
    entries.chunk_by(|a, b| a.get_age(epoch) == b.get_age(epoch)).count() as u64
}
