//! Spreading a flood-vector record over the epochs that its duration covers.

use std::cmp::Reverse;

use sodalis_protocol::Epoch;
use sodalis_sketch::Vector;

use crate::address::AddressFamily;
use crate::counter::FamilyObservation;
use crate::row::{COUNT_SCALE, Row};
use crate::settings::{Rules, Structure};

/// The time after its export for which a record contributes.
const MAX_SPREAD_MILLIS: u64 = 60_000;

/// The part of a record that belongs to one epoch.
pub struct EpochShare<F: AddressFamily> {
    pub vector: Vector,
    pub row: Row<F>,
    /// The row's estimated packets, without its saturation at 32 bits.
    pub estimated_packets: u64,
    /// Whether later epochs get no part.
    pub is_last: bool,
}

/// Returns the part of `observation` that belongs to the epoch `elapsed_epochs` after its own. A
/// record that is longer than an epoch contributes at its mean rate.
#[inline(always)]
pub fn get_epoch_share<F: AddressFamily>(
    observation: &FamilyObservation<F>,
    elapsed_epochs: u64,
    rules: &Rules,
) -> Option<EpochShare<F>> {
    let vector = observation.get_vector()?;
    if observation.needs_baseline() && !rules.has_baselines() {
        return None;
    }
    let epoch_millis = u64::from(rules.epoch_seconds) * 1000;
    let duration_millis = u64::from(observation.duration_millis);
    let sampled_packets = u64::from(observation.sampled_packets);
    let mut count = sampled_packets * COUNT_SCALE;
    let mut estimated_packets = observation.estimate_packets();
    let mut is_last = true;
    if elapsed_epochs > 0 || duration_millis > epoch_millis {
        let spread_millis = duration_millis.min(MAX_SPREAD_MILLIS.max(epoch_millis));
        let remaining_millis = spread_millis
            .checked_sub(elapsed_epochs.saturating_mul(epoch_millis))
            .filter(|&millis| millis > 0)?;
        is_last = remaining_millis <= epoch_millis;
        let fraction = remaining_millis.min(epoch_millis) as f64 / duration_millis as f64;
        count = (count as f64 * fraction).round() as u64;
        estimated_packets = (estimated_packets as f64 * fraction).round() as u64;
    }
    let row = Row::new(observation, count, estimated_packets);
    Some(EpochShare { vector, row, estimated_packets, is_last })
}

/// A record that contributes to epochs after its own.
pub struct LongFlow<F: AddressFamily> {
    pub observation: FamilyObservation<F>,
    /// `None` while the record's own epoch is open.
    pub first_epoch: Option<Epoch>,
}

/// Adds `flow` to `flows`. At the memory limit, drops the slower half and returns its size.
pub fn add_long_flow<F: AddressFamily>(
    flows: &mut Vec<LongFlow<F>>,
    flow: LongFlow<F>,
    rules: &Rules,
) -> usize {
    flows.push(flow);
    if size_of_val(&flows[..]) <= rules.get_budget_bytes(Structure::LongFlows) {
        return 0;
    }
    let dropped_count = flows.len() / 2;
    let retained_count = flows.len() - dropped_count;
    flows.select_nth_unstable_by_key(retained_count, |LongFlow { observation, .. }| {
        let scaled_packets = u64::from(observation.sampled_packets) << 32;
        Reverse(scaled_packets / u64::from(observation.duration_millis))
    });
    flows.truncate(retained_count);
    dropped_count
}
