//! Turning the tallies of one rule into votes at every prefix level.

use sodalis_sketch::{Attributes, Kind, Prefix};

use crate::address::AddressFamily;
use crate::report::evidence::SourceEvidence;
use crate::report::output::{Output, PrefixVote};
use crate::scan::noise::{Depth, Tally};
use crate::scan::row::{COUNT_SCALE, Row, Spread};

/// The number of sources below the threshold from which traffic is taken to be spoofed, even if it
/// is too sparse to raise a floor.
pub const MIN_SCATTERED_SOURCE_COUNT: u64 = 1 << 16;

/// The tallies of a block that count towards one prefix.
#[derive(Clone, Copy)]
pub struct TallyGroup<'a> {
    /// The index in the block of the first of `tallies`.
    start: usize,
    tallies: &'a [Tally],
    min_depth: Depth,
}

impl<'a> TallyGroup<'a> {
    /// Returns their indices in the block.
    #[inline]
    pub fn list_indices(self) -> impl Iterator<Item = usize> + Clone {
        let tallies = (self.start..).zip(self.tallies);
        tallies.filter(move |(_, tally)| tally.depth >= self.min_depth).map(|(index, _)| index)
    }

    /// Returns their part of the block's `rows`.
    #[inline]
    pub fn list_rows<F: AddressFamily>(self, rows: &[Row<F>]) -> impl Iterator<Item = &Row<F>> {
        self.list_tallies().flat_map(|tally| &rows[tally.get_row_range()])
    }

    #[inline]
    fn list_tallies(self) -> impl Iterator<Item = &'a Tally> {
        self.tallies.iter().filter(move |tally| tally.depth >= self.min_depth)
    }

    /// Returns the groups of the prefixes that are a host without its last `shift` bits.
    #[inline]
    fn split_by_prefix(self, shift: u32, min_depth: Depth) -> impl Iterator<Item = (u64, Self)> {
        let mut end = self.start;
        self.tallies.chunk_by(move |a, b| a.host >> shift == b.host >> shift).map(move |tallies| {
            end += tallies.len();
            (tallies[0].host >> shift, Self { start: end - tallies.len(), tallies, min_depth })
        })
    }
}

/// The total of the tallies in one prefix.
#[derive(Clone, Copy, Default)]
struct Total {
    count: u64,
    /// Whether the prefix has rows in the open epoch.
    is_active: bool,
    /// Whether it has an active host that is no noise, and for which [`Tally::scans_service`] holds.
    has_service_scanner: bool,
}

impl Total {
    fn sum_tallies(group: TallyGroup) -> Self {
        group.list_tallies().fold(Self::default(), |total, tally| Self {
            count: total.count + tally.count,
            is_active: total.is_active || !tally.rows.is_empty(),
            has_service_scanner: total.has_service_scanner
                || tally.scans_service && tally.depth == Depth::Host && !tally.rows.is_empty(),
        })
    }
}

/// A prefix shorter than a source. Only IPv6 has them.
struct Ancestor {
    prefix: Prefix,
    total: Total,
    has_reported_source: bool,
}

/// Applies one threshold to the tallies of one rule, which arrive in ascending order of host.
pub struct Voter<F> {
    threshold: u64,
    votes: Vec<PrefixVote>,
    light_source_count: u64,
    /// For each level above the sources, the prefix of the latest source.
    open_ancestors: Vec<Ancestor>,
    /// The earlier ancestors that reached the threshold.
    reported_ancestors: Vec<Ancestor>,
    family: std::marker::PhantomData<F>,
}

impl<F: AddressFamily> Voter<F> {
    /// `dropped_source_count` sources were too light to be kept.
    pub fn new(threshold: u64, dropped_source_count: u64) -> Self {
        let levels = F::FAMILY.get_levels().iter().take_while(|level| !level.is_source());
        let open_ancestors = levels.map(|&level| Ancestor::new(Prefix { level, index: 0 }));
        Self {
            threshold,
            votes: Vec::new(),
            light_source_count: dropped_source_count,
            open_ancestors: open_ancestors.collect(),
            reported_ancestors: Vec::new(),
            family: std::marker::PhantomData,
        }
    }

    /// Votes on the sources of `tallies`, whose row indices refer to `rows`. A prefix that reaches
    /// the threshold gets its vote if `is_hostile` holds for its tallies.
    #[inline]
    pub fn add_block(
        &mut self,
        tallies: &[Tally],
        rows: &[Row<F>],
        output: &mut Output,
        mut is_hostile: impl FnMut(TallyGroup) -> bool,
    ) {
        let [.., subnet_level, host_level] = *F::FAMILY.get_levels() else { return };
        let block = TallyGroup { start: 0, tallies, min_depth: Depth::Source };
        for (index, group) in block.split_by_prefix(2 * F::LEVEL_BITS, Depth::Source) {
            let (source, total) =
                (Prefix { level: F::SOURCE_LEVEL, index }, Total::sum_tallies(group));
            let is_reported = self.is_reported(total);
            self.light_source_count += u64::from(total.count < self.threshold);
            if (!is_reported && self.open_ancestors.is_empty())
                || !(total.has_service_scanner || is_hostile(group))
            {
                continue;
            }
            self.add_to_ancestors(source, total, is_reported);
            if !is_reported {
                continue;
            }
            let attributes = self.describe_source(source, total, group, rows, output);
            self.votes.push(PrefixVote::new(source, total.count, attributes));
            let rule_attributes = Attributes::default().with_kind(Kind::Scan);
            for (level, shift, depth) in
                [(subnet_level, F::LEVEL_BITS, Depth::Subnet), (host_level, 0, Depth::Host)]
            {
                for (index, group) in group.split_by_prefix(shift, depth) {
                    let total = Total::sum_tallies(group);
                    if total.has_service_scanner || self.is_reported(total) && is_hostile(group) {
                        let prefix = Prefix { level, index };
                        self.votes.push(PrefixVote::new(prefix, total.count, rule_attributes));
                    }
                }
            }
        }
    }

    /// Counts `tally`, from a block without rows in the open epoch, towards its ancestors.
    #[inline]
    pub fn add_inactive_host(&mut self, tally: &Tally) {
        let source = Prefix { level: F::SOURCE_LEVEL, index: F::get_source(tally.host) };
        self.light_source_count += u64::from(tally.count < self.threshold);
        self.add_to_ancestors(source, Total { count: tally.count, ..Total::default() }, false);
    }

    /// Votes on the ancestors, and returns all votes. Scattered sources
    /// add up in every ancestor, so then only those of reported sources get a vote.
    pub fn finish_votes(mut self) -> Vec<PrefixVote> {
        let is_scattered = self.is_scattered();
        self.reported_ancestors.append(&mut self.open_ancestors);
        for &Ancestor { prefix, total, has_reported_source } in &self.reported_ancestors {
            if has_reported_source || (!is_scattered && self.is_reported(total)) {
                self.votes.push(PrefixVote::new(prefix, total.count, Attributes::default()));
            }
        }
        self.votes
    }

    fn is_scattered(&self) -> bool {
        self.light_source_count >= MIN_SCATTERED_SOURCE_COUNT
    }

    fn is_reported(&self, total: Total) -> bool {
        total.is_active && total.count >= self.threshold || total.has_service_scanner
    }

    #[inline]
    fn add_to_ancestors(&mut self, source: Prefix, total: Total, is_reported: bool) {
        if !is_reported && self.is_scattered() {
            return;
        }
        for index in 0..self.open_ancestors.len() {
            let prefix = source.get_ancestor(self.open_ancestors[index].prefix.level);
            if self.open_ancestors[index].prefix != prefix {
                let closed =
                    std::mem::replace(&mut self.open_ancestors[index], Ancestor::new(prefix));
                if self.is_reported(closed.total) {
                    self.reported_ancestors.push(closed);
                }
            }
            let ancestor = &mut self.open_ancestors[index];
            ancestor.total.count += total.count;
            ancestor.total.is_active |= total.is_active;
            ancestor.total.has_service_scanner |= total.has_service_scanner;
            ancestor.has_reported_source |= is_reported;
        }
    }

    /// Returns the attribute votes for the source's rows in the open epoch, and records its
    /// evidence.
    fn describe_source(
        &self,
        source: Prefix,
        total: Total,
        group: TallyGroup,
        rows: &[Row<F>],
        output: &mut Output,
    ) -> Attributes {
        let (mut spread, mut estimated_packets) = (Spread::default(), 0);
        for tally in group.list_tallies() {
            let rows = &rows[tally.get_row_range()];
            for row in rows {
                spread.add_row(row);
                estimated_packets += u64::from(row.estimated_packets);
            }
            output.add_probes(rows);
        }
        output.add_source_evidence(SourceEvidence {
            prefix: source.to_network(),
            kind: Kind::Scan,
            vector: None,
            services: spread.services,
            count: total.count / COUNT_SCALE,
            estimated_packets,
            destination_count: spread.destinations.count_values(),
            port_count: spread.ports.count_values(),
        })
    }
}

impl Ancestor {
    fn new(prefix: Prefix) -> Self {
        Self { prefix, total: Total::default(), has_reported_source: false }
    }
}
