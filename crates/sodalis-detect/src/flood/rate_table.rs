//! The table of usual rates, and what remains of those that do not fit into it.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sodalis_protocol::Epoch;

use super::usual_rates::{LearningContext, UsualRate};
use crate::address::AddressFamily;
use crate::secret::SecretLimit;
use crate::settings::Rules;

/// The indices under which [`RateTable::bounds`] are saved. No unicast prefix has them.
const BOUND_INDICES: [u64; 2] = [u64::MAX - 1, u64::MAX];

#[derive(Clone, Copy)]
#[repr(C, packed)]
struct Entry<F: AddressFamily> {
    index: F::Host,
    rate: UsualRate,
}

impl<F: AddressFamily> Entry<F> {
    fn get_index(&self) -> u64 {
        { self.index }.into()
    }
}

/// The rates of prefixes of one length. A copy shares their memory.
#[derive(Clone, Default)]
pub struct RateTable<F: AddressFamily> {
    /// In ascending order of index.
    entries: Arc<Vec<Entry<F>>>,
    /// The changes for [`Self::apply_updates`], in ascending order of index. `None` removes an entry.
    updates: Vec<(u64, Option<UsualRate>)>,
    /// For each value of [`UsualRate::has_answered`], the highest dropped rate, as of the latest drop.
    bounds: [UsualRate; 2],
}

impl<F: AddressFamily> RateTable<F> {
    pub const ENTRY_BYTES: usize = size_of::<Entry<F>>();

    pub fn get_rate(&self, index: u64) -> Option<UsualRate> {
        let position = self.entries.binary_search_by_key(&index, Entry::get_index).ok()?;
        Some(self.entries[position].rate)
    }

    /// Returns the highest rate that a sender without an entry may have had.
    pub fn get_bound(&self, has_answered: bool) -> UsualRate {
        self.bounds[usize::from(has_answered)]
    }

    /// `index` must exceed that of each earlier call since [`Self::apply_updates`].
    pub fn queue_update(&mut self, index: u64, rate: Option<UsualRate>) {
        self.updates.push((index, rate));
    }

    /// Applies the queued updates, and keeps at most `max_count` entries. Returns the number of dropped rates.
    ///
    /// A prober can fill the table, and see when a bound appears and which of its own rates that is. So the count that
    /// starts a drop, that which selects a kind of sender, and that which remains are independent secrets.
    pub fn apply_updates(&mut self, max_count: usize, context: LearningContext) -> usize {
        let LearningContext { epoch, noise_key, rules, .. } = context;
        if self.updates.is_empty() && self.entries.len() <= max_count {
            return 0;
        }
        let mut entries = Vec::with_capacity(self.entries.len() + self.updates.len());
        let mut old_entries = self.entries.iter().peekable();
        for (index, rate) in std::mem::take(&mut self.updates) {
            entries.extend(std::iter::from_fn(|| old_entries.next_if(|it| it.get_index() < index)));
            old_entries.next_if(|it| it.get_index() == index);
            entries
                .extend(rate.and_then(|rate| Some(Entry { index: index.try_into().ok()?, rate })));
        }
        entries.extend(old_entries);
        let draw_limit = |limit, min_sixths: usize, max_sixths: usize| {
            let range = max_count * min_sixths / 6..max_count * max_sixths / 6;
            noise_key.draw_varying_limit(limit, epoch.0 as u32, range)
        };
        let limit = draw_limit(SecretLimit::Rates, 4, 6);
        // The sources of a spoofed flood have no rate, so they displace none.
        if entries.len() > limit {
            entries.retain(|it| it.rate.packets > 0.0);
        }
        let old_count = entries.len();
        // Clients cannot raise the bound for servers, which would hide light reflectors.
        for has_answered in [false, true].into_iter().filter(|_| old_count > limit) {
            let count = entries.iter().filter(|it| it.rate.has_answered == has_answered).count();
            let retained_count = draw_limit(SecretLimit::RetainedRates, 1, 3);
            if count > draw_limit(SecretLimit::RatesOfOneKind, 2, 3).max(retained_count) {
                self.drop_lightest(
                    &mut entries,
                    (has_answered, count - retained_count),
                    epoch,
                    rules,
                );
            }
        }
        entries.shrink_to_fit();
        self.entries = Arc::new(entries);
        old_count - self.entries.len()
    }

    /// Drops the `dropped_count` lightest of the `entries` with `has_answered`.
    fn drop_lightest(
        &mut self,
        entries: &mut Vec<Entry<F>>,
        (has_answered, dropped_count): (bool, usize),
        epoch: Epoch,
        rules: &Rules,
    ) {
        // The bits of positive floats have the order of their values.
        let get_rank = |it: &Entry<F>| {
            (it.rate.has_answered == has_answered)
                .then(|| (it.rate.get_packets(epoch, rules).to_bits(), it.get_index()))
        };
        let mut ranks = Vec::from_iter(entries.iter().filter_map(get_rank));
        let cutoff = *ranks.select_nth_unstable(dropped_count - 1).1;
        entries.retain(|it| get_rank(it).is_none_or(|rank| rank > cutoff));
        let bound = &mut self.bounds[usize::from(has_answered)];
        bound.packets = bound.get_packets(epoch, rules).max(f32::from_bits(cutoff.0));
        bound.last_epoch = epoch.0 as u32;
    }
}

/// An index, and the fields of its [`UsualRate`]. The lowest bit of a positive `packets` is `has_answered`.
type SavedRate = (u64, (f32, u32, u32, bool, bool));

fn encode_rate(index: u64, rate: UsualRate) -> SavedRate {
    let UsualRate { packets, first_epoch, last_epoch, is_provisional, has_carried_data, .. } = rate;
    let bits = packets.to_bits() & !1 | u32::from(rate.has_answered && packets > 0.0);
    (index, (f32::from_bits(bits), first_epoch, last_epoch, is_provisional, has_carried_data))
}

impl<F: AddressFamily> Serialize for RateTable<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bounds = BOUND_INDICES.into_iter().zip(self.bounds).filter(|it| it.1.packets > 0.0);
        let rates = self.entries.iter().map(|it| (it.get_index(), it.rate));
        let rates = rates.chain(Vec::from_iter(bounds));
        serializer.collect_seq(rates.map(|(index, rate)| encode_rate(index, rate)))
    }
}

impl<'de, F: AddressFamily> Deserialize<'de> for RateTable<F> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let saved = Vec::<SavedRate>::deserialize(deserializer)?;
        let (mut table, mut entries) = (Self::default(), Vec::with_capacity(saved.len()));
        for (index, (packets, first_epoch, last_epoch, is_provisional, has_carried_data)) in saved {
            let rate = UsualRate {
                packets: f32::from_bits(packets.to_bits() & !1),
                first_epoch,
                last_epoch,
                is_provisional,
                has_carried_data,
                has_answered: packets.to_bits() & 1 == 1,
                epoch_samples: 0,
            };
            match BOUND_INDICES.iter().position(|&it| it == index) {
                Some(position) => table.bounds[position] = rate,
                None => entries.extend(index.try_into().ok().map(|index| Entry { index, rate })),
            }
        }
        entries.sort_unstable_by_key(Entry::get_index);
        Ok(Self { entries: Arc::new(entries), ..table })
    }
}
