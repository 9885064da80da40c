//! Bounds on what was counted of the flows that the flow table does not hold: those that it has
//! evicted, and those that an earlier decoder has seen.

/// The longest usual active timeout, within which an exporter reports each of its flows.
pub(super) const MAX_IDLE_SECONDS: u32 = 30 * 60;

/// 12 MiB, allocated at the first eviction.
const SLOT_COUNT: usize = 1 << 20;
/// Export times are whole seconds.
const TOLERANCE_MILLIS: u64 = 2000;
/// Within this time after its start, a flow's first record is exported at a documented timeout.
const MAX_FIRST_RECORD_DELAY_MILLIS: u64 = 65_000;
/// A flow that has expired sooner has had no record at an active timeout.
const MIN_ACTIVE_TIMEOUT_MILLIS: u64 = 5000;

/// The times of a record, converted to the clock of arrivals.
#[derive(Clone, Copy)]
pub(super) struct RecordTimes {
    pub start_unix_millis: Option<u64>,
    pub end_unix_millis: u64,
    pub arrival_unix_millis: u64,
}

/// The maxima of the evicted flows whose hashes share a slot.
#[derive(Clone, Copy, Default)]
struct Slot {
    arrival_unix_seconds: u32,
    packets: u32,
    /// The upper half of the hash of the flow that was evicted last.
    fingerprint: u32,
}

#[derive(Clone, Default)]
pub(super) struct FlowHistory {
    slots: Vec<Slot>,
    /// The arrival of the decoder's first message.
    pub start_unix_millis: Option<u64>,
    /// Whether an earlier process has counted the records before `start_unix_millis`.
    pub is_restarted: bool,
}

impl FlowHistory {
    pub fn add_evicted_flow(&mut self, hash: u64, arrival_unix_seconds: u32, packets: u64) {
        self.slots.resize(SLOT_COUNT, Slot::default());
        let slot = &mut self.slots[hash as usize % SLOT_COUNT];
        if arrival_unix_seconds.saturating_sub(slot.arrival_unix_seconds) > MAX_IDLE_SECONDS {
            slot.packets = 0;
        }
        slot.arrival_unix_seconds = slot.arrival_unix_seconds.max(arrival_unix_seconds);
        slot.packets = slot.packets.max(packets.try_into().unwrap_or(u32::MAX));
        slot.fingerprint = (hash >> 32) as u32;
    }

    /// Returns whether the flow `hash` is the last one that was evicted to its slot.
    pub fn has_fingerprint(&self, hash: u64) -> bool {
        let slot = self.slots.get(hash as usize % SLOT_COUNT);
        slot.is_some_and(|slot| slot.fingerprint == (hash >> 32) as u32)
    }

    /// Returns the most packets that were counted of the flow `hash`, if it may have been evicted.
    pub fn find_evicted_packets(&self, hash: u64, times: RecordTimes) -> Option<u64> {
        let slot = self.slots.get(hash as usize % SLOT_COUNT)?;
        let idle_millis = u64::from(MAX_IDLE_SECONDS) * 1000;
        let start_millis = times.start_unix_millis;
        let start_millis =
            start_millis.unwrap_or(times.arrival_unix_millis.saturating_sub(idle_millis));
        let packets = if slot.packets == u32::MAX { u64::MAX } else { slot.packets.into() };
        (start_millis < u64::from(slot.arrival_unix_seconds) * 1000 + TOLERANCE_MILLIS)
            .then_some(packets)
    }

    /// Returns whether an earlier decoder may have had a record of the flow.
    pub fn may_precede_start(&self, times: RecordTimes, is_expired: bool) -> bool {
        let Some((flow_millis, decoder_millis)) =
            times.start_unix_millis.zip(self.start_unix_millis)
        else {
            return false;
        };
        let duration_millis = times.end_unix_millis - flow_millis;
        if self.is_restarted {
            flow_millis.saturating_add(TOLERANCE_MILLIS) < decoder_millis
                && !(is_expired && duration_millis < MIN_ACTIVE_TIMEOUT_MILLIS)
        } else {
            !is_expired
                && duration_millis > MAX_FIRST_RECORD_DELAY_MILLIS
                && flow_millis.saturating_add(MAX_FIRST_RECORD_DELAY_MILLIS) < decoder_millis
        }
    }

    /// Returns whether the flow has had no packet since an earlier process ended.
    pub fn has_ended_before_restart(&self, times: RecordTimes) -> bool {
        self.is_restarted
            && Some(times.end_unix_millis.saturating_add(TOLERANCE_MILLIS)) < self.start_unix_millis
    }
}
