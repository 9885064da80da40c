//! Whether a node can do its work. The one check decides its health, shards and leadership.
//!
//! Every input is from the node itself or its own group, so no traffic and no other group makes a node
//! with a right clock unready.

use std::time::Duration;

use sodalis_net::tls::ExpiredCertificate;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::{Epoch, Party};

use crate::context::NodeContext;
use crate::observations::DiskError;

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
    #[error("a majority of the voters does not answer")]
    Unconnected,
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error("this node's clock differs from its group's by {0} s")]
    ClockSkew(u64),
    #[error(transparent)]
    ExpiredCertificate(#[from] ExpiredCertificate),
}

impl NodeContext {
    /// Only meaningful once the replica has caught up.
    pub fn check_readiness(&self) -> Result<(), ReadinessError> {
        self.disk_probe.check_disk(self.replica.find_write_duration())?;
        // A node that only answers calls cannot copy a shard to its standby.
        if self.probes.is_majority_down(&self.replica.get_status()) {
            return Err(ReadinessError::Unconnected);
        }
        self.client.check_expiry()?;
        self.check_past_versions()?;
        let consortium = self.get_consortium();
        if let Some(version) = self.probes.compute_majority_version(&self.replica.get_status())
            && version > consortium.get_latest().version
        {
            return Err(ReadinessError::MissingVersion(version));
        }
        let Ok(group_millis) = self.get_group_millis() else { return Ok(()) };
        let voter_millis = self.find_reported_millis(self.group).unwrap_or(group_millis);
        let skew = Duration::from_millis(voter_millis.abs_diff(self.host.get_unix_millis()));
        if skew > MAX_CLOCK_SKEW && consortium.get_latest().timing.clock == ClockKind::System {
            return Err(ReadinessError::ClockSkew(skew.as_secs()));
        }
        let next_epoch = self.replica.get_state().get_head().next_epoch;
        let (tenure, keyring) = (self.get_tenure(), self.keyring.borrow());
        for epoch in [next_epoch, consortium.get_epoch_at(group_millis).max(next_epoch)] {
            if !tenure.contains(epoch) {
                continue;
            }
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
