//! The encoding of per-group values in what releases 0.1.0 to 0.3.0 stored or hashed. It never
//! changes.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PerGroup<T> {
    pub a: T,
    pub b: T,
    pub c: T,
}

impl<T> From<PerGroup<T>> for crate::PerGroup<T> {
    fn from(PerGroup { a, b, c }: PerGroup<T>) -> Self {
        Self { a, b, c, d: None }
    }
}

/// Writes the values of groups `a` to `c`, for `#[serde(with)]`.
pub fn serialize<T: Serialize, S: Serializer>(
    crate::PerGroup { a, b, c, .. }: &crate::PerGroup<T>,
    output: S,
) -> Result<S::Ok, S::Error> {
    PerGroup { a, b, c }.serialize(output)
}

/// Reads the values of groups `a` to `c`, and gives group `d` the default.
pub fn deserialize<'de, T: Default + Deserialize<'de>, D: Deserializer<'de>>(
    input: D,
) -> Result<crate::PerGroup<T>, D::Error> {
    Ok(crate::PerGroup { d: Some(T::default()), ..PerGroup::deserialize(input)?.into() })
}
