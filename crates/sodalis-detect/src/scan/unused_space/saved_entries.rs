//! The entries of a saved scan window. A copy of a full window would take over a third of the memory limit.

use std::sync::Arc;

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sodalis_protocol::Epoch;

use crate::address::AddressFamily;
use crate::scan::edit_script::EditScript;
use crate::scan::partition::get_partition;
use crate::scan::targets::Target;
use crate::scan::unused_space::window::Entry;

#[derive(Serialize, Deserialize)]
pub struct SavedEntry {
    pub host: u64,
    /// The epochs from the entry's own to the last closed one.
    pub age: u32,
    pub probe_count: u16,
    /// The target, and [`Entry::is_single_packet`] in the next higher bit.
    pub target: u64,
    pub is_provisional: bool,
}

impl SavedEntry {
    /// Returns `None` if `host` is too long for the family.
    pub fn to_entry<F: AddressFamily>(&self, last_epoch: Epoch) -> Option<Entry<F>> {
        let epoch = Epoch(last_epoch.0.wrapping_sub(self.age.into()));
        let target = Target(self.target % (1 << Target::BITS));
        let entry = Entry::new(self.host.try_into().ok()?, epoch, target, self.probe_count.into());
        let is_single_packet = self.target >> Target::BITS == 1;
        Some(entry.with_provisional(self.is_provisional).with_single_packet(is_single_packet))
    }
}

/// Its serialized form is a sequence of [`SavedEntry`].
pub struct SavedEntries<F: AddressFamily> {
    partitions: Vec<Arc<Vec<Entry<F>>>>,
    /// The epoch at which an entry has age 0.
    last_epoch: Epoch,
}

/// The difference between two [`SavedEntries`].
#[derive(Serialize, Deserialize)]
pub struct EntryChanges {
    /// The wrapping increase of each retained entry's age.
    elapsed_epochs: u32,
    script: EditScript,
    inserted: EntryColumns,
}

/// A list of [`SavedEntry`] with one vector for each field, which compresses far better than whole entries.
#[derive(Default, Serialize, Deserialize)]
struct EntryColumns {
    /// Each host, less the previous one.
    host_differences: Vec<i64>,
    ages: Vec<u32>,
    probe_counts: Vec<u16>,
    targets: Vec<u64>,
    provisional_flags: Vec<bool>,
}

impl EntryColumns {
    fn from_entries(entries: impl Iterator<Item = SavedEntry>) -> Self {
        let (mut columns, mut previous_host) = (Self::default(), 0);
        for entry in entries {
            columns.host_differences.push(entry.host.wrapping_sub(previous_host).cast_signed());
            columns.ages.push(entry.age);
            columns.probe_counts.push(entry.probe_count);
            columns.targets.push(entry.target);
            columns.provisional_flags.push(entry.is_provisional);
            previous_host = entry.host;
        }
        columns
    }

    fn list_entries(&self) -> impl Iterator<Item = SavedEntry> {
        self.host_differences.iter().enumerate().scan(0_u64, |host, (index, &difference)| {
            *host = host.wrapping_add_signed(difference);
            Some(SavedEntry {
                host: *host,
                age: *self.ages.get(index)?,
                probe_count: *self.probe_counts.get(index)?,
                target: *self.targets.get(index)?,
                is_provisional: *self.provisional_flags.get(index)?,
            })
        })
    }
}

impl<F: AddressFamily> SavedEntries<F> {
    pub fn new(partitions: Vec<Arc<Vec<Entry<F>>>>, last_epoch: Epoch) -> Self {
        Self { partitions, last_epoch }
    }

    pub fn compute_changes(&self, old: &Self) -> EntryChanges {
        let get_key = |entry: &Entry<F>| {
            (get_partition::<F>(entry.get_host()), entry.get_host(), entry.get_age(self.last_epoch))
        };
        let (before, after) = (old.iter_entries(), self.iter_entries());
        let (script, inserted) = EditScript::compare_sequences(before, after, get_key, Entry::eq);
        let inserted = Self::new(vec![Arc::new(inserted)], self.last_epoch);
        let inserted = EntryColumns::from_entries(inserted.list_entries());
        let elapsed_epochs = self.last_epoch.0.wrapping_sub(old.last_epoch.0) as u32;
        EntryChanges { elapsed_epochs, script, inserted }
    }

    pub fn apply_changes(&mut self, changes: &EntryChanges) {
        let old = self.list_entries().map(|entry| SavedEntry {
            age: entry.age.wrapping_add(changes.elapsed_epochs),
            ..entry
        });
        let mut entries =
            Vec::with_capacity(self.iter_entries().count() + changes.inserted.ages.len());
        changes.script.visit_new_items(old, changes.inserted.list_entries(), |saved| {
            entries.extend(saved.to_entry(Epoch(0)))
        });
        *self = Self::new(vec![Arc::new(entries)], Epoch(0));
    }

    fn iter_entries(&self) -> impl Iterator<Item = Entry<F>> {
        self.partitions.iter().flat_map(|entries| entries.iter().copied())
    }

    pub fn list_entries(&self) -> impl Iterator<Item = SavedEntry> {
        self.iter_entries().map(|entry| SavedEntry {
            host: entry.get_host(),
            age: entry.get_age(self.last_epoch),
            probe_count: entry.count_probes() as u16,
            target: entry.get_target().0 | u64::from(entry.is_single_packet()) << Target::BITS,
            is_provisional: entry.is_provisional(),
        })
    }
}

impl<F: AddressFamily> FromIterator<SavedEntry> for SavedEntries<F> {
    fn from_iter<I: IntoIterator<Item = SavedEntry>>(saved: I) -> Self {
        let entries = saved.into_iter().filter_map(|saved| saved.to_entry(Epoch(0)));
        Self::new(vec![Arc::new(entries.collect())], Epoch(0))
    }
}

impl<F: AddressFamily> Serialize for SavedEntries<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let entry_count = self.partitions.iter().map(|entries| entries.len()).sum();
        let mut sequence = serializer.serialize_seq(Some(entry_count))?;
        self.list_entries().try_for_each(|entry| sequence.serialize_element(&entry))?;
        sequence.end()
    }
}

impl<'de, F: AddressFamily> Deserialize<'de> for SavedEntries<F> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<SavedEntry>::deserialize(deserializer).map(Self::from_iter)
    }
}
