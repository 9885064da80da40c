//! Commits the `Accept` and `Certify` records of one tick in one proposal.

use std::sync::Arc;

use futures::future::BoxFuture;
use sodalis_net::CallError;
use sodalis_protocol::epoch::Record;

use super::batches::{BatchHandler, BatchResults};
use crate::context::NodeContext;

/// Refuses a `Certify` with an invalid certificate. The rest of the group trusts the log.
pub struct RecordProposer(pub Arc<NodeContext>);

impl BatchHandler for RecordProposer {
    type Key = ();
    type Item = Record;
    type Output = ();

    /// Bounds the time for which invalid certificates can delay a record, to about 30 ms.
    const MAX_WEIGHT: usize = 256;

    fn wait_for_tick(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.0.wait_for_batch_tick())
    }

    async fn handle_batch(
        &self,
        (): &(),
        mut records: Vec<Record>,
    ) -> Result<BatchResults<()>, CallError> {
        let (context, consortium) = (&self.0, self.0.get_consortium());
        let has_certificate = records.iter().any(|it| matches!(it, Record::Certify { .. }));
        let verify_records = move || {
            let mut results = Vec::new();
            records.retain(|record| {
                let result = match record {
                    Record::Certify { certificate, .. } => {
                        certificate.verify_signatures(&consortium)
                    }
                    _ => Ok(()),
                };
                let is_valid = result.is_ok();
                results.push(result.map_err(CallError::from_invalid_request));
                is_valid
            });
            (records, results)
        };
        // A thread of its own neither delays this thread's timers nor waits behind an evaluation.
        let (records, results) = match has_certificate {
            true => context.host.run_blocking(verify_records).await,
            false => verify_records(),
        };
        if !records.is_empty() {
            let commit = context.replica.propose_records(records);
            commit.await.map_err(CallError::from_unavailability)?;
        }
        Ok(results)
    }
}
