//! A UDP socket that is read in batches.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::slice::Chunks;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg, SockaddrStorage, recvmmsg, setsockopt,
    sockopt,
};
use nix::sys::time::{TimeVal, TimeValLike};
use socket2::{Domain, Socket, Type};

/// A message is one datagram, or up to 64 that the kernel coalesced.
const MAX_BATCH_MESSAGE_COUNT: usize = 64;
/// A batch of this size leaves most of the second-level cache to the lookup tables.
const TARGET_BATCH_BYTES: usize = 64 << 10;
/// Above the largest UDP payload, so no message is truncated. The excess over a power of two
/// spreads the slots over the cache sets. Pages that no datagram reaches are never touched.
const SLOT_LENGTH: usize = 65_536 + 1536;
/// Bounds the time for which an idle listener holds counts.
pub(super) const RECEIVE_TIMEOUT: Duration = Duration::from_millis(25);

pub(super) struct FlowSocket {
    socket: Arc<Socket>,
    pub address: SocketAddr,
    /// What the kernel granted.
    pub receive_buffer_bytes: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Metadata {
    pub source: SocketAddr,
    /// When the kernel queued the datagram, by the local wall clock.
    pub arrival: SystemTime,
    length: usize,
    /// The length of each of the message's datagrams but the last.
    segment_length: usize,
}

/// The memory that one batch is received into.
pub(super) struct ReceiveBuffers {
    slots: Vec<u8>,
    received: Vec<Metadata>,
    /// The most messages that the next call reads.
    max_message_count: usize,
}

impl ReceiveBuffers {
    pub fn new() -> Self {
        Self {
            slots: vec![0; MAX_BATCH_MESSAGE_COUNT * SLOT_LENGTH],
            received: Vec::new(),
            max_message_count: MAX_BATCH_MESSAGE_COUNT,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.received.is_empty()
    }

    /// Returns each message's metadata and datagrams.
    pub fn list_messages(&self) -> impl Iterator<Item = (Metadata, Chunks<'_, u8>)> {
        self.received.iter().zip(self.slots.chunks(SLOT_LENGTH)).map(|(metadata, slot)| {
            (*metadata, slot[..metadata.length].chunks(metadata.segment_length))
        })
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
        let ReceiveBuffers { slots, received, max_message_count } = buffers;
        // A call shortens the control buffer of each header to what it used, so none is reused.
        let control_buffer = Some(nix::cmsg_space!(TimeVal, i32));
        let headers = &mut MultiHeaders::preallocate(*max_message_count, control_buffer);
        received.clear();
        let slots = slots.chunks_mut(SLOT_LENGTH).take(*max_message_count);
        let mut slices: Vec<_> = slots.map(|slot| [IoSliceMut::new(slot)]).collect();
        let descriptor = self.socket.as_raw_fd();
        let flags = if may_block { MsgFlags::MSG_WAITFORONE } else { MsgFlags::MSG_DONTWAIT };
        match recvmmsg(descriptor, headers, &mut slices, flags, None) {
            Ok(messages) => received.extend(messages.map(read_metadata)),
            Err(Errno::EAGAIN) => {}
            Err(error) => return Err(error.into()),
        }
        let is_drained = received.len() < *max_message_count;
        let byte_count: usize = received.iter().map(|metadata| metadata.length).sum();
        if let Some(count) = (TARGET_BATCH_BYTES * received.len()).checked_div(byte_count) {
            *max_message_count = count.clamp(2, MAX_BATCH_MESSAGE_COUNT);
        }
        Ok(is_drained)
    }
}

fn read_metadata(message: RecvMsg<SockaddrStorage>) -> Metadata {
    let source = message.address.and_then(|address| {
        let ipv4 = address.as_sockaddr_in().map(|address| SocketAddr::from(*address));
        ipv4.or_else(|| address.as_sockaddr_in6().map(|address| SocketAddr::from(*address)))
    });
    let (mut arrival, mut segment_length) = (None, SLOT_LENGTH);
    for control_message in message.cmsgs().into_iter().flatten() {
        match control_message {
            ControlMessageOwned::ScmTimestamp(time) => {
                let since_1970 = Duration::from_micros(time.num_microseconds() as u64);
                arrival = Some(SystemTime::UNIX_EPOCH + since_1970);
            }
            ControlMessageOwned::UdpGroSegments(length @ 1..) => segment_length = length as usize,
            _ => {}
        }
    }
    Metadata {
        source: source.unwrap_or((Ipv4Addr::UNSPECIFIED, 0).into()),
        arrival: arrival.unwrap_or_else(SystemTime::now),
        length: message.bytes,
        segment_length,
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
