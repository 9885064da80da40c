//! The stored form of the address history. A segment has the rows of some consecutive epochs of one
//! day, in compressed blocks. It is never rewritten, so its cost does not grow during the day.

use std::net::{Ipv4Addr, Ipv6Addr};

use anyhow::Result;
use ipnet::IpNet;
use redb::{ReadTransaction, ReadableTable, Table, WriteTransaction};
use serde::{Deserialize, Serialize};
use sodalis_blocklist::{Evidence, find_overlapping};
use sodalis_protocol::Epoch;
use sodalis_sketch::FlagSet;

use super::rows::{MAX_PENDING_EPOCH_COUNT, ReleaseCounts, Row};
use crate::merge_sorted;
use crate::tables::{ADDRESS_BLOCKS, decode_rows, encode_rows};

/// A query for one address decodes one block of every segment.
const BLOCK_ROW_COUNT: usize = 1024;
const IPV6_KEY_BIT: u128 = 1 << 72;

#[derive(Serialize, Deserialize)]
struct StoredRow {
    /// The difference of [`encode_prefix`] from the previous row of the block.
    key_increment: u128,
    /// The first and the last epoch, relative to the segment's first.
    epoch_offsets: [u64; 2],
    epoch_count: u32,
    evidence: StoredEvidence,
}

/// `min_members`, `min_packets`, and the bits of the kinds, vectors and services.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredEvidence(pub u16, pub u64, pub [u64; 3]);

impl From<Evidence> for StoredEvidence {
    fn from(Evidence { min_members, min_packets, kinds, vectors, services, .. }: Evidence) -> Self {
        Self(min_members, min_packets, [kinds.to_bits(), vectors.to_bits(), services.to_bits()])
    }
}

impl From<StoredEvidence> for Evidence {
    fn from(
        StoredEvidence(min_members, min_packets, [kinds, vectors, services]): StoredEvidence,
    ) -> Self {
        Self {
            min_members,
            min_packets,
            kinds: FlagSet::from_bits(kinds),
            vectors: FlagSet::from_bits(vectors),
            services: FlagSet::from_bits(services),
            ..Self::default()
        }
    }
}

/// Returns a key in the order of `IpNet`. `prefix` is at most 64 bits long.
fn encode_prefix(prefix: IpNet) -> u128 {
    u128::from(prefix.prefix_len())
        | match prefix {
            IpNet::V4(prefix) => u128::from(prefix.addr().to_bits()) << 8,
            IpNet::V6(prefix) => IPV6_KEY_BIT | prefix.addr().to_bits() >> 64 << 8,
        }
}

fn decode_prefix(key: u128) -> Result<IpNet> {
    let address = match key & IPV6_KEY_BIT {
        0 => Ipv4Addr::from_bits((key >> 8) as u32).into(),
        _ => Ipv6Addr::from_bits(key >> 8 << 64).into(),
    };
    Ok(IpNet::new(address, key as u8)?)
}

pub(crate) struct SegmentWriter<'a> {
    table: Table<'a, (u64, u64, u128), &'static [u8]>,
    day: u64,
    first_epoch: Epoch,
    block: Vec<StoredRow>,
    last_key: u128,
}

impl<'a> SegmentWriter<'a> {
    pub fn new(transaction: &'a WriteTransaction, day: u64, first_epoch: Epoch) -> Result<Self> {
        let table = transaction.open_table(ADDRESS_BLOCKS)?;
        Ok(Self { table, day, first_epoch, block: Vec::new(), last_key: 0 })
    }

    /// Takes the rows in ascending order. [`Self::finish_block`] must follow the last.
    pub fn add_row(&mut self, (prefix, counts): Row) -> Result<()> {
        let key = encode_prefix(prefix);
        self.block.push(StoredRow {
            key_increment: key - std::mem::replace(&mut self.last_key, key),
            epoch_offsets: [counts.first_epoch, counts.last_epoch]
                .map(|epoch| epoch.0 - self.first_epoch.0),
            epoch_count: counts.epoch_count,
            evidence: counts.evidence.into(),
        });
        if self.block.len() == BLOCK_ROW_COUNT { self.finish_block() } else { Ok(()) }
    }

    pub fn finish_block(&mut self) -> Result<()> {
        if !self.block.is_empty() {
            let key = (self.day, self.first_epoch.0, std::mem::take(&mut self.last_key));
            self.table.insert(key, &*encode_rows(&self.block)?)?;
            self.block.clear();
        }
        Ok(())
    }
}

/// Returns the rows inside `ranges` that end in `min_epoch` or later, merged over all segments of
/// `day`. The ranges are sorted and disjoint. No block is decoded twice, however many there are.
pub(super) fn read_day(
    snapshot: &ReadTransaction,
    day: u64,
    ranges: &[IpNet],
    min_epoch: Epoch,
) -> Result<Vec<Row>> {
    let (table, mut day_rows) = (snapshot.open_table(ADDRESS_BLOCKS)?, Vec::new());
    let is_selected = |(prefix, counts): &Row| {
        let range = find_overlapping(ranges, *prefix, |range| *range).first();
        counts.last_epoch >= min_epoch && range.is_some_and(|range| range.contains(prefix))
    };
    let mut next_epoch = 0;
    while let Some(first_block) =
        ReadableTable::range(&table, (day, next_epoch, 0)..(day + 1, 0, 0))?.next()
    {
        let (first_epoch, mut rows) = (first_block?.0.value().1, Vec::new());
        next_epoch = first_epoch + 1;
        // Each day of an imported history is one segment, whose first epoch is 0.
        if first_epoch > 0 && Epoch(first_epoch) + MAX_PENDING_EPOCH_COUNT <= min_epoch {
            continue;
        }
        let (mut remaining, mut next_key) = (ranges, 0);
        while let Some(&range) = remaining.first()
            && let start = (day, first_epoch, encode_prefix(range).max(next_key))
            && let Some(block) = table.range(start..(day, next_epoch, 0))?.next()
        {
            let (key, bytes) = block?;
            let block = decode_block(bytes.value(), Epoch(first_epoch))?;
            rows.extend(block.into_iter().filter(is_selected));
            next_key = key.value().2 + 1;
            let is_read = |range: &IpNet| encode_prefix(range.broadcast().into()) < next_key;
            remaining = &remaining[remaining.partition_point(is_read)..];
        }
        merge_sorted(&mut day_rows, rows, ReleaseCounts::merge_newer);
    }
    Ok(day_rows)
}

/// Returns the rows that end in `min_epoch` or later, unmerged and from the newest segment on, until
/// there are `max_count`.
pub(super) fn read_newest_rows(
    snapshot: &ReadTransaction,
    min_epoch: Epoch,
    max_count: usize,
) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for block in snapshot.open_table(ADDRESS_BLOCKS)?.iter()?.rev() {
        let (key, bytes) = block?;
        let first_epoch = Epoch(key.value().1);
        if rows.len() >= max_count || first_epoch + MAX_PENDING_EPOCH_COUNT <= min_epoch {
            break;
        }
        let block = decode_block(bytes.value(), first_epoch)?;
        rows.extend(block.into_iter().filter(|(_, counts)| counts.last_epoch >= min_epoch));
    }
    Ok(rows)
}

fn decode_block(bytes: &[u8], segment_epoch: Epoch) -> Result<Vec<Row>> {
    let mut key = 0;
    let decode_row = |StoredRow { key_increment, epoch_offsets, epoch_count, evidence }| {
        key += key_increment;
        let [first_epoch, last_epoch] = epoch_offsets.map(|offset| segment_epoch + offset);
        let counts =
            ReleaseCounts { first_epoch, last_epoch, epoch_count, evidence: evidence.into() };
        Ok((decode_prefix(key)?, counts))
    };
    decode_rows(bytes)?.into_iter().map(decode_row).collect()
}
