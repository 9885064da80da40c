//! The difference between two sorted sequences that are mostly equal.

use serde::{Deserialize, Serialize};

/// Keeps, then removes, and then inserts some items.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Edit {
    kept_count: u32,
    removed_count: u32,
    inserted_count: u32,
}

/// The steps that turn an old sequence and some inserted items into a new sequence.
#[derive(Serialize, Deserialize)]
pub struct EditScript(Vec<Edit>);

impl EditScript {
    /// Returns the script from `old` to `new`, and the items that it inserts. It is exact for any order of the
    /// items, and short if both sequences are sorted by `get_key`.
    pub fn compare_sequences<T, K: Ord>(
        old: impl Iterator<Item = T>,
        new: impl Iterator<Item = T>,
        get_key: impl Fn(&T) -> K,
        is_equal: impl Fn(&T, &T) -> bool,
    ) -> (Self, Vec<T>) {
        let (mut old, mut edits, mut inserted) = (old.peekable(), Vec::new(), Vec::new());
        let mut edit = Edit::default();
        for item in new {
            while old.next_if(|it| !is_equal(it, &item) && get_key(it) <= get_key(&item)).is_some()
            {
                edit.removed_count += 1;
            }
            if old.next_if(|it| is_equal(it, &item)).is_none() {
                edit.inserted_count += 1;
                inserted.push(item);
                continue;
            }
            if edit.removed_count > 0 || edit.inserted_count > 0 {
                edits.push(std::mem::take(&mut edit));
            }
            edit.kept_count += 1;
        }
        edits.push(edit);
        (Self(edits), inserted)
    }

    /// Passes each item of the new sequence to `visit`.
    pub fn visit_new_items<T>(
        &self,
        mut old: impl Iterator<Item = T>,
        mut inserted: impl Iterator<Item = T>,
        mut visit: impl FnMut(T),
    ) {
        for edit in &self.0 {
            old.by_ref().take(edit.kept_count as usize).for_each(&mut visit);
            old.by_ref().take(edit.removed_count as usize).for_each(drop);
            inserted.by_ref().take(edit.inserted_count as usize).for_each(&mut visit);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn script_is_exact_in_any_order_and_inserts_only_the_new_items_of_sorted_sets() {
        for seed in 0..1000 {
            let (mut rng, is_sorted) = (SmallRng::seed_from_u64(seed), seed % 2 == 0);
            let [old, new] = [(); 2].map(|()| {
                let mut items =
                    Vec::from_iter((0..rng.random_range(0..30)).map(|_| rng.random_range(0..20)));
                if is_sorted {
                    items.sort_unstable();
                    items.dedup();
                }
                items
            });
            let (script, inserted) =
                EditScript::compare_sequences(old.iter(), new.iter(), |it| **it, |a, b| a == b);
            assert!(!is_sorted || inserted.iter().all(|item| !old.contains(item)), "seed={seed}");
            let mut actual = Vec::new();
            script.visit_new_items(old.iter(), inserted.into_iter(), |&item| actual.push(item));
            assert_eq!(actual, new, "seed={seed}");
        }
    }
}
