//! Verified three-party evaluation of the threshold circuit.
//!
//! A [`Circuit`] is a Boolean function of one cell's inputs, and a [`Job`] applies it to many
//! cells, 64 to a word. A [`Backend`] evaluates jobs: [`Session`] on replicated shares, with two
//! peers of which one may be malicious, and [`Plaintext`] in the clear, as the reference.
//! `PROTOCOL.md` specifies the protocol.

mod backend;
mod bits;
mod channel;
mod circuit;
mod descent;
mod error;
mod job;
mod kernel;
mod keys;
mod linear;
mod message;
mod plaintext;
mod proof;
mod secret;
mod session;
#[cfg(test)]
mod test_support;
pub mod testing;

pub use backend::{Backend, ConditionalOpening};
pub use channel::{Channel, ChannelError, PartyIndex};
pub use circuit::{Circuit, CircuitBuilder, Goal, Wire};
pub use descent::{EvaluationParameters, InputEvent, evaluate_shard, merge_plaintext, merge_shard};
pub use error::MpcError;
pub use job::{InputRange, Job};
pub use kernel::Kernel;
pub use message::MessageKind;
pub use plaintext::Plaintext;
pub use secret::SecretBits;
pub use session::Session;
pub use sodalis_sketch::ShardInput;

const _: () = assert!(cfg!(target_endian = "little"), "messages are casts of little-endian words");
