//! Whether the traffic of one sender to one target is innocent or suspect.

use sodalis_sketch::Vector;

use super::classify::{Purpose, QUIC_PORT};
use super::partition::EpochContext;
use super::profile::{Flows, Profile, Size};
use super::row::{FloodRow, compute_mean_packets, sum_samples};
use super::senders::Sender;
use super::shapes::{Shape, find_shape};
use crate::address::AddressFamily;

/// The factor by which a sender exceeds its usual rate to be *new*, and the same for a shape of which
/// legitimate senders have much traffic.
pub const MIN_GROWTH: f32 = 4.0;
pub const MIN_AMBIGUOUS_GROWTH: f32 = 32.0;
/// The most by which a sender is taken to exceed a usual rate that was dropped, if it is like innocent senders.
const MAX_FORGOTTEN_GROWTH: f32 = 8.0 * MIN_AMBIGUOUS_GROWTH;
/// The most requests of the clients behind one NAT address, in `flood_min_source_packets_per_second`.
const MAX_CLIENT_RATE: f32 = 20.0;
/// The packets a second of a voice or game stream, and of a stream of larger packets with one length.
const STREAM_RATES: [f32; 2] = [50.0, 200.0];
/// Ports are random if streams would have left this many pairs of samples in the same flow.
const MIN_EXPECTED_PAIRS: f32 = 9.0;
/// A bot's own connections leave at most one in this many of its samples.
const MIN_SAMPLES_PER_STRAY_SEGMENT: f32 = 128.0;
/// Resolvers accept answers of at most 1,232 bytes, which make packets of at most this length.
const MAX_REQUESTED_DNS_BYTES: u16 = 1280;

pub enum Verdict {
    /// Too little traffic to tell.
    Unknown,
    /// It would be a suspect, but its usual rate may have been dropped.
    Forgotten,
    /// Legitimate traffic. It raises the requirements for the suspects of this shape and target,
    /// because sampling hides the same signs of innocence in some other senders.
    Innocent(Shape),
    Suspect(Shape, Suspicion),
}

#[derive(Clone, Copy)]
pub struct Suspicion {
    /// Whether it meets the higher requirements that apply beside innocent senders.
    pub is_certain: bool,
    /// Whether only a tool sends such packets.
    pub is_crafted: bool,
    /// Whether it is a stream that is too slow to add to a flood. It may still be part of one.
    pub is_slow: bool,
    /// Whether a [`Shape::Stream`] is a [`Shape::OtherStream`] too, in case each bot has its own length.
    pub is_other_stream: bool,
    /// Whether a NAT address or a resolver within a crowd of clients would leave the same records.
    pub is_like_client: bool,
    /// The one destination port of a sender with many flows.
    pub request_port: Option<u16>,
    /// The same of a [`Shape::Stream`].
    pub stream_port: Option<u16>,
    /// Its part of the proof that the ports of its group are random. It is 1 if none is needed.
    pub proof: f32,
    /// Whether legitimate peers send such traffic, so that only their contacts spare them.
    pub may_be_requested: bool,
    /// Whether `may_lack_contact` holds, and the filters of contacts do not refute it.
    pub may_have_dropped_contact: bool,
    /// Whether the member may have lost a contact with it, or the entry by which it is an established sender.
    pub may_lack_contact: bool,
    pub may_lack_history: bool,
}

/// Judges the `rows` of one vector from `sender` to one target, which may be one address.
pub fn judge_rows<F: AddressFamily>(
    rows: &[FloodRow<F>],
    sender: &Sender,
    is_one_address: bool,
    context: &EpochContext<F>,
) -> Verdict {
    let profile = Profile::from_rows(rows);
    let flows = match profile.purpose {
        Purpose::Control | Purpose::Unserved | Purpose::Amplified | Purpose::Answer => {
            Flows::default()
        }
        _ => Flows::from_rows(rows, context.rules.epoch_seconds),
    };
    let Some((shape, has_streams)) = find_shape(rows, &profile, &flows, is_one_address)
        .filter(|(shape, _)| sender.is_host || shape.is_unambiguous())
    else {
        return Verdict::Unknown;
    };
    let (samples, packets) = (sum_samples(rows), compute_mean_packets(rows));
    let case = Case { rows, sender, context, profile, flows, shape, samples, packets };
    if has_streams || case.is_innocent() { Verdict::Innocent(shape) } else { case.weigh_evidence() }
}

struct Case<'a, F: AddressFamily> {
    rows: &'a [FloodRow<F>],
    sender: &'a Sender,
    context: &'a EpochContext<'a, F>,
    profile: Profile,
    flows: Flows,
    shape: Shape,
    samples: f32,
    /// In an epoch.
    packets: f32,
}

impl<F: AddressFamily> Case<'_, F> {
    fn reaches_rate(&self, factor: f32) -> bool {
        self.packets >= factor * self.context.rules.flood_min_source_packets
    }

    /// Few samples overstate the rate of some senders in a crowd, by up to two standard errors.
    fn clearly_reaches_rate(&self, factor: f32) -> bool {
        self.reaches_rate(factor / (1.0 - 2.0 / self.samples.max(9.0).sqrt()))
    }

    fn reaches_samples(&self, factor: f32) -> bool {
        self.samples >= factor * self.context.rules.get_direct_min_samples()
    }

    /// See [`Suspicion::proof`].
    fn compute_proof(&self) -> f32 {
        let is_large = self.profile.length.is_some() && self.profile.size >= Size::Medium;
        let stream_rate = STREAM_RATES[usize::from(is_large)];
        match self.flows.are_many && !self.flows.are_lasting && self.shape != Shape::Lookups {
            true => self.flows.expected_pairs * stream_rate / MIN_EXPECTED_PAIRS,
            false => 1.0,
        }
    }

    fn is_oversized(&self) -> bool {
        let mut rows = self.rows.iter().filter(|row| row.purpose == Purpose::Amplified);
        rows.all(|row| row.is_fragment() || row.packet_bytes > MAX_REQUESTED_DNS_BYTES)
    }

    /// Returns whether only a tool sends such packets. No earlier traffic and no request excuses them.
    fn is_crafted(&self) -> bool {
        let (Profile { purpose, size, length, port, .. }, vector) =
            (&self.profile, self.rows[0].vector);
        match self.shape {
            Shape::Control => {
                vector == Vector::Tcp || (vector == Vector::Syn && *size == Size::Bare)
            }
            // No client asks a public server for the same large answer a hundred times a second.
            Shape::Amplified if matches!(vector, Vector::Dns | Vector::Ntp) => {
                (length.is_some() || self.is_oversized())
                    && self.reaches_samples(1.0)
                    && self.reaches_rate(1.0)
            }
            _ if length.is_none() || self.flows.are_lasting => false,
            Shape::ManyFlows | Shape::Spray if *purpose == Purpose::Segment => {
                !matches!(size, Size::Header | Size::Full)
                    && self.reaches_samples(3.0)
                    && self.sender.mixed_samples
                        <= 1.0 + self.samples / MIN_SAMPLES_PER_STRAY_SEGMENT
            }
            Shape::ManyFlows | Shape::Spray if self.flows.are_many => {
                (*size == Size::Medium || (port.is_none() && self.flows.has_many_source_ports))
                    && self.compute_proof() >= 1.0
            }
            _ => false,
        }
    }

    /// See [`Suspicion::may_be_requested`].
    fn may_be_requested(&self, proof: f32) -> bool {
        let Self { flows, profile, .. } = self;
        match (self.shape, self.rows[0].vector) {
            (Shape::Control, _) => false,
            (Shape::Amplified, Vector::Dns) => !self.is_oversized(),
            // Each side of a conversation keeps its port for more than a packet.
            (Shape::ManyFlows | Shape::Spray, Vector::Udp) => {
                profile.port.is_some()
                    || !flows.has_many_source_ports
                    || flows.are_lasting
                    || proof < 1.0
            }
            _ => true,
        }
    }

    fn is_innocent(&self) -> bool {
        let Self {
            rows,
            sender,
            profile,
            shape,
            context: EpochContext { contacts, rules, .. },
            ..
        } = self;
        let has_mixed_lengths = profile.length.is_none() && !profile.has_similar_lengths;
        let is_known_peer = sender.history.is_established && sender.history.has_carried_data;
        let is_excused = match profile.purpose {
            Purpose::Segment if *shape == Shape::OtherStream && sender.history.has_carried_data => {
                true
            }
            Purpose::Segment => sender.mixed_samples > 0.0 || has_mixed_lengths,
            // A QUIC connection has short packets after its full first ones.
            Purpose::Datagram if profile.port == Some(QUIC_PORT) => {
                has_mixed_lengths && profile.size < Size::Full
            }
            // Clients keep retrying while their server is down, but not while it accepts their connections.
            Purpose::Control
                if sender.connects_during_syns && self.reaches_rate(MAX_CLIENT_RATE) =>
            {
                is_known_peer && sender.growth <= MIN_AMBIGUOUS_GROWTH
            }
            Purpose::Control => is_known_peer,
            // A poller walks through an agent's tables, and an attacker repeats the request with the longest answer.
            Purpose::Amplified if rows[0].vector == Vector::Snmp => has_mixed_lengths,
            _ if matches!(rows[0].vector, Vector::SynAck | Vector::TcpReply) => {
                is_known_peer
                    || contacts.contains_contact(rules.contact_key.hash_server(rows[0].get_host()))
            }
            _ => false,
        };
        let is_requested = |row: &FloodRow<F>| {
            contacts.contains_contact(
                rules.contact_key.hash_peer(row.get_host(), row.get_destination_prefix()),
            )
        };
        let is_excused = is_excused || (*shape != Shape::Control && rows.iter().any(is_requested));
        sender.carries_data || (is_excused && !self.is_crafted())
    }

    fn weigh_evidence(&self) -> Verdict {
        let &Self { sender, shape, ref profile, .. } = self;
        let (vector, is_crafted, proof) =
            (self.rows[0].vector, self.is_crafted(), self.compute_proof());
        let [required, other_stream] =
            [shape, Shape::OtherStream].map(|it| it.get_requirements(vector));
        let is_stream = matches!(shape, Shape::Stream(_) | Shape::OtherStream);
        let has_samples = match shape {
            Shape::Amplified | Shape::Answers => {
                self.samples >= self.context.rules.get_reflector_min_samples()
            }
            _ => self.reaches_samples(1.0),
        };
        let min_growth = match shape {
            Shape::Control | Shape::Unserved | Shape::Amplified | Shape::Answers => MIN_GROWTH,
            _ if is_crafted => MIN_GROWTH,
            Shape::Stream(_) if profile.size == Size::Medium => MIN_AMBIGUOUS_GROWTH,
            // No growth makes an established sender a suspect for what legitimate senders do in a surge.
            _ if sender.history.is_established => f32::INFINITY,
            _ => MIN_AMBIGUOUS_GROWTH,
        };
        let has_rate = self.reaches_rate(if is_stream { 1.0 } else { required.min_rate });
        if !(has_samples && has_rate && sender.growth > min_growth) {
            // The target is a resolver, or receives streams.
            let casts_doubt = shape == Shape::Lookups || (is_stream && has_samples && has_rate);
            return match has_samples && has_rate && sender.history.is_upper_bound {
                _ if casts_doubt => Verdict::Innocent(shape),
                true => Verdict::Forgotten,
                false => Verdict::Unknown,
            };
        }
        // These may be the acknowledgements of a download.
        let has_quic_headers = profile.port == Some(QUIC_PORT) && profile.size <= Size::Header;
        let stream_rate = if has_quic_headers { other_stream.min_rate } else { required.min_rate };
        let is_fast = self.reaches_rate(other_stream.min_rate);
        let has_certain_samples = self.reaches_samples(required.certain_samples);
        let is_certain = match shape {
            _ if is_stream => self.reaches_rate(4.0 * other_stream.min_rate),
            _ if is_crafted => shape != Shape::Control || self.reaches_samples(2.0),
            Shape::Amplified if vector == Vector::Fragment => self.reaches_samples(2.0),
            Shape::Amplified => {
                has_certain_samples && (profile.has_similar_lengths || self.is_oversized())
            }
            Shape::ManyFlows | Shape::Spray if vector == Vector::Udp && profile.port.is_none() => {
                proof >= 1.0
            }
            _ => has_certain_samples && sender.mixed_samples == 0.0 && proof >= 1.0,
        };
        let is_light = !sender.is_host || !self.clearly_reaches_rate(MAX_CLIENT_RATE);
        let is_like_client = match shape {
            Shape::Control => is_light && profile.size <= Size::Header,
            Shape::ManyFlows | Shape::Spray => {
                let has_downloads = profile.purpose == Purpose::Segment
                    && (self.flows.are_lasting || self.flows.are_repeated);
                profile.port.is_some() && (is_light || profile.length.is_none() || has_downloads)
            }
            _ => shape == Shape::OtherStream,
        };
        // A trunk or a NAT address has several slow streams.
        let has_slow_flows = self.flows.count > 1
            && self.flows.flow_rate < STREAM_RATES[1]
            && (profile.length.is_none() || profile.size <= Size::Small);
        let EpochContext { contacts, rules, .. } = self.context;
        let may_be_requested = !is_crafted && self.may_be_requested(proof);
        let may_lack_contact = may_be_requested && contacts.may_lack_contact(self.rows, rules);
        let suspicion = Suspicion {
            is_certain,
            is_crafted,
            is_slow: is_stream
                && (has_slow_flows || !(is_fast || self.clearly_reaches_rate(stream_rate))),
            is_other_stream: matches!(shape, Shape::Stream(_))
                && (vector == Vector::Udp && profile.size < Size::Full)
                && is_fast,
            is_like_client: is_like_client && !is_crafted,
            request_port: profile.port.filter(|_| matches!(shape, Shape::ManyFlows | Shape::Spray)),
            stream_port: profile.port.filter(|_| matches!(shape, Shape::Stream(_))),
            proof,
            may_be_requested,
            may_lack_contact,
            may_have_dropped_contact: may_lack_contact
                && contacts.may_have_dropped_contact(self.rows, rules),
            may_lack_history: (!is_crafted && !shape.is_reflection())
                && (sender.history.is_upper_bound && sender.growth <= MAX_FORGOTTEN_GROWTH),
        };
        Verdict::Suspect(shape, suspicion)
    }
}
