//! The rate to which a collector pads its link. No I/O.
//!
//! It is the configured rate until a backlog threatens to miss a close. It then rises in coarse
//! steps, which last for minutes. The backlog that causes a step is secret, and new after each, so a
//! prober who fills the link needs many steps to subtract its own records from the limit.

use std::num::NonZeroU16;
use std::ops::Range;
use std::time::Duration;

use sodalis_net::timeouts::COUNT_FRAME_INTERVAL;
use tokio::time::Instant;

pub(crate) const MAX_LINK_MBIT_PER_SECOND: u16 = 10_000;
/// Multiples of the configured rate. The high ones are closer, because their padding takes CPU time.
const RATE_FACTORS: [usize; 13] = [1, 4, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096, 8192, 16_384];
const STEP_DURATION: Duration = Duration::from_secs(300);
/// The backlog that raises the rate, in frames.
const BACKLOG_FRAME_COUNTS: Range<f64> = 4.0..8.0;

pub(crate) struct LinkRate {
    configured_rate: NonZeroU16,
    step_index: usize,
    step_time: Instant,
    max_backlog_frames: f64,
}

impl LinkRate {
    pub fn new(configured_rate: NonZeroU16) -> Self {
        Self::start_step(configured_rate, 0)
    }

    pub fn get_configured_frame_bytes(&self) -> usize {
        compute_frame_bytes(self.configured_rate.get().into())
    }

    pub fn get_frame_bytes(&self) -> usize {
        let frame_bytes = self.get_configured_frame_bytes() * RATE_FACTORS[self.step_index];
        frame_bytes.min(compute_frame_bytes(MAX_LINK_MBIT_PER_SECOND.into()))
    }

    /// Returns whether `backlog_bytes` has raised the rate.
    pub fn raise_for_backlog(&mut self, backlog_bytes: usize) -> bool {
        let frame_bytes = self.get_frame_bytes();
        let is_raised = backlog_bytes as f64 > self.max_backlog_frames * frame_bytes as f64
            && frame_bytes < compute_frame_bytes(MAX_LINK_MBIT_PER_SECOND.into());
        if is_raised {
            *self = Self::start_step(self.configured_rate, self.step_index + 1);
        }
        is_raised
    }

    pub fn lower_if_due(&mut self) {
        if self.step_time.elapsed() >= STEP_DURATION {
            *self = Self::start_step(self.configured_rate, self.step_index.saturating_sub(1));
        }
    }

    fn start_step(configured_rate: NonZeroU16, step_index: usize) -> Self {
        let max_backlog_frames = rand::random_range(BACKLOG_FRAME_COUNTS);
        Self { configured_rate, step_index, step_time: Instant::now(), max_backlog_frames }
    }
}

fn compute_frame_bytes(mbit_per_second: usize) -> usize {
    mbit_per_second * COUNT_FRAME_INTERVAL.as_micros() as usize / 8
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the burst of a prober that raises the rate, on top of `ordinary_bytes`.
    fn find_raising_burst(rate: &mut LinkRate, ordinary_bytes: usize) -> usize {
        (0..).step_by(2000).find(|burst| rate.raise_for_backlog(ordinary_bytes + burst)).unwrap()
    }

    /// The prober observes the link, and causes one step in each `STEP_DURATION` of a day.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the prober beats guessing")]
    async fn steps_hide_the_ordinary_backlog_from_a_prober() {
        const STEP_COUNT: usize = 288;
        let secrets = Vec::from_iter((0..100_000).step_by(500));
        let (mut squared_error, mut squared_guessing_error) = (0.0, 0.0);
        for &ordinary_bytes in &secrets {
            let mut rate = LinkRate::new(crate::LinkSettings::default().mbit_per_second);
            let mut bursts = Vec::new();
            for _ in 0..STEP_COUNT {
                bursts.push(find_raising_burst(&mut rate, ordinary_bytes) as f64);
                tokio::time::advance(STEP_DURATION).await;
                rate.lower_if_due();
            }
            bursts.sort_by(f64::total_cmp);
            let mean_frames = BACKLOG_FRAME_COUNTS.start.midpoint(BACKLOG_FRAME_COUNTS.end);
            let estimate = mean_frames * rate.get_frame_bytes() as f64
                - bursts[0].midpoint(bursts[STEP_COUNT - 1]);
            squared_error += (estimate - ordinary_bytes as f64).powi(2);
            squared_guessing_error += (50_000.0 - ordinary_bytes as f64).powi(2);
        }
        let [error, guessing_error] =
            [squared_error, squared_guessing_error].map(|sum| (sum / secrets.len() as f64).sqrt());
        assert!(
            error > 0.85 * guessing_error,
            "the prober beats guessing: error={error:.0}, guessing_error={guessing_error:.0}"
        );
    }
}
