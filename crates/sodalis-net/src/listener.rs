//! Opening the TCP sockets that a configuration file names.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::{Instant, sleep};

/// A killed process keeps its sockets until all its threads have exited, which may be after its
/// successor has started.
const ADDRESS_RELEASE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Holds the connections of all gateways after a start. Each dropped one would cost a second.
const BACKLOG: u32 = 4096;

/// Binds `address`, which is the value of `setting`. An error names both.
pub async fn bind_listener(setting: &str, address: SocketAddr) -> anyhow::Result<TcpListener> {
    let deadline = Instant::now() + ADDRESS_RELEASE_TIMEOUT;
    loop {
        match listen_on(address) {
            Err(error) if error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline => {
                sleep(RETRY_DELAY).await;
            }
            result => return result.with_context(|| format!("cannot bind {setting} = {address}")),
        }
    }
}

fn listen_on(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Raises the soft limit on open files to the hard one, and returns it. The usual 1,024 would hold
/// the connections of only 300 members.
pub fn raise_descriptor_limit() -> std::io::Result<u64> {
    let (soft_limit, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)
        .map_or(soft_limit, |()| hard_limit))
}

/// Returns the soft limit on open files.
pub(crate) fn get_descriptor_limit() -> usize {
    getrlimit(Resource::RLIMIT_NOFILE).map_or(usize::MAX, |(soft_limit, _)| soft_limit as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn address_in_use_is_bound_only_if_it_is_released_in_time() {
        let predecessor = bind_listener("listen", ([127, 0, 0, 1], 0).into()).await.unwrap();
        let address = predecessor.local_addr().unwrap();
        let error = bind_listener("listen", address).await.unwrap_err();
        assert_eq!(error.to_string(), format!("cannot bind listen = {address}"));

        tokio::spawn(async move {
            sleep(Duration::from_secs(1)).await;
            drop(predecessor);
        });
        bind_listener("listen", address).await.unwrap();
    }
}
