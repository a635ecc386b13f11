//! Failure domains: how to spread sets over hosts, racks and zones, and which of those may be lost.
//!
//! Every server of a set holds a share of every pack, and any F of them may fail. So a set survives
//! the loss of a domain exactly if it has at most F servers there. That is decided once, when the
//! set's servers are chosen, and no write or repair needs to know about domains.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use shardwright_api::{DomainKind, Location, NodeState, NodeStatus, Tolerance};
use shardwright_erasure::Shape;

/// The servers of one set that are in one domain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    /// The kind of the domain.
    pub kind: DomainKind,
    /// Its name.
    pub name: String,
    /// How many of the servers it has.
    pub servers: usize,
}

/// Counts servers by their domain of one kind. The largest group comes first.
pub fn groups(kind: DomainKind, servers: &[Location]) -> Vec<Group> {
    let mut counts = BTreeMap::<String, usize>::new();
    for name in servers.iter().filter_map(|server| server.domain(kind)) {
        *counts.entry(name).or_default() += 1;
    }
    let mut groups: Vec<_> =
        counts.into_iter().map(|(name, servers)| Group { kind, name, servers }).collect();
    groups.sort_by_key(|group| Reverse(group.servers));
    groups
}

/// The domains that hold more than F of a set, the widest kind first. A set of one server has none,
/// since it promises to survive nothing.
pub fn unsafe_groups(set: &[Location], shape: Shape) -> Vec<Group> {
    let faults = usize::from(shape.faults());
    let all = DomainKind::ALL.into_iter().flat_map(|kind| groups(kind, set));
    all.filter(|group| faults > 0 && group.servers > faults).collect()
}

/// Reorders servers so that, when they are cut into consecutive sets, every domain is divided
/// among the sets as evenly as it can be. So if this order is not safe, no order is.
///
/// Domains nest, so sorting makes each one a consecutive run. Dealing the sorted servers out in
/// turn then gives any two sets the same number from a run, give or take one.
pub fn spread<T>(mut servers: Vec<T>, shape: Shape, location: impl Fn(&T) -> &Location) -> Vec<T> {
    let sets = servers.len() / shape.servers();
    servers.sort_by(|a, b| location(a).cmp(location(b)));
    let mut dealt: Vec<_> = servers.into_iter().enumerate().collect();
    dealt.sort_by_key(|(turn, _)| turn % sets);
    dealt.into_iter().map(|(_, server)| server).collect()
}

/// What may be lost now, given each set's spare failures and its servers.
pub fn tolerance(sets: &[(i16, &[NodeStatus])]) -> Vec<Tolerance> {
    DomainKind::ALL.into_iter().filter_map(|kind| tolerance_of(kind, sets)).collect()
}

fn tolerance_of(kind: DomainKind, sets: &[(i16, &[NodeStatus])]) -> Option<Tolerance> {
    let groups_up = |nodes: &[NodeStatus]| {
        let up = nodes.iter().filter(|node| node.state == NodeState::Up);
        groups(kind, &up.map(NodeStatus::location).collect::<Vec<_>>())
    };
    let sets: Vec<_> = sets.iter().map(|&(spare, nodes)| (spare, groups_up(nodes))).collect();
    let largest = || sets.iter().filter_map(|(spare, groups)| Some((*spare, groups.first()?)));
    if kind == DomainKind::Host && largest().all(|(_, group)| group.servers == 1) {
        return None;
    }
    let (_, worst) = largest().min_by_key(|(spare, group)| spare - group.servers as i16)?;
    // The worst that can happen to a set is to lose its largest groups.
    let spare_after = |count: usize| {
        let lost = |groups: &[Group]| groups.iter().take(count).map(|it| it.servers as i16).sum();
        let left = |(spare, groups): &(i16, Vec<Group>)| spare.saturating_sub(lost(groups));
        sets.iter().map(left).min().unwrap_or(0)
    };
    let most = sets.iter().map(|(_, groups)| groups.len()).max()?;
    let count = (1..=most).take_while(|&count| spare_after(count) >= 0).count();
    let more_servers = spare_after(count).max(0) as u16;
    Some(Tolerance { kind, count: count as u16, more_servers, worst: worst.name.clone() })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Server `n` of a site with three zones, of three racks each.
    fn location(n: usize) -> Location {
        Location::parse(&format!("h{n}"), &format!("zone=z{} rack=r{}", n % 3, n / 3 % 3)).unwrap()
    }

    #[test]
    fn spreading_divides_every_domain_evenly() {
        let shape = Shape::new(25).unwrap();
        for (sets, hosts) in [(1, 25), (12, 25), (4, 100), (7, 13), (40, 333)] {
            let servers: Vec<_> = (0..25 * sets).map(|n| location(n * n % hosts)).collect();
            let spread = spread(servers.clone(), shape, |location| location);
            for kind in DomainKind::ALL {
                assert_eq!(groups(kind, &spread), groups(kind, &servers));
                for whole in groups(kind, &servers) {
                    for set in spread.chunks(25) {
                        let part = groups(kind, set).into_iter().find(|it| it.name == whole.name);
                        assert!(part.is_none_or(|it| it.servers <= whole.servers.div_ceil(sets)));
                    }
                }
            }
        }
    }

    #[test]
    fn a_domain_may_hold_f_of_a_set_and_no_more() {
        let in_one_zone = |count: usize| {
            let at =
                |n: usize| if n < count { location(3 * n) } else { location(3 * n + 1 + n % 2) };
            unsafe_groups(&(0..25).map(at).collect::<Vec<_>>(), Shape::new(25).unwrap())
        };
        assert_eq!(in_one_zone(12), []);
        assert_eq!(
            in_one_zone(13),
            [Group { kind: DomainKind::Zone, name: "z0".into(), servers: 13 }]
        );
        assert_eq!(unsafe_groups(&[location(0)], Shape::new(1).unwrap()), []);
    }

    #[test]
    fn tolerance_falls_as_servers_fail() {
        let with_down = |down: &[usize]| {
            let node = |n| {
                let state = if down.contains(&n) { NodeState::Recovering } else { NodeState::Up };
                NodeStatus { state, ..NodeStatus::default() }.at(location(n))
            };
            let nodes: Vec<_> = (0..25).map(node).collect();
            let all = tolerance(&[(12 - down.len() as i16, &nodes)]);
            all.into_iter().map(|it| (it.kind, it.count, it.more_servers)).collect::<Vec<_>>()
        };
        let (zone, rack) = (DomainKind::Zone, DomainKind::Rack);
        assert_eq!(with_down(&[]), [(zone, 1, 3), (rack, 4, 0)]);
        assert_eq!(with_down(&[0]), [(zone, 1, 3), (rack, 3, 2)]);
        assert_eq!(with_down(&[1, 2, 4]), [(zone, 1, 0), (rack, 3, 0)]);
        assert_eq!(with_down(&[1, 2, 4, 5])[0], (zone, 0, 8));
    }
}
