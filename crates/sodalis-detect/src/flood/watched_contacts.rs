//! Exact contacts for the suspects about which the full tables of [`super::contacts`] cannot tell.

use foldhash::HashMap;

use crate::settings::Rules;

/// All times are epochs before the open one.
#[derive(Default)]
struct Watch {
    start_age: u32,
    /// Of the last request to watch it.
    request_age: u32,
    contact_age: Option<u32>,
}

/// Once a contact has been watched for as long as a table would keep it, its absence is certain.
#[derive(Default)]
pub struct WatchedContacts(HashMap<u32, Watch>);

impl WatchedContacts {
    /// Starts or prolongs the watch of `contact`, unless `capacity` others are watched.
    pub fn watch_contact(&mut self, contact: u32, capacity: usize) {
        if self.0.len() < capacity || self.0.contains_key(&contact) {
            self.0.entry(contact).or_default().request_age = 0;
        }
    }

    pub fn add_contacts(&mut self, contacts: impl Iterator<Item = u32>) {
        if !self.0.is_empty() {
            for contact in contacts {
                self.0.get_mut(&contact).into_iter().for_each(|it| it.contact_age = Some(0));
            }
        }
    }

    pub fn contains_contact(&self, contact: u32) -> bool {
        self.0.get(&contact).is_some_and(|it| it.contact_age.is_some())
    }

    /// Returns whether [`Self::contains_contact`] is exact for `contact`.
    pub fn covers_contact(&self, contact: u32, rules: &Rules) -> bool {
        self.0.get(&contact).is_some_and(|it| it.start_age > rules.bucket_count)
    }

    pub fn open_epoch(&mut self, rules: &Rules) {
        let max_age = 2 * rules.bucket_count;
        self.0.retain(|_, watch| {
            watch.start_age = watch.start_age.saturating_add(1);
            watch.request_age += 1;
            watch.contact_age = watch.contact_age.map(|age| age + 1).filter(|&age| age < max_age);
            watch.request_age < max_age || watch.contact_age.is_some()
        });
    }
}
