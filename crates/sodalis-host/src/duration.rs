//! The one syntax of durations in options and settings.

use std::time::Duration;

use anyhow::{Context, ensure};
use jiff::{Span, SpanRelativeTo};

/// Parses a duration with units from weeks down, in any letter case: `7d`, `12 Hours`, `1h 30m`,
/// `1.5h`, `01:30:00` or ISO 8601's `PT90M`.
pub fn parse_duration(text: &str) -> anyhow::Result<Duration> {
    let text = text.trim();
    let mut units = text.split(|character: char| !character.is_ascii_alphabetic());
    ensure!(
        text.starts_with(['P', 'p']) || units.find(|unit| !unit.is_empty()) != Some("M"),
        "M could mean months; write m for minutes"
    );
    (text.to_lowercase().parse::<Span>())
        .and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()))
        .and_then(Duration::try_from)
        .ok()
        .context("expected a positive duration in the units w, d, h, m or s, such as 90m or 7d")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_gives_the_same_duration() {
        for text in ["36h", " 36 Hours ", "1d12h", "1D 12H", "35H60M", "2160m", "36.0h", "P1DT720M"]
        {
            assert_eq!(parse_duration(text).unwrap().as_secs(), 129_600, "{text}");
        }
        for text in ["36", "-1h", "1M", "1 month", ""] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
    }
}
