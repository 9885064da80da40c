//! Serialized results, which all of their readers share.
//!
//! A reader holds a document's compressed chunks, and not the decoded result. If slow readers still
//! exceed the memory limit, those of the oldest document are disconnected. So no reader waits for a
//! slower one.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use sodalis_blocklist::{Enrichment, Evidence, Origin};
use sodalis_host::run_at_low_priority;
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::{Entry, EpochResult};
use zstd::bulk::Compressor;

use super::api::Api;
use super::error::{ApiError, ApiResult};
use super::search::Filter;
use super::streaming::BodySender;

pub fn write_sources_csv(
    output: &mut impl Write,
    result: &EpochResult,
    filter: &Filter,
    enrichment: &Enrichment,
) -> io::Result<()> {
    write!(output, "epoch,prefix,hosts,{}", Evidence::CSV_HEADER)?;
    if enrichment.is_configured() {
        write!(output, ",{}", Origin::CSV_HEADER)?;
    }
    write!(output, "\r\n")?;
    let mut find_origin = enrichment.create_lookup();
    for source in filter.select_range(&result.sources, |source| source.prefix) {
        let evidence = Evidence::from(source);
        if filter.policy.matches_evidence(&evidence)
            && let origin = find_origin(source.prefix)
            && filter.policy.matches_origin(origin)
        {
            let hosts = Vec::from_iter(source.hosts.iter().map(ToString::to_string)).join(" ");
            write!(output, "{},{},{hosts},", result.epoch, source.prefix)?;
            evidence.write_csv_columns(output)?;
            origin.map_or(Ok(()), |origin| origin.write_csv_columns(output))?;
            write!(output, "\r\n")?;
        }
    }
    Ok(())
}

const CHUNK_BYTES: usize = 64 << 10;
/// A result of 260,000 sources has 50 MB of JSON, and takes about 2 MB of this limit.
const MAX_COMPRESSED_BYTES: usize = 128 << 20;
/// The newest result is also kept uncompressed up to this size, because every stream reads it.
const MAX_PLAIN_BYTES: usize = 32 << 20;
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, PartialEq)]
pub enum DocumentFormat {
    Json,
    SourcesCsv(Box<Filter>, Arc<Enrichment>),
}

type DocumentKey = (Epoch, DocumentFormat);

#[derive(Default)]
pub struct DocumentCache {
    index: Mutex<DocumentIndex>,
    /// One admits the serialization of the newest result as JSON, and the other all the rest.
    serialization_locks: [Arc<tokio::sync::Mutex<()>>; 2],
}

#[derive(Default)]
struct DocumentIndex {
    /// In the order of their creation.
    documents: VecDeque<(DocumentKey, Weak<Document>)>,
    /// It is kept although it may have no reader.
    newest: Option<Arc<Document>>,
}

pub struct Document {
    chunk_count: usize,
    compressed_bytes: usize,
    /// Empty after the eviction.
    chunks: Mutex<Vec<Chunk>>,
}

#[derive(Clone)]
struct Chunk {
    compressed: Bytes,
    plain: Option<Bytes>,
}

struct DocumentWriter {
    buffer: Vec<u8>,
    chunks: Vec<Chunk>,
    max_plain_count: usize,
    compressor: Compressor<'static>,
}

impl Api {
    /// Returns the result of `entry` in `format`, which it serializes unless a reader holds it.
    pub async fn load_document(
        &self,
        entry: &Entry,
        format: DocumentFormat,
    ) -> ApiResult<Arc<Document>> {
        let (gateway, cache) = (&self.views.gateway, &self.documents);
        let key = (entry.epoch, format.clone());
        if let Some(document) = cache.index.lock().find_document(&key) {
            return Ok(document);
        }
        // Findings that are still to be downloaded must not block the lock.
        gateway.wait_for_stored_body(entry).await?;
        let is_newest = format == DocumentFormat::Json
            && entry.epoch + 1 == gateway.get_ledger().get_head().next_epoch;
        let guard = cache.serialization_locks[usize::from(is_newest)].clone().lock_owned().await;
        if let Some(document) = cache.index.lock().find_document(&key) {
            return Ok(document);
        }
        let (gateway, cache, entry) = (gateway.clone(), cache.clone(), entry.clone());
        let create_document = async move {
            let (_guard, result) = (guard, gateway.load_result(&entry).await?);
            let max_plain_bytes = if is_newest { MAX_PLAIN_BYTES } else { 0 };
            let serialize = move || format.serialize_result(&result, max_plain_bytes);
            let document = gateway.host.run_blocking(serialize).await;
            let document = document.map_err(ApiError::from_unavailability)?;
            cache.index.lock().insert_document(key, &document, is_newest, MAX_COMPRESSED_BYTES);
            Ok(document)
        };
        if !is_newest {
            return create_document.await;
        }
        // The newest result is in memory, and all of the API's threads may wait for a disk.
        let task = self.main_runtime.spawn(run_at_low_priority("api", 1, create_document));
        task.await.map_err(ApiError::from_unavailability)?
    }
}

impl DocumentFormat {
    fn serialize_result(
        &self,
        result: &EpochResult,
        max_plain_bytes: usize,
    ) -> io::Result<Arc<Document>> {
        let mut writer = DocumentWriter::new(max_plain_bytes)?;
        match self {
            Self::Json => serde_json::to_writer(&mut writer, result)?,
            Self::SourcesCsv(filter, enrichment) => {
                write_sources_csv(&mut writer, result, filter, enrichment)?
            }
        }
        writer.finish_document()
    }
}

impl DocumentIndex {
    fn find_document(&self, key: &DocumentKey) -> Option<Arc<Document>> {
        self.documents.iter().rfind(|(other, _)| other == key)?.1.upgrade()
    }

    /// Evicts the oldest other documents until all fit in `max_compressed_bytes`.
    fn insert_document(
        &mut self,
        key: DocumentKey,
        document: &Arc<Document>,
        is_newest: bool,
        max_compressed_bytes: usize,
    ) {
        if is_newest && let Some(previous) = self.newest.replace(document.clone()) {
            previous.chunks.lock().iter_mut().for_each(|chunk| chunk.plain = None);
        }
        let others = self.documents.iter().filter_map(|(_, other)| other.upgrade());
        let mut total_bytes =
            document.compressed_bytes + others.map(|other| other.compressed_bytes).sum::<usize>();
        self.documents.retain(|(_, other)| match other.upgrade() {
            Some(other) if total_bytes > max_compressed_bytes => {
                total_bytes -= other.compressed_bytes;
                other.chunks.lock().clear();
                false
            }
            other => other.is_some(),
        });
        self.documents.push_back((key, Arc::downgrade(document)));
    }
}

impl Document {
    /// Sends `prefix` with the first chunk, and `suffix` with the last.
    pub async fn send_to_body(
        &self,
        body: &BodySender,
        prefix: &str,
        suffix: &str,
    ) -> io::Result<()> {
        for index in 0..self.chunk_count {
            let mut chunk = self.read_chunk(index)?;
            if index == 0 {
                chunk = [prefix.as_bytes(), &chunk].concat().into();
            }
            if index + 1 == self.chunk_count {
                chunk = [&chunk, suffix.as_bytes()].concat().into();
            }
            body.send_bytes(chunk).await?;
        }
        Ok(())
    }

    fn read_chunk(&self, index: usize) -> io::Result<Bytes> {
        let chunk = self.chunks.lock().get(index).cloned();
        match chunk {
            Some(Chunk { plain: Some(plain), .. }) => Ok(plain),
            Some(chunk) => Ok(zstd::bulk::decompress(&chunk.compressed, CHUNK_BYTES)?.into()),
            None => Err(io::Error::other(format!(
                "the client reads too slowly: unfinished results exceed {} MiB",
                MAX_COMPRESSED_BYTES >> 20
            ))),
        }
    }
}

impl DocumentWriter {
    fn new(max_plain_bytes: usize) -> io::Result<Self> {
        Ok(Self {
            buffer: Vec::with_capacity(CHUNK_BYTES),
            chunks: Vec::new(),
            max_plain_count: max_plain_bytes / CHUNK_BYTES,
            compressor: Compressor::new(COMPRESSION_LEVEL)?,
        })
    }

    fn finish_document(mut self) -> io::Result<Arc<Document>> {
        self.flush()?;
        Ok(Arc::new(Document {
            chunk_count: self.chunks.len(),
            compressed_bytes: self.chunks.iter().map(|chunk| chunk.compressed.len()).sum(),
            chunks: self.chunks.into(),
        }))
    }
}

impl Write for DocumentWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == CHUNK_BYTES {
            self.flush()?;
        }
        let byte_count = bytes.len().min(CHUNK_BYTES - self.buffer.len());
        self.buffer.extend_from_slice(&bytes[..byte_count]);
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        // A copy, because the compressor's output has the capacity for the worst case.
        let compressed = Bytes::copy_from_slice(&self.compressor.compress(&self.buffer)?);
        let is_plain = self.chunks.len() < self.max_plain_count;
        let plain = is_plain.then(|| Bytes::copy_from_slice(&self.buffer));
        self.chunks.push(Chunk { compressed, plain });
        self.buffer.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_document(document: &Document) -> io::Result<Vec<u8>> {
        let chunks = (0..document.chunk_count).map(|index| document.read_chunk(index));
        Ok(chunks.collect::<io::Result<Vec<_>>>()?.concat())
    }

    #[test]
    fn new_document_evicts_only_the_oldest_that_exceed_the_limit() {
        let text = Vec::from_iter((0..50_000_u32).flat_map(u32::to_le_bytes));
        let mut index = DocumentIndex::default();
        let documents = [0, 1, 2].map(|epoch| {
            let mut writer = DocumentWriter::new(2 * CHUNK_BYTES).unwrap();
            writer.write_all(&text).unwrap();
            let document = writer.finish_document().unwrap();
            let key = (Epoch(epoch), DocumentFormat::Json);
            index.insert_document(key, &document, true, 2 * document.compressed_bytes);
            document
        });
        assert!(read_document(&documents[0]).is_err());
        assert!(index.find_document(&(Epoch(0), DocumentFormat::Json)).is_none());
        assert!(documents[1].chunks.lock().iter().all(|chunk| chunk.plain.is_none()));
        assert!(documents[1..].iter().all(|document| read_document(document).unwrap() == text));

        drop(documents);
        let is_cached =
            |epoch| index.find_document(&(Epoch(epoch), DocumentFormat::Json)).is_some();
        assert_eq!([1, 2].map(is_cached), [false, true]);
    }
}
