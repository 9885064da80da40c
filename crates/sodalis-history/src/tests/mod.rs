//! Tests of the store. `crates/sodalis-simulation/tests/gateway/store.rs` adds disk faults.

mod addresses;
mod events;
mod growth;
mod own_reports;
mod salvage;
mod trends;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use jiff::Timestamp;
use sodalis_blocklist::Enrichment;
use sodalis_host::SystemDisk;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use sodalis_sketch::{Activity, Source};
use tempfile::TempDir;

use crate::*;

fn create_epoch_update(epoch: Epoch, sources: &[Source]) -> EpochUpdate<'_> {
    static NO_ACTIVITY: LazyLock<Activity> = LazyLock::new(Activity::default);
    static NO_ENRICHMENT: LazyLock<Enrichment> = LazyLock::new(Enrichment::default);
    let findings = EpochFindings::Published {
        sources,
        activity: &NO_ACTIVITY,
        enrichment: &NO_ENRICHMENT,
        own_sources: &[],
        first_unexpired_epoch: epoch,
    };
    EpochUpdate { expected_epoch: epoch, epoch, findings }
}
