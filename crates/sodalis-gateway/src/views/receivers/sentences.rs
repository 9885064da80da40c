//! Events as sentences for people. They contain no text from a database or a peer, so none can
//! mention a user or add a link in a chat.

use sodalis_history::{Change, Event, OwnFlood, RemovalReason};

/// With this many sentences, a message stays below Discord's limit of 2,000 characters.
const MAX_SENTENCE_COUNT: usize = 8;

/// Returns the first `sentences` on a line each, and the number of further ones among `count`.
pub fn join_sentences(sentences: impl Iterator<Item = String>, count: usize) -> String {
    let omitted =
        (count > MAX_SENTENCE_COUNT).then(|| format!("And {} more.", count - MAX_SENTENCE_COUNT));
    Vec::from_iter(sentences.take(MAX_SENTENCE_COUNT).chain(omitted)).join("\n")
}

pub fn describe_event(Event { occurred, change, .. }: &Event) -> String {
    let time = occurred.map(|time| time.strftime("At %F %T UTC: ").to_string());
    time.unwrap_or_default() + &describe_change(change)
}

fn describe_change(change: &Change) -> String {
    match change {
        Change::OwnFloodStarted(flood) => describe_flood(flood),
        Change::OwnFloodEnded { flood, flows_stopped: true } => format!(
            "Flow records stopped after {} s of the {} flood of {}, so it may continue. Its peak was {}.",
            flood.last_seen.duration_since(flood.first_seen).as_secs(),
            flood.vector,
            flood.destination,
            format_rates(flood.peak_packets_per_second, flood.peak_bits_per_second)
        ),
        Change::OwnFloodEnded { flood, flows_stopped: false } => format!(
            "The {} flood of {} has ended after {} s. Its peak was {}.",
            flood.vector,
            flood.destination,
            flood.last_seen.duration_since(flood.first_seen).as_secs(),
            format_rates(flood.peak_packets_per_second, flood.peak_bits_per_second)
        ),
        Change::OwnSourceListed { prefix, evidence } => {
            format!("Other members report the own address {prefix}: {}.", evidence.format_flags())
        }
        Change::FloodStarted { vector, .. } => {
            format!("Several members are flooded with {vector}.")
        }
        Change::FloodEnded { vector } => {
            format!("The {vector} flood of several members has ended.")
        }
        Change::SourceListed(entry) | Change::SourceChanged(entry) => format!(
            "{} is listed for {}, with the action {}.",
            entry.prefix,
            entry.evidence.format_flags(),
            entry.action.get_name()
        ),
        Change::SourceExpired { prefix, reason } => match reason {
            RemovalReason::Expired => format!("The listing of {prefix} has expired."),
            RemovalReason::Policy => format!("The policy has removed {prefix}."),
        },
    }
}

pub fn describe_flood(flood: &OwnFlood) -> String {
    let others = match flood.shared {
        Some(true) => "Several members have this vector.",
        Some(false) => "No flood of several members has this vector.",
        None => "Whether several members have this vector is unknown.",
    };
    let (spoofing, rates) = (
        if flood.spoofed { "spoofed " } else { "" },
        format_rates(flood.packets_per_second, flood.bits_per_second),
    );
    format!("{} is flooded with {spoofing}{} at {rates}. {others}", flood.destination, flood.vector)
}

pub fn format_rates(packets_per_second: u64, bits_per_second: u64) -> String {
    format!(
        "{}pps and {}bit/s",
        format_quantity(packets_per_second),
        format_quantity(bits_per_second)
    )
}

/// Returns `value` with at most one decimal, a space and its SI prefix.
fn format_quantity(value: u64) -> String {
    let mut value = value as f64;
    let mut prefixes = ["", "k", "M", "G", "T"].as_slice();
    while value >= 999.95 && prefixes.len() > 1 {
        (value, prefixes) = (value / 1000.0, &prefixes[1..]);
    }
    format!("{} {}", (value * 10.0).round() / 10.0, prefixes[0])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_have_the_nearest_prefix() {
        assert_eq!(format_rates(2_040_000, 999_960_000), "2 Mpps and 1 Gbit/s");
        assert_eq!(format_rates(999, 7_488_000_000), "999 pps and 7.5 Gbit/s");
    }
}
