//! Combines the encoded findings of an epoch's shards into its result body.
//!
//! It reads the shards in place, because decoded columns are ten times larger, and writing that much
//! new memory takes longer than the merge. In postcard, a structure is its fields in order, a list
//! its length and its elements, and an integer ends at its first byte below 0x80.

use serde::de::DeserializeOwned;

use super::version2::{Trailer, get_offset_size};
use super::{Findings, FindingsError, FindingsFormat};
use crate::Level;

const VERSION: u8 = FindingsFormat::Version2 as u8;

/// The consecutive indices that are sorted at once, in a bitmap of 64 words.
const WINDOW_LENGTH: usize = 64 * 64;

/// The merged columns that follow the order of the sources, without their lengths.
#[derive(Default)]
struct SourceColumns {
    source_bytes: Vec<u8>,
    host_offsets: Vec<u8>,
    host_roles: Vec<u8>,
}

/// The unread part of one shard.
struct ShardCursor<'a> {
    /// For each level, the number of prefixes and their encoded deltas.
    index_deltas: [(usize, &'a [u8]); Level::ALL.len()],
    source_bytes: &'a [u8],
    host_offsets: &'a [u8],
    host_roles: &'a [u8],
    /// The shard's first unmerged prefix at the current level.
    next_index: Option<u64>,
}

impl Findings {
    /// Returns the encoding of [`Findings::merge_shards`], without expanding the findings.
    /// `shards` are distinct, and in any order.
    pub fn merge_encoded(shards: &[impl AsRef<[u8]>]) -> Result<Vec<u8>, FindingsError> {
        let (mut cursors, mut trailer) = (Vec::new(), Trailer::default());
        for shard in shards {
            let (cursor, shard_trailer) = split_shard(shard.as_ref())?;
            cursors.push(cursor);
            trailer.add_shard(shard_trailer);
        }

        let mut body = Vec::with_capacity(shards.iter().map(|bytes| bytes.as_ref().len()).sum());
        let mut columns = SourceColumns::default();
        columns.source_bytes.reserve(cursors.iter().map(|it| it.source_bytes.len()).sum());
        let mut source_count = 0;
        body.push(VERSION);
        for level in Level::ALL {
            let prefix_count = cursors.iter().map(|it| it.index_deltas[level as usize].0).sum();
            append_integer(&mut body, prefix_count as u64);
            let index = merge_level(&mut cursors, level, &mut body, &mut columns)?;
            if index != prefix_count {
                return Err(FindingsError::Unordered { field: "index_deltas", index });
            }
            source_count += if level.is_source() { prefix_count } else { 0 };
        }
        append_integer(&mut body, source_count as u64);
        body.extend_from_slice(&columns.source_bytes);
        for column in [columns.host_offsets, columns.host_roles] {
            append_integer(&mut body, column.len() as u64);
            body.extend_from_slice(&column);
        }
        Ok(postcard::to_extend(&trailer, body)?)
    }
}

fn split_shard(mut bytes: &[u8]) -> Result<(ShardCursor<'_>, Trailer), FindingsError> {
    let version = take_value(&mut bytes)?;
    if version != VERSION {
        return Err(FindingsError::UnknownVersion(version));
    }
    let mut index_deltas = [(0, &[][..]); Level::ALL.len()];
    for column in &mut index_deltas {
        let prefix_count = take_value(&mut bytes)?;
        *column = (prefix_count, take_integers(&mut bytes, prefix_count)?);
    }
    let source_count: usize = take_value(&mut bytes)?;
    let source_bytes = take_integers(&mut bytes, source_count.saturating_mul(3))?;
    let (host_offsets, host_roles, trailer) = postcard::from_bytes(bytes)?;
    let next_index = None;
    Ok((ShardCursor { index_deltas, source_bytes, host_offsets, host_roles, next_index }, trailer))
}

/// Appends the prefixes of `level` to `body` and `columns`. Returns the number of distinct ones.
fn merge_level(
    cursors: &mut [ShardCursor<'_>],
    level: Level,
    body: &mut Vec<u8>,
    columns: &mut SourceColumns,
) -> Result<usize, FindingsError> {
    for cursor in cursors.iter_mut() {
        cursor.advance_index(level, 0)?;
    }
    let (mut previous_index, mut prefix_count) = (0, 0);
    let (mut words, mut cursor_indices) = ([0_u64; 64], [0_u32; WINDOW_LENGTH]);
    while let Some(start) = cursors.iter().filter_map(|cursor| cursor.next_index).min() {
        let mut used_words = 0_u64;
        for (cursor, cursor_index) in cursors.iter_mut().zip(0..) {
            while let Some(index) = cursor.next_index
                && index - start < WINDOW_LENGTH as u64
            {
                let offset = (index - start) as usize;
                used_words |= 1 << (offset / 64);
                words[offset / 64] |= 1 << (offset % 64);
                cursor_indices[offset] = cursor_index;
                cursor.advance_index(level, index)?;
            }
        }
        for word_index in list_set_bits(used_words) {
            for bit_index in list_set_bits(std::mem::take(&mut words[word_index])) {
                let offset = word_index * 64 + bit_index;
                let index = start + offset as u64;
                append_integer(body, index - previous_index);
                (previous_index, prefix_count) = (index, prefix_count + 1);
                if level.is_source() {
                    cursors[cursor_indices[offset] as usize].move_source(level, columns)?;
                }
            }
        }
    }
    Ok(prefix_count)
}

impl ShardCursor<'_> {
    /// Moves the next source, whose level is `level`, and its hosts to `columns`.
    #[inline]
    fn move_source(&mut self, level: Level, columns: &mut SourceColumns) -> postcard::Result<()> {
        // In an outbreak, most sources have neither attributes nor hosts.
        if let [band @ ..0x80, bits @ ..0x80, 0, ref remaining @ ..] = *self.source_bytes {
            columns.source_bytes.extend_from_slice(&[band, bits, 0]);
            self.source_bytes = remaining;
            return Ok(());
        }
        columns.source_bytes.extend_from_slice(take_integers(&mut self.source_bytes, 2)?);
        let host_count = take_value::<u32>(&mut self.source_bytes)? as usize;
        append_integer(&mut columns.source_bytes, host_count as u64);
        let offsets = self.host_offsets.split_off(..host_count * get_offset_size(level));
        let (offsets, roles) = (offsets.zip(self.host_roles.split_off(..host_count)))
            .ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        columns.host_offsets.extend_from_slice(offsets);
        columns.host_roles.extend_from_slice(roles);
        Ok(())
    }

    #[inline]
    fn advance_index(&mut self, level: Level, index: u64) -> Result<(), postcard::Error> {
        let deltas = &mut self.index_deltas[level as usize].1;
        let delta = match **deltas {
            [] => None,
            // In an outbreak, a branch between one and two bytes would be unpredictable.
            [low, high, ..] if low & high < 0x80 => {
                let has_high = low >> 7;
                *deltas = &deltas[1 + usize::from(has_high)..];
                Some(u64::from(low & 0x7f) | u64::from(high * has_high) << 7)
            }
            _ => Some(take_value(deltas)?),
        };
        self.next_index = delta.map(|delta| index.saturating_add(delta));
        Ok(())
    }
}

fn list_set_bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit_index = (word != 0).then(|| word.trailing_zeros() as usize);
        word &= word.wrapping_sub(1);
        bit_index
    })
}

fn take_value<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, postcard::Error> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes)?;
    Ok(value)
}

/// Removes `count` encoded integers from the start of `bytes`, and returns them.
fn take_integers<'a>(bytes: &mut &'a [u8], mut count: usize) -> Result<&'a [u8], postcard::Error> {
    let mut length = 0;
    while count > 0 {
        // Each integer has at least one byte.
        let run = bytes[length..].get(..count).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        length += count;
        count = run.iter().filter(|&&byte| byte >= 0x80).count();
    }
    Ok(bytes.split_off(..length).unwrap_or_default())
}

#[inline]
fn append_integer(bytes: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
}

#[cfg(test)]
mod tests {
    use super::super::version2::Columns;
    use super::*;

    /// Encodes `indices` at every level, each source with attributes and hosts of its own.
    fn encode_indices(indices: impl Iterator<Item = u64> + Clone) -> Vec<u8> {
        let mut columns = Columns::default();
        for level in Level::ALL {
            let mut previous_index = 0;
            for index in indices.clone() {
                columns.index_deltas[level as usize].push(index - previous_index);
                if level.is_source() {
                    let host_count = index as usize % 3;
                    columns.sources.push((level as u16, index.into(), host_count as u32));
                    let offset_count = host_count * get_offset_size(level);
                    columns.host_offsets.extend(vec![index as u8; offset_count]);
                    columns.host_roles.extend(vec![index as u8 % 8; host_count]);
                }
                previous_index = index;
            }
        }
        postcard::to_extend(&columns, vec![VERSION]).unwrap()
    }

    #[test]
    fn uneven_shards_merge_into_the_encoding_of_their_union() {
        let indices = 0..60_000_u64;
        let find_shard = |index: u64| (index * index / 7).trailing_zeros().min(4);
        let shards = (0..6).map(|shard| {
            encode_indices(indices.clone().filter(move |it| find_shard(*it) == shard))
        });
        let merged = Findings::merge_encoded(&Vec::from_iter(shards));
        assert!(merged.unwrap() == encode_indices(indices));
    }

    #[test]
    fn sparse_indices_merge_up_to_the_largest() {
        let indices = [0, 4095, 4096, 1 << 40, u64::MAX - 4096, u64::MAX - 1, u64::MAX];
        let shards =
            [0, 1, 2].map(|shard| encode_indices(indices.into_iter().skip(shard).step_by(3)));
        assert_eq!(Findings::merge_encoded(&shards), Ok(encode_indices(indices.into_iter())));
    }

    #[test]
    fn truncated_shard_and_repeated_prefix_are_errors() {
        let shard = encode_indices([5, 70_000].into_iter());
        assert!(
            (0..shard.len()).all(|length| Findings::merge_encoded(&[&shard[..length]]).is_err())
        );
        let error = Findings::merge_encoded(&[shard, encode_indices([5].into_iter())]).unwrap_err();
        assert!(matches!(error, FindingsError::Unordered { .. }), "{error}");
    }
}
