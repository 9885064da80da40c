//! The traffic of senders that are too light to be judged.
//!
//! Whether a surge is a flood, or spoofed, depends on what remains of it without the senders that explain
//! it. Light senders always remain, so their ordinary traffic needs a baseline of its own. Otherwise a
//! prober would measure it against the threshold. Each sender is classified by its rows of one epoch to one
//! prefix, because only those are the same with and without a surge.

use std::borrow::Cow;

use super::classify::Purpose;
use super::row::{FloodRow, sum_samples};
use crate::address::AddressFamily;
use crate::settings::Rules;

/// The fewest records with which a host or source can stand out from spoofing.
pub const MIN_REAL_RECORD_COUNT: f32 = 2.0;

/// Returns the samples from which the host of `rows` is judged by itself. A few control packets are no
/// flood, but they may add up within their source.
pub fn get_min_sender_samples<F: AddressFamily>(rows: &[FloodRow<F>], rules: &Rules) -> f32 {
    match rows.iter().all(|row| row.purpose == Purpose::Control) {
        true => rules.get_direct_min_samples(),
        false => rules.get_reflector_min_samples(),
    }
}

#[derive(Clone, Copy)]
pub enum LightSenders {
    /// Those below [`get_min_sender_samples`], which cannot be found legitimate.
    Hosts = 1,
    /// Those below [`MIN_REAL_RECORD_COUNT`], which cannot be found real.
    Sources = 2,
}

impl LightSenders {
    pub const ALL: [Self; 2] = [Self::Hosts, Self::Sources];

    /// Calls `visit` with each of the `rows` of one source, and whether its sender is light.
    #[inline]
    pub fn visit_rows<F: AddressFamily>(
        self,
        rows: &[FloodRow<F>],
        rules: &Rules,
        mut visit: impl FnMut(&FloodRow<F>, bool),
    ) {
        let get_group = |row: &FloodRow<F>| {
            let host = matches!(self, Self::Hosts).then(|| row.get_host());
            (host, row.age, row.get_destination_prefix())
        };
        let mut rows = Cow::Borrowed(rows);
        if !rows.is_sorted_by_key(get_group) {
            rows.to_mut().sort_unstable_by_key(get_group);
        }
        for rows in rows.chunk_by(|a, b| get_group(a) == get_group(b)) {
            let min_samples = match self {
                Self::Hosts => get_min_sender_samples(rows, rules),
                Self::Sources => MIN_REAL_RECORD_COUNT,
            };
            let is_light = sum_samples(rows) < min_samples;
            rows.iter().for_each(|row| visit(row, is_light));
        }
    }
}
