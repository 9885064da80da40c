//! A TCP connection with a read buffer that exists only while data is arriving.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::timeouts::{TCP_KEEPALIVE_DELAY, TCP_KEEPALIVE_INTERVAL};

/// Without a buffer, rustls issues a system call for every 4 KiB.
const READ_BUFFER_LENGTH: usize = 128 * 1024;

pub struct Socket {
    stream: TcpStream,
    buffer: Vec<u8>,
    read_offset: usize,
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream, buffer: Vec::new(), read_offset: 0 })
    }

    pub fn get_stream(&self) -> &TcpStream {
        &self.stream
    }

    /// Lets the kernel find a dead or restarted machine on an idle connection.
    pub fn enable_keepalive(&self) -> io::Result<()> {
        let keepalive = TcpKeepalive::new().with_time(TCP_KEEPALIVE_DELAY);
        let keepalive = keepalive.with_interval(TCP_KEEPALIVE_INTERVAL).with_retries(3);
        SockRef::from(&self.stream).set_tcp_keepalive(&keepalive)
    }

    /// Returns whether packets are still unacknowledged after `delay`. Only Linux tells.
    pub fn check_packet_loss(&self, delay: Duration) -> impl Future<Output = bool> + use<> {
        let descriptor = self.stream.as_fd().try_clone_to_owned();
        async move {
            tokio::time::sleep(delay).await;
            #[cfg(target_os = "linux")]
            return descriptor
                .as_ref()
                .is_ok_and(super::socket_options::has_unacknowledged_packets);
            #[cfg(not(target_os = "linux"))]
            descriptor.is_ok_and(|_| false)
        }
    }

    /// Makes the current runtime wait for this socket, in place of the one that created it.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        self.stream = TcpStream::from_std(self.stream.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, buffer, read_offset } = self.get_mut();
        if buffer.capacity() == 0 {
            ready!(Pin::new(stream).poll_read(context, output))?;
            if output.remaining() == 0 {
                buffer.reserve_exact(READ_BUFFER_LENGTH);
            }
            return Poll::Ready(Ok(()));
        }
        if *read_offset == buffer.len() {
            buffer.clear();
            *read_offset = 0;
            if tokio_util::io::poll_read_buf(Pin::new(stream), context, buffer)?.is_pending() {
                *buffer = Vec::new();
                return Poll::Pending;
            }
        }
        let length = output.remaining().min(buffer.len() - *read_offset);
        output.put_slice(&buffer[*read_offset..][..length]);
        *read_offset += length;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
