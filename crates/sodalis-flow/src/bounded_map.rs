//! A hash map for keys that senders choose.

use std::collections::hash_map::Entry;
use std::hash::Hash;

/// Holds at most `capacity` entries. When full, it evicts the least recently used quarter, which
/// keeps the amortized cost of an insertion constant.
pub(crate) struct BoundedMap<K, V> {
    entries: foldhash::HashMap<K, (u64, V)>,
    capacity: usize,
    use_count: u64,
}

impl<K: Hash + Eq, V> BoundedMap<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self { entries: Default::default(), capacity, use_count: 0 }
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let (last_use, value) = self.entries.get_mut(key)?;
        self.use_count += 1;
        *last_use = self.use_count;
        Some(value)
    }

    pub fn get_or_insert_with(&mut self, key: K, create: impl FnOnce() -> V) -> &mut V {
        if self.entries.len() >= self.capacity && !self.entries.contains_key(&key) {
            self.evict_entries();
        }
        self.use_count += 1;
        let (last_use, value) = self.entries.entry(key).or_insert_with(|| (0, create()));
        *last_use = self.use_count;
        value
    }

    /// Inserts nothing if `create` returns `None`. A present key costs one lookup.
    pub fn get_or_try_insert_with(
        &mut self,
        key: K,
        create: impl FnOnce() -> Option<V>,
    ) -> Option<&mut V> {
        if self.entries.len() >= self.capacity && !self.entries.contains_key(&key) {
            let value = create()?;
            return Some(self.get_or_insert_with(key, || value));
        }
        let (last_use, value) = match self.entries.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert((0, create()?)),
        };
        self.use_count += 1;
        *last_use = self.use_count;
        Some(value)
    }

    pub fn insert_entry(&mut self, key: K, value: V) {
        self.remove_entry(&key);
        self.get_or_insert_with(key, || value);
    }

    pub fn remove_entry(&mut self, key: &K) {
        self.entries.remove(key);
    }

    pub fn retain_entries(&mut self, predicate: impl Fn(&K, &V) -> bool) {
        self.entries.retain(|key, (_, value)| predicate(key, value));
    }

    /// Iterates in an unspecified order.
    pub fn iter_entries(&self) -> impl Iterator<Item = (&K, &V)> {
        self.entries.iter().map(|(key, (_, value))| (key, value))
    }

    #[cold]
    fn evict_entries(&mut self) {
        let mut last_uses: Vec<u64> = self.entries.values().map(|entry| entry.0).collect();
        let newest_evicted = *last_uses.select_nth_unstable(self.capacity / 4).1;
        self.entries.retain(|_, (last_use, _)| *last_use > newest_evicted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_in_use_survives_eviction() {
        let mut map = BoundedMap::new(16);
        for key in 0..1000 {
            map.insert_entry(key, key);
            assert_eq!(map.get_mut(&0), Some(&mut 0));
            assert!(map.iter_entries().count() <= 16);
        }
        assert_eq!(map.get_mut(&999), Some(&mut 999));
    }
}
