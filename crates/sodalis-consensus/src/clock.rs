//! Raft's clock, which runs slower during an overload.
//!
//! `openraft` fixes its lease and its election timeouts at the start. Slowing its clock lengthens all of
//! them, and its heartbeat interval, in proportion. No read relies on a lease, so safety needs no clock.

use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use openraft::{AsyncRuntime, TokioRuntime};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

tokio::task_local! {
    static CLOCK: Arc<ScaledClock>;
}

/// A monotonic clock on which `base_timeout` passes in that time plus the overload allowance.
pub struct ScaledClock {
    base_timeout: Duration,
    segment: Mutex<Segment>,
}

/// The time since the last change of the allowance.
struct Segment {
    real_start: Instant,
    scaled_start: ScaledInstant,
    /// `base_timeout` plus the allowance.
    real_timeout: Duration,
}

/// A reading of a [`ScaledClock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScaledInstant(Instant);

fn multiply_by_ratio(duration: Duration, numerator: Duration, denominator: Duration) -> Duration {
    let nanos = duration.as_nanos().saturating_mul(numerator.as_nanos()) / denominator.as_nanos();
    Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX))
}

impl ScaledClock {
    pub(crate) fn new(base_timeout: Duration) -> Arc<Self> {
        let now = Instant::now();
        let segment = Segment {
            real_start: now,
            scaled_start: ScaledInstant(now),
            real_timeout: base_timeout,
        };
        Arc::new(Self { base_timeout, segment: Mutex::new(segment) })
    }

    pub fn set_overload_allowance(&self, allowance: Duration) {
        let (mut segment, now) = (self.segment.lock(), Instant::now());
        let scaled_start = self.convert_time(&segment, now);
        *segment =
            Segment { real_start: now, scaled_start, real_timeout: self.base_timeout + allowance };
    }

    pub fn get_time(&self) -> ScaledInstant {
        self.convert_time(&self.segment.lock(), Instant::now())
    }

    /// Returns by how much this clock has advanced since `time`.
    pub fn compute_age(&self, time: ScaledInstant) -> Duration {
        self.get_time() - time
    }

    /// Returns the real time in which this clock advances by `duration` at its current rate.
    pub(crate) fn scale_timeout(&self, duration: Duration) -> Duration {
        multiply_by_ratio(duration, self.segment.lock().real_timeout, self.base_timeout)
    }

    /// Follows an allowance that rises meanwhile, but not one that falls.
    pub(crate) async fn sleep_until(&self, deadline: ScaledInstant) {
        loop {
            sleep(self.scale_timeout(deadline - self.get_time())).await;
            if self.get_time() >= deadline {
                return;
            }
        }
    }

    /// Makes this the clock of `openraft` in `future`, and in the tasks that `openraft` starts from it.
    pub(crate) async fn run_in_scope<F: Future>(self: &Arc<Self>, future: F) -> F::Output {
        CLOCK.scope(self.clone(), future).await
    }

    fn convert_time(&self, segment: &Segment, now: Instant) -> ScaledInstant {
        segment.scaled_start
            + multiply_by_ratio(now - segment.real_start, self.base_timeout, segment.real_timeout)
    }
}

/// Outside of a scope, `openraft` only measures timeouts of its own calls, which then follow real time.
fn get_current_clock() -> Arc<ScaledClock> {
    CLOCK.try_with(Arc::clone).unwrap_or_else(|_| ScaledClock::new(Duration::from_secs(1)))
}

impl openraft::Instant for ScaledInstant {
    fn now() -> Self {
        get_current_clock().get_time()
    }

    fn checked_add(&self, duration: Duration) -> Option<Self> {
        self.0.checked_add(duration).map(Self)
    }

    fn checked_sub(&self, duration: Duration) -> Option<Self> {
        self.0.checked_sub(duration).map(Self)
    }
}

impl Add<Duration> for ScaledInstant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

impl AddAssign<Duration> for ScaledInstant {
    fn add_assign(&mut self, duration: Duration) {
        self.0 += duration;
    }
}

impl Sub<Duration> for ScaledInstant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0 - duration)
    }
}

impl SubAssign<Duration> for ScaledInstant {
    fn sub_assign(&mut self, duration: Duration) {
        self.0 -= duration;
    }
}

impl Sub for ScaledInstant {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        self.0 - earlier.0
    }
}

/// Tokio, on the clock of [`ScaledClock::run_in_scope`].
#[derive(Debug)]
pub struct ScaledRuntime(TokioRuntime);

impl AsyncRuntime for ScaledRuntime {
    type JoinError = tokio::task::JoinError;
    type JoinHandle<T: Send + 'static> = tokio::task::JoinHandle<T>;
    type Sleep = BoxFuture<'static, ()>;
    type Instant = ScaledInstant;
    type TimeoutError = tokio::time::error::Elapsed;
    type Timeout<R, T: Future<Output = R> + Send> = tokio::time::Timeout<T>;
    type ThreadLocalRng = <TokioRuntime as AsyncRuntime>::ThreadLocalRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T: Future<Output: Send + 'static> + Send + 'static>(
        future: T,
    ) -> Self::JoinHandle<T::Output> {
        TokioRuntime::spawn(CLOCK.scope(get_current_clock(), future))
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        Self::sleep_until(get_current_clock().get_time() + duration)
    }

    fn sleep_until(deadline: ScaledInstant) -> Self::Sleep {
        let clock = get_current_clock();
        Box::pin(async move { clock.sleep_until(deadline).await })
    }

    fn timeout<R, F: Future<Output = R> + Send>(
        duration: Duration,
        future: F,
    ) -> Self::Timeout<R, F> {
        timeout(get_current_clock().scale_timeout(duration), future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(
        deadline: ScaledInstant,
        future: F,
    ) -> Self::Timeout<R, F> {
        Self::timeout(deadline - get_current_clock().get_time(), future)
    }

    fn is_panic(error: &Self::JoinError) -> bool {
        error.is_panic()
    }

    fn thread_rng() -> Self::ThreadLocalRng {
        TokioRuntime::thread_rng()
    }

    fn new(thread_count: usize) -> Self {
        Self(TokioRuntime::new(thread_count))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(future)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn allowance_lengthens_the_rest_of_a_timer_in_a_task_of_raft() {
        let (clock, start_time) = (ScaledClock::new(Duration::from_millis(400)), Instant::now());
        let wait_in_task = async {
            let timer = async { ScaledRuntime::sleep(Duration::from_millis(400)).await };
            ScaledRuntime::spawn(timer).await.unwrap();
        };
        let add_allowance = async {
            sleep(Duration::from_millis(200)).await;
            clock.set_overload_allowance(Duration::from_millis(1_600));
        };
        tokio::join!(clock.run_in_scope(wait_in_task), add_allowance);
        assert_eq!(start_time.elapsed().as_millis(), 200 + 1_000);

        clock.set_overload_allowance(Duration::ZERO);
        let time = clock.get_time();
        sleep(Duration::from_millis(70)).await;
        assert_eq!(clock.compute_age(time).as_millis(), 70);
    }
}
