//! The file through which the checker controls the preloaded example `machine_faults`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

pub const CONTROL_VARIABLE: &str = "SODALIS_CHECKER_CONTROL_FILE";
pub const SETTING_COUNT: usize = 2;

/// The index of a native `i64` in the file, in milliseconds.
#[derive(Clone, Copy)]
pub enum Setting {
    ClockOffset,
    SyncDelay,
}

pub struct FaultLibrary {
    library: PathBuf,
    control_path: PathBuf,
    control_file: File,
}

impl FaultLibrary {
    pub(super) fn create_control_file(library: &Path, control_path: PathBuf) -> Result<Self> {
        let library = fs::canonicalize(library)
            .with_context(|| format!("cannot find {}", library.display()))?;
        let control_file = File::create(&control_path)?;
        control_file.set_len(size_of::<[i64; SETTING_COUNT]>() as u64)?;
        Ok(Self { library, control_path, control_file })
    }

    pub(super) fn get_environment(&self) -> Vec<(&'static str, String)> {
        [("LD_PRELOAD", &self.library), (CONTROL_VARIABLE, &self.control_path)]
            .map(|(name, path)| (name, path.display().to_string()))
            .into()
    }

    pub(super) fn write_setting(&self, setting: Setting, value_ms: i64) -> Result<()> {
        let offset = setting as usize * size_of::<i64>();
        Ok(self.control_file.write_all_at(&value_ms.to_ne_bytes(), offset as u64)?)
    }
}
