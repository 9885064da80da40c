//! Network namespaces without any route to the outside.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::process::Command;

use nix::sched::{CloneFlags, setns, unshare};

use crate::requirements::{find_program, require_or_skip};
use crate::support::capture_output;

/// An unnamed network namespace, which ends with its last user.
pub struct Namespace(File);

impl Namespace {
    pub fn create_isolated() -> Option<Self> {
        find_program("ip")?;
        let create_file = || {
            unshare(CloneFlags::CLONE_NEWNET).ok()?;
            Some(File::open("/proc/thread-self/ns/net").unwrap())
        };
        let namespace =
            Self(require_or_skip(std::thread::spawn(create_file).join().unwrap(), "root")?);
        namespace.run_command("ip link set lo up");
        Some(namespace)
    }

    pub fn get_path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Runs `action` on a thread whose new sockets and child processes are in the namespace.
    pub fn run_inside<T: Send>(&self, action: impl FnOnce() -> T + Send) -> T {
        let enter = || {
            setns(&self.0, CloneFlags::CLONE_NEWNET).unwrap();
            action()
        };
        std::thread::scope(|scope| scope.spawn(enter).join().unwrap())
    }

    /// Runs the whitespace-separated `command_line`, and returns its output.
    #[track_caller]
    pub fn run_command(&self, command_line: &str) -> String {
        let words: Vec<_> = command_line.split_whitespace().collect();
        let output = self.run_inside(|| capture_output(Command::new(words[0]).args(&words[1..])));
        output.unwrap_or_else(|error| panic!("{command_line}: {error}"))
    }
}
