//! Aggregator groups, sets of them, and their positions in a computation.

use std::fmt;
use std::ops::{Deref, Index, IndexMut};
use std::str::FromStr;

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

use GroupId::{A, B, C, D};

/// The largest number of groups in a consortium. A fifth would tolerate no second fault.
pub const MAX_GROUP_COUNT: usize = 4;

/// An aggregator group. A consortium has the groups `a` to `c`, or `a` to `d`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum GroupId {
    A,
    B,
    C,
    D,
}

impl GroupId {
    /// Returns 0 for `a`, up to 3 for `d`. For the position in a computation, see [`Triple`].
    pub fn get_index(self) -> usize {
        self as usize
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(["a", "b", "c", "d"][self.get_index()])
    }
}

impl FromStr for GroupId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let group =
            GroupSet::FOUR.into_iter().find(|group| group.to_string().eq_ignore_ascii_case(text));
        group.ok_or_else(|| format!("group {text:?} is not one of a, b, c, d"))
    }
}

/// A set of groups. It dereferences to a slice in ascending order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<GroupId>", into = "Vec<GroupId>")]
pub struct GroupSet {
    /// Bit `i` is set if the group with index `i` is in the set.
    mask: u8,
}

/// The groups of each [`GroupSet::mask`].
const GROUPS_BY_MASK: [&[GroupId]; 16] = [
    &[],
    &[A],
    &[B],
    &[A, B],
    &[C],
    &[A, C],
    &[B, C],
    &[A, B, C],
    &[D],
    &[A, D],
    &[B, D],
    &[A, B, D],
    &[C, D],
    &[A, C, D],
    &[B, C, D],
    &[A, B, C, D],
];

impl GroupSet {
    /// The groups of a consortium of three.
    pub const THREE: Self = Self { mask: 0b0111 };
    /// The groups of a consortium of four.
    pub const FOUR: Self = Self { mask: 0b1111 };

    /// Returns the groups of a consortium with `group_count` groups.
    pub fn with_count(group_count: usize) -> Result<Self, String> {
        match group_count {
            3 => Ok(Self::THREE),
            4 => Ok(Self::FOUR),
            _ => Err(format!("a consortium has 3 or 4 groups, not {group_count}")),
        }
    }

    #[must_use]
    pub fn with(self, group: GroupId) -> Self {
        Self { mask: self.mask | 1 << group.get_index() }
    }

    #[must_use]
    pub fn without(self, group: GroupId) -> Self {
        Self { mask: self.mask & !(1 << group.get_index()) }
    }

    /// Returns every triple of these groups, starting with [`Triple::ABC`].
    pub fn list_triples(self) -> impl Iterator<Item = Triple> + Clone {
        let triples = GroupSet::FOUR.into_iter().rev().map(Triple::without);
        triples.filter(move |triple| self.with(triple.excluded) == Self::FOUR)
    }

    pub fn as_slice(self) -> &'static [GroupId] {
        GROUPS_BY_MASK[usize::from(self.mask)]
    }
}

impl Deref for GroupSet {
    type Target = [GroupId];

    fn deref(&self) -> &[GroupId] {
        self.as_slice()
    }
}

impl IntoIterator for GroupSet {
    type Item = GroupId;
    type IntoIter = std::iter::Take<std::array::IntoIter<GroupId, MAX_GROUP_COUNT>>;

    /// The iterator holds no reference, because the compiler cannot prove that a future is `Send`
    /// if it keeps a closure over one.
    fn into_iter(self) -> Self::IntoIter {
        let mut groups = [A; MAX_GROUP_COUNT];
        groups[..self.len()].copy_from_slice(&self);
        groups.into_iter().take(self.len())
    }
}

impl FromIterator<GroupId> for GroupSet {
    fn from_iter<I: IntoIterator<Item = GroupId>>(groups: I) -> Self {
        groups.into_iter().fold(Self::default(), Self::with)
    }
}

impl From<Vec<GroupId>> for GroupSet {
    fn from(groups: Vec<GroupId>) -> Self {
        Self::from_iter(groups)
    }
}

impl From<GroupSet> for Vec<GroupId> {
    fn from(groups: GroupSet) -> Self {
        groups.to_vec()
    }
}

/// Writes a list such as `a, b and c`.
impl fmt::Display for GroupSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iter().enumerate().try_for_each(|(index, group)| match index {
            0 => write!(formatter, "{group}"),
            _ if index + 1 == self.len() => write!(formatter, " and {group}"),
            _ => write!(formatter, ", {group}"),
        })
    }
}

impl fmt::Debug for GroupSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(*self).finish()
    }
}

/// Three groups that compute together. They take the positions 0 to 2 in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Triple {
    excluded: GroupId,
}

impl Triple {
    /// The only triple of a consortium of three groups.
    pub const ABC: Self = Self::without(D);

    pub const fn without(excluded: GroupId) -> Self {
        Self { excluded }
    }

    /// Returns the group outside the triple, which a consortium of three groups does not have.
    pub fn get_excluded(self) -> GroupId {
        self.excluded
    }

    /// Returns the group at each position.
    pub const fn get_groups(self) -> [GroupId; 3] {
        match self.excluded {
            A => [B, C, D],
            B => [A, C, D],
            C => [A, B, D],
            D => [A, B, C],
        }
    }

    pub fn contains(self, group: GroupId) -> bool {
        group != self.excluded
    }

    pub fn find_position(self, group: GroupId) -> Option<usize> {
        self.get_groups().iter().position(|&candidate| candidate == group)
    }

    /// Returns the groups at the next and at the previous position, cyclically.
    ///
    /// # Panics
    ///
    /// If the triple does not contain `group`.
    pub fn get_peers(self, group: GroupId) -> [GroupId; 2] {
        let position = self.find_position(group).expect("the triple contains the group");
        [1, 2].map(|offset| self.get_groups()[(position + offset) % 3])
    }
}

/// Writes the groups without separators, such as `abd`.
impl fmt::Display for Triple {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_groups().iter().try_for_each(|group| write!(formatter, "{group}"))
    }
}

impl fmt::Debug for Triple {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// One value for each of three or four groups.
///
/// Indexing panics for group `d` if there are three values, so use [`Self::get`] for a group that
/// a peer or a user names. Text formats omit an absent `d`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PerGroup<T> {
    pub a: T,
    pub b: T,
    pub c: T,
    pub d: Option<T>,
}

impl<T> PerGroup<T> {
    /// Creates a value for each of `groups`, which is [`GroupSet::THREE`] or [`GroupSet::FOUR`].
    pub fn from_fn(groups: GroupSet, mut create: impl FnMut(GroupId) -> T) -> Self {
        assert_eq!(groups.with(D), GroupSet::FOUR, "every consortium has the groups a, b and c");
        Self { a: create(A), b: create(B), c: create(C), d: groups.contains(&D).then(|| create(D)) }
    }

    /// Like [`Self::from_fn`], but returns `None` if `find` does so for any of `groups`.
    pub fn try_from_fn(groups: GroupSet, find: impl FnMut(GroupId) -> Option<T>) -> Option<Self> {
        let PerGroup { a, b, c, d } = PerGroup::from_fn(groups, find);
        Some(Self { a: a?, b: b?, c: c?, d: d.map_or(Some(None), |value| value.map(Some))? })
    }

    pub fn get_groups(&self) -> GroupSet {
        if self.d.is_some() { GroupSet::FOUR } else { GroupSet::THREE }
    }

    pub fn get(&self, group: GroupId) -> Option<&T> {
        match group {
            A => Some(&self.a),
            B => Some(&self.b),
            C => Some(&self.c),
            D => self.d.as_ref(),
        }
    }

    pub fn get_mut(&mut self, group: GroupId) -> Option<&mut T> {
        match group {
            A => Some(&mut self.a),
            B => Some(&mut self.b),
            C => Some(&mut self.c),
            D => self.d.as_mut(),
        }
    }

    pub fn iter_by_group(&self) -> impl Iterator<Item = (GroupId, &T)> + Clone {
        self.get_groups().into_iter().map(|group| (group, &self[group]))
    }

    pub fn iter_values(&self) -> impl Iterator<Item = &T> + Clone {
        [&self.a, &self.b, &self.c].into_iter().chain(&self.d)
    }

    pub fn map_values<'a, U>(&'a self, mut convert: impl FnMut(&'a T) -> U) -> PerGroup<U> {
        PerGroup::from_fn(self.get_groups(), |group| convert(&self[group]))
    }
}

/// Has four values, so that every [`GroupId`] is a valid index.
impl<T: Default> Default for PerGroup<T> {
    fn default() -> Self {
        Self::from_fn(GroupSet::FOUR, |_| T::default())
    }
}

impl<T: Serialize> Serialize for PerGroup<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_fourth_field = self.d.is_some() || !serializer.is_human_readable();
        let mut fields =
            serializer.serialize_struct("PerGroup", 3 + usize::from(has_fourth_field))?;
        fields.serialize_field("a", &self.a)?;
        fields.serialize_field("b", &self.b)?;
        fields.serialize_field("c", &self.c)?;
        if has_fourth_field {
            fields.serialize_field("d", &self.d)?;
        }
        fields.end()
    }
}

impl<T> Index<GroupId> for PerGroup<T> {
    type Output = T;

    #[track_caller]
    fn index(&self, group: GroupId) -> &T {
        self.get(group).expect("a consortium of three groups has no group d")
    }
}

impl<T> IndexMut<GroupId> for PerGroup<T> {
    #[track_caller]
    fn index_mut(&mut self, group: GroupId) -> &mut T {
        self.get_mut(group).expect("a consortium of three groups has no group d")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::{decode_value, encode_value};

    #[test]
    fn every_set_lists_its_groups_in_ascending_order() {
        for mask in 0..16 {
            let groups = GroupSet { mask };
            assert!(groups.is_sorted());
            assert_eq!(groups.len(), mask.count_ones() as usize);
            assert_eq!(GroupSet::from_iter(groups), groups);
            assert_eq!(decode_value::<GroupSet>(&encode_value(&groups)).unwrap(), groups);
        }
        assert_eq!(GroupSet::FOUR.without(B).to_string(), "a, c and d");
    }

    #[test]
    fn triple_maps_its_groups_to_positions() {
        assert_eq!(Vec::from_iter(GroupSet::THREE.list_triples()), [Triple::ABC]);
        let names = Vec::from_iter(GroupSet::FOUR.list_triples().map(|triple| triple.to_string()));
        assert_eq!(names, ["abc", "abd", "acd", "bcd"]);
        let triple = Triple::without(B);
        assert_eq!(
            [A, B, C, D].map(|it| triple.find_position(it)),
            [Some(0), None, Some(1), Some(2)]
        );
        assert_eq!(triple.get_peers(D), [A, C]);
    }

    #[test]
    fn values_of_three_and_four_groups_round_trip() {
        for groups in [GroupSet::THREE, GroupSet::FOUR] {
            let values = PerGroup::from_fn(groups, GroupId::get_index);
            assert_eq!(values.get_groups(), groups);
            assert_eq!(values.get(D).is_some(), groups == GroupSet::FOUR);
            assert_eq!(decode_value::<PerGroup<usize>>(&encode_value(&values)).unwrap(), values);
        }
    }
}
