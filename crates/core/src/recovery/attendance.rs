//! What the pings say about how long a silent voter must be waited for.
//!
//! A bare majority cannot tell F dead voters from F late ones, which may hold writes that one of its
//! own members has forgotten. Waiting out the silence limit every time would stall a set of three for
//! 5 s at each failure. But those F can hold such writes only if they were a
//! [named quorum](crate::model::quorum) with that member, and so left out all the rest. Only a voter
//! that may have been left out need wait so long.
//!
//! **Invariant: by the time that a quorum is named, each voter that it leaves out has been warned, or
//! knows that it may have missed a warning.** Every member warns it in each ping, from
//! [`NOTICE`](super::timers::NOTICE) before then. Any F of its peers include a member. So unless it
//! is warned, there comes a moment at which it has no F pings that were sent within the last
//! [`LEASE`]. That is a *lapse*. It rests on the rate of its own clock, and on no message's delay.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Run;
use super::timers::{LEASE, NOTICE};
use crate::flaws::Flaw;
use crate::model::ids::ServerId;
use crate::model::numbering::Span;
use crate::model::quorum::Quorum;

/// What may be made of a voter's silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Silence {
    /// It is faulty, unless this server is: its port refuses connections, or it has been unheard for
    /// the whole silence limit. It is not waited for.
    Absent,
    /// It is just as faulty, though it pings: for the whole silence limit it has not heard this server,
    /// or has not read its disk. So it could have answered no canvass, and gets only a moment more.
    Deaf,
    /// It has been in no quorum that left this server out. It only needs notice.
    Harmless,
    /// It may have been in one. It is waited for until the silence limit.
    Suspect,
    /// It is a suspect that has answered, and whose tail is coming in [pieces](super::pieces). Those
    /// take more round trips, so it gets half as long again.
    Sending,
}

/// What a ping says of the quorums that have left its receiver out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warning {
    /// The last term in which, as far as the sender knows, one did or was about to.
    left_out_in: u64,
    /// The term in which the sender started, once it has read that. It has forgotten the quorums up
    /// to then.
    started_in: Option<u64>,
}

/// One run's record of the other voters' pings.
#[derive(Clone, Debug)]
pub struct Attendance {
    me: ServerId,
    faults: usize,
    silence_limit: Duration,
    started_in: Option<u64>,
    /// The last term in which this voter may have been left out.
    left_out_in: u64,
    /// F peers have sent pings at this time or later.
    fresh_at: Option<Duration>,
    /// When the last lapse ended.
    back_at: Duration,
    peers: BTreeMap<ServerId, Peer>,
}

#[derive(Clone, Debug, Default)]
struct Peer {
    /// Its latest ping was sent no earlier than this.
    sent_at: Option<Duration>,
    /// The run that has given all the warnings that it had to give by this time.
    told: Option<(Run, Duration)>,
    /// When it was last able to answer: it heard this voter, and had read its disk.
    listened_at: Option<Duration>,
    /// When it will have been silent for too long.
    due_at: Duration,
    /// When its port last refused a connection, unless it has pinged since.
    refused_at: Option<Duration>,
    left_out_in: u64,
}

impl Attendance {
    /// The record of a run that has heard nobody yet.
    pub fn new(span: Span, me: ServerId, silence_limit: Duration) -> Attendance {
        let peers = span.servers().filter(|&peer| peer != me);
        let unheard = Peer { due_at: silence_limit, ..Peer::default() };
        Attendance {
            me,
            faults: span.shape.faults().into(),
            silence_limit,
            started_in: None,
            left_out_in: 0,
            fresh_at: None,
            back_at: Duration::ZERO,
            peers: peers.map(|peer| (peer, unheard.clone())).collect(),
        }
    }

    /// Notes the term that this voter has read from its disk.
    pub fn start_in(&mut self, term: u64) {
        self.started_in = Some(term);
    }

    /// Notes that a term may get this quorum.
    pub fn note_quorum(&mut self, term: u64, quorum: Quorum) {
        let peers = self.peers.iter_mut().map(|(&id, peer)| (id, &mut peer.left_out_in));
        for (id, left_out_in) in peers.chain([(self.me, &mut self.left_out_in)]) {
            if quorum.leaves_out(id) {
                *left_out_in = term.max(*left_out_in);
            }
        }
    }

    /// What a ping to a peer must say.
    pub fn warning_for(&self, peer: ServerId) -> Warning {
        let left_out_in = self.peers.get(&peer).map_or(0, |peer| peer.left_out_in);
        Warning { left_out_in, started_in: self.started_in }
    }

    /// Takes a ping. If it echoes one of ours, it was sent no earlier than `sent_at` by our clock.
    pub fn hear(
        &mut self,
        now: Duration,
        (from, run): (ServerId, Run),
        sent_at: Option<Duration>,
        warning: Warning,
    ) {
        let was_in_touch = self.is_in_touch(now);
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let sent_at = sent_at.map(|at| at.min(now));
        peer.sent_at = peer.sent_at.max(sent_at);
        peer.listened_at = peer.listened_at.max(warning.started_in.and(sent_at));
        let mut times: Vec<_> = self.peers.values().map(|peer| peer.sent_at).collect();
        let fresh_at = *times.select_nth_unstable(self.faults).1;
        let lapsed_at = std::mem::replace(&mut self.fresh_at, fresh_at).unwrap_or_default();
        if !was_in_touch && self.is_in_touch(now) {
            // A lapse is not the peers' silence, and any of them may have come back during it.
            self.back_at = now;
            for peer in self.peers.values_mut() {
                let left = peer.due_at.saturating_sub(lapsed_at).min(self.silence_limit);
                peer.due_at = now + left.max(NOTICE);
            }
        }

        let peer = self.peers.get_mut(&from).expect("it was there a moment ago");
        (peer.due_at, peer.refused_at) = (now + self.silence_limit, None);
        self.left_out_in = self.left_out_in.max(warning.left_out_in);
        // The run that could have warned this voter during a lapse may have ended since.
        let has_lapsed = |told_at| !was_in_touch || told_at < self.back_at;
        if peer.told.is_some_and(|(teller, told_at)| teller != run && has_lapsed(told_at)) {
            let Some(term) = warning.started_in else { return };
            self.left_out_in = self.left_out_in.max(term);
        }
        peer.told = sent_at.map(|at| (run, at)).or(peer.told);
    }

    /// Notes that nothing listens at a peer's address.
    pub fn note_refusal(&mut self, now: Duration, peer: ServerId) {
        self.peers.entry(peer).and_modify(|peer| peer.refused_at = Some(now));
    }

    /// What to make of a peer's silence. A commit in a later term than any that left this voter out
    /// shows that it has all that those terms committed, and `committed_in` is the term of its last.
    pub fn silence_of(&self, now: Duration, peer: ServerId, committed_in: u64) -> Silence {
        let Some(peer) = self.peers.get(&peer) else { return Silence::Harmless };
        let is_in_touch = self.is_in_touch(now);
        if peer.refused_at.is_some_and(|at| now < at + LEASE) || is_in_touch && now >= peer.due_at {
            return Silence::Absent;
        }
        // The lease covers the time between pings.
        let deaf_since = peer.listened_at.unwrap_or_default().max(self.back_at) + LEASE;
        if is_in_touch && now >= deaf_since + self.silence_limit {
            return Silence::Deaf;
        }
        let has_told_all = is_in_touch && peer.told.is_some_and(|(_, at)| at >= self.back_at)
            || Flaw::OverlookLapse.is_planted();
        let is_warned =
            self.left_out_in >= committed_in.max(1) && !Flaw::IgnoreWarning.is_planted();
        if has_told_all && !is_warned { Silence::Harmless } else { Silence::Suspect }
    }

    fn is_in_touch(&self, now: Duration) -> bool {
        self.fresh_at.is_some_and(|at| now < at + LEASE)
    }
}
