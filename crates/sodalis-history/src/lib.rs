//! What a gateway derives from results for its member's operators, in one transactional database:
//! the announced blocklist entries, the event log, the withdrawn bans, the history of each address,
//! trends, and the member's own reports. `docs/internals/gateway-store.md` describes the design.
//!
//! Every function blocks on the disk.

mod addresses;
mod bans;
mod database;
mod encodings;
mod events;
mod migration;
mod misp_feed;
mod own_reports;
mod salvage;
mod saved_snapshot;
mod snapshot;
mod store;
mod tables;
#[cfg(test)]
mod tests;
mod trends;
mod updates;
mod withdrawn_bans;

pub use addresses::{
    AddressHistory, AddressIndex, DailyReleases, PrefixReleases, RangeReleases, ReleaseCounts,
    Releases,
};
pub use events::{
    Change, ConsumerSet, Event, EventBatch, EventCursor, EventId, EventLog, EventType,
    LineChecksums, OwnFlood, OwnFloodUpdate, RemovalReason,
};
pub use own_reports::{ListValue, OwnReports};
pub use saved_snapshot::{PreviousSnapshot, REPLACED_SNAPSHOT_DIRECTORY};
pub use snapshot::{SNAPSHOT_FILE, save_snapshot};
pub use store::{Position, Store, Update};
pub use trends::{
    Dimension, Point, Ranking, RankingOrder, RankingRow, Series, Step, Subject, Totals, Trends,
};
pub use updates::{EpochFindings, EpochUpdate, ListUpdate};

/// Merges `additions` into `rows`. Both are in ascending order of key, without repetition.
fn merge_sorted<K: Ord + Copy, V: Copy>(
    rows: &mut Vec<(K, V)>,
    additions: impl IntoIterator<Item = (K, V)>,
    merge_newer: impl Fn(&mut V, V),
) {
    let mut new_rows = Vec::new();
    for pair in sodalis_blocklist::join_sorted(&mut *rows, additions, |row| row.0, |row| row.0) {
        match pair {
            (Some(row), Some((_, value))) => merge_newer(&mut row.1, value),
            (_, addition) => new_rows.extend(addition),
        }
    }
    sodalis_blocklist::insert_sorted(rows, new_rows, |row| row.0);
}
