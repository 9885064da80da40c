//! The message types of every procedure that this process has served, for tests of compatibility and for
//! fuzzing.

use std::collections::BTreeMap;

use ciborium::Value;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sodalis_base::rpc::{DecodeError, Rpc, decode_message, encode_message};

/// Decodes a message into a tree with the names of its fields and variants.
pub type TreeDecoder = fn(&[u8]) -> Result<Value, DecodeError>;
/// Encodes such a tree, unless it does not have the message's type.
pub type TreeEncoder = fn(&Value) -> Option<Vec<u8>>;

static DECODERS: Mutex<BTreeMap<&str, [TreeDecoder; 2]>> = Mutex::new(BTreeMap::new());
static ENCODERS: Mutex<BTreeMap<&str, [TreeEncoder; 2]>> = Mutex::new(BTreeMap::new());

pub fn decode_tree<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<Value, DecodeError> {
    Ok(Value::serialized(&decode_message::<T>(bytes)?).expect("a tree can hold any message"))
}

fn encode_tree<T: Serialize + DeserializeOwned>(tree: &Value) -> Option<Vec<u8>> {
    Some(encode_message(&tree.deserialized::<T>().ok()?))
}

pub(crate) fn add_procedure<R: Rpc>() {
    ENCODERS.lock().insert(R::METHOD, [encode_tree::<R>, encode_tree::<R::Response>]);
    DECODERS.lock().insert(R::METHOD, [decode_tree::<R>, decode_tree::<R::Response>]);
}

/// Returns the decoders of the request and the response of each method.
pub fn list_procedures() -> BTreeMap<&'static str, [TreeDecoder; 2]> {
    DECODERS.lock().clone()
}

/// Returns the encoders of the request and the response of `method`.
pub fn find_tree_encoders(method: &str) -> Option<[TreeEncoder; 2]> {
    ENCODERS.lock().get(method).copied()
}
