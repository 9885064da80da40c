//! Has systemd kill a gateway that hangs, so that the unit withdraws its blocklist entries.

use std::convert::Infallible;
use std::ffi::OsStr;
use std::io;
#[cfg(target_os = "linux")]
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use super::blocklist::BlocklistService;

const WATCHDOG_TIMEOUT: Duration = Duration::from_secs(60);
const NOTIFICATION_INTERVAL: Duration = Duration::from_secs(5);

/// Notifies systemd for as long as `blocklist` can apply expiries.
/// Without systemd it has no effect.
pub(super) async fn notify_watchdog(blocklist: &BlocklistService) -> Infallible {
    let Some(socket_name) = std::env::var_os("NOTIFY_SOCKET") else {
        return std::future::pending().await;
    };
    loop {
        if let Err(error) = send_notification(&socket_name) {
            tracing::error!(%error, "cannot notify systemd's watchdog");
        }
        tokio::time::sleep(NOTIFICATION_INTERVAL).await;
        blocklist.wait_for_update().await;
    }
}

/// As in sd_notify(3), a leading `@` in `socket_name` selects the abstract namespace.
fn send_notification(socket_name: &OsStr) -> io::Result<()> {
    let address = match socket_name.as_encoded_bytes() {
        #[cfg(target_os = "linux")]
        [b'@', name @ ..] => SocketAddr::from_abstract_name(name)?,
        _ => SocketAddr::from_pathname(socket_name)?,
    };
    // The gateway sets the timeout itself, because the other roles share its unit.
    let message = format!("WATCHDOG_USEC={}\nWATCHDOG=1\n", WATCHDOG_TIMEOUT.as_micros());
    let socket = UnixDatagram::unbound()?;
    socket.set_nonblocking(true)?;
    socket.send_to_addr(message.as_bytes(), &address).map(drop)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn notification_reaches_a_path_and_an_abstract_name() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket").display().to_string();
        for (name, address) in [
            (path.clone(), SocketAddr::from_pathname(&path)),
            (format!("@{path}"), SocketAddr::from_abstract_name(&path)),
        ] {
            let (socket, mut buffer) =
                (UnixDatagram::bind_addr(&address.unwrap()).unwrap(), [0; 64]);
            socket.set_nonblocking(true).unwrap();
            send_notification(name.as_ref()).unwrap();
            let length = socket.recv(&mut buffer).unwrap();
            assert_eq!(&buffer[..length], b"WATCHDOG_USEC=60000000\nWATCHDOG=1\n");
        }
    }
}
