//! The rate to which a collector pads its link. No I/O.
//!
//! It is the configured rate until a backlog threatens to miss a close. It then rises in coarse
//! steps, which last for minutes. The backlog that causes a step is secret, because a prober who fills
//! the link could subtract its own records from it. One part of it is constant, so that it cannot be
//! averaged out. The other is new after each step, because a comparison of two times cancels a constant.

use std::fmt;
use std::num::NonZeroU16;
use std::ops::Range;
use std::time::Duration;

use sodalis_net::timeouts::COUNT_FRAME_INTERVAL;
use sodalis_protocol::Digest;
use tokio::time::Instant;

pub(crate) const MAX_LINK_MBIT_PER_SECOND: u16 = 10_000;
/// Multiples of the configured rate. The high ones are closer, because their padding takes CPU time.
const RATE_FACTORS: [usize; 13] = [1, 4, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096, 8192, 16_384];
const STEP_DURATION: Duration = Duration::from_secs(300);
/// The varying part of the backlog that raises the rate, in frames.
const BACKLOG_FRAME_COUNTS: Range<f64> = 4.0..8.0;
/// The maximum of the constant part.
const MAX_OFFSET_FRAME_COUNT: f64 = 3.0;

/// The secret from which the constant parts derive. The default is random.
#[derive(Clone, Copy)]
pub struct LinkKey([u8; 32]);

impl Default for LinkKey {
    fn default() -> Self {
        Self(rand::random())
    }
}

impl fmt::Debug for LinkKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LinkKey(<redacted>)")
    }
}

impl LinkKey {
    /// Returns a key that lasts as long as `secret`, so that a restart draws no new limits.
    pub(crate) fn from_secret(secret: &[u8]) -> Self {
        Self(Digest::hash_bytes("sodalis link key v1", secret).0)
    }

    /// It is independent for each `frame_bytes`. Otherwise two rates would give a prober two equations.
    fn derive_offset_frames(&self, frame_bytes: usize) -> f64 {
        let input = [&self.0[..], &frame_bytes.to_le_bytes()].concat();
        let [low, high, ..] = Digest::hash_bytes("sodalis link offset v1", &input).0;
        f64::from(u16::from_le_bytes([low, high])) / f64::from(u16::MAX) * MAX_OFFSET_FRAME_COUNT
    }
}

pub(crate) struct LinkRate {
    key: LinkKey,
    configured_rate: NonZeroU16,
    step_index: usize,
    step_time: Instant,
    max_backlog_frames: f64,
}

impl LinkRate {
    pub fn new(configured_rate: NonZeroU16, key: LinkKey) -> Self {
        let mut rate = Self {
            key,
            configured_rate,
            step_index: 0,
            step_time: Instant::now(),
            max_backlog_frames: 0.0,
        };
        rate.start_step(0);
        rate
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
            self.start_step(self.step_index + 1);
        }
        is_raised
    }

    pub fn lower_if_due(&mut self) {
        if self.step_time.elapsed() >= STEP_DURATION {
            self.start_step(self.step_index.saturating_sub(1));
        }
    }

    fn start_step(&mut self, step_index: usize) {
        (self.step_index, self.step_time) = (step_index, Instant::now());
        self.max_backlog_frames = rand::random_range(BACKLOG_FRAME_COUNTS)
            + self.key.derive_offset_frames(self.get_frame_bytes());
    }
}

fn compute_frame_bytes(mbit_per_second: usize) -> usize {
    mbit_per_second * COUNT_FRAME_INTERVAL.as_micros() as usize / 8
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_ORDINARY_BYTES: usize = 100_000;

    /// Returns the burst of a prober that raises the rate, on top of `ordinary_bytes`.
    fn find_raising_burst(rate: &mut LinkRate, ordinary_bytes: usize) -> usize {
        (0..).step_by(2000).find(|burst| rate.raise_for_backlog(ordinary_bytes + burst)).unwrap()
    }

    /// Returns the bursts with which a prober causes one step in each `STEP_DURATION` of a day. It observes the link.
    async fn measure_bursts(rate: &mut LinkRate, ordinary_bytes: usize) -> Range<f64> {
        const STEP_COUNT: usize = 288;
        let mut bursts = Vec::new();
        for _ in 0..STEP_COUNT {
            bursts.push(find_raising_burst(rate, ordinary_bytes) as f64);
            tokio::time::advance(STEP_DURATION).await;
            rate.lower_if_due();
        }
        bursts.sort_by(f64::total_cmp);
        bursts[0]..bursts[STEP_COUNT - 1]
    }

    /// `estimate` gets a collector's link and its ordinary backlog, which is below `MAX_ORDINARY_BYTES`.
    async fn assert_prober_fails(estimate: impl AsyncFn(&mut LinkRate, usize) -> f64) {
        let secrets = Vec::from_iter((0..MAX_ORDINARY_BYTES).step_by(100));
        let (mut squared_error, mut squared_guessing_error) = (0.0, 0.0);
        for &ordinary_bytes in &secrets {
            let key = LinkKey::from_secret(&ordinary_bytes.to_le_bytes());
            let mut rate = LinkRate::new(crate::LinkSettings::default().mbit_per_second, key);
            let estimate = estimate(&mut rate, ordinary_bytes).await;
            squared_error += (estimate - ordinary_bytes as f64).powi(2);
            squared_guessing_error += (50_000.0 - ordinary_bytes as f64).powi(2);
        }
        let [error, guessing_error] =
            [squared_error, squared_guessing_error].map(|sum| (sum / secrets.len() as f64).sqrt());
        println!("error={error:.0}, guessing_error={guessing_error:.0}");
        assert!(
            error > 0.85 * guessing_error,
            "the prober beats guessing: error={error:.0}, guessing_error={guessing_error:.0}"
        );
    }

    /// The prober takes the middle of the backlogs that the unknown offset leaves possible.
    #[tokio::test(start_paused = true)]
    async fn steps_hide_the_ordinary_backlog_from_a_prober() {
        assert_prober_fails(async |rate, ordinary_bytes| {
            let bursts = measure_bursts(rate, ordinary_bytes).await;
            let mean_frames = BACKLOG_FRAME_COUNTS.start.midpoint(BACKLOG_FRAME_COUNTS.end);
            let frame_bytes = rate.get_frame_bytes() as f64;
            let min_bytes = mean_frames * frame_bytes - bursts.start.midpoint(bursts.end);
            let max_bytes = min_bytes + MAX_OFFSET_FRAME_COUNT * frame_bytes;
            min_bytes.max(0.0).midpoint(max_bytes.min(MAX_ORDINARY_BYTES as f64))
        })
        .await;
    }

    /// The prober also has a day without ordinary traffic.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the prober beats guessing")]
    async fn steps_hide_a_change_of_the_ordinary_backlog_from_a_prober() {
        assert_prober_fails(async |rate, ordinary_bytes| {
            let before = measure_bursts(rate, 0).await;
            let after = measure_bursts(rate, ordinary_bytes).await;
            before.start.midpoint(before.end) - after.start.midpoint(after.end)
        })
        .await;
    }
}
