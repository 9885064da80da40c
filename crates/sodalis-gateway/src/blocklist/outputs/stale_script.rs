//! Disables the nftables script of a gateway that has ended. Its timeouts are relative, so each later
//! load would start them again.

use std::io;
use std::path::Path;

use sodalis_host::ignore_not_found;

use super::files::{read_file, write_or_overwrite_file};

/// Turns each line of a complete script into a comment of the same length. The next process still finds
/// the entries there, and on a full disk the space for its script. A difference loads only once anyway.
pub fn disable_script(path: &Path) -> io::Result<()> {
    let mut contents = ignore_not_found(read_file(path))?.unwrap_or_default();
    // Only the elements of a complete script have a prefix length.
    let has_element = |line: &[u8]| line.starts_with(b"\t") && line.contains(&b'/');
    if !contents.split(|&byte| byte == b'\n').any(has_element) {
        return Ok(());
    }
    for line in contents.split_mut(|&byte| byte == b'\n').filter(|line| !line.is_empty()) {
        line[0] = b'#';
    }
    write_or_overwrite_file(path, &contents)
}
