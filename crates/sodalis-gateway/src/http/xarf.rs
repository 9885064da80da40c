//! Abuse reports in X-ARF version 4 (<https://xarf.org/docs/specification/>).
//!
//! The types `port_scan` and `ddos` require a source port and a protocol, which results do not
//! disclose. So each report has the type `blocklist`, and its `threat_type` names the activity.

use anyhow::ensure;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use sodalis_blocklist::{Evidence, format_address_or_prefix};
use sodalis_protocol::{Digest, Name};
use sodalis_sketch::{Flag, FlagSet, Kind, Vector};

use super::own_sources::OwnHost;

const XARF_VERSION: &str = "4.2.0";
/// The format requires a contact. RFC 2606 reserves this domain, so no mail reaches a stranger.
const DEFAULT_CONTACT: &str = "abuse@example.com";
const MAX_TAG_COUNT: usize = 20;

/// The member, as the `reporter` and the `sender` of its reports.
pub struct Reporter(Value);

impl Reporter {
    pub fn new(member: &Name, contact: Option<&str>) -> anyhow::Result<Self> {
        let contact = contact.unwrap_or(DEFAULT_CONTACT).trim();
        let (user, domain) = contact.split_once('@').unwrap_or_default();
        let is_label = |label: &str| {
            !label.is_empty() && label.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-')
        };
        ensure!(
            !user.is_empty()
                && user.bytes().all(|byte| byte.is_ascii_graphic())
                && domain.split('.').all(is_label),
            "contact is {contact:?}, expected an email address such as abuse@example.net"
        );
        Ok(Self(json!({ "org": member, "contact": contact, "domain": domain })))
    }

    /// Writes one line for each of `hosts`.
    pub fn write_reports(&self, output: &mut Vec<u8>, hosts: &[OwnHost]) -> serde_json::Result<()> {
        hosts.iter().try_for_each(|host| {
            serde_json::to_writer(&mut *output, &self.create_report(host)?)?;
            output.push(b'\n');
            Ok(())
        })
    }

    fn create_report(&self, host: &OwnHost) -> serde_json::Result<Value> {
        let (releases, evidence) = (&host.row.releases, host.row.releases.counts.evidence);
        // A repeated export has the same ids, by which a ticket system drops the duplicates.
        let identity = (self.0["org"].as_str(), serde_json::to_vec(&host.row)?);
        let hash = Digest::hash_value("sodalis xarf report v1", &identity);
        let id_bytes = std::array::from_fn(|index| hash.0[index]);
        // Results have kinds for each host, and the other labels only for a whole /24 or /48.
        let tags = list_tags("kind", evidence.kinds)
            .chain(list_tags("prefix-vector", evidence.vectors))
            .chain(list_tags("prefix-service", evidence.services));
        let activity = match Vec::from_iter(evidence.kinds.iter_flags().map(Kind::get_name)) {
            names if names.is_empty() => "a scan or flood".to_owned(),
            names => names.join(", "),
        };
        let description = format!(
            "At least {} networks reported this source between {} and {} for: {activity}. It sent its \
             last reported traffic between {} and {2}. Its /{}, which includes its neighbours, was \
             reported by at least {} networks for: {}. The evidence is from flow records, so another \
             sender may have spoofed the address.",
            host.min_reporters.min(evidence.min_members.into()),
            releases.first_seen,
            releases.last_seen,
            host.last_active_after,
            if host.row.prefix.addr().is_ipv4() { 24 } else { 48 },
            evidence.min_members,
            evidence.format_flags()
        );
        Ok(json!({
            "xarf_version": XARF_VERSION,
            "report_id": uuid::Builder::from_random_bytes(id_bytes).into_uuid().to_string(),
            "timestamp": host.estimated_time,
            "reporter": self.0,
            "sender": self.0,
            "source_identifier": format_address_or_prefix(host.row.prefix),
            "category": "reputation",
            "type": "blocklist",
            "threat_type": get_threat_type(&evidence),
            "description": description,
            "tags": Vec::from_iter(tags.take(MAX_TAG_COUNT)),
            "evidence_source": "flow_analysis",
            "evidence": [{
                "content_type": "application/json",
                "description": "The releases of this source, as /v1/own-sources lists them",
                "payload": BASE64_STANDARD.encode(serde_json::to_vec(host)?),
            }],
        }))
    }
}

fn list_tags<F: Flag>(namespace: &str, flags: FlagSet<F>) -> impl Iterator<Item = String> {
    flags.iter_flags().map(move |flag| format!("{namespace}:{}", flag.get_name()))
}

fn get_threat_type(Evidence { kinds, vectors, .. }: &Evidence) -> &'static str {
    if !vectors.is_empty() && vectors.iter_flags().all(Vector::is_reflection) {
        "ddos_amplification"
    } else if kinds.contains_flag(Kind::Flood) {
        "ddos"
    } else if kinds.is_empty() {
        "unknown"
    } else {
        "port_scan"
    }
}
