//! Tells the groups at once that this member will not submit for an epoch, so that nobody waits.

use std::sync::Arc;

use futures::future::join_all;
use sodalis_net::timeouts::{MAX_HEDGE_DELAY, MAX_RETRY_DELAY, MIN_RETRY_DELAY};
use sodalis_protocol::epoch::{Abstain, Abstention};
use sodalis_protocol::{Epoch, GroupId, Party};

use super::Gateway;

/// A day of default epochs.
const MAX_RETAINED_CAUSE_COUNT: usize = 8640;

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum AbstentionCause {
    #[error("the configuration of that epoch does not list this member")]
    NotMember,
    #[error("the ledger ended too early to determine the configuration of that epoch")]
    LedgerBehind,
    #[error("a group had a new operator, which this member had not approved")]
    OperatorUnapproved,
    #[error("too few groups had confirmed the time")]
    ClockUnknown,
    #[error("the epoch closed before the gateway started, and its disk has no submission for it")]
    ClosedBeforeStart,
    #[error("consortium time stepped during the epoch")]
    ClockStepped,
    #[error("the sketch was not ready in any of its slots")]
    NotReady,
}

impl Gateway {
    /// Returns why this process made no submission for `epoch`.
    pub fn find_abstention(&self, epoch: Epoch) -> Option<AbstentionCause> {
        self.abstentions.lock().get(&epoch).copied()
    }

    /// Abstains from the epochs that closed before this process started and may be unsealed, except
    /// for `resumed_epochs`, which are in the outbox.
    pub(super) async fn abstain_before_start(self: Arc<Self>, resumed_epochs: Vec<Epoch>) {
        self.clock.wait_until_synchronized().await;
        let (consortium, start_epoch) = (self.get_consortium(), self.get_start_epoch());
        let versions = consortium.list_versions_from(self.ledger.get_head().next_epoch);
        let deadline_ms = versions.map(|it| it.timing.max_seal_deadline_ms).fold(0, u64::max);
        let unsealed_millis = self.clock.get_unix_millis().saturating_sub(deadline_ms);
        let first_epoch =
            consortium.get_epoch_at(unsealed_millis).max(self.ledger.get_head().next_epoch);
        let epochs = (first_epoch.0..start_epoch.0).map(Epoch);
        let epochs = epochs.filter(|epoch| !resumed_epochs.contains(epoch));
        let abstain = async |epoch| {
            self.clone().abstain_from_epoch(epoch, AbstentionCause::ClosedBeforeStart).await;
            // An earlier process may have submitted from a disk that has been replaced.
            self.ledger.wait_for_epoch(epoch).await;
            if let Ok(Some(entry)) = self.ledger.read_entry(epoch).await
                && let Some(manifest) = entry.outcome.get_manifest()
                && manifest.contributors.contains_key(&self.member)
            {
                self.abstentions.lock().remove(&epoch);
            }
        };
        join_all(epochs.map(abstain)).await;
    }

    pub(super) async fn abstain_from_epoch(self: Arc<Self>, epoch: Epoch, cause: AbstentionCause) {
        {
            let mut abstentions = self.abstentions.lock();
            if abstentions.insert(epoch, cause).is_some() {
                return;
            }
            if abstentions.len() > MAX_RETAINED_CAUSE_COUNT {
                abstentions.pop_first();
            }
        }
        tracing::warn!(epoch = epoch.0, "this gateway does not submit: {cause}");
        self.metrics.abstentions.inc();
        let (consortium, keyring) = (self.get_consortium(), self.keyring.borrow().clone());
        let abstention = Abstention { epoch, member: self.member.clone() };
        // Signing fails if the configuration lacks this member or its key.
        let Ok(request) = keyring.sign_statement(abstention, &consortium).map(Abstain) else {
            return;
        };
        let timing = consortium.get_configuration(epoch).timing;
        let sealed_millis =
            timing.get_close_millis(epoch).saturating_add(timing.max_seal_deadline_ms);
        tokio::select! {
            biased;
            () = self.ledger.wait_for_epoch(epoch) => {}
            () = self.sleep_until_or_step_back(sealed_millis, epoch) => {}
            _ = join_all(consortium.get_configuration(epoch).get_groups().into_iter().map(|group| self.send_abstention(group, &request))) => {}
        }
    }

    async fn send_abstention(&self, group: GroupId, request: &Abstain) {
        let mut backoff = self.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            let mut peers = self.peers.borrow().clone();
            peers.retain(|peer| peer.party == Party::Group(group));
            if self.client.call_any(&peers, request, Vec::new(), MAX_HEDGE_DELAY).await.is_ok() {
                return;
            }
            backoff.wait_before_retry().await;
        }
    }
}
