use std::path::{Path, PathBuf};
use std::process::Command;

/// Returns the `sodalis` binary that `cargo test --workspace` builds, or builds it.
pub fn locate_binary() -> PathBuf {
    let path = Path::new(env!("CARGO_BIN_EXE_sodalis-checker")).with_file_name("sodalis");
    if !path.exists() {
        let profile = if cfg!(debug_assertions) { "dev" } else { "release" };
        let arguments = ["build", "--package", "sodalis", "--profile", profile];
        assert!(Command::new(env!("CARGO")).args(arguments).status().unwrap().success());
    }
    path
}
