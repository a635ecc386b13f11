//! Checks that no host, rack or zone holds too much of a set, and explains how to mend a layout in
//! which one does.

use std::collections::BTreeMap;
use std::net::IpAddr;

use anyhow::{Result, bail};
use shardwright_api::{DomainKind, Location};
use shardwright_core::policy::domains::{self, Group};
use shardwright_erasure::Shape;

use super::hosts::Host;
use super::spellings;

/// With more than this many of 25 servers down, new values take 2.5 times their size or more.
const MAX_PER_RACK: usize = 4;

#[derive(clap::Args)]
pub struct Layout {
    /// Go on even if the loss of one host, rack or zone would stop a set. For experiments.
    #[arg(long)]
    allow_unsafe_layout: bool,
}

impl Layout {
    /// Puts the servers of new sets in the order of their ids. The given order is kept if it is
    /// safe, unless `always_spread`. `existing` is where the cluster's other servers are.
    pub fn arrange(
        &self,
        hosts: Vec<Host>,
        shape: Shape,
        existing: &[Location],
        always_spread: bool,
    ) -> Result<Vec<Host>> {
        let given = locations(&hosts);
        spellings::check(&given, existing)?;
        let spread = domains::spread(hosts.clone(), shape, |host| &host.location);
        if given.iter().all(is_loopback) {
            return Ok(if always_spread { spread } else { hosts });
        }
        self.refuse(label_mistake(&given, existing))?;
        let best = locations(&spread);
        self.refuse(first_unsafe(&best, shape).map(|it| explain_unsafe(&it, &given, shape)))?;

        let must_spread =
            first_unsafe(&given, shape).is_some() && first_unsafe(&best, shape).is_none();
        if must_spread {
            eprintln!("note: the order given is not safe, so the hosts were spread over the sets.");
        }
        let chosen = if must_spread || always_spread { spread } else { hosts };
        if let Some(group) = most_crowded(&locations(&chosen), shape) {
            let can_improve =
                most_crowded(&best, shape).is_none_or(|it| it.servers < group.servers);
            let advice = match can_improve {
                true => "To divide the hosts evenly among the sets, start again with --spread.",
                false => "Use more racks and hosts if you can.",
            };
            warn_of_crowding(&group, shape, advice);
        }
        Ok(chosen)
    }

    /// Checks the move of the server at `old` to `set[place]`. A domain that the server was in
    /// already is not held against it, so that a dead machine can always be replaced in place.
    pub fn check_move(
        &self,
        set: &[Location],
        place: usize,
        old: &Location,
        others: &[Location],
    ) -> Result<()> {
        let (shape, new) = (Shape::new(set.len())?, &set[place]);
        if new != old {
            spellings::check(std::slice::from_ref(new), others)?;
        }
        if set.iter().all(is_loopback) {
            return Ok(());
        }
        if new != old {
            self.refuse(label_mistake(std::slice::from_ref(new), others))?;
        }
        let is_entered = |group: &Group| {
            let name = Some(group.name.clone());
            new.domain(group.kind) == name && old.domain(group.kind) != name
        };
        let overfull = domains::unsafe_groups(set, shape).into_iter().find(is_entered);
        self.refuse(overfull.map(|Group { kind, name, servers }| {
            format!(
                "{kind} {name} would hold {servers} of the set's {} servers, but a set survives the \
                 loss of only {}. Choose a machine outside that {kind}",
                shape.servers(),
                shape.faults()
            )
        }))?;
        if let Some(group) = crowded(set).find(is_entered) {
            warn_of_crowding(&group, shape, "Choose a machine elsewhere if you can.");
        }
        Ok(())
    }

    fn refuse(&self, why: Option<String>) -> Result<()> {
        match why {
            Some(why) if self.allow_unsafe_layout => eprintln!("warning: {why}."),
            Some(why) => bail!("{why}. For an experiment, --allow-unsafe-layout goes on anyway"),
            None => {}
        }
        Ok(())
    }
}

fn locations(hosts: &[Host]) -> Vec<Location> {
    hosts.iter().map(|host| host.location.clone()).collect()
}

pub fn is_loopback(Location { host, .. }: &Location) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}

/// Finds labels that would hide a shared failure: a host with two places, or one without a zone.
fn label_mistake(new: &[Location], existing: &[Location]) -> Option<String> {
    let labelled = existing.iter().filter(|known| !known.labels().is_empty());
    let mut by_host: BTreeMap<_, _> = labelled.map(|known| (&known.host, known)).collect();
    let has_zones = new.iter().chain(existing).any(|location| location.zone.is_some());
    new.iter().find_map(|location| {
        let host = &location.host;
        let known = *by_host.entry(host).or_insert(location);
        if known != location {
            let (one, other) = (known.labels(), location.labels());
            return Some(format!(
                "host {host} is labelled both {one:?} and {other:?}. Give it the same labels each time"
            ));
        }
        (has_zones && location.zone.is_none())
            .then(|| format!("host {host} has no zone, but others do. Add zone=NAME after it"))
    })
}

fn first_unsafe(servers: &[Location], shape: Shape) -> Option<Group> {
    servers.chunks(shape.servers()).flat_map(|set| domains::unsafe_groups(set, shape)).next()
}

fn explain_unsafe(Group { kind, name, servers }: &Group, all: &[Location], shape: Shape) -> String {
    let (size, faults) = (shape.servers(), usize::from(shape.faults()));
    let total = all.iter().filter(|it| it.domain(*kind).as_ref() == Some(name)).count();
    let limit = faults * (all.len() / size);
    let without_labels = match kind {
        DomainKind::Host => String::new(),
        _ => format!(". If the cluster need not survive the loss of a {kind}, leave out {kind}="),
    };
    format!(
        "{kind} {name} would hold {servers} of a set's {size} servers, but a set survives the loss \
         of only {faults}. It has {total} of the {} servers listed and may have {limit}, so move {} \
         elsewhere; that takes at least three {kind}s{without_labels}",
        all.len(),
        total - limit
    )
}

/// The racks and hosts that hold more than [`MAX_PER_RACK`] of a set.
fn crowded(set: &[Location]) -> impl Iterator<Item = Group> {
    let kinds = [DomainKind::Rack, DomainKind::Host].into_iter();
    kinds.flat_map(|kind| domains::groups(kind, set)).filter(|group| group.servers > MAX_PER_RACK)
}

fn most_crowded(servers: &[Location], shape: Shape) -> Option<Group> {
    servers.chunks(shape.servers()).flat_map(crowded).max_by_key(|group| group.servers)
}

fn warn_of_crowding(Group { kind, name, servers }: &Group, shape: Shape, advice: &str) {
    eprintln!(
        "warning: {kind} {name} holds {servers} of a set's {} servers. With more than \
         {MAX_PER_RACK} down, new values take far more disk, and the set \
         survives the loss of only {} in all. {advice}",
        shape.servers(),
        shape.faults()
    );
}
