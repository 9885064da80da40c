//! Checks redb's encodings of the tables' keys and values, because its decoders panic on malformed bytes.

use redb::Value;

pub trait CheckedEncoding: Value {
    /// Returns whether [`Value::from_bytes`] can decode `bytes`.
    fn is_valid(bytes: &[u8]) -> bool {
        Self::fixed_width() == Some(bytes.len())
    }
}

impl CheckedEncoding for u32 {}
impl CheckedEncoding for u64 {}
impl CheckedEncoding for (i64, u64) {}
impl CheckedEncoding for (u8, u32, u64) {}
impl CheckedEncoding for (u64, u64, u128) {}

impl CheckedEncoding for &[u8] {
    fn is_valid(_: &[u8]) -> bool {
        true
    }
}

impl CheckedEncoding for &str {
    fn is_valid(bytes: &[u8]) -> bool {
        str::from_utf8(bytes).is_ok()
    }
}

impl CheckedEncoding for (u64, i64, &[u8]) {
    fn is_valid(bytes: &[u8]) -> bool {
        bytes.len() >= size_of::<(u64, i64)>()
    }
}

impl CheckedEncoding for (&str, u32) {
    fn is_valid(bytes: &[u8]) -> bool {
        split_pair(bytes)
            .is_some_and(|(text, number)| <&str>::is_valid(text) && u32::is_valid(number))
    }
}

impl CheckedEncoding for (&[u8], &[u8]) {
    fn is_valid(bytes: &[u8]) -> bool {
        split_pair(bytes).is_some()
    }
}

/// Splits a pair whose first element has a variable width. Its length precedes it, in 1, 3 or 5 bytes.
fn split_pair(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, elements) = match *bytes {
        [255, a, b, c, d, ref rest @ ..] => (u32::from_le_bytes([a, b, c, d]), rest),
        [254, a, b, ref rest @ ..] => (u16::from_le_bytes([a, b]).into(), rest),
        [length @ ..254, ref rest @ ..] => (length.into(), rest),
        _ => return None,
    };
    elements.split_at_checked(length as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pair_is_split_as_redb_has_encoded_it() {
        for length in [0, 253, 254, 65_535, 65_536] {
            let (first, second) = (vec![1; length], [2; 3]);
            let bytes = <(&[u8], &[u8])>::as_bytes(&(&first, &second));
            assert_eq!(split_pair(&bytes), Some((&first[..], &second[..])), "length={length}");
            assert_eq!(split_pair(&bytes[..bytes.len() - 4]), None, "length={length}");
        }
    }
}
