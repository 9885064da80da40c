//! Splitting the state of an address family by source block.
//!
//! No rule relates the hosts of different IPv4 blocks, so partitions can be processed on separate
//! threads. Each is small enough to be sorted, filtered and tallied within one core's cache.

use crate::address::{AddressFamily, Ipv4};
use crate::scan::noise::get_block;
use crate::scan::unused_space::table::Table;

/// The partitions whose votes one task collects.
pub const PARTITIONS_PER_TASK: usize = 43;

/// Consecutive blocks have different partitions, so clustered sources load them evenly.
#[inline]
pub fn get_partition<F: AddressFamily>(host: u64) -> usize {
    get_block::<F>(host) as usize % F::PARTITION_COUNT
}

/// The bits of an IPv4 host that its partition does not determine.
pub const HOST_RANK_BITS: u32 = u32::BITS - Ipv4::PARTITION_COUNT.ilog2();

/// Returns the index of the IPv4 `host` among all hosts of its partition.
#[inline]
pub fn get_host_rank(host: u32) -> u32 {
    ((host >> 16) / Ipv4::PARTITION_COUNT as u32) << 16 | host & 0xffff
}

pub fn create_partitions<F: AddressFamily, T: Default>() -> Vec<T> {
    std::iter::repeat_with(T::default).take(F::PARTITION_COUNT).collect()
}

pub fn count_rows<F: AddressFamily>(tables: &[Table<F>]) -> usize {
    tables.iter().map(Table::count_rows).sum()
}

pub fn count_dropped_sources<F: AddressFamily>(tables: &[Table<F>]) -> u64 {
    tables.iter().map(|table| table.dropped_source_count).sum()
}
