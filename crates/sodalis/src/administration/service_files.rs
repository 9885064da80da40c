//! Writes private files that the packaged service must be able to read.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, absolute};

use anyhow::Context;
use nix::unistd::{Group, geteuid};
use sodalis_host::{IfExists, write_private_file};

/// The group of the service, and of the package's `/etc/sodalis`.
const SERVICE_GROUP: &str = "sodalis";

/// Replaces a private file. If root writes it below a directory of the service's group, that group may
/// read it too.
pub fn write_service_file(path: &Path, contents: &str) -> anyhow::Result<()> {
    let path = absolute(path)?;
    let new_directories = Vec::from_iter(path.ancestors().skip(1).take_while(|it| !it.exists()));
    let existing_directory = path.ancestors().nth(1 + new_directories.len());
    let service_group = existing_directory.and_then(find_service_group);
    write_private_file(&path, contents, IfExists::Replace)?;
    let Some(group_id) = service_group else { return Ok(()) };
    let file_mode = if path.extension().is_some_and(|it| it == "key") { 0o440 } else { 0o640 };
    let modes = new_directories.into_iter().map(|it| (it, 0o750)).chain([(&*path, file_mode)]);
    for (path, mode) in modes {
        chown(path, None, Some(group_id))
            .and_then(|()| fs::set_permissions(path, Permissions::from_mode(mode)))
            .with_context(|| {
                format!("cannot give group {SERVICE_GROUP} access to {}", path.display())
            })?;
    }
    Ok(())
}

fn find_service_group(directory: &Path) -> Option<u32> {
    let group_id = Group::from_name(SERVICE_GROUP).ok()??.gid.as_raw();
    (geteuid().is_root() && directory.metadata().ok()?.gid() == group_id).then_some(group_id)
}
