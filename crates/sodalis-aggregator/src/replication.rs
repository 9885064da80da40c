//! Copies data to several nodes of a group, without waiting for a slow, dead or full one.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sodalis_net::CallError;
use sodalis_protocol::epoch::{Roster, RosterNode};
use tokio::time::{Instant, timeout, timeout_at};

/// Returns how many copies survive the loss of as many nodes as the group's majority does: 2 with
/// three voters, and 3 with five.
pub fn count_durable_copies(roster: &Roster) -> usize {
    roster.nodes.iter().filter(|node| node.is_voter).count().div_ceil(2).max(2)
}

/// Calls `write_copy` for the first `copy_count` nodes of `ranking`, until that many calls have succeeded.
///
/// The next node is added after a failure, or after `hedge_delay` without progress. That delay then
/// doubles, because hedging only adds load if all nodes are slow. `write_copy` must time out.
pub async fn write_copies<F: Future<Output = Result<(), CallError>>>(
    ranking: Vec<&RosterNode>,
    copy_count: usize,
    hedge_delay: Duration,
    write_copy: impl Fn(RosterNode) -> F,
) -> Result<(), CallError> {
    write_copies_under_load(ranking, copy_count, hedge_delay, write_copy, || None).await
}

/// Like [`write_copies`]. `hedge_delay` also restarts at the time that `find_busy_time` returns, when
/// other transfers last made progress on the same links.
pub async fn write_copies_under_load<F: Future<Output = Result<(), CallError>>>(
    ranking: Vec<&RosterNode>,
    copy_count: usize,
    mut hedge_delay: Duration,
    write_copy: impl Fn(RosterNode) -> F,
    find_busy_time: impl Fn() -> Option<Instant>,
) -> Result<(), CallError> {
    let copy_count = ranking.len().clamp(1, copy_count);
    // A node may have taken over a dead one's address, and must not count twice.
    let mut addresses = BTreeSet::new();
    let mut untried_nodes = ranking.into_iter().filter(|node| addresses.insert(&node.address));
    let mut start_write = || untried_nodes.next().cloned().map(&write_copy);
    let mut writes = FuturesUnordered::from_iter((0..copy_count).filter_map(|_| start_write()));
    let mut written_count = 0;
    let mut last_error = CallError::from_unavailability("the group has no roster yet");
    while written_count < copy_count {
        let mut result = timeout(hedge_delay, writes.next()).await;
        while result.is_err()
            && let Some(busy_time) = find_busy_time().filter(|it| it.elapsed() < hedge_delay)
        {
            result = timeout_at(busy_time + hedge_delay, writes.next()).await;
        }
        match result {
            Ok(Some(Ok(()))) => {
                written_count += 1;
                continue;
            }
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => {
                return Err(CallError::Unavailable(format!("too few copies: {last_error}")));
            }
            Err(_) => hedge_delay *= 2,
        }
        writes.extend(start_write());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::testing::create_roster;
    use tokio::time::sleep;

    use super::*;

    /// Writes to nodes that succeed or fail after the given milliseconds. Returns the number of
    /// contacted nodes and the elapsed milliseconds.
    async fn write_item(outcomes: &[Result<u64, u64>]) -> Result<(usize, u128), CallError> {
        let (roster, start) = (create_roster(outcomes.len(), &[]), Instant::now());
        let call_count = std::cell::Cell::new(0);
        let write_copy = async |_| {
            let outcome = outcomes[call_count.replace(call_count.get() + 1)];
            let (Ok(millis) | Err(millis)) = outcome;
            sleep(Duration::from_millis(millis)).await;
            outcome.map(drop).map_err(|_| CallError::from_unavailability("disk full"))
        };
        write_copies(roster.nodes.iter().collect(), 2, Duration::from_millis(100), &write_copy)
            .await?;
        Ok((call_count.get(), start.elapsed().as_millis()))
    }

    #[tokio::test(start_paused = true)]
    async fn third_node_is_used_only_after_a_failure_or_the_hedge_delay() {
        assert_eq!(write_item(&[Ok(10), Ok(20), Ok(10), Ok(10)]).await, Ok((2, 20)));
        assert_eq!(write_item(&[Ok(10), Err(20), Ok(10), Ok(10)]).await, Ok((3, 30)));
        assert_eq!(write_item(&[Ok(10), Ok(5000), Ok(10), Ok(10)]).await, Ok((3, 120)));
    }

    #[tokio::test(start_paused = true)]
    async fn uniformly_slow_nodes_get_logarithmically_many_hedges() {
        assert_eq!(write_item(&[Ok(1000); 20]).await, Ok((5, 1000)));
    }

    #[tokio::test(start_paused = true)]
    async fn two_nodes_at_one_address_are_one_copy() {
        let mut nodes = create_roster(2, &[]).nodes;
        nodes[1].address = nodes[0].address.clone();
        let written =
            write_copies(nodes.iter().collect(), 2, Duration::from_secs(1), async |_| Ok(()));
        assert!(written.await.is_err());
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
