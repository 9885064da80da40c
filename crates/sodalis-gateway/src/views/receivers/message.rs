//! One message to a receiver, and its outcome.

use std::time::Duration;

use sodalis_protocol::Name;
use tokio::sync::oneshot;

pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The events of one request.
#[derive(Clone)]
pub struct EventMessage {
    pub member: Name,
    /// Whether events before these are missing.
    pub has_gap: bool,
    /// In JSON.
    pub events: Vec<String>,
}

/// Why a receiver did not get a message.
#[derive(Debug)]
pub struct Refusal {
    pub cause: String,
    /// Whether a message with fewer events may succeed.
    pub may_be_too_large: bool,
    pub retry_after: Duration,
}

impl Refusal {
    pub fn from_cause(cause: impl std::fmt::Display) -> Self {
        Self { cause: format!("{cause:#}"), may_be_too_large: false, retry_after: Duration::ZERO }
    }
}

/// Runs `send` on a thread of its own, because a slow receiver must not occupy the blocking pool.
pub async fn send_on_thread<T: Send + 'static>(
    send: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
) -> Result<T, Refusal> {
    let (sender, outcome) = oneshot::channel();
    std::thread::Builder::new().spawn(move || sender.send(send())).map_err(Refusal::from_cause)?;
    outcome.await.map_err(Refusal::from_cause)?
}
