//! Deciding which suspects together are a flood of an address, a prefix or a region.

use std::ops::Range;

use foldhash::{HashMap, HashSet};
use sodalis_sketch::Vector;

use super::buckets::{Buckets, Volume};
use super::classify::{Purpose, is_peer_port, is_stream_port};
use super::destinations::{Surge, Surges, TrafficKey};
use super::partition::EpochContext;
use super::row::FloodRow;
use super::senders::Senders;
use super::shapes::{MIN_GROWTH, Shape, Verdict, judge_rows};
use crate::address::AddressFamily;
use crate::count::classify::FIRST_EPHEMERAL_PORT;
use crate::scan::row::SaturatingSet;

/// The suspects on whom one innocent sender, and one slow sender, casts doubt. If that covers all
/// suspects of a group, only the certain ones count.
const DOUBTS_PER_INNOCENT: u32 = 32;
const DOUBTS_PER_SLOW_SENDER: u32 = 2;
/// The load in packets from which half as many streams suffice.
const OVERWHELMING_LOAD: f32 = 3.0;
/// A kind of reflector joins the flood of other kinds if it has this load, or this many senders.
const MIN_JOINING_LOAD: f32 = 1.0 / 16.0;
const MIN_JOINING_SENDER_COUNT: u32 = 6;
/// The sources with one UDP source port from which they are reflectors however little each sends,
/// and the same for a port of [`is_stream_port`].
const MIN_REFLECTOR_COUNT: u32 = 64;
const MIN_STREAM_PORT_REFLECTOR_COUNT: u32 = 256;
/// The sources with one port below the ephemeral range from which none of them is blocked.
const MIN_POSSIBLE_REFLECTOR_COUNT: u32 = 16;

/// The size of a target. Traffic that floods a smaller target does not count for a larger one, so
/// that the senders to its other addresses are spared.
#[derive(Clone, Copy, PartialEq)]
enum Scope {
    Address,
    Prefix,
    Region,
}

impl Scope {
    fn get_target<F: AddressFamily>(self, row: &FloodRow<F>) -> u128 {
        match self {
            Self::Address => { row.destination }.into(),
            Self::Prefix => row.get_destination_prefix().into(),
            Self::Region => (row.get_destination_prefix() >> F::REGION_BITS).into(),
        }
    }

    fn get_key<F: AddressFamily>(self, row: &FloodRow<F>) -> TrafficKey {
        if self == Self::Region { row.get_key().to_region::<F>() } else { row.get_key() }
    }

    /// Returns whether the flood of the prefix of `row` is aimed at this target: at the addresses that
    /// surge, and at the whole prefix if those get less than half of it.
    fn is_flood_target<F: AddressFamily>(self, row: &FloodRow<F>, surges: &Surges) -> bool {
        match self {
            Self::Address => surges.by_key.contains_key(&row.get_address_key()),
            Self::Prefix => surges.address_excess.get(&row.get_key()).is_none_or(|&packets| {
                packets < surges.by_key[&row.get_key()].excess.packets / 2.0
            }),
            Self::Region => false,
        }
    }

    fn find_surge<F: AddressFamily>(
        self,
        row: &FloodRow<F>,
        context: &EpochContext<F>,
    ) -> Option<Surge> {
        context.surges.by_key.get(&self.get_key(row)).copied()
    }
}

/// The senders with one target, vector and shape are judged together.
type GroupKey = (u128, Vector, Shape);

#[derive(Default)]
struct Suspects {
    count: u32,
    /// Their traffic, as a fraction of what a flood of their shape needs.
    load: Buckets,
}

impl Suspects {
    fn merge_suspects(&mut self, other: &Self) {
        self.count += other.count;
        self.load.merge_buckets(&other.load);
    }
}

#[derive(Default)]
struct Group {
    /// Whether the target is flooded with the vector even without these senders.
    is_flooded: bool,
    doubt_count: u32,
    uncertain: Suspects,
    certain: Suspects,
}

/// The rows that one suspect has in a group.
struct Suspect {
    key: GroupKey,
    rows: Range<usize>,
    is_certain: bool,
}

/// Sets [`Senders::is_attributed`] in all `partitions`. The `flooded_keys` exceed their threshold
/// whatever the suspects add. Returns the surges with attributed rows, and the vector of those rows.
pub fn attribute_floods<F: AddressFamily>(
    partitions: &mut [Senders<F>],
    flooded_keys: &HashSet<TrafficKey>,
    context: &EpochContext<F>,
) -> HashMap<TrafficKey, Vector> {
    let mut attributed = HashMap::default();
    mark_shared_source_ports(partitions);
    let row_count = partitions.iter().map(|senders| senders.rows.len()).sum();
    let parallelism = context.parallelism.limit_to_elements(row_count);
    for scope in [Scope::Address, Scope::Prefix, Scope::Region] {
        let surveys = parallelism
            .map_tasks(partitions.iter(), |it| find_groups(it, scope, flooded_keys, context));
        let mut groups = HashMap::<GroupKey, Group>::default();
        for (key, part) in surveys.iter().flat_map(|(groups, _)| groups) {
            let group = groups.entry(*key).or_default();
            group.is_flooded |= part.is_flooded;
            group.doubt_count += part.doubt_count;
            group.uncertain.merge_suspects(&part.uncertain);
            group.certain.merge_suspects(&part.certain);
        }
        let floods = select_floods(groups);
        for (senders, (_, suspects)) in partitions.iter_mut().zip(surveys) {
            for Suspect { key, rows, is_certain } in suspects {
                if floods.get(&key).is_some_and(|&needs_certainty| is_certain || !needs_certainty) {
                    for index in rows {
                        let row = &senders.rows[index];
                        if std::mem::replace(&mut senders.is_attributed[index], true) {
                            continue;
                        }
                        let vector = attributed
                            .entry(scope.get_key(row))
                            .or_insert(row.get_reported_vector());
                        *vector = row.get_reported_vector().max(*vector);
                    }
                }
            }
        }
    }
    attributed.retain(|key, _| context.surges.by_key.contains_key(key));
    attributed
}

/// Judges the rows of `senders` that are not attributed yet, for each target of `scope`.
fn find_groups<F: AddressFamily>(
    senders: &Senders<F>,
    scope: Scope,
    flooded_keys: &HashSet<TrafficKey>,
    context: &EpochContext<F>,
) -> (HashMap<GroupKey, Group>, Vec<Suspect>) {
    let (mut groups, mut suspects) = (HashMap::<GroupKey, Group>::default(), Vec::new());
    let get_target = |row: &FloodRow<F>| (scope.get_target(row), row.vector);
    let mut rows = Vec::new();
    for sender in &senders.senders {
        let mut end = sender.rows.start;
        for run in senders.rows[sender.rows.clone()].chunk_by(|a, b| get_target(a) == get_target(b))
        {
            let indices = end..end + run.len();
            end = indices.end;
            rows.clear();
            let open_indices = indices.clone().filter(|&index| !senders.is_attributed[index]);
            rows.extend(open_indices.map(|index| senders.rows[index]));
            let Some(first) = rows.first() else { continue };
            let (target, vector) = get_target(first);
            // Sampling hides the first fragments of some other senders with the same traffic.
            if rows.iter().any(|row| row.is_fragment() && !row.vector.is_reflection()) {
                let key = (target, Vector::Fragment, Shape::Amplified);
                groups.entry(key).or_default().doubt_count += DOUBTS_PER_INNOCENT;
            }
            let surge = scope.find_surge(first, context);
            let is_initial = surge.is_some_and(|it| it.initial_packets.is_some());
            let is_trusted = sender.is_initial && surge.is_none_or(|it| it.trusts_warm_up);
            match judge_rows(&rows, sender, scope == Scope::Address, context) {
                Verdict::Unknown => {}
                Verdict::Innocent(shape) => {
                    groups.entry((target, vector, shape)).or_default().doubt_count +=
                        DOUBTS_PER_INNOCENT;
                }
                Verdict::Slow(shape) => {
                    groups.entry((target, vector, shape)).or_default().doubt_count +=
                        DOUBTS_PER_SLOW_SENDER
                }
                Verdict::Suspect { shape, .. }
                    if is_trusted || (is_initial && !shape.is_unambiguous()) => {}
                Verdict::Suspect { shape, is_certain } => {
                    let key = (target, vector, shape);
                    let Group { uncertain, certain, is_flooded, .. } =
                        groups.entry(key).or_default();
                    *is_flooded |= flooded_keys.contains(&first.get_key())
                        && scope.is_flood_target(first, context.surges);
                    let group = if is_certain { certain } else { uncertain };
                    group.count += 1;
                    add_load(&mut group.load, &rows, shape, scope, context);
                    suspects.push(Suspect { key, rows: indices, is_certain });
                }
            }
        }
    }
    (groups, suspects)
}

/// Adds those of `rows` whose vector surges. A steady stream of new senders is therefore no flood.
fn add_load<F: AddressFamily>(
    load: &mut Buckets,
    rows: &[FloodRow<F>],
    shape: Shape,
    scope: Scope,
    context: &EpochContext<F>,
) {
    let min_load = shape.get_requirements().min_load;
    for row in rows {
        let Some(Surge { threshold, initial_packets, .. }) = scope.find_surge(row, context) else {
            continue;
        };
        let required = match scope {
            _ if initial_packets.is_some() => Volume { bytes: f32::INFINITY, ..threshold },
            // Scanners send much to unused space.
            Scope::Region if row.has_unused_destination() => continue,
            _ if scope == Scope::Region || row.has_unused_destination() => {
                threshold * min_load.max(1.0)
            }
            _ => threshold * min_load,
        };
        let fraction = row.get_volume().combine_with(required, |volume, it| volume / it);
        load.add_volume(fraction, row.get_span(), row.is_current());
    }
}

/// Returns the groups that are floods, each with whether only its certain suspects take part.
fn select_floods(groups: HashMap<GroupKey, Group>) -> HashMap<GroupKey, bool> {
    // One attack often uses many kinds of reflector, so their loads add up.
    let mut reflected_loads = HashMap::<u128, f32>::default();
    let mut candidates = Vec::new();
    for (key @ (target, vector, shape), group) in groups {
        let Group { is_flooded, doubt_count, uncertain, certain: mut suspects } = group;
        let needs_certainty = doubt_count >= suspects.count + uncertain.count;
        if !needs_certainty {
            suspects.merge_suspects(&uncertain);
        }
        let peak = suspects.load.find_peak();
        let sender_weight =
            if peak.packets >= OVERWHELMING_LOAD && shape == Shape::Stream { 2 } else { 1 };
        if sender_weight * suspects.count < shape.get_requirements().min_sender_count {
            continue;
        }
        let load =
            if is_flooded && shape.is_unambiguous() { 1.0 } else { peak.packets.max(peak.bytes) };
        let can_join = match vector {
            // Game servers share an unknown port too.
            Vector::UdpReflection => load >= 0.5,
            _ => load >= MIN_JOINING_LOAD || suspects.count >= MIN_JOINING_SENDER_COUNT,
        };
        if !can_join {
            continue;
        }
        if shape.is_reflection() {
            *reflected_loads.entry(target).or_default() += load;
        }
        candidates.push((key, load, needs_certainty));
    }
    candidates.retain(|&((target, _, shape), load, _)| {
        (if shape.is_reflection() { reflected_loads[&target] } else { load }) >= 1.0
    });
    candidates.into_iter().map(|(key, _, needs_certainty)| (key, needs_certainty)).collect()
}

/// Recognizes reflection on any port: many new sources send to one address from one UDP port.
/// As many new GRE senders are too many for tunnels.
fn mark_shared_source_ports<F: AddressFamily>(partitions: &mut [Senders<F>]) {
    // Peers and VPN clients share a source port too, but they send to a port of their protocol.
    let find_key = |row: &FloodRow<F>| {
        let is_peer = row.source_port == row.port
            || [row.source_port, row.port].into_iter().any(is_peer_port)
            || [row.source_port, row.port].into_iter().all(is_stream_port);
        ((row.vector == Vector::Udp && !is_peer) || row.vector == Vector::Gre)
            .then_some((row.destination, row.source_port))
    };
    // The number of sources, and the last of them.
    let mut counts = HashMap::<_, (u32, Option<u64>)>::default();
    for Senders { senders, rows, .. } in &*partitions {
        let new_senders = senders.iter().filter(|it| it.is_host && it.growth > MIN_GROWTH);
        // A tool with random source ports uses every port in time.
        let has_few_ports = |rows: &&[FloodRow<F>]| {
            let mut ports = SaturatingSet::default();
            rows.iter()
                .filter(|row| row.vector == Vector::Udp)
                .for_each(|row| _ = ports.insert_value(row.source_port));
            !ports.is_saturated()
        };
        for row in
            new_senders.map(|sender| &rows[sender.rows.clone()]).filter(has_few_ports).flatten()
        {
            if let Some(key) = find_key(row) {
                let (count, last_source) = counts.entry(key).or_default();
                *count +=
                    u32::from(last_source.replace(row.get_source()) != Some(row.get_source()));
            }
        }
    }
    counts.retain(|_, (count, _)| *count >= MIN_POSSIBLE_REFLECTOR_COUNT);
    for row in partitions.iter_mut().flat_map(|senders| &mut senders.rows) {
        let Some(&(count, _)) = find_key(row).and_then(|key| counts.get(&key)) else { continue };
        let min_count = match is_stream_port(row.source_port) {
            true => MIN_STREAM_PORT_REFLECTOR_COUNT,
            false => MIN_REFLECTOR_COUNT,
        };
        if row.vector == Vector::Gre {
            row.purpose = if count >= min_count { Purpose::Unserved } else { row.purpose };
        } else if count >= min_count {
            (row.vector, row.purpose) = (Vector::UdpReflection, Purpose::Answer);
        } else if row.source_port < FIRST_EPHEMERAL_PORT {
            row.vector = Vector::UdpReflection;
        }
    }
}
