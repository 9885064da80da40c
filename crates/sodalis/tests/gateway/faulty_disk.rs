//! A small file system that can be full or hang.

use std::fs::File;
use std::path::PathBuf;
use std::process::Command;

use nix::sched::{CloneFlags, unshare};

use crate::requirements::{find_program, require_or_skip};
use crate::support::capture_output;

/// [`FaultyDisk::hang_disk`] needs it.
pub const FUSE_DEVICE: &str = "/dev/fuse";

pub struct FaultyDisk(PathBuf);

/// Ends its fault when it is dropped, also after a panic, because a gateway waits for its threads.
pub enum DiskFault {
    /// The fault lasts while this file exists.
    File(PathBuf),
    /// A FUSE file system whose device nobody reads covers the disk.
    Hang { path: PathBuf, device: Option<File> },
}

/// Gives the calling thread and its descendants a mount namespace for their [`FaultyDisk`]s.
pub fn isolate_mounts() -> Option<()> {
    find_program("mount")?;
    let isolation = unshare(CloneFlags::CLONE_NEWNS)
        .ok()
        .and_then(|()| capture_output(Command::new("mount").args(["--make-rprivate", "/"])).ok());
    require_or_skip(isolation, "mount namespaces").map(drop)
}

fn unmount_path(path: &PathBuf) {
    _ = capture_output(Command::new("umount").args(["-l", "-c", "-i"]).arg(path));
}

impl FaultyDisk {
    pub fn mount_at(path: PathBuf) -> Self {
        std::fs::create_dir(&path).unwrap();
        let arguments = ["-t", "tmpfs", "-osize=32m,mode=700", "none"];
        capture_output(Command::new("mount").args(arguments).arg(&path)).unwrap();
        Self(path)
    }

    pub fn fill_disk(&self) -> DiskFault {
        let path = self.0.join("filler");
        std::io::copy(&mut std::io::repeat(0), &mut File::create(&path).unwrap()).unwrap_err();
        DiskFault::File(path)
    }

    /// Every access by a path blocks, and fails when the fault ends. Open files still work.
    pub fn hang_disk(&self) -> DiskFault {
        let device = File::options().read(true).write(true).open(FUSE_DEVICE).unwrap();
        let options = "-ofd=0,rootmode=40000,user_id=0,group_id=0";
        let mut command = Command::new("mount");
        command.args(["-i", "-c", "-n", "-t", "fuse", options, "none"]).arg(&self.0);
        capture_output(command.stdin(device.try_clone().unwrap())).unwrap();
        DiskFault::Hang { path: self.0.clone(), device: Some(device) }
    }
}

impl Drop for FaultyDisk {
    fn drop(&mut self) {
        unmount_path(&self.0);
    }
}

impl Drop for DiskFault {
    fn drop(&mut self) {
        match self {
            Self::File(path) => _ = std::fs::remove_file(path),
            Self::Hang { path, device } => {
                *device = None;
                unmount_path(path);
            }
        }
    }
}
