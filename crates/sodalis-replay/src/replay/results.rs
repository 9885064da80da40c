//! Writing the verified results.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::RangeInclusive;

use anyhow::Context;
use sodalis_ledger::BodyId;
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::{EpochResult, Status};
use sodalis_sketch::Findings;

use super::Replay;
use crate::recording::Progress;

#[derive(Default)]
pub struct StatusCounts {
    pub published: u64,
    pub withheld: u64,
    pub failed: u64,
}

impl Replay {
    /// Writes one JSON line for each of `epochs`, as soon as it is final.
    pub(super) async fn write_results(
        &self,
        epochs: RangeInclusive<Epoch>,
        output: File,
    ) -> anyhow::Result<StatusCounts> {
        let epoch_numbers = epochs.start().0..epochs.end().0 + 1;
        let progress =
            Progress::start_phase("Replaying epochs", epoch_numbers.end - epoch_numbers.start);
        let mut output = BufWriter::with_capacity(1 << 16, output);
        let mut counts = StatusCounts::default();
        for epoch in epoch_numbers.map(Epoch) {
            let result = self.wait_for_result(epoch).await?;
            *match result.status {
                Status::Published => &mut counts.published,
                Status::Withheld => &mut counts.withheld,
                Status::Failed => &mut counts.failed,
            } += 1;
            (serde_json::to_writer(&mut output, &result).map_err(std::io::Error::from))
                .and_then(|()| output.write_all(b"\n"))
                .and_then(|()| output.flush())
                .context("cannot write --output")?;
            progress.add_completed(1);
        }
        Ok(counts)
    }

    async fn wait_for_result(&self, epoch: Epoch) -> anyhow::Result<EpochResult> {
        let describe_loss = || format!("the result of epoch {epoch} is no longer retained");
        self.ledger.wait_for_epoch(epoch).await;
        let entry = self.ledger.read_entry(epoch).await?.with_context(describe_loss)?;
        let findings = match BodyId::from_entry(&entry) {
            Some(id) => Findings::decode_bytes(
                &self.ledger.wait_for_body(id).await.with_context(describe_loss)?,
            )?,
            None => Findings::default(),
        };
        Ok(EpochResult::new(&entry, findings, &self.consortium))
    }
}
