//! `sodalis verify`.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use sodalis_protocol::ledger::{ChainHead, EpochResult};
use sodalis_protocol::{Consortium, Epoch};

use crate::result_file::ResultReader;

#[derive(clap::Args)]
pub struct Arguments {
    /// Saved results, one JSON object per epoch
    file: PathBuf,
    /// The consortium's configuration
    #[arg(long, value_name = "FILE")]
    consortium: PathBuf,
    /// The epoch that the file must start with [default: the consortium's first]
    #[arg(long, value_name = "EPOCH")]
    first_epoch: Option<u64>,
    /// The epoch that the file must end with; without it, a shortened file is a valid ledger
    #[arg(long, value_name = "EPOCH")]
    last_epoch: Option<u64>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let consortium: Consortium = sodalis_host::parse_file(&arguments.consortium, str::parse)?;
    let path = arguments.file.display();
    let file = File::open(&arguments.file).with_context(|| format!("cannot open {path}"))?;
    let first_epoch = arguments.first_epoch.map_or(consortium.get_genesis().next_epoch, Epoch);
    let (mut head, mut partial_count, mut window_gap_count) = (None, 0, 0);
    for (index, result) in ResultReader::new(file).enumerate() {
        let verified = result.and_then(|result| {
            partial_count += usize::from(!result.partial_contributors.is_empty());
            window_gap_count += usize::from(!result.window_gap_contributors.is_empty());
            verify_result(result, head, first_epoch, &consortium)
        });
        head = Some(verified.with_context(|| format!("{path}: result {}", index + 1))?);
    }
    let head = head.with_context(|| format!("{path} contains no result"))?;
    let last_epoch = head.next_epoch.0 - 1;
    if let Some(expected) = arguments.last_epoch {
        ensure!(last_epoch == expected, "{path} ends with epoch {last_epoch}, not {expected}");
    }
    let result_count = head.next_epoch.0 - first_epoch.0;
    println!(
        "verified {result_count} results: epochs {first_epoch} to {last_epoch}, last hash {}",
        head.hash
    );
    if partial_count + window_gap_count > 0 {
        println!(
            "votes may be missing after faults: {partial_count} results have \
             partial_contributors, and {window_gap_count} have window_gap_contributors"
        );
    }
    if arguments.last_epoch.is_none() {
        let close_millis = consortium.get_close_millis(Epoch(last_epoch));
        let close_time = Timestamp::from_millisecond(close_millis.try_into()?)?;
        println!(
            "not verified: whether results are missing after epoch {last_epoch}, which closed at \
             {close_time}; pass --last-epoch to detect a truncated file"
        );
    }
    Ok(())
}

/// Verifies `result` as the successor of `head`, or as `first_epoch`, and returns the new head.
fn verify_result(
    result: EpochResult,
    head: Option<ChainHead>,
    first_epoch: Epoch,
    consortium: &Consortium,
) -> anyhow::Result<ChainHead> {
    let entry = result.into_entry(consortium)?;
    ensure!(
        head.is_some() || entry.epoch == first_epoch,
        "the file starts with epoch {0}, not {first_epoch}; if it is meant to be an excerpt, \
         pass --first-epoch {0}",
        entry.epoch
    );
    let mut head = head.unwrap_or(ChainHead { next_epoch: first_epoch, hash: entry.previous_hash });
    head.advance_to_entry(&entry, consortium)?;
    Ok(head)
}
