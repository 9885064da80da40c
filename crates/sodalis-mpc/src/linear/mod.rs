//! The linear merge: a test for "at least `k` votes" whose traffic does not grow with the members.
//!
//! Each member has a public random locator in GF(2^64). Sums of functions of the voters' locators are
//! linear in the votes, so each party computes its shares of them alone. A fixed polynomial in those
//! sums is zero below `k` votes, and otherwise almost never. Times a secret random word, that is
//! the cell's *check*, which may be opened. This module has the arithmetic, and sends no messages.

mod extension;
mod field;
mod fractions;
mod gates;
mod masked_sums;
mod power_sums;
pub(crate) mod proof;
mod shares;
mod supply;
#[cfg(test)]
mod tests;
mod threshold_test;

pub(crate) use field::{ROW_LENGTH, WordRow};
pub(crate) use gates::{Continuation, Step, WordLayer};
pub(crate) use masked_sums::MaskedRows;
pub(crate) use power_sums::Locators;
pub(crate) use shares::{RandomSource, SharedWords};
pub(crate) use supply::{CellSupply, PreparedChunk, SumPads, VotePads};
pub(crate) use threshold_test::{ThresholdTest, count_word_gates};

use crate::kernel::{Kernel, dispatch};
use crate::proof::Element;

/// Multiplies in the field of the proofs of word gates.
pub(crate) fn multiply_scalars(kernel: Kernel, left: Element, right: Element) -> Element {
    dispatch!(kernel, |isa| extension::multiply_elements(isa, left, right))
}

fn multiply_words(kernel: Kernel, left: u64, right: u64) -> u64 {
    multiply_scalars(kernel, Element([left, 0]), Element([right, 0])).0[0]
}
