//! A queue that is served round robin at each tier of the tree of clients, and in order of arrival
//! for each client. A group with a thousand waiters gets one turn, like a group with one.

use std::collections::BTreeMap;

use super::{Client, Tier};

/// The most groups that one search skips at each node. The next search continues from there, so an
/// attacker with thousands of blocked groups cannot make every search slow.
const MAX_SKIPPED: usize = 32;

pub(super) struct Queue<T> {
    root: Node<T>,
    next_id: u64,
}

/// Where a waiter is in the queue.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    pub(super) client: Client,
    id: u64,
}

/// A group that has waiters. Only the root is ever empty.
struct Node<T> {
    /// Each branch, with the number of its turn.
    branches: BTreeMap<u64, (u64, Node<T>)>,
    /// The branches by the numbers of their turns.
    turns: BTreeMap<u64, u64>,
    /// The waiters in order of arrival. Only a leaf has any.
    waiters: BTreeMap<u64, (Client, T)>,
}

impl<T> Queue<T> {
    pub(super) fn new() -> Queue<T> {
        Queue { root: Node::new(), next_id: 0 }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.root.is_empty()
    }

    pub(super) fn push(&mut self, client: Client, waiter: T) -> Ticket {
        let mut node = &mut self.root;
        for tier in Tier::ALL {
            let branch = client.branch(tier);
            let turn = node.last_turn() + 1;
            let (_, child) = node.branches.entry(branch).or_insert_with(|| {
                node.turns.insert(turn, branch);
                (turn, Node::new())
            });
            node = child;
        }
        self.next_id += 1;
        node.waiters.insert(self.next_id, (client, waiter));
        Ticket { client, id: self.next_id }
    }

    /// The waiter whose turn it is. A group loses its turn unless `may_go` holds for its first waiter.
    pub(super) fn next(
        &mut self,
        may_go: impl Fn(Tier, Client, &T) -> bool,
    ) -> Option<(Ticket, &T)> {
        self.root.skip(&Tier::ALL, &may_go).then(|| self.root.first())
    }

    /// Takes out a waiter that has had its turn. Its groups go to the back.
    pub(super) fn serve(&mut self, ticket: Ticket) -> Option<T> {
        self.root.remove(&Tier::ALL, ticket, true)
    }

    /// Takes out a waiter that has given up, unless it has been served. Its groups keep their turns.
    pub(super) fn cancel(&mut self, ticket: Ticket) -> Option<T> {
        self.root.remove(&Tier::ALL, ticket, false)
    }
}

impl<T> Node<T> {
    fn new() -> Node<T> {
        Node { branches: BTreeMap::new(), turns: BTreeMap::new(), waiters: BTreeMap::new() }
    }

    fn is_empty(&self) -> bool {
        self.branches.is_empty() && self.waiters.is_empty()
    }

    fn last_turn(&self) -> u64 {
        self.turns.last_key_value().map_or(0, |(&turn, _)| turn)
    }

    fn first(&self) -> (Ticket, &T) {
        if let Some((_, branch)) = self.turns.first_key_value() {
            return self.branches[branch].1.first();
        }
        let (&id, (client, waiter)) = self.waiters.first_key_value().expect("no group is empty");
        (Ticket { client: *client, id }, waiter)
    }

    /// Sends groups to the back until the first waiter may go. Says whether there is such a waiter.
    fn skip(&mut self, tiers: &[Tier], may_go: &impl Fn(Tier, Client, &T) -> bool) -> bool {
        let Some((&tier, below)) = tiers.split_first() else { return true };
        for _ in 0..self.branches.len().min(MAX_SKIPPED) {
            let (_, &branch) = self.turns.first_key_value().expect("each branch has a turn");
            let (_, child) = self.branches.get_mut(&branch).expect("each turn has a branch");
            let (ticket, waiter) = child.first();
            if may_go(tier, ticket.client, waiter) && child.skip(below, may_go) {
                return true;
            }
            self.send_to_back(branch);
        }
        false
    }

    fn send_to_back(&mut self, branch: u64) {
        let last = self.last_turn() + 1;
        let (turn, _) = self.branches.get_mut(&branch).expect("the branch has waiters");
        self.turns.remove(&std::mem::replace(turn, last));
        self.turns.insert(last, branch);
    }

    fn remove(&mut self, tiers: &[Tier], ticket: Ticket, is_served: bool) -> Option<T> {
        let Some((&tier, below)) = tiers.split_first() else {
            return self.waiters.remove(&ticket.id).map(|(_, waiter)| waiter);
        };
        let branch = ticket.client.branch(tier);
        let (turn, child) = self.branches.get_mut(&branch)?;
        let waiter = child.remove(below, ticket, is_served)?;
        if child.is_empty() {
            self.turns.remove(turn);
            self.branches.remove(&branch);
        } else if is_served {
            self.send_to_back(branch);
        }
        Some(waiter)
    }
}
