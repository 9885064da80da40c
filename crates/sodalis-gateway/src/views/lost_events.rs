//! Recognizes an old disk, so that webhooks and readers by time can be told to start again. Event
//! ids, and readers that resume after an id, do not depend on it.

use sodalis_ledger::LedgerError;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use sodalis_protocol::ledger::Status;

use super::MaterializedViews;
use crate::results::{EntryCursor, LEDGER_RETRY_DELAY};

/// Returns to how many published epochs a process that stops may have contributed without recording
/// them: those that still await their result, and one that it was recording.
fn count_unrecordable_epochs(timing: Timing) -> u64 {
    timing.vote_deadline_ms.div_ceil(timing.epoch_seconds * 1000) + 1
}

impl MaterializedViews {
    /// Records a loss of events if the store, which ends before `next_epoch`, seems to be an old one.
    pub(super) async fn check_for_lost_events(&self, next_epoch: Option<Epoch>) {
        let has_lost_events = loop {
            match self.has_lost_events(next_epoch).await {
                Ok(has_lost_events) => break has_lost_events,
                Err(error) => tracing::warn!(%error, "cannot read the ledger"),
            }
            tokio::time::sleep(LEDGER_RETRY_DELAY).await;
        };
        let (store, gateway, path) =
            (self.store.clone(), self.gateway.clone(), self.store_path.clone());
        let check = move || {
            // Not every file system stores the creation time.
            let creation_time =
                path.metadata()?.created().ok().map(TryInto::try_into).transpose()?;
            store.check_for_loss(has_lost_events, creation_time, gateway.get_time())
        };
        self.retry_storage_job("record the loss of events", check).await;
    }

    /// Returns whether an earlier process may have served events that the log, which ends before
    /// `next_epoch`, lacks. An old disk looks like a stopped gateway's, but the ledger tells them
    /// apart: it lists the member in epochs of which the disk knows nothing.
    async fn has_lost_events(&self, next_epoch: Option<Epoch>) -> Result<bool, LedgerError> {
        let gateway = &self.gateway;
        let first_epoch = next_epoch.unwrap_or(gateway.get_consortium().get_genesis().next_epoch);
        let (mut cursor, mut unrecorded_count) =
            (EntryCursor::new(&gateway.ledger, first_epoch), 0);
        // A log without any result is a new one, although the member has contributed.
        let timing = gateway.get_consortium().get_configuration(first_epoch).timing;
        let max_count = next_epoch.map_or(0, |_| count_unrecordable_epochs(timing));
        while let expected_epoch = cursor.get_next_epoch()
            && expected_epoch < gateway.get_start_epoch()
            && let Some(entry) = cursor.read_next().await?
        {
            if entry.epoch > expected_epoch {
                return Ok(true);
            }
            let manifest = entry.outcome.get_manifest();
            if manifest.is_some_and(|manifest| manifest.contributors.contains_key(&gateway.member))
            {
                unrecorded_count += u64::from(entry.outcome.get_status() == Status::Published);
                if unrecorded_count > max_count
                    || !matches!(gateway.find_submission(entry.epoch).await, Ok(Some(_)))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_epoch_within_the_endorsement_deadline_may_be_unrecorded() {
        let short_timing = Timing { epoch_seconds: 2, ..Timing::default() };
        assert_eq!([Timing::default(), short_timing].map(count_unrecordable_epochs), [3, 11]);
    }
}
