//! Linux socket options for connections that carry one burst an epoch.
//!
//! `journal/network-stalls.md` and `journal/call-layer.md` have the measurements.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{LazyLock, Once};

use nix::sys::socket::{getsockopt, setsockopt};
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
use socket2::SockRef;
use sodalis_base::rpc::Lane;
use tokio::net::TcpStream;

use super::endpoint::TLS_WRITE_BUFFER_LENGTH;
use super::writer::Pacer;
use crate::timeouts::MAX_COLLECTOR_RETRANSMISSION_TIMEOUT;

/// `TC_PRIO_INTERACTIVE`, the highest priority that needs no privilege.
const CONTROL_PRIORITY: u32 = 6;
const INITIAL_RECEIVE_WINDOW: usize = 4 << 20;
/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
const SLOW_START_PATH: &str = "/proc/sys/net/ipv4/tcp_slow_start_after_idle";

sockopt_impl!(MaxPacingRate, Both, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, usize);
sockopt_impl!(ReceiveLowWaterMark, SetOnly, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);
sockopt_impl!(MaxRetransmissionMillis, Both, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, usize);
// `struct tcp_info`, up to `tcpi_unacked`.
sockopt_impl!(TcpInfoPrefix, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; 7]);

pub fn set_options(socket: &TcpStream, lane: Lane, pacer: Option<&Pacer>) -> io::Result<()> {
    // Keeps unsent data in the send queue, where it can be overtaken or cancelled.
    SockRef::from(socket).set_tcp_notsent_lowat(TLS_WRITE_BUFFER_LENGTH as u32)?;
    if lane.is_control() {
        return SockRef::from(socket).set_priority(CONTROL_PRIORITY);
    }
    keep_congestion_window(socket);
    // Grows the receive buffer. Unlike `SO_RCVBUF`, it leaves autotuning on and ignores `rmem_max`.
    setsockopt(socket, ReceiveLowWaterMark, &INITIAL_RECEIVE_WINDOW)?;
    setsockopt(socket, ReceiveLowWaterMark, &1)?;
    if let Some(pacer) = pacer {
        // Spaces the packets of a batch. The option is passed as a C `int`.
        setsockopt(socket, MaxPacingRate, &pacer.bytes_per_second.min(i32::MAX as usize))?;
    }
    Ok(())
}

/// Does nothing on a kernel without the option, where a stall only lasts longer.
pub fn limit_retransmission_timeout(socket: &TcpStream) {
    let millis = MAX_COLLECTOR_RETRANSMISSION_TIMEOUT.as_millis() as usize;
    if let Err(error) = setsockopt(socket, MaxRetransmissionMillis, &millis) {
        tracing::debug!(%error, "cannot set TCP_RTO_MAX_MS");
    }
}

pub fn has_unacknowledged_packets(socket: &OwnedFd) -> bool {
    getsockopt(socket, TcpInfoPrefix).is_ok_and(|[.., packet_count]| packet_count > 0)
}

/// By default, Linux resets the window of an idle connection, which costs each epoch four to nine
/// round trips. No socket option prevents that, but it does not apply to BBR.
fn keep_congestion_window(socket: &TcpStream) {
    static IS_WINDOW_RESET: LazyLock<bool> =
        LazyLock::new(|| std::fs::read(SLOW_START_PATH).is_ok_and(|value| value != b"0\n"));
    static WARNING: Once = Once::new();
    if *IS_WINDOW_RESET && let Err(error) = SockRef::from(socket).set_tcp_congestion(b"bbr") {
        WARNING.call_once(|| {
            tracing::warn!(
                "every epoch's transfers begin with TCP slow start, because BBR is not available \
                 ({error}); set net.ipv4.tcp_slow_start_after_idle = 0"
            );
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn kernel_limits_the_retransmission_timeout_if_it_has_the_option() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let expected = getsockopt(&socket, MaxRetransmissionMillis).map(|_| 1500);
        limit_retransmission_timeout(&socket);
        assert_eq!(getsockopt(&socket, MaxRetransmissionMillis), expected);
    }

    #[tokio::test]
    async fn kernel_gets_the_rate_in_bytes_without_overflow() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        for (mbit_per_second, expected) in [(360, 45_000_000), (u32::MAX, i32::MAX as usize)] {
            let pacer = Pacer::new(mbit_per_second.try_into().unwrap());
            set_options(&socket, Lane::Bulk, Some(&pacer)).unwrap();
            assert_eq!(getsockopt(&socket, MaxPacingRate).unwrap(), expected);
        }
    }
}
