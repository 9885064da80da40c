//! A child process that runs until it is dropped.

use std::process::{Child, Command};

pub struct Daemon(Child);

impl Daemon {
    pub fn spawn_command(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}
