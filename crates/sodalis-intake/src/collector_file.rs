//! Keeps the expected collectors across a restart, so that one that does not return is missed.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;

use serde::{Deserialize, Serialize, Serializer};
use sodalis_collector::FileContent;
use sodalis_protocol::Name;

use super::Intake;
use super::collectors::CollectorTable;

/// Format 1 lacks the key `format`, and is read in the same way. The key `process_counts` is ignored.
const FORMAT: u32 = 2;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedCollectors {
    #[serde(skip_deserializing, serialize_with = "serialize_format")]
    format: (),
    collectors: BTreeSet<Name>,
    #[serde(default)]
    removed_collectors: BTreeSet<Name>,
    /// Whether any process of this gateway has received a flow record.
    pub has_records: bool,
}

fn serialize_format<S: Serializer>((): &(), serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u32(FORMAT)
}

impl FileContent for SavedCollectors {
    const PATH: &'static str = "collectors-v1.json";
    type Source = CollectorTable;

    fn apply_source(&self, table: &CollectorTable) -> Self {
        if table.is_list_lost {
            return self.clone();
        }
        let has_records = self.has_records || table.has_records;
        let removed_collectors = table.removed_names.clone();
        let collectors = table.list_remote_names();
        Self { format: (), collectors, removed_collectors, has_records }
    }
}

impl Intake {
    /// Expects the separate collectors `names`, and at least one. Unlike the file and
    /// the collectors' copies, the configuration survives the loss of all data directories.
    ///
    /// Without `names` and a restored file, the list counts as lost until a collector supplies its
    /// copy, or [`Self::accept_collector_list`] is called.
    pub fn require_collectors(&self, names: BTreeSet<Name>) {
        let has_file = self.shared.collector_file.get_content() != SavedCollectors::default();
        self.shared.collectors.send_modify(|table| {
            (table.has_listener, table.is_list_lost) = (true, names.is_empty() && !has_file);
            table.expect_collectors(names);
        });
    }

    pub fn is_collector_list_lost(&self) -> bool {
        self.shared.collectors.borrow().is_list_lost
    }

    /// States that the member is new, so that no earlier process can have known other collectors.
    pub fn accept_collector_list(&self) {
        self.shared.collectors.send_modify(|table| table.is_list_lost = false);
    }

    /// Expects the collectors of an earlier process. Call it before [`Self::save_collectors`].
    pub async fn restore_collectors(&self) {
        let saved = self.shared.collector_file.load_content().await;
        *self.shared.has_lost_flood_window.lock() = saved.has_records;
        self.shared.collectors.send_modify(|table| {
            table.expect_collectors(saved.collectors);
            table.removed_names = saved.removed_collectors;
        });
    }

    /// Waits until the expected collectors differ from the file, and writes it.
    pub async fn save_collectors(&self) -> io::Result<()> {
        self.shared.collector_file.save_change(&self.shared.collectors).await
    }

    pub async fn save_collectors_continuously(&self) -> Infallible {
        self.shared.collector_file.save_changes(&self.shared.collectors).await
    }
}
