//! A token bucket.

use std::time::Duration;

use tokio::time::Instant;

/// Limits any amount, such as calls, bytes or seconds of work, to a rate with a burst.
#[derive(Clone, Debug)]
pub struct RateLimiter {
    amount_per_second: f64,
    burst_duration: Duration,
    /// When the amount so far would have been consumed at exactly the permitted rate.
    due_time: Instant,
}

impl RateLimiter {
    /// After an idle period, `burst_amount` is available at once.
    pub fn new(amount_per_second: f64, burst_amount: f64) -> Self {
        let burst_duration = Duration::from_secs_f64(burst_amount / amount_per_second);
        Self { amount_per_second, burst_duration, due_time: Instant::now() }
    }

    /// Consumes `amount` if it is available, or returns when it will be.
    pub fn try_consume(&mut self, amount: f64) -> Result<(), Instant> {
        let mut charged = self.clone();
        charged.charge_amount(amount, Instant::now()).map_or(Ok(()), Err)?;
        *self = charged;
        Ok(())
    }

    /// Consumes `amount` at `now`, even if that exceeds the limit. Returns [`Self::find_resume_time`].
    pub fn charge_amount(&mut self, amount: f64, now: Instant) -> Option<Instant> {
        self.due_time =
            self.due_time.max(now) + Duration::from_secs_f64(amount / self.amount_per_second);
        self.find_resume_time(now)
    }

    /// Undoes the consumption of `amount`.
    pub fn refund_amount(&mut self, amount: f64) {
        let duration = Duration::from_secs_f64(amount / self.amount_per_second);
        self.due_time = self.due_time.checked_sub(duration).unwrap_or(self.due_time);
    }

    /// Returns the amount that the rate has yet to restore at `now`.
    pub fn get_outstanding_amount(&self, now: Instant) -> f64 {
        (self.due_time - now).as_secs_f64() * self.amount_per_second
    }

    /// Returns when the limit will be met again, if it is exceeded at `now`.
    pub fn find_resume_time(&self, now: Instant) -> Option<Instant> {
        (self.due_time > now + self.burst_duration).then(|| self.due_time - self.burst_duration)
    }
}
