//! Which servers of a set must be waited for, and which count as down.
//!
//! This is the one place where safety depends on time: a server that stays silent for long enough
//! counts as one of the F failures. Time is reported in ticks that the caller has really lived
//! through, so a pause of this server or a jump of its clock does not make its peers seem silent.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_code::Shape;

use crate::ids::ServerId;

/// A peer that can be heard, but does not get as far as answering, is waited for this many times as
/// long as a silent one. Without a limit, one server with a hung disk would stop every election.
const PATIENCE_FACTOR: u32 = 6;

/// How far a server has got with starting. It says so in every ping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It is reading its data directory.
    #[default]
    Loading,
    /// It has no usable data directory, and is asking to rejoin.
    Diskless,
    /// It has loaded its data directory, and is asking its peers what it may have forgotten.
    Checking,
    /// It runs, but answers no request for a vote: it is not a voter, or its disk is stuck.
    Following,
    /// It runs, and answers requests for votes.
    Voting,
}

impl Stage {
    /// Whether the server has loaded its data directory.
    pub fn has_disk(self) -> bool {
        !matches!(self, Stage::Loading | Stage::Diskless)
    }

    /// Whether the server has passed its start-up check.
    pub fn is_checked(self) -> bool {
        matches!(self, Stage::Following | Stage::Voting)
    }
}

/// One server's account of how long it has waited for each of its peers.
#[derive(Clone, Debug)]
pub struct Attendance {
    shape: Shape,
    silence_limit: Duration,
    peers: BTreeMap<ServerId, Peer>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Peer {
    /// `None` while it cannot be heard.
    stage: Option<Stage>,
    silent_for: Duration,
    /// How long it has been waited for, since the set had a leader or it was last down and unheard.
    waited_for: Duration,
}

impl Attendance {
    /// Begins with every peer of `me` unheard, and none of them down.
    pub fn new(shape: Shape, me: ServerId, silence_limit: Duration) -> Attendance {
        let peers = me.set(shape).servers(shape).filter(|&server| server != me);
        Attendance { shape, silence_limit, peers: peers.map(|id| (id, Peer::default())).collect() }
    }

    /// Notes that `elapsed` has passed. `stage_of` gives the stage of each peer that can be heard.
    ///
    /// Silence counts only while a majority is present. Otherwise a server that started long before
    /// the rest would give up on all of them, and then go ahead with the first F to appear.
    /// A peer without a disk counts as silent, and not as failed at once, since its volume may be late.
    pub fn tick(&mut self, elapsed: Duration, stage_of: impl Fn(ServerId) -> Option<Stage>) {
        self.peers.iter_mut().for_each(|(&id, peer)| peer.stage = stage_of(id));
        let present = self.peers.values().filter(|peer| peer.stage.is_some_and(Stage::has_disk));
        let has_majority = present.count() + 1 >= self.shape.threshold();
        for peer in self.peers.values_mut() {
            let is_silent = has_majority && peer.stage.is_none_or(|stage| stage == Stage::Diskless);
            peer.silent_for = if is_silent { peer.silent_for + elapsed } else { Duration::ZERO };
            peer.waited_for = match peer.stage {
                _ if !has_majority => Duration::ZERO,
                _ if peer.silent_for < self.silence_limit => peer.waited_for + elapsed,
                // It has been heard all along. If its wait began again each time that it gave up its
                // disk and took it back, it could hold up elections for ever.
                Some(_) => peer.waited_for,
                None => Duration::ZERO,
            };
        }
    }

    /// Notes that the set has a leader, so that nobody is being waited for.
    pub fn leader_is_known(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.waited_for = Duration::ZERO);
    }

    /// The peers that do not count as failed, with the stage of those that can be heard.
    pub fn expected(&self) -> impl Iterator<Item = (ServerId, Option<Stage>)> {
        let expected = self.peers.iter().filter(|(_, peer)| peer.silent_for < self.silence_limit);
        expected.map(|(&id, peer)| (id, peer.stage))
    }

    /// Whether a peer has been waited for so long that it need not be any more.
    pub fn is_overdue(&self, peer: ServerId) -> bool {
        let patience = self.silence_limit * PATIENCE_FACTOR;
        self.peers.get(&peer).is_some_and(|peer| peer.waited_for >= patience)
    }

    /// How long a peer must be silent to count as down.
    pub fn silence_limit(&self) -> Duration {
        self.silence_limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Whether server 2 is overdue after a minute in which it is `away` for six seconds in every ten.
    fn is_overdue_after_flapping(away: Option<Stage>) -> bool {
        let mut peers = Attendance::new(Shape::new(3).unwrap(), ServerId(0), SECOND * 5);
        for second in 0..60 {
            let is_away = |peer| peer == ServerId(2) && second % 10 < 6;
            peers.tick(SECOND, |peer| if is_away(peer) { away } else { Some(Stage::Voting) });
        }
        peers.is_overdue(ServerId(2))
    }

    #[test]
    fn a_peer_that_keeps_giving_up_its_disk_is_not_waited_for_afresh_but_one_that_was_down_is() {
        assert!(is_overdue_after_flapping(Some(Stage::Diskless)));
        assert!(!is_overdue_after_flapping(None));
    }
}
