//! A hash map for keys that senders choose.

use std::hash::Hash;

use indexmap::IndexMap;

/// Holds at most `capacity` entries. When full, it evicts the least recently used quarter, which
/// keeps the amortized cost of an insertion constant.
#[derive(Clone)]
pub(crate) struct BoundedMap<K, V> {
    entries: IndexMap<K, (u64, V), foldhash::fast::RandomState>,
    /// Datagrams arrive in bursts, so comparing with the last used key saves most hashing.
    last_index: usize,
    capacity: usize,
    use_count: u64,
    pub evicted_count: u64,
}

impl<K: Hash + Eq, V> BoundedMap<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self {
            entries: Default::default(),
            last_index: 0,
            capacity,
            use_count: 0,
            evicted_count: 0,
        }
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find_index(key).map(|index| self.use_entry(index))
    }

    #[inline]
    pub fn get_or_insert_with(&mut self, key: K, create: impl FnOnce() -> V) -> &mut V {
        let index = self.find_index(&key).unwrap_or_else(|| self.add_entry(key, create()));
        self.use_entry(index)
    }

    /// Inserts nothing if `create` returns `None`.
    #[inline]
    pub fn get_or_try_insert_with(
        &mut self,
        key: K,
        create: impl FnOnce() -> Option<V>,
    ) -> Option<&mut V> {
        let index = self.find_index(&key).or_else(|| Some(self.add_entry(key, create()?)))?;
        Some(self.use_entry(index))
    }

    pub fn insert_entry(&mut self, key: K, value: V) {
        self.remove_entry(&key);
        self.get_or_insert_with(key, || value);
    }

    pub fn remove_entry(&mut self, key: &K) {
        self.entries.swap_remove(key);
    }

    pub fn retain_entries(&mut self, predicate: impl Fn(&K, &mut V) -> bool) {
        self.entries.retain(|key, (_, value)| predicate(key, value));
    }

    /// Iterates in an unspecified order.
    pub fn iter_entries(&self) -> impl Iterator<Item = (&K, &V)> {
        self.entries.iter().map(|(key, (_, value))| (key, value))
    }

    #[inline]
    fn find_index(&self, key: &K) -> Option<usize> {
        match self.entries.get_index(self.last_index) {
            Some((last_key, _)) if last_key == key => Some(self.last_index),
            _ => self.entries.get_index_of(key),
        }
    }

    #[inline]
    fn use_entry(&mut self, index: usize) -> &mut V {
        let (last_use, value) = &mut self.entries[index];
        self.use_count += 1;
        (*last_use, self.last_index) = (self.use_count, index);
        value
    }

    fn add_entry(&mut self, key: K, value: V) -> usize {
        if self.is_full() {
            self.evict_lowest(|_| 0, |_, _| {});
        }
        self.entries.insert_full(key, (0, value)).0
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= self.capacity
    }

    /// Evicts the quarter of a full map with the lowest `get_rank`, and of equal ranks the least
    /// recently used. Passes each evicted entry to `visit`.
    #[cold]
    pub fn evict_lowest(&mut self, get_rank: impl Fn(&V) -> u32, mut visit: impl FnMut(&K, &V)) {
        let get_order = |(last_use, value): &(u64, V)| (get_rank(value), *last_use);
        let mut orders: Vec<_> = self.entries.values().map(get_order).collect();
        let highest_evicted = *orders.select_nth_unstable(self.capacity / 4).1;
        self.entries.retain(|key, entry| {
            let is_kept = get_order(entry) > highest_evicted;
            if !is_kept {
                visit(key, &entry.1);
                self.evicted_count += 1;
            }
            is_kept
        });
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
