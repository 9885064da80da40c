//! The delay between two attempts.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Exponential backoff with jitter, so that callers who failed together do not retry together.
#[derive(Clone, Debug)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    next_limit: Duration,
    random: SmallRng,
}

impl Backoff {
    /// `seed` must differ between processes. [`Client::create_backoff`](crate::Client) supplies one.
    pub fn new(min_delay: Duration, max_delay: Duration, seed: u64) -> Self {
        assert!(min_delay <= max_delay, "min_delay {min_delay:?} exceeds max_delay {max_delay:?}");
        Self { min_delay, max_delay, next_limit: min_delay, random: SmallRng::seed_from_u64(seed) }
    }

    /// Returns 50% to 100% of a limit that starts at `min_delay` and doubles up to `max_delay`.
    pub fn draw_delay(&mut self) -> Duration {
        let delay = self.next_limit.mul_f64(self.random.random_range(0.5..=1.0));
        self.next_limit = self.next_limit.saturating_mul(2).min(self.max_delay);
        delay
    }

    /// Sleeps for [`Self::draw_delay`].
    pub async fn wait_before_retry(&mut self) {
        tokio::time::sleep(self.draw_delay()).await;
    }

    /// Returns to `min_delay`. Call it after a success.
    pub fn reset_delay(&mut self) {
        self.next_limit = self.min_delay;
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
