//! Which cells have `min_reporters` votes, in either of the forms in which that can be opened.

use super::plan::{Input, PlanBuilder, evaluate_plans};
use crate::bits::{list_set_bits, transpose_rows};
use crate::{Backend, Goal, Kernel, MpcError, SecretBits, Wire};

/// An opening is a single message, so more checks than these 4 MiB are reduced to bits first.
const MAX_OPENED_CHECK_COUNT: usize = 1 << 19;

pub(super) enum Releases {
    /// A bit for each cell.
    Bits(SecretBits),
    /// A word for each cell, which is zero unless the cell is released.
    Checks(SecretBits),
}

impl Releases {
    pub async fn from_checks(
        backend: &mut impl Backend,
        checks: SecretBits,
    ) -> Result<Self, MpcError> {
        let check_count = checks.get_component(0).len();
        if check_count <= MAX_OPENED_CHECK_COUNT {
            return Ok(Self::Checks(checks));
        }
        let columns = CheckColumns::new(&checks);
        let mut builder = PlanBuilder::new(check_count, Goal::FewestBits);
        let is_released = columns.add_nonzero_test(&mut builder);
        let mut outputs = evaluate_plans(backend, &[builder.build_plan(&[is_released])]).await?;
        Ok(Self::Bits(outputs.remove(0).remove(0)))
    }

    pub fn get_secret(&self) -> &SecretBits {
        let (Self::Bits(secret) | Self::Checks(secret)) = self;
        secret
    }

    /// Returns the released cells, given the opened [`Self::get_secret`].
    pub fn list_cells(&self, opened: &[u64]) -> Vec<usize> {
        match self {
            Self::Bits(_) => list_set_bits(opened).collect(),
            Self::Checks(_) => (0..opened.len()).filter(|&cell| opened[cell] != 0).collect(),
        }
    }

    pub async fn open_cells(&self, backend: &mut impl Backend) -> Result<Vec<usize>, MpcError> {
        Ok(self.list_cells(&backend.open(&[self.get_secret()]).await?[0]))
    }
}

/// Checks as the input of a Boolean circuit: a column for each of their 64 bits.
pub(super) struct CheckColumns(SecretBits);

impl CheckColumns {
    pub fn new(checks: &SecretBits) -> Self {
        let bit_count = 64 * checks.get_component(0).len().next_multiple_of(64);
        Self(checks.map_components(bit_count, |checks, columns| {
            Kernel::detect_fastest().run_with_features(
                #[inline(always)]
                || transpose_rows(checks, columns),
            );
        }))
    }

    pub fn add_nonzero_test<'a>(&'a self, builder: &mut PlanBuilder<'a>) -> Wire {
        let bits: Vec<_> =
            (0..64).map(|bit| builder.add_input(Input::Column(&self.0, bit))).collect();
        builder.circuit.or_all(&bits)
    }
}
