//! The delay between two attempts.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBuilder};

/// After this many retries, every delay has reached its limit.
const MAX_DOUBLING_COUNT: usize = 32;

/// Exponential backoff with jitter, so that callers who failed together do not retry together.
#[derive(Clone, Debug)]
pub struct Backoff {
    builder: ExponentialBuilder,
    seed: u64,
    retry_count: usize,
}

impl Backoff {
    /// `seed` must differ between processes. [`Client::create_backoff`](crate::Client) supplies one.
    pub fn new(min_delay: Duration, max_delay: Duration, seed: u64) -> Self {
        assert!(min_delay <= max_delay, "min_delay {min_delay:?} exceeds max_delay {max_delay:?}");
        // The jitter adds up to 100% to a delay.
        let builder = ExponentialBuilder::new().with_jitter().without_max_times();
        let builder = builder.with_min_delay(min_delay / 2).with_max_delay(max_delay / 2);
        Self { builder, seed, retry_count: 0 }
    }

    /// Returns 50% to 100% of a limit that starts at `min_delay` and doubles up to `max_delay`.
    pub fn draw_delay(&mut self) -> Duration {
        let delay = self.builder.with_jitter_seed(self.seed).build().nth(self.retry_count);
        self.seed = self.seed.wrapping_add(1);
        self.retry_count = MAX_DOUBLING_COUNT.min(self.retry_count + 1);
        delay.expect("the number of delays is unlimited")
    }

    /// Sleeps for [`Self::draw_delay`].
    pub async fn wait_before_retry(&mut self) {
        tokio::time::sleep(self.draw_delay()).await;
    }

    /// Returns to `min_delay`. Call it after a success.
    pub fn reset_delay(&mut self) {
        self.retry_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_double_up_to_the_limit_and_differ_between_seeds() {
        let create = |seed| Backoff::new(Duration::from_secs(2), Duration::from_secs(10), seed);
        let mut backoff = create(1);
        for limit in [2.0, 4.0, 8.0, 10.0, 10.0] {
            assert!((limit / 2.0..=limit).contains(&backoff.draw_delay().as_secs_f64()));
        }
        backoff.reset_delay();
        assert!(backoff.draw_delay() <= Duration::from_secs(2));
        assert_ne!(create(1).draw_delay(), create(2).draw_delay());
    }
}
