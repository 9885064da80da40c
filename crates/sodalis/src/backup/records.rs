//! The receipts and the alarms.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use sodalis_gateway::{Alarm, AlarmEvidence};
use sodalis_host::{
    Disk, create_directory_durably, decode_json_file, ignore_not_found, write_json_file,
};
use sodalis_protocol::{Consortium, Epoch};
use sodalis_submitter::SubmissionRecord;
use tempfile::NamedTempFile;

use crate::gateway_client::MissingResource;

const OPEN_RECORD_DIRECTORY: &str = "outbox-v1";
const RECORD_DIRECTORY: &str = "submissions-v1";
const ALARM_DIRECTORY: &str = "alarms-v1";

/// Fails, after copying the rest, if a file is damaged and the backup has no intact copy of it.
pub fn copy_records(data_directory: &Path, output_directory: &Path) -> anyhow::Result<()> {
    let copy = |name, decode: fn(&[u8]) -> _| {
        let (source, destination) = (data_directory.join(name), output_directory.join(name));
        copy_directory(&source, &destination, decode).with_context(|| {
            format!("cannot copy {} to {}", source.display(), destination.display())
        })
    };
    // In this order, because a record moves from the first directory to the second.
    let [open_receipts, receipts] = [OPEN_RECORD_DIRECTORY, RECORD_DIRECTORY]
        .map(|name| copy(name, |bytes| decode_record(bytes, |record| record)));
    let alarms =
        copy(ALARM_DIRECTORY, |bytes| decode_record(bytes, |alarm: Alarm| alarm.submission));
    let removal = remove_superseded_records(output_directory);
    open_receipts.and(receipts).and(alarms).and(removal)
}

/// Removes the saved records of open epochs whose receipts a saved final record has.
fn remove_superseded_records(output_directory: &Path) -> anyhow::Result<()> {
    let directory = output_directory.join(OPEN_RECORD_DIRECTORY);
    let read_record = |path: &Path| decode_record(&fs::read(path).ok()?, |record| record);
    for entry in ignore_not_found(directory.read_dir())?.into_iter().flatten() {
        let entry = entry?;
        let final_path = output_directory.join(RECORD_DIRECTORY).join(entry.file_name());
        if let Some((open, saved)) = read_record(&entry.path()).zip(read_record(&final_path))
            && !has_further_receipts(&open, &saved)
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Takes from the gateway's API the alarms, and the final records of `epochs`, that `disk` lacks.
/// `query` returns the response for a path.
pub fn fetch_unsaved_records(
    disk: &dyn Disk,
    consortium: &Consortium,
    epochs: Range<Epoch>,
    query: impl Fn(&str) -> anyhow::Result<Vec<u8>>,
) -> anyhow::Result<()> {
    let is_saved =
        |path: &str| Ok::<_, io::Error>(ignore_not_found(disk.read_file(path))?.is_some());
    disk.create_directory(RECORD_DIRECTORY)?;
    for epoch in epochs.start.0..epochs.end.0 {
        let path = format!("{RECORD_DIRECTORY}/{epoch}.json");
        if is_saved(&path)? {
            continue;
        }
        // Release 0.4.0 refuses the parameter, and returns unsaved records without it.
        let response = query(&format!("/v1/submissions/{epoch}")).or_else(|error| {
            match error.is::<MissingResource>() {
                true => Err(error),
                false => query(&format!("/v1/submissions/{epoch}?unsaved=true")),
            }
        });
        let record: SubmissionRecord = match response {
            Err(error) if error.is::<MissingResource>() => continue,
            response => serde_json::from_slice(&response?)?,
        };
        if record.inclusion.is_some() {
            write_json_file(disk, &path, &record)?;
        }
    }
    disk.create_directory(ALARM_DIRECTORY)?;
    for evidence in serde_json::from_slice::<Vec<AlarmEvidence>>(&query("/v1/alarms")?)? {
        let alarm = evidence.into_alarm(consortium)?;
        let path = format!("{ALARM_DIRECTORY}/{}.json", alarm.entry.epoch);
        if !is_saved(&path)? {
            write_json_file(disk, &path, &alarm)?;
        }
    }
    Ok(())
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
    use sodalis_host::SystemDisk;
    use sodalis_protocol::Digest;
    use sodalis_protocol::testing::TestConsortium;
    use sodalis_submitter::Inclusion;

    use super::*;

    fn create_record(epoch: u64, inclusion: Option<Inclusion>) -> SubmissionRecord {
        SubmissionRecord {
            group_count: 3,
            epoch: Epoch(epoch),
            member: "m01".parse().unwrap(),
            submission_id: Digest::default(),
            receipts: Default::default(),
            inclusion,
            losses: Default::default(),
        }
    }

    #[test]
    fn final_records_that_only_the_api_has_are_saved() {
        let backup = tempfile::tempdir().unwrap();
        let disk = SystemDisk::open_directory(backup.path()).unwrap();
        let final_record = create_record(8, Some(Inclusion::Included));
        let query = |path: &str| match path {
            "/v1/submissions/7" => Err(MissingResource("no record".to_owned()).into()),
            "/v1/submissions/8?unsaved=true" => Ok(serde_json::to_vec(&final_record)?),
            "/v1/submissions/9" => Ok(serde_json::to_vec(&create_record(9, None))?),
            "/v1/alarms" => Ok(b"[]".to_vec()),
            _ => anyhow::bail!("unavailable"),
        };
        let consortium = TestConsortium::new(5).consortium;
        fetch_unsaved_records(&disk, &consortium, Epoch(7)..Epoch(10), query).unwrap();
        assert_eq!(disk.list_directory(RECORD_DIRECTORY).unwrap(), ["8.json"]);
        let bytes = disk.read_file("submissions-v1/8.json").unwrap();
        assert_eq!(decode_json_file::<SubmissionRecord>(&bytes).unwrap(), final_record);
        fetch_unsaved_records(&disk, &consortium, Epoch(7)..Epoch(11), query).unwrap_err();
    }

    #[test]
    fn open_record_is_saved_without_its_shares_until_it_is_final() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [source, backup] = directories.each_ref().map(|directory| directory.path());
        let disk = SystemDisk::open_directory(source).unwrap();
        let save_records = || {
            copy_records(source, backup).unwrap();
            let backup = SystemDisk::open_directory(backup).unwrap();
            [OPEN_RECORD_DIRECTORY, RECORD_DIRECTORY].map(|it| backup.list_directory(it).unwrap())
        };
        disk.create_directory(OPEN_RECORD_DIRECTORY).unwrap();
        disk.create_directory(RECORD_DIRECTORY).unwrap();
        disk.write_file("outbox-v1/7.shares", &[b"secret"]).unwrap();
        write_json_file(&disk, "outbox-v1/7.json", &create_record(7, None)).unwrap();
        assert_eq!(save_records(), [vec!["7.json"], vec![]]);

        let final_record = create_record(7, Some(Inclusion::Included));
        write_json_file(&disk, "submissions-v1/7.json", &final_record).unwrap();
        assert_eq!(save_records(), [vec![], vec!["7.json"]]);
    }

    #[test]
    fn damaged_record_is_not_copied_and_replaces_nothing() {
        let [source, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (disk, path) =
            (SystemDisk::open_directory(source.path()).unwrap(), "submissions-v1/7.json");
        let record = create_record(7, None);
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
