//! The interface between a flow file and the reader of its format.

use std::error::Error;
use std::io::{BufReader, Read};

use crate::{Decoder, FlowRecord};

/// Decompressed bytes.
pub(super) type Input = BufReader<Box<dyn Read + Send>>;

/// The reader of one format.
pub(super) trait RecordSource: Send {
    /// Reads one message, packet, line or block of rows, and appends its records. Returns `false`
    /// at the end of the input. An error starts with the position.
    fn read_unit(
        &mut self,
        decoder: &mut Decoder,
        records: &mut Vec<FlowRecord>,
    ) -> Result<bool, String>;
}

/// Reads from `input` until `buffer` has `length` bytes.
pub(super) fn extend_to_length(
    input: &mut Input,
    buffer: &mut Vec<u8>,
    length: usize,
) -> Result<(), Box<dyn Error>> {
    input.take(length.saturating_sub(buffer.len()) as u64).read_to_end(buffer)?;
    if buffer.len() < length {
        return Err(format!("the file ends {} bytes early", length - buffer.len()).into());
    }
    Ok(())
}
