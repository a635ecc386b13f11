//! The life cycle of a set: it is added, may be drained, and is removed once it is empty.
//!
//! A set is not removed while its servers vote. It stays `Draining`, which keeps it empty.
//! The last active set cannot be drained, so some set always takes values.

use std::sync::Arc;

use shardwright_api::{Phase, Refusal};

use super::Machine;
use crate::flaws::Flaw;
use crate::model::catalog::{Address, Standing};
use crate::model::ids::{Incarnation, ServerId, SetId};
use crate::model::numbering::Numbering;
use crate::model::rows;
use crate::model::set::Set;
use crate::state::read::Answer;

impl Machine {
    /// Gives an id to only one of those who ask for it. The set is added when its servers start.
    pub(super) fn reserve_set(&mut self, set: SetId) -> Answer<bool> {
        if !self.meta.numbering.has_ids_for(set) {
            return Ok(Err(Refusal::NoSuchSet));
        }
        self.take_id(set)
    }

    /// The same for the last of these sets, whose sizes it fixes.
    pub(super) fn reserve_last_set(&mut self, sizes: Vec<u8>) -> Answer<bool> {
        let Ok(sizes) = Numbering::try_from(sizes) else { return Ok(Err(Refusal::NoSuchSet)) };
        if !self.meta.admits(&sizes) {
            return Ok(Err(Refusal::SetExists));
        }
        Ok(self.take_id(sizes.last().set)?.inspect(|_| self.fix_sizes(sizes)))
    }

    fn fix_sizes(&mut self, sizes: Numbering) {
        if sizes.is_longer_than(&self.meta.numbering) {
            self.meta.numbering = sizes;
        }
    }

    fn take_id(&mut self, set: SetId) -> Answer<bool> {
        let row = rows::reserved_set(set);
        if self.meta.catalog.phases.contains_key(&set) || self.buffer.get::<()>(&row)?.is_some() {
            return Ok(Err(Refusal::SetExists));
        }
        self.buffer.put(row, &());
        Ok(Ok(true))
    }

    /// The set's servers give its size again, since a recovery can lose a reservation.
    pub(super) fn add_last_set(&mut self, sizes: Numbering, drains_first: bool) {
        if self.meta.admits(&sizes) {
            let set = sizes.last().set;
            self.fix_sizes(sizes);
            if drains_first { self.add_set_and_drain_first(set) } else { self.add_set(set) }
        }
    }

    pub(super) fn add_set(&mut self, set: SetId) {
        let shape = self.meta.numbering.shape(set);
        if self.meta.numbering.has_ids_for(set) && !self.meta.catalog.phases.contains_key(&set) {
            self.meta.sets.insert(set, Arc::new(Set::founded(shape)));
            self.catalog().phases.insert(set, Phase::Active);
        }
    }

    /// Adds a set. Only the cluster's second set starts a drain of the first, so that adding more
    /// sets does not override an operator who has stopped that drain.
    pub(super) fn add_set_and_drain_first(&mut self, set: SetId) {
        let was_alone = self.meta.catalog.phases.len() == 1;
        self.add_set(set);
        if was_alone && self.has_active_set_as_large_as(SetId::FIRST) {
            self.catalog().phases.insert(SetId::FIRST, Phase::Draining);
        }
    }

    fn has_active_set_besides(&self, set: SetId) -> bool {
        self.meta.catalog.sets(Phase::Active).any(|other| other != set)
    }

    fn has_active_set_as_large_as(&self, set: SetId) -> bool {
        let size = |set| self.meta.numbering.shape(set).servers();
        self.meta.catalog.sets(Phase::Active).any(|other| other != set && size(other) >= size(set))
    }

    pub(super) fn drain(&mut self, set: u16, may_shrink: bool) -> Result<bool, Refusal> {
        // An empty set is removed within seconds, so a client that repeats its request may find it
        // gone.
        if self.meta.catalog.is(SetId(set), Phase::Removed) {
            return Ok(false);
        }
        if !self.has_active_set_besides(SetId(set)) {
            return Err(Refusal::LastSet);
        }
        let is_active = self.meta.catalog.is(SetId(set), Phase::Active);
        if is_active && !may_shrink && !self.has_active_set_as_large_as(SetId(set)) {
            return Err(Refusal::LargestSet);
        }
        self.enter(SetId(set), Phase::Draining)
    }

    pub(super) fn stop_draining(&mut self, set: u16) -> Result<bool, Refusal> {
        self.enter(SetId(set), Phase::Active)
    }

    /// Puts a set in a phase, and returns whether that is a change.
    fn enter(&mut self, set: SetId, phase: Phase) -> Result<bool, Refusal> {
        self.meta.sets.get(&set).ok_or(Refusal::NoSuchSet)?;
        let is_new = !self.meta.catalog.is(set, phase);
        if is_new {
            self.catalog().phases.insert(set, phase);
        }
        Ok(is_new)
    }

    /// Removes a drained set. Its sessions go with it, so no pack that is still on its way can
    /// commit there.
    pub(super) fn remove_set(&mut self, set: SetId) {
        let is_empty = |set: &Arc<Set>| set.size.packs == 0 || Flaw::RemoveUnemptied.is_planted();
        if !self.meta.catalog.is_leaving(set) || !is_empty(&self.meta.sets[&set]) {
            return;
        }
        self.meta.sets.remove(&set);
        self.meta.labels.remove(&set);
        self.catalog().phases.insert(set, Phase::Removed);
        for server in self.meta.numbering.span(set).servers() {
            self.catalog().addresses.remove(&server);
            self.close_guest_sessions(server);
        }
    }

    /// Stores a server's address, unless a later incarnation or certificate has replaced its
    /// sender.
    pub(super) fn set_address(
        &mut self,
        server: ServerId,
        incarnation: Incarnation,
        at: String,
        cert_version: u64,
    ) {
        let is_current = self.meta.member(server).is_some_and(|is| is.incarnation == incarnation);
        let known = self.meta.catalog.addresses.get(&server);
        let is_news = |known: &Address| {
            cert_version > known.cert_version
                || cert_version == known.cert_version && known.at != at
        };
        if is_current && known.is_none_or(is_news) {
            let has_moved = known.is_some() || incarnation > Incarnation::FIRST || cert_version > 0;
            let standing = Standing::of(has_moved, true);
            self.catalog().addresses.insert(server, Address { at, standing, cert_version });
        }
    }

    /// Stores or confirms a server's address. A new one may mean that this is a copy of the cluster,
    /// so all others are then in doubt. In a copy no voter is where it was. So one that is lifts that
    /// doubt from the subscribers too, which may be down, and unable to find the voters later.
    pub(super) fn locate(
        &mut self,
        server: ServerId,
        incarnation: Incarnation,
        at: String,
        cert_version: u64,
    ) {
        let (voters, applied) = (self.meta.voters(), self.meta.applied);
        let is_voter = |server: ServerId| voters.contains(server);
        let before = self.meta.catalog.addresses.get(&server).cloned();
        self.set_address(server, incarnation, at.clone(), cert_version);
        let addresses = &self.meta.catalog.addresses;
        let Some(after) = addresses.get(&server).cloned() else { return };
        let is_new = match &before {
            Some(before) => before.at != after.at,
            // It may have first started in a copy, and must not vouch for the original's subscribers.
            None => is_voter(server) && !addresses.keys().all(|&other| is_voter(other)),
        };
        if is_new {
            for (&other, Address { standing, .. }) in self.catalog().addresses.unsorted_mut() {
                if other != server && standing.is_confirmed() {
                    *standing =
                        Standing::Doubted { has_moved: standing.has_moved(), since: applied };
                }
            }
        } else if (after.at, after.cert_version) == (at, cert_version)
            && !after.standing.is_confirmed()
        {
            let since = after.standing.doubted_since().filter(|_| is_voter(server));
            for (&other, Address { standing, .. }) in self.catalog().addresses.unsorted_mut() {
                let is_beside = since.is_some() && standing.doubted_since() == since;
                if other == server || is_beside && !is_voter(other) {
                    *standing = Standing::of(standing.has_moved(), true);
                }
            }
        }
    }

    /// Like `locate`, for the record of an earlier release. It confirms no other server's address.
    pub(super) fn announce(
        &mut self,
        server: ServerId,
        incarnation: Incarnation,
        at: String,
        cert_version: u64,
    ) {
        let before = self.meta.catalog.addresses.get(&server).cloned();
        self.set_address(server, incarnation, at.clone(), cert_version);
        let Some(before) = before else { return };
        if self.meta.catalog.addresses[&server].at != before.at {
            for (&other, address) in self.catalog().addresses.unsorted_mut() {
                *address = address.clone().doubted_unless(other == server);
            }
        } else if (&before.at, before.cert_version) == (&at, cert_version)
            && !before.standing.is_confirmed()
        {
            let standing = Standing::of(before.standing.has_moved(), true);
            self.catalog().addresses.insert(server, Address { standing, ..before });
        }
    }
}
