//! The framing of pcap and pcapng files.

use std::error::Error;
use std::io::BufRead;

use super::source::{Input, extend_to_length};

/// The usual snapshot length is 256 KiB.
const MAX_BLOCK_LENGTH: usize = 16 << 20;
const MAX_INTERFACES: usize = 65_536;

const PCAP_MAGIC_MICROSECONDS: u32 = 0xa1b2_c3d4;
const PCAP_MAGIC_NANOSECONDS: u32 = 0xa1b2_3c4d;
const PCAP_FILE_HEADER_LENGTH: usize = 24;
const PCAP_PACKET_HEADER_LENGTH: usize = 16;

const PCAPNG_BYTE_ORDER_MAGIC: u32 = 0x1a2b_3c4d;
/// The type and two copies of the length.
const MIN_BLOCK_LENGTH: usize = 12;
const SECTION_HEADER_BLOCK: u32 = 0x0a0d_0d0a;
const INTERFACE_BLOCK: u32 = 1;
const SIMPLE_PACKET_BLOCK: u32 = 3;
const ENHANCED_PACKET_BLOCK: u32 = 6;
const OPTION_TIME_RESOLUTION: u64 = 9;
const OPTION_TIME_OFFSET: u64 = 14;

const SHORT_BLOCK: &str = "the block is shorter than its content";

pub(super) struct Frame<'a> {
    pub link_type: u16,
    pub unix_millis: u64,
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy)]
struct Interface {
    link_type: u16,
    ticks_per_second: u64,
    offset_seconds: i64,
}

impl Interface {
    fn convert_ticks(&self, ticks: u64) -> u64 {
        let millis = u128::from(ticks) * 1000 / u128::from(self.ticks_per_second);
        (millis as u64).saturating_add_signed(self.offset_seconds.saturating_mul(1000))
    }
}

/// The interface of a packet, and the offset and length of its frame in the block.
type Packet = (Interface, usize, usize);

pub(super) struct FrameReader {
    input: Input,
    /// The current header, packet or block.
    block: Vec<u8>,
    is_big_endian: bool,
    /// The only interface of a pcap file. `None` for pcapng.
    pcap_interface: Option<Interface>,
    /// The interfaces of the current pcapng section.
    interfaces: Vec<Interface>,
    /// The time of the last packet, which a packet without a timestamp takes.
    unix_millis: u64,
}

impl FrameReader {
    pub fn open_input(input: Input) -> Result<Self, Box<dyn Error>> {
        let mut reader = Self {
            input,
            block: Vec::new(),
            is_big_endian: false,
            pcap_interface: None,
            interfaces: Vec::new(),
            unix_millis: 0,
        };
        reader.extend_block(4)?;
        if reader.detect_byte_order(0, SECTION_HEADER_BLOCK) {
            reader.read_block()?;
            return Ok(reader);
        }
        let resolutions =
            [(PCAP_MAGIC_MICROSECONDS, 1_000_000), (PCAP_MAGIC_NANOSECONDS, 1_000_000_000)];
        let (_, ticks_per_second) = resolutions
            .into_iter()
            .find(|(magic, _)| reader.detect_byte_order(0, *magic))
            .ok_or("the file does not start with a pcap or pcapng header")?;
        reader.extend_block(PCAP_FILE_HEADER_LENGTH)?;
        // The upper bits describe the frame check sequence.
        let link_type = reader.get_integer(20, 4)? as u16;
        reader.pcap_interface = Some(Interface { link_type, ticks_per_second, offset_seconds: 0 });
        Ok(reader)
    }

    /// Returns `None` at the end of the file.
    pub fn read_frame(&mut self) -> Result<Option<Frame<'_>>, Box<dyn Error>> {
        while !self.input.fill_buf()?.is_empty() {
            self.block.clear();
            let packet = match self.pcap_interface {
                Some(interface) => Some(self.read_pcap_packet(interface)?),
                None => self.read_block()?,
            };
            if let Some((Interface { link_type, .. }, start, length)) = packet {
                let bytes = self.block.get(start..start + length).ok_or(SHORT_BLOCK)?;
                return Ok(Some(Frame { link_type, unix_millis: self.unix_millis, bytes }));
            }
        }
        Ok(None)
    }

    fn read_pcap_packet(&mut self, interface: Interface) -> Result<Packet, Box<dyn Error>> {
        self.extend_block(PCAP_PACKET_HEADER_LENGTH)?;
        let (seconds, ticks) = (self.get_integer(0, 4)?, self.get_integer(4, 4)?);
        self.unix_millis = seconds * 1000 + interface.convert_ticks(ticks);
        let length = self.get_integer(8, 4)? as usize;
        self.extend_block(PCAP_PACKET_HEADER_LENGTH + length)?;
        Ok((interface, PCAP_PACKET_HEADER_LENGTH, length))
    }

    /// Reads the rest of a pcapng block. Returns `None` unless it is a packet.
    fn read_block(&mut self) -> Result<Option<Packet>, Box<dyn Error>> {
        self.extend_block(MIN_BLOCK_LENGTH)?;
        // The type of a section header reads the same in both byte orders.
        let block_type = self.get_integer(0, 4)? as u32;
        if block_type == SECTION_HEADER_BLOCK {
            if !self.detect_byte_order(8, PCAPNG_BYTE_ORDER_MAGIC) {
                return Err("the section header has no byte-order magic".into());
            }
            self.interfaces.clear();
        }
        let length = self.get_integer(4, 4)? as usize;
        self.extend_block(length.max(MIN_BLOCK_LENGTH))?;
        if length < MIN_BLOCK_LENGTH || self.get_integer(length - 4, 4)? != length as u64 {
            return Err(format!("the block length {length} is invalid").into());
        }
        self.block.truncate(length - 4);
        Ok(match block_type {
            INTERFACE_BLOCK if self.interfaces.len() == MAX_INTERFACES => {
                return Err(format!("the section has over {MAX_INTERFACES} interfaces").into());
            }
            INTERFACE_BLOCK => {
                self.interfaces.push(self.parse_interface()?);
                None
            }
            SIMPLE_PACKET_BLOCK => {
                let original_length = self.get_integer(8, 4)? as usize;
                Some((self.get_interface(0)?, 12, original_length.min(self.block.len() - 12)))
            }
            ENHANCED_PACKET_BLOCK => {
                let interface = self.get_interface(self.get_integer(8, 4)?)?;
                let ticks = self.get_integer(12, 4)? << 32 | self.get_integer(16, 4)?;
                self.unix_millis = interface.convert_ticks(ticks);
                Some((interface, 28, self.get_integer(20, 4)? as usize))
            }
            _ => None,
        })
    }

    fn parse_interface(&self) -> Result<Interface, &'static str> {
        let link_type = self.get_integer(8, 2)? as u16;
        let mut interface = Interface { link_type, ticks_per_second: 1_000_000, offset_seconds: 0 };
        let mut offset = 16;
        while let Ok(code @ 1..) = self.get_integer(offset, 2) {
            if code == OPTION_TIME_RESOLUTION {
                let resolution = self.get_integer(offset + 4, 1)? as u32;
                let base: u64 = if resolution & 0x80 == 0 { 10 } else { 2 };
                interface.ticks_per_second =
                    base.checked_pow(resolution & 0x7f).ok_or("if_tsresol is out of range")?;
            } else if code == OPTION_TIME_OFFSET {
                interface.offset_seconds = self.get_integer(offset + 4, 8)? as i64;
            }
            offset += 4 + self.get_integer(offset + 2, 2)?.next_multiple_of(4) as usize;
        }
        Ok(interface)
    }

    fn get_interface(&self, index: u64) -> Result<Interface, String> {
        let interface = self.interfaces.get(index as usize).copied();
        interface.ok_or_else(|| format!("interface {index} has no description block"))
    }

    fn extend_block(&mut self, length: usize) -> Result<(), Box<dyn Error>> {
        if length > MAX_BLOCK_LENGTH {
            return Err(format!("the length {length} exceeds {MAX_BLOCK_LENGTH}").into());
        }
        extend_to_length(&mut self.input, &mut self.block, length)
    }

    /// Adopts the byte order in which the word at `offset` equals `magic`, if there is one.
    fn detect_byte_order(&mut self, offset: usize, magic: u32) -> bool {
        let word = &self.block[offset..offset + 4];
        self.is_big_endian = word == magic.to_be_bytes();
        self.is_big_endian || word == magic.to_le_bytes()
    }

    fn get_integer(&self, offset: usize, length: usize) -> Result<u64, &'static str> {
        let bytes = self.block.get(offset..offset + length).ok_or(SHORT_BLOCK)?.iter();
        let append = |value, byte: &u8| value << 8 | u64::from(*byte);
        Ok(if self.is_big_endian { bytes.fold(0, append) } else { bytes.rev().fold(0, append) })
    }
}
