//! The settings and files from which the blocklist follows, as one immutable version.

use std::sync::Arc;

use anyhow::Context;
use ipnet::IpNet;
use sodalis_blocklist::{BlocklistSettings, Enrichment};
use sodalis_detect::MemberSettings;

use crate::GatewayConfig;

#[derive(Default)]
pub struct Policy {
    pub settings: BlocklistSettings,
    pub enrichment: Arc<Enrichment>,
    pub(super) member: MemberSettings,
    pub(super) root_zone: Vec<IpNet>,
}

impl Policy {
    /// Reads the files that `config` names.
    pub fn read_files(config: &GatewayConfig) -> anyhow::Result<Self> {
        let enrichment = Enrichment::read_files(&config.enrichment)?;
        for output in &config.blocklist.outputs {
            let describe_output = || format!("invalid policy for {}", output.path.display());
            output.policy.check_databases(&enrichment).with_context(describe_output)?;
        }
        Ok(Self {
            settings: config.blocklist.clone(),
            enrichment: Arc::new(enrichment),
            member: config.get_member_settings(),
            root_zone: config.blocklist.read_root_zone()?,
        })
    }
}
