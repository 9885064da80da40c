//! Updates an output by replacing its file with the whole list.

use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Context;
use sodalis_blocklist::{Blocklist, Format, FormatContext, OutputSettings};
use sodalis_protocol::Digest;

use super::files::{run_command, write_file, write_or_overwrite_file};
use super::in_place::write_removals;
use crate::blocklist::BlocklistService;

/// What an output's file and its consumer hold.
pub struct CompleteFile<'a> {
    pub service: &'a BlocklistService,
    pub output: &'a OutputSettings,
    /// The hash of the rules that the command has loaded.
    loaded_hash: Option<Digest>,
    /// The file's after the last update. Another value shows a withdrawal since.
    modification_time: Option<SystemTime>,
}

impl<'a> CompleteFile<'a> {
    pub fn new(service: &'a BlocklistService, output: &'a OutputSettings) -> Self {
        Self { service, output, loaded_hash: None, modification_time: None }
    }

    /// Makes the next update run the command although the rules are unchanged.
    pub fn request_reload(&mut self) {
        self.loaded_hash = None;
    }

    /// Replaces the file with `blocklist` and `suffix`, and returns whether it ran the command. If the
    /// write fails, as on a full disk, it still removes the entries that have left the list, unless
    /// the file states their expiry to its readers.
    pub async fn load_list(
        &mut self,
        blocklist: &Arc<Blocklist>,
        suffix: &[u8],
    ) -> anyhow::Result<bool> {
        if self.read_modification_time().await != self.modification_time {
            self.request_reload();
        }
        let (hash, result) = self.write_list(blocklist.clone(), suffix).await;
        let result = result.context("cannot write the file");
        if hash.is_none() {
            return result.map(|()| false);
        }
        // A reload has side effects: BIRD enables its disabled sessions again.
        let has_changed = self.loaded_hash.take() != hash;
        if has_changed {
            run_command(&self.output.command).await?;
        }
        (self.loaded_hash, self.modification_time) = (hash, self.read_modification_time().await);
        result.map(|()| has_changed)
    }

    /// Returns the hash of the file's rules if they are known, and whether it has the whole list.
    async fn write_list(
        &self,
        blocklist: Arc<Blocklist>,
        suffix: &[u8],
    ) -> (Option<Digest>, std::io::Result<()>) {
        let (format, path, suffix) =
            (self.output.format, self.output.path.clone(), suffix.to_vec());
        let (gateway, policy) = (self.service.gateway.clone(), self.service.get_policy());
        let render_and_write = move || {
            let context = FormatContext::new(&gateway.member, &policy.settings, gateway.get_time());
            let mut contents = format.render_file(&blocklist, context);
            let hash = format.hash_rules(&contents, &blocklist, context);
            contents.extend(suffix);
            // Only the command reads an nftables file, so it needs no atomic write.
            let is_nftables = format == Format::Nftables;
            let write = if is_nftables { write_or_overwrite_file } else { write_file };
            match write(&path, &contents) {
                Ok(()) => (Some(hash), Ok(())),
                error if !is_nftables && format.has_expiries() => (None, error),
                error => (write_removals(&path, format, &blocklist, context).ok(), error),
            }
        };
        self.service.gateway.host.run_blocking(render_and_write).await
    }

    async fn read_modification_time(&self) -> Option<SystemTime> {
        let path = self.output.path.clone();
        self.service.gateway.host.run_blocking(move || path.metadata()?.modified()).await.ok()
    }
}
