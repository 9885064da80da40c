//! The size that a message of a small layout would have with the default one.

use sodalis_aggregator::peer_api::DeliverMessages;
use sodalis_mpc::MessageKind;
use sodalis_net::Message;
use sodalis_protocol::config::Timing;
use sodalis_protocol::rpc::{Rpc, decode_value};

use super::World;
use super::transmission::OVERHEAD_BYTES;

/// An attachment of at most this size is a seed or a hash, and is as long in every layout.
const MAX_SEED_BYTES: usize = 64;

/// Returns the size of `message` on a link, and how much of that is gates.
pub fn compute_message_size(world: &World, method: &str, message: &Message) -> (usize, usize) {
    let (capacity, parts) = (world.get_capacity(), message.attachments.iter());
    let (mut extra_bytes, mut gate_bytes) = (0.0, 0.0);
    if method.starts_with("shares.") {
        let lengths = parts.map(|part| part.len()).filter(|length| *length > MAX_SEED_BYTES);
        extra_bytes = lengths.sum::<usize>() as f64 * capacity.extra_bytes_per_share_byte;
    } else if method == DeliverMessages::METHOD
        && let Ok(DeliverMessages { shard_id, .. }) = decode_value(&message.body)
    {
        let gates = parts.filter(|part| {
            matches!(
                MessageKind::parse_header(part),
                Some(MessageKind::Gate | MessageKind::WordGate)
            )
        });
        gate_bytes = gates.map(|part| part.len()).sum::<usize>() as f64;
        // The gates before the close prepare the levels, which do not grow with the root.
        if world.get_unix_millis() >= Timing::default().get_close_millis(shard_id.epoch) {
            extra_bytes = gate_bytes * capacity.extra_bytes_per_gate_byte;
            gate_bytes += extra_bytes;
        }
    }
    (OVERHEAD_BYTES + message.count_bytes() + extra_bytes as usize, gate_bytes as usize)
}
