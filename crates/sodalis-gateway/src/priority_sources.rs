//! Tells a submission's builder which sources the latest results have released, so that an overloaded
//! member keeps their rows.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sodalis_host::Host;
use sodalis_ledger::{BodyId, Ledger, decompress_body};
use sodalis_protocol::Epoch;
use sodalis_sketch::{Findings, RecentReleases};
use sodalis_submitter::SubmissionBuilder;

/// Adds the results of the two previous epochs to `releases`, and gives those to `builder`. If both results
/// are available, also gives it the sources that have just joined a large botnet, which get their rows ahead
/// of their turn. No build waits for this function.
pub(super) async fn prioritize_sources(
    host: Arc<dyn Host>,
    ledger: Ledger,
    releases: Arc<Mutex<Arc<RecentReleases>>>,
    builder: Arc<SubmissionBuilder>,
) -> Option<()> {
    let latest_epoch = builder.epoch.get_previous()?;
    let epochs = [latest_epoch.get_previous()?, latest_epoch];
    let bodies =
        [read_stored_body(&ledger, epochs[0]).await, read_stored_body(&ledger, epochs[1]).await];
    let prioritize = move || {
        let bodies = bodies.map(|body| decompress_body(body?).ok());
        if let [Some(previous), Some(latest)] = &bodies {
            builder.set_priority_sources(
                &Findings::list_new_sources_without_rows(previous, latest).ok()?,
            );
        }
        let mut updated = releases.lock().clone();
        for (Epoch(epoch), body) in epochs.into_iter().zip(bodies) {
            if let Some(body) = body.filter(|_| !updated.has_epoch(epoch)) {
                Arc::make_mut(&mut updated).add_result(epoch, &body, &builder.layout).ok()?;
            }
        }
        builder.set_recent_releases(updated.clone());
        *releases.lock() = updated;
        Some(())
    };
    host.run_blocking(prioritize).await
}

async fn read_stored_body(ledger: &Ledger, epoch: Epoch) -> Option<Bytes> {
    ledger.read_body(BodyId::from_entry(&ledger.read_entry(epoch).await.ok()??)?).await
}
