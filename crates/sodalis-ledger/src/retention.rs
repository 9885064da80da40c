//! The setting that says how long a process keeps results.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) const MIN_RETENTION: Duration = Duration::from_secs(60);
const DEFAULT_RETENTION: Duration = Duration::from_secs(7 * 86_400);

/// A duration of at least one minute, written with units: `7d`, `12 hours` or `1h 30m`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Retention(Duration);

#[derive(Debug, thiserror::Error)]
#[error(
    "retention is {0:?}, expected at least 1 minute in the units w, d, h, m or s, such as \"7d\""
)]
pub struct InvalidRetention(String);

impl Retention {
    pub fn get_duration(self) -> Duration {
        self.0
    }
}

impl Default for Retention {
    fn default() -> Self {
        Self(DEFAULT_RETENTION)
    }
}

impl FromStr for Retention {
    type Err = InvalidRetention;

    fn from_str(text: &str) -> Result<Self, InvalidRetention> {
        sodalis_host::parse_duration(text)
            .ok()
            .filter(|duration| *duration >= MIN_RETENTION)
            .map(Self)
            .ok_or_else(|| InvalidRetention(text.to_owned()))
    }
}

impl TryFrom<String> for Retention {
    type Error = InvalidRetention;

    fn try_from(text: String) -> Result<Self, InvalidRetention> {
        text.parse()
    }
}

impl fmt::Display for Retention {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}s", self.0.as_secs())
    }
}

impl From<Retention> for String {
    fn from(retention: Retention) -> Self {
        retention.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn units_are_converted_and_the_text_round_trips() {
        for (text, expected_seconds) in
            [("7d", 604_800), ("2 weeks", 1_209_600), ("1h 30m", 5400), ("1m", 60), ("P1D", 86_400)]
        {
            let retention: Retention = text.parse().unwrap();
            assert_eq!(retention.get_duration().as_secs(), expected_seconds, "{text}");
            assert_eq!(retention.to_string().parse::<Retention>().unwrap(), retention);
        }
    }

    /// `1M` could mean a month, and must not delete all but one minute of results.
    #[test]
    fn short_negative_and_ambiguous_durations_are_refused() {
        for text in ["7", "59s", "-1d", "1 month", "1M", ""] {
            let error = text.parse::<Retention>().unwrap_err().to_string();
            assert!(error.starts_with(&format!("retention is {text:?}")), "{error}");
        }
    }
}
