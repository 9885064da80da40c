//! Packets that one exporter meters twice: on ingress, and again on egress.

use std::num::NonZeroU32;

use crate::bounded_map::BoundedMap;
use crate::{Direction, ExporterCounters, FlowRecord};

const MAX_INTERFACES: usize = 512;
/// An interface counts as metered for this long around an ingress record's end. It is twice the
/// longest useful active timeout.
const INGRESS_LIFETIME_MILLIS: u64 = 120_000;
/// An exporter without an egress record among this many is not examined until it sends one.
const INITIAL_RECORD_COUNT: u64 = 65_536;

/// An input interface, and whether the packets are IPv6, which routers meter separately.
type InterfaceKey = (u32, bool);

/// The end time and the sampling interval of the latest ingress record of each interface.
pub(crate) struct DuplicateFilter(BoundedMap<InterfaceKey, (u64, Option<NonZeroU32>)>);

impl DuplicateFilter {
    pub fn new() -> Self {
        Self(BoundedMap::new(MAX_INTERFACES))
    }

    /// Removes the egress records of `records[first_index..]` whose packets were metered when they
    /// entered the router.
    #[inline]
    pub fn remove_duplicates(
        &mut self,
        records: &mut Vec<FlowRecord>,
        first_index: usize,
        counters: &mut ExporterCounters,
    ) {
        let has_egress = counters.egress_records + counters.duplicate_records > 0;
        if has_egress || counters.records < INITIAL_RECORD_COUNT {
            self.learn_interfaces(&records[first_index..]);
            let removed = records.extract_if(first_index.., |record| self.is_duplicate(record));
            counters.duplicate_records += removed.count() as u64;
        }
    }

    fn learn_interfaces(&mut self, records: &[FlowRecord]) {
        for record in records {
            if let Some(key) = get_interface_key(record, Direction::Ingress) {
                *self.0.get_or_insert_with(key, Default::default) =
                    (record.end_unix_millis, record.sampling_interval);
            }
        }
    }

    /// An egress record with a smaller interval is kept, because it shows packets that the ingress
    /// sampler skipped.
    fn is_duplicate(&mut self, record: &FlowRecord) -> bool {
        let get_interval = |interval: Option<NonZeroU32>| interval.map_or(1, u32::from);
        let key = get_interface_key(record, Direction::Egress);
        key.and_then(|key| self.0.get_mut(&key)).is_some_and(|&mut (end_millis, interval)| {
            end_millis.abs_diff(record.end_unix_millis) <= INGRESS_LIFETIME_MILLIS
                && get_interval(interval) <= get_interval(record.sampling_interval)
        })
    }
}

/// Returns `None` unless `record` has `direction` and names its input interface.
fn get_interface_key(record: &FlowRecord, direction: Direction) -> Option<InterfaceKey> {
    let index = record.input_interface.filter(|&index| index != 0)?;
    (record.direction == Some(direction)).then_some((index, record.dst_addr.is_ipv6()))
}
