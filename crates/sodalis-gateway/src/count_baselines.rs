//! Keeps the sketch's count baselines across a restart. A prober that is present while they are
//! learned again can estimate the member's number of sources.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_host::{read_json_file, write_json_file};

use super::Gateway;

const PATH: &str = "count-baselines-v1.json";
const SAVE_INTERVAL: Duration = Duration::from_secs(60);

/// The write of a cancelled periodic save can still be running at the final save.
static FILE_LOCK: Mutex<()> = Mutex::new(());

impl Gateway {
    /// Loads the baselines of an earlier process, if they are intact. Call it before the first close.
    pub(super) async fn restore_count_baselines(&self) {
        let disk = self.host.get_disk();
        match self.host.run_blocking(move || read_json_file(&*disk, PATH, |_| true)).await {
            Ok(baselines) => *self.count_baselines.lock() = Arc::new(baselines.unwrap_or_default()),
            Err(error) => tracing::warn!(%error, "the count baselines start empty"),
        }
    }

    pub(super) async fn save_count_baselines_periodically(&self) -> Infallible {
        loop {
            tokio::time::sleep(SAVE_INTERVAL).await;
            self.save_count_baselines().await;
        }
    }

    pub(super) async fn save_count_baselines(&self) {
        let (disk, baselines) = (self.host.get_disk(), self.count_baselines.lock().clone());
        let write = move || {
            let _guard = FILE_LOCK.lock();
            write_json_file(&*disk, PATH, &*baselines)
        };
        if let Err(error) = self.host.run_blocking(write).await {
            tracing::warn!(%error, "cannot save the count baselines");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use serde_json::Value;
    use sodalis_host::SystemHost;
    use sodalis_protocol::testing::TestConsortium;
    use sodalis_sketch::{
        Attributes, CountBaselines, Parallelism, Prefix, Report, SecretLimits, SketchBuilder,
    };

    use super::*;

    const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");

    /// Returns `baselines` after an epoch in which one host has a vote.
    fn learn_epoch(baselines: CountBaselines) -> CountBaselines {
        let consortium = TestConsortium::new(5).consortium;
        let layout = consortium.get_latest().create_layout(TestConsortium::FIRST_EPOCH);
        let mut report = Report::default();
        for prefix in Prefix::list_containing([11, 0, 0, 7].into()) {
            report.add_vote(prefix, 1, Attributes::default());
        }
        let secrets = Some(SecretLimits::new(&layout, &[1; 32], Arc::new(baselines)));
        let reports = [&report];
        let sketch = SketchBuilder::new(&layout, &reports, secrets, Parallelism::SEQUENTIAL);
        (0..layout.get_shard_count()).for_each(|index| _ = sketch.build_shard(index));
        sketch.compute_next_baselines()
    }

    #[test]
    fn baselines_continue_from_the_fixture_of_every_release_that_has_them() {
        let paths = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
        let releases: Vec<_> = paths.filter(|it| it.is_dir() && !it.ends_with("0.1.0")).collect();
        assert!(!releases.is_empty());
        for release in releases {
            let directory = tempfile::tempdir().unwrap();
            fs::copy(release.join("baselines").join(PATH), directory.path().join(PATH)).unwrap();
            let disk = SystemHost::open_directory(directory.path()).unwrap().get_disk();
            let baselines = read_json_file(&*disk, PATH, |_| true).unwrap().unwrap();
            let learned: Value = serde_json::to_value(learn_epoch(baselines)).unwrap();
            assert_eq!(learned["shards"][0][0]["epoch_count"], 2, "{release:?}");
        }
    }

    #[test]
    #[ignore = "writes this version's fixture, unless it exists"]
    fn write_fixture() {
        let directory = Path::new(FIXTURES).join(env!("CARGO_PKG_VERSION")).join("baselines");
        if !directory.exists() {
            let disk = SystemHost::open_directory(&directory).unwrap().get_disk();
            write_json_file(&*disk, PATH, &learn_epoch(CountBaselines::default())).unwrap();
        }
    }
}
