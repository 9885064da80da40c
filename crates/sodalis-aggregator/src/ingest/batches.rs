//! Collects the items that arrive between two ticks, so that they share one call or one log entry.
//!
//! A node's calls then grow with the ticks and the nodes, and not with the members or the shards.
//! See `journal/batched-uploads.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use sodalis_net::CallError;
use tokio::sync::oneshot;

type Reply<T> = oneshot::Sender<Result<T, CallError>>;
type Batch<H> = Vec<(<H as BatchHandler>::Item, Reply<<H as BatchHandler>::Output>)>;

/// One result for each item of a batch, in order.
pub type BatchResults<T> = Vec<Result<T, CallError>>;

pub trait BatchHandler: Send + Sync + 'static {
    /// Only items with equal keys share a batch.
    type Key: Clone + Ord + Send + Sync + 'static;
    type Item: Send + 'static;
    type Output: Send + 'static;

    /// A batch ends with the item at which the sum of [`Self::get_weight`] reaches this.
    const MAX_WEIGHT: usize;

    fn get_weight(_item: &Self::Item) -> usize {
        1
    }

    /// Returns when the items that are waiting must be handled.
    fn wait_for_tick(&self) -> BoxFuture<'_, ()>;

    fn handle_batch(
        &self,
        key: &Self::Key,
        items: Vec<Self::Item>,
    ) -> impl Future<Output = Result<BatchResults<Self::Output>, CallError>> + Send;
}

pub struct BatchQueue<H: BatchHandler> {
    handler: H,
    /// Each key has a task that takes its items at the next tick.
    waiting: Mutex<BTreeMap<H::Key, Batch<H>>>,
}

impl<H: BatchHandler> BatchQueue<H> {
    pub fn new(handler: H) -> Arc<Self> {
        Arc::new(Self { handler, waiting: Mutex::default() })
    }

    /// Returns the result of `item`. A batch is cancelled once the callers of all its items are.
    pub async fn submit_item(
        self: &Arc<Self>,
        key: H::Key,
        item: H::Item,
    ) -> Result<H::Output, CallError> {
        let (reply, result) = oneshot::channel();
        let start_batch = |key: &H::Key| {
            tokio::spawn(self.clone().start_batches_at_tick(key.clone()));
            Vec::new()
        };
        self.waiting.lock().entry(key).or_insert_with_key(start_batch).push((item, reply));
        result
            .await
            .map_err(|_| CallError::from_unavailability("the batch has no result for it"))?
    }

    async fn start_batches_at_tick(self: Arc<Self>, key: H::Key) {
        self.handler.wait_for_tick().await;
        let waiting = self.waiting.lock().remove(&key).into_iter().flatten();
        let mut waiting = waiting.filter(|(_, reply)| !reply.is_closed()).peekable();
        while waiting.peek().is_some() {
            let (mut batch, mut weight) = (Vec::new(), 0);
            while let Some(entry) = waiting.next_if(|_| weight < H::MAX_WEIGHT) {
                weight += H::get_weight(&entry.0);
                batch.push(entry);
            }
            tokio::spawn(self.clone().run_batch(key.clone(), batch));
        }
    }

    async fn run_batch(self: Arc<Self>, key: H::Key, batch: Batch<H>) {
        let (items, mut replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let cancellation = async {
            for reply in &mut replies {
                reply.closed().await;
            }
        };
        let results = tokio::select! {
            biased;
            results = self.handler.handle_batch(&key, items) => results,
            () = cancellation => return,
        };
        let results =
            results.unwrap_or_else(|error| replies.iter().map(|_| Err(error.clone())).collect());
        // A reply fails if its caller is cancelled.
        replies.into_iter().zip(results).for_each(|(reply, result)| drop(reply.send(result)));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(10);

    /// Doubles its items, which weigh their value. Refuses the item 0, and every batch of `"down"`.
    #[derive(Default)]
    struct Doubler {
        finished_batches: Mutex<Vec<Vec<usize>>>,
    }

    impl BatchHandler for Doubler {
        type Key = &'static str;
        type Item = usize;
        type Output = usize;

        const MAX_WEIGHT: usize = 10;

        fn get_weight(item: &usize) -> usize {
            *item
        }

        fn wait_for_tick(&self) -> BoxFuture<'_, ()> {
            Box::pin(sleep(INTERVAL))
        }

        async fn handle_batch(
            &self,
            key: &&'static str,
            items: Vec<usize>,
        ) -> Result<BatchResults<usize>, CallError> {
            sleep(INTERVAL).await;
            self.finished_batches.lock().push(items.clone());
            let error = CallError::from_unavailability("refused");
            let double = |item| if item == 0 { Err(error.clone()) } else { Ok(2 * item) };
            if *key == "down" { Err(error) } else { Ok(items.into_iter().map(double).collect()) }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn items_share_batches_by_key_and_weight_and_get_their_own_results() {
        let queue = BatchQueue::new(Doubler::default());
        let items = [("up", 4), ("down", 1), ("up", 0), ("up", 6), ("up", 3), ("down", 2)];
        let results = join_all(items.map(|(key, item)| queue.submit_item(key, item))).await;
        let results = Vec::from_iter(results.into_iter().map(Result::ok));
        assert_eq!(results, [Some(8), None, None, Some(12), Some(6), None]);
        let mut batches = queue.handler.finished_batches.lock().clone();
        batches.sort();
        assert_eq!(batches, [vec![1, 2], vec![3], vec![4, 0, 6]]);
    }

    #[tokio::test(start_paused = true)]
    async fn batch_runs_while_any_of_its_callers_waits() {
        for (timeouts_millis, expected) in
            [([5, 50], vec![vec![2]]), ([15, 50], vec![vec![1, 2]]), ([15, 15], vec![])]
        {
            let queue = BatchQueue::new(Doubler::default());
            let submit_item = |(item, millis)| {
                timeout(Duration::from_millis(millis), queue.submit_item("up", item))
            };
            join_all((1..).zip(timeouts_millis).map(submit_item)).await;
            sleep(10 * INTERVAL).await;
            assert_eq!(*queue.handler.finished_batches.lock(), expected);
        }
    }
}
