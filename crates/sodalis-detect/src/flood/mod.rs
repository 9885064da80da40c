//! The rules that find floods and their sources.
//!
//! Each record gets a vector and a purpose ([`classify`]) and becomes a [`row`]. Its packets are added to
//! the epochs in which they flowed ([`buckets`]), for each destination ([`destinations`]). At the close
//! of an epoch, the [`tracker`] examines the destinations that exceed their baseline in four steps:
//!
//! 1. [`senders`] finds the hosts that spoofing cannot explain ([`noise`]), and compares each with its
//!    [`usual_rates`].
//! 2. [`verdicts`] judges the traffic of each sender to each target, by its [`profile`] and the [`shapes`].
//! 3. [`attribution`] decides which groups of suspects are a flood, and not the heaviest of [`crowds`].
//! 4. [`votes`] and [`alerts`] report them, and repeat that for the flood window.

pub mod alerts;
mod attribution;
pub mod buckets;
mod bursts;
pub mod classify;
pub mod contact_key;
pub mod contacts;
mod crowds;
pub mod destinations;
mod detector;
mod dropped_records;
mod feed_volumes;
pub mod feeds;
mod light_senders;
mod long_bursts;
mod noise;
mod octets;
mod partition;
mod plain;
mod postponed_votes;
mod profile;
mod rate_table;
mod recovery;
mod region_levels;
mod regions;
pub mod row;
mod running_floods;
mod senders;
mod shapes;
mod space_changes;
mod staggered_exports;
mod table;
mod tcp_clients;
mod tracker;
pub mod traffic_key;
mod usual_rates;
mod vector_parts;
mod verdicts;
mod votes;
mod watched_contacts;

pub use detector::{FloodDetector, SavedFloods};
pub use space_changes::MAX_SPACE_COUNT;
pub use votes::count_flood_input_epochs;

/// Removes the half of `map` with the lowest weights, and returns the number of removed entries.
fn evict_lighter_half<K: Copy + Ord, V>(
    map: &mut foldhash::HashMap<K, V>,
    get_weight: impl Fn(&V) -> f32,
) -> usize {
    // The bits of non-negative floats have the order of their values.
    let get_rank = |key: &K, value: &V| (get_weight(value).max(0.0).to_bits(), *key);
    let mut ranks = Vec::from_iter(map.iter().map(|(key, value)| get_rank(key, value)));
    let Some(last_index) = ranks.len().checked_sub(1) else { return 0 };
    let median = *ranks.select_nth_unstable(last_index / 2).1;
    map.retain(|key, value| get_rank(key, value) > median);
    ranks.len() - map.len()
}
