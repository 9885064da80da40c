//! Epoch-wide votes that name no source.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Vector;
use crate::attributes::Thermometer;
use crate::flags::{Flag, FlagSet, define_flags};

define_flags! {
    /// A transport protocol that has ports.
    Protocol {
        Tcp = "tcp",
        Udp = "udp",
    }
}

/// A destination port, written as `tcp/23`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Port {
    pub protocol: Protocol,
    pub number: u16,
}

impl fmt::Display for Port {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.protocol, self.number)
    }
}

impl FromStr for Port {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_port = || {
            let (name, number) = text.split_once('/')?;
            let protocol = *Protocol::ALL.iter().find(|protocol| protocol.get_name() == name)?;
            Some(Self { protocol, number: number.parse().ok()? })
        };
        parse_port()
            .filter(|port| port.to_string() == text)
            .ok_or_else(|| format!("expected a port such as \"tcp/23\", got {text:?}"))
    }
}

impl From<Port> for String {
    fn from(port: Port) -> Self {
        port.to_string()
    }
}

impl TryFrom<String> for Port {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// One member's epoch-wide counts. Only their levels enter the sketch.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct ActivityVotes {
    /// The ports to vote for, each with its priority when the capacity is exceeded.
    pub probed_ports: Vec<(Port, u64)>,
    /// Estimated packets a second at flooded destinations, by vector.
    pub flood_rates: BTreeMap<Vector, u64>,
    /// The vectors of floods with randomly spoofed sources.
    pub spoofed_floods: FlagSet<Vector>,
    /// The UDP source ports of reflected floods. They share the capacity of `probed_ports`, and
    /// take priority over them.
    pub reflection_ports: Vec<u16>,
    pub flooded_destination_count: u64,
    /// Distinct probed ports.
    pub probed_port_count: u64,
    /// Distinct probed addresses.
    pub probed_address_count: u64,
    /// Whether the report lacks votes that a limit removed. Building a sketch also sets this vote
    /// if the report exceeds a capacity.
    pub is_incomplete: bool,
}

/// A vector with which at least `min_reporters` members were flooded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flood {
    pub vector: Vector,
    pub min_packets_per_second: u64,
}

/// The epoch-wide facts that at least `min_reporters` members reported. A level of 0 means that
/// too few members reached the lowest threshold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Activity {
    pub probed_ports: Vec<Port>,
    pub floods: Vec<Flood>,
    pub spoofed_floods: FlagSet<Vector>,
    /// The UDP source ports of reflected floods, in ascending order.
    #[serde(default)]
    pub reflection_ports: Vec<u16>,
    pub min_flooded_destinations: u64,
    pub min_probed_ports: u64,
    pub min_probed_addresses: u64,
    /// Whether they dropped votes at a sketch's capacity or a detector's memory limit.
    pub incomplete_reports: bool,
}

/// The votes other than ports: the rates of the first 16 vectors in words 0 and 1, the vectors from
/// index 19 on in word 3, and the rest in word 2. Ledgers hold these words, so no field moves.
pub type SummaryWords = [u64; 4];

/// The bits of each vector in word 3: its rate, and then the vote for a spoofed flood.
const BITS_PER_VECTOR: usize = 6;

const FLOODED_DESTINATIONS: Thermometer = Thermometer { shift: 16, thresholds: &[1, 4, 16, 64] };
const PROBED_PORTS: Thermometer =
    Thermometer { shift: 24, thresholds: &[1, 16, 256, 4_096, 65_536] };
const PROBED_ADDRESSES: Thermometer = Thermometer { shift: 32, thresholds: &[1, 4, 16] };
const INCOMPLETE: Thermometer = Thermometer { shift: 40, thresholds: &[1] };

/// Returns the word index and the code of the rate of `vector`.
fn get_rate_thermometer(vector: Vector) -> (usize, Thermometer) {
    let thresholds = &[1, 100_000, 1_000_000, 10_000_000, 100_000_000];
    match vector.get_index() {
        index @ ..16 => (index / 8, Thermometer { shift: index % 8 * 8, thresholds }),
        index @ 16..19 => {
            (2, Thermometer { shift: 44 + (index - 16) * thresholds.len(), thresholds })
        }
        index => (3, Thermometer { shift: (index - 19) * BITS_PER_VECTOR, thresholds }),
    }
}

/// Returns the word index and the one-bit code of a spoofed flood of `vector`.
fn get_spoofed_code(vector: Vector) -> (usize, Thermometer) {
    let (word_index, shift) = match vector.get_index() {
        index @ ..16 => (2, index),
        index @ 16..19 => (2, index + FLOODED_DESTINATIONS.thresholds.len()),
        _ => (3, get_rate_thermometer(vector).1.get_bit_range().end),
    };
    (word_index, Thermometer { shift, thresholds: &[1] })
}

const _: () = assert!((Vector::ALL.len() - 19) * BITS_PER_VECTOR <= 64, "word 3 is full");

impl ActivityVotes {
    /// Also votes for every port and level that `other` votes for.
    pub(crate) fn add_votes(&mut self, other: &Self) {
        self.probed_ports.extend(&other.probed_ports);
        self.reflection_ports.extend(&other.reflection_ports);
        for (&vector, &other_rate) in &other.flood_rates {
            let rate = self.flood_rates.entry(vector).or_default();
            *rate = other_rate.max(*rate);
        }
        other
            .spoofed_floods
            .iter_flags()
            .for_each(|vector| self.spoofed_floods.insert_flag(vector));
        self.flooded_destination_count =
            self.flooded_destination_count.max(other.flooded_destination_count);
        self.probed_port_count = self.probed_port_count.max(other.probed_port_count);
        self.probed_address_count = self.probed_address_count.max(other.probed_address_count);
        self.is_incomplete |= other.is_incomplete;
    }

    pub(crate) fn encode_summary(&self) -> SummaryWords {
        let mut words = SummaryWords::default();
        for (&vector, &rate) in &self.flood_rates {
            let (word_index, thermometer) = get_rate_thermometer(vector);
            words[word_index] |= thermometer.encode_value(rate);
        }
        for (word_index, code) in self.spoofed_floods.iter_flags().map(get_spoofed_code) {
            words[word_index] |= code.encode_value(1);
        }
        words[2] |= FLOODED_DESTINATIONS.encode_value(self.flooded_destination_count)
            | PROBED_PORTS.encode_value(self.probed_port_count)
            | PROBED_ADDRESSES.encode_value(self.probed_address_count)
            | INCOMPLETE.encode_value(self.is_incomplete.into());
        words
    }
}

impl Activity {
    /// Returns the bits of each level and flag in [`SummaryWords`]; the other bits are unused.
    /// In a valid value, a set bit implies the lower bits of its field.
    pub fn list_summary_fields() -> Vec<Range<usize>> {
        let rates = Vector::ALL.iter().map(|&vector| get_rate_thermometer(vector));
        let counts = [FLOODED_DESTINATIONS, PROBED_PORTS, PROBED_ADDRESSES, INCOMPLETE]
            .map(|code| (2, code));
        let flags = Vector::ALL.iter().copied().map(get_spoofed_code);
        (rates.chain(counts).chain(flags))
            .map(|(word, code)| (word, code.get_bit_range()))
            .map(|(word, bits)| 64 * word + bits.start..64 * word + bits.end)
            .collect()
    }

    /// Returns an activity without ports.
    pub fn from_summary(words: SummaryWords) -> Self {
        let is_spoofed = |vector: &Vector| {
            let (word_index, code) = get_spoofed_code(*vector);
            code.decode_value(words[word_index]) > 0
        };
        let floods = Vector::ALL.iter().map(|&vector| {
            let (word_index, thermometer) = get_rate_thermometer(vector);
            Flood { vector, min_packets_per_second: thermometer.decode_value(words[word_index]) }
        });
        Self {
            probed_ports: Vec::new(),
            reflection_ports: Vec::new(),
            floods: floods.filter(|flood| flood.min_packets_per_second > 0).collect(),
            spoofed_floods: Vector::ALL.iter().copied().filter(is_spoofed).collect(),
            min_flooded_destinations: FLOODED_DESTINATIONS.decode_value(words[2]),
            min_probed_ports: PROBED_PORTS.decode_value(words[2]),
            min_probed_addresses: PROBED_ADDRESSES.decode_value(words[2]),
            incomplete_reports: INCOMPLETE.decode_value(words[2]) > 0,
        }
    }

    /// Returns the smallest counts that are a vote for all of `self`.
    pub fn to_votes(&self) -> ActivityVotes {
        let rates = self.floods.iter().map(|flood| (flood.vector, flood.min_packets_per_second));
        ActivityVotes {
            probed_ports: self.probed_ports.iter().map(|&port| (port, 1)).collect(),
            flood_rates: rates.collect(),
            spoofed_floods: self.spoofed_floods,
            reflection_ports: self.reflection_ports.clone(),
            flooded_destination_count: self.min_flooded_destinations,
            probed_port_count: self.min_probed_ports,
            probed_address_count: self.min_probed_addresses,
            is_incomplete: self.incomplete_reports,
        }
    }
}
