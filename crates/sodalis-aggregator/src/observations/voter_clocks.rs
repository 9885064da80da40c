//! Measures the group's time: the latest time that the wall clocks of most voters have passed.
//!
//! Each report needs a new measurement, because nothing local shows a pause of a virtual machine that
//! stops both of its clocks.

use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sodalis_net::time::ClockBounds;
use tokio::time::{Instant, sleep_until, timeout};

/// The requests that arrive within this time after a measurement's start share the next one.
const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(10);
/// An overload lengthens that interval to about one scheduling delay, because Raft's thread sends the queries.
const OVERLOAD_ALLOWANCE_DIVISOR: u32 = 8;
/// If the clocks of a majority differ by more, the other voters are awaited.
const MAX_SKEW_MILLIS: u64 = 20;
/// How long each of them is awaited.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(100);

type Measurement = Shared<BoxFuture<'static, Option<ClockBounds>>>;

/// The last measurement, and the instant at which it starts.
#[derive(Default)]
pub struct VoterClocks(Mutex<Option<(Instant, Measurement)>>);

impl VoterClocks {
    /// Returns a measurement that starts after this call. It yields `None` without a majority. Each of
    /// `queries` reads one voter's wall clock.
    pub fn measure_time<Query: Future<Output = Option<u64>> + Send + 'static>(
        &self,
        queries: impl Iterator<Item = Query>,
        overload_allowance: Duration,
    ) -> Measurement {
        let (mut last, now) = (self.0.lock(), Instant::now());
        let interval =
            MIN_MEASUREMENT_INTERVAL.max(overload_allowance / OVERLOAD_ALLOWANCE_DIVISOR);
        let start_time = match &*last {
            Some((start_time, measurement)) if *start_time > now => return measurement.clone(),
            Some((start_time, _)) => now.max(*start_time + interval),
            None => now,
        };
        let queries = Vec::from_iter(queries);
        let measurement = async move {
            if start_time > now {
                sleep_until(start_time).await;
            }
            query_majority(queries).await
        };
        last.insert((start_time, measurement.boxed().shared())).1.clone()
    }
}

async fn query_majority(queries: Vec<impl Future<Output = Option<u64>>>) -> Option<ClockBounds> {
    let (sent_at, majority_count) = (Instant::now(), queries.len() / 2 + 1);
    let (mut responses, mut clocks) = (FuturesUnordered::from_iter(queries), Vec::new());
    loop {
        let response = match ClockBounds::find_nth_latest(&clocks, majority_count - 1) {
            None => responses.next().await?,
            Some(majority) => {
                let max_millis = majority.get_millis_range()[1].saturating_add(MAX_SKEW_MILLIS);
                if clocks.iter().all(|clock| clock.get_millis_range()[0] <= max_millis) {
                    return Some(majority);
                }
                match timeout(MINORITY_TIMEOUT, responses.next()).await {
                    Ok(Some(response)) => response,
                    Ok(None) | Err(_) => return Some(majority),
                }
            }
        };
        clocks.extend(response.map(|millis| ClockBounds::from_reading([millis; 2], sent_at)));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering};

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const NOW: u64 = 1_800_000_000_000;

    #[tokio::test(start_paused = true)]
    async fn one_wrong_hung_or_stopped_voter_neither_moves_nor_delays_the_time() {
        const HUNG: (u64, Option<u64>) = (600, None);
        let [right, ahead, behind] = [NOW, NOW + 5_000, NOW - 5_000].map(|it| (0, Some(it)));
        for (voters, expected) in [
            ([right, right, HUNG], (0, Some(NOW))),
            ([(0, None), right, right], (0, Some(NOW))),
            ([ahead, right, right], (0, Some(NOW))),
            ([behind, right, (30, Some(NOW + 30))], (30, Some(NOW + 29))),
            ([ahead, right, HUNG], (100, Some(NOW + 99))),
            ([right, (0, None), HUNG], (600, None)),
        ] {
            let queries = voters.into_iter().map(|(delay_millis, response)| async move {
                sleep(Duration::from_millis(delay_millis)).await;
                response
            });
            let start_time = Instant::now();
            let bounds = VoterClocks::default().measure_time(queries, Duration::ZERO).await;
            let min_millis = bounds.map(|it| it.get_millis_range()[0]);
            assert_eq!(
                (start_time.elapsed().as_millis() as u64, min_millis),
                expected,
                "{voters:?}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn burst_of_requests_shares_a_measurement_that_starts_after_them() {
        let (clocks, query_count) = (VoterClocks::default(), Arc::new(AtomicU64::new(0)));
        let measure_time = || {
            let query_count = query_count.clone();
            let query = async move { Some(NOW + query_count.fetch_add(1, Ordering::Relaxed)) };
            clocks
                .measure_time([query].into_iter(), Duration::ZERO)
                .map(|it| it.unwrap().get_millis_range()[0])
        };
        assert_eq!(measure_time().await, NOW);
        assert_eq!(join_all((0..100).map(|_| measure_time())).await, [NOW + 1; 100]);
    }
}
