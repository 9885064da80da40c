//! The state of the senders in some source blocks. Partitions are processed in parallel.

use std::mem;

use foldhash::HashSet;
use sodalis_protocol::Epoch;
use sodalis_sketch::{Family, Parallelism, Prefix};

use super::contacts::Contacts;
use super::destinations::{Destinations, Surges};
use super::postponed_votes::{PortStates, PostponedRows};
use super::row::{FloodRow, split_by_prefix};
use super::senders::Senders;
use super::table::FloodTable;
use super::usual_rates::{LearningContext, UsualRates};
use super::votes::{HeldVotes, NewVotes};
use crate::address::{AddressFamily, RangeSet};
use crate::secret::Subkey;
use crate::settings::{Rules, Structure};

/// A prime, so that sources with a regular stride load the partitions evenly.
pub const PARTITION_COUNT: usize = 127;
/// The part of the memory for usual rates that those of the sources take.
const SOURCE_RATE_DIVISOR: usize = 8;

/// An IPv4 /16 or an IPv6 /24 is in one partition, because no rule relates hosts beyond those.
#[inline(always)]
pub fn get_partition_index<F: AddressFamily>(host: u64) -> usize {
    (host >> if F::FAMILY == Family::Ipv4 { 16 } else { 40 }) as usize % PARTITION_COUNT
}

/// What the senders of one epoch are judged by.
pub struct EpochContext<'a, F: AddressFamily> {
    pub epoch: Epoch,
    pub rules: &'a Rules,
    pub surges: &'a Surges,
    pub contacts: &'a Contacts,
    pub excluded_hosts: &'a RangeSet<F::Host>,
    /// The destinations whose records a collector has subsampled in the flood window.
    pub subsampled_prefix_bits: u64,
    pub parallelism: Parallelism,
}

#[derive(Default)]
pub struct Partition<F: AddressFamily> {
    pub table: FloodTable<F>,
    pub host_rates: UsualRates<F>,
    /// Of the sources that have several hosts.
    pub source_rates: UsualRates<F>,
    pub held_votes: HeldVotes,
}

impl<F: AddressFamily> Partition<F> {
    /// Learns the usual rates of the closed epoch's senders, and adds the light ones to `destinations`.
    /// Returns the number of rates that were dropped at the memory limit.
    pub fn learn_rates(
        &mut self,
        destinations: &mut Destinations,
        context: LearningContext,
    ) -> usize {
        let mut table = mem::take(&mut self.table);
        let dropped_count = self.learn_rows(table.sort_rows(), false, context, |rows| {
            destinations.add_light_rows(rows, context.rules);
        });
        self.table = table;
        dropped_count
    }

    /// Learns the usual rates of the senders of `rows`, which the full table has dropped. They would otherwise be new
    /// in the next flood. Returns the same as [`Self::learn_rates`].
    pub fn learn_dropped_rows(
        &mut self,
        mut rows: Vec<FloodRow<F>>,
        context: LearningContext,
    ) -> usize {
        rows.sort_unstable_by_key(FloodRow::get_host);
        self.learn_rows(&rows, true, context, |_| {})
    }

    /// `rows` are sorted by host, and `is_part` if their epoch may have more. `visit_source` is called with those of each source.
    fn learn_rows(
        &mut self,
        rows: &[FloodRow<F>],
        is_part: bool,
        context: LearningContext,
        mut visit_source: impl FnMut(&[FloodRow<F>]),
    ) -> usize {
        let [.., host_level] = *F::FAMILY.get_levels() else { return 0 };
        let learn_rate = |rates: &mut UsualRates<F>, prefix: Prefix, rows: &[FloodRow<F>]| {
            let rows = rows.iter().filter(|row| row.is_current());
            let samples: f32 = rows.clone().map(|row| row.samples).sum();
            if samples >= 2.0
                || rows.clone().any(FloodRow::needs_usual_rate)
                || (is_part && rates.contains_prefix(prefix.index))
            {
                let has_vote = self.held_votes.contains_prefix(prefix);
                rates.learn_rows(prefix.index, rows, has_vote, context);
            }
        };
        for rows in split_by_prefix(rows, 2 * F::LEVEL_BITS) {
            visit_source(rows);
            for rows in split_by_prefix(rows, 0) {
                let host = Prefix { level: host_level, index: rows[0].get_host() };
                learn_rate(&mut self.host_rates, host, rows);
            }
            if rows[0].get_host() != rows[rows.len() - 1].get_host() {
                let source = Prefix { level: F::SOURCE_LEVEL, index: rows[0].get_source() };
                learn_rate(&mut self.source_rates, source, rows);
            }
        }
        let max_bytes = context.rules.get_budget_bytes(Structure::UsualRates) / PARTITION_COUNT;
        let source_bytes = max_bytes / SOURCE_RATE_DIVISOR;
        let noise_key = &context.noise_key.derive_key(Subkey::SourceRates);
        self.host_rates.finish_epoch(max_bytes - source_bytes, context)
            + self.source_rates.finish_epoch(source_bytes, LearningContext { noise_key, ..context })
    }
}

/// Returns the votes for the attributed rows of `senders`, and for the `postponed` ones that `ports` make due.
pub fn vote_on_senders<F: AddressFamily>(
    senders: &Senders<F>,
    postponed: &mut PostponedRows<F>,
    ports: &PortStates,
    context: &EpochContext<F>,
) -> NewVotes {
    let mut rows = Vec::new();
    for sender in &senders.senders {
        let indices = sender.rows.clone().filter(|&index| senders.is_attributed[index]);
        rows.extend(indices.map(|index| (senders.rows[index], sender.may_be_forged)));
    }
    postponed.exchange_rows(&mut rows, ports, |host| !context.excluded_hosts.contains_host(host));
    // These hosts stand out from noise only together, so only their source gets a vote.
    let pooled_hosts = HashSet::from_iter(rows.iter().filter(|it| it.1).map(|it| it.0.get_host()));
    let mut rows = Vec::from_iter(rows.into_iter().map(|it| it.0));
    rows.sort_by_key(FloodRow::get_host);
    let mut votes = NewVotes::default();
    votes.add_rows(&rows, |prefix, rows| {
        prefix.level <= F::SOURCE_LEVEL
            || rows.iter().any(|row| row.is_current() && !pooled_hosts.contains(&row.get_host()))
    });
    votes
}
