//! Tells export datagrams from other UDP payloads that start with the same version number.

use crate::cursor::Cursor;
use crate::datagram::ExportProtocol;
use crate::templated::Version;

/// Returns whether the lengths within a datagram of `length` bytes agree with that length.
/// `captured` may end early.
pub(super) fn has_export_framing(protocol: ExportProtocol, captured: &[u8], length: usize) -> bool {
    let get_u16 = |offset| Cursor(captured.get(offset..)?).read_u16().map(usize::from);
    let get_u32 = |offset| Cursor(captured.get(offset..)?).read_u32().map(|word| word as usize);
    let end_offset = match protocol {
        ExportProtocol::Netflow5 => get_u16(2).filter(|&count| count > 0).map(|n| 24 + 48 * n),
        ExportProtocol::Templated(Version::Netflow9) => {
            skip_structures(20, |offset| get_u16(offset + 2))
        }
        ExportProtocol::Templated(Version::Ipfix) if get_u16(2) == Some(16) => Some(16),
        ExportProtocol::Templated(Version::Ipfix) => {
            skip_structures(16, |offset| get_u16(offset + 2))
                .filter(|&end| get_u16(2).is_some_and(|stated| (end..=length).contains(&stated)))
        }
        ExportProtocol::Sflow => {
            get_u32(4).and_then(|address_type| [24, 28, 40].get(address_type)).and_then(|&start| {
                skip_structures(start, |offset| {
                    Some(get_u32(offset + 4).filter(|&n| n > 0)?.next_multiple_of(4) + 8)
                })
            })
        }
    };
    // The remainder is padding, or too short for another structure's header.
    end_offset.is_some_and(|end| {
        let remainder = captured.get(end..).unwrap_or_default();
        end <= length && (remainder.len() < 8 || remainder.iter().all(|&byte| byte == 0))
    })
}

/// Returns whether the sequence number of `datagram` is not 0.
pub(super) fn has_sequence_number(datagram: &[u8]) -> bool {
    let get_u32 = |offset| Cursor(datagram.get(offset..)?).read_u32();
    let number = ExportProtocol::identify_datagram(datagram).and_then(|protocol| match protocol {
        ExportProtocol::Netflow5 => get_u32(16),
        ExportProtocol::Templated(Version::Netflow9) => get_u32(12),
        ExportProtocol::Templated(Version::Ipfix) => get_u32(8),
        ExportProtocol::Sflow => get_u32(*[12, 16, 28].get(get_u32(4)? as usize)?),
    });
    number > Some(0)
}

/// Splits a UDP payload into datagrams. With segmentation offload, one frame holds several.
pub(super) fn split_datagrams(mut payload: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = find_next_datagram(payload).unwrap_or(payload.len());
        payload.split_off(..length).filter(|datagram| !datagram.is_empty())
    })
}

/// Returns the offset of a second datagram of the same protocol, which may follow zero padding.
fn find_next_datagram(payload: &[u8]) -> Option<usize> {
    const NETFLOW9_VERSION: usize = 9;
    let protocol = ExportProtocol::identify_datagram(payload)?;
    let get_u16 = |offset| Cursor(payload.get(offset..)?).read_u16().map(usize::from);
    let get_u32 = |offset| Cursor(payload.get(offset..)?).read_u32().map(|word| word as usize);
    let (end_offset, version_length) = match protocol {
        ExportProtocol::Netflow5 => (24 + 48 * get_u16(2)?, 2),
        ExportProtocol::Templated(Version::Ipfix) => (get_u16(2).filter(|&n| n >= 16)?, 2),
        ExportProtocol::Templated(Version::Netflow9) => {
            // The version is a reserved set identifier.
            let get_length =
                |offset| get_u16(offset + 2).filter(|_| get_u16(offset) != Some(NETFLOW9_VERSION));
            (skip_structures(20, get_length)?, 2)
        }
        ExportProtocol::Sflow => {
            let start = *[24, 28, 40].get(get_u32(4)?)?;
            let skip_sample =
                |offset: usize, _| Some(offset + 8 + get_u32(offset + 4)?.next_multiple_of(4));
            ((0..get_u32(start - 4)?).try_fold(start, skip_sample)?, 4)
        }
    };
    let zero_count = payload.get(end_offset..)?.iter().position(|&byte| byte != 0)?;
    let offset = end_offset + (zero_count + 1).checked_sub(version_length)?;
    let next = &payload[offset..];
    (next.len() >= 16 && ExportProtocol::identify_datagram(next) == Some(protocol))
        .then_some(offset)
}

/// Returns the end of the sets or samples from `start_offset` on, if there is at least one.
fn skip_structures(
    start_offset: usize,
    get_length: impl Fn(usize) -> Option<usize>,
) -> Option<usize> {
    let get_end = |&offset: &usize| Some(offset + get_length(offset).filter(|&n| n >= 4)?);
    std::iter::successors(get_end(&start_offset), get_end).last()
}
