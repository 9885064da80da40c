//! The signals that end a process or reload its settings.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Termination {
    /// SIGINT or SIGTERM.
    Stop,
    /// SIGUSR2, by which a supervisor says that it will start the process again at once.
    Restart,
}

pub async fn wait_for_termination() -> io::Result<Termination> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut restart = signal(SignalKind::user_defined2())?;
    tokio::select! {
        interrupted = tokio::signal::ctrl_c() => interrupted.map(|()| Termination::Stop),
        _ = terminate.recv() => Ok(Termination::Stop),
        _ = restart.recv() => Ok(Termination::Restart),
    }
}

/// While one exists, SIGHUP does not end the process.
pub struct ReloadSignal(Signal);

impl ReloadSignal {
    /// Call it before any slow part of a start.
    pub fn install_handler() -> io::Result<Self> {
        signal(SignalKind::hangup()).map(Self)
    }

    /// Returns at once if a SIGHUP has arrived since the last call.
    pub async fn wait_for_request(&mut self) {
        if self.0.recv().await.is_none() {
            std::future::pending().await
        }
    }
}
