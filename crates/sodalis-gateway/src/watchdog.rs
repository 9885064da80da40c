//! Has systemd kill a gateway that hangs, so that the unit withdraws its blocklist entries.

use std::convert::Infallible;
use std::time::Duration;

use sd_notify::NotifyState;

use super::blocklist::BlocklistService;

const WATCHDOG_TIMEOUT: Duration = Duration::from_secs(60);
const NOTIFICATION_INTERVAL: Duration = Duration::from_secs(5);

/// Notifies systemd for as long as `blocklist` can apply expiries.
/// Without systemd it has no effect.
pub(super) async fn notify_watchdog(blocklist: &BlocklistService) -> Infallible {
    // The gateway sets the timeout itself, because the other roles share its unit.
    let timeout = NotifyState::WatchdogUsec(WATCHDOG_TIMEOUT.as_micros() as u32);
    loop {
        if let Err(error) = sd_notify::notify(&[timeout.clone(), NotifyState::Watchdog]) {
            tracing::error!(%error, "cannot notify systemd's watchdog");
        }
        tokio::time::sleep(NOTIFICATION_INTERVAL).await;
        blocklist.wait_for_update().await;
    }
}
