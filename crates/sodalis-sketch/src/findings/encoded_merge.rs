//! Combines the encoded findings of an epoch's shards into its result body.

use super::encoding::{Columns, VERSION};
use super::{Findings, FindingsError};
use crate::{Level, Parallelism};

/// The largest shard's prefixes in one task. All shards' prefixes of a task then fit a core's cache.
const PREFIXES_PER_RANGE: usize = 1024;

/// The merged prefixes of one range of indices.
#[derive(Default)]
struct MergedRange {
    indices: Vec<u64>,
    /// The encoded elements of [`Columns::sources`], at a level of sources.
    source_bytes: Vec<u8>,
}

impl Findings {
    /// Returns the encoding of [`Findings::merge_shards`], without expanding the findings.
    /// `shards` are distinct, and in any order.
    pub fn merge_encoded(
        shards: &[impl AsRef<[u8]> + Sync],
        parallelism: Parallelism,
    ) -> Result<Vec<u8>, FindingsError> {
        let byte_count = shards.iter().map(|bytes| bytes.as_ref().len()).sum();
        let parallelism = parallelism.limit_to_elements(byte_count / 4);
        let decoded =
            parallelism.map_tasks(shards.iter(), |bytes| Columns::decode_bytes(bytes.as_ref()));
        let shards = decoded.into_iter().collect::<Result<Vec<_>, _>>()?;

        // In postcard, a structure is its fields in order, and a list its length and its elements.
        let mut body = Vec::with_capacity(byte_count);
        body.push(VERSION);
        let (mut source_count, mut source_bytes) = (0, Vec::new());
        for level in Level::ALL {
            let ranges = merge_level(&shards, level, parallelism);
            let prefix_count: usize = ranges.iter().map(|range| range.indices.len()).sum();
            source_count += if level.is_source() { prefix_count } else { 0 };
            append_value(&mut body, &prefix_count);
            let mut previous_index = 0;
            for range in ranges {
                for index in range.indices {
                    append_value(&mut body, &index.wrapping_sub(previous_index));
                    previous_index = index;
                }
                source_bytes.push(range.source_bytes);
            }
        }
        append_value(&mut body, &source_count);
        source_bytes.iter().for_each(|bytes| body.extend_from_slice(bytes));

        let mut merged = Columns::default();
        for shard in shards {
            merged.probed_ports.extend(shard.probed_ports);
            let summary_words = merged.activity_summary.iter_mut().zip(shard.activity_summary);
            summary_words.for_each(|(merged, word)| *merged |= word);
            merged.truncated |= shard.truncated;
            merged.invalid_shards.extend(shard.invalid_shards);
        }
        merged.invalid_shards.sort();
        let Columns { probed_ports, activity_summary, truncated, invalid_shards, .. } = merged;
        append_value(&mut body, &(probed_ports, activity_summary, truncated, invalid_shards));
        Ok(body)
    }
}

fn append_value(bytes: &mut Vec<u8>, value: &impl serde::Serialize) {
    postcard::to_io(value, bytes).expect("a Vec accepts any number of bytes");
}

/// Returns consecutive ranges that together hold all prefixes of `level`.
fn merge_level(shards: &[Columns], level: Level, parallelism: Parallelism) -> Vec<MergedRange> {
    let columns = Vec::from_iter(shards.iter().map(|it| Vec::from_iter(it.list_indices(level))));
    let largest = columns.iter().max_by_key(|column| column.len()).into_iter().flatten();
    let mut starts = vec![0];
    starts.extend(largest.step_by(PREFIXES_PER_RANGE).skip(1));
    let merge_range = |range_index: usize| {
        // Each prefix's index, shard, and position in that shard.
        let mut keys = Vec::new();
        for (column, shard) in columns.iter().zip(0_u32..) {
            let [start, end] = [range_index, range_index + 1].map(|index| {
                starts.get(index).map_or(column.len(), |min| column.partition_point(|it| it < min))
            });
            keys.extend((start..end).map(|position| (column[position], shard, position as u32)));
        }
        keys.sort_by_key(|&(index, ..)| index);
        let mut range = MergedRange::default();
        for (index, shard, position) in keys {
            range.indices.push(index);
            let (deltas, sources) =
                (&shards[shard as usize].index_deltas, &shards[shard as usize].sources);
            if level.is_source() {
                let earlier_levels =
                    Level::ALL[..level as usize].iter().filter(|it| it.is_source());
                let offset: usize = earlier_levels.map(|&it| deltas[it as usize].len()).sum();
                let source = sources.get(offset + position as usize);
                source.inspect(|source| append_value(&mut range.source_bytes, source));
            }
        }
        range
    };
    parallelism.map_tasks(0..starts.len(), merge_range)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Encodes `indices` at every level, each source with attributes of its own.
    fn encode_indices(indices: impl Iterator<Item = u64> + Clone) -> Vec<u8> {
        let mut columns = Columns::default();
        for level in Level::ALL {
            let mut previous_index = 0;
            for index in indices.clone() {
                columns.index_deltas[level as usize].push(index - previous_index);
                columns.sources.extend(level.is_source().then_some((level as u16, index.into())));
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
        let merged = Findings::merge_encoded(&Vec::from_iter(shards), Parallelism::new(3));
        assert!(merged.unwrap() == encode_indices(indices));
    }
}
