//! Appending rows to one of many vectors, and sorting them by host.

use sodalis_sketch::Family;

use crate::address::AddressFamily;
use crate::scan::partition::{HOST_RANK_BITS, get_host_rank};
use crate::scan::row::Row;

const HUGE_PAGE_SIZE: usize = 2 << 20;
const DIGIT_BITS: u32 = HOST_RANK_BITS.div_ceil(2);
const DIGIT_COUNT: usize = 1 << DIGIT_BITS;
/// Fewer rows are sorted by comparison, which is quicker than summing the histograms.
const MIN_RADIX_ROW_COUNT: usize = 256;
/// Two cache lines.
const PREFETCH_DISTANCE_BYTES: usize = 128;

/// Appends `row`. The vectors of all partitions are more streams than the processor can prefetch
/// by itself.
#[inline(always)]
pub fn push_row<T>(rows: &mut Vec<T>, row: T) {
    if rows.len() == rows.capacity() {
        grow_rows(rows);
    }
    prefetch_line(rows.as_ptr_range().end.wrapping_byte_add(PREFETCH_DISTANCE_BYTES));
    rows.push(row);
}

/// Grows a small vector by a quarter instead of doubling it. It shares huge pages with others, so
/// its unused capacity is resident too.
#[cold]
fn grow_rows<T>(rows: &mut Vec<T>) {
    let divisor = if size_of_val(&rows[..]) < HUGE_PAGE_SIZE { 4 } else { 1 };
    rows.reserve_exact((rows.len() / divisor).max(8));
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the standard library has no stable safe prefetch")]
#[inline(always)]
pub fn prefetch_line<T>(address: *const T) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    // SAFETY: Every x86-64 processor has SSE, and a prefetch of any address has no visible effect.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch_line<T>(_: *const T) {}

/// Sorts the `rows` of one partition by host, given that the first `sorted_count` are sorted.
pub fn sort_rows<F: AddressFamily>(rows: &mut [Row<F>], sorted_count: usize) {
    let mut new_rows = rows[sorted_count..].to_vec();
    match F::FAMILY {
        Family::Ipv4 if new_rows.len() >= MIN_RADIX_ROW_COUNT => {
            sort_by_digits(&mut new_rows, &mut rows[sorted_count..])
        }
        Family::Ipv4 => new_rows.sort_by_key(|row| row.host),
        Family::Ipv6 => new_rows.sort_unstable_by_key(|row| row.host),
    }
    merge_rows(rows, &new_rows);
}

/// A stable radix sort of IPv4 `rows`, in two passes. `scratch` has the same length.
fn sort_by_digits<F: AddressFamily>(rows: &mut [Row<F>], scratch: &mut [Row<F>]) {
    let get_digit = |row: &Row<F>, pass: u32| {
        (get_host_rank(row.get_host() as u32) >> (pass * DIGIT_BITS)) as usize % DIGIT_COUNT
    };
    let [mut low_offsets, mut high_offsets] = [[0u32; DIGIT_COUNT]; 2];
    for row in &*rows {
        low_offsets[get_digit(row, 0)] += 1;
        high_offsets[get_digit(row, 1)] += 1;
    }
    let distribute = |input: &[Row<F>], output: &mut [Row<F>], offsets: &mut [u32; _], pass| {
        let offsets: &mut [u32; DIGIT_COUNT] = offsets;
        offsets.iter_mut().fold(0, |sum, offset| sum + std::mem::replace(offset, sum));
        for row in input {
            let offset = &mut offsets[get_digit(row, pass)];
            output[*offset as usize] = *row;
            *offset += 1;
        }
    };
    distribute(rows, scratch, &mut low_offsets, 0);
    distribute(scratch, rows, &mut high_offsets, 1);
}

/// Merges sorted `new_rows` into the sorted start of `rows`, whose last `new_rows.len()` elements
/// are overwritten.
pub fn merge_rows<F: AddressFamily>(rows: &mut [Row<F>], new_rows: &[Row<F>]) {
    let (mut old_count, mut new_count) = (rows.len() - new_rows.len(), new_rows.len());
    while old_count > 0 && new_count > 0 {
        let new_row = &new_rows[new_count - 1];
        if rows[old_count - 1].get_host() > new_row.get_host() {
            rows[old_count + new_count - 1] = rows[old_count - 1];
            old_count -= 1;
        } else {
            rows[old_count + new_count - 1] = *new_row;
            new_count -= 1;
        }
    }
    rows[..new_count].copy_from_slice(&new_rows[..new_count]);
}

/// Removes and returns the leading `items` for which `is_leading` holds. The search is linear,
/// because the groups are close together and a binary search would miss the cache at each step.
#[inline]
fn take_leading<'a, T>(items: &mut &'a [T], is_leading: impl Fn(&T) -> bool) -> &'a [T] {
    const STRIDE: usize = 8;
    let mut count = 0;
    while items.get(count + STRIDE - 1).is_some_and(&is_leading) {
        count += STRIDE;
    }
    count += items[count..].iter().take(STRIDE - 1).filter(|item| is_leading(item)).count();
    items.split_off(..count).expect("count is at most the length")
}

/// Returns the sorted `items` that have `key`, and removes them and the earlier ones.
#[inline]
pub fn take_group<'a, T>(items: &mut &'a [T], key: u64, get_key: impl Fn(&T) -> u64) -> &'a [T] {
    take_leading(items, |item| get_key(item) < key);
    take_leading(items, |item| get_key(item) == key)
}

/// Replaces the `items` that have one of `keys` by `replacements`. All three are sorted.
pub fn replace_groups<T: Copy>(
    items: &mut Vec<T>,
    keys: &[u64],
    mut replacements: &[T],
    get_key: impl Fn(&T) -> u64,
) {
    let (mut old_items, mut merged) =
        (&items[..], Vec::with_capacity(items.len() + replacements.len()));
    for &key in keys {
        merged.extend_from_slice(take_leading(&mut old_items, |item| get_key(item) < key));
        take_leading(&mut old_items, |item| get_key(item) == key);
        merged.extend_from_slice(take_leading(&mut replacements, |item| get_key(item) == key));
    }
    merged.extend_from_slice(old_items);
    *items = merged;
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::address::Ipv4;
    use crate::scan::partition::get_partition;

    #[test]
    fn sort_rows_equals_a_stable_sort() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for (sorted_count, row_count) in [(0, 0), (0, 5), (9, 9), (3, 300), (900, 1000), (0, 9000)]
        {
            let hosts = std::iter::repeat_with(|| rng.random::<u32>() & 0xffff_f00f);
            let mut rows: Vec<Row<Ipv4>> = (0..row_count)
                .zip(hosts.filter(|&host| get_partition::<Ipv4>(host.into()) == 77))
                .map(|(index, host)| Row::from_syn(host, index, 0, 0))
                .collect();
            let mut expected: Vec<_> = rows.iter().map(|row| (row.host, row.destination)).collect();
            expected.sort();
            rows[..sorted_count].sort_by_key(|row| row.host);
            sort_rows(&mut rows, sorted_count);
            assert!(
                rows.iter().map(|row| (row.host, row.destination)).eq(expected),
                "{row_count} rows"
            );
        }
    }
}
