//! The log of the simulated processes, for the program and for tests.

use std::fmt;
use std::sync::OnceLock;

use tokio::time::Instant;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

/// Prints the log lines that `RUST_LOG` selects, if it is set.
pub fn enable_logging() {
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        // It fails only if an earlier run of this process has enabled the log.
        let _ = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_timer(write_virtual_time as fn(&mut Writer<'_>) -> fmt::Result)
            .with_ansi(false)
            .with_target(false)
            .try_init();
    }
}

/// Writes the virtual time since the first log line.
fn write_virtual_time(writer: &mut Writer<'_>) -> fmt::Result {
    static START_TIME: OnceLock<Instant> = OnceLock::new();
    write!(writer, "{:8.3}", START_TIME.get_or_init(Instant::now).elapsed().as_secs_f64())
}
