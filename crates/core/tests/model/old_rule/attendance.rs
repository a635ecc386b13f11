//! Which servers of a set must be waited for, and which count as down.
//!
//! This is the one place where safety depends on time: a server that stays silent for long enough
//! counts as one of the F failures. Time is reported in ticks that the caller has really lived
//! through, so a pause of this server or a jump of its clock does not make its peers seem silent.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_code::Shape;

use shardwright_core::ids::ServerId;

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
    waited: Wait,
}

/// How long a peer has been waited for, since the set had a leader or it was last down and unheard.
#[derive(Clone, Copy, Debug, Default)]
struct Wait {
    /// While it could not vote. This adds up over its restarts, so that a loop of them ends the wait.
    unready: Duration,
    /// While it said that it could. The election may have failed for any reason meanwhile, so this
    /// is forgotten when the peer starts again, or refuses a pre-vote.
    voting: Duration,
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
            let was_expected = peer.silent_for < self.silence_limit;
            peer.silent_for = if is_silent { peer.silent_for + elapsed } else { Duration::ZERO };
            let is_down = peer.silent_for >= self.silence_limit;
            match peer.stage {
                _ if !has_majority => peer.waited = Wait::default(),
                None if is_down => peer.waited = Wait::default(),
                // It has been heard all along. If its wait began again each time that it gave up its
                // disk and took it back, it could hold up elections for ever.
                Some(_) if is_down && !was_expected => {}
                Some(Stage::Voting) => peer.waited.voting += elapsed,
                None | Some(Stage::Following) => peer.waited.unready += elapsed,
                Some(Stage::Loading | Stage::Diskless | Stage::Checking) => {
                    peer.waited.voting = Duration::ZERO;
                    peer.waited.unready += elapsed;
                }
            }
        }
    }

    /// Notes that the set has a leader, so that nobody is being waited for.
    pub fn leader_is_known(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.waited = Wait::default());
    }

    /// Notes that a peer has refused a pre-vote. It answers, then, and may have a more complete log,
    /// so the next round must not be won merely because its refusal is late.
    pub fn refused_by(&mut self, peer: ServerId) {
        self.peers.entry(peer).and_modify(|peer| peer.waited.voting = Duration::ZERO);
    }

    /// The peers that do not count as failed, with the stage of those that can be heard.
    pub fn expected(&self) -> impl Iterator<Item = (ServerId, Option<Stage>)> {
        let expected = self.peers.iter().filter(|(_, peer)| peer.silent_for < self.silence_limit);
        expected.map(|(&id, peer)| (id, peer.stage))
    }

    /// Whether a peer has been waited for so long that it need not be any more.
    pub fn is_overdue(&self, peer: ServerId) -> bool {
        let patience = self.silence_limit * PATIENCE_FACTOR;
        self.peers
            .get(&peer)
            .is_some_and(|peer| peer.waited.unready + peer.waited.voting >= patience)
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

    /// The attendance of three servers that have been running, without a leader, for a minute.
    fn leaderless() -> Attendance {
        let mut peers = Attendance::new(Shape::new(3).unwrap(), ServerId(0), SECOND * 5);
        pass(&mut peers, 60, Some(Stage::Voting));
        assert!(peers.is_overdue(ServerId(2)));
        peers
    }

    fn pass(peers: &mut Attendance, seconds: u32, stage: Option<Stage>) {
        let stage_of = |peer| if peer == ServerId(2) { stage } else { Some(Stage::Voting) };
        (0..seconds).for_each(|_| peers.tick(SECOND, stage_of));
    }

    #[test]
    fn a_peer_that_restarts_is_waited_for_however_long_it_ran_without_a_leader() {
        for (seconds, stage) in [(1, Stage::Loading), (600, Stage::Diskless)] {
            let mut peers = leaderless();
            pass(&mut peers, seconds, Some(stage));
            pass(&mut peers, 20, Some(Stage::Checking));
            assert!(!peers.is_overdue(ServerId(2)), "after {stage:?}");
            pass(&mut peers, 10, Some(Stage::Checking));
            assert!(peers.is_overdue(ServerId(2)), "after {stage:?}");
        }
    }

    #[test]
    fn a_peer_that_has_just_refused_is_waited_for() {
        let mut peers = leaderless();
        peers.refused_by(ServerId(2));
        pass(&mut peers, 29, Some(Stage::Voting));
        assert!(peers.is_overdue(ServerId(1)) && !peers.is_overdue(ServerId(2)));
    }
}
