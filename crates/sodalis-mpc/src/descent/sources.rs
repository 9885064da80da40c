//! What is known about the sources of a shard while the descent runs.

use sodalis_sketch::{Attributes, Measure, Prefix, Source};

use super::bits::list_set_bits;
use super::plan::{Input, Plan, PlanBuilder};
use super::thermometer::fill_fields;
use crate::{Goal, SecretBits, Wire};

/// What has been opened about a source so far.
pub(super) struct OpenedSource {
    pub prefix: Prefix,
    pub band: usize,
    pub attributes: Attributes,
}

impl OpenedSource {
    pub fn to_source(&self) -> Source {
        Source::new(self.prefix.to_network(), self.band as u16, self.attributes)
    }
}

/// Whether consecutive attribute bits have `min_reporters` votes, still secret.
pub(super) struct AttributeBits {
    /// For each cell, its index among the sources.
    pub sources: Vec<usize>,
    pub first_column: usize,
    /// A vector for each attribute bit.
    pub thresholds: Vec<SecretBits>,
}

impl AttributeBits {
    /// The columns of `matrix` are padded to whole words.
    pub fn from_matrix(sources: Vec<usize>, first_column: usize, matrix: &SecretBits) -> Self {
        let word_count = sources.len().div_ceil(64);
        let copy_column = |start| {
            matrix.map_components(sources.len(), |words, column| {
                column.copy_from_slice(&words[start..][..word_count]);
            })
        };
        let starts = (0..matrix.get_component(0).len()).step_by(word_count);
        Self { thresholds: starts.map(copy_column).collect(), sources, first_column }
    }

    /// Removes and returns the bits that are not levels of a measure, and so can be opened at once.
    pub fn split_off_flags(&mut self) -> Self {
        let measure_bit_count = Attributes::KIND_BITS.start.saturating_sub(self.first_column);
        let thresholds = self.thresholds.split_off(measure_bit_count.min(self.thresholds.len()));
        let first_column = self.first_column + self.thresholds.len();
        Self { sources: self.sources.clone(), first_column, thresholds }
    }

    /// The outputs are the levels of the measures after [`fill_fields`], ready to be opened.
    pub fn plan_filling(&self) -> Plan<'_> {
        let mut builder = PlanBuilder::new(self.sources.len(), Goal::FewRounds);
        let add_input = |bits| builder.add_input(Input::Column(bits, 0));
        let mut wires: Vec<Wire> = self.thresholds.iter().map(add_input).collect();
        let clamp_column =
            |column: usize| column.clamp(self.first_column, self.first_column + wires.len());
        let fields = Measure::ALL
            .map(Measure::get_bits)
            .map(|bits| clamp_column(bits.start)..clamp_column(bits.end));
        fill_fields(&mut builder.circuit, &fields, &mut wires);
        builder.build_plan(&wires)
    }

    /// Takes a vector from `opened` for each of `thresholds`.
    pub fn record_opened(
        &self,
        opened: impl Iterator<Item = Vec<u64>>,
        sources: &mut [OpenedSource],
    ) {
        for (offset, bits) in opened.take(self.thresholds.len()).enumerate() {
            let attribute = Attributes::from_bits(1 << (self.first_column + offset));
            list_set_bits(&bits)
                .for_each(|cell| sources[self.sources[cell]].attributes |= attribute);
        }
    }
}
