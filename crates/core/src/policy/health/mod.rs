//! What each server of a set can be asked to do, and so which servers take which shares.
//!
//! A server may take no share because it is down, or because it is full. Either way the others'
//! shares are larger. Dispersal, repair, placement, merging and compaction all have to allow for
//! that, and they work against each other if they disagree. So all of them use [`SetHealth`].
//!
//! This view comes from pings, and may be out of date. That can waste work but cannot lose data,
//! since only acknowledgements make a cover.

use std::time::Duration;

use shardwright_api::Phase;
use shardwright_erasure::{Level, Shape};

use crate::maintenance::compaction::{self, SparsePack};
use crate::model::ids::Place;
use crate::model::record::Cover;
use crate::model::set::Set;
use crate::policy::dispersal::Dispersal;
use crate::policy::drives;
use crate::policy::placement::Fitness;
use crate::policy::room::{Headroom, Purpose, Room};

/// The compaction rounds of all servers together use at most a quarter of the space that a disk has
/// for moves. The rest is for the rounds that start before that space has been freed again.
const ROOM_DIVISOR: u64 = 4;
/// Shares are padded on disk, so a move is planned with a sixteenth added to their size.
const PADDING_DIVISOR: u64 = 16;

/// The kinds of work that a server may be asked to do, apart from taking shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Work that is needed from this very server. Any server that is likely to answer can do it.
    Necessary,
    /// Work that another server could do instead. A server that is slow or stopping is spared it.
    Optional,
    /// Work that needs a recent state. A server that lags in applying the log cannot do it.
    UpToDate,
}

/// What one server can be asked to do. By default that is nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerHealth {
    /// It is likely to answer a request.
    pub is_serving: bool,
    /// It is slow or about to stop, and should be given no work that another can do.
    pub is_slow_or_leaving: bool,
    /// It is seconds behind in applying the order, and so cannot do its part of the compactor's
    /// work.
    pub is_lagging: bool,
    /// It is a voter that needs a snapshot and has no room for it. It may take shares, but it
    /// cannot follow the pack table, so it neither vouches for them nor drops any.
    pub is_stranded: bool,
    /// Its file system has recently refused a share. A user quota or a lack of inodes does not show
    /// in the free space, so the server may seem to have room, but no move should depend on it.
    pub has_refused: bool,
    /// Its compactor has had work for long, and has moved nothing.
    pub is_compactor_stalled: bool,
    /// It knows of a fault of its own, such as a disk that hangs, so no other server waits for it.
    pub is_faulty: bool,
    /// Its `shares/` has no label, so a disk that is mounted late may hide what it stores.
    pub has_lost_shares: bool,
    /// It has yet to compare its label with a current state, and may then find that it has none.
    pub is_label_unchecked: bool,
    /// It has started, and will retract as soon as it has caught up with the log. A pack that counts on it
    /// until then may have to be ordered again.
    pub is_returning: bool,
    /// Its room for shares.
    pub headroom: Headroom,
    /// The Raft index at which it has no share left to repair, prune or drop, if it has reached
    /// one.
    pub balanced_at: Option<u64>,
}

impl PeerHealth {
    /// Whether it is worth asking this server to do this kind of work.
    pub fn can_do(&self, work: Work) -> bool {
        self.is_serving
            && match work {
                Work::Necessary => true,
                Work::Optional => !self.is_slow_or_leaving,
                Work::UpToDate => !self.is_lagging && !self.is_faulty,
            }
    }

    fn has_checked_label(&self) -> bool {
        !self.has_lost_shares && !self.is_label_unchecked
    }

    fn takes(&self, purpose: Purpose, bytes: u64) -> bool {
        self.is_serving && self.headroom.takes(purpose, bytes)
    }
}

/// One server's view of the health of every server in its set.
#[derive(Clone, Debug)]
pub struct SetHealth {
    shape: Shape,
    /// The servers, by place.
    servers: Vec<PeerHealth>,
}

/// The servers that are to take the new shares when compaction or merging moves some values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recipients {
    /// By place, the purpose under which each server is asked to store its share. It is `None` for
    /// a server that is down or has no room.
    purposes: Vec<Option<Purpose>>,
    /// The move is abandoned if its shares would need a higher level than this.
    pub top_level: Level,
}

impl Recipients {
    /// The level that the shares will have, unless more servers fail.
    pub fn level(&self) -> Level {
        self.purposes.iter().filter(|purpose| purpose.is_none()).count() as Level
    }

    /// The purpose to give one server. A server that was left out gets `Upkeep`, in case it has
    /// come back or found room since.
    pub fn purpose(&self, place: Place) -> Purpose {
        self.purposes[place].unwrap_or(Purpose::Upkeep)
    }

    /// Adds another pack to the move if it goes to the same servers, and returns whether it did.
    fn join(&mut self, other: &Recipients) -> bool {
        let mut pairs = self.purposes.iter().zip(&other.purposes);
        let is_alike = pairs.all(|(ours, theirs)| ours.is_some() == theirs.is_some());
        if is_alike {
            let pairs = self.purposes.iter_mut().zip(&other.purposes);
            pairs.for_each(|(ours, &theirs)| *ours = theirs.min(*ours));
        }
        is_alike
    }
}

/// Writes, repair and placement.
impl SetHealth {
    /// The view of a set, from the health of each of its servers, by place.
    pub fn new(shape: Shape, servers: Vec<PeerHealth>) -> SetHealth {
        assert_eq!(servers.len(), shape.servers(), "the view has each server of the set");
        SetHealth { shape, servers }
    }

    /// How many servers take no shares for this purpose, because they are down or full.
    pub fn absent(&self, purpose: Purpose) -> Level {
        self.count(|server| !server.takes(purpose, 0))
    }

    /// How many servers are up, but too full to take shares for this purpose.
    pub fn full(&self, purpose: Purpose) -> Level {
        self.count(|server| server.is_serving && !server.takes(purpose, 0))
    }

    /// Whether enough servers are up for a cover, but too few of them have room.
    pub fn lack_room(&self, purpose: Purpose) -> bool {
        let faults = self.shape.faults();
        self.count(|server| !server.is_serving) <= faults && self.absent(purpose) > faults
    }

    /// The level up to which the server at `place` repairs: the number of other servers that cannot
    /// store and announce a share. That is the lowest level that can become a cover.
    pub fn repair_level(&self, place: Place) -> Level {
        let is_absent = |server: &PeerHealth| {
            server.is_stranded || server.is_faulty || !server.takes(Purpose::Upkeep, 0)
        };
        self.count(is_absent) - Level::from(is_absent(&self.servers[place]))
    }

    /// The room of the fullest server that is up.
    pub fn least_room(&self) -> Room {
        let up = self.servers.iter().filter(|server| server.is_serving);
        up.map(|server| server.headroom.room()).max().unwrap_or_default()
    }

    /// Whether enough servers for a cover have plenty of room.
    pub fn are_roomy(&self) -> bool {
        self.roomy() >= self.shape.threshold()
    }

    /// Whether more than F servers have lost their shares, so that no new pack may be stored here.
    pub fn is_closed(&self) -> bool {
        self.count(|server| server.is_serving && server.has_lost_shares) > self.shape.faults()
    }

    /// Whether the set may turn out to be closed, once every server has checked its label.
    pub fn may_be_closed(&self) -> bool {
        self.count(|server| server.is_serving && !server.has_checked_label()) > self.shape.faults()
    }

    /// Whether a cover counts more than F servers whose labels were in doubt when they were last
    /// heard. They may have taken their shares one after another, so that the set was never closed.
    pub fn is_doubtful(&self, cover: &Cover) -> bool {
        let is_doubtful = |(place, server): &(Place, &PeerHealth)| {
            !server.has_checked_label() && !cover.absent.contains(place)
        };
        let doubtful = Place::all(self.shape).zip(&self.servers).filter(is_doubtful);
        doubtful.count() > self.shape.faults().into()
    }

    /// Whether more than F servers are up that are known not to have lost their shares.
    pub fn has_labelled_majority(&self) -> bool {
        self.count(|server| server.is_serving && server.has_checked_label()) > self.shape.faults()
    }

    /// How suitable the set is for new packs.
    pub fn fitness(&self, phase: Phase) -> Fitness {
        if self.is_closed() {
            return Fitness::Unable;
        }
        let taking = self.shape.servers() - usize::from(self.absent(Purpose::Write));
        Fitness::of(self.shape, phase, taking, self.roomy())
    }

    /// Starts dispersing a pack. With `may_spare`, slow, stopping or returning servers are left out and use up
    /// some of the slack, unless that would leave out more than F/2 servers in all.
    /// Those that know themselves to be faulty are then absent, as long as enough others are left.
    pub fn dispersal(&self, purpose: Purpose, slack: Level, may_spare: bool) -> Dispersal {
        let sound = self.count(|server| server.takes(purpose, 0) && !server.is_faulty);
        let needs_faulty = !may_spare || sound <= self.shape.faults();
        let is_absent = |it: &PeerHealth| !it.takes(purpose, 0) || it.is_faulty && !needs_faulty;
        let absent = self.servers.iter().map(is_absent).collect();
        self.dispersal_without(absent, slack, if may_spare { self.shape.faults() / 2 } else { 0 })
    }

    /// Starts dispersing a pack of moved values. No client waits for it, so it gets no slack.
    pub fn dispersal_of_move(&self, recipients: &Recipients, may_spare: bool) -> Dispersal {
        let is_absent = |(place, server): (Place, &PeerHealth)| match recipients.purposes[place] {
            Some(purpose) => !server.takes(purpose, 0),
            // It may have been left out because its share did not fit, so it now needs plenty of
            // room.
            None => !server.is_serving || server.headroom.room() != Room::Plenty,
        };
        let absent = Place::all(self.shape).zip(&self.servers).map(is_absent).collect();
        let most_left_out = recipients.top_level.min(self.shape.faults() / 2);
        self.dispersal_without(absent, 0, if may_spare { most_left_out } else { 0 })
    }

    fn dispersal_without(
        &self,
        absent: Vec<bool>,
        slack: Level,
        most_left_out: Level,
    ) -> Dispersal {
        // Servers whose labels are in doubt refuse shares too, but only if they hear each other.
        if self.may_be_closed() {
            return Dispersal::new(self.shape, vec![true; absent.len()], slack);
        }
        let count = |servers: &[bool]| servers.iter().filter(|&&is_out| is_out).count() as Level;
        let left_out: Vec<_> = self
            .servers
            .iter()
            .zip(&absent)
            .map(|(server, &absent)| absent || server.is_slow_or_leaving || server.is_returning)
            .collect();
        if count(&left_out) > most_left_out {
            return Dispersal::new(self.shape, absent, slack);
        }
        let slack = slack.saturating_sub(count(&left_out) - count(&absent)).max(slack.min(1));
        Dispersal::new(self.shape, left_out, slack)
    }

    fn roomy(&self) -> usize {
        self.count(|server| server.is_serving && server.headroom.room() == Room::Plenty).into()
    }

    fn count(&self, passes: impl Fn(&PeerHealth) -> bool) -> Level {
        self.servers.iter().filter(|server| passes(server)).count() as Level
    }
}

/// Servers with [drives](super::drives).
impl SetHealth {
    /// Whether some server needs merging to empty its flash.
    pub fn is_flash_low(&self) -> bool {
        self.flash_percents().any(|percent| percent >= drives::EARLY_MERGE_PERCENT)
    }

    /// How long a write should wait for merging. It follows the median server, since a minority
    /// that is full refuses no write, and must not slow them all.
    pub fn write_delay(&self) -> Duration {
        let mut percents: Vec<_> = self.flash_percents().collect();
        percents.sort_unstable();
        drives::write_delay(percents.get(self.shape.threshold() - 1).copied().unwrap_or(0))
    }

    /// Whether any server has drives.
    pub fn has_drives(&self) -> bool {
        self.servers.iter().any(|server| server.headroom.drives.is_some())
    }

    /// Whether enough servers will have room for writes again, once they have emptied their flash.
    pub fn will_drives_make_room(&self) -> bool {
        let will_have_room = |server: &PeerHealth| {
            server.takes(Purpose::Write, 0)
                || server.is_serving && server.headroom.can_empty_flash()
        };
        usize::from(self.count(will_have_room)) >= self.shape.threshold()
    }

    /// Whether enough servers will free a whole reserve by emptying their flash.
    pub fn will_drives_free_the_reserve(&self) -> bool {
        let will_free = |&PeerHealth { headroom, is_serving, .. }: &PeerHealth| {
            let is_worth = headroom
                .drives
                .is_some_and(|it| it.flash_share_bytes > headroom.disk.reserve_bytes);
            is_serving && is_worth && headroom.can_empty_flash()
        };
        usize::from(self.count(will_free)) >= self.shape.threshold()
    }

    /// A server whose drives are full counts as 0: hurrying would not keep it from being full.
    fn flash_percents(&self) -> impl Iterator<Item = u64> {
        let up = self.servers.iter().filter(|server| server.is_serving).map(|it| it.headroom);
        up.map(|headroom| if headroom.can_empty_flash() { headroom.flash_percent() } else { 0 })
    }
}

/// Compaction and merging.
impl SetHealth {
    /// The places of the servers that share the compactor's work. Those that get nowhere are left out,
    /// unless they are a majority: the work is then hard for anybody, and would only be done twice.
    pub fn workers(&self) -> Vec<Place> {
        let works = |&place: &Place| self.servers[place].can_do(Work::UpToDate);
        let able: Vec<_> = Place::all(self.shape).filter(works).collect();
        let is_moving = |&place: &Place| !self.servers[place].is_compactor_stalled;
        let moving: Vec<_> = able.iter().copied().filter(is_moving).collect();
        if moving.len() * 2 > able.len() { moving } else { able }
    }

    /// The workers that compact. They are limited to as many as the free space allows a volume
    /// each, or they might use up the space on partial volumes and finish none.
    pub fn compactors(&self, volume_bytes: u64) -> Vec<Place> {
        // A server whose disk something else has filled is left out of most moves, so it must not
        // limit them all.
        let counts = |server: &&PeerHealth| {
            server.is_serving
                && server.headroom.move_bytes() >= server.headroom.largest_share_bytes()
        };
        let rooms: Vec<_> =
            self.servers.iter().filter(counts).map(|server| server.headroom.move_bytes()).collect();
        let mut workers = self.workers();
        workers.truncate((self.affordable_with(&rooms) / volume_bytes).max(1) as usize);
        workers
    }

    /// Whether every server has finished its repairs and freed its dead shares, as of the Raft
    /// index `changed_at`. Until then a pack that cannot be moved may only be waiting for space.
    pub fn is_final_at(&self, changed_at: u64) -> bool {
        self.count(|server| server.is_serving && server.balanced_at != Some(changed_at)) == 0
    }

    /// The recipients of a move that frees no space, or not soon, such as a merge. It may use only
    /// as much of the reserve as repair does.
    pub fn recipients(&self) -> Recipients {
        let purpose =
            |server: &PeerHealth| server.takes(Purpose::Upkeep, 0).then_some(Purpose::Upkeep);
        Recipients {
            purposes: self.servers.iter().map(purpose).collect(),
            top_level: self.shape.faults(),
        }
    }

    /// The recipients of a sparse pack's live values, if moving those would make its shares
    /// smaller.
    ///
    /// A full server takes part if it holds the pack and will free more than it stores. Each server
    /// that is left out makes the others' shares larger, which may leave out more. So the level is
    /// raised until it is stable.
    pub fn recipients_of(&self, sparse: &SparsePack, set: &Set) -> Option<Recipients> {
        let shape = self.shape;
        let pack = sparse.pack;
        let mut level = 0;
        while sparse.is_worth_moving(shape, level) {
            let new_bytes = compaction::share_bytes(shape, pack.len.into(), level)
                - compaction::share_bytes(shape, pack.dead_bytes(), level);
            let purpose = |(place, server): (Place, &PeerHealth)| {
                // Watermarks may understate what is held, but a floor of 0 means that all have
                // held it.
                let held =
                    set.members[place].watermarks.at(shape, pack.serial).min(Some(sparse.floor));
                let held =
                    held.or((sparse.floor == 0).then_some(0)).filter(|_| !server.is_stranded);
                let old_bytes =
                    held.map_or(0, |held| compaction::share_bytes(shape, pack.len.into(), held));
                let padded = |bytes| bytes + bytes / PADDING_DIVISOR;
                let purpose = server.headroom.purpose_of_move(padded(new_bytes), padded(old_bytes));
                // A nearly full server that would free nothing is left out, to keep its remaining
                // space for repair.
                let is_wanted = purpose > Purpose::Upkeep || server.takes(Purpose::Write, 0);
                let has_room = server.takes(purpose, padded(new_bytes)) && !server.has_refused;
                (is_wanted && has_room).then_some(purpose)
            };
            let purposes = Place::all(self.shape).zip(&self.servers).map(purpose).collect();
            let recipients = Recipients { purposes, top_level: shape.faults() };
            if recipients.level() <= level {
                return Some(recipients);
            }
            level = recipients.level();
        }
        None
    }

    /// Reduces `packs` to one round of compaction, and returns its recipients. The round has the
    /// first pack and those that go to the same servers, up to one worker's part of the free space.
    pub fn plan_round(&self, packs: &mut Vec<SparsePack>, set: &Set, workers: usize) -> Recipients {
        let Some(mut recipients) = packs.first().and_then(|first| self.recipients_of(first, set))
        else {
            packs.clear();
            return self.recipients();
        };
        let mut left_bytes = self.affordable_bytes(&recipients, workers);
        let mut is_first = true;
        packs.retain(|sparse| {
            let live_bytes = u64::from(sparse.pack.live_bytes);
            let is_taken = std::mem::take(&mut is_first)
                || live_bytes <= left_bytes
                    && self.recipients_of(sparse, set).is_some_and(|its| recipients.join(&its));
            if is_taken || live_bytes > left_bytes {
                left_bytes = left_bytes.saturating_sub(live_bytes);
            }
            is_taken
        });
        // With plenty of space the level may rise, since shares that grow because a server has
        // failed are pruned when it is back.
        if self.least_room() != Room::Plenty {
            recipients.top_level = compaction::highest_level_that_frees(self.shape, packs);
        }
        recipients
    }

    /// The live bytes that each of `workers` may move in one round. It is never 0.
    ///
    /// A round sorts its values into new packs, so an old pack may be freed only when the last new
    /// one is written. If a disk filled before that, nothing would be freed, and there would be no
    /// space to continue.
    pub fn affordable_bytes(&self, recipients: &Recipients, workers: usize) -> u64 {
        let rooms: Vec<_> = self.headrooms(recipients).map(Headroom::move_bytes).collect();
        (self.affordable_with(&rooms) / workers.max(1) as u64).max(1)
    }

    /// The largest share that all the recipients could compact again on a full disk.
    pub fn largest_share_bytes(&self, recipients: &Recipients) -> u64 {
        self.headrooms(recipients).map(Headroom::largest_share_bytes).min().unwrap_or(u64::MAX)
    }

    /// The live bytes that all rounds together may move, given each recipient's free space for
    /// moves.
    fn affordable_with(&self, room_bytes: &[u64]) -> u64 {
        let needed = room_bytes.len().saturating_sub(self.shape.faults().into()) as u64;
        room_bytes.iter().min().map_or(0, |room| (room / ROOM_DIVISOR).saturating_mul(needed))
    }

    fn headrooms(&self, recipients: &Recipients) -> impl Iterator<Item = Headroom> {
        let servers = self.servers.iter().zip(&recipients.purposes);
        servers.filter_map(|(server, purpose)| purpose.map(|_| server.headroom))
    }
}

#[cfg(test)]
mod tests;
