//! Makes data durable on two nodes of a group, without waiting for a slow, dead or full one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sodalis_net::CallError;
use sodalis_protocol::Name;
use sodalis_protocol::epoch::RosterNode;
use tokio::time::{Instant, timeout_at};

/// Data survives the loss of any one node.
const DURABLE_COPY_COUNT: usize = 2;
/// Writes are hedged after this many times the minimum delay even if none has finished.
const MAX_HEDGE_DELAY_FACTOR: u32 = 5;

/// The copies of one item.
struct Progress<'a> {
    untried_nodes: std::vec::IntoIter<&'a RosterNode>,
    missing_count: usize,
    /// Writes in flight that have not outlasted a hedge delay.
    timely_count: usize,
}

/// Decides when the writes in flight are overdue.
///
/// Hedging helps only against an outlier. If all nodes are slow, it adds to their load. So the
/// delay starts once half of the writes have finished, and grows with the time that those took.
struct HedgeTimer {
    min_delay: Duration,
    start: Instant,
    deadline: Instant,
    started_count: usize,
    finished_count: usize,
}

impl HedgeTimer {
    fn start_with_delay(min_delay: Duration) -> Self {
        let start = Instant::now();
        let deadline = start + MAX_HEDGE_DELAY_FACTOR * min_delay;
        Self { min_delay, start, deadline, started_count: 0, finished_count: 0 }
    }

    fn record_finished_write(&mut self) {
        self.finished_count += 1;
        if 2 * self.finished_count >= self.started_count {
            let delay = self.min_delay.max(self.start.elapsed());
            self.deadline = self.deadline.min(Instant::now() + delay);
        }
    }
}

/// Writes each item to the first two nodes of its entry in `rankings`. A write that fails, or
/// lags `min_hedge_delay` behind the others, adds the next node. Returns the contacted nodes.
///
/// `write_items` gets a node and item indices, and must time out by itself. Writes that are still
/// in flight on return run to completion.
pub async fn write_copies<F>(
    rankings: Vec<Vec<&RosterNode>>,
    min_hedge_delay: Duration,
    write_items: impl Fn(&RosterNode, &[usize]) -> F,
) -> Result<BTreeSet<Name>, CallError>
where
    F: Future<Output = Result<(), CallError>> + Send + 'static,
{
    let mut items: Vec<_> = rankings.into_iter().map(Progress::new).collect();
    let mut contacted_nodes = BTreeSet::new();
    let mut writes = FuturesUnordered::new();
    let mut last_error = CallError::from_unavailability("the group has no roster yet");
    let mut timer = HedgeTimer::start_with_delay(min_hedge_delay);
    while items.iter().any(|item| item.missing_count > 0) {
        for (node, indices) in select_writes(&mut items).into_values() {
            contacted_nodes.insert(node.name.clone());
            let write = tokio::spawn(write_items(node, &indices));
            timer.started_count += 1;
            writes.push(async move { (write.await, indices, timer.start) });
        }
        match timeout_at(timer.deadline, writes.next()).await {
            Ok(Some((result, indices, timer_start))) => {
                let is_timely = timer_start == timer.start;
                if is_timely && result.as_ref().is_ok_and(Result::is_ok) {
                    timer.record_finished_write();
                }
                let result =
                    result.unwrap_or_else(|error| Err(CallError::from_unavailability(error)));
                for index in indices {
                    let item = &mut items[index];
                    item.timely_count -= usize::from(is_timely);
                    item.missing_count = item.missing_count.saturating_sub(result.is_ok().into());
                }
                last_error = result.err().unwrap_or(last_error);
            }
            Ok(None) => {
                return Err(CallError::Unavailable(format!(
                    "too few durable copies: {last_error}"
                )));
            }
            Err(_) => {
                timer = HedgeTimer::start_with_delay(min_hedge_delay);
                items.iter_mut().for_each(|item| item.timely_count = 0);
            }
        }
    }
    Ok(contacted_nodes)
}

impl<'a> Progress<'a> {
    fn new(ranking: Vec<&'a RosterNode>) -> Self {
        let missing_count = ranking.len().clamp(1, DURABLE_COPY_COUNT);
        Self { untried_nodes: ranking.into_iter(), missing_count, timely_count: 0 }
    }
}

/// Picks a node for every missing copy that has no timely write, and groups the items by node.
fn select_writes<'a>(
    items: &mut [Progress<'a>],
) -> BTreeMap<&'a Name, (&'a RosterNode, Vec<usize>)> {
    let mut writes = BTreeMap::new();
    for (index, item) in items.iter_mut().enumerate() {
        let write_count = item.missing_count.saturating_sub(item.timely_count);
        for node in item.untried_nodes.by_ref().take(write_count) {
            item.timely_count += 1;
            writes.entry(&node.name).or_insert((node, Vec::new())).1.push(index);
        }
    }
    writes
}

#[cfg(test)]
mod tests {
    use super::*;
    use sodalis_protocol::testing::create_roster;

    /// Writes one item to nodes that succeed or fail after the given milliseconds. Returns the
    /// number of contacted nodes and the elapsed milliseconds.
    async fn write_item(outcomes: &[Result<u64, u64>]) -> Result<(usize, u128), CallError> {
        let (roster, start) = (create_roster(outcomes.len(), &[]), Instant::now());
        let rankings = vec![roster.nodes.iter().collect()];
        let contacted_nodes = write_copies(rankings, Duration::from_millis(100), |node, _| {
            let outcome = outcomes[roster.nodes.iter().position(|other| other == node).unwrap()];
            async move {
                let (Ok(millis) | Err(millis)) = outcome;
                tokio::time::sleep(Duration::from_millis(millis)).await;
                outcome.map(drop).map_err(|_| CallError::from_unavailability("disk full"))
            }
        });
        Ok((contacted_nodes.await?.len(), start.elapsed().as_millis()))
    }

    #[tokio::test(start_paused = true)]
    async fn third_node_is_used_only_after_a_failure_or_the_hedge_delay() {
        assert_eq!(write_item(&[Ok(10), Ok(20), Ok(10), Ok(10)]).await, Ok((2, 20)));
        assert_eq!(write_item(&[Ok(10), Err(20), Ok(10), Ok(10)]).await, Ok((3, 30)));
        assert_eq!(write_item(&[Ok(10), Ok(5000), Ok(10), Ok(10)]).await, Ok((3, 120)));
    }

    #[tokio::test(start_paused = true)]
    async fn uniformly_slow_nodes_are_hedged_late() {
        assert_eq!(write_item(&[Ok(250), Ok(450), Ok(10), Ok(10)]).await, Ok((2, 450)));
        assert_eq!(write_item(&[Ok(5000), Ok(5000), Ok(10), Ok(10)]).await, Ok((4, 510)));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_write_still_counts() {
        assert_eq!(write_item(&[Ok(10), Ok(500), Err(10)]).await, Ok((3, 500)));
    }

    #[tokio::test(start_paused = true)]
    async fn one_copy_suffices_only_in_a_group_of_one() {
        let error = write_item(&[Ok(10), Err(10), Err(10)]).await.unwrap_err();
        assert!(error.to_string().contains("disk full"), "{error}");
        assert!(write_item(&[]).await.is_err());
        assert_eq!(write_item(&[Ok(10)]).await, Ok((1, 10)));
    }
}
