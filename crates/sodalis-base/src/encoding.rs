//! The two binary encodings.
//!
//! A *value* is in postcard, which is canonical and has no room for additions. Hashes, signatures and
//! files use it. A *message* is in postbag's slim format, which also writes each structure's field
//! count and length. Calls and the Raft log use it, so that a release can append fields.

use postbag::cfg::Slim;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The protocol's version names the format, so a message needs no header.
const MESSAGE_FORMAT: Slim = Slim::new().with_header(false);
/// The field count and the length of a structure without fields.
const EMPTY_STRUCTURE: &[u8] = &[0, 0];

#[derive(Deserialize)]
struct AnyStructure {}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed binary encoding: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("malformed message: {0}")]
    MalformedMessage(String),
    #[error("{0} trailing bytes after the encoded value")]
    TrailingBytes(usize),
}

/// Returns the canonical encoding of `value`.
pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("value types have no fallible serializer")
}

/// Decodes exactly `bytes`.
pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::TrailingBytes(rest.len())),
    }
}

/// Returns the extensible encoding of `message`.
pub fn encode_message<T: Serialize + ?Sized>(message: &T) -> Vec<u8> {
    postbag::to_vec(MESSAGE_FORMAT, message).expect("message types have no fallible serializer")
}

/// Decodes a message of this, an earlier or a later release.
///
/// Fields that a later release has appended to a structure are skipped, and those that an earlier one
/// lacks take their `#[serde(default)]`. A whole message of a unit type counts as a structure without
/// fields.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let mut rest = bytes;
    match postbag::deserialize_buf_read(MESSAGE_FORMAT, &mut rest, Some(bytes.len())) {
        Ok(message) if rest.is_empty() => Ok(message),
        // Only a unit type consumes nothing.
        Ok(unit) if rest.len() == bytes.len() => {
            decode_message::<AnyStructure>(bytes).map(|_| unit)
        }
        Ok(_) => Err(DecodeError::TrailingBytes(rest.len())),
        Err(_) if bytes.is_empty() => decode_message(EMPTY_STRUCTURE)
            .map_err(|_| DecodeError::MalformedMessage("it is empty".to_owned())),
        Err(error) => Err(DecodeError::MalformedMessage(error.to_string())),
    }
}

/// For `#[serde(with)]`: stores a field as a message, so that it can grow inside a stored value.
pub mod embedded_message {
    use serde::de::{DeserializeOwned, Error};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use serde_bytes::ByteBuf;

    pub fn serialize<S: Serializer>(field: &impl Serialize, output: S) -> Result<S::Ok, S::Error> {
        if output.is_human_readable() {
            return field.serialize(output);
        }
        output.serialize_bytes(&super::encode_message(field))
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(
        input: D,
    ) -> Result<T, D::Error> {
        if input.is_human_readable() {
            return T::deserialize(input);
        }
        super::decode_message(&ByteBuf::deserialize(input)?).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Earlier {
        count: u64,
    }

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    #[serde(default)]
    struct Later {
        count: u64,
        label: String,
    }

    fn convert_message<T: DeserializeOwned>(message: &impl Serialize) -> T {
        decode_message(&encode_message(message)).unwrap()
    }

    #[test]
    fn appended_field_is_skipped_or_defaulted_at_any_depth() {
        let later = (vec![Later { count: 1, label: "new".to_owned() }, Later::default()], 7_u8);
        let earlier = (vec![Earlier { count: 1 }, Earlier { count: 0 }], 7_u8);
        assert_eq!(convert_message::<(Vec<Earlier>, u8)>(&later), earlier);
        let expected = (vec![Later { count: 1, label: String::new() }, Later::default()], 7);
        assert_eq!(convert_message::<(Vec<Later>, u8)>(&earlier), expected);
    }

    #[test]
    fn unit_message_can_become_a_structure() {
        assert_eq!(convert_message::<Later>(&()), Later::default());
        assert_eq!(decode_message::<()>(&encode_message(&Later::default())), Ok(()));
        assert!(decode_message::<()>(&[0xff; 16]).is_err());
    }

    #[test]
    fn embedded_message_grows_inside_a_stored_value() {
        #[derive(Serialize, Deserialize)]
        struct Stored<T: Serialize + DeserializeOwned>(#[serde(with = "embedded_message")] T, u8);

        let bytes = encode_value(&Stored(Later { count: 3, label: "new".to_owned() }, 9));
        let Stored(earlier, trailer) = decode_value::<Stored<Earlier>>(&bytes).unwrap();
        assert_eq!((earlier, trailer), (Earlier { count: 3 }, 9));
    }

    #[test]
    fn truncated_or_padded_message_is_rejected() {
        let bytes = encode_message(&Earlier { count: 300 });
        for length in 0..bytes.len() {
            assert!(decode_message::<Earlier>(&bytes[..length]).is_err(), "length={length}");
        }
        let padded = [&bytes[..], &[0]].concat();
        assert_eq!(decode_message::<Earlier>(&padded), Err(DecodeError::TrailingBytes(1)));
        assert!(decode_message::<Vec<u8>>(&[]).is_err());
    }
}
