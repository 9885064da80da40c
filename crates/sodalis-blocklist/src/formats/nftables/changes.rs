//! Compares a blocklist with the elements that the kernel's hash sets hold.
//!
//! Every result extends the expiry of the sources that it releases. An element's timeout follows
//! only shortly before it ends, so an epoch's work depends on the new and removed sources.

use std::collections::VecDeque;
use std::net::IpAddr;

use ipnet::IpNet;
use jiff::{SignedDuration, Timestamp};

use super::rules::RULES;
use crate::{Action, BlocklistEntry, join_sorted};

/// An element's timeout is renewed from this long before its end on.
const RENEWAL_MARGIN: SignedDuration = SignedDuration::from_secs(180);
/// Until this long before its end, a renewal may be left to a later update.
const URGENT_RENEWAL_MARGIN: SignedDuration = SignedDuration::from_secs(40);
/// An update renews this fraction of a set early, and at least [`MIN_EARLY_RENEWAL_COUNT`] elements.
/// That spreads the renewals of elements which were loaded together.
const EARLY_RENEWAL_DIVISOR: usize = 25;
const MIN_EARLY_RENEWAL_COUNT: usize = 1000;

/// A hash set holds prefixes of one length, for one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SetId {
    pub rule_index: u8,
    pub prefix_length: u8,
}

/// An update holds two copies of every element. Packed, each takes 25 bytes instead of 40.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C, packed)]
pub struct Element {
    pub address: IpAddr,
    expiry_millis: i64,
}

impl Element {
    fn new(address: IpAddr, expires: Timestamp) -> Self {
        Self { address, expiry_millis: expires.as_millisecond() }
    }

    pub fn get_expiry(self) -> Timestamp {
        Timestamp::from_millisecond(self.expiry_millis).unwrap_or(Timestamp::MAX)
    }
}

/// In the order in which an update applies them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Operation {
    /// Replaces an element, and fails if the kernel lacks it. This detects a flushed set.
    Verify,
    /// It precedes the removals, so that a source that moves to another set always has a rule.
    Add,
    Remove,
    /// Replaces an element, which the kernel may have expired.
    Renew,
    /// The kernel's timeout can end later than the entry. Before Linux 6.12, adding the element
    /// again would keep that timeout.
    RemoveExpired,
}

/// Elements of one set that need the same operation.
#[derive(Debug, PartialEq)]
pub struct Change {
    pub operation: Operation,
    pub set_id: SetId,
    pub elements: VecDeque<Element>,
}

/// The elements of each set that has had any, in ascending order.
#[derive(Default)]
pub struct LoadedSets(Vec<(SetId, Vec<Element>)>);

impl LoadedSets {
    /// Returns the sets that have elements until or after the `pending` changes.
    pub fn list_non_empty(&self, pending: &VecDeque<Change>) -> impl Iterator<Item = SetId> {
        let has_changes = |set_id| pending.iter().any(|change| change.set_id == set_id);
        let sets =
            self.0.iter().filter(move |(id, elements)| !elements.is_empty() || has_changes(*id));
        sets.map(|&(set_id, _)| set_id)
    }

    /// Returns the changes that load `entries`, and takes them for applied.
    pub fn apply_entries(&mut self, entries: &[BlocklistEntry], now: Timestamp) -> Vec<Change> {
        let mut expected = Self(Vec::from_iter(
            self.0.iter().map(|(set_id, elements)| (*set_id, Vec::with_capacity(elements.len()))),
        ));
        let all_rules = Vec::from_iter((0..).zip(&*RULES));
        let blocking_rules =
            Vec::from_iter(all_rules.iter().copied().filter(|it| it.1.is_blocking()));
        for entry in entries {
            let rules = if entry.action == Action::Block { &blocking_rules } else { &all_rules };
            for (rule_index, _) in rules.iter().filter(|(_, rule)| rule.matches_entry(entry)) {
                expected.append_element(*rule_index, entry.prefix, entry.expires);
            }
        }
        let (mut loaded_sets, mut changes) = (std::mem::take(&mut self.0).into_iter(), Vec::new());
        for (set_id, elements) in &mut expected.0 {
            let loaded = loaded_sets.next().map_or(Vec::new(), |(_, loaded)| loaded);
            changes.extend(compare_set(*set_id, &loaded, elements, now));
        }
        *self = expected;
        changes.sort_by_key(|change| change.operation);
        changes
    }

    fn append_element(&mut self, rule_index: u8, prefix: IpNet, expires: Timestamp) {
        let set_id = SetId { rule_index, prefix_length: prefix.prefix_len() };
        let element = Element::new(prefix.addr(), expires);
        match self.0.iter_mut().find(|(other_id, _)| *other_id == set_id) {
            Some((_, elements)) => elements.push(element),
            None => self.0.push((set_id, vec![element])),
        }
    }
}

/// Returns the changes from `loaded` to `expected`. An element whose renewal can wait keeps its
/// loaded expiry in `expected`.
fn compare_set(
    set_id: SetId,
    loaded: &[Element],
    expected: &mut [Element],
    now: Timestamp,
) -> Vec<Change> {
    let now_millis = now.as_millisecond();
    let [renewal_limit, urgency_limit] = [RENEWAL_MARGIN, URGENT_RENEWAL_MARGIN]
        .map(|margin| now_millis + margin.as_millis() as i64);
    let mut early_renewals = 0..MIN_EARLY_RENEWAL_COUNT.max(loaded.len() / EARLY_RENEWAL_DIVISOR);
    let (mut changes, mut is_verified) = (Vec::<Change>::new(), false);
    for pair in join_sorted(loaded, expected, |old| old.address, |new| new.address) {
        let (operation, element) = match pair {
            (Some(old), None) if old.expiry_millis > now_millis => (Operation::Remove, *old),
            (Some(old), None) => (Operation::RemoveExpired, *old),
            (None, Some(new)) => (Operation::Add, *new),
            (Some(old), Some(new)) if !is_verified && old.expiry_millis > urgency_limit => {
                is_verified = true;
                (Operation::Verify, *new)
            }
            (Some(old), Some(new)) if old.expiry_millis != new.expiry_millis => {
                let is_due = new.expiry_millis < old.expiry_millis
                    || old.expiry_millis <= urgency_limit
                    || (old.expiry_millis <= renewal_limit && early_renewals.next().is_some());
                if !is_due {
                    new.expiry_millis = old.expiry_millis;
                    continue;
                }
                (Operation::Renew, *new)
            }
            _ => continue,
        };
        match changes.iter_mut().find(|change| change.operation == operation) {
            Some(change) => change.elements.push_back(element),
            None => changes.push(Change { operation, set_id, elements: [element].into() }),
        }
    }
    changes
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::net::Ipv4Addr;

    use super::*;

    /// 50,000 hosts are extended in every epoch, and 50 of them are replaced. The model of the kernel
    /// ignores the addition of an element that it has, as Linux did before 6.12.
    #[test]
    fn extended_elements_never_lapse_although_an_update_renews_few() {
        const HOST_COUNT: u32 = 50_000;
        let set_id = SetId { rule_index: 0, prefix_length: 32 };
        let get_time = |second: u32| Timestamp::from_second(second.into()).unwrap();
        let (mut loaded, mut kernel) = (Vec::new(), BTreeMap::new());
        for second in (0..1300).step_by(5) {
            let (first_host, expires) = (second / 10 * 50, get_time(second / 10 * 10 + 600));
            let create_element = |host| Element::new(Ipv4Addr::from_bits(host).into(), expires);
            let mut expected =
                Vec::from_iter((first_host..first_host + HOST_COUNT).map(create_element));
            let changes = compare_set(set_id, &loaded, &mut expected, get_time(second));
            let change_count: usize = changes.iter().map(|change| change.elements.len()).sum();
            assert!(second == 0 || change_count < 2500, "second={second}: {change_count} changes");
            for Change { operation, elements, .. } in changes {
                for element @ Element { address, .. } in elements {
                    if operation != Operation::Add {
                        kernel.remove(&address).unwrap();
                    }
                    if !matches!(operation, Operation::Remove | Operation::RemoveExpired) {
                        kernel.entry(address).or_insert(element.get_expiry());
                    }
                }
            }
            assert!(kernel.keys().eq(expected.iter().map(|element| &element.address)));
            let valid_expiries = get_time(second + 30)..=expires;
            assert!(kernel.values().all(|time| valid_expiries.contains(time)), "second={second}");
            loaded = expected;
        }
    }
}
