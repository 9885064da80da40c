//! The blocklist as one event in MISP's core format, and the manifest of a feed that holds it.

use std::collections::BTreeMap;
use std::io::{self, Write};

use ipnet::IpNet;
use jiff::Timestamp;
use serde::Serialize;
use sodalis_protocol::Digest;
use uuid::Uuid;

use super::common::{FormatContext, Sequence, format_address_or_prefix, write_json};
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
    deleted: bool,
    comment: String,
    timestamp: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_seen: Option<Timestamp>,
    #[serde(skip_serializing_if = "Option::is_none")]
    last_seen: Option<Timestamp>,
}

/// An attribute that a feed has served, and that has left the list by the Unix `second`.
#[derive(Clone, Copy, PartialEq)]
pub struct MispDeletion {
    pub prefix: IpNet,
    pub second: u32,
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

    /// Writes the event with one attribute for each entry, followed by the `deletions`.
    pub fn write_with_deletions(
        output: &mut impl Write,
        blocklist: &Blocklist,
        deletions: &[MispDeletion],
        context: FormatContext,
    ) -> io::Result<()> {
        let create_deleted = move |&MispDeletion { prefix, second }: &_| Attribute {
            uuid: derive_uuid(&(context.member, prefix)),
            value_type: "ip-src",
            category: "Network activity",
            value: format_address_or_prefix(prefix),
            to_ids: false,
            deleted: true,
            comment: "no longer listed".to_owned(),
            timestamp: second.to_string(),
            first_seen: None,
            last_seen: None,
        };
        let create_attribute = move |entry: &BlocklistEntry| Attribute {
            deleted: false,
            to_ids: blocklist.summary.enforce && entry.action == Action::Block,
            comment: format!(
                "{}, {}+ members; {} until {}",
                entry.evidence.format_flags(),
                entry.evidence.min_members,
                entry.action.get_name(),
                entry.expires
            ),
            first_seen: Some(entry.since),
            last_seen: Timestamp::from_second(entry.last_seen_second.into()).ok(),
            ..create_deleted(&MispDeletion { prefix: entry.prefix, second: entry.modified_second })
        };
        let attributes = Sequence(move || {
            blocklist
                .entries
                .iter()
                .map(create_attribute)
                .chain(deletions.iter().map(create_deleted))
        });
        let event = Self::new(&blocklist.summary, context);
        write_json(output, &BTreeMap::from([("Event", CompleteEvent { event, attributes })]))
    }
}
