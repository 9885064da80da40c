//! Turning the rows of floods into votes, and holding each vote for the flood window.

use foldhash::{HashMap, HashSet};
use sodalis_protocol::{DetectionSettings, Epoch};
use sodalis_sketch::{Attributes, FlagSet, Kind, Level, Measure, Prefix, Vector};

use super::buckets::Span;
use super::row::{FloodRow, FlowKind, split_by_prefix, sum_samples};
use crate::address::AddressFamily;
use crate::report::evidence::SourceEvidence;
use crate::report::output::{Output, PrefixVote};
use crate::scan::row::{COUNT_SCALE, SaturatingSet};
use crate::settings::{MemberPolicy, Rules};

/// Records that cover this time may be a whole pulse.
const MIN_LONG_SECONDS: f32 = 15.0;
/// A new vote for such records outlasts the flood window by this part of it. It then meets a vote that is
/// cast a whole window later.
pub const EXTENSION_DIVISOR: u32 = 6;

/// Returns the earlier epochs on whose records a flood vote can depend. It is cast for the samples of one flood
/// window, held for another, and then repeated for the vote lifetime.
pub fn count_flood_input_epochs(detection: &DetectionSettings, epoch_seconds: u32) -> u32 {
    let rules = Rules::new(detection, &MemberPolicy::default(), epoch_seconds);
    let window_epochs = rules.flood_window_epochs;
    (2 * window_epochs + window_epochs / EXTENSION_DIVISOR).saturating_sub(2)
        + rules.vote_lifetime_epochs
}

/// The votes that one partition has found in one epoch.
#[derive(Default)]
pub struct NewVotes {
    /// Each with the epochs that its newest records cover.
    votes: Vec<(PrefixVote, f32)>,
    pub output: Output,
    /// The UDP source ports of the reported reflectors.
    pub reflection_ports: HashSet<u16>,
}

impl NewVotes {
    pub fn count_votes(&self) -> usize {
        self.votes.len()
    }

    /// Votes for the prefixes of the flood's `rows`, which are sorted by host, at every level. A prefix
    /// needs a row of the open epoch, and `is_reported` must hold for it and its rows, or for a prefix below it.
    pub fn add_rows<F: AddressFamily>(
        &mut self,
        rows: &[FloodRow<F>],
        mut is_reported: impl FnMut(Prefix, &[FloodRow<F>]) -> bool,
    ) {
        let mut first_index = self.votes.len();
        for (shift, level) in list_levels::<F>() {
            // The votes of the level below, in the same order.
            let mut children = first_index..self.votes.len();
            first_index = children.end;
            for rows in split_by_prefix(rows, shift) {
                let prefix = Prefix { level, index: rows[0].get_host() >> shift };
                let is_child =
                    |(vote, _): &&(PrefixVote, f32)| vote.prefix.get_ancestor(level) == prefix;
                let child_count = self.votes[children.clone()].iter().take_while(is_child).count();
                children.start += child_count;
                if child_count > 0
                    || (rows.iter().any(FloodRow::is_current) && is_reported(prefix, rows))
                {
                    let current_rows = rows.iter().filter(|row| row.is_current());
                    let span = current_rows.clone().map(FloodRow::get_span).reduce(Span::extend_to);
                    let epoch_count = span.map_or(1.0, Span::count_epochs);
                    let vectors = current_rows.map(FloodRow::get_reported_vector).collect();
                    let mut attributes =
                        Attributes::default().with_kind(Kind::Flood).with_vectors(vectors);
                    if level.is_source() {
                        attributes |= self.measure_source(prefix, rows, vectors);
                    }
                    let weight = (sum_samples(rows) * COUNT_SCALE as f32) as u64;
                    self.votes.push((PrefixVote::new(prefix, weight, attributes), epoch_count));
                }
            }
        }
    }

    /// Returns the measures of the open epoch's `rows` of `source`, and records its evidence.
    fn measure_source<F: AddressFamily>(
        &mut self,
        source: Prefix,
        rows: &[FloodRow<F>],
        vectors: FlagSet<Vector>,
    ) -> Attributes {
        let mut attributes = Attributes::default();
        for vector in vectors.iter_flags() {
            let current_rows =
                rows.iter().filter(|row| row.is_current() && row.get_reported_vector() == vector);
            let (mut destinations, mut prefixes) =
                (SaturatingSet::default(), SaturatingSet::default());
            let mut ports = SaturatingSet::default();
            for row in current_rows.clone() {
                destinations.insert_value(row.destination);
                prefixes.insert_value(row.get_destination_prefix());
                if row.flow_kind != FlowKind::Portless {
                    ports.insert_value(row.port);
                }
                if row.flow_kind == FlowKind::Udp && row.vector.is_reflection() {
                    self.reflection_ports.insert(row.source_port);
                }
            }
            let window_rows = rows.iter().filter(|row| row.get_reported_vector() == vector);
            attributes |= self.output.add_source_evidence(SourceEvidence {
                prefix: source.to_network(),
                kind: Kind::Flood,
                vector: Some(vector),
                services: FlagSet::default(),
                count: window_rows.map(|row| row.samples).sum::<f32>() as u64,
                estimated_packets: estimate_epoch_packets(current_rows),
                destination_count: destinations.count_values(),
                port_count: ports.count_values(),
            });
            attributes =
                attributes.with_measure(Measure::FloodedDestinations, prefixes.count_values());
        }
        attributes
    }
}

/// Returns the levels from the hosts upwards, each with the bits of a host that follow its prefixes.
fn list_levels<F: AddressFamily>() -> impl Iterator<Item = (u32, Level)> {
    (0..).step_by(F::LEVEL_BITS as usize).zip(F::FAMILY.get_levels().iter().rev().copied())
}

/// Returns the packets of `rows`, divided by the whole epochs from the first to the last.
fn estimate_epoch_packets<'a, F: AddressFamily>(
    rows: impl Iterator<Item = &'a FloodRow<F>> + Clone,
) -> u64 {
    let span = rows.clone().map(FloodRow::get_span).reduce(|span, other| span.extend_to(other));
    let packets: f64 = rows.map(|row| f64::from(row.estimated_packets)).sum();
    (packets / span.map_or(1.0, |span| span.count_epochs().floor().into())) as u64
}

#[derive(Clone, Copy)]
struct HeldVote {
    vote: PrefixVote,
    /// The low bits of the epoch in which it was last cast.
    epoch: u32,
    /// The epochs by which it outlasts the flood window.
    added_epoch_count: u32,
}

/// If the last of the `votes` for one prefix is of `epoch`, this clears the attributes of the earlier ones
/// whose vectors all have a later vote.
fn renew_votes(votes: &mut [HeldVote], epoch: u32) {
    let Some((latest, earlier_votes @ [_, ..])) = votes.split_last_mut() else { return };
    if latest.epoch != epoch {
        return;
    }
    // A report has the vectors of sources and hosts only.
    let level = latest.vote.prefix.level;
    let has_vectors = level.is_source() || level.get_child().is_none();
    let get_vectors =
        |held: &HeldVote| held.vote.attributes.get_vectors().to_bits() * u64::from(has_vectors);
    let (mut later_vectors, mut new_vectors) = (get_vectors(latest), get_vectors(latest));
    let mut added_epoch_count = 0;
    for earlier in earlier_votes.iter_mut().rev() {
        let (vectors, age) = (get_vectors(earlier), epoch.wrapping_sub(earlier.epoch));
        added_epoch_count = earlier.added_epoch_count.saturating_sub(age).max(added_epoch_count);
        if vectors & !later_vectors == 0 {
            earlier.vote.attributes = Attributes::default();
        }
        (later_vectors, new_vectors) = (later_vectors | vectors, new_vectors & !vectors);
    }
    let own_epoch_count = if new_vectors == 0 { 0 } else { latest.added_epoch_count };
    latest.added_epoch_count = added_epoch_count.max(own_epoch_count);
}

/// The latest vote for each prefix and vector, in ascending order of prefix and then of epoch. Members export
/// at different times, so their votes coincide only if each repeats them.
///
/// A member that exports often renews its vote throughout a pulse. One that gets the whole pulse in one
/// export votes once, so a new vote for long records lasts a little longer.
#[derive(Default)]
pub struct HeldVotes(Vec<HeldVote>);

impl HeldVotes {
    pub const VOTE_BYTES: usize = size_of::<HeldVote>();

    /// Adds the `new_votes` of `epoch`, and removes the expired ones.
    pub fn update_votes(&mut self, new_votes: &mut NewVotes, epoch: Epoch, rules: &Rules) {
        let (epoch, window_epochs) = (epoch.0 as u32, rules.flood_window_epochs);
        let get_age = |held: &HeldVote| epoch.wrapping_sub(held.epoch);
        self.0.retain(|it| {
            get_age(it)
                < window_epochs + it.added_epoch_count.min(window_epochs / EXTENSION_DIVISOR)
        });
        let had_votes = !self.0.is_empty();
        self.0.extend(new_votes.votes.drain(..).map(|(vote, epoch_count)| {
            let is_long = epoch_count > 1.0
                && (epoch_count * rules.epoch_seconds as f32).round() >= MIN_LONG_SECONDS;
            let added_epoch_count = if is_long { window_epochs / EXTENSION_DIVISOR } else { 0 };
            HeldVote { vote, epoch, added_epoch_count }
        }));
        self.0.sort_by_key(|held| held.vote.prefix);
        self.0.dedup_by(|later, earlier| {
            let is_repeated =
                later.vote.prefix == earlier.vote.prefix && later.epoch == earlier.epoch;
            if is_repeated {
                earlier.vote.attributes |= later.vote.attributes;
                earlier.vote.weight = earlier.vote.weight.max(later.vote.weight);
            }
            is_repeated
        });
        let groups = self.0.chunk_by_mut(|a, b| a.vote.prefix == b.vote.prefix);
        groups.for_each(|votes| renew_votes(votes, epoch));
        self.0.retain(|held| held.vote.attributes != Attributes::default());
        // A host's vote has no effect without those for its prefixes, which may be older.
        for index in (0..if had_votes { self.0.len() } else { 0 }).rev() {
            let child = self.0[index];
            if child.epoch == epoch
                && child.added_epoch_count > 0
                && let Some(level) = child.vote.prefix.level.get_parent()
                && let Some(index) = self.find_vote(child.vote.prefix.get_ancestor(level))
            {
                let added_epoch_count = &mut self.0[index].added_epoch_count;
                *added_epoch_count = child.added_epoch_count.max(*added_epoch_count);
            }
        }
    }

    /// Returns the index of the latest vote for `prefix`.
    fn find_vote(&self, prefix: Prefix) -> Option<usize> {
        let index = self.0.partition_point(|held| held.vote.prefix <= prefix).checked_sub(1)?;
        (self.0[index].vote.prefix == prefix).then_some(index)
    }

    pub fn list_votes(&self) -> impl ExactSizeIterator<Item = &PrefixVote> {
        self.0.iter().map(|held| &held.vote)
    }

    pub fn contains_prefix(&self, prefix: Prefix) -> bool {
        self.find_vote(prefix).is_some()
    }

    /// Removes the votes for the hosts that are not `is_retained`, and for the prefixes that only
    /// those hosts explain.
    pub fn retain_hosts<F: AddressFamily>(&mut self, is_retained: impl Fn(u64) -> bool) {
        // Whether each prefix with a vote below it keeps one.
        let mut has_child = HashMap::<Prefix, bool>::default();
        for (shift, level) in list_levels::<F>() {
            self.0.retain(|&HeldVote { vote: PrefixVote { prefix, .. }, .. }| {
                if prefix.level != level {
                    return true;
                }
                let bounds = [prefix.index << shift, ((prefix.index + 1) << shift) - 1];
                let is_kept =
                    has_child.get(&prefix).copied().unwrap_or(bounds.into_iter().any(&is_retained));
                if let Some(parent) = level.get_parent() {
                    *has_child.entry(prefix.get_ancestor(parent)).or_default() |= is_kept;
                }
                is_kept
            });
        }
    }

    /// Removes the oldest votes until at most `max_count` remain. Returns the number of removed votes.
    pub fn enforce_limit(&mut self, max_count: usize) -> usize {
        let old_count = self.0.len();
        while self.0.len() > max_count {
            let oldest_epoch = self.0.iter().map(|held| held.epoch).min();
            self.0.retain(|held| Some(held.epoch) != oldest_epoch);
        }
        self.0.shrink_to_fit();
        old_count - self.0.len()
    }
}
