//! Stores the bans that bouncers must delete.

use anyhow::Result;
use jiff::Timestamp;
use redb::WriteTransaction;
use sodalis_blocklist::{DELETION_RETENTION_SECONDS, SentBan};

use crate::EventId;
use crate::tables::{WITHDRAWN_BANS, encode_rows};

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
