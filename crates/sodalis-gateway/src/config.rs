//! `gateway.toml`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_blocklist::{BlocklistSettings, EnrichmentSettings};
use sodalis_collector::CollectorSettings;
use sodalis_detect::{MemberPolicy, MemberSettings};
use sodalis_ledger::{Retention, SizeLimit};
use sodalis_protocol::Name;
use sodalis_protocol::config::deserialize_prefixes;

use super::{SubmissionSettings, WebhookSettings};

/// The token that a gateway without `api_token_file` creates in its data directory.
pub(super) const DEFAULT_TOKEN_FILE: &str = "api-token";

/// The scheduler then gives an I/O thread three times the CPU time of a compute thread. At 19, the
/// collector or any other busy process starves the sketch; see `journal/upload-timing.md`.
pub const DEFAULT_COMPUTE_NICENESS: u8 = 5;

/// Relative paths are relative to the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The file from which it was read.
    #[serde(skip)]
    pub path: PathBuf,
    /// The member's name in the consortium.
    pub member: Name,
    /// The path of `consortium.toml`.
    pub consortium: PathBuf,
    pub key_directory: PathBuf,
    pub data_directory: PathBuf,
    /// The socket for the API, the dashboard, `/metrics` and `/healthz`.
    #[serde(default = "get_default_http_listen")]
    pub http_listen: SocketAddr,
    /// A file with the token that API clients must send. By default the gateway creates one.
    pub api_token_file: Option<PathBuf>,
    /// The same for the token of clients that change nothing, such as Prometheus and bouncers.
    pub api_read_token_file: Option<PathBuf>,
    /// Serves the API on loopback without a token. Off by default, because every local user can
    /// then read the member's counts and change its allowlist. For test clusters.
    #[serde(default)]
    pub allow_unauthenticated_api: bool,
    /// The socket for the member's separate collectors.
    pub collector_listen: Option<SocketAddr>,
    /// Separate collectors that are expected even if the data directory has no record of them.
    #[serde(default)]
    pub expected_collectors: BTreeSet<Name>,
    /// How long results and receipts are kept.
    #[serde(default)]
    pub retention: Retention,
    /// The oldest results are deleted early if the stored ones exceed this size.
    pub max_result_bytes: Option<SizeLimit>,
    /// Added to the nice value of the threads that merge counts and build sketches.
    #[serde(default = "get_default_compute_niceness")]
    pub compute_niceness: u8,
    /// The highest sending rate to one group. Two groups get 3.5 MB each at the same time.
    #[serde(default = "get_default_upload_rate")]
    pub upload_mbit_per_second: NonZeroU32,
    #[serde(deserialize_with = "deserialize_prefixes")]
    pub address_space: Vec<IpNet>,
    #[serde(default, deserialize_with = "deserialize_prefixes")]
    pub unused_space: Vec<IpNet>,
    #[serde(default)]
    pub detection: MemberPolicy,
    #[serde(default)]
    pub submission: SubmissionSettings,
    #[serde(default)]
    pub blocklist: BlocklistSettings,
    #[serde(default)]
    pub enrichment: EnrichmentSettings,
    #[serde(default)]
    pub webhooks: Vec<WebhookSettings>,
    /// The embedded collector.
    pub collector: Option<CollectorSettings>,
}

fn get_default_http_listen() -> SocketAddr {
    ([127, 0, 0, 1], 7480).into()
}

fn get_default_compute_niceness() -> u8 {
    DEFAULT_COMPUTE_NICENESS
}

/// Half of a link of 0.7 Gbit/s.
fn get_default_upload_rate() -> NonZeroU32 {
    const { NonZeroU32::new(360).unwrap() }
}

impl GatewayConfig {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let mut config: Self = sodalis_host::read_settings_file(path)?;
        config.path = path.to_owned();
        config.validate_settings().with_context(|| format!("invalid {}", path.display()))?;
        let output_paths = config.blocklist.outputs.iter_mut().map(|output| &mut output.path);
        let paths = [&mut config.consortium, &mut config.key_directory, &mut config.data_directory];
        let paths = paths.into_iter().chain(&mut config.api_token_file).chain(output_paths);
        let paths = (paths
            .chain(&mut config.api_read_token_file)
            .chain(&mut config.blocklist.root_zone_file))
        .chain(config.webhooks.iter_mut().flat_map(|webhook| &mut webhook.token_file));
        sodalis_host::resolve_paths(path, paths);
        sodalis_host::resolve_paths(path, config.enrichment.list_paths_mut());
        Ok(config)
    }

    fn validate_settings(&self) -> anyhow::Result<()> {
        if self.allow_unauthenticated_api {
            ensure!(
                self.http_listen.ip().is_loopback(),
                "allow_unauthenticated_api needs a loopback address, but http_listen = {}",
                self.http_listen
            );
            ensure!(
                self.api_token_file.is_none() && self.api_read_token_file.is_none(),
                "set either allow_unauthenticated_api or api_token_file and api_read_token_file, not both"
            );
        }
        self.blocklist.validate_fields()?;
        self.enrichment.validate_fields()?;
        self.blocklist.check_enrichment(&self.enrichment)?;
        for (webhook, number) in self.webhooks.iter().zip(1..) {
            webhook.validate_fields().with_context(|| format!("[[webhooks]] number {number}"))?;
        }
        let (retention, expiry_seconds) = (self.retention, self.blocklist.expiry_seconds);
        ensure!(
            retention.get_duration().as_secs() >= expiry_seconds,
            "retention is {retention}, expected at least blocklist.expiry_seconds = \
             {expiry_seconds}, because a restart rebuilds the blocklist from the stored results"
        );
        Ok(())
    }

    /// Returns the path of the API token, unless the API needs none.
    pub fn find_token_path(&self) -> Option<PathBuf> {
        let get_default_path = || self.data_directory.join(DEFAULT_TOKEN_FILE);
        (!self.allow_unauthenticated_api)
            .then(|| self.api_token_file.clone().unwrap_or_else(get_default_path))
    }

    pub fn get_member_settings(&self) -> MemberSettings {
        MemberSettings {
            address_space: self.address_space.clone(),
            unused_space: self.unused_space.clone(),
            detection: self.detection.clone(),
        }
    }
}
