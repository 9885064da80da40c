//! Keeps recent responses, so that pollers share them even if their requests do not overlap.

use std::collections::VecDeque;

use super::rendering::MAX_BUFFERED_BYTES as MAX_CACHED_BYTES;

const MAX_RESPONSE_COUNT: usize = 64;

/// The most recently added response first, each with its key and its size in bytes.
pub struct ResponseCache<Key, Response>(VecDeque<(Key, Response, usize)>);

impl<Key, Response> Default for ResponseCache<Key, Response> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<Key: PartialEq, Response: Clone> ResponseCache<Key, Response> {
    pub fn find_response(&self, key: &Key) -> Option<Response> {
        self.0.iter().find(|(other, ..)| other == key).map(|(_, response, _)| response.clone())
    }

    pub fn add_response(&mut self, key: Key, response: Response, byte_count: usize) {
        if byte_count <= MAX_CACHED_BYTES {
            self.0.push_front((key, response, byte_count));
            self.0.truncate(MAX_RESPONSE_COUNT);
            let mut total_bytes = 0;
            self.0.retain(|(.., byte_count)| {
                total_bytes += byte_count;
                total_bytes <= MAX_CACHED_BYTES
            });
        }
    }

    pub fn retain_keys(&mut self, is_current: impl Fn(&Key) -> bool) {
        self.0.retain(|(key, ..)| is_current(key));
    }
}
