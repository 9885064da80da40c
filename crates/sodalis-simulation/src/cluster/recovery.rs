//! The operators' steps of a recovery, as `sodalis recovery` takes them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sodalis_aggregator::{AcceptCheckpoint, ApplyCheckpoint, BeginRecovery, ProposeCheckpoint};
use sodalis_net::{CallError, Peer};
use sodalis_protocol::recovery::Checkpoint;
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupId, Party, PublicKey, Signature};
use tokio::time::sleep;

use super::Cluster;
use crate::world::World;

const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_ATTEMPT_COUNT: usize = 600;

impl Cluster {
    /// Sends `request` from the operator of `group` to its first node.
    pub async fn call_as_operator<R: Rpc>(
        &self,
        group: GroupId,
        request: R,
    ) -> Result<R::Response, CallError> {
        let node = &self.nodes[group][0];
        let process =
            node.get_process().ok_or(CallError::from_unavailability("the node is down"))?;
        let peer =
            Peer { party: Party::Group(group), address: World::get_address(&node.identity.name) };
        process.create_client().call_rpc(&peer, &request, CALL_TIMEOUT).await
    }

    /// Suspends `groups`, and returns the first one's checkpoint once its last epoch has closed.
    pub async fn propose_checkpoint(
        &self,
        groups: &[GroupId],
        request: ProposeCheckpoint,
    ) -> Result<Arc<Checkpoint>, CallError> {
        for &group in groups {
            self.call_as_operator(group, BeginRecovery).await?;
        }
        let (checkpoint, _) = self.call_as_operator(groups[0], request).await?;
        let due_millis = self.shared.consortium.get_start_millis(checkpoint.resume_epoch) + 1_000;
        sleep(Duration::from_millis(due_millis.saturating_sub(self.world.get_unix_millis()))).await;
        Ok(Arc::new(checkpoint))
    }

    /// Signs for the operators of `groups`, without asking those groups.
    pub fn sign_checkpoint(
        &self,
        groups: &[GroupId],
        checkpoint: &Checkpoint,
    ) -> BTreeMap<PublicKey, Signature> {
        let fingerprint = checkpoint.compute_fingerprint(&self.shared.consortium);
        let get_keys = [TestConsortium::get_first_key, TestConsortium::get_rotated_key];
        let keys =
            groups.iter().flat_map(|&group| get_keys.map(|get_key| get_key(&Party::Group(group))));
        keys.map(|key| (key.get_public_key(), key.sign_digest(fingerprint))).collect()
    }

    /// Takes every step once, for the operators of `groups`.
    pub async fn try_recovery(
        &self,
        groups: &[GroupId],
        request: ProposeCheckpoint,
    ) -> Result<Arc<Checkpoint>, CallError> {
        let checkpoint = self.propose_checkpoint(groups, request).await?;
        for &group in groups {
            self.call_as_operator(group, AcceptCheckpoint(checkpoint.clone())).await?;
        }
        let signatures = self.sign_checkpoint(groups, &checkpoint);
        self.call_as_operator(groups[0], ApplyCheckpoint(checkpoint.clone(), signatures)).await?;
        Ok(checkpoint)
    }

    /// Repeats [`Self::try_recovery`], so that it succeeds at the earliest instant that the groups allow.
    pub async fn recover_ledger(
        &self,
        groups: &[GroupId],
        request: ProposeCheckpoint,
    ) -> Arc<Checkpoint> {
        for _ in 1..MAX_ATTEMPT_COUNT {
            match self.try_recovery(groups, request.clone()).await {
                Ok(checkpoint) => return checkpoint,
                Err(error) => tracing::info!("the recovery is repeated: {error}"),
            }
            sleep(RETRY_INTERVAL).await;
        }
        self.try_recovery(groups, request).await.expect("the groups allow the recovery")
    }
}
