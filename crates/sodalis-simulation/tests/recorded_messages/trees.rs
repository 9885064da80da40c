//! Decoded messages as JSON, in which a structure, map or variant is `{"entries": [[key, value], …]}`.

use std::collections::BTreeSet;

use ciborium::Value as Tree;
use serde_json::{Value, json};
use sodalis_protocol::Digest;

/// Keeps the order of fields, and abbreviates byte strings to a hash.
pub fn convert_tree(tree: &Tree) -> Value {
    match tree {
        Tree::Map(entries) => {
            let pairs = entries.iter().map(|(key, value)| [key, value].map(convert_tree));
            json!({ "entries": Vec::from_iter(pairs) })
        }
        Tree::Array(items) => items.iter().map(convert_tree).collect(),
        Tree::Bytes(bytes) => {
            json!(format!("0x{:.8}", Digest::hash_bytes("recorded bytes", bytes)))
        }
        Tree::Tag(_, content) => convert_tree(content),
        scalar => serde_json::to_value(scalar).unwrap(),
    }
}

/// Describes the first value of `recorded` that `decoded` lacks. It may have further entries at an end.
pub fn find_difference(recorded: &Value, decoded: &Value) -> Option<String> {
    let compare_items = |old: &[Value], new: &[Value]| {
        old.iter().zip(new).find_map(|(old, new)| find_difference(old, new))
    };
    match (recorded["entries"].as_array(), decoded["entries"].as_array(), recorded, decoded) {
        (Some(old), Some(new), ..) => compare_items(old, new)
            .or_else(|| old.get(new.len()).map(|entry| format!("{} is missing", entry[0]))),
        // A unit has become a structure.
        (None, Some(_), Value::Null, _) => None,
        (.., Value::Array(old), Value::Array(new)) if old.len() == new.len() => {
            compare_items(old, new)
        }
        _ => (recorded != decoded).then(|| format!("{recorded} is now {decoded}")),
    }
}

/// Adds the path of every field and variant in `value` to `paths`. A text with a digit is data.
pub fn collect_paths(value: &Value, path: &str, paths: &mut BTreeSet<String>) {
    let extend_path = |value: &Value| {
        let name = value.as_str().filter(|text| !text.contains(char::is_numeric));
        format!("{path}/{}", name.unwrap_or("*"))
    };
    if let Some(entries) = value["entries"].as_array() {
        paths.insert(path.to_owned());
        for entry in entries {
            collect_paths(&entry[0], path, paths);
            collect_paths(&entry[1], &extend_path(&entry[0]), paths);
        }
    } else if let Some(items) = value.as_array() {
        paths.insert(path.to_owned());
        items.iter().for_each(|item| collect_paths(item, path, paths));
    } else {
        paths.insert(if value.is_null() { path.to_owned() } else { extend_path(value) });
    }
}

/// Returns every byte string in `tree` that is the value of a field or variant `name`.
pub fn find_bytes<'a>(tree: &'a Tree, name: &str) -> Vec<&'a [u8]> {
    match tree {
        Tree::Map(entries) => Vec::from_iter(entries.iter().flat_map(|(key, value)| match value {
            Tree::Bytes(bytes) if key.as_text() == Some(name) => vec![&bytes[..]],
            _ => find_bytes(value, name),
        })),
        Tree::Array(items) => items.iter().flat_map(|item| find_bytes(item, name)).collect(),
        _ => Vec::new(),
    }
}
