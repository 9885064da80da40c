//! Tells export datagrams from other UDP payloads that start with the same version number.

use crate::cursor::Cursor;
use crate::decoder::ExportProtocol;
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

/// Returns the end of the sets or samples from `start_offset` on, if there is at least one.
fn skip_structures(
    start_offset: usize,
    get_length: impl Fn(usize) -> Option<usize>,
) -> Option<usize> {
    let get_end = |&offset: &usize| Some(offset + get_length(offset).filter(|&n| n >= 4)?);
    std::iter::successors(get_end(&start_offset), get_end).last()
}
