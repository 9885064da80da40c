//! Compares a standby's whole copy with parity across the nodes of a group.

mod stripes;

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use nix::time::{ClockId, clock_gettime};
use stripes::*;

const TAG_BYTES: usize = 16;
const RECORD_BYTES: usize = 16 << 10;
const LOST_NODE: usize = 0;

#[derive(Clone, Copy, PartialEq)]
enum Scheme {
    Copy,
    Parity,
    CheckedParity,
}

/// The nodes' work. That of a gateway is not counted.
#[derive(Default)]
struct Cost {
    cpu_nanos: AtomicU64,
    received_bytes: AtomicU64,
}

impl Cost {
    fn charge_work<T>(&self, work: impl FnOnce() -> T) -> T {
        let read_clock =
            || Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).unwrap());
        let (start_time, result) = (read_clock(), work());
        self.cpu_nanos.fetch_add((read_clock() - start_time).as_nanos() as u64, Relaxed);
        result
    }

    fn print_figures(&self, phase: &str) {
        let (nanos, bytes) = (self.cpu_nanos.load(Relaxed), self.received_bytes.load(Relaxed));
        println!(
            "{phase}: {:.2} CPU-seconds, {} MB received",
            nanos as f64 / 1e9,
            bytes / 1_000_000
        );
    }
}

/// An encrypted loopback connection. Its nonce repeats, because only its cost matters.
struct Link {
    streams: [TcpStream; 2],
    key: LessSafeKey,
}

impl Link {
    fn open_loopback() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        sender.set_nodelay(true).unwrap();
        Self { streams: [sender, listener.accept().unwrap().0], key: create_key() }
    }

    /// Returns the recipient's copy of `bytes`.
    fn transfer_bytes(&self, bytes: &[u8], sender_cost: &Cost, recipient_cost: &Cost) -> Vec<u8> {
        let create_nonce = || Nonce::assume_unique_for_key([0; 12]);
        let send = || {
            for records in bytes.chunks(4 * RECORD_BYTES) {
                let mut buffer = Vec::with_capacity(records.len() + TAG_BYTES);
                buffer.extend_from_slice(records);
                self.key
                    .seal_in_place_append_tag(create_nonce(), Aad::empty(), &mut buffer)
                    .unwrap();
                (&self.streams[0]).write_all(&buffer).unwrap();
            }
        };
        let receive = || {
            let mut output = Vec::with_capacity(bytes.len());
            let mut buffer = [0; 4 * RECORD_BYTES + TAG_BYTES];
            for records in bytes.chunks(4 * RECORD_BYTES) {
                let buffer = &mut buffer[..records.len() + TAG_BYTES];
                (&self.streams[1]).read_exact(buffer).unwrap();
                let plaintext = self.key.open_in_place(create_nonce(), Aad::empty(), buffer);
                output.extend_from_slice(plaintext.unwrap());
            }
            output
        };
        recipient_cost.received_bytes.fetch_add(bytes.len() as u64, Relaxed);
        std::thread::scope(|scope| {
            scope.spawn(|| sender_cost.charge_work(send));
            recipient_cost.charge_work(receive)
        })
    }
}

fn create_key() -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[7; 16]).unwrap())
}

fn create_parts(member: usize, node_count: usize, upload_bytes: usize) -> Vec<Vec<u8>> {
    let chunk_bytes = upload_bytes / node_count / (node_count - 1);
    let mut stream = blake3::Hasher::new().update(&member.to_le_bytes()).finalize_xof();
    let mut parts = vec![vec![0; chunk_bytes * (node_count - 1)]; node_count];
    parts.iter_mut().for_each(|part| stream.fill(part));
    parts
}

struct Group {
    scheme: Scheme,
    node_count: usize,
    link: Link,
    gateway_cost: Cost,
    upload_cost: Cost,
    recovery_cost: Cost,
    gateway_bytes: usize,
}

impl Group {
    /// Uploads `parts`, and returns the part of [`LOST_NODE`] as the other nodes restore it.
    fn upload_and_restore(&mut self, parts: &[Vec<u8>]) -> Vec<u8> {
        let (node_count, cost) = (self.node_count, &self.upload_cost);
        let mut upload = |bytes: &[u8]| {
            self.gateway_bytes += bytes.len();
            self.link.transfer_bytes(bytes, &self.gateway_cost, cost)
        };
        let received = Vec::from_iter(parts.iter().map(|part| upload(part)));
        received
            .iter()
            .for_each(|part| _ = cost.charge_work(|| std::hint::black_box(blake3::hash(part))));
        if self.scheme == Scheme::Copy {
            let mut copies = received.iter().map(|part| self.link.transfer_bytes(part, cost, cost));
            let standby_copy = copies.nth(LOST_NODE).unwrap();
            copies.for_each(drop);
            return standby_copy;
        }
        let parities = Vec::from_iter((0..node_count).map(|it| upload(&compute_parity(parts, it))));
        if self.scheme == Scheme::CheckedParity {
            let key = create_key();
            let zero_tag = compute_tag(&key, &vec![0; parities[0].len()]);
            let compute_tags =
                |node| compute_node_tags(&key, node, node_count, &received[node], &parities[node]);
            let tags = cost.charge_work(|| Vec::from_iter((0..node_count).map(compute_tags)));
            assert!(is_parity_valid(&tags, zero_tag));
        }
        // Each holder of a parity restores one chunk, and evaluates it.
        let (mut restored, cost) = (Vec::new(), &self.recovery_cost);
        for holder in list_other_nodes(LOST_NODE, node_count) {
            let mut chunk = parities[holder].clone();
            for owner in list_other_nodes(holder, node_count).filter(|&it| it != LOST_NODE) {
                let bytes = get_chunk(&received[owner], owner, holder, node_count);
                let bytes = self.link.transfer_bytes(bytes, cost, cost);
                cost.charge_work(|| xor_bytes(&mut chunk, &bytes));
            }
            cost.charge_work(|| std::hint::black_box(blake3::hash(&chunk)));
            restored.extend(chunk);
        }
        restored
    }
}

fn main() {
    const USAGE: &str =
        "usage: parity-experiment copy|parity|checked-parity NODES MEMBERS UPLOAD_KB";
    let mut arguments = std::env::args().skip(1);
    let scheme = match arguments.next().as_deref() {
        Some("copy") => Scheme::Copy,
        Some("parity") => Scheme::Parity,
        Some("checked-parity") => Scheme::CheckedParity,
        _ => panic!("{USAGE}"),
    };
    let [node_count, member_count, upload_kb]: [usize; 3] =
        std::array::from_fn(|_| arguments.next().and_then(|it| it.parse().ok()).expect(USAGE));
    assert!(node_count >= 3, "NODES is {node_count}, expected at least 3");
    let (link, (gateway_cost, upload_cost, recovery_cost)) =
        (Link::open_loopback(), Default::default());
    let mut group = Group {
        scheme,
        node_count,
        link,
        gateway_cost,
        upload_cost,
        recovery_cost,
        gateway_bytes: 0,
    };
    // A third of the members send a group only seeds.
    let explicit_count = member_count * 2 / 3;
    for member in 0..explicit_count {
        let parts = create_parts(member, node_count, upload_kb * 1000);
        assert!(group.upload_and_restore(&parts) == parts[LOST_NODE], "member {member} is lost");
    }
    println!(
        "a member sends {} kB to each of two groups",
        group.gateway_bytes / explicit_count / 1000
    );
    group.upload_cost.print_figures("uploads");
    group.recovery_cost.print_figures("restoring one node");
}
