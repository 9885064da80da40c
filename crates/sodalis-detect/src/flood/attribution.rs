//! Deciding which suspects together are a flood of an address, a prefix or a region.

use std::ops::Range;

use foldhash::{HashMap, HashSet};
use sodalis_sketch::Vector;

use super::buckets::{Buckets, Volume};
use super::classify::{Purpose, is_peer_port, is_stream_port};
use super::contacts::DroppedContact;
use super::crowds::{CrowdSurvey, Crowds};
use super::destinations::{Surge, Surges};
use super::partition::EpochContext;
use super::postponed_votes::{PortState, PortStates};
use super::row::FloodRow;
use super::senders::Senders;
use super::shapes::Shape;
use super::staggered_exports::FirstExports;
use super::traffic_key::TrafficKey;
use super::vector_parts::VectorParts;
use super::verdicts::{MIN_GROWTH, Suspicion, Verdict, judge_rows};
use crate::address::AddressFamily;
use crate::count::classify::FIRST_EPHEMERAL_PORT;
use crate::scan::row::SaturatingSet;
use crate::settings::Rules;

/// The suspects on whom one innocent sender, and one slow sender, casts doubt. If that covers all
/// suspects of a group, only the certain ones count.
const DOUBTS_PER_INNOCENT: u32 = 32;
const DOUBTS_PER_SLOW_SENDER: u32 = 2;
/// The suspects that are known to be no contacts, from which the other suspects of their group are none either.
const MIN_VERIFIED_SUSPECT_COUNT: u32 = 16;
/// The innocent hosts of one source whose control packets surge, from which its other hosts are taken to retry too.
const MIN_RETRYING_HOST_COUNT: u32 = 4;
/// The load in packets from which three bulk transfers are a flood.
const OVERWHELMING_LOAD: f32 = 3.0;
/// The load from which one sender of SYN-ACKs or of unserved packets suffices, which is a whole threshold.
const WHOLE_LOAD: f32 = 4.0;
/// Beside a flood of requests to some ports, the suspects on all other ports need this load together.
const MIN_OTHER_PORT_LOAD: f32 = 0.5;
/// A kind of reflector joins the flood of other kinds if it has this load, or this many senders.
const MIN_JOINING_LOAD: f32 = 1.0 / 16.0;
const MIN_JOINING_SENDER_COUNT: u32 = 6;
/// The sources with one UDP source port from which they are reflectors however little each sends,
/// and the same for a port of [`is_stream_port`].
const MIN_REFLECTOR_COUNT: u32 = 64;
const MIN_STREAM_PORT_REFLECTOR_COUNT: u32 = 256;
/// The sources with one port below the ephemeral range from which none of them is blocked.
const MIN_POSSIBLE_REFLECTOR_COUNT: u32 = 16;
/// The votes for the senders of a port wait if their further exports will bring this part of those counts.
const MIN_EXPECTED_FRACTION: f32 = 3.0 / 4.0;
/// The peers of one application use a range of up to this many ports on both sides.
const PEER_PORT_COUNT: u16 = 32;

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
            Self::Address => (surges.by_key.get(&row.get_address_key()))
                .is_some_and(|surge| surge.main_address == self.get_target(row)),
            Self::Prefix => surges.address_excess.get(&row.get_key()).is_none_or(|&packets| {
                packets < surges.by_key[&row.get_key()].excess.packets / 2.0
            }),
            Self::Region => false,
        }
    }

    fn find_surge<F: AddressFamily>(self, row: &FloodRow<F>, surges: &Surges) -> Option<Surge> {
        surges.by_key.get(&self.get_key(row)).copied()
    }
}

/// The senders with one target, vector and shape are judged together.
type GroupKey = (u128, Vector, Shape);

#[derive(Default)]
struct Suspects {
    count: u32,
    /// Without the slow ones. The hosts of one source count once, because they may be one provider's servers.
    independent_count: u32,
    last_source: Option<u64>,
    /// The sum of [`Suspicion::proof`].
    proof: f32,
    /// Their traffic, as a fraction of what a flood of their shape needs.
    load: Buckets,
    /// The part of `load` with each [`Suspicion::request_port`] or [`Suspicion::stream_port`].
    port_loads: HashMap<u16, Buckets>,
}

impl Suspects {
    fn merge_suspects(&mut self, other: &Self) {
        self.count += other.count;
        self.independent_count += other.independent_count;
        self.proof += other.proof;
        self.load.merge_buckets(&other.load);
        for (&port, load) in &other.port_loads {
            self.port_loads.entry(port).or_default().merge_buckets(load);
        }
    }

    /// Returns the ports whose requests are a flood by themselves, unless the other suspects add much.
    fn find_flooded_ports(&self) -> Option<HashSet<u16>> {
        let get_load = |peak: Volume| peak.packets.max(peak.bytes);
        let (mut ports, mut total) = (HashSet::default(), Buckets::default());
        for (&port, load) in self.port_loads.iter().filter(|it| get_load(it.1.find_peak()) >= 1.0) {
            ports.insert(port);
            total.merge_buckets(load);
        }
        let other_load = get_load(self.load.find_peak_without(&total));
        (!ports.is_empty() && other_load < MIN_OTHER_PORT_LOAD).then_some(ports)
    }
}

/// Which suspects of a group take part in its flood.
struct Flood {
    needs_certainty: bool,
    is_stream: bool,
    /// See [`Suspects::find_flooded_ports`].
    ports: Option<HashSet<u16>>,
}

impl Flood {
    fn includes_suspect(&self, suspicion: &Suspicion) -> bool {
        let port = suspicion.request_port.or(suspicion.stream_port);
        let has_port = |ports: &HashSet<u16>| {
            // If all fast streams share a port, their length ties no slow stream to another port to them.
            (self.is_stream && !suspicion.is_slow) || port.is_some_and(|it| ports.contains(&it))
        };
        (suspicion.is_certain || !self.needs_certainty) && self.ports.as_ref().is_none_or(has_port)
    }
}

#[derive(Default)]
struct Group {
    /// Whether the target is flooded with the vector even without these senders.
    is_flooded: bool,
    doubt_count: u32,
    all: Suspects,
    certain: Suspects,
}

/// The rows that one suspect has in a group.
struct Suspect {
    key: GroupKey,
    rows: Range<usize>,
    suspicion: Suspicion,
}

/// The verdicts on the senders of one partition.
#[derive(Default)]
struct Survey {
    groups: HashMap<GroupKey, Group>,
    suspects: Vec<Suspect>,
    crowds: CrowdSurvey,
    /// See [`Senders::unjudged_count`].
    unjudged_count: usize,
    /// See [`Senders::dropped_contacts`].
    dropped_contacts: Vec<DroppedContact>,
}

/// Sets [`Senders::is_attributed`] in all `partitions`. The `flooded_keys` exceed their threshold
/// whatever the suspects add. Returns the surges with attributed rows, and the traffic of those. Adds the
/// shared source ports to `ports`.
pub fn attribute_floods<F: AddressFamily>(
    partitions: &mut [Senders<F>],
    flooded_keys: &HashSet<TrafficKey>,
    ports: &mut PortStates,
    context: &EpochContext<F>,
) -> HashMap<TrafficKey, VectorParts> {
    let mut attributed = HashMap::<_, VectorParts>::default();
    mark_shared_source_ports(partitions, Scope::Address, ports, context.rules);
    mark_shared_source_ports(partitions, Scope::Region, ports, context.rules);
    let row_count = partitions.iter().map(|senders| senders.rows.len()).sum();
    let parallelism = context.parallelism.limit_to_elements(row_count);
    for scope in [Scope::Address, Scope::Prefix, Scope::Region] {
        let mut surveys =
            parallelism.map_tasks(partitions.iter(), |it| judge_senders(it, scope, context));
        remove_unverified_suspects(&mut surveys);
        let crowds = Crowds::from_surveys(
            surveys.iter().map(|it| &it.crowds).zip(&*partitions),
            context.surges,
        );
        parallelism.map_tasks(surveys.iter_mut().zip(&*partitions), |(survey, senders)| {
            survey.suspects.retain(|Suspect { rows, suspicion, .. }| {
                !crowds.contains_suspect(scope.get_key(&senders.rows[rows.start]), suspicion)
            });
            add_up_suspects(survey, senders, scope, flooded_keys, context);
        });
        let floods = select_floods(&surveys);
        for (senders, survey) in partitions.iter_mut().zip(surveys) {
            senders.unjudged_count = senders.unjudged_count.max(survey.unjudged_count);
            senders.dropped_contacts.extend(survey.dropped_contacts);
            let is_flooder = |Suspect { key, suspicion, .. }: &Suspect| {
                floods.get(key).is_some_and(|flood| flood.includes_suspect(suspicion))
                    // Only a shared length ties a slow stream to the flood.
                    && !(suspicion.is_slow && key.2 == Shape::OtherStream)
            };
            for index in survey.suspects.into_iter().filter(is_flooder).flat_map(|it| it.rows) {
                if !std::mem::replace(&mut senders.is_attributed[index], true) {
                    let row = &senders.rows[index];
                    let parts = attributed.entry(scope.get_key(row)).or_default();
                    row.add_to_buckets(parts.entry(row.get_reported_vector()).or_default());
                }
            }
        }
    }
    attributed.retain(|key, _| context.surges.by_key.contains_key(key));
    attributed
}

/// Judges the rows of `senders` that are not attributed yet, for each target of `scope`.
fn judge_senders<F: AddressFamily>(
    senders: &Senders<F>,
    scope: Scope,
    context: &EpochContext<F>,
) -> Survey {
    let (mut survey, mut rows) = (Survey::default(), Vec::new());
    let get_target = |row: &FloodRow<F>| (scope.get_target(row), row.vector);
    let mut retrying_counts = HashMap::<_, u32>::default();
    for sender in senders.senders.iter().filter(|it| it.needs_verdict) {
        let mut end = sender.rows.start;
        for run in senders.rows[sender.rows.clone()].chunk_by(|a, b| get_target(a) == get_target(b))
        {
            let indices = end..end + run.len();
            end = indices.end;
            senders.copy_open_rows(indices.clone(), &mut rows);
            let Some((target, vector)) = rows.first().map(get_target) else { continue };
            let mut cast_doubt = |vector, shape| {
                survey.groups.entry((target, vector, shape)).or_default().doubt_count +=
                    DOUBTS_PER_INNOCENT;
            };
            // Sampling hides the first fragments of some other senders with the same traffic.
            if rows.iter().any(|row| row.is_fragment() && !row.vector.is_reflection()) {
                cast_doubt(Vector::Fragment, Shape::Amplified);
            }
            let verdict = judge_rows(&rows, sender, scope == Scope::Address, context);
            if !matches!(verdict, Verdict::Suspect(..)) && sender.growth > MIN_GROWTH {
                survey.crowds.add_spared_sender(scope.get_key(&rows[0]), indices.clone());
            }
            match verdict {
                Verdict::Unknown => {}
                Verdict::Forgotten => survey.unjudged_count += 1,
                // Some of the answers to a resolver are large.
                Verdict::Innocent(Shape::Lookups) => cast_doubt(vector, Shape::Amplified),
                // A NAT address has the connections of many such senders.
                Verdict::Innocent(Shape::OtherStream) if vector != Vector::Udp => {
                    cast_doubt(vector, Shape::OtherStream);
                    cast_doubt(vector, Shape::ManyFlows);
                }
                Verdict::Innocent(shape) => {
                    cast_doubt(vector, shape);
                    if shape == Shape::Control && sender.growth > MIN_GROWTH {
                        let key = (rows[0].get_source(), (target, vector, shape));
                        *retrying_counts.entry(key).or_default() += 1;
                    }
                }
                Verdict::Suspect(shape, suspicion) => {
                    let surge = scope.find_surge(&rows[0], context.surges);
                    let is_initial = surge.is_some_and(|it| it.initial_packets.is_some());
                    let is_trusted = sender.is_initial && surge.is_none_or(|it| it.trusts_warm_up);
                    if is_trusted || (is_initial && !shape.is_unambiguous()) {
                        continue;
                    }
                    if suspicion.may_be_requested && context.contacts.is_sampled() {
                        survey
                            .dropped_contacts
                            .extend(context.contacts.list_dropped_contacts(&rows, context.rules));
                    }
                    survey.crowds.add_suspect(scope.get_key(&rows[0]), &rows, &suspicion);
                    let mut add_suspect = |shape, suspicion| {
                        let (key, rows) = ((target, vector, shape), indices.clone());
                        survey.suspects.push(Suspect { key, rows, suspicion });
                    };
                    add_suspect(shape, suspicion);
                    if suspicion.is_other_stream {
                        let suspicion =
                            Suspicion { is_certain: false, stream_port: None, ..suspicion };
                        add_suspect(Shape::OtherStream, suspicion);
                    }
                }
            }
        }
    }
    // Among a provider's many proxies, sampling leaves some without any sign of their connections.
    survey.suspects.retain(|Suspect { key, rows, suspicion }| {
        let count = retrying_counts.get(&(senders.rows[rows.start].get_source(), *key));
        suspicion.is_crafted || count.is_none_or(|&it| it < MIN_RETRYING_HOST_COUNT)
    });
    survey
}

/// The senders of a group with a suspect whose evidence of innocence may have been lost.
#[derive(Default)]
struct GroupEvidence {
    doubt_count: u32,
    suspect_count: u32,
    /// The suspects that are known to be no contacts.
    verified_count: u32,
}

impl GroupEvidence {
    /// Returns whether the senders whose evidence is whole fail to show that `suspicion` had none.
    fn spares_suspect(&self, suspicion: &Suspicion) -> bool {
        let may_have_contacts =
            self.doubt_count > 0 || self.verified_count < MIN_VERIFIED_SUSPECT_COUNT;
        (suspicion.may_have_dropped_contact && may_have_contacts)
            || (suspicion.may_lack_history && self.doubt_count >= self.suspect_count)
    }
}

/// Judges the suspects whose evidence of innocence may have been lost by the other senders of their group.
fn remove_unverified_suspects(surveys: &mut [Survey]) {
    let suspects = surveys.iter().flat_map(|survey| &survey.suspects);
    let unverified = suspects
        .clone()
        .filter(|it| it.suspicion.may_lack_contact || it.suspicion.may_lack_history);
    let mut groups = HashMap::from_iter(unverified.map(|it| (it.key, GroupEvidence::default())));
    if groups.is_empty() {
        return;
    }
    for (key, group) in surveys.iter().flat_map(|survey| &survey.groups) {
        groups.entry(*key).and_modify(|it| it.doubt_count += group.doubt_count);
    }
    for Suspect { key, suspicion, .. } in suspects {
        groups.entry(*key).and_modify(|it| {
            it.suspect_count += 1;
            it.verified_count += u32::from(!suspicion.may_lack_contact);
        });
    }
    for Survey { suspects, unjudged_count, .. } in surveys {
        let is_spared = |suspect: &mut Suspect| {
            groups.get(&suspect.key).is_some_and(|it| it.spares_suspect(&suspect.suspicion))
        };
        *unjudged_count += suspects.extract_if(.., is_spared).count();
    }
}

fn add_up_suspects<F: AddressFamily>(
    survey: &mut Survey,
    senders: &Senders<F>,
    scope: Scope,
    flooded_keys: &HashSet<TrafficKey>,
    context: &EpochContext<F>,
) {
    let mut rows = Vec::new();
    for Suspect { key: key @ (.., shape), rows: indices, suspicion } in &survey.suspects {
        senders.copy_open_rows(indices.clone(), &mut rows);
        let Group { is_flooded, doubt_count, all, certain } =
            survey.groups.entry(*key).or_default();
        *is_flooded |= flooded_keys.contains(&rows[0].get_key())
            && scope.is_flood_target(&rows[0], context.surges);
        *doubt_count += DOUBTS_PER_SLOW_SENDER * u32::from(suspicion.is_slow);
        for suspects in std::iter::once(all).chain(suspicion.is_certain.then_some(certain)) {
            suspects.count += 1;
            if !suspicion.is_slow {
                let source = rows[0].get_source();
                let is_new_source = suspects.last_source.replace(source) != Some(source);
                suspects.independent_count += u32::from(is_new_source || *shape == Shape::Unserved);
                suspects.proof += suspicion.proof;
                let port = suspicion.request_port.or(suspicion.stream_port);
                let port_load = port.map(|it| suspects.port_loads.entry(it).or_default());
                for load in port_load.into_iter().chain([&mut suspects.load]) {
                    add_load(load, &rows, *shape, scope, context);
                }
            }
        }
    }
}

/// Adds those of `rows` whose vector surges. A steady stream of new senders is therefore no flood.
fn add_load<F: AddressFamily>(
    load: &mut Buckets,
    rows: &[FloodRow<F>],
    shape: Shape,
    scope: Scope,
    context: &EpochContext<F>,
) {
    let min_load = shape.get_requirements(rows[0].vector).min_load;
    for row in rows {
        let Some(surge) = scope.find_surge(row, context.surges) else { continue };
        let Surge { threshold, initial_packets, .. } = surge;
        let required = match scope {
            _ if initial_packets.is_some() => Volume { bytes: f32::INFINITY, ..threshold },
            // Scanners send much to unused space.
            Scope::Region if row.has_unused_destination() => continue,
            // An override keeps a prefix's traffic from flooding its region sooner than the prefix itself.
            Scope::Region => {
                let [own, region] = [row.get_key(), scope.get_key(row)]
                    .map(|key| context.rules.get_flood_threshold::<F>(key.get_destination()));
                threshold * (own.packets / region.packets).max(1.0) * min_load.max(1.0)
            }
            _ if row.has_unused_destination() => threshold * min_load.max(1.0),
            _ => threshold * min_load,
        };
        let fraction = row.get_volume().combine_with(required, |volume, it| volume / it);
        load.add_volume(fraction, row.get_span(), row.is_current());
    }
}

/// Returns the groups that are floods.
fn select_floods(surveys: &[Survey]) -> HashMap<GroupKey, Flood> {
    let mut groups = HashMap::<GroupKey, Group>::default();
    for (key, part) in surveys.iter().flat_map(|survey| &survey.groups) {
        let group = groups.entry(*key).or_default();
        group.is_flooded |= part.is_flooded;
        group.doubt_count += part.doubt_count;
        group.all.merge_suspects(&part.all);
        group.certain.merge_suspects(&part.certain);
    }
    // The load of each target's reflectors of one kind of request, and for `None` of all.
    let mut reflected_loads = HashMap::<(u128, Option<Vector>), f32>::default();
    let mut candidates = Vec::new();
    for (key @ (target, vector, shape), group) in groups {
        let Group { is_flooded, doubt_count, all, certain } = group;
        let needs_certainty = doubt_count >= all.count;
        let suspects = if needs_certainty { certain } else { all };
        let peak = suspects.load.find_peak();
        let min_sender_count = match shape {
            Shape::Stream(_) if peak.packets >= OVERWHELMING_LOAD => 3,
            Shape::Unserved if peak.packets >= WHOLE_LOAD => 1,
            Shape::Answers if peak.packets >= WHOLE_LOAD && vector == Vector::SynAck => 1,
            _ => shape.get_requirements(vector).min_sender_count,
        };
        if suspects.independent_count < min_sender_count || suspects.proof < 1.0 {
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
        for part in
            [Some(get_request_vector(vector)), None].into_iter().filter(|_| shape.is_reflection())
        {
            *reflected_loads.entry((target, part)).or_default() += load;
        }
        let is_stream = matches!(shape, Shape::Stream(_));
        let ports =
            suspects.find_flooded_ports().filter(|_| !is_stream || suspects.port_loads.len() == 1);
        candidates.push((key, load, Flood { needs_certainty, is_stream, ports }));
    }
    candidates.retain(|&((target, vector, shape), load, _)| match shape {
        // One attack often uses many kinds of amplifier. Monitors and pollers get the other answers too.
        Shape::Amplified if vector != Vector::Snmp => reflected_loads[&(target, None)] >= 1.0,
        _ if shape.is_reflection() => {
            reflected_loads[&(target, Some(get_request_vector(vector)))] >= 1.0
        }
        _ => load >= 1.0,
    });
    candidates.into_iter().map(|(key, _, flood)| (key, flood)).collect()
}

/// Returns one vector for all answers to the same forged requests. A closed port resets a SYN.
fn get_request_vector(vector: Vector) -> Vector {
    if matches!(vector, Vector::SynAck | Vector::TcpReply) { Vector::Syn } else { vector }
}

/// Recognizes reflection on any port: many new sources send to one target of `scope` from one UDP port. Game
/// servers do that to a whole region, so there it only keeps flooders from being blocked.
fn mark_shared_source_ports<F: AddressFamily>(
    partitions: &mut [Senders<F>],
    scope: Scope,
    states: &mut PortStates,
    rules: &Rules,
) {
    // Peers and VPN clients share a source port too, but they send to a port of their protocol.
    let find_key = |row: &FloodRow<F>| {
        let is_peer = row.source_port.abs_diff(row.port) < PEER_PORT_COUNT
            || [row.source_port, row.port].into_iter().any(is_peer_port)
            || [row.source_port, row.port].into_iter().all(is_stream_port);
        (row.vector == Vector::Udp && !is_peer).then_some((scope.get_target(row), row.source_port))
    };
    let mut ports = HashMap::<_, FirstExports>::default();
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
                ports.entry(key).or_default().add_row(row);
            }
        }
    }
    // The ports of reflectors, each with whether they are so many that their rates do not matter.
    let mut reflected = HashMap::default();
    for (key @ (_, port), exports) in ports {
        let min_count = if is_stream_port(port) {
            MIN_STREAM_PORT_REFLECTOR_COUNT
        } else {
            MIN_REFLECTOR_COUNT
        };
        let min_possible_count =
            if port < FIRST_EPHEMERAL_PORT { MIN_POSSIBLE_REFLECTOR_COUNT } else { min_count };
        if exports.count_sources() >= min_possible_count {
            reflected.insert(key, exports.count_sources() >= min_count && scope == Scope::Address);
            states.insert(key, PortState::Reflected);
        } else if exports.estimate_final_count(rules)
            >= Some(MIN_EXPECTED_FRACTION * min_possible_count as f32)
        {
            states.insert(key, PortState::Growing);
        }
    }
    for row in partitions.iter_mut().flat_map(|senders| &mut senders.rows) {
        let Some(&is_answer) = find_key(row).and_then(|key| reflected.get(&key)) else { continue };
        row.vector = Vector::UdpReflection;
        if is_answer {
            row.purpose = Purpose::Answer;
        }
    }
}
