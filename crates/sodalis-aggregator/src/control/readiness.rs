//! Whether a node can do its work. The one check decides its health, shards and leadership.
//!
//! Every input is from the node itself or its own group, so no traffic and no other group makes a node
//! with a right clock unready.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_net::tls::ExpiredCertificate;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::{Epoch, Party};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::context::NodeContext;

const DISK_PROBE_PATH: &str = "disk-probe";
/// A disk whose probe has not ended after this long counts as hung, not as slow.
const DISK_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const DISK_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Half of the time by which certificates are backdated. Handshakes may use the node's own clock.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(86_400);

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ReadinessError {
    #[error("key_directory lacks the group's signing key for epoch {0}")]
    MissingKey(Epoch),
    #[error("this node lacks configuration version {0}, which its group has")]
    MissingVersion(u32),
    #[error(
        "epoch {0} was evaluated under another configuration version than this node has for it"
    )]
    DifferentVersion(Epoch),
    #[error("a disk write has not ended after {} s", DISK_WRITE_TIMEOUT.as_secs())]
    HungDisk,
    #[error("the disk fails: {0}")]
    FailedDisk(String),
    #[error("this node's clock differs from its group's by {0} s")]
    ClockSkew(u64),
    #[error(transparent)]
    ExpiredCertificate(#[from] ExpiredCertificate),
}

/// Writes to the disk, one probe at a time, so that a hung disk blocks one thread.
#[derive(Clone, Default)]
pub struct DiskProbe {
    write_lock: Arc<tokio::sync::Mutex<()>>,
    /// Of the write in progress.
    start_time: Arc<Mutex<Option<Instant>>>,
    /// Of the last write.
    error: watch::Sender<Option<String>>,
}

impl DiskProbe {
    /// Writes and syncs one byte. A write that has started ends even if the caller is cancelled.
    pub async fn write_probe(&self, context: &NodeContext) {
        let guard = self.write_lock.clone().lock_owned().await;
        *self.start_time.lock() = Some(Instant::now());
        let (probe, disk) = (self.clone(), context.host.get_disk());
        let write = context.host.run_blocking(move || {
            let _guard = guard;
            let written = (disk.write_file(DISK_PROBE_PATH, &[&[0]]))
                .and_then(|()| disk.sync_path(DISK_PROBE_PATH));
            probe.error.send_replace(written.err().map(|error| error.to_string()));
            *probe.start_time.lock() = None;
        });
        write.await;
    }

    fn check_disk(&self) -> Result<(), ReadinessError> {
        if self.start_time.lock().is_some_and(|time| time.elapsed() > DISK_WRITE_TIMEOUT) {
            return Err(ReadinessError::HungDisk);
        }
        self.error.borrow().clone().map_or(Ok(()), |error| Err(ReadinessError::FailedDisk(error)))
    }
}

/// Lets a node return soon after its disk is repaired. Measurements are up to an epoch apart.
pub async fn retry_failed_disk(context: Arc<NodeContext>) {
    let probe = &context.probes.disk;
    while probe.error.subscribe().wait_for(Option::is_some).await.is_ok() {
        sleep(DISK_RETRY_INTERVAL).await;
        probe.write_probe(&context).await;
    }
}

impl NodeContext {
    /// Only meaningful once the replica has caught up.
    pub fn check_readiness(&self) -> Result<(), ReadinessError> {
        self.probes.disk.check_disk()?;
        self.client.check_expiry()?;
        self.check_past_versions()?;
        let consortium = self.get_consortium();
        if let Some(version) = self.probes.compute_majority_version(&self.replica.get_status())
            && version > consortium.get_latest().version
        {
            return Err(ReadinessError::MissingVersion(version));
        }
        let Ok(group_millis) = self.get_group_millis() else { return Ok(()) };
        let skew = Duration::from_millis(group_millis.abs_diff(self.host.get_unix_millis()));
        if skew > MAX_CLOCK_SKEW && consortium.get_latest().timing.clock == ClockKind::System {
            return Err(ReadinessError::ClockSkew(skew.as_secs()));
        }
        let next_epoch = self.replica.get_state().get_head().next_epoch;
        let keyring = self.keyring.borrow();
        for epoch in [next_epoch, consortium.get_epoch_at(group_millis).max(next_epoch)] {
            let public_keys = consortium.list_effective_keys(&Party::Group(self.group), epoch);
            if public_keys.into_iter().all(|key| keyring.find_key(key).is_none()) {
                return Err(ReadinessError::MissingKey(epoch));
            }
        }
        Ok(())
    }

    /// Fails if the last evaluated epoch had another version than this node has for it.
    pub(super) fn check_past_versions(&self) -> Result<(), ReadinessError> {
        let state = self.replica.get_state();
        let mut entries = state.get_final_epochs().values().rev().map(|it| &it.entry);
        match entries.find_map(|entry| entry.outcome.get_manifest()) {
            Some(manifest)
                if manifest.configuration_hash
                    != self.get_consortium().get_configuration_hash(manifest.epoch) =>
            {
                Err(ReadinessError::DifferentVersion(manifest.epoch))
            }
            _ => Ok(()),
        }
    }
}
