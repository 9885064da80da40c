//! The form in which a body is stored and sent: its content, or one shorter Zstandard frame.
//!
//! The hash covers the content, so the groups need not compress alike. The content starts with its
//! format version, which no frame starts with.

use std::io;

use bytes::Bytes;
use futures::FutureExt;
use sodalis_net::limits::MAX_MESSAGE_BYTES;
use sodalis_protocol::Digest;
use sodalis_protocol::ledger::BodyHasher;
use zstd::stream::raw::{DParameter, Decoder, Operation};
use zstd::zstd_safe::{MAGICNUMBER, get_frame_content_size};

const COMPRESSION_LEVEL: i32 = 1;
/// Bounds a decoder's memory. `COMPRESSION_LEVEL` needs 19 bits.
const MAX_WINDOW_BITS: u32 = 21;
/// A false body can have 256 MiB, so its hashing must be suspendable.
const HASH_CHUNK_BYTES: usize = 256 << 10;

/// Returns the body that holds `content`.
pub fn compress_body(content: Vec<u8>) -> Bytes {
    let frame = zstd::bulk::compress(&content, COMPRESSION_LEVEL).ok();
    // A copy, because the frame's buffer is as large as `content`.
    let frame = frame.filter(|frame| frame.len() < content.len());
    frame.map_or(content.into(), |frame| Bytes::copy_from_slice(&frame))
}

/// Returns the content of `body`.
pub fn decompress_body(body: Bytes) -> io::Result<Bytes> {
    if !is_compressed(&body) {
        return Ok(body);
    }
    Ok(zstd::bulk::decompress(&body, read_content_length(&body)?)?.into())
}

fn is_compressed(body: &[u8]) -> bool {
    body.starts_with(&MAGICNUMBER.to_le_bytes())
}

/// Fails for a frame that is not shorter than its content, with which a peer could fill the disk.
pub(crate) fn read_content_length(body: &[u8]) -> io::Result<usize> {
    if !is_compressed(body) {
        return Ok(body.len());
    }
    let length = get_frame_content_size(body).ok().flatten().unwrap_or(0);
    if length <= body.len() as u64 || length > MAX_MESSAGE_BYTES as u64 {
        return Err(io::Error::other(format!(
            "a compressed body of {} bytes declares {length} bytes of content; expected more, and \
             at most {MAX_MESSAGE_BYTES}",
            body.len()
        )));
    }
    Ok(length as usize)
}

/// Returns the hash of the content of `body`.
pub(crate) fn hash_content(body: &[u8]) -> io::Result<Digest> {
    hash_content_in_chunks(body, async || ()).now_or_never().expect("no step waits")
}

/// [`hash_content`] that awaits `suspend` after each chunk.
pub(crate) async fn hash_content_in_chunks(
    mut body: &[u8],
    suspend: impl AsyncFn(),
) -> io::Result<Digest> {
    let mut hasher = BodyHasher::default();
    if !is_compressed(body) {
        for chunk in body.chunks(HASH_CHUNK_BYTES) {
            hasher.add_chunk(chunk);
            suspend().await;
        }
        return Ok(hasher.compute_hash());
    }
    let mut remaining_length = read_content_length(body)?;
    let mut chunk = vec![0; remaining_length.min(HASH_CHUNK_BYTES)];
    let mut decoder = Decoder::new()?;
    decoder.set_parameter(DParameter::WindowLogMax(MAX_WINDOW_BITS))?;
    loop {
        let step = decoder.run_on_buffers(&body[..body.len().min(HASH_CHUNK_BYTES)], &mut chunk)?;
        body = &body[step.bytes_read..];
        hasher.add_chunk(&chunk[..step.bytes_written]);
        let is_frame_open = step.remaining > 0;
        match remaining_length.checked_sub(step.bytes_written) {
            Some(0) if !is_frame_open && body.is_empty() => return Ok(hasher.compute_hash()),
            Some(length) if is_frame_open && step.bytes_read + step.bytes_written > 0 => {
                remaining_length = length;
            }
            _ => return Err(io::Error::other("the body is not one frame of its declared length")),
        }
        suspend().await;
    }
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::ledger::compute_body_hash;

    use super::*;

    /// Returns bytes of which every second is pseudorandom.
    fn create_content(length: u32) -> Vec<u8> {
        let hash_index = |index: u32| compute_body_hash(&index.to_le_bytes()).0;
        let bytes = (0..).flat_map(hash_index).flat_map(|byte| [1, byte]);
        bytes.take(length as usize).collect()
    }

    #[test]
    fn compression_changes_neither_the_content_nor_its_hash() {
        for length in [0, 17, 5000, 1 << 20, 3_000_001] {
            let content = create_content(length);
            let body = compress_body(content.clone());
            assert_eq!(body.len() < content.len(), length >= 5000, "length={length}");
            assert_eq!(hash_content(&body).unwrap(), compute_body_hash(&content));
            assert!(decompress_body(body).unwrap() == content, "length={length}");
        }
    }

    #[test]
    fn truncated_padded_and_oversized_frames_are_rejected() {
        let frame = compress_body(create_content(5000));
        let skippable_frame = [0x50, 0x2a, 0x4d, 0x18, 1, 0, 0, 0, 0];
        let mut header_of_4_gib = MAGICNUMBER.to_le_bytes().to_vec();
        header_of_4_gib.extend([0x80, 0, 0xff, 0xff, 0xff, 0xff]);
        let mut understated = frame.to_vec();
        understated[5] -= 1;
        let mut compressor = zstd::bulk::Compressor::default();
        compressor.include_contentsize(false).unwrap();
        for (name, body) in [
            ("truncated", frame[..frame.len() - 1].to_vec()),
            ("padded", [&frame[..], &skippable_frame].concat()),
            ("longer than its content", zstd::bulk::compress(&[1], 1).unwrap()),
            ("without a length", compressor.compress(&[1; 5000]).unwrap()),
            ("understated", understated),
            ("oversized", header_of_4_gib),
        ] {
            assert!(hash_content(&body).is_err(), "{name}");
        }
    }
}
