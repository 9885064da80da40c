//! An upper limit for the rate at which the kernel sends a connection's packets.
//!
//! A connection is idle for most of an epoch, so its congestion control never finds the path's
//! rate and sends each upload as one burst, which can overflow a queue. Pacing halves the
//! retransmissions; by itself it has shown no gain in latency. See `journal/network-stalls.md`.

use std::io;
use std::num::NonZeroU32;

use nix::sys::socket::setsockopt;
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
use tokio::net::TcpStream;

const BYTES_PER_MBIT: usize = 125_000;

sockopt_impl!(MaxPacingRate, Both, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, usize);

pub fn set_pacing_rate(socket: &TcpStream, mbit_per_second: NonZeroU32) -> io::Result<()> {
    // The option is passed as a C `int`.
    let bytes_per_second =
        (mbit_per_second.get() as usize).saturating_mul(BYTES_PER_MBIT).min(i32::MAX as usize);
    Ok(setsockopt(socket, MaxPacingRate, &bytes_per_second)?)
}

#[cfg(test)]
mod tests {
    use nix::sys::socket::getsockopt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn kernel_gets_the_rate_in_bytes_without_overflow() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        for (mbit_per_second, expected) in [(360, 45_000_000), (u32::MAX, i32::MAX as usize)] {
            set_pacing_rate(&socket, mbit_per_second.try_into().unwrap()).unwrap();
            assert_eq!(getsockopt(&socket, MaxPacingRate).unwrap(), expected);
        }
    }
}
