//! The time at which certificates and authorities are checked.
//!
//! It is the median of the wall clock, the wall clock at the start continued by the monotonic clock,
//! and consortium time. So neither a step of the wall clock nor a false report disconnects a process,
//! or makes an expired certificate valid. The wall clock applies until consortium time is known.
//!
//! It is never before the end of the ledger, so a start with a clock that has gone back revives no
//! certificate that had expired by then.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::pki_types::UnixTime;
use sodalis_host::get_unix_millis;

#[derive(Debug)]
pub struct TrustClock {
    origin: Instant,
    /// The wall clock and consortium time at `origin`.
    origin_millis: Mutex<(u64, Option<u64>)>,
    lower_bound_millis: AtomicU64,
}

impl Default for TrustClock {
    fn default() -> Self {
        Self {
            origin: Instant::now(),
            origin_millis: Mutex::new((get_unix_millis(), None)),
            lower_bound_millis: AtomicU64::new(0),
        }
    }
}

impl TrustClock {
    pub fn get_unix_millis(&self) -> u64 {
        self.compute_median_millis().max(self.lower_bound_millis.load(Ordering::Relaxed))
    }

    pub(crate) fn set_lower_bound(&self, unix_millis: u64) {
        self.lower_bound_millis.store(unix_millis, Ordering::Relaxed);
    }

    fn compute_median_millis(&self) -> u64 {
        let (start, Some(consortium)) = *self.origin_millis.lock() else {
            return get_unix_millis();
        };
        let uptime_millis = self.origin.elapsed().as_millis() as u64;
        let [first, second] = [start, consortium].map(|it| it.saturating_add(uptime_millis));
        get_unix_millis().clamp(first.min(second), first.max(second))
    }

    pub(super) fn get_unix_time(&self) -> UnixTime {
        UnixTime::since_unix_epoch(Duration::from_millis(self.get_unix_millis()))
    }

    pub(crate) fn set_consortium_time(&self, unix_millis: u64) {
        let uptime_millis = self.origin.elapsed().as_millis() as u64;
        self.origin_millis.lock().1 = Some(unix_millis.saturating_sub(uptime_millis));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MILLIS: i64 = 86_400_000;

    impl TrustClock {
        /// Acts as if the wall clock had just stepped by `days` to its present time.
        pub(in crate::tls) fn simulate_step(&self, days: i64) {
            let shift_time = |millis: u64| millis.strict_add_signed(-days * DAY_MILLIS);
            let (start, consortium) = &mut *self.origin_millis.lock();
            (*start, *consortium) = (shift_time(*start), consortium.map(shift_time));
        }

        /// Sets consortium time to `days` from the wall clock.
        pub(in crate::tls) fn report_offset(&self, days: i64) {
            self.set_consortium_time(get_unix_millis().strict_add_signed(days * DAY_MILLIS));
        }
    }

    #[test]
    fn consortium_time_only_chooses_between_the_times_before_and_after_a_step() {
        for (step_days, reported_days, expected_days) in [
            (0, Some(-900), 0),
            (0, Some(900), 0),
            (-30, None, 0),
            (-3, Some(3), 3),
            (-3, Some(900), 3),
            (-3, Some(0), 0),
            (800, None, 0),
            (800, Some(0), 0),
            (800, Some(-800), -800),
            (800, Some(-900), -800),
        ] {
            let clock = TrustClock::default();
            clock.simulate_step(step_days);
            reported_days.into_iter().for_each(|days| clock.report_offset(days));
            let offset_millis = clock.get_unix_millis() as i64 - get_unix_millis() as i64;
            let days = (offset_millis + DAY_MILLIS / 2).div_euclid(DAY_MILLIS);
            assert_eq!(days, expected_days, "step_days={step_days}, {reported_days:?}");
        }
    }
}
