//! The outputs that the running gateway has, so that a withdrawal after its crash finds them
//! whatever has happened to the configuration file since.

use std::convert::Infallible;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use sodalis_blocklist::OutputSettings;
use sodalis_host::{Disk, decode_json_file, ignore_not_found, write_json_file};
use tokio::time::sleep;

use super::RETRY_DELAY;
use crate::blocklist::BlocklistService;

/// In the data directory. It is absent if no output needs a withdrawal.
pub const RECORD_FILE: &str = "outputs-v1.json";

#[derive(Serialize, Deserialize)]
struct OutputRecord {
    outputs: Vec<OutputSettings>,
}

/// Returns the outputs in the file `path`. It fails if another user owns that, whose commands must
/// not run with this process's privileges.
pub fn read_record(path: &Path) -> io::Result<Vec<OutputSettings>> {
    let Some(mut file) = ignore_not_found(File::open(path))? else { return Ok(Vec::new()) };
    let (owner_id, mut bytes) = (file.metadata()?.uid(), Vec::new());
    if owner_id != nix::unistd::geteuid().as_raw() {
        return Err(io::Error::other(format!(
            "it belongs to another user, with the id {owner_id}"
        )));
    }
    file.read_to_end(&mut bytes)?;
    Ok(decode_json_file::<OutputRecord>(&bytes)?.outputs)
}

fn write_record(disk: &dyn Disk, mut outputs: Vec<OutputSettings>) -> io::Result<()> {
    outputs.retain(|output| !output.format.has_expiries());
    if outputs.is_empty() {
        return ignore_not_found(disk.remove_file(RECORD_FILE)).map(drop);
    }
    for output in &mut outputs {
        output.path = std::path::absolute(&output.path)?;
    }
    write_json_file(disk, RECORD_FILE, &OutputRecord { outputs })
}

impl BlocklistService {
    pub(super) async fn record_outputs(&self) -> Infallible {
        let (mut policies, mut has_failed) = (self.next_policy.subscribe(), false);
        loop {
            let outputs = policies.borrow_and_update().settings.outputs.clone();
            let disk = self.gateway.host.get_disk();
            let result =
                self.gateway.host.run_blocking(move || write_record(&*disk, outputs)).await;
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!(%error, "cannot write {RECORD_FILE}");
            }
            has_failed = result.is_err();
            tokio::select! {
                _ = policies.changed() => {}
                () = sleep(RETRY_DELAY), if has_failed => {}
            }
        }
    }
}
