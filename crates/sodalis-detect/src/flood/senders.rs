//! Judging each sender by all its traffic to the surging destinations.

use std::cell::LazyCell;
use std::ops::Range;

use foldhash::HashMap;
use sodalis_sketch::Vector;

use super::buckets::{Buckets, Span, TICKS_PER_EPOCH};
use super::classify::{MAX_EMPTY_SEGMENT_BYTES, Purpose};
use super::contacts::DroppedContact;
use super::light_senders::{LightSenders, MIN_REAL_RECORD_COUNT, get_min_sender_samples};
use super::noise::{MIN_OWN_FLOW_SAMPLES, list_hosts_with_own_ports, visit_sources};
use super::partition::{EpochContext, Partition};
use super::row::{FloodRow, compute_mean_packets, split_by_prefix, sum_samples};
use super::tcp_clients::SegmentSurges;
use super::traffic_key::TrafficKey;
use super::usual_rates::History;
use crate::address::AddressFamily;
use crate::count::subsampling::get_prefix_bit;
use crate::scan::noise::RaisedZones;

/// A sender's connections carry data if one in this many of its packets shows that.
const MAX_PACKETS_PER_DATA_PACKET: f32 = 32.0;
/// The most later fragments for each first one. The longest datagram has 44.
const MAX_FRAGMENTS_PER_DATAGRAM: f32 = 128.0;
/// Bounds the work of [`has_connection_during_syns`].
const MAX_COMPARED_SEGMENT_COUNT: usize = 16;

/// A host that spoofing cannot explain, or the other hosts of a source if they stand out together.
pub struct Sender {
    /// Its indices in [`Senders::rows`].
    pub rows: Range<usize>,
    pub is_host: bool,
    /// Whether spoofing within its source would explain it, so that only the source can get a vote.
    pub may_be_forged: bool,
    /// See [`SegmentSurges::needs_verdict`].
    pub needs_verdict: bool,
    /// Its rate divided by its usual rate, which is infinite for an unknown sender and 0 for an
    /// allowlisted one.
    pub growth: f32,
    pub history: History,
    /// Whether its latest traffic belongs to a warm-up, so that its usual rate may lack that.
    pub is_initial: bool,
    pub carries_data: bool,
    /// Its TCP samples of other kinds than the most frequent one. Connections have several kinds.
    pub mixed_samples: f32,
    /// Whether the destination of its SYNs has had a connection with it well within their time.
    pub connects_during_syns: bool,
}

/// The senders of one partition, in ascending order of source.
#[derive(Default)]
pub struct Senders<F: AddressFamily> {
    pub senders: Vec<Sender>,
    /// Those of one sender are sorted by vector and destination.
    pub rows: Vec<FloodRow<F>>,
    /// For each of `rows`, whether it is part of a flood.
    pub is_attributed: Vec<bool>,
    /// The traffic of the hosts and sources that recur too often to be spoofed, without [`LightSenders::Sources`].
    pub real_traffic: HashMap<TrafficKey, Buckets>,
    pub raised_floors: RaisedZones,
    /// The senders that were spared only because the evidence for their innocence may have been lost.
    pub unjudged_count: usize,
    /// The contacts that would excuse suspects, and that a full table may have dropped.
    pub dropped_contacts: Vec<DroppedContact>,
}

impl<F: AddressFamily> Senders<F> {
    /// Finds the senders among the `rows` of `partition`, which are sorted by host.
    pub fn from_rows(
        rows: &[FloodRow<F>],
        partition: &Partition<F>,
        segments: &SegmentSurges,
        context: &EpochContext<F>,
    ) -> Self {
        let EpochContext { epoch, rules, excluded_hosts, .. } = *context;
        let (mut senders, mut light_rows, mut pooled_rows) =
            (Self::default(), Vec::new(), Vec::new());
        visit_sources(rows, &partition.table.dropped_records, |rows, floors| {
            senders.raised_floors.merge_zones(floors.measure_rise(rules.get_direct_min_samples()));
            light_rows.clear();
            let verified_hosts =
                LazyCell::new(|| list_hosts_with_own_ports(rows, floors.get_max_burst_ticks()));
            let is_real_host = |rows: &[FloodRow<F>], floor| {
                floors.is_reached(rows, floor)
                    || (sum_samples(rows) >= MIN_OWN_FLOW_SAMPLES
                        && verified_hosts.binary_search(&rows[0].get_host()).is_ok())
            };
            let mut add_real_rows = |rows: &[FloodRow<F>]| {
                LightSenders::Sources.visit_rows(rows, rules, |row, is_light| {
                    if !is_light {
                        row.add_to_buckets(senders.real_traffic.entry(row.get_key()).or_default());
                    }
                });
            };
            match floors.is_reached(rows, MIN_REAL_RECORD_COUNT.max(floors.source)) {
                _ if !segments.needs_totals(rows) => {}
                true => add_real_rows(rows),
                false => split_by_prefix(rows, 0)
                    .filter(|it| is_real_host(it, MIN_REAL_RECORD_COUNT.max(floors.host)))
                    .for_each(add_real_rows),
            }
            let get_host_history = |rows: &[FloodRow<F>], is_initial| {
                let history = partition.host_rates.get_history(
                    rows[0].get_host(),
                    rows,
                    is_initial,
                    epoch,
                    rules,
                );
                adapt_to_subsampling(history, rows, context)
            };
            for rows in split_by_prefix(rows, 0) {
                let is_excluded = excluded_hosts.contains_host(rows[0].get_host());
                if sum_samples(rows) >= get_min_sender_samples(rows, rules)
                    && is_real_host(rows, floors.host)
                {
                    let needs_verdict = segments.needs_verdict(rows);
                    if needs_verdict || segments.needs_totals(rows) {
                        let get_history = |is_initial| match is_excluded {
                            true => History { packets: f32::INFINITY, ..History::default() },
                            false => get_host_history(rows, is_initial),
                        };
                        senders.add_sender(rows, true, get_history).needs_verdict = needs_verdict;
                    }
                } else if !is_excluded {
                    light_rows.extend_from_slice(rows);
                }
            }
            let min_samples = rules.get_direct_min_samples();
            if sum_samples(&light_rows) < min_samples
                || !floors.is_reached(&light_rows, floors.source)
            {
                return;
            }
            // The shape of a stream shows only in a single host.
            pooled_rows.clear();
            for rows in split_by_prefix(&light_rows, 0) {
                if sum_samples(rows) >= min_samples && is_one_stream(rows) {
                    let sender = senders.add_sender(rows, true, |it| get_host_history(rows, it));
                    sender.may_be_forged = true;
                } else {
                    pooled_rows.extend_from_slice(rows);
                }
            }
            if sum_samples(&pooled_rows) >= min_samples
                && floors.is_reached(&pooled_rows, floors.source)
            {
                let (rates, source) = (&partition.source_rates, rows[0].get_source());
                senders.add_sender(&pooled_rows, false, |it| {
                    adapt_to_subsampling(
                        rates.get_history(source, &pooled_rows, it, epoch, rules),
                        &pooled_rows,
                        context,
                    )
                });
            }
        });
        senders.is_attributed = vec![false; senders.rows.len()];
        senders
    }

    /// Replaces `rows` by those at `indices` that are not attributed yet.
    pub fn copy_open_rows(&self, indices: Range<usize>, rows: &mut Vec<FloodRow<F>>) {
        rows.clear();
        rows.extend(indices.filter(|&it| !self.is_attributed[it]).map(|it| self.rows[it]));
    }

    fn add_sender(
        &mut self,
        rows: &[FloodRow<F>],
        is_host: bool,
        get_history: impl Fn(bool) -> History,
    ) -> &mut Sender {
        let is_initial = is_initial_sender(rows);
        let start = self.rows.len();
        self.rows.extend_from_slice(rows);
        let rows = &mut self.rows[start..];
        assign_fragments(rows);
        assign_icmp_fragments(rows);
        rows.sort_unstable_by_key(FloodRow::get_vector_and_destination);
        let (history, mix) = (get_history(is_initial), PacketMix::from_rows(rows.iter()));
        self.senders.push_mut(Sender {
            rows: start..start + rows.len(),
            is_host,
            may_be_forged: !is_host,
            needs_verdict: true,
            growth: compute_mean_packets(&*rows) / history.packets,
            history,
            is_initial,
            carries_data: mix.carries_data,
            mixed_samples: mix.mixed_samples,
            connects_during_syns: mix.mixed_samples > 0.0 && has_connection_during_syns(rows),
        })
    }
}

/// Raises a known sender's usual rate to one subsampled sample of `rows` in an epoch. It was learned at a lower sampling
/// interval, so two samples of an unchanged rate could otherwise exceed it many times.
fn adapt_to_subsampling<F: AddressFamily>(
    history: History,
    rows: &[FloodRow<F>],
    context: &EpochContext<F>,
) -> History {
    if context.subsampled_prefix_bits == 0 || history.packets == 0.0 {
        return history;
    }
    let is_subsampled = |row: &&FloodRow<F>| {
        context.subsampled_prefix_bits & get_prefix_bit(row.get_destination_prefix()) != 0
    };
    let sample_packets =
        rows.iter().filter(is_subsampled).map(|row| row.estimated_packets / row.samples.max(1.0));
    History { packets: sample_packets.fold(history.packets, f32::max), ..history }
}

/// See [`Sender::is_initial`].
pub fn is_initial_sender<F: AddressFamily>(rows: &[FloodRow<F>]) -> bool {
    let latest_age = rows.iter().map(|row| row.age).min();
    rows.iter().any(|row| row.is_initial() && Some(row.age) == latest_age)
}

/// Returns whether all `rows` are one flow of an unknown application or tunnel.
fn is_one_stream<F: AddressFamily>(rows: &[FloodRow<F>]) -> bool {
    let get_key = |row: &FloodRow<F>| (row.get_flow(), row.purpose == Purpose::Datagram);
    rows.iter().all(|row| get_key(row) == (rows[0].get_flow(), true))
}

fn has_connection_during_syns<F: AddressFamily>(rows: &[FloodRow<F>]) -> bool {
    let syns = Vec::from_iter(rows.iter().filter(|row| row.vector == Vector::Syn));
    let is_between_syns = |row: &FloodRow<F>| {
        let Span { newest, oldest } = row.get_span();
        let spans =
            syns.iter().filter(|it| it.get_flow().0 == row.get_flow().0).map(|it| it.get_span());
        let earlier_count =
            spans.clone().filter(|it| it.oldest > oldest + TICKS_PER_EPOCH / 4).count();
        let later_count = spans.filter(|it| it.oldest + TICKS_PER_EPOCH / 4 < newest).count();
        16 * earlier_count.min(later_count) > syns.len()
    };
    let segments =
        rows.iter().filter(|it| matches!(it.purpose, Purpose::Segment | Purpose::Connection));
    segments.take(MAX_COMPARED_SEGMENT_COUNT).any(is_between_syns)
}

/// What the kinds of a sender's TCP packets show. See the fields of [`Sender`].
pub struct PacketMix {
    pub carries_data: bool,
    mixed_samples: f32,
}

impl PacketMix {
    pub fn from_rows<'a, F: AddressFamily>(
        rows: impl Iterator<Item = &'a FloodRow<F>> + Clone,
    ) -> Self {
        let [mut connections, mut syns, mut acks, mut payloads, mut others] = [0_f32; 5];
        for row in rows.clone() {
            *match (row.purpose, row.vector) {
                (Purpose::Connection, _) => &mut connections,
                (_, Vector::Syn | Vector::SynAck) => &mut syns,
                (Purpose::Segment, Vector::Tcp) => &mut others,
                (Purpose::Segment, _) if row.packet_bytes > MAX_EMPTY_SEGMENT_BYTES => {
                    &mut payloads
                }
                (Purpose::Segment, _) => &mut acks,
                _ => continue,
            } += row.estimated_packets;
        }
        // A flood of one kind of segment is no data. A connection has handshakes or ACKs as well.
        let data = connections + (payloads + others).min(syns + acks) + payloads.min(others);
        let most_frequent = f32::max(syns.max(acks), payloads.max(others));
        let (samples, packets) = rows
            .fold((0.0, 0.0), |sums, row| (sums.0 + row.samples, sums.1 + row.estimated_packets));
        // About half the packets of a whole connection are ACKs.
        let mixed = connections / 2.0 + (syns + acks + payloads + others - most_frequent);
        Self {
            carries_data: data * MAX_PACKETS_PER_DATA_PACKET >= packets,
            mixed_samples: mixed / packets * samples,
        }
    }
}

/// Later ICMP fragments have no type. They count as requests, unless most of their sender's other ICMP is replies.
fn assign_icmp_fragments<F: AddressFamily>(rows: &mut [FloodRow<F>]) {
    let sum_first_samples = |vector| -> f32 {
        let firsts = rows.iter().filter(|it| it.vector == vector && !it.is_icmp_fragment());
        firsts.map(|row| row.samples).sum()
    };
    if sum_first_samples(Vector::IcmpReply) > sum_first_samples(Vector::Icmp) {
        for row in rows.iter_mut().filter(|row| row.is_icmp_fragment()) {
            (row.vector, row.purpose) = (Vector::Fragment, Purpose::Amplified);
        }
    }
}

/// Later fragments have no ports, so they take the vector and the ports of the sender's heaviest
/// record that can hold their first fragments. Without one they count as reflected.
fn assign_fragments<F: AddressFamily>(rows: &mut [FloodRow<F>]) {
    let is_fragment = |row: &FloodRow<F>| row.vector == Vector::Fragment;
    let fragment_samples: f32 = rows.iter().filter(|it| is_fragment(it)).map(|it| it.samples).sum();
    if fragment_samples == 0.0 {
        return;
    }
    let firsts = rows.iter().filter(|it| {
        !is_fragment(it) && (it.packet_bytes > MAX_EMPTY_SEGMENT_BYTES || it.vector == Vector::Syn)
    });
    let first_samples: f32 = firsts.clone().map(|row| row.samples).sum();
    let heaviest = firsts.max_by_key(|row| (row.samples * f32::from(row.packet_bytes)) as u64);
    if let Some(&first) = heaviest
        && first_samples * MAX_FRAGMENTS_PER_DATAGRAM >= fragment_samples
    {
        for row in rows.iter_mut().filter(|row| is_fragment(row)) {
            row.vector = first.vector;
            // An answer that needs fragments is amplified.
            row.purpose =
                if first.purpose == Purpose::Answer { Purpose::Amplified } else { first.purpose };
            (row.source_port, row.port) = (first.source_port, first.port);
        }
    }
}
