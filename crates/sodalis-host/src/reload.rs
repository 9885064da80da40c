//! What the reloads of gateways and collectors have in common.

use std::collections::BTreeSet;

use serde::Serialize;
use serde_json::Value;

/// Returns the dotted keys whose values differ, without `ignored_keys` and the keys inside them.
pub fn list_changed_keys<T: Serialize>(
    old: &T,
    new: &T,
    ignored_keys: &[&str],
) -> anyhow::Result<Vec<String>> {
    Ok(compare_values("", &serde_json::to_value(old)?, &serde_json::to_value(new)?, ignored_keys))
}

fn compare_values(key: &str, old: &Value, new: &Value, ignored_keys: &[&str]) -> Vec<String> {
    match (old, new) {
        _ if old == new || ignored_keys.contains(&key) => Vec::new(),
        (Value::Object(old_fields), Value::Object(new_fields)) => {
            let names = BTreeSet::from_iter(old_fields.keys().chain(new_fields.keys()));
            let compare_fields = |name: &String| {
                let inner_key = format!("{key}.{name}");
                compare_values(
                    inner_key.trim_start_matches('.'),
                    &old[name],
                    &new[name],
                    ignored_keys,
                )
            };
            names.into_iter().flat_map(compare_fields).collect()
        }
        _ => vec![key.to_owned()],
    }
}

/// `outcome` has the changed keys that the reload could not apply.
pub fn log_reload(outcome: Result<&[String], &anyhow::Error>) {
    match outcome {
        Ok([]) => tracing::info!("the configuration is reloaded"),
        Ok(keys) => tracing::warn!("reloaded, but a restart is needed for {}", keys.join(", ")),
        Err(error) => tracing::error!("the reload is refused, and nothing changes: {error:#}"),
    }
}
