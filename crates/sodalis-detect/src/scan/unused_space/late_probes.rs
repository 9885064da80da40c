//! The noise floor of probes that arrive after their epoch has closed.

use sodalis_protocol::Epoch;

use crate::address::AddressFamily;
use crate::scan::noise::{Depth, Noise, Tally, get_block};
use crate::scan::partition::get_partition;
use crate::scan::row::COUNT_SCALE;
use crate::scan::unused_space::window::{Entry, Window};
use crate::settings::Rules;

/// Makes those of `late_entries` provisional that the noise of their epoch explains, as its close
/// would have. The estimate includes the epoch's probes in `windows`, which end with `last_epoch`,
/// because late ones arrive in several batches.
pub fn mark_late_noise<F: AddressFamily>(
    late_entries: &mut [Entry<F>],
    windows: &[Window<F>],
    last_epoch: Epoch,
    rules: &Rules,
) {
    let get_key = |entry: &Entry<F>| (entry.get_age(last_epoch), get_block::<F>(entry.get_host()));
    late_entries.sort_by_key(get_key);
    for entries in late_entries.chunk_by_mut(|a, b| get_key(a) == get_key(b)) {
        let key @ (_, block) = get_key(&entries[0]);
        let window = &windows[get_partition::<F>(entries[0].get_host())];
        let earlier_entries =
            window.get_block_entries(block).iter().filter(|it| get_key(it) == key);
        let mut tallies = tally_hosts(earlier_entries.chain(&*entries).collect());
        let Some(noise) = Noise::estimate_from_probes::<F>(&tallies) else { continue };
        noise.mark_noise::<F>(&mut tallies, u64::from(rules.scan_min_probes) * COUNT_SCALE);
        for entry in entries {
            let index = tallies.partition_point(|tally| tally.host < entry.get_host());
            if tallies[index].depth != Depth::Host {
                *entry = entry.with_provisional(true);
            }
        }
    }
}

/// Returns the total of each host, in ascending order of hosts.
fn tally_hosts<F: AddressFamily>(mut entries: Vec<&Entry<F>>) -> Vec<Tally> {
    entries.sort_by_key(|entry| entry.get_host());
    let create_tally = |entries: &[&Entry<F>]| {
        let probe_count: u64 = entries.iter().map(|entry| entry.count_probes()).sum();
        Tally::new(entries[0].get_host(), probe_count * COUNT_SCALE, 0..0)
    };
    entries.chunk_by(|a, b| a.get_host() == b.get_host()).map(create_tally).collect()
}
