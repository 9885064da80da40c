//! Finding a few sources among the sorted rows of an IPv4 partition, without reading the others.

use std::ops::Range;

use crate::scan::partition::{HOST_RANK_BITS, get_host_rank};
use crate::scan::sorting::{prefetch_line, take_group};

const ITEMS_PER_BUCKET: usize = 4;
/// Each bucket misses the cache, so its first bytes are fetched this many sources ahead.
const PREFETCH_DISTANCE: usize = 8;
const PREFETCH_BYTES: usize = 384;
const SOURCE_RANK_BITS: u32 = HOST_RANK_BITS - 8;

/// Divides the sources of a partition into buckets of equal width.
pub struct SourceIndex {
    /// The index of each bucket's first item, and then the number of items.
    starts: Vec<u32>,
    shift: u32,
}

fn get_source_rank(source: u64) -> usize {
    (get_host_rank((source << 8) as u32) >> 8) as usize
}

impl SourceIndex {
    /// `items` must be sorted by source.
    pub fn new<T>(items: &[T], get_source: impl Fn(&T) -> u64) -> Self {
        let bucket_bits = (items.len() / ITEMS_PER_BUCKET).max(1).ilog2().min(SOURCE_RANK_BITS);
        let (mut starts, shift) = (vec![0; (1 << bucket_bits) + 1], SOURCE_RANK_BITS - bucket_bits);
        for (end, item) in (1..).zip(items) {
            starts[(get_source_rank(get_source(item)) >> shift) + 1] = end;
        }
        let mut end = 0;
        for start in &mut starts {
            end = end.max(*start);
            *start = end;
        }
        Self { starts, shift }
    }

    /// Returns the `items` of the ascending `sources`.
    pub fn copy_items<T: Copy>(
        &self,
        items: &[T],
        sources: &[u64],
        get_source: impl Fn(&T) -> u64,
    ) -> Vec<T> {
        let get_bucket = |&source: &u64| {
            let bucket = get_source_rank(source) >> self.shift;
            self.starts[bucket] as usize..self.starts[bucket + 1] as usize
        };
        let buckets = Vec::from_iter(sources.iter().map(get_bucket));
        let prefetch_bucket = |bucket: &Range<usize>| {
            let (start, byte_count) =
                (items[bucket.start..].as_ptr(), bucket.len() * size_of::<T>());
            for offset in (0..PREFETCH_BYTES).step_by(64) {
                prefetch_line(start.wrapping_byte_add(offset.min(byte_count)));
            }
        };
        let mut copies = Vec::with_capacity(buckets.iter().map(|it| it.len().min(16)).sum());
        let mut next_index = 0;
        buckets.iter().take(PREFETCH_DISTANCE).for_each(prefetch_bucket);
        for (position, (&source, bucket)) in sources.iter().zip(&buckets).enumerate() {
            buckets.get(position + PREFETCH_DISTANCE).into_iter().for_each(prefetch_bucket);
            let mut candidates = &items[bucket.start.max(next_index)..bucket.end];
            copies.extend_from_slice(take_group(&mut candidates, source, &get_source));
            next_index = bucket.end - candidates.len();
        }
        copies
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::address::Ipv4;
    use crate::scan::partition::get_partition;

    #[test]
    fn copy_items_equals_a_filter() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for (item_count, mask) in [(0, !0), (3, !0), (5000, !0), (5000, 0x1ff_ffff), (200_000, !0)]
        {
            let mut draw_sources = |count| {
                let hosts = (0..count).map(|_| rng.random::<u32>() & mask & !(0x1ff << 16));
                let hosts = hosts.inspect(|&it| assert_eq!(get_partition::<Ipv4>(it.into()), 0));
                let mut sources = Vec::from_iter(hosts.map(|host| u64::from(host >> 8)));
                sources.sort_unstable();
                sources
            };
            let (items, mut sources) = (draw_sources(item_count), draw_sources(200));
            sources.dedup();
            let expected = items.iter().copied().filter(|it| sources.binary_search(it).is_ok());
            let actual = SourceIndex::new(&items, |&it| it).copy_items(&items, &sources, |&it| it);
            assert_eq!(actual, Vec::from_iter(expected), "item_count={item_count}");
        }
    }
}
