//! Counting the faulty servers when some links are broken.
//!
//! A broken link makes one of its ends faulty, and we count the fewest servers that explain all the
//! faults. So the sound servers are the largest group in which all reach each other. Every figure
//! that an operator sees comes from the states that [`blame_broken_links`] leaves.

use std::collections::{BTreeMap, BTreeSet};

use shardwright_api::{NodeState, NodeStatus, Phase, Status};

use super::domains;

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

/// Adds the `broken` links between sets to a status, and counts the failures again.
pub fn blame_links_between_sets(status: &mut Status, broken: &BTreeSet<(u16, u16)>) {
    if broken.is_empty() {
        return;
    }
    let before = status.nodes.clone();
    let mut broken = broken.clone();
    for node in status.nodes.iter_mut().filter(|node| is_well(node)) {
        broken.extend(node.cut_off_from.iter().map(|&other| (node.id, other)));
        node.state = NodeState::Up;
    }
    blame_broken_links(&mut status.nodes, |from, to| broken.contains(&(from, to)));
    for set in &mut status.sets {
        let gained = up_in(&status.nodes, set.id) - up_in(&before, set.id);
        let is_short = set.lost_packs > 0 || set.unreachable_packs > 0;
        set.spare_failures += if is_short { gained.min(0) } else { gained };
    }
    sum_up(status);
}

/// Counts as a failure each server for which `fault` gives a reason.
pub fn count_as_failures(status: &mut Status, fault: impl Fn(&NodeStatus) -> Option<&'static str>) {
    for node in &mut status.nodes {
        let Some(fault) = fault(node) else { continue };
        let set = status.sets.iter_mut().find(|set| set.id == node.set);
        if let Some(set) = set.filter(|_| node.state == NodeState::Up) {
            set.spare_failures -= 1;
        }
        node.state = NodeState::Recovering;
        node.cut_off_from.clear();
        node.fault = Some(fault.to_owned());
    }
    sum_up(status);
}

/// Works out what the cluster can spare from what its sets can.
fn sum_up(status: &mut Status) {
    let sets = status.sets.iter().filter(|set| set.phase != Phase::Removed);
    let servers = status.nodes.chunk_by(|a, b| a.set == b.set);
    let sets: Vec<_> = sets.map(|set| set.spare_failures).zip(servers).collect();
    status.spare_failures = sets.iter().map(|set| set.0).fold(status.spare_failures, i16::min);
    status.tolerance = domains::tolerance(&sets);
}

/// How many sound servers each set would lose if those that `is_stopped` picks were stopped now.
/// Stopping one that is faulty costs nothing, and neither does stopping either end of a broken link.
pub fn cost_of_stop(
    nodes: &[NodeStatus],
    is_stopped: impl Fn(&NodeStatus) -> bool,
) -> impl Fn(u16) -> i16 {
    let sound = largest_group(nodes.iter().filter(|node| !is_stopped(node)));
    move |set| {
        let left = nodes.iter().filter(|node| node.set == set && sound.contains(&node.id));
        (up_in(nodes, set) - left.count() as i16).max(0)
    }
}

/// Whether nothing is wrong with a server, unless with its links.
pub fn is_well(node: &NodeStatus) -> bool {
    node.state == NodeState::Up || !node.cut_off_from.is_empty()
}

fn up_in(nodes: &[NodeStatus], set: u16) -> i16 {
    nodes.iter().filter(|node| node.set == set && node.state == NodeState::Up).count() as i16
}

/// The most servers that have nothing wrong with themselves, and all reach each other. Of several
/// such groups, it is the one that leaves the weakest set the most.
fn largest_group<'a>(nodes: impl Iterator<Item = &'a NodeStatus>) -> Vec<u16> {
    let well: Vec<_> = nodes.filter(|node| is_well(node)).collect();
    let (whole, mut cut): (Vec<&NodeStatus>, Vec<_>) =
        well.iter().partition(|node| node.cut_off_from.is_empty());
    // Of two ends that are alike the later is blamed, so let that be in the set with more to spare.
    cut.sort_by_cached_key(|node| well.iter().filter(|other| other.set == node.set).count());
    let sets = BTreeSet::from_iter(cut.iter().map(|node| node.set));
    let mut search = Search { sets, best: Vec::new(), steps_left: SEARCH_STEPS, tries_ties: false };
    search.extend(whole.clone(), cut.clone());
    // Ties come second, since there may be so many that they would take all the steps.
    if search.sets.len() > 1 {
        (search.steps_left, search.tries_ties) = (SEARCH_STEPS, true);
        search.extend(whole, cut);
    }
    search.best.iter().map(|node| node.id).collect()
}

struct Search<'a> {
    /// The sets that have an end of a broken link.
    sets: BTreeSet<u16>,
    best: Vec<&'a NodeStatus>,
    steps_left: u32,
    tries_ties: bool,
}

impl<'a> Search<'a> {
    /// A group's size, and then how many it has of each of those sets, the fewest first.
    fn merit(&self, group: &[&NodeStatus]) -> (usize, Vec<usize>) {
        let mut counts = BTreeMap::from_iter(self.sets.iter().map(|&set| (set, 0)));
        group.iter().for_each(|node| _ = counts.entry(node.set).and_modify(|count| *count += 1));
        let mut counts = Vec::from_iter(counts.into_values());
        counts.sort_unstable();
        (group.len(), counts)
    }

    /// Tries the ways to add to `group` some of the `candidates`, each of which reaches all of it.
    /// The one with the most broken links is first left out, so the first try is already a good one.
    fn extend(&mut self, mut group: Vec<&'a NodeStatus>, mut candidates: Vec<&'a NodeStatus>) {
        if group.len() + candidates.len() + usize::from(self.tries_ties) <= self.best.len() {
            return;
        }
        self.steps_left = self.steps_left.saturating_sub(1);
        let ids: BTreeSet<_> = candidates.iter().map(|node| node.id).collect();
        let cuts =
            |node: &NodeStatus| node.cut_off_from.iter().filter(|id| ids.contains(id)).count();
        let worst = candidates.iter().map(|node| cuts(node)).zip(0..).max();
        let Some((1.., at)) = worst else {
            group.extend(candidates);
            if self.merit(&group) > self.merit(&self.best) {
                self.best = group;
            }
            return;
        };
        let worst = candidates.remove(at);
        self.extend(group.clone(), candidates.clone());
        if self.steps_left > 0 {
            group.push(worst);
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
            assert_eq!(cost_of_stop(&nodes, |node| node.id >= 4)(0), most(1 << 6) - most(1 << 4));
        }
    }

    #[test]
    fn the_blame_for_links_between_sets_is_spread_over_them() {
        let node =
            |id| NodeStatus { id, set: id / 5, state: NodeState::Up, ..NodeStatus::default() };
        let mut nodes: Vec<_> = (0..10).map(node).collect();
        blame_broken_links(&mut nodes, |a, b| a < 3 && b == a + 5);
        assert_eq!([0, 1].map(|set| up_in(&nodes, set)).iter().min(), Some(&3));
        let cost = cost_of_stop(&nodes, |node| node.id == 4);
        assert_eq!([0, 1].map(|set| up_in(&nodes, set) - cost(set)), [3, 3]);
    }

    #[test]
    fn the_largest_set_is_judged_however_many_links_are_broken() {
        assert_eq!(up(&blamed(171, |a, b| (a % 3, b % 3) == (1, 2))), 114);
        assert!(up(&blamed(171, |a, b| (a * 31 + b * b) % 17 == 0)) > 0);
    }
}
