//! Decides which probes of one connection are padded. Every caller of a node behind a slow link probes
//! it continuously, and their padding would fill that link.

use tokio::time::Instant;

use crate::timeouts::{PROBE_PADDING_INTERVAL, STALLED_PROBE_DURATION};

#[derive(Default)]
pub enum ProbePadding {
    #[default]
    Due,
    /// A padded probe was sent at this time. Later probes cannot overtake it.
    Unanswered(Instant),
    /// A padded probe had stalled, and was answered at this time, so large packets pass.
    Suspended(Instant),
}

impl ProbePadding {
    /// Returns whether a probe that is sent now is padded.
    pub fn start_probe(&mut self) -> bool {
        let is_padded = match self {
            Self::Due => true,
            Self::Unanswered(_) => false,
            Self::Suspended(time) => time.elapsed() >= PROBE_PADDING_INTERVAL,
        };
        if is_padded {
            *self = Self::Unanswered(Instant::now());
        }
        is_padded
    }

    pub fn record_padded_answer(&mut self) {
        if let Self::Unanswered(time) = self {
            let has_stalled = time.elapsed() > STALLED_PROBE_DURATION;
            *self = if has_stalled { Self::Suspended(Instant::now()) } else { Self::Due };
        }
    }
}
