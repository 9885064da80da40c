//! The unit of evidence against a sender.

use sodalis_sketch::Vector;

use super::buckets::{Buckets, Span, TICKS_PER_EPOCH, Volume};
use super::classify::Purpose;
use super::feeds::FeedReturn;
use super::traffic_key::{Destination, TrafficKey};
use crate::address::AddressFamily;
use crate::count::counter::FamilyObservation;
use crate::settings::Rules;

/// The time over which a record counts if neither it nor its exporter's settings state a duration.
/// It is the usual active timeout, and a shorter real one gives the same steady rate.
pub const ASSUMED_DURATION_MILLIS: u32 = 60_000;

const IS_INITIAL: u8 = 1;
const IS_UNUSED: u8 = 2;
const IS_FOLDED: u8 = 4;
const HAS_MIXED_LENGTHS: u8 = 8;
const IS_RETURNING: u8 = 16;
const HAS_NEW_PEER: u8 = 32;

/// One record, or several of one host that were folded together.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub struct FloodRow<F: AddressFamily> {
    host: F::Host,
    pub destination: F::Address,
    /// The sampled packets, or the part of them that fits into the flood window.
    pub samples: f32,
    pub estimated_packets: f32,
    pub source_port: u16,
    pub port: u16,
    pub packet_bytes: u16,
    /// The [`Span`] in the epoch of its arrival.
    ticks: [u16; 2],
    /// The epochs since its arrival.
    pub age: u8,
    /// [`IS_INITIAL`], [`IS_UNUSED`], [`IS_FOLDED`], [`HAS_MIXED_LENGTHS`], [`IS_RETURNING`] and [`HAS_NEW_PEER`].
    flags: u8,
    /// The vector to whose totals it was added.
    counted_vector: Option<Vector>,
    /// The vector that its sender is accused of, given the other rows.
    pub vector: Vector,
    pub purpose: Purpose,
    pub flow_kind: FlowKind,
}

/// What the ports of a row identify.
#[derive(Clone, Copy, PartialEq)]
pub enum FlowKind {
    Portless,
    Tcp,
    Udp,
    /// The row stands for several flows.
    Folded,
}

impl<F: AddressFamily> FloodRow<F> {
    /// Returns the part of `observation` that is recent enough to count, if it has a vector. The
    /// warm-up of its feed has ended `warm_epoch_count` epochs before the end of the open epoch.
    #[inline(always)]
    pub fn from_observation(
        observation: &FamilyObservation<F>,
        warm_epoch_count: u32,
        rules: &Rules,
    ) -> Option<Self> {
        let (vector, purpose) = observation.get_flood_class()?;
        let assumed_millis = if rules.has_baselines() { ASSUMED_DURATION_MILLIS } else { 0 };
        let duration_millis = observation.get_duration_millis().unwrap_or(assumed_millis);
        let convert_millis = |millis: i64| (millis as f32 * rules.ticks_per_milli) as u32;
        let length = convert_millis(duration_millis.into()).max(1);
        // A single packet at the very start of an epoch belongs to that epoch.
        let newest = convert_millis(
            1000 * i64::from(rules.epoch_seconds) - observation.get_end_millis() - 1,
        ) + u32::from(length > 1);
        let oldest = newest.saturating_add(length).min(rules.bucket_count * TICKS_PER_EPOCH);
        let counted_length = oldest.checked_sub(newest).filter(|&ticks| ticks > 0)?;
        let window_epochs = rules.flood_window_epochs.max(1);
        let sample_epochs = (length / TICKS_PER_EPOCH).max(window_epochs);
        let warm_epoch_count = match purpose {
            Purpose::Control | Purpose::Amplified => warm_epoch_count,
            _ => warm_epoch_count.saturating_sub(rules.added_warm_up_epochs),
        };
        // A delta that keeps its flow's start time has its true rate from the third export on.
        let is_initial = oldest > warm_epoch_count.saturating_mul(TICKS_PER_EPOCH)
            || (observation.predates_exporter() && warm_epoch_count < 3 * rules.bucket_count);
        let mut samples = observation.sampled_packets as f32;
        let mut estimated_packets = samples * observation.sampling_interval as f32;
        if length > 1 {
            samples = samples * window_epochs as f32 / sample_epochs as f32;
            estimated_packets *= counted_length as f32 / length as f32;
        }
        Some(Self {
            host: observation.host,
            destination: observation.destination,
            samples,
            estimated_packets,
            source_port: observation.source_port,
            port: observation.port,
            packet_bytes: observation.packet_bytes,
            ticks: [newest as u16, oldest as u16],
            age: 0,
            flags: (u8::from(is_initial) * IS_INITIAL)
                | (u8::from(observation.has_unused_destination()) * IS_UNUSED)
                | (u8::from(observation.has_mixed_lengths()) * HAS_MIXED_LENGTHS),
            counted_vector: (purpose != Purpose::Lookup).then_some(vector),
            vector,
            purpose,
            flow_kind: observation.get_flow_kind(),
        })
    }

    pub fn get_host(&self) -> u64 {
        { self.host }.into()
    }

    pub fn get_source(&self) -> u64 {
        F::get_source(self.get_host())
    }

    /// Returns whether it arrived in the open epoch.
    pub fn is_current(&self) -> bool {
        self.age == 0
    }

    /// Returns whether it began before its feed's warm-up ended.
    pub fn is_initial(&self) -> bool {
        self.flags & IS_INITIAL != 0
    }

    pub fn find_return(&self) -> Option<FeedReturn> {
        let has_new_peer = self.flags & HAS_NEW_PEER != 0;
        (self.flags & IS_RETURNING != 0).then_some(FeedReturn { has_new_peer })
    }

    pub fn set_returning(&mut self, FeedReturn { has_new_peer }: FeedReturn) {
        self.flags |= IS_RETURNING | (u8::from(has_new_peer) * HAS_NEW_PEER);
    }

    pub fn has_unused_destination(&self) -> bool {
        self.flags & IS_UNUSED != 0
    }

    /// Returns the length of its packets, unless they are known to differ.
    pub fn get_exact_length(&self) -> Option<u16> {
        (self.flags & HAS_MIXED_LENGTHS == 0).then_some(self.packet_bytes)
    }

    pub fn get_span(&self) -> Span {
        let [newest, oldest] =
            self.ticks.map(|ticks| u32::from(ticks) + u32::from(self.age) * TICKS_PER_EPOCH);
        Span { newest, oldest }
    }

    pub fn get_volume(&self) -> Volume {
        let packets = self.estimated_packets;
        Volume { packets, bytes: packets * f32::from(self.packet_bytes) }
    }

    #[inline(always)]
    pub fn add_to_buckets(&self, buckets: &mut Buckets) {
        buckets.add_volume(self.get_volume(), self.get_span(), self.is_current());
    }

    pub fn get_destination_prefix(&self) -> u64 {
        F::get_destination_prefix(self.destination)
    }

    /// Returns the totals to which it was added.
    pub fn get_key(&self) -> TrafficKey {
        TrafficKey::new(Destination::Prefix(self.get_destination_prefix()), self.counted_vector)
    }

    pub fn get_address_key(&self) -> TrafficKey {
        let (prefix, address) = (self.get_destination_prefix(), F::fold_address(self.destination));
        TrafficKey::new(Destination::Address(prefix, address), self.counted_vector)
    }

    /// Returns the vector in its votes. A reflector's later fragments need a rate limit of their own.
    pub fn get_reported_vector(&self) -> Vector {
        if self.is_fragment() && self.vector.is_reflection() {
            Vector::Fragment
        } else {
            self.vector
        }
    }

    /// Most hosts with a single sample never return. Only a server's are worth a usual rate, because two of them
    /// could make it a reflector; and those of DNS and NTP clients, whose retries look like a flood.
    pub fn needs_usual_rate(&self) -> bool {
        match self.purpose {
            Purpose::Datagram => matches!(self.port, 53 | 123),
            purpose => matches!(purpose, Purpose::Amplified | Purpose::Answer),
        }
    }

    pub fn is_fragment(&self) -> bool {
        self.counted_vector == Some(Vector::Fragment)
    }

    pub fn is_icmp_fragment(&self) -> bool {
        self.vector == Vector::Icmp && self.source_port == 1
    }

    /// The rows of a host are ordered by this.
    pub fn get_vector_and_destination(&self) -> (Vector, F::Address) {
        (self.vector, self.destination)
    }

    pub fn get_flow(&self) -> (F::Address, u16, u16) {
        (self.destination, self.port, self.source_port)
    }

    /// Returns whether it stands for several records.
    pub fn is_folded(&self) -> bool {
        self.flags & IS_FOLDED != 0
    }

    /// Returns whether both rows add to the same buckets of the same totals.
    #[inline(always)]
    pub fn has_totals_of(&self, other: &Self) -> bool {
        let get_fields = |row: &Self| {
            (row.destination, row.ticks, row.packet_bytes, row.flags, row.vector, row.purpose)
        };
        get_fields(self) == get_fields(other)
    }

    /// Adds `other`, which arrived in the same epoch.
    pub fn fold_row(&mut self, other: &Self) {
        let volume = self.get_volume() + other.get_volume();
        let is_mixed = self.get_exact_length() != other.get_exact_length();
        self.flags |= IS_FOLDED | (u8::from(is_mixed) * HAS_MIXED_LENGTHS);
        self.samples += other.samples;
        self.estimated_packets = volume.packets;
        self.packet_bytes = (volume.bytes / volume.packets).round() as u16;
        self.ticks = [self.ticks[0].min(other.ticks[0]), self.ticks[1].max(other.ticks[1])];
        if (self.source_port, self.port) != (other.source_port, other.port) {
            self.flow_kind = FlowKind::Folded;
        }
    }
}

pub fn sum_samples<F: AddressFamily>(rows: &[FloodRow<F>]) -> f32 {
    rows.iter().map(|row| row.samples).sum()
}

/// Returns the estimated packets of `rows` in an epoch, on average from the first to the last.
pub fn compute_mean_packets<'a, F: AddressFamily>(
    rows: impl IntoIterator<Item = &'a FloodRow<F>>,
) -> f32 {
    let mut packets = 0.0;
    let spans = rows.into_iter().inspect(|row| packets += row.estimated_packets);
    let span = spans.map(FloodRow::get_span).reduce(Span::extend_to);
    span.map_or(0.0, |span| packets / span.count_epochs())
}

/// Splits `rows`, which are sorted by host, by their host without its last `shift` bits.
pub fn split_by_prefix<F: AddressFamily>(
    rows: &[FloodRow<F>],
    shift: u32,
) -> impl Iterator<Item = &[FloodRow<F>]> + Clone {
    rows.chunk_by(move |a, b| a.get_host() >> shift == b.get_host() >> shift)
}
