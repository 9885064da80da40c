//! Tells a new member from one whose gateway has lost its disk, and with it its list of collectors.

use std::convert::Infallible;
use std::time::Duration;

use sodalis_intake::Intake;
use sodalis_ledger::LedgerError;
use sodalis_protocol::Epoch;

use super::Gateway;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Gateway {
    /// Lets `intake` learn its collectors if the ledger shows no earlier contribution of this member.
    pub(super) async fn check_collector_list(&self, intake: &Intake) -> Infallible {
        while intake.is_collector_list_lost() {
            tokio::time::sleep(POLL_INTERVAL).await;
            if self.check_catch_up().is_err() {
                continue;
            }
            match self.has_contributed_before_start().await {
                Ok(false) => intake.accept_collector_list(),
                Ok(true) => break,
                Err(_) => {}
            }
        }
        std::future::pending().await
    }

    async fn has_contributed_before_start(&self) -> Result<bool, LedgerError> {
        let (mut next_epoch, start_epoch) = (Epoch(0), self.get_start_epoch());
        loop {
            let mut entries = self.ledger.read_entries(next_epoch, usize::MAX).await?;
            entries.retain(|entry| entry.epoch < start_epoch);
            let Some(last) = entries.last() else { return Ok(false) };
            let mut manifests = entries.iter().filter_map(|entry| entry.outcome.get_manifest());
            if manifests.any(|manifest| manifest.contributors.contains_key(&self.member)) {
                return Ok(true);
            }
            next_epoch = last.epoch + 1;
        }
    }
}
