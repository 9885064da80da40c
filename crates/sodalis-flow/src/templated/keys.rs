//! The protocol versions, and what identifies an observation domain and a template.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

pub(super) const FIRST_TEMPLATE_ID: u16 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Version {
    Netflow9,
    Ipfix,
}

/// An observation domain, on any source port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct DomainKey {
    pub address: IpAddr,
    pub version: Version,
    /// `None` for the samplers that serve the exporter's domains without intervals of their own.
    pub domain_id: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct TemplateKey {
    pub domain: DomainKey,
    pub port: u16,
    pub template_id: u16,
}
