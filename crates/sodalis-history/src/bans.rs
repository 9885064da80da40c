//! The bans that have left the blocklist. After a restart, bouncers still need their deletions.

use anyhow::Result;
use jiff::Timestamp;
use redb::{ReadTransaction, ReadableTable, WriteTransaction};
use sodalis_blocklist::{DELETION_RETENTION_SECONDS, MAX_LAPSED_BAN_COUNT, SentBan};

use crate::EventId;
use crate::tables::{WITHDRAWN_BANS, decode_rows, encode_rows};

/// Adds `bans`, and deletes those that expired long before `now`.
pub fn write_withdrawn_bans(
    transaction: &WriteTransaction,
    bans: &[SentBan],
    last_id: EventId,
    now: Timestamp,
) -> Result<()> {
    if let Some(expiry_second) = bans.iter().map(|ban| ban.expiry_second).max() {
        let mut table = transaction.open_table(WITHDRAWN_BANS)?;
        table.retain_in(..(now.as_second() - DELETION_RETENTION_SECONDS, 0), |_, _| false)?;
        // The bans that expired during a long stop are kept as long as those that expire now.
        table.insert((expiry_second.max(now.as_second()), last_id), &*encode_rows(bans)?)?;
    }
    Ok(())
}

/// Returns all that have not expired at `now`, and the newest of the others.
pub fn read_withdrawn_bans(snapshot: &ReadTransaction, now: Timestamp) -> Result<Vec<SentBan>> {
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
