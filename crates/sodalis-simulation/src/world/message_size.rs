//! The size that a message of a small layout would have with the default one.

use std::collections::BTreeMap;

use sodalis_aggregator::peer_api::DeliverMessages;
use sodalis_mpc::MessageKind;
use sodalis_net::Message;
use sodalis_protocol::Digest;
use sodalis_protocol::rpc::{Rpc, decode_message};

use super::transmission::OVERHEAD_BYTES;
use super::{Machine, World};

/// An attachment of at most this size is a seed or a hash, and is as long in every layout.
const MAX_SEED_BYTES: usize = 64;
/// The kind, a digest and one flag. The preparation lasts from this announcement to the next one.
const IDLE_TIME_ANNOUNCEMENT_BYTES: usize = 1 + 32 + 1;

/// Whether an announcement starts the preparation, by attempt id and the indices of its sender and
/// recipient, and by sequence number.
pub type AnnouncementLog = BTreeMap<(Digest, [usize; 2]), BTreeMap<u64, bool>>;

/// Returns the size of `message` between `endpoints`, sender first, and how much of that is gates.
pub fn compute_message_size(
    world: &World,
    endpoints: [&Machine; 2],
    method: &str,
    message: &Message,
) -> (usize, usize) {
    let (capacity, parts) = (world.get_capacity(), message.attachments.iter());
    let (mut extra_bytes, mut gate_bytes) = (0.0, 0.0);
    if method.starts_with("shares.") {
        let lengths = parts.map(|part| part.len()).filter(|length| *length > MAX_SEED_BYTES);
        extra_bytes = lengths.sum::<usize>() as f64 * capacity.extra_bytes_per_share_byte;
    } else if method == DeliverMessages::METHOD
        && let Ok(request) = decode_message(&message.body)
    {
        let (prepared_bytes, other_bytes) = count_gate_bytes(world, endpoints, &request, message);
        extra_bytes = other_bytes as f64 * capacity.extra_bytes_per_gate_byte;
        gate_bytes = (prepared_bytes + other_bytes) as f64 + extra_bytes;
    }
    (OVERHEAD_BYTES + message.count_bytes() + extra_bytes as usize, gate_bytes as usize)
}

/// Returns the bytes of the gates that prepare the levels, which do not grow with the root, and the
/// bytes of all other gates. A fault can delay the preparation past the close.
fn count_gate_bytes(
    world: &World,
    endpoints: [&Machine; 2],
    request: &DeliverMessages,
    message: &Message,
) -> (usize, usize) {
    let mut log = world.0.announcements.lock();
    let announcements = log.entry((request.attempt_id, endpoints.map(|it| it.index))).or_default();
    let (mut prepared_bytes, mut other_bytes) = (0, 0);
    for (part, number) in message.attachments.iter().zip(request.sequence_number..=u64::MAX) {
        match MessageKind::parse_header(part) {
            Some(MessageKind::Announcement) => {
                announcements.insert(number, part.len() == IDLE_TIME_ANNOUNCEMENT_BYTES);
            }
            Some(MessageKind::Gate | MessageKind::WordGate) => {
                match announcements.range(..number).next_back() {
                    Some((_, true)) => prepared_bytes += part.len(),
                    _ => other_bytes += part.len(),
                }
            }
            _ => {}
        }
    }
    (prepared_bytes, other_bytes)
}
