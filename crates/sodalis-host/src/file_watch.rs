//! Reloads files that an administrator replaces while a process runs.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::Host;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Calls `reload` at once, and whenever one of `paths` has a new modification time. After an error, it
/// logs a warning once and calls `reload` until that succeeds.
pub async fn watch_files<Reload: Future<Output = anyhow::Result<()>>>(
    host: &dyn Host,
    paths: &[&Path],
    reload: impl Fn() -> Reload,
) -> Infallible {
    let (mut loaded_times, mut last_error) = (None, String::new());
    loop {
        let paths = Vec::from_iter(paths.iter().map(PathBuf::from));
        let read_time = |path: PathBuf| path.metadata().and_then(|it| it.modified()).ok();
        let read_times = move || Vec::from_iter(paths.into_iter().map(read_time));
        let times = Some(host.run_blocking(read_times).await);
        if times != loaded_times {
            match reload().await.map_err(|error| format!("{error:#}")) {
                Ok(()) => (loaded_times, last_error) = (times, String::new()),
                Err(error) if error == last_error => {}
                Err(error) => {
                    tracing::warn!("ignoring a changed file: {error}");
                    last_error = error;
                }
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
