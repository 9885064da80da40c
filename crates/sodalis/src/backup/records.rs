//! The receipts of final epochs, and the alarms.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use sodalis_gateway::Alarm;
use sodalis_host::{create_directory_durably, decode_json_file, ignore_not_found};
use sodalis_submitter::SubmissionRecord;
use tempfile::NamedTempFile;

/// Fails, after copying the rest, if a file is damaged and the backup has no intact copy of it.
pub fn copy_records(data_directory: &Path, output_directory: &Path) -> anyhow::Result<()> {
    let copy = |name, decode: fn(&[u8]) -> _| {
        let (source, destination) = (data_directory.join(name), output_directory.join(name));
        copy_directory(&source, &destination, decode).with_context(|| {
            format!("cannot copy {} to {}", source.display(), destination.display())
        })
    };
    let receipts = copy("submissions-v1", |bytes| decode_record(bytes, |record| record));
    let alarms = copy("alarms-v1", |bytes| decode_record(bytes, |alarm: Alarm| alarm.submission));
    receipts.and(alarms)
}

/// Returns the submission in an intact file.
fn decode_record<T: DeserializeOwned>(
    bytes: &[u8],
    get_submission: fn(T) -> SubmissionRecord,
) -> Option<SubmissionRecord> {
    decode_json_file(bytes).ok().map(get_submission).filter(SubmissionRecord::is_consistent)
}

/// A gateway that starts from an old disk may complete a record again, with fewer receipts.
fn has_further_receipts(record: &SubmissionRecord, saved: &SubmissionRecord) -> bool {
    record.receipts.len() > saved.receipts.len()
        && saved.receipts.iter().all(|(group, receipt)| record.receipts.get(group) == Some(receipt))
}

fn copy_directory(
    source: &Path,
    destination: &Path,
    decode: fn(&[u8]) -> Option<SubmissionRecord>,
) -> anyhow::Result<()> {
    let Some(entries) = ignore_not_found(source.read_dir())? else { return Ok(()) };
    create_directory_durably(destination)?;
    let mut damaged_names = Vec::new();
    for entry in entries {
        let name = entry?.file_name();
        let (path, copy_path) = (source.join(&name), destination.join(&name));
        if path.extension() != Some("json".as_ref()) {
            continue;
        }
        // The gateway may delete a file meanwhile.
        let Some(bytes) = ignore_not_found(fs::read(&path)).transpose() else { continue };
        let record = bytes.ok().and_then(|bytes| Some((decode(&bytes)?, bytes)));
        let saved = ignore_not_found(fs::read(&copy_path))?.and_then(|bytes| decode(&bytes));
        match (record, saved) {
            (None, None) => damaged_names.push(name.display().to_string()),
            (None, Some(_)) => println!("{} is damaged; its saved copy is kept", path.display()),
            (Some((record, _)), Some(saved)) if !has_further_receipts(&record, &saved) => {}
            (Some((_, bytes)), saved) => {
                let mut file = NamedTempFile::new_in(destination)?;
                file.write_all(&bytes)?;
                if saved.is_some() {
                    file.as_file().sync_all()?;
                }
                file.persist(copy_path)?;
            }
        }
    }
    // A week has 60,480 receipts, too many to sync one by one.
    nix::unistd::syncfs(File::open(destination)?)?;
    ensure!(damaged_names.is_empty(), "these files are damaged: {}", damaged_names.join(", "));
    Ok(())
}

#[cfg(test)]
mod tests {
    use sodalis_host::{Disk, SystemDisk, write_json_file};
    use sodalis_protocol::{Digest, Epoch};

    use super::*;

    #[test]
    fn damaged_record_is_not_copied_and_replaces_nothing() {
        let [source, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (disk, path) =
            (SystemDisk::open_directory(source.path()).unwrap(), "submissions-v1/7.json");
        let record = SubmissionRecord {
            epoch: Epoch(7),
            member: "m01".parse().unwrap(),
            submission_id: Digest::default(),
            receipts: Default::default(),
            inclusion: None,
            losses: Default::default(),
        };
        disk.create_directory("submissions-v1").unwrap();
        write_json_file(&disk, path, &record).unwrap();
        let text = fs::read_to_string(source.path().join(path)).unwrap();
        let copy_text = |text: &str| {
            disk.write_file(path, &[text.as_bytes()]).unwrap();
            copy_records(source.path(), backup.path())
        };

        let error = copy_text(&text.replace("m01", "m02")).unwrap_err();
        assert!(format!("{error:#}").contains("damaged: 7.json"), "{error:#}");
        copy_text(&text).unwrap();
        copy_text(&text.replace("m01", "m02")).unwrap();
        assert_eq!(fs::read_to_string(backup.path().join(path)).unwrap(), text);
    }
}
