//! The rows of the flood window for some source blocks, and how they shrink at the memory limit.

use foldhash::{HashMap, HashSet};

use super::buckets::TICKS_PER_EPOCH;
use super::classify::Purpose;
use super::destinations::Surges;
use super::dropped_records::{BLOCK_COUNTER_COUNT, BlockDrop, DroppedRecords};
use super::noise::{get_block_shift, is_heavy_flow};
use super::partition::PARTITION_COUNT;
use super::row::{FloodRow, FlowKind, sum_samples};
use crate::address::AddressFamily;
use crate::scan::noise::SOURCES_PER_BLOCK;
use crate::scan::row::SaturatingSet;
use crate::scan::sorting::push_row;
use crate::settings::{Rules, Structure};

/// The rows of one host, vector and epoch beyond which rows to one address are folded. The shapes
/// count fewer flows than this.
const MAX_UNFOLDED_ROW_COUNT: usize = 256;
/// The same for the rows of one flow.
const MIN_UNFOLDED_ROW_COUNT: usize = 16;
/// The steps of pressure by which the hosts of surging destinations are dropped later than others.
const SURGE_PRIORITY: u32 = 2;
/// Up to this pressure, the answers of UDP and ICMP servers stay. It must not depend on their number, because a
/// prober would measure that.
const MAX_SERVER_PRESSURE: u32 = SURGE_PRIORITY + 1;
/// The rows from which the part of the light hosts is estimated.
const MAX_INSPECTED_ROW_COUNT: usize = 1024;

/// The inputs of [`FloodTable::shrink_rows`].
pub struct ShrinkContext<'a> {
    /// Each step, from 1 on, doubles the samples that a host needs to stay, and folds more rows.
    pub pressure: u32,
    pub surges: &'a Surges,
    pub seed: u64,
    /// The secret limit on the rows of all tables.
    pub row_limit: usize,
    pub rules: &'a Rules,
}

/// What [`FloodTable::shrink_rows`] has removed.
pub struct ShrinkOutcome<F: AddressFamily> {
    pub dropped_count: usize,
    pub may_have_lost_votes: bool,
    /// The arguments of [`Surges::covers_prefix`] for which it may have lost votes, if they surge at the close.
    pub lost_targets: HashSet<(u64, bool)>,
    /// The dropped rows of the open epoch from which its close would have learned usual rates.
    pub unlearned_rows: Vec<FloodRow<F>>,
}

#[derive(Default)]
pub struct FloodTable<F: AddressFamily> {
    /// All rows of the open epoch, and those of earlier ones whose destination surged.
    rows: Vec<FloodRow<F>>,
    pub dropped_records: DroppedRecords,
}

impl<F: AddressFamily> FloodTable<F> {
    #[inline(always)]
    pub fn add_row(&mut self, row: FloodRow<F>) {
        push_row(&mut self.rows, row);
    }

    pub fn count_rows(&self) -> usize {
        self.rows.len()
    }

    /// Sorts the rows by host, and returns them. It is quick if few are new since the last call.
    pub fn sort_rows(&mut self) -> &[FloodRow<F>] {
        self.rows.sort_by_key(FloodRow::get_host);
        &self.rows
    }

    /// Returns the rows to the destinations of `surges`, sorted by host.
    pub fn select_rows(&self, surges: &Surges) -> Vec<FloodRow<F>> {
        let mut rows = Vec::from_iter(self.rows.iter().copied().filter(|it| surges.covers_row(it)));
        rows.sort_by_key(FloodRow::get_host);
        rows
    }

    /// States that `epoch_count` epochs without records precede the open one.
    pub fn skip_epochs(&mut self, epoch_count: u32, rules: &Rules) {
        self.rows.retain_mut(|row| row.is_current() || age_row(row, epoch_count, rules));
    }

    /// Opens the next epoch. Of the closed one, it keeps the rows to the destinations of `surges`.
    pub fn open_epoch(&mut self, surges: &Surges, rules: &Rules) {
        let old_count = self.rows.len();
        self.rows.retain_mut(|row| {
            (!row.is_current() || surges.covers_row(row)) && age_row(row, 1, rules)
        });
        self.fold_segments(rules);
        self.fold_rows(MAX_UNFOLDED_ROW_COUNT);
        self.rows.shrink_to(old_count + old_count / 4);
        self.dropped_records.open_epoch(rules);
    }

    /// Frees memory.
    pub fn shrink_rows(&mut self, context: ShrinkContext) -> ShrinkOutcome<F> {
        let ShrinkContext { pressure, surges, seed, row_limit, rules } = context;
        let mut cutoffs =
            [pressure, pressure.saturating_sub(SURGE_PRIORITY)].map(|it| (1_u32 << it.min(20)) / 2);
        // Hosts that share a counter stay until a later call, which has another seed.
        let mut host_samples =
            vec![0_u16; (4 * self.rows.len()).next_power_of_two().clamp(2, 1 << 23)];
        let mut source_rows =
            vec![0_u8; host_samples.len().min(BLOCK_COUNTER_COUNT * SOURCES_PER_BLOCK)];
        let mut block_rows = [0_u32; BLOCK_COUNTER_COUNT];
        let (host_shift, source_mask) =
            (u64::BITS - host_samples.len().ilog2(), source_rows.len() - 1);
        let get_indices = |row: &FloodRow<F>| {
            let hash = row.get_host().wrapping_mul(seed | 1);
            let host =
                ((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> host_shift) as usize;
            let block = (row.get_host() >> get_block_shift::<F>()) as usize % BLOCK_COUNTER_COUNT;
            [host, row.get_source() as usize & source_mask, block]
        };
        // A server of UDP or ICMP that has no usual rate is listed with the next reflection. Data excuses one of TCP.
        let is_server_row =
            |row: &FloodRow<F>| row.needs_usual_rate() & (row.flow_kind != FlowKind::Tcp);
        for row in &self.rows {
            let [host, source, block] = get_indices(row);
            host_samples[host] = host_samples[host].saturating_add((row.samples as u16).max(1));
            source_rows[source] = source_rows[source].saturating_add(1);
            block_rows[block] += 1;
        }
        // If light hosts have few of the surges' rows, folding those of the heavy ones frees more and loses less.
        // The secret addend keeps a prober from counting the ordinary light rows of the destination that it floods.
        let stride = self.rows.len().div_ceil(MAX_INSPECTED_ROW_COUNT).max(1);
        let surging_rows = self.rows.iter().step_by(stride).filter(|row| surges.covers_row(row));
        let is_light =
            |row: &&FloodRow<F>| u32::from(host_samples[get_indices(row)[0]]) <= cutoffs[1];
        let [light_count, surging_count] =
            [surging_rows.clone().filter(is_light).count(), surging_rows.count()]
                .map(|it| it * stride);
        if light_count < surging_count / 8 + row_limit / PARTITION_COUNT / 16 {
            cutoffs[1] = 0;
        }
        let keeps_servers = pressure <= MAX_SERVER_PRESSURE;
        // The light hosts of a source stay if it has far more of them than its neighbours.
        let source_cutoffs = block_rows.map(|count| {
            2 * cutoffs[1] + (3 * count + 64 * count.isqrt()) / SOURCES_PER_BLOCK as u32
        });
        // A reflector's dropped sample may be one of the two that it needs.
        let min_samples = [rules.get_direct_min_samples(), rules.get_reflector_min_samples() / 2.0]
            .map(|it| it as u32);
        let (mut retained_count, mut has_lost_suspect, mut has_heavy_client) = (0, false, false);
        let (mut unlearned_rows, mut last_prefix) = (Vec::new(), (u64::MAX, false));
        let mut lost_targets = HashSet::default();
        let mut drops = [BlockDrop::default(); BLOCK_COUNTER_COUNT];
        let mut source_drops = vec![0_u16; source_rows.len()];
        // Few branches depend on a counter, because none could be predicted.
        for index in 0..self.rows.len() {
            let row = self.rows[index];
            if last_prefix.0 != row.get_destination_prefix() {
                last_prefix = (row.get_destination_prefix(), surges.covers_row(&row));
            }
            let ([host, source, block], is_surging) = (get_indices(&row), last_prefix.1);
            // A row of an earlier epoch was part of a surge, which may not show yet in the open epoch.
            let is_evidence = is_surging | !row.is_current();
            let samples = u32::from(host_samples[host]);
            let is_dropped = (samples <= cutoffs[usize::from(is_surging)])
                & (!is_surging | (u32::from(source_rows[source]) <= source_cutoffs[block]))
                & (is_surging | !(keeps_servers & is_server_row(&row)));
            let is_learned =
                (samples >= 2) | row.needs_usual_rate() | (row.purpose == Purpose::Control);
            if is_dropped & !is_evidence & is_learned & !row.has_unused_destination() {
                unlearned_rows.push(row);
            }
            let lost_samples = (row.samples as u16).max(1) * u16::from(is_dropped & is_evidence);
            drops[block].add_row(lost_samples.into(), source_drops[source].into());
            source_drops[source] = source_drops[source].saturating_add(lost_samples);
            let is_lost_suspect =
                is_dropped & (samples >= min_samples[usize::from(row.vector.is_reflection())]);
            has_lost_suspect |= is_lost_suspect & is_surging;
            if is_lost_suspect & !is_surging & is_evidence {
                lost_targets.insert((row.get_destination_prefix(), row.flow_kind == FlowKind::Tcp));
            }
            has_heavy_client |= (row.purpose == Purpose::Segment) & (samples >= min_samples[0]);
            self.rows.copy_within(index..=index, retained_count);
            retained_count += usize::from(!is_dropped);
        }
        let dropped_count = self.rows.len() - retained_count;
        self.rows.truncate(retained_count);
        if has_heavy_client {
            self.fold_segments(rules);
        }
        self.dropped_records.add_drops(&drops);
        let max_row_count =
            MAX_UNFOLDED_ROW_COUNT.unbounded_shr(2 * pressure.saturating_sub(SURGE_PRIORITY + 1));
        if usize::from(source_rows.into_iter().max().unwrap_or(0)) + 1 >= max_row_count {
            self.fold_rows(max_row_count);
        }
        let usual_count =
            rules.count_fitting::<FloodRow<F>>(Structure::FloodRows) / PARTITION_COUNT;
        self.rows.shrink_to(usual_count.max(2 * retained_count));
        // The shape of these rows depends on the number of their flows.
        let lacks_flows = |row: &FloodRow<F>| {
            row.flow_kind == FlowKind::Folded
                && matches!(row.purpose, Purpose::Segment | Purpose::Datagram)
                && surges.covers_row(row)
        };
        let has_lost_flows =
            max_row_count < MAX_UNFOLDED_ROW_COUNT && self.rows.iter().any(lacks_flows);
        let may_have_lost_votes = has_lost_flows || has_lost_suspect || max_row_count == 0;
        ShrinkOutcome { dropped_count, may_have_lost_votes, lost_targets, unlearned_rows }
    }

    /// Folds the sampled TCP segments of one flow and length that flowed in one epoch. A light host keeps its
    /// records apart, because the noise floor counts them.
    fn fold_segments(&mut self, rules: &Rules) {
        let find_key = |row: &FloodRow<F>| {
            let (span, kind) =
                (row.get_span(), (row.vector, row.get_exact_length()?, row.is_initial()));
            let index = span.newest / TICKS_PER_EPOCH;
            let is_in_one_epoch = span.oldest <= (index + 1) * TICKS_PER_EPOCH;
            (row.purpose == Purpose::Segment && row.flow_kind == FlowKind::Tcp)
                .then_some((row.age, index, row.get_flow(), kind))
                .filter(|_| is_in_one_epoch && !is_heavy_flow(row))
        };
        self.sort_rows();
        let mut heavy_hosts = Vec::new();
        for rows in self.rows.chunk_by_mut(|a, b| a.get_host() == b.get_host()) {
            if sum_samples(rows) >= rules.get_direct_min_samples()
                && rows.iter().any(|row| row.purpose == Purpose::Segment)
            {
                rows.sort_by_key(find_key);
                heavy_hosts.push(rows[0].get_host());
            }
        }
        self.rows.dedup_by(|row, retained| {
            let is_folded = row.get_host() == retained.get_host()
                && find_key(row).is_some_and(|key| find_key(retained) == Some(key))
                && heavy_hosts.binary_search(&row.get_host()).is_ok();
            if is_folded {
                retained.fold_row(row);
            }
            is_folded
        });
    }

    /// Folds the rows of a host, vector and epoch beyond the first `max_row_count`: those to one
    /// address, then those to one prefix, and at last those to one region. With 0, it starts at prefixes.
    /// It keeps the distinct ports and addresses that the vote for a source counts.
    fn fold_rows(&mut self, max_row_count: usize) {
        let get_group =
            |row: &FloodRow<F>| (row.get_host(), row.age, row.vector, row.purpose as u8);
        self.sort_rows();
        let hosts = self.rows.chunk_by_mut(|a, b| a.get_host() == b.get_host());
        for rows in hosts.filter(|rows| rows.len() > max_row_count) {
            rows.sort_by_key(|row| (get_group(row), row.get_flow()));
        }
        let mut retained_count = 1_usize;
        let mut spreads = HashMap::<_, (SaturatingSet<_>, SaturatingSet<_>)>::default();
        self.rows.dedup_by(|row, retained| {
            if get_group(row) != get_group(retained) {
                retained_count = 0;
            }
            let difference = row.get_destination_prefix() ^ retained.get_destination_prefix();
            let is_folded =
                match retained_count.checked_div(max_row_count).unwrap_or(16 * retained_count) {
                    // A light host keeps its records apart, because the noise floor counts them.
                    0 => {
                        retained_count >= MIN_UNFOLDED_ROW_COUNT
                            && row.get_flow() == retained.get_flow()
                    }
                    1..16 => row.get_flow().0 == retained.get_flow().0,
                    16..256 => difference == 0,
                    _ => difference >> F::REGION_BITS == 0,
                };
            let is_folded = is_folded && {
                let (ports, addresses) =
                    spreads.entry((row.get_source(), row.age, row.vector)).or_default();
                !(ports.insert_value(row.port) | addresses.insert_value(row.destination))
            };
            if is_folded {
                retained.fold_row(row);
            }
            retained_count += usize::from(!is_folded);
            is_folded
        });
    }
}

/// Adds `epoch_count` to the age of `row`, and returns whether it is still in the window.
fn age_row<F: AddressFamily>(row: &mut FloodRow<F>, epoch_count: u32, rules: &Rules) -> bool {
    let age = epoch_count.saturating_add(row.age.into());
    row.age = age as u8;
    age < rules.flood_window_epochs
}
