//! Keeps the kernel's nftables table equal to the list. The output's command is the only access to
//! it, and other programs may flush it at any time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use sodalis_blocklist::{Blocklist, NftablesDifferences};
use tokio::time::Instant;

use super::complete_file::CompleteFile;
use super::files::{overwrite_file, read_file, run_command, write_file};
use super::in_place::has_differences;

/// The default of `blocklist.max_entries`, so that by default any command gets a complete script.
const DEFAULT_MAX_SCRIPT_ENTRIES: usize = 50_000;
/// `nft` needs up to 0.3 s and 80 MB for such a batch.
const MAX_BATCH_ELEMENTS: usize = 25_000;
/// In a user namespace, `nft` cannot enlarge its netlink buffer beyond the default of 208 KiB.
const MAX_UNPRIVILEGED_BATCH_ELEMENTS: usize = 1500;
/// A file of differences is padded to this size, so that a batch of the size above fits on a full disk.
const RESERVED_FILE_BYTES: usize = 256 << 10;
/// A reflector is an element of one set for each of its vectors, so far fewer entries may fill it.
const MAX_UNPRIVILEGED_SCRIPT_ENTRIES: usize = 50;
/// How glibc and musl describe `EMSGSIZE`, with which `nft` then fails.
const BUFFER_ERRORS: [&str; 2] = ["Message too long", "Message too large"];
/// How `nft` fails if the kernel expires one or many elements between their `add` and `delete`.
const EXPIRY_ERRORS: [&str; 2] = ["No such file or directory", "No buffer space available"];
const MAX_DIFFERENCE_ATTEMPT_COUNT: usize = 3;
/// An unchanged complete script is loaded again after this time, in case the table was flushed.
const RELOAD_INTERVAL: Duration = Duration::from_secs(12);
/// Differences are loaded at least this often. They renew timeouts, and fail if the table was flushed.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
/// The timeouts are loaded again once the clock has moved by more.
const MAX_TIMEOUT_ERROR_MILLIS: u64 = 1000;

pub struct NftablesLoader<'a> {
    file: CompleteFile<'a>,
    /// When the command last loaded a complete script.
    load_time: Instant,
    /// `None` unless the last update loaded differences.
    differences: Option<NftablesDifferences>,
    /// The sequences of differences that were started since the last complete script.
    sequence_count: usize,
    has_small_buffer: bool,
    /// Whether the last difference could not replace the file.
    is_disk_full: bool,
    /// The clock's origin, on which the loaded timeouts depend.
    origin_millis: u64,
}

impl<'a> NftablesLoader<'a> {
    pub fn new(file: CompleteFile<'a>) -> Self {
        Self {
            file,
            load_time: Instant::now(),
            differences: None,
            sequence_count: 0,
            has_small_buffer: false,
            is_disk_full: false,
            origin_millis: 0,
        }
    }

    pub async fn load_list(&mut self, blocklist: &Arc<Blocklist>) -> anyhow::Result<()> {
        let origin_millis = self.file.service.gateway.clock.get_origin_millis();
        if origin_millis.abs_diff(self.origin_millis) > MAX_TIMEOUT_ERROR_MILLIS {
            (self.origin_millis, self.differences) = (origin_millis, None);
            self.file.request_reload();
        }
        let result = match self.load_script_or_differences(blocklist).await {
            Err(error) if !self.has_small_buffer && is_buffer_error(&error) => {
                tracing::info!(
                    "nft cannot enlarge its buffer, so it gets the list in small batches"
                );
                self.has_small_buffer = true;
                self.load_script_or_differences(blocklist).await
            }
            result => result,
        };
        // The scripts of a dry run may not fit on a full disk.
        let script = NftablesDifferences::DISABLING_SCRIPT;
        if result.as_ref().is_err_and(|error| error.is::<std::io::Error>())
            && !blocklist.summary.enforce
            && (self.write_script(script.into()).await.is_ok()
                || self.write_bytes(script.into()).await.is_ok())
        {
            self.request_reload();
            return result.and(run_command(&self.file.output.command).await);
        }
        result
    }

    /// Makes the next update run the command although the list is unchanged.
    pub fn request_reload(&mut self) {
        self.file.request_reload();
    }

    /// Returns after how long [`Self::load_list`] is needed although the list is unchanged.
    pub fn get_check_delay(&self) -> Duration {
        match self.differences {
            Some(_) => RENEWAL_INTERVAL,
            None => RELOAD_INTERVAL.saturating_sub(self.load_time.elapsed()),
        }
    }

    /// Returns whether this or an earlier loader of the output loads `blocklist` as differences.
    pub async fn uses_differences(&self, blocklist: &Blocklist) -> bool {
        self.exceeds_script(blocklist) || self.has_idle_script().await
    }

    fn exceeds_script(&self, blocklist: &Blocklist) -> bool {
        let entry_count = blocklist.entries.len();
        entry_count > self.file.output.max_script_entries.unwrap_or(DEFAULT_MAX_SCRIPT_ENTRIES)
            || (self.has_small_buffer && entry_count > MAX_UNPRIVILEGED_SCRIPT_ENTRIES)
    }

    async fn load_script_or_differences(
        &mut self,
        blocklist: &Arc<Blocklist>,
    ) -> anyhow::Result<()> {
        if self.exceeds_script(blocklist) {
            let result = self.load_differences(blocklist).await;
            if result.is_err() && self.is_disk_full && !self.has_idle_script().await {
                // The file is too small for differences, but its script can still lose entries.
                return result.and(self.file.load_list(blocklist, &[]).await.map(drop));
            }
            return result;
        }
        if self.sequence_count > 0 || self.load_time.elapsed() >= RELOAD_INTERVAL {
            self.file.request_reload();
        }
        let suffix = (self.sequence_count > 0).then(NftablesDifferences::render_removal);
        let result = self.file.load_list(blocklist, &suffix.unwrap_or_default()).await;
        if result.is_err() && self.has_idle_script().await {
            // The complete script does not fit.
            return self.load_differences(blocklist).await;
        }
        self.differences = None;
        if result? {
            (self.load_time, self.sequence_count) = (Instant::now(), 0);
        }
        Ok(())
    }

    async fn has_idle_script(&self) -> bool {
        let path = self.file.output.path.clone();
        let read = move || read_file(&path).is_ok_and(|contents| has_differences(&contents));
        self.file.service.gateway.host.run_blocking(read).await
    }

    async fn load_differences(&mut self, blocklist: &Arc<Blocklist>) -> anyhow::Result<()> {
        let result = self.run_sequence(blocklist).await;
        result.and(self.write_script(NftablesDifferences::IDLE_SCRIPT.into()).await)
    }

    async fn run_sequence(&mut self, blocklist: &Arc<Blocklist>) -> anyhow::Result<()> {
        if let Some(differences) = self.differences.take() {
            match self.continue_sequence(differences, blocklist).await {
                Err(error) if !is_buffer_error(&error) => {
                    tracing::warn!(
                        "nftables refused a difference; loading the whole list: {error:#}"
                    )
                }
                result => return result,
            }
        }
        // The first attempt fails at once if the kernel's rules use its generation of sets.
        match self.start_sequence(blocklist).await {
            Err(error) if !is_buffer_error(&error) => self.start_sequence(blocklist).await,
            result => result,
        }
    }

    async fn start_sequence(&mut self, blocklist: &Arc<Blocklist>) -> anyhow::Result<()> {
        let token = self.file.service.gateway.host.generate_public_random() as u32;
        let differences = NftablesDifferences::new(self.sequence_count, token);
        self.sequence_count += 1;
        self.continue_sequence(differences, blocklist).await
    }

    async fn continue_sequence(
        &mut self,
        mut differences: NftablesDifferences,
        blocklist: &Arc<Blocklist>,
    ) -> anyhow::Result<()> {
        let (service, blocklist) = (self.file.service, blocklist.clone());
        let now = service.gateway.get_time();
        let start_update = move || {
            differences.start_update(&blocklist, now);
            differences
        };
        let mut differences = service.gateway.host.run_blocking(start_update).await;
        while let Some(script) =
            differences.render_next_script(self.get_batch_size(), service.get_format_context())
        {
            self.write_script(script).await?;
            self.load_difference().await?;
        }
        self.differences = Some(differences);
        Ok(())
    }

    /// A script fails as a whole, so it can be repeated. If the table has lost its state, it fails again.
    async fn load_difference(&self) -> anyhow::Result<()> {
        let command = &self.file.output.command;
        for _ in 1..MAX_DIFFERENCE_ATTEMPT_COUNT {
            match run_command(command).await {
                Err(error) if EXPIRY_ERRORS.iter().any(|it| error.to_string().contains(it)) => {
                    tracing::debug!("repeating a difference: {error:#}");
                }
                result => return result,
            }
        }
        run_command(command).await
    }

    fn get_batch_size(&self) -> usize {
        match self.has_small_buffer || self.is_disk_full {
            true => MAX_UNPRIVILEGED_BATCH_ELEMENTS,
            false => MAX_BATCH_ELEMENTS,
        }
    }

    /// Pads `script` to [`RESERVED_FILE_BYTES`]. `nft` needs seconds for as many spaces, but not for tabs.
    async fn write_script(&mut self, mut script: Vec<u8>) -> anyhow::Result<()> {
        script.resize(script.len().max(RESERVED_FILE_BYTES - 1), b'\t');
        script.push(b'\n');
        self.write_bytes(script).await
    }

    async fn write_bytes(&mut self, contents: Vec<u8>) -> anyhow::Result<()> {
        let path = self.file.output.path.clone();
        let write = move || match write_file(&path, &contents) {
            Ok(()) => (false, Ok(())),
            Err(error) => (true, overwrite_file(&path, &contents).map_err(|_| error)),
        };
        let result;
        (self.is_disk_full, result) = self.file.service.gateway.host.run_blocking(write).await;
        result.context("cannot write the file")
    }
}

fn is_buffer_error(error: &anyhow::Error) -> bool {
    BUFFER_ERRORS.iter().any(|text| error.to_string().contains(text))
}
