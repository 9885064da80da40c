//! Linear algorithms for sequences that are in ascending order of a key, without repetition.

use std::cmp::Ordering;

/// Pairs the items of `old` and `new` that have equal keys. An item without a partner gets `None`.
pub fn join_sorted<Old, New, Key: Ord>(
    old: impl IntoIterator<Item = Old>,
    new: impl IntoIterator<Item = New>,
    get_old_key: impl Fn(&Old) -> Key,
    get_new_key: impl Fn(&New) -> Key,
) -> impl Iterator<Item = (Option<Old>, Option<New>)> {
    let (mut old, mut new) = (old.into_iter().peekable(), new.into_iter().peekable());
    std::iter::from_fn(move || {
        let order = match (old.peek(), new.peek()) {
            (Some(old), Some(new)) => get_old_key(old).cmp(&get_new_key(new)),
            (Some(_), None) => Ordering::Less,
            (None, Some(_)) => Ordering::Greater,
            (None, None) => return None,
        };
        Some(match order {
            Ordering::Less => (old.next(), None),
            Ordering::Equal => (old.next(), new.next()),
            Ordering::Greater => (None, new.next()),
        })
    })
}

/// Inserts `additions` into `items` without a second copy of `items`. An addition follows the items
/// that have the same key.
pub fn insert_sorted<T: Copy, Key: Ord>(
    items: &mut Vec<T>,
    additions: Vec<T>,
    get_key: impl Fn(&T) -> Key,
) {
    if items.is_empty() {
        *items = additions;
        return;
    }
    let mut unmoved_count = items.len();
    items.extend_from_slice(&additions);
    for (index, addition) in additions.iter().enumerate().rev() {
        let key = get_key(addition);
        let position = items[..unmoved_count].partition_point(|item| get_key(item) <= key);
        items.copy_within(position..unmoved_count, position + index + 1);
        items[position + index] = *addition;
        unmoved_count = position;
    }
    // Returns the memory after an outbreak.
    if items.len() < items.capacity() / 4 {
        items.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn join_and_insertion_agree_with_sets(old: BTreeSet<u8>, new: BTreeSet<u8>) {
            let expected = old.union(&new).map(|key| (old.get(key), new.get(key)));
            prop_assert!(join_sorted(&old, &new, |key| **key, |key| **key).eq(expected));
            let mut items = Vec::from_iter(&old);
            insert_sorted(&mut items, new.difference(&old).collect(), |key| **key);
            prop_assert_eq!(items, Vec::from_iter(old.union(&new)));
        }
    }
}
