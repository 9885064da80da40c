//! The message types of every procedure that this process has served, for tests of compatibility.

use std::collections::BTreeMap;

use ciborium::Value;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sodalis_base::rpc::{DecodeError, Rpc, decode_message};

/// Decodes a message into a tree with the names of its fields and variants.
pub type TreeDecoder = fn(&[u8]) -> Result<Value, DecodeError>;

static DECODERS: Mutex<BTreeMap<&str, [TreeDecoder; 2]>> = Mutex::new(BTreeMap::new());

pub fn decode_tree<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<Value, DecodeError> {
    Ok(Value::serialized(&decode_message::<T>(bytes)?).expect("a tree can hold any message"))
}

pub(crate) fn add_procedure<R: Rpc>() {
    DECODERS.lock().insert(R::METHOD, [decode_tree::<R>, decode_tree::<R::Response>]);
}

/// Returns the decoders of the request and the response of each method.
pub fn list_procedures() -> BTreeMap<&'static str, [TreeDecoder; 2]> {
    DECODERS.lock().clone()
}
