//! The rate to which a collector pads its link. No I/O.
//!
//! It is the configured rate until a backlog threatens to miss a close. It then rises in coarse
//! steps, which last for minutes. The backlog that causes a step is secret, and new after each, so
//! that a prober who fills the link cannot subtract its own records from a known limit.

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
