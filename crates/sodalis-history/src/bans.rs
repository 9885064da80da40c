//! The bans that have left the blocklist. After a restart, bouncers still need their deletions.

use anyhow::Result;
use jiff::{SignedDuration, Timestamp};
use redb::{ReadTransaction, ReadableTable};
use sodalis_blocklist::{
    BlocklistSettings, DELETION_RETENTION_SECONDS, MAX_LAPSED_BAN_COUNT, SentBan,
};

use crate::Store;
use crate::addresses::widen_to_source;
use crate::events::Tracker;
use crate::tables::{WITHDRAWN_BANS, decode_rows};

/// Bounds the work of recovering lost bans from the address history at about a second.
const MAX_RECOVERED_ROW_COUNT: usize = 1 << 20;

impl Store {
    /// Returns the recently withdrawn bans, which a bouncer may still hold. With `includes_announced`
    /// it adds the bans of the announced entries. It does not wait for an update.
    pub fn list_sent_bans(
        &self,
        includes_announced: bool,
        settings: &BlocklistSettings,
        now: Timestamp,
    ) -> Result<Vec<SentBan>> {
        self.database.read_snapshot(|snapshot| {
            let mut bans = read_withdrawn_bans(snapshot, now)?;
            if includes_announced {
                bans.extend(Tracker::read_announced_bans(snapshot)?);
            }
            // After a loss, any host of a recent result may have been banned.
            let expiry_seconds = settings.expiry_seconds as i64;
            let start_time =
                now - SignedDuration::from_secs(DELETION_RETENTION_SECONDS + expiry_seconds);
            if settings.enforce && Tracker::has_loss_since(snapshot, start_time)? {
                let releases = self.addresses.list_recent_releases(
                    snapshot,
                    start_time,
                    MAX_RECOVERED_ROW_COUNT,
                )?;
                for (prefix, close_second) in releases {
                    if settings.include_prefixes || widen_to_source(prefix) != prefix {
                        bans.push(SentBan { prefix, expiry_second: close_second + expiry_seconds });
                    }
                }
            }
            Ok(bans)
        })
    }
}

/// Returns all that have not expired at `now`, and the newest of the others.
fn read_withdrawn_bans(snapshot: &ReadTransaction, now: Timestamp) -> Result<Vec<SentBan>> {
    let (mut bans, mut lapsed_count) = (Vec::new(), 0);
    for row in snapshot.open_table(WITHDRAWN_BANS)?.iter()?.rev() {
        let (key, bytes) = row?;
        let age_seconds = now.as_second() - key.value().0;
        if lapsed_count >= MAX_LAPSED_BAN_COUNT || age_seconds > DELETION_RETENTION_SECONDS {
            break;
        }
        let mut rows = decode_rows(bytes.value())?;
        lapsed_count += if age_seconds > 0 { rows.len() } else { 0 };
        bans.append(&mut rows);
    }
    Ok(bans)
}
