//! A UDP socket that is read in batches.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::Duration;

use nix::libc::{MSG_DONTWAIT, MSG_WAITFORONE};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, Socket, Type};

use crate::receive_call::MessageBuffers;

const MAX_BATCH_MESSAGE_COUNT: usize = 96;
/// A batch of this size leaves most of the second-level cache to the lookup tables.
const TARGET_BATCH_BYTES: usize = 128 << 10;
/// Bounds the time for which an idle listener holds counts.
pub(super) const RECEIVE_TIMEOUT: Duration = Duration::from_millis(25);

pub(super) struct FlowSocket {
    socket: Arc<Socket>,
    pub address: SocketAddr,
    /// What the kernel granted.
    pub receive_buffer_bytes: usize,
}

pub(super) struct ReceiveBuffers {
    pub messages: MessageBuffers,
    pub is_empty: bool,
    /// The most messages that the next call reads.
    max_message_count: usize,
}

impl ReceiveBuffers {
    pub fn new() -> Self {
        let messages = MessageBuffers::new(MAX_BATCH_MESSAGE_COUNT);
        Self { messages, is_empty: true, max_message_count: MAX_BATCH_MESSAGE_COUNT }
    }
}

impl FlowSocket {
    pub fn bind_address(address: SocketAddr, receive_buffer_bytes: usize) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        // With CAP_NET_ADMIN, net.core.rmem_max does not apply.
        if setsockopt(&socket, sockopt::RcvBufForce, &receive_buffer_bytes).is_err() {
            socket.set_recv_buffer_size(receive_buffer_bytes)?;
        }
        setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
        // Without this option, which needs Linux 5.0, the kernel delivers the same datagrams singly.
        let _ = setsockopt(&socket, sockopt::UdpGroSegment, &true);
        socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
        socket.bind(&address.into())?;
        Ok(Self {
            address: socket.local_addr()?.as_socket().unwrap_or(address),
            // Linux reports twice the size, the other half being for its own bookkeeping.
            receive_buffer_bytes: socket.recv_buffer_size()? / 2,
            socket: socket.into(),
        })
    }

    pub fn create_drop_counter(&self) -> DropCounter {
        DropCounter(self.socket.clone())
    }

    /// Reads what is queued, and returns whether that drained the socket. With `may_block`, it first
    /// waits for a datagram or `RECEIVE_TIMEOUT`. Resuming a stopped process interrupts the call.
    pub fn receive_batch(&self, buffers: &mut ReceiveBuffers, may_block: bool) -> io::Result<bool> {
        let ReceiveBuffers { messages, is_empty, max_message_count } = buffers;
        let flags = if may_block { MSG_WAITFORONE } else { MSG_DONTWAIT };
        let count = match messages.receive_messages(self.socket.as_fd(), *max_message_count, flags)
        {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        let is_drained = count < *max_message_count;
        *is_empty = count == 0;
        if let Some(count) = (TARGET_BATCH_BYTES * count).checked_div(messages.sum_lengths()) {
            *max_message_count = count.clamp(2, MAX_BATCH_MESSAGE_COUNT);
        }
        Ok(is_drained)
    }
}

/// Reads how many messages the kernel has dropped at one socket.
pub(super) struct DropCounter(Arc<Socket>);

impl DropCounter {
    /// Returns `None` before Linux 4.12.
    #[expect(unsafe_code, reason = "neither nix nor socket2 wraps SO_MEMINFO")]
    pub fn read_count(&self) -> Option<u64> {
        use nix::libc::{SK_MEMINFO_DROPS, SO_MEMINFO, SOL_SOCKET, getsockopt, socklen_t};

        let mut values = [0_u32; SK_MEMINFO_DROPS as usize + 1];
        let (descriptor, mut length) = (self.0.as_raw_fd(), size_of_val(&values) as socklen_t);
        // SAFETY: The kernel writes at most `length` bytes, which is the size of `values`.
        let result = unsafe {
            getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, values.as_mut_ptr().cast(), &mut length)
        };
        (result == 0).then(|| values[SK_MEMINFO_DROPS as usize].into())
    }
}
