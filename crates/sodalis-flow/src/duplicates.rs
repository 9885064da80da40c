//! Packets that one exporter meters twice: on ingress, and again on egress.

use std::hint::select_unpredictable;

use crate::bounded_map::BoundedMap;
use crate::{Direction, ExporterCounters, FlowRecord};

const MAX_INTERFACES: usize = 512;
/// An interface counts as metered for this long around an ingress record's end. It is twice the
/// longest useful active timeout.
const INGRESS_LIFETIME_MILLIS: u64 = 120_000;
/// After this many records, an exporter is examined only if it has used both directions.
const INITIAL_RECORD_COUNT: u64 = 65_536;

/// The latest ingress record of an interface.
#[derive(Clone, Copy)]
struct Ingress {
    end_unix_millis: u64,
    sampling_interval: u64,
}

/// Its interval is above that of any record.
const NO_INGRESS: Ingress = Ingress { end_unix_millis: 0, sampling_interval: u64::MAX };

/// Keyed by the input interface and the address family, which routers meter separately.
pub(crate) struct DuplicateFilter(BoundedMap<u64, Ingress>);

impl DuplicateFilter {
    pub fn new() -> Self {
        Self(BoundedMap::new(MAX_INTERFACES))
    }

    /// Removes the egress records of `records[first_index..]` whose packets were metered when they
    /// entered the router.
    pub fn remove_duplicates(
        &mut self,
        records: &mut Vec<FlowRecord>,
        first_index: usize,
        counters: &mut ExporterCounters,
    ) {
        let has_egress = counters.egress_records + counters.duplicate_records > 0;
        let has_both_directions = has_egress && counters.ingress_records > 0;
        if !has_both_directions && counters.records >= INITIAL_RECORD_COUNT {
            return;
        }
        // Directions alternate unpredictably, so no branch depends on one.
        let mut end_index = first_index;
        for index in first_index..records.len() {
            let is_duplicate = self.observe_record(&records[index]);
            records[end_index] = records[index];
            end_index += usize::from(!is_duplicate);
        }
        counters.duplicate_records += (records.len() - end_index) as u64;
        records.truncate(end_index);
    }

    /// Stores an ingress record, and returns whether an egress record is a duplicate. One with a
    /// smaller interval is not, because it shows packets that the ingress sampler skipped.
    fn observe_record(&mut self, record: &FlowRecord) -> bool {
        let (Some(direction), Some(index @ 1..)) = (record.direction, record.input_interface)
        else {
            return false;
        };
        let key = u64::from(index) << 1 | u64::from(record.dst_addr.is_ipv6());
        let ingress = self.0.get_or_insert_with(key, || NO_INGRESS);
        let sampling_interval = record.sampling_interval.map_or(1, u32::from).into();
        let current = Ingress { end_unix_millis: record.end_unix_millis, sampling_interval };
        *ingress = select_unpredictable(direction == Direction::Ingress, current, *ingress);
        (direction == Direction::Egress)
            & (ingress.end_unix_millis.abs_diff(record.end_unix_millis) <= INGRESS_LIFETIME_MILLIS)
            & (ingress.sampling_interval <= sampling_interval)
    }
}
