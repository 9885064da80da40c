//! The stored positions of the log's consumers.

use anyhow::Result;

use super::{EventCursor, EventLog};
use crate::tables::{read_metadata, write_metadata};

/// The consumers of one destination, which can be told apart only by settings that may be edited.
#[derive(Clone)]
pub struct ConsumerSet {
    /// Names the destination.
    pub name: String,
    /// Each is derived from all settings of one consumer.
    pub consumer_ids: Vec<String>,
}

impl ConsumerSet {
    /// Returns the name for [`EventLog::read_cursor`], which is valid after
    /// [`EventLog::assign_cursors`].
    pub fn get_cursor_name<'a>(&'a self, consumer_id: &'a str) -> &'a str {
        if self.consumer_ids.len() == 1 { &self.name } else { consumer_id }
    }

    fn contains_id(&self, consumer_id: &String) -> bool {
        self.consumer_ids.contains(consumer_id)
    }
}

fn format_cursor_key(name: &str) -> String {
    format!("cursor {name}")
}

impl EventLog {
    /// Returns the position up to which `consumer` has acknowledged events, unless it is new.
    pub fn read_cursor(&self, consumer: &str) -> Result<Option<EventCursor>> {
        self.database.read_snapshot(|it| read_metadata(it, &format_cursor_key(consumer)))
    }

    pub fn write_cursor(&self, consumer: &str, cursor: EventCursor) -> Result<()> {
        self.database.commit_change(|it| write_metadata(it, &format_cursor_key(consumer), &cursor))
    }

    /// Gives each consumer of `set` the position that it had in the previous set of that name.
    ///
    /// An id that replaces others is of an edited consumer, and gets the earliest of their positions.
    /// A consumer that is only removed keeps its position, in case it returns.
    pub fn assign_cursors(&self, set: &ConsumerSet) -> Result<()> {
        let _guard = self.assignment_lock.lock();
        let key = format!("consumers {}", set.name);
        let consumer_ids = self.database.read_snapshot(|it| read_metadata(it, &key))?;
        let previous = ConsumerSet { name: set.name.clone(), consumer_ids };
        if previous.consumer_ids == set.consumer_ids {
            return Ok(());
        }
        let is_extended = !set.consumer_ids.iter().all(|id| previous.contains_id(id));
        let (mut writes, mut replaced_cursors) = (Vec::new(), Vec::new());
        for id in previous.consumer_ids.iter().filter(|id| !set.contains_id(id)) {
            let cursor = self.read_cursor(previous.get_cursor_name(id))?;
            writes.push((id.as_str(), cursor.filter(|_| !is_extended)));
            replaced_cursors.push(cursor);
        }
        for id in &set.consumer_ids {
            let name = set.get_cursor_name(id);
            let cursor = if previous.contains_id(id) {
                self.read_cursor(previous.get_cursor_name(id))?
            } else if previous.consumer_ids.is_empty() {
                // Release 0.4.0 stores cursors under the same names, but not the set.
                self.read_cursor(name)?.or(self.read_cursor(id)?).or(self.read_cursor(&set.name)?)
            } else {
                let candidates = replaced_cursors.iter().copied();
                let candidates = candidates.chain(self.read_cursor(id)?.map(Some));
                candidates.min_by_key(|cursor| cursor.map(|it| it.after_id)).flatten()
            };
            writes.extend([(id.as_str(), None), (name, cursor)]);
        }
        self.database.commit_change(|transaction| {
            for (name, cursor) in &writes {
                write_metadata(transaction, &format_cursor_key(name), cursor)?;
            }
            write_metadata(transaction, &key, &set.consumer_ids)
        })
    }
}
