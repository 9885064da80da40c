//! The tables of the database. A table in [`ALL_TABLES`] is created at the start, and is part of
//! every snapshot.

use anyhow::{Result, ensure};
use redb::{Key, ReadTransaction, ReadableTable, TableDefinition, TableHandle, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::EventId;
use crate::encodings::CheckedEncoding;
use crate::salvage::FixedWidths;

pub(crate) const CACHE_BYTES: usize = 16 << 20;

pub(crate) const EPOCHS_KEY: &str = "epochs";

pub(crate) const MISSING_EPOCHS_KEY: &str = "missing epochs";

/// When the file system created the file in which the store was last used.
pub(crate) const CREATION_TIME_KEY: &str = "creation time";

/// Absent in format 1, and in a new file.
pub const FORMAT_KEY: &str = "format";

pub const FORMAT_VERSION: u32 = 3;

const COMPRESSION_LEVEL: i32 = 1;
const MAX_PREALLOCATED_BYTES: u64 = 16 << 20;
const SEQUENCE_CHUNK_LENGTH: usize = 8192;

/// Values by name, in JSON.
pub const METADATA: TableDefinition<&str, &[u8]> = TableDefinition::new("metadata");
/// Long sequences that are extended, or replaced as a whole. By name and chunk index: [`encode_rows`].
pub const SEQUENCES: TableDefinition<SequenceKey, &[u8]> = TableDefinition::new("sequences");
/// Events with consecutive ids. By the last id: the first id, the time in Unix milliseconds, and
/// the compressed JSON lines.
pub const BATCHES: TableDefinition<EventId, (EventId, i64, &[u8])> =
    TableDefinition::new("batches");
/// The open events of deleted batches. By the last id: [`encode_rows`] of the ids,
/// and the compressed JSON lines.
pub const COMPACTED_BATCHES: TableDefinition<EventId, (&[u8], &[u8])> =
    TableDefinition::new("compacted_batches");
/// By the Unix second at which all of them have expired, and the log's last id: [`encode_rows`].
pub const WITHDRAWN_BANS: TableDefinition<(i64, EventId), &[u8]> =
    TableDefinition::new("withdrawn_bans");
/// The address history. By UTC day, the segment's first epoch, and the block's last prefix.
pub const ADDRESS_BLOCKS: TableDefinition<(u64, u64, u128), &[u8]> =
    TableDefinition::new("address_blocks");

/// The totals of one period: compressed columns of up to 256 rows.
pub const TREND_BLOCKS: TableDefinition<TrendKey, &[u8]> = TableDefinition::new("trend_blocks");
/// The last known name of each AS in the trends.
pub const AS_NAMES: TableDefinition<u32, &str> = TableDefinition::new("as_names");

pub type SequenceKey = (&'static str, u32);
/// The hours of a step, the number of steps since 1970, and the block's last subject.
pub type TrendKey = (u8, u32, u64);

pub const ALL_TABLES: [&dyn UntypedTable; 8] = [
    &METADATA,
    &SEQUENCES,
    &BATCHES,
    &COMPACTED_BATCHES,
    &WITHDRAWN_BANS,
    &ADDRESS_BLOCKS,
    &TREND_BLOCKS,
    &AS_NAMES,
];

type RowVisitor<'a> = dyn FnMut([&[u8]; 2]) -> Result<()> + 'a;

/// A table whose keys and values are handled as bytes.
pub trait UntypedTable {
    fn get_name(&self) -> &str;
    fn get_widths(&self) -> FixedWidths;
    fn exists_in(&self, snapshot: &ReadTransaction) -> bool;
    fn create_table(&self, transaction: &WriteTransaction) -> Result<()>;
    fn visit_rows(&self, snapshot: &ReadTransaction, visit: &mut RowVisitor) -> Result<()>;
    fn insert_row(&self, transaction: &WriteTransaction, row: [&[u8]; 2]) -> Result<()>;
}

impl<K, V> UntypedTable for TableDefinition<'_, K, V>
where
    K: Key + CheckedEncoding + 'static,
    V: CheckedEncoding + 'static,
{
    fn get_name(&self) -> &str {
        self.name()
    }

    fn get_widths(&self) -> FixedWidths {
        [K::fixed_width(), V::fixed_width()]
    }

    fn exists_in(&self, snapshot: &ReadTransaction) -> bool {
        snapshot.open_table(*self).is_ok()
    }

    fn create_table(&self, transaction: &WriteTransaction) -> Result<()> {
        Ok(transaction.open_table(*self).map(drop)?)
    }

    fn visit_rows(&self, snapshot: &ReadTransaction, visit: &mut RowVisitor) -> Result<()> {
        snapshot.open_table(*self)?.iter()?.try_for_each(|row| {
            let (key, value) = row?;
            visit([K::as_bytes(&key.value()).as_ref(), V::as_bytes(&value.value()).as_ref()])
        })
    }

    fn insert_row(&self, transaction: &WriteTransaction, [key, value]: [&[u8]; 2]) -> Result<()> {
        ensure!(K::is_valid(key) && V::is_valid(value), "its key or value is malformed");
        transaction.open_table(*self)?.insert(K::from_bytes(key), V::from_bytes(value))?;
        Ok(())
    }
}

/// Returns the default if `name` has no value.
pub fn read_metadata<T: DeserializeOwned + Default>(
    snapshot: &ReadTransaction,
    name: &str,
) -> Result<T> {
    match ReadableTable::get(&snapshot.open_table(METADATA)?, name)? {
        Some(bytes) => Ok(serde_json::from_slice(bytes.value())?),
        None => Ok(T::default()),
    }
}

pub fn write_metadata(
    transaction: &WriteTransaction,
    name: &str,
    value: &impl Serialize,
) -> Result<()> {
    transaction.open_table(METADATA)?.insert(name, &*serde_json::to_vec(value)?)?;
    Ok(())
}

pub fn read_sequence<T: DeserializeOwned>(
    snapshot: &ReadTransaction,
    name: &str,
) -> Result<Vec<T>> {
    let mut rows = Vec::new();
    for chunk in snapshot.open_table(SEQUENCES)?.range((name, 0)..=(name, u32::MAX))? {
        rows.append(&mut decode_rows(chunk?.1.value())?);
    }
    Ok(rows)
}

pub fn write_sequence(
    transaction: &WriteTransaction,
    name: &str,
    rows: impl Iterator<Item: Serialize>,
) -> Result<()> {
    transaction.open_table(SEQUENCES)?.retain_in((name, 0)..=(name, u32::MAX), |_, _| false)?;
    extend_sequence(transaction, name, rows)
}

pub fn extend_sequence(
    transaction: &WriteTransaction,
    name: &str,
    mut rows: impl Iterator<Item: Serialize>,
) -> Result<()> {
    let mut table = transaction.open_table(SEQUENCES)?;
    let last_chunk = table.range((name, 0)..=(name, u32::MAX))?.next_back().transpose()?;
    let first_index = last_chunk.map_or(0, |(key, _)| key.value().1 + 1);
    for index in first_index.. {
        let chunk = Vec::from_iter(rows.by_ref().take(SEQUENCE_CHUNK_LENGTH));
        if chunk.is_empty() {
            break;
        }
        table.insert((name, index), &*encode_rows(&chunk)?)?;
    }
    Ok(())
}

/// Returns `rows` in postcard, compressed with zstd.
pub fn encode_rows(rows: &[impl Serialize]) -> Result<Vec<u8>> {
    compress_bytes(&postcard::to_stdvec(rows)?)
}

pub fn decode_rows<T: DeserializeOwned>(bytes: &[u8]) -> Result<Vec<T>> {
    Ok(postcard::from_bytes(&zstd::decode_all(bytes)?)?)
}

pub fn compress_bytes(bytes: &[u8]) -> Result<Vec<u8>> {
    Ok(zstd::bulk::compress(bytes, COMPRESSION_LEVEL)?)
}

pub fn decompress_text(bytes: &[u8]) -> Result<String> {
    // With the size from the frame's header, zstd needs no window buffer and no second copy.
    let text = match zstd::zstd_safe::get_frame_content_size(bytes) {
        Ok(Some(size @ ..MAX_PREALLOCATED_BYTES)) => zstd::bulk::decompress(bytes, size as usize)?,
        _ => zstd::decode_all(bytes)?,
    };
    Ok(String::from_utf8(text)?)
}
