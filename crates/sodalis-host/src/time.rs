//! The one syntax of points in time in options and query parameters.

use anyhow::Context;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;

use crate::parse_duration;

/// Parses a time with an offset, a UTC date, Unix seconds, or a duration before `now`.
pub fn parse_time(text: &str, now: Timestamp) -> anyhow::Result<Timestamp> {
    let text = text.trim();
    let parse_date = || Date::strptime("%F", text).ok()?.to_zoned(TimeZone::UTC).ok();
    // A query string turns the unescaped `+` of an offset into a space.
    let parse_offset =
        || text.rsplit_once(' ').and_then(|(time, offset)| format!("{time}+{offset}").parse().ok());
    // As a duration, 08:00:00 would be mistaken for a time of day.
    let parse_age =
        || now.checked_sub(parse_duration(text).ok().filter(|_| !text.contains(':'))?).ok();
    (text.parse().ok())
        .or_else(parse_offset)
        .or_else(|| Some(parse_date()?.timestamp()))
        .or_else(|| Timestamp::from_second(text.parse().ok()?).ok())
        .or_else(parse_age)
        .with_context(|| {
            format!(
                "{text:?}, expected a time with an offset such as 2027-01-15T08:00:00Z, a date such \
                 as 2027-01-15, Unix seconds, or an age such as 7d"
            )
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_gives_the_same_time() {
        let [now, expected] =
            ["2027-01-22T00:00Z", "2027-01-15T00:00Z"].map(|it| it.parse().unwrap());
        for text in [
            "2027-01-15",
            "2027-01-15 00:00:00z",
            "2027-01-15 01:00+01:00",
            "2027-01-15T01:00:00 01:00",
            "1799971200",
            "7d",
        ] {
            assert_eq!(parse_time(text, now).unwrap(), expected, "{text}");
        }
        for text in [
            "01/02/2027",
            "2027-01-15T00:00:00",
            "yesterday",
            "1799971200000",
            "08:00:00",
            "1M",
            "",
        ] {
            assert!(parse_time(text, now).is_err(), "{text}");
        }
    }
}
