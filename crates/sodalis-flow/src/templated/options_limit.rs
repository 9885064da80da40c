//! One limit for the sampling options of all exporters, domains and source ports of a decoder.

use super::TemplatedDecoder;

/// The most scopes and source ports, which take about 20 MiB.
const MAX_ENTRY_COUNT: usize = 1 << 17;
/// The options records and templates between two checks of the limit.
const CHECK_INTERVAL: usize = 1 << 12;

impl TemplatedDecoder {
    /// Evicts the least recently used options beyond the limit, and returns their number.
    pub(super) fn limit_options(&mut self) -> u64 {
        if self.unchecked_entry_count < CHECK_INTERVAL {
            return 0;
        }
        self.unchecked_entry_count = 0;
        let mut tables = Vec::new();
        for (&key, domain) in self.domains.iter_entries().chain(self.shared_samplers.iter_entries())
        {
            tables.extend(domain.list_tables().map(|table| (table, key)));
        }
        let total_count: usize = tables.iter().map(|(table, _)| table.entry_count).sum();
        if total_count <= MAX_ENTRY_COUNT {
            return 0;
        }
        tables.sort_unstable();
        let mut evicted_count = 0;
        for (table, key) in tables {
            if total_count - evicted_count <= MAX_ENTRY_COUNT {
                break;
            }
            let domains =
                if key.domain_id.is_none() { &mut self.shared_samplers } else { &mut self.domains };
            if let Some(domain) = domains.get_mut(&key) {
                domain.remove_table(table);
            }
            evicted_count += table.entry_count;
        }
        evicted_count as u64
    }
}
