//! How the three evaluators of a shard agree on an attempt. No I/O.
//!
//! Each evaluator has a nonce, and an attempt is identified by all three. An evaluator replaces
//! its nonce after a channel failure, and a replacement node brings a new one. The other two then
//! see a new attempt and redo the shard, but keep their own nonces, so restarts do not cascade.

use serde::{Deserialize, Serialize};
use sodalis_protocol::epoch::RosterNode;
use sodalis_protocol::{Digest, GroupId, Name, PerGroup, Triple};

/// Public. The keys of an attempt come from secrets that the engine exchanges within it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce {
    /// Random for each session.
    pub session: u64,
    /// Orders the nonces of one session, because calls may arrive out of order.
    pub generation: u32,
}

pub struct Rendezvous {
    triple: Triple,
    own_group: GroupId,
    own_nonce: Nonce,
    counterparts: PerGroup<Option<Counterpart>>,
}

struct Counterpart {
    name: Name,
    address: String,
    nonce: Option<Nonce>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Attempt {
    pub id: Digest,
    /// The addresses of the counterparts, in the order of [`Triple::get_peers`].
    pub addresses: [String; 2],
}

impl Rendezvous {
    pub fn new(triple: Triple, own_group: GroupId, session: u64) -> Self {
        let own_nonce = Nonce { session, generation: 0 };
        Self { triple, own_group, own_nonce, counterparts: PerGroup::default() }
    }

    pub fn get_own_nonce(&self) -> Nonce {
        self.own_nonce
    }

    /// Returns the name and address of the node that evaluates the shard in `group`.
    pub fn find_counterpart(&self, group: GroupId) -> Option<(&Name, &str)> {
        self.counterparts[group].as_ref().map(|node| (&node.name, node.address.as_str()))
    }

    pub fn lacks_nonce(&self, group: GroupId) -> bool {
        self.counterparts[group].as_ref().is_none_or(|node| node.nonce.is_none())
    }

    /// Follows the roster of `group`. Returns whether its evaluator changed.
    pub fn set_counterpart(&mut self, group: GroupId, node: Option<&RosterNode>) -> bool {
        if self.find_counterpart(group) == node.map(|node| (&node.name, node.address.as_str())) {
            return false;
        }
        self.counterparts[group] = node.map(|node| Counterpart {
            name: node.name.clone(),
            address: node.address.clone(),
            nonce: None,
        });
        true
    }

    /// Keeps `nonce`, unless it is outdated or `name` is not the counterpart in `group`.
    pub fn receive_nonce(&mut self, group: GroupId, name: &Name, nonce: Nonce) {
        let is_superseded =
            |known: Nonce| known.session != nonce.session || known.generation < nonce.generation;
        if let Some(counterpart) = &mut self.counterparts[group]
            && counterpart.name == *name
            && counterpart.nonce.is_none_or(is_superseded)
        {
            counterpart.nonce = Some(nonce);
        }
    }

    /// Abandons the current attempt. The next one needs a new hello from both counterparts, so no
    /// attempts are spent while one of them is unreachable.
    pub fn replace_own_nonce(&mut self) {
        self.own_nonce.generation += 1;
        for group in self.triple.get_peers(self.own_group) {
            if let Some(counterpart) = &mut self.counterparts[group] {
                counterpart.nonce = None;
            }
        }
    }

    /// Returns the current attempt, once all three nonces are known.
    pub fn find_attempt(&self) -> Option<Attempt> {
        let mut nonces = [self.own_nonce; 3];
        let [first, second] = self.triple.get_peers(self.own_group).map(|group| {
            let counterpart = self.counterparts[group].as_ref()?;
            nonces[self.triple.find_position(group)?] = counterpart.nonce?;
            Some(counterpart.address.clone())
        });
        let addresses = [first?, second?];
        Some(Attempt { id: Digest::hash_value("sodalis attempt v1", &nonces), addresses })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sodalis_protocol::GroupSet;
    use sodalis_protocol::testing::create_roster;

    const TRIPLE: Triple = Triple::without(GroupId::C);

    fn get_node(index: usize) -> RosterNode {
        create_roster(2, &[]).nodes.remove(index)
    }

    fn exchange_hellos(evaluators: &mut PerGroup<Rendezvous>) {
        for group in TRIPLE.get_groups() {
            for other in TRIPLE.get_peers(group) {
                let nonce = evaluators[other].get_own_nonce();
                evaluators[group].set_counterpart(other, Some(&get_node(0)));
                evaluators[group].receive_nonce(other, &get_node(0).name, nonce);
            }
        }
    }

    /// Returns three evaluators that agree on an attempt.
    fn create_evaluators() -> PerGroup<Rendezvous> {
        let mut evaluators =
            PerGroup::from_fn(GroupSet::FOUR, |group| Rendezvous::new(TRIPLE, group, group as u64));
        exchange_hellos(&mut evaluators);
        evaluators
    }

    fn get_common_id(evaluators: &PerGroup<Rendezvous>) -> Digest {
        let ids = TRIPLE.get_groups().map(|group| evaluators[group].find_attempt().unwrap().id);
        assert_eq!(ids, [ids[0]; 3]);
        ids[0]
    }

    #[test]
    fn one_new_nonce_gives_all_three_a_new_attempt() {
        let mut evaluators = create_evaluators();
        let (first_id, old_nonce) = (get_common_id(&evaluators), evaluators.b.get_own_nonce());
        evaluators.b.replace_own_nonce();
        assert_eq!(evaluators.b.find_attempt(), None);
        exchange_hellos(&mut evaluators);
        evaluators.a.receive_nonce(GroupId::B, &get_node(0).name, old_nonce);
        assert_ne!(get_common_id(&evaluators), first_id);
    }

    #[test]
    fn only_the_node_that_the_roster_names_supplies_a_nonce() {
        let mut evaluator = create_evaluators().a;
        let nonce = Nonce { session: 99, generation: 0 };
        assert!(evaluator.set_counterpart(GroupId::B, Some(&get_node(1))));
        evaluator.receive_nonce(GroupId::B, &get_node(0).name, nonce);
        assert_eq!(evaluator.find_attempt(), None);
        evaluator.receive_nonce(GroupId::B, &get_node(1).name, nonce);
        assert_eq!(evaluator.find_attempt().unwrap().addresses[0], get_node(1).address);
    }
}
