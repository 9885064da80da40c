//! Updates an output whose file cannot be replaced, as on a full disk. It starts from what the file
//! holds, so it does not matter which process or settings wrote that.

use std::io;
use std::path::Path;

use sodalis_blocklist::{Blocklist, Format, FormatContext, NftablesDifferences, PrefixSet};
use sodalis_protocol::Digest;

use super::files::{list_prefixes, overwrite_file, read_file};

/// Overwrites the file with the entries of `blocklist` that overlap its own, and returns the hash of
/// its rules. Removals and a dry run take precedence over comments, and then over other entries.
pub fn write_removals(
    path: &Path,
    format: Format,
    blocklist: &Blocklist,
    context: FormatContext,
) -> io::Result<Digest> {
    let previous = read_file(path)?;
    if has_differences(&previous) && !blocklist.entries.is_empty() {
        return Err(io::Error::other("the file does not state which entries are loaded"));
    }
    let (held, mut remaining) = (PrefixSet::new(list_prefixes(&previous)), blocklist.clone());
    let mut is_held = held.create_overlap_test();
    remaining.entries.retain(|entry| is_held(entry.prefix));
    let overwrite = |contents: &[u8]| {
        if contents == previous { Ok(()) } else { overwrite_file(path, contents) }
    };
    loop {
        let contents = format.render_file(&remaining, context);
        match overwrite(&contents).or_else(|_| overwrite(remove_header(&contents))) {
            Ok(()) => return Ok(format.hash_rules(&contents, &remaining, context)),
            Err(error) if remaining.entries.is_empty() || contents.len() <= previous.len() => {
                return Err(error);
            }
            Err(_) => {
                let kept_count = remaining.entries.len() * previous.len() / contents.len();
                remaining.entries.truncate(kept_count);
            }
        }
    }
}

/// Returns whether `contents` are those of an nftables output that has loaded differences.
pub fn has_differences(contents: &[u8]) -> bool {
    contents.starts_with(NftablesDifferences::IDLE_SCRIPT.as_bytes())
}

fn remove_header(mut contents: &[u8]) -> &[u8] {
    while contents.starts_with(b"#") {
        contents = contents.splitn(2, |&byte| byte == b'\n').nth(1).unwrap_or_default();
    }
    contents
}
