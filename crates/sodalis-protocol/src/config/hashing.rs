//! The hash of a configuration, under the current `hash_version` and under earlier ones.
//!
//! An earlier hash covers only the settings of its release, and every later setting has its default.

use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};

use super::{Configuration, version1, version2};
use crate::Digest;

/// The `hash_version` of new configurations. A release that adds a setting increments it, and keeps
/// the fields of the previous one in a module like `version2`. Earlier releases cannot verify the new
/// hash, so proposals keep the previous one until that release's `feature_level` has started.
pub(super) const HASH_VERSION: u32 = 3;

/// Returns the `hash_version` of release 0.1.0, whose files do not have that key.
pub(super) fn get_first_hash_version() -> u32 {
    1
}

#[derive(Serialize)]
#[serde(untagged)]
enum EarlierFields {
    Version1(version1::Fields),
    Version2(version2::Fields),
}

pub(super) fn compute_hash(configuration: &Configuration) -> Digest {
    match select_earlier_fields(configuration) {
        Some(EarlierFields::Version1(it)) => Digest::hash_value("sodalis configuration v1", &it),
        Some(EarlierFields::Version2(it)) => Digest::hash_value("sodalis configuration v2", &it),
        None => Digest::hash_value("sodalis configuration v3", configuration),
    }
}

/// Returns whether the `hash_version` of `configuration` covers every value that is not a default.
pub(super) fn is_covered_by_hash(configuration: &Configuration) -> bool {
    configuration.hash_version == HASH_VERSION || select_earlier_fields(configuration).is_some()
}

/// Omits the later settings from a text file, so that it stays valid if their defaults change.
pub(super) fn serialize_signed_fields<S: Serializer>(
    configuration: &Configuration,
    output: S,
) -> Result<S::Ok, S::Error> {
    match output.is_human_readable().then(|| select_earlier_fields(configuration)).flatten() {
        Some(fields) => fields.serialize(output),
        None => configuration.serialize(output),
    }
}

/// Returns `None` unless `configuration` has an earlier `hash_version` that covers its values.
fn select_earlier_fields(configuration: &Configuration) -> Option<EarlierFields> {
    let fields = match configuration.hash_version {
        1 => EarlierFields::Version1(convert_by_field_name(configuration)?),
        2 => EarlierFields::Version2(convert_by_field_name(configuration)?),
        _ => return None,
    };
    (convert_by_field_name(&fields).as_ref() == Some(configuration)).then_some(fields)
}

fn convert_by_field_name<T: DeserializeOwned>(value: &impl Serialize) -> Option<T> {
    toml::Value::try_from(value).ok()?.try_into().ok()
}
