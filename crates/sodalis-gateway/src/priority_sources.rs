//! Lets the sources that have just joined a large botnet get their rows ahead of their turn.

use std::sync::Arc;

use bytes::Bytes;
use sodalis_host::Host;
use sodalis_ledger::{BodyId, Ledger, decompress_body};
use sodalis_protocol::Epoch;
use sodalis_sketch::Findings;
use sodalis_submitter::SubmissionBuilder;

/// Gives `builder` the new sources of the previous epoch's result. Returns `None` if that result or
/// the one before it is unavailable; those sources then get their rows in the ordinary order. No
/// build waits for this function.
pub(super) async fn prioritize_new_sources(
    host: Arc<dyn Host>,
    ledger: Ledger,
    builder: Arc<SubmissionBuilder>,
) -> Option<()> {
    let latest_epoch = builder.epoch.get_previous()?;
    let latest = read_stored_body(&ledger, latest_epoch).await?;
    let previous = read_stored_body(&ledger, latest_epoch.get_previous()?).await?;
    let prioritize = move || {
        let (previous, latest) = (decompress_body(previous).ok()?, decompress_body(latest).ok()?);
        let sources = Findings::list_new_sources_without_rows(&previous, &latest);
        sources.ok().map(|sources| builder.set_priority_sources(&sources))
    };
    host.run_blocking(prioritize).await
}

async fn read_stored_body(ledger: &Ledger, epoch: Epoch) -> Option<Bytes> {
    ledger.read_body(BodyId::from_entry(&ledger.read_entry(epoch).await.ok()??)?).await
}
