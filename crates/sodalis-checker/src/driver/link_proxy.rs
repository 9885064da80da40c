//! Delays and throttles one machine's packets in user space, because a kernel may lack netem.
//!
//! The machine's port moves to a bridge of its own, and the proxy copies frames between a TAP device
//! on that bridge and one on the common bridge.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::libc;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sched::{CloneFlags, setns};

use super::machine::{BRIDGE_NAMESPACE, get_namespace_path, run_in_namespace};

/// A frame that would wait longer than this for the rate limit is dropped.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
const IDLE_TIMEOUT: Duration = Duration::from_millis(20);
/// Above the size of an unsegmented TCP packet.
const MAX_FRAME_BYTES: usize = 1 << 17;
const ETHERNET_HEADER_BYTES: usize = 14;

/// What the proxy does to the frames of one direction.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shaping {
    pub delay: Duration,
    pub kilobits_per_second: Option<u64>,
    /// If set, only TCP segments from or to this port of the machine are shaped.
    pub port: Option<u16>,
}

/// The frames of one direction that have not been released yet.
struct FrameQueue {
    shaping: Shaping,
    /// The offset of the machine's port in a TCP header.
    port_offset: usize,
    /// When the last queued frame has passed the rate limit.
    busy_until: Instant,
    frames: VecDeque<(Instant, Vec<u8>)>,
}

impl FrameQueue {
    fn new(shaping: Shaping, is_outbound: bool) -> Self {
        let port_offset = if is_outbound { 0 } else { 2 };
        Self { shaping, port_offset, busy_until: Instant::now(), frames: VecDeque::new() }
    }

    fn is_shaped(&self, frame: &[u8]) -> bool {
        self.shaping.port.is_none_or(|port| self.parse_port(frame) == Some(port))
    }

    fn parse_port(&self, frame: &[u8]) -> Option<u16> {
        let (header, packet) = frame.split_at_checked(ETHERNET_HEADER_BYTES)?;
        let is_tcp = header.ends_with(&(libc::ETH_P_IP as u16).to_be_bytes())
            && i32::from(*packet.get(9)?) == libc::IPPROTO_TCP;
        let offset = usize::from(packet.first()? & 0xf) * 4 + self.port_offset;
        Some(u16::from_be_bytes(*packet.get(offset..)?.first_chunk()?)).filter(|_| is_tcp)
    }

    fn push_frame(&mut self, frame: &[u8], now: Instant) {
        if self.busy_until > now + MAX_QUEUE_DELAY {
            return;
        }
        let micros = self.shaping.kilobits_per_second.map(|rate| frame.len() as u64 * 8000 / rate);
        self.busy_until = self.busy_until.max(now) + Duration::from_micros(micros.unwrap_or(0));
        self.frames.push_back((self.busy_until + self.shaping.delay, frame.to_vec()));
    }

    fn pop_due_frame(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.frames.pop_front_if(|(release, _)| *release <= now).map(|(_, frame)| frame)
    }
}

pub struct LinkProxy {
    machine_name: String,
    is_stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<io::Result<()>>>,
}

impl LinkProxy {
    pub fn attach_to_machine(name: &str, outbound: Shaping, inbound: Shaping) -> Result<Self> {
        let (inner_name, outer_name) = (format!("i-{name}"), format!("o-{name}"));
        // Unsegmented packets take far less CPU time, but are too large for a rate limit.
        let has_offloads = [outbound, inbound]
            .iter()
            .all(|shaping| shaping.kilobits_per_second.is_none() && shaping.port.is_none());
        // A device belongs to the namespace of the thread that opens it.
        let open_devices = || -> Result<_> {
            setns(File::open(get_namespace_path(BRIDGE_NAMESPACE))?, CloneFlags::CLONE_NEWNET)?;
            Ok((
                open_tap_device(&inner_name, has_offloads)?,
                open_tap_device(&outer_name, has_offloads)?,
            ))
        };
        let (inner, outer) = thread::scope(|scope| scope.spawn(open_devices).join())
            .expect("the thread that opens the devices panicked")?;
        let is_stopped = Arc::new(AtomicBool::new(false));
        let directions = [
            (inner.try_clone()?, outer.try_clone()?, FrameQueue::new(outbound, true)),
            (outer, inner, FrameQueue::new(inbound, false)),
        ];
        let threads = directions.map(|(source, destination, queue)| {
            let is_stopped = is_stopped.clone();
            thread::spawn(move || forward_frames(&source, &destination, queue, &is_stopped))
        });
        for command_line in [
            format!("ip link add b-{name} up type bridge"),
            format!("ip link set dev {inner_name} up txqueuelen 20000 master b-{name}"),
            format!("ip link set dev {outer_name} up txqueuelen 20000 master br0"),
            format!("ip link set dev {name} master b-{name}"),
        ] {
            run_in_namespace(BRIDGE_NAMESPACE, &command_line)?;
        }
        Ok(Self { machine_name: name.into(), is_stopped, threads: threads.into() })
    }

    /// Releases the queued frames, and returns the machine's port to the common bridge.
    pub fn detach_from_machine(self) -> Result<()> {
        let name = &self.machine_name;
        self.is_stopped.store(true, Ordering::Relaxed);
        for thread in self.threads {
            thread.join().expect("a proxy thread panicked")?;
        }
        run_in_namespace(BRIDGE_NAMESPACE, &format!("ip link set dev {name} master br0"))?;
        run_in_namespace(BRIDGE_NAMESPACE, &format!("ip link delete b-{name}"))
    }
}

fn forward_frames(
    mut source: &File,
    mut destination: &File,
    mut queue: FrameQueue,
    is_stopped: &AtomicBool,
) -> io::Result<()> {
    // A device that is not up yet refuses the frame, like a link without a carrier.
    let mut send_frame = |frame: &[u8]| drop(destination.write(frame));
    let mut buffer = vec![0; MAX_FRAME_BYTES];
    while !is_stopped.load(Ordering::Relaxed) {
        while let Some(frame) = queue.pop_due_frame(Instant::now()) {
            send_frame(&frame);
        }
        match source.read(&mut buffer).map(|length| &buffer[..length]) {
            Ok(frame) if queue.is_shaped(frame) => queue.push_frame(frame, Instant::now()),
            Ok(frame) => send_frame(frame),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                let release = queue.frames.front().map(|(release, _)| *release - Instant::now());
                let timeout = release.unwrap_or(IDLE_TIMEOUT).min(IDLE_TIMEOUT);
                let timeout_ms = timeout.as_micros().div_ceil(1000) as u16;
                poll(&mut [PollFd::new(source.as_fd(), PollFlags::POLLIN)], timeout_ms)?;
            }
            Err(error) => return Err(error),
        }
    }
    queue.frames.iter().for_each(|(_, frame)| send_frame(frame));
    Ok(())
}

/// The kernel removes the device when its last descriptor is closed. With `has_offloads`, a virtio
/// header precedes each frame.
#[allow(unsafe_code)]
fn open_tap_device(name: &str, has_offloads: bool) -> Result<File> {
    let file = (File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK))
        .open("/dev/net/tun")
        .context("cannot open /dev/net/tun")?;
    let mut request = [0; size_of::<libc::ifreq>()];
    request[..name.len()].copy_from_slice(name.as_bytes());
    let header_flag = if has_offloads { libc::IFF_VNET_HDR } else { 0 };
    let flags = (libc::IFF_TAP | libc::IFF_NO_PI | header_flag) as u16;
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
    // SAFETY: `TUNSETIFF` reads and writes one `ifreq`, and `request` has that size.
    let code = unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) };
    Errno::result(code).with_context(|| format!("cannot create the TAP device {name}"))?;
    if has_offloads {
        let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
        // SAFETY: `TUNSETOFFLOAD` takes its argument by value.
        Errno::result(unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) })?;
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_segment(source_port: u16, destination_port: u16) -> Vec<u8> {
        let mut frame = vec![0; 1250];
        (frame[12], frame[14], frame[23]) = (0x08, 0x45, 6);
        frame[34..36].copy_from_slice(&source_port.to_be_bytes());
        frame[36..38].copy_from_slice(&destination_port.to_be_bytes());
        frame
    }

    #[test]
    fn queue_applies_rate_and_delay_and_drops_its_overflow() {
        let delay = Duration::from_millis(300);
        let shaping = Shaping { delay, kilobits_per_second: Some(1000), port: None };
        let mut queue = FrameQueue::new(shaping, true);
        let start = Instant::now();
        (0..100).for_each(|_| queue.push_frame(&create_segment(1, 2), start));
        // Each frame takes 10 ms, and the 22nd would wait for 210 ms.
        for (elapsed_ms, expected_count) in [(309, 0), (310, 1), (350, 4), (5000, 16)] {
            let now = start + Duration::from_millis(elapsed_ms);
            let frames = std::iter::from_fn(|| queue.pop_due_frame(now));
            assert_eq!(frames.count(), expected_count, "after {elapsed_ms} ms");
        }
    }

    #[test]
    fn port_selects_only_accepted_connections() {
        let shaping = Shaping { port: Some(7000), ..Shaping::default() };
        for is_outbound in [true, false] {
            let queue = FrameQueue::new(shaping, is_outbound);
            assert_eq!(queue.is_shaped(&create_segment(7000, 40_000)), is_outbound);
            assert_eq!(queue.is_shaped(&create_segment(40_000, 7000)), !is_outbound);
            assert!(!queue.is_shaped(&[0; ETHERNET_HEADER_BYTES]));
        }
    }
}
