//! Progress on standard error: a bar on a terminal, and a line for every tenth elsewhere.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// A phase prints no percentage until it has run for this long.
const QUIET_DURATION: Duration = Duration::from_secs(2);

pub struct Progress {
    phase: &'static str,
    bar: ProgressBar,
    printed_tenths: AtomicU64,
}

impl Progress {
    pub fn start_phase(phase: &'static str, total: u64) -> Self {
        eprintln!("{phase}");
        let style = ProgressStyle::with_template("{wide_bar} {percent}% {eta}");
        let bar = ProgressBar::new(total)
            .with_style(style.expect("a valid constant"))
            .with_finish(ProgressFinish::AndClear);
        Self { phase, bar, printed_tenths: AtomicU64::new(0) }
    }

    pub fn add_to_total(&self, amount: u64) {
        self.bar.inc_length(amount);
    }

    pub fn add_completed(&self, amount: u64) {
        self.bar.inc(amount);
        let tenths = self.bar.position() * 10 / self.bar.length().unwrap_or(0).max(1);
        if self.bar.is_hidden()
            && self.printed_tenths.fetch_max(tenths, Ordering::Relaxed) < tenths
            && self.bar.elapsed() >= QUIET_DURATION
        {
            eprintln!("{}: {}%", self.phase, tenths * 10);
        }
    }
}
