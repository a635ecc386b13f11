//! Counting a set's faulty servers when some of its links are broken.
//!
//! A broken link makes one of its ends faulty, and we count the fewest servers that explain all the
//! faults. So the sound servers are the largest group in which all reach each other. Every figure
//! that an operator sees comes from the states that [`blame_broken_links`] leaves.

use shardwright_api::{NodeState, NodeStatus};

/// The search for the largest group is exponential at worst, so after this many steps it keeps the
/// best so far. That may count too many failures, but never too few.
const SEARCH_STEPS: u32 = 2000;

/// Notes the broken links between servers that are up, and counts one end of each as a failure.
/// `is_unheard(a, b)` says whether server `a` reports that it cannot reach server `b`.
pub fn blame_broken_links(nodes: &mut [NodeStatus], is_unheard: impl Fn(u16, u16) -> bool) {
    let is_up = |node: &NodeStatus| node.state == NodeState::Up;
    let up: Vec<_> = nodes.iter().filter(|node| is_up(node)).map(|node| node.id).collect();
    for node in nodes.iter_mut() {
        let id = node.id;
        let is_cut = |&other: &u16| other != id && (is_unheard(id, other) || is_unheard(other, id));
        let peers = if is_up(node) { &up[..] } else { &[] };
        node.cut_off_from = peers.iter().copied().filter(is_cut).collect();
    }
    let sound = largest_group(nodes.iter());
    for node in nodes.iter_mut().filter(|node| is_up(node) && !sound.contains(&node.id)) {
        node.state = NodeState::Recovering;
    }
}

/// How many sound servers a set would lose if those that `is_stopped` picks were stopped now.
/// Stopping one that is faulty costs nothing, and neither does stopping either end of a broken link.
pub fn cost_of_stop<'a>(
    set: impl Iterator<Item = &'a NodeStatus> + Clone,
    is_stopped: impl Fn(&NodeStatus) -> bool,
) -> i16 {
    let up = set.clone().filter(|node| node.state == NodeState::Up).count();
    up.saturating_sub(largest_group(set.filter(|node| !is_stopped(node))).len()) as i16
}

/// The most servers that have nothing wrong with themselves, and all reach each other.
fn largest_group<'a>(nodes: impl Iterator<Item = &'a NodeStatus>) -> Vec<u16> {
    let is_well = |node: &&NodeStatus| node.state == NodeState::Up || !node.cut_off_from.is_empty();
    let mut search = Search { best: Vec::new(), steps_left: SEARCH_STEPS };
    search.extend(Vec::new(), nodes.filter(is_well).collect());
    search.best
}

struct Search {
    best: Vec<u16>,
    steps_left: u32,
}

impl Search {
    /// Tries the ways to add to `group` some of the `candidates`, each of which reaches all of it.
    /// The one with the most broken links is first left out, so the first try is already a good one.
    fn extend(&mut self, mut group: Vec<u16>, mut candidates: Vec<&NodeStatus>) {
        if group.len() + candidates.len() <= self.best.len() {
            return;
        }
        self.steps_left = self.steps_left.saturating_sub(1);
        let ids: Vec<_> = candidates.iter().map(|node| node.id).collect();
        let cuts =
            |node: &NodeStatus| node.cut_off_from.iter().filter(|id| ids.contains(id)).count();
        let worst = candidates.iter().map(|node| cuts(node)).zip(0..).max();
        let Some((1.., at)) = worst else {
            group.extend(ids);
            self.best = group;
            return;
        };
        let worst = candidates.remove(at);
        self.extend(group.clone(), candidates.clone());
        if self.steps_left > 0 {
            group.push(worst.id);
            candidates.retain(|node| !worst.cut_off_from.contains(&node.id));
            self.extend(group, candidates);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blamed(servers: u16, is_unheard: impl Fn(u16, u16) -> bool) -> Vec<NodeStatus> {
        let node = |id| NodeStatus { id, state: NodeState::Up, ..NodeStatus::default() };
        let mut nodes: Vec<_> = (0..servers).map(node).collect();
        blame_broken_links(&mut nodes, is_unheard);
        nodes
    }

    fn up(nodes: &[NodeStatus]) -> usize {
        nodes.iter().filter(|node| node.state == NodeState::Up).count()
    }

    #[test]
    fn every_pattern_of_broken_links_is_blamed_on_the_fewest_servers() {
        let pairs: Vec<_> = (0..6u16).flat_map(|a| (0..a).map(move |b| (a, b))).collect();
        for pattern in 0..1u32 << pairs.len() {
            let broken = pairs.iter().zip(0..).filter(|(_, bit)| pattern >> bit & 1 == 1);
            let broken: Vec<_> = broken.map(|(&pair, _)| pair).collect();
            let is_whole =
                |group: &u32| broken.iter().all(|(a, b)| group >> a & group >> b & 1 == 0);
            let most =
                |of: u32| (0..of).filter(is_whole).map(u32::count_ones).max().unwrap() as i16;
            let nodes = blamed(6, |a, b| broken.contains(&(a, b)));
            assert_eq!(up(&nodes) as i16, most(1 << 6), "{broken:?}");
            assert_eq!(
                cost_of_stop(nodes.iter(), |node| node.id >= 4),
                most(1 << 6) - most(1 << 4)
            );
        }
    }

    #[test]
    fn the_largest_set_is_judged_however_many_links_are_broken() {
        assert_eq!(up(&blamed(171, |a, b| (a % 3, b % 3) == (1, 2))), 114);
        assert!(up(&blamed(171, |a, b| (a * 31 + b * b) % 17 == 0)) > 0);
    }
}
