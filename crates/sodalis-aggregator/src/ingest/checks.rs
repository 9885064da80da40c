//! Asks the evaluators whether the shards of a header have arrived, for many members in one call.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, try_join_all};
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use sodalis_net::CallError;
use sodalis_net::timeouts::{CATCH_UP_TIMEOUT, CHECK_TIMEOUT, MIN_POLL_DURATION};
use sodalis_protocol::rpc::{Access, Rpc};
use sodalis_protocol::submission::SubmissionHeader;
use sodalis_protocol::{Digest, Epoch};
use tokio::time::{Instant, timeout, timeout_at};

use super::Ingest;
use super::batches::{BatchHandler, BatchQueue, BatchResults};
use crate::context::{NodeContext, create_peer};

/// For how many batch intervals a finished check may wait for half of the checks of its call.
const MAX_HOLD_INTERVAL_COUNT: u32 = 3;
/// The same for a check of the durable copies, which no result waits for.
const MAX_DURABLE_HOLD_INTERVAL_COUNT: u32 = 20;

/// Hands an evaluator a verified header, and asks which of `shards` it lacks.
#[derive(Clone, Serialize, Deserialize)]
pub struct ShardCheck {
    pub header: Arc<SubmissionHeader>,
    pub submission_id: Digest,
    pub shards: Vec<usize>,
    /// Whether an empty answer confirms the durable copies, not just those in memory.
    pub must_be_durable: bool,
    /// For how long earlier calls have left this check unanswered.
    pub waited_millis: u64,
}

/// Returns soon after the first check has finished, so that a slow member delays no other.
#[derive(Serialize, Deserialize)]
pub struct CheckShards {
    checks: Vec<ShardCheck>,
}

impl Rpc for CheckShards {
    const METHOD: &'static str = "shares.check.v2";
    const ACCESS: Access = Access::OwnParty;
    /// For each check, the shards that are missing after at most [`CATCH_UP_TIMEOUT`], or `None` if it
    /// must be repeated.
    type Response = BatchResults<Option<Vec<usize>>>;
}

pub struct CheckSender(pub Arc<NodeContext>);

impl BatchHandler for CheckSender {
    /// The node's address, and [`ShardCheck::must_be_durable`].
    type Key = (String, bool);
    type Item = ShardCheck;
    type Output = Option<Vec<usize>>;

    const MAX_WEIGHT: usize = 256;

    fn wait_for_tick(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.0.wait_for_batch_tick())
    }

    async fn handle_batch(
        &self,
        (address, _): &Self::Key,
        checks: Vec<ShardCheck>,
    ) -> Result<BatchResults<Self::Output>, CallError> {
        let peer = create_peer(self.0.group, address);
        self.0.client.call_rpc(&peer, &CheckShards { checks }, CHECK_TIMEOUT).await
    }
}

impl BatchQueue<CheckSender> {
    /// Returns the shards that the node at `address` lacks.
    pub async fn run_check(
        self: &Arc<Self>,
        address: &str,
        check: &ShardCheck,
    ) -> Result<Vec<usize>, CallError> {
        let start_time = Instant::now();
        loop {
            let waited_millis = start_time.elapsed().as_millis() as u64;
            let key = (address.to_owned(), check.must_be_durable);
            let answer = self.submit_item(key, ShardCheck { waited_millis, ..check.clone() });
            if let Some(missing_shards) = answer.await? {
                return Ok(missing_shards);
            }
        }
    }
}

impl Ingest {
    pub(super) async fn serve_checks(
        self: Arc<Self>,
        CheckShards { checks }: CheckShards,
    ) -> Result<BatchResults<Option<Vec<usize>>>, CallError> {
        let interval_count = match checks.iter().any(|check| check.must_be_durable) {
            true => MAX_DURABLE_HOLD_INTERVAL_COUNT,
            false => MAX_HOLD_INTERVAL_COUNT,
        };
        let mut answers = vec![Ok(None); checks.len()];
        let answer_check = async |(index, check)| (index, self.answer_check(check).await);
        let mut running =
            FuturesUnordered::from_iter(checks.into_iter().enumerate().map(answer_check));
        let (interval, mut deadline) = (self.context.compute_batch_interval(), None::<Instant>);
        // Each repeated check costs as much as a new one.
        while let Some((index, result)) = match deadline {
            None => running.next().await,
            Some(deadline) => timeout_at(deadline, running.next()).await.unwrap_or_default(),
        } {
            answers[index] = result.map(Some);
            let is_half_finished = 2 * running.len() <= answers.len();
            let time =
                Instant::now() + interval * if is_half_finished { 1 } else { interval_count };
            deadline = Some(deadline.map_or(time, |earlier| earlier.min(time)));
        }
        Ok(answers)
    }

    async fn answer_check(self: &Arc<Self>, check: ShardCheck) -> Result<Vec<usize>, CallError> {
        let ShardCheck { header, submission_id, mut shards, must_be_durable, waited_millis } =
            check;
        let (shares, member) = (self.store.get_epoch_shares(header.epoch), &header.member);
        let header_time = shares.insert_header(submission_id, &header);
        self.context.uploads.record_header(&header, &self.context.replica.get_state());
        let arrivals = shares.wait_for_shards(member, submission_id, &shards);
        let wait_duration = self.compute_shard_wait(header.epoch, header_time, waited_millis);
        let Ok(arrived) = timeout(wait_duration, arrivals).await else {
            shards.retain(|&shard| shares.find_shard(member, submission_id, shard).is_none());
            return match shards.is_empty() {
                true => Err(CallError::from_unavailability("the shards arrived at the timeout")),
                false => Ok(shards),
            };
        };
        if must_be_durable {
            let copies = arrived.into_iter().map(|shard| self.store.clone().replicate_shard(shard));
            try_join_all(copies).await?;
        } else {
            self.supply_standbys(&shares, submission_id, &arrived).await?;
        }
        Ok(Vec::new())
    }

    /// Returns how long a check waits before it reports missing shards.
    ///
    /// A gateway's header moves between nodes sooner than [`CATCH_UP_TIMEOUT`]. All checks therefore
    /// end at multiples of one interval after `header_time`, including that of its current node.
    fn compute_shard_wait(
        &self,
        epoch: Epoch,
        header_time: Instant,
        waited_millis: u64,
    ) -> Duration {
        // The previous process may have acknowledged the shards, which then come only on demand.
        let has_started_after_close = (self.context.compute_time_since_close(epoch))
            .is_ok_and(|time_since_close| self.start_time.elapsed() < time_since_close);
        let interval = match has_started_after_close {
            true => MIN_POLL_DURATION + self.context.compute_load_allowance(),
            false => CATCH_UP_TIMEOUT,
        };
        let header_age = header_time.elapsed();
        let waited_duration = Duration::from_millis(waited_millis).min(header_age);
        let phase_nanos = (header_age - waited_duration).as_nanos() % interval.as_nanos();
        (interval - Duration::from_nanos(phase_nanos as u64)).saturating_sub(waited_duration)
    }
}
