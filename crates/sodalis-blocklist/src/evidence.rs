//! What results say about a source, and the action that follows from it.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};
use sodalis_sketch::{Flag, FlagSet, Kind, Service, Source, Vector};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Block,
    /// The source is a server that an attacker abuses, so only the abused service is limited.
    RateLimit,
    /// The results do not rule out that the source is a reflector, nor name its vector.
    Monitor,
}

impl Action {
    pub const ALL: [Self; 3] = [Self::Block, Self::RateLimit, Self::Monitor];

    /// Returns the name used in JSON.
    pub fn get_name(self) -> &'static str {
        ["block", "rate_limit", "monitor"][self as usize]
    }
}

/// The union of the flags, and the highest levels, that some results state for a /24 or /48.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    pub min_members: u16,
    pub min_packets: u64,
    pub kinds: FlagSet<Kind>,
    pub vectors: FlagSet<Vector>,
    pub services: FlagSet<Service>,
}

impl From<&Source> for Evidence {
    fn from(source: &Source) -> Self {
        let Source { min_members, min_packets, kinds, vectors, services, .. } = *source;
        Self { min_members, min_packets, kinds, vectors, services }
    }
}

impl Evidence {
    pub const CSV_HEADER: &str = "min_members,min_packets,kinds,vectors,services";

    /// Writes the columns of [`Self::CSV_HEADER`]. No field can contain a comma or a quote, or
    /// start a spreadsheet formula.
    pub fn write_csv_columns(&self, output: &mut impl Write) -> io::Result<()> {
        let (kinds, vectors, services) =
            (join_names(self.kinds), join_names(self.vectors), join_names(self.services));
        write!(output, "{},{},{kinds},{vectors},{services}", self.min_members, self.min_packets)
    }

    #[must_use]
    pub fn merge_with(self, other: Self) -> Self {
        fn unite_flags<F: Flag>(first: FlagSet<F>, second: FlagSet<F>) -> FlagSet<F> {
            FlagSet::from_bits(first.to_bits() | second.to_bits())
        }
        Self {
            min_members: self.min_members.max(other.min_members),
            min_packets: self.min_packets.max(other.min_packets),
            kinds: unite_flags(self.kinds, other.kinds),
            vectors: unite_flags(self.vectors, other.vectors),
            services: unite_flags(self.services, other.services),
        }
    }

    pub fn get_action(&self) -> Action {
        let has_unnamed_flood = self.kinds.contains_flag(Kind::Flood) && self.vectors.is_empty();
        if self.vectors.iter_flags().any(Vector::is_reflection) {
            Action::RateLimit
        } else if self.kinds.is_empty() || has_unnamed_flood {
            Action::Monitor
        } else {
            Action::Block
        }
    }

    /// Returns the names of the services, vectors and kinds, such as `telnet scan`.
    pub fn format_flags(&self) -> String {
        let names = [join_names(self.services), join_names(self.vectors), join_names(self.kinds)];
        Vec::from_iter(names.into_iter().filter(|names| !names.is_empty())).join(" ")
    }
}

/// Returns the names of `flags`, separated by spaces.
fn join_names<F: Flag>(flags: FlagSet<F>) -> String {
    Vec::from_iter(flags.iter_flags().map(F::get_name)).join(" ")
}
