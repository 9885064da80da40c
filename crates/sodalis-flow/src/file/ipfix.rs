//! IPFIX files (RFC 5655): a sequence of IPFIX messages.

use std::error::Error;
use std::io::BufRead;
use std::net::{Ipv4Addr, SocketAddr};

use super::source::{Input, RecordSource, extend_to_length};
use crate::{Decoder, FlowRecord};

const HEADER_LENGTH: usize = 16;

pub(super) struct IpfixSource {
    input: Input,
    message: Vec<u8>,
    offset: u64,
}

impl IpfixSource {
    pub fn new(input: Input) -> Self {
        Self { input, message: Vec::new(), offset: 0 }
    }

    fn decode_message(
        &mut self,
        decoder: &mut Decoder,
        records: &mut Vec<FlowRecord>,
    ) -> Result<bool, Box<dyn Error>> {
        if self.input.fill_buf()?.is_empty() {
            return Ok(false);
        }
        self.message.clear();
        extend_to_length(&mut self.input, &mut self.message, HEADER_LENGTH)?;
        let [version, length, seconds_high, seconds_low] = std::array::from_fn(|index| {
            u16::from_be_bytes([self.message[2 * index], self.message[2 * index + 1]])
        });
        if version != 10 {
            return Err(format!("version is {version}, expected 10 (IPFIX)").into());
        }
        if usize::from(length) < HEADER_LENGTH {
            return Err(format!("length is {length}, expected at least {HEADER_LENGTH}").into());
        }
        extend_to_length(&mut self.input, &mut self.message, length.into())?;
        let export_unix_millis = (u64::from(seconds_high) << 16 | u64::from(seconds_low)) * 1000;
        let source = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
        decoder.decode_datagram(source, export_unix_millis, &self.message, records)?;
        self.offset += u64::from(length);
        Ok(true)
    }
}

impl RecordSource for IpfixSource {
    fn read_unit(
        &mut self,
        decoder: &mut Decoder,
        records: &mut Vec<FlowRecord>,
    ) -> Result<bool, String> {
        self.decode_message(decoder, records)
            .map_err(|cause| format!("message at byte {}: {cause}", self.offset))
    }
}
