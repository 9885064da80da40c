//! What is known about the sources of a shard while the descent runs.

use std::ops::Range;

use sodalis_sketch::{Attributes, Prefix, Source};

use super::bits::list_set_bits;
use super::circuits::{fill_fields, list_columns};
use super::plan::{Input, Plan, PlanBuilder};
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

/// Attribute thresholds that are evaluated but still secret. They need four more rounds of
/// [`fill_fields`], which they share with the next level.
pub(super) struct PendingAttributes {
    /// For each cell, its index among the sources.
    pub sources: Vec<usize>,
    pub fields: Vec<Range<usize>>,
    /// A vector for each bit of `fields`.
    pub thresholds: Vec<SecretBits>,
}

impl PendingAttributes {
    /// The outputs are the bits of `fields`, ready to be opened.
    pub fn plan_opening(&self) -> Plan<'_> {
        let mut builder = PlanBuilder::new(self.sources.len(), Goal::FewestBits);
        let add_input = |bits| builder.add_input(Input::Column(bits, 0));
        let mut wires: Vec<Wire> = self.thresholds.iter().map(add_input).collect();
        fill_fields(&mut builder.circuit, &self.fields, &mut wires);
        builder.build(&wires)
    }

    /// Takes a vector from `opened` for each output of [`Self::plan_opening`].
    pub fn record_opened(
        &self,
        opened: impl Iterator<Item = Vec<u64>>,
        sources: &mut [OpenedSource],
    ) {
        for (column, bits) in list_columns(&self.fields).zip(opened) {
            for cell in list_set_bits(&bits) {
                sources[self.sources[cell]].attributes |= Attributes::from_bits(1 << column);
            }
        }
    }
}
