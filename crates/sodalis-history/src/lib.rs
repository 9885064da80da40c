//! What a gateway remembers for its member's operators: the event log, the history of each
//! address, and the member's own reports. `docs/reference/events.md` describes them.
//!
//! Every function blocks on the disk.

mod addresses;
mod database;
mod events;
mod own_reports;

pub use addresses::{
    AddressHistory, AddressIndex, DailyReleases, PrefixReleases, ReleaseCounts, Releases,
};
pub use events::{
    Change, Event, EventBatch, EventCursor, EventId, EventLog, EventType, RemovalReason,
};
pub use own_reports::{ListValue, OwnReports};

/// Merges `additions` into `rows`. Both are in ascending order of key, without repetition.
fn merge_sorted<K: Ord, V>(
    rows: &mut Vec<(K, V)>,
    additions: impl IntoIterator<Item = (K, V)>,
    merge_newer: impl Fn(&mut V, V),
) {
    let (old_length, mut index) = (rows.len(), 0);
    for (key, value) in additions {
        while index < old_length && rows[index].0 < key {
            index += 1;
        }
        match rows[..old_length].get_mut(index).filter(|row| row.0 == key) {
            Some(row) => merge_newer(&mut row.1, value),
            None => rows.push((key, value)),
        }
    }
    if rows.len() > old_length {
        // The sort is linear for these two sorted runs.
        rows.sort_by(|first, second| first.0.cmp(&second.0));
    }
}
