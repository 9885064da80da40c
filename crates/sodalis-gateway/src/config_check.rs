//! The checks of `gateway.toml` that the start, a reload and `sodalis config check` share.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use ipnet::IpNet;
use sodalis_collector::CollectorSettings;
use sodalis_host::Host;
use sodalis_ledger::Participant;
use sodalis_protocol::{Consortium, Epoch, Party};

use crate::GatewayConfig;

impl GatewayConfig {
    /// Fails for settings with which the gateway cannot do its job under `history`. Returns a warning
    /// for each that a version from `epoch` on overrides or defeats. Reads no file.
    pub fn check_settings(
        &self,
        history: &Consortium,
        epoch: Epoch,
    ) -> anyhow::Result<Vec<String>> {
        self.check_own_settings().with_context(|| format!("invalid {}", self.path.display()))?;
        let missed_deadlines = self.check_seal_deadlines(history, epoch)?.into_iter();
        let mut warnings =
            Vec::from_iter(missed_deadlines.map(|it| format!("uploads will be refused: {it}")));
        for version in history.list_versions_from(epoch) {
            if let Err(warning) = self.get_member_settings().check_minimums(&version.detection) {
                warnings.push(format!("{warning}, which applies instead"));
            }
            warnings.extend(self.blocklist.check_member_bands_at(history, version.first_epoch)?);
        }
        Ok(warnings)
    }

    fn check_own_settings(&self) -> anyhow::Result<()> {
        self.get_member_settings().validate_own_fields()?;
        let address_space = IpNet::aggregate(&self.address_space);
        for unused in &self.unused_space {
            ensure!(
                address_space.iter().any(|prefix| prefix.contains(unused)),
                "unused_space has {unused}, which is outside address_space"
            );
        }
        ensure!(
            self.collector.is_some() || self.collector_listen.is_some(),
            "the gateway has no collector, so it would count no flows; add a [collector] table, or \
             collector_listen for separate collectors"
        );
        ensure!(
            self.collector_listen != Some(self.http_listen),
            "collector_listen and http_listen are both {}",
            self.http_listen
        );
        self.collector.iter().try_for_each(CollectorSettings::validate_fields)
    }

    /// Fails if the file of an output cannot be created.
    pub fn check_output_paths(&self) -> anyhow::Result<()> {
        for path in self.blocklist.outputs.iter().map(|output| &output.path) {
            let name = path.display();
            ensure!(!path.is_dir(), "the blocklist output {name} is a directory");
            ensure!(
                std::path::absolute(path)?.parent().is_some_and(std::path::Path::is_dir),
                "the directory of the blocklist output {name} does not exist"
            );
        }
        Ok(())
    }

    /// Like [`Self::check_output_paths`], but it succeeds if a disk does not answer within `duration`.
    pub(crate) async fn check_responsive_outputs(
        &self,
        host: &Arc<dyn Host>,
        duration: Duration,
    ) -> anyhow::Result<()> {
        let config = self.clone();
        let check = host.run_blocking(move || config.check_output_paths());
        tokio::time::timeout(duration, check).await.unwrap_or(Ok(()))
    }

    /// Fails if the next start could not use a history, key directory or data directory that differs
    /// from that of `start_config`.
    pub(crate) fn check_moved_files(&self, start_config: &Self) -> anyhow::Result<()> {
        let list_paths =
            |it: &Self| [&it.consortium, &it.key_directory, &it.data_directory].map(Clone::clone);
        if list_paths(self) == list_paths(start_config) {
            return Ok(());
        }
        let party = Party::Member(self.member.clone());
        Participant::check_files(
            &party,
            &self.consortium,
            &self.key_directory,
            &self.data_directory,
        )
    }
}
