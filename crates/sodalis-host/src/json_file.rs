//! JSON files that detect their own damage. Every function blocks on the disk.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::{Disk, ignore_not_found, write_durably};

/// The field with the BLAKE3 hash of the other fields. Files of release 0.1.0 lack it.
const CHECKSUM_FIELD: &str = "checksum";

fn compute_checksum(object: &mut Value) -> Value {
    object.sort_all_objects();
    blake3::hash(object.to_string().as_bytes()).to_string().into()
}

/// Durably replaces the file at `path`. `value` must serialize to a JSON object.
pub fn write_json_file(disk: &dyn Disk, path: &str, value: &impl Serialize) -> io::Result<()> {
    let mut object = serde_json::to_value(value)?;
    object[CHECKSUM_FIELD] = compute_checksum(&mut object);
    write_durably(disk, path, &[object.to_string().as_bytes()])
}

/// Returns `None` if the file is absent. A file that is damaged, or whose value fails `is_valid`,
/// is renamed to `PATH.corrupt`, and the error has the kind [`io::ErrorKind::InvalidData`].
pub fn read_json_file<T: DeserializeOwned>(
    disk: &dyn Disk,
    path: &str,
    is_valid: impl FnOnce(&T) -> bool,
) -> io::Result<Option<T>> {
    let Some(bytes) = ignore_not_found(disk.read_file(path))? else { return Ok(None) };
    let cause = match decode_json_file(&bytes) {
        Ok(value) => match is_valid(&value) {
            true => return Ok(Some(value)),
            false => "its fields contradict each other".to_owned(),
        },
        Err(error) => error.to_string(),
    };
    disk.rename_file(path, &format!("{path}.corrupt"))?;
    let message = format!("{path} is damaged, and was renamed to {path}.corrupt: {cause}");
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}

/// Decodes the contents of a file from [`write_json_file`], and fails if they are damaged.
pub fn decode_json_file<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let mut object: Value = serde_json::from_slice(bytes)?;
    let checksum = object.as_object_mut().and_then(|fields| fields.remove(CHECKSUM_FIELD));
    if checksum.is_some_and(|checksum| checksum != compute_checksum(&mut object)) {
        return Err(io::Error::other("its checksum does not match"));
    }
    Ok(serde_json::from_value(object)?)
}
