//! `recvmmsg` with reusable headers. The wrapper in nix 0.32 allocates them for each call, and
//! copies each address and control message twice, which costs a tenth of the listener's user time.

#![expect(unsafe_code, reason = "see the module's comment")]

use std::io;
use std::mem::zeroed;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr::{from_mut, from_ref, null_mut};
use std::time::Duration;

use nix::libc::{self, c_int, iovec, mmsghdr, sockaddr_in, sockaddr_in6, timeval};

/// Above the largest UDP payload, so no message is truncated. The excess over a power of two
/// spreads the slots over the cache sets. Pages that no datagram reaches are never touched.
const SLOT_LENGTH: usize = 65_536 + 1536;

/// One datagram, or up to 64 that the kernel coalesced.
pub(crate) struct Message<'a> {
    pub source: SocketAddr,
    /// When the kernel queued it, since 1970 by the local wall clock.
    pub arrival: Option<Duration>,
    pub payload: &'a [u8],
    /// The length of each of the message's datagrams but the last.
    pub segment_length: usize,
}

/// What the header of one message points to, apart from its payload.
struct Attachments {
    vector: iovec,
    /// Also holds a `sockaddr_in`.
    source: sockaddr_in6,
    /// Holds a timestamp and a segment length.
    control: [u64; 8],
}

/// The memory that one batch is received into.
pub(crate) struct MessageBuffers {
    headers: Vec<mmsghdr>,
    attachments: Vec<Attachments>,
    slots: Vec<u8>,
    received_count: usize,
}

impl MessageBuffers {
    pub fn new(capacity: usize) -> Self {
        // SAFETY: Both types consist of integers and raw pointers.
        let (headers, attachments) =
            (0..capacity).map(|_| unsafe { zeroed::<(mmsghdr, Attachments)>() }).unzip();
        Self { headers, attachments, slots: vec![0; capacity * SLOT_LENGTH], received_count: 0 }
    }

    /// Replaces the messages by up to `max_count` from `socket`, and returns their number.
    pub fn receive_messages(
        &mut self,
        socket: BorrowedFd,
        max_count: usize,
        flags: c_int,
    ) -> io::Result<usize> {
        self.received_count = 0;
        let headers = &mut self.headers[..max_count];
        let targets = self.attachments.iter_mut().zip(self.slots.chunks_exact_mut(SLOT_LENGTH));
        for (mmsghdr { msg_hdr: header, .. }, (attachments, slot)) in
            headers.iter_mut().zip(targets)
        {
            let Attachments { vector, source, control } = attachments;
            *vector = iovec { iov_base: slot.as_mut_ptr().cast(), iov_len: slot.len() };
            (header.msg_iov, header.msg_iovlen) = (vector, 1);
            header.msg_namelen = size_of_val(source) as _;
            header.msg_name = from_mut(source).cast();
            header.msg_controllen = size_of_val(control) as _;
            header.msg_control = control.as_mut_ptr().cast();
        }
        let (descriptor, headers) = (socket.as_raw_fd(), headers.as_mut_ptr());
        // SAFETY: Each of the `max_count` headers points to memory of its stated lengths, which
        // `self` owns and nothing else borrows.
        let result =
            unsafe { libc::recvmmsg(descriptor, headers, max_count as _, flags as _, null_mut()) };
        self.received_count = usize::try_from(result).map_err(|_| io::Error::last_os_error())?;
        Ok(self.received_count)
    }

    pub fn sum_lengths(&self) -> usize {
        self.headers[..self.received_count].iter().map(|header| header.msg_len as usize).sum()
    }

    #[inline(always)]
    pub fn list_messages(&self) -> impl Iterator<Item = Message<'_>> {
        (0..self.received_count).map(|index| self.read_message(index))
    }

    #[inline(always)]
    fn read_message(&self, index: usize) -> Message<'_> {
        let mmsghdr { msg_hdr: header, msg_len: length } = &self.headers[index];
        let (mut arrival, mut segment_length) = (None, SLOT_LENGTH);
        // SAFETY: The kernel has written `msg_controllen` bytes of whole control messages to
        // `msg_control`, which points into `attachments`. Each has the data of its type.
        unsafe {
            let mut next = libc::CMSG_FIRSTHDR(header);
            while let Some(control) = next.as_ref() {
                match (control.cmsg_level, control.cmsg_type) {
                    _ if header.msg_flags & libc::MSG_CTRUNC != 0 => break,
                    (libc::SOL_SOCKET, libc::SCM_TIMESTAMP) => {
                        let time = libc::CMSG_DATA(next).cast::<timeval>().read_unaligned();
                        arrival = Some(Duration::new(time.tv_sec as _, time.tv_usec as u32 * 1000));
                    }
                    (libc::SOL_UDP, libc::UDP_GRO) => {
                        let length = libc::CMSG_DATA(next).cast::<c_int>().read_unaligned();
                        segment_length = if length > 0 { length as usize } else { SLOT_LENGTH };
                    }
                    _ => {}
                }
                next = libc::CMSG_NXTHDR(header, next);
            }
        }
        let payload = &self.slots[index * SLOT_LENGTH..][..*length as usize];
        let source = convert_address(&self.attachments[index].source);
        Message { source, arrival, payload, segment_length }
    }
}

#[inline(always)]
fn convert_address(address: &sockaddr_in6) -> SocketAddr {
    let port = u16::from_be(address.sin6_port);
    if c_int::from(address.sin6_family) == libc::AF_INET6 {
        let ip = Ipv6Addr::from(address.sin6_addr.s6_addr);
        return SocketAddrV6::new(ip, port, address.sin6_flowinfo, address.sin6_scope_id).into();
    }
    // SAFETY: A `sockaddr_in` is shorter, has the same alignment, and consists of integers.
    let address = unsafe { &*from_ref(address).cast::<sockaddr_in>() };
    (Ipv4Addr::from(address.sin_addr.s_addr.to_ne_bytes()), port).into()
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::os::fd::AsFd;

    use nix::sys::socket::{setsockopt, sockopt};

    use super::*;

    #[test]
    fn reused_headers_report_the_source_time_and_segments_of_each_message() {
        let mut buffers = MessageBuffers::new(2);
        // A host may lack IPv6.
        let ipv6_socket = UdpSocket::bind("[::1]:0").ok();
        for socket in [UdpSocket::bind("127.0.0.1:0").unwrap()].into_iter().chain(ipv6_socket) {
            let address = socket.local_addr().unwrap();
            setsockopt(&socket, sockopt::ReceiveTimestamp, &true).unwrap();
            setsockopt(&socket, sockopt::UdpGroSegment, &true).unwrap();
            for (length, segment_length) in [(100, SLOT_LENGTH), (2500, 1000), (0, SLOT_LENGTH)] {
                setsockopt(&socket, sockopt::UdpGsoSegment, &1000).unwrap();
                socket.send_to(&vec![7; length], address).unwrap();
                buffers.receive_messages(socket.as_fd(), 2, libc::MSG_WAITFORONE).unwrap();
                let [message] = &Vec::from_iter(buffers.list_messages())[..] else {
                    panic!("expected one message of {length} bytes");
                };
                assert_eq!((message.source, message.payload), (address, &vec![7; length][..]));
                assert_eq!(message.segment_length, segment_length);
                assert!(message.arrival.unwrap() <= std::time::UNIX_EPOCH.elapsed().unwrap());
            }
        }
    }
}
