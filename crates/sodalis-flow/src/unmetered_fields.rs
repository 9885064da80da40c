//! Finds the exporters that write 0 for a protocol or ports that they do not meter, as softflowd does with
//! `-T ip` and `-T proto`. All their traffic would look like fragments, or like an unassigned IP protocol.

use crate::{FlowRecord, protocol};

/// What the records of one exporter have shown so far.
#[derive(Default)]
pub(crate) struct UnmeteredFields {
    has_protocol: bool,
    has_port: bool,
    /// Whether a TCP record had neither ports nor flags. UDP records without ports may all be fragments.
    has_portless_tcp: bool,
}

impl UnmeteredFields {
    /// Removes the fields that the exporter does not meter from the `records` of one datagram.
    #[inline]
    pub fn remove_fields(&mut self, records: &mut [FlowRecord]) {
        if self.has_protocol && self.has_port {
            return;
        }
        for record in &*records {
            self.has_protocol |= record.protocol > Some(0);
            self.has_port |= record.src_port.max(record.dst_port) > Some(0);
            self.has_portless_tcp |= record.protocol == Some(protocol::TCP)
                && record.get_ports() == Some((0, 0))
                && record.get_tcp_flags().is_none();
        }
        let lacks_ports = self.has_portless_tcp && !self.has_port;
        for record in records {
            record.protocol.take_if(|_| !self.has_protocol);
            if lacks_ports && !record.is_icmp() {
                (record.src_port, record.dst_port) = (None, None);
            }
        }
    }
}
