//! The blocklist as one event in MISP's core format, and the manifest of a feed that holds it.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use serde::Serialize;
use sodalis_protocol::Digest;
use uuid::Uuid;

use super::{FormatContext, Sequence, format_address_or_prefix};
use crate::{Action, Blocklist, BlocklistEntry, BlocklistSummary};

/// An event without its attributes. Its `uuid` depends only on the member, so MISP updates it.
#[derive(Serialize)]
pub struct MispEvent {
    uuid: Uuid,
    info: String,
    date: String,
    timestamp: String,
    publish_timestamp: String,
    published: bool,
    analysis: &'static str,
    threat_level_id: &'static str,
    #[serde(rename = "Orgc")]
    creator: Organization,
    #[serde(rename = "Tag")]
    tags: [Tag; 1],
}

#[derive(Serialize)]
struct Organization {
    name: &'static str,
    uuid: Uuid,
}

#[derive(Serialize)]
struct Tag {
    name: &'static str,
    colour: &'static str,
}

#[derive(Serialize)]
struct CompleteEvent<Attributes> {
    #[serde(flatten)]
    event: MispEvent,
    #[serde(rename = "Attribute")]
    attributes: Attributes,
}

#[derive(Serialize)]
struct Attribute {
    uuid: Uuid,
    #[serde(rename = "type")]
    value_type: &'static str,
    category: &'static str,
    value: String,
    /// Whether MISP exports the value to firewalls and intrusion detection systems.
    to_ids: bool,
    comment: String,
    timestamp: String,
    first_seen: Timestamp,
    last_seen: Timestamp,
}

/// MISP accepts only the versions of RFC 4122, so the hash is marked as version 4.
fn derive_uuid(value: &impl Serialize) -> Uuid {
    let digest = Digest::hash_value("sodalis misp uuid v1", value);
    uuid::Builder::from_random_bytes(std::array::from_fn(|index| digest.0[index])).into_uuid()
}

impl MispEvent {
    /// MISP imports an event or attribute again, and alerts its users, if its `timestamp` is later.
    pub fn new(
        summary: &BlocklistSummary,
        FormatContext { member, now, .. }: FormatContext,
    ) -> Self {
        const ONGOING: &str = "1";
        const LOW_THREAT: &str = "3";
        let modified =
            summary.modified_second.and_then(|second| Timestamp::from_second(second.into()).ok());
        let modified = modified.unwrap_or(now);
        let omissions = summary.describe_omissions().map(|text| format!(". {text}"));
        Self {
            uuid: derive_uuid(member),
            info: format!("Sodalis blocklist of {member}{}", omissions.unwrap_or_default()),
            date: modified.strftime("%F").to_string(),
            timestamp: modified.as_second().to_string(),
            publish_timestamp: modified.as_second().to_string(),
            published: true,
            analysis: ONGOING,
            threat_level_id: LOW_THREAT,
            creator: Organization { name: "Sodalis", uuid: derive_uuid(&()) },
            tags: [Tag { name: "tlp:amber", colour: "#FFC000" }],
        }
    }

    /// Returns the name of the event's file in a feed.
    pub fn format_file_name(context: FormatContext) -> String {
        format!("{}.json", derive_uuid(context.member))
    }

    /// Returns the feed's `manifest.json`.
    pub fn into_manifest(self) -> impl Serialize {
        BTreeMap::from([(self.uuid, self)])
    }

    pub(super) fn add_entries(
        self,
        blocklist: &Blocklist,
        context: FormatContext,
    ) -> impl Serialize {
        let lifetime = SignedDuration::from_secs(context.expiry_seconds as i64);
        let create_attribute = move |entry: &BlocklistEntry| Attribute {
            uuid: derive_uuid(&(context.member, entry.prefix)),
            value_type: "ip-src",
            category: "Network activity",
            value: format_address_or_prefix(entry.prefix),
            to_ids: blocklist.summary.enforce && entry.action == Action::Block,
            comment: format!(
                "{}, {}+ members; {} until {}",
                entry.evidence.format_flags(),
                entry.evidence.min_members,
                entry.action.get_name(),
                entry.expires
            ),
            timestamp: entry.modified_second.to_string(),
            first_seen: entry.since,
            last_seen: entry.expires - lifetime,
        };
        let attributes = Sequence(move || blocklist.entries.iter().map(create_attribute));
        BTreeMap::from([("Event", CompleteEvent { event: self, attributes })])
    }
}
