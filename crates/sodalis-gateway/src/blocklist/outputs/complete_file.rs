//! Updates an output by replacing its file with the whole list.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Context;
use ipnet::IpNet;
use sodalis_blocklist::{Action, Blocklist, Format, FormatContext, OutputSettings};
use sodalis_protocol::Digest;

use super::files::{overwrite_file, run_command, write_file, write_or_overwrite_file};
use crate::blocklist::BlocklistService;

/// What an output's file and its consumer hold.
pub struct CompleteFile<'a> {
    pub service: &'a BlocklistService,
    pub output: &'a OutputSettings,
    /// The entries in the file, in ascending order, and the hash of their rules.
    written: Option<(Vec<(IpNet, Action)>, Digest)>,
    /// The hash of the rules that the command has loaded.
    loaded_hash: Option<Digest>,
    /// The file's after the last update. Another value shows a withdrawal since.
    modification_time: Option<SystemTime>,
}

impl<'a> CompleteFile<'a> {
    pub fn new(service: &'a BlocklistService, output: &'a OutputSettings) -> Self {
        Self { service, output, written: None, loaded_hash: None, modification_time: None }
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
        // Only the command reads an nftables file, so it needs no atomic write.
        let is_nftables = self.output.format == Format::Nftables;
        let write = if is_nftables { write_or_overwrite_file } else { write_file };
        let result = self.write_list(blocklist.clone(), suffix, write).await;
        let needs_removals = is_nftables || !self.output.format.has_expiries();
        if result.is_err() && !(needs_removals && self.write_removals(blocklist).await.is_ok()) {
            return result.map(|()| false);
        }
        let hash = self.written.as_ref().map(|&(_, hash)| hash);
        // A reload has side effects: BIRD enables its disabled sessions again.
        let has_changed = self.loaded_hash.take() != hash;
        if has_changed {
            run_command(&self.output.command).await?;
        }
        (self.loaded_hash, self.modification_time) = (hash, self.read_modification_time().await);
        result.map(|()| has_changed)
    }

    /// Overwrites the file with those of its entries that `blocklist` still has.
    async fn write_removals(&mut self, blocklist: &Blocklist) -> anyhow::Result<()> {
        let written = self.written.as_ref().map(|(entries, _)| entries);
        let mut remaining = blocklist.clone();
        remaining.entries.retain(|entry| {
            written.is_some_and(|old| {
                old.binary_search_by_key(&entry.prefix, |old| old.0)
                    .is_ok_and(|index| old[index].1 == entry.action)
            })
        });
        if !self.output.format.has_timeouts()
            && written.is_some_and(|old| old.len() == remaining.entries.len())
        {
            return Ok(());
        }
        self.write_list(Arc::new(remaining), &[], overwrite_file).await
    }

    async fn write_list(
        &mut self,
        blocklist: Arc<Blocklist>,
        suffix: &[u8],
        write: fn(&Path, &[u8]) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let (format, path, suffix) =
            (self.output.format, self.output.path.clone(), suffix.to_vec());
        let (gateway, policy) = (self.service.gateway.clone(), self.service.get_policy());
        let render_and_write = move || {
            let context = FormatContext::new(&gateway.member, &policy.settings, gateway.get_time());
            let mut contents = format.render_file(&blocklist, context);
            let hash = format.hash_rules(&contents, &blocklist, context);
            contents.extend(suffix);
            let entries = blocklist.entries.iter().map(|entry| (entry.prefix, entry.action));
            write(&path, &contents).map(|()| (entries.collect(), hash))
        };
        let written = self.service.gateway.host.run_blocking(render_and_write).await;
        self.written = Some(written.context("cannot write the file")?);
        Ok(())
    }

    async fn read_modification_time(&self) -> Option<SystemTime> {
        let path = self.output.path.clone();
        self.service.gateway.host.run_blocking(move || path.metadata()?.modified()).await.ok()
    }
}
