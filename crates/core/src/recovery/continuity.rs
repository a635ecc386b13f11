//! Noticing that a running server may have gone back in time, or that two machines have its id.
//!
//! A virtual machine that is resumed from a snapshot has an old disk and an old memory, and has not
//! restarted. Nothing inside it shows that, not even its clock. But it cannot have kept up its
//! conversations: each peer has since heard a later self, or another run, or nothing for a while.
//! Whichever end notices such a *break* says so in its pings.
//!
//! **Invariant: after a break, two servers exchange no Raft message until each has shown that it
//! has not gone back, or has begun to recover as if it had.** A server shows it by a fresh round
//! trip with F peers whose contact with it is unbroken. One of those has not been resumed along with
//! it, and would have noticed. A server that has too few such peers *doubts* itself: a voter
//! [recovers](super::restart) under a new run, and every server retracts its acknowledgements of
//! shares. A sound server keeps its F sound peers, so no faulty one can make it doubt again and
//! again.
//!
//! That needs no peer to remember anything. A peer that does remember says so, and the server then
//! [stops](Verdict), since the rest of its memory is out of date too.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_erasure::Shape;

use super::Run;
use crate::flaws::Flaw;
use crate::model::ids::ServerId;

/// How many of a peer's earlier runs are remembered.
const RUNS_KEPT: usize = 64;
/// A replaced run that is still heard after this many silences cannot be a late message. It has not
/// heard that it must stop, so its successor is told to.
const RIVAL_SILENCES: u32 = 5;
/// A peer whose connection has just been lost gets a quarter of a silence to come back as a witness.
const RECONNECTION_DIVISOR: u32 = 4;

/// What every frame says of its sender: its run, and how many pings that has sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// The random number that the sender drew when it started.
    pub run: Run,
    pings: u64,
}

/// What a ping says about the contact between its sender and its receiver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Greeting {
    /// The sender numbers all its pings.
    number: u64,
    /// How many breaks the sender has noticed.
    breaks: u64,
    /// The receiver's run, and the highest number that the sender has had from it.
    heard: Option<(Run, u64)>,
    /// The receiver's count of breaks, once the sender has dealt with them all.
    accepted: Option<u64>,
    /// The sender needs a round trip.
    wants_reply: bool,
    /// A run with the receiver's id that must stop, and why.
    ousts: Option<(Run, Verdict)>,
}

impl Greeting {
    /// The same greeting from a sender that has heard no more of its receiver than this.
    pub fn having_heard_at_most(self, origin: Origin) -> Greeting {
        let is_ahead = self.heard.is_some_and(|(run, it)| run == origin.run && it > origin.pings);
        if is_ahead { Greeting { heard: Some((origin.run, origin.pings)), ..self } } else { self }
    }
}

/// Why a run must stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// A peer has heard a later self of it, or a successor that has since gone. It must restart.
    WentBack,
    /// Another machine is running with its id.
    HasTwin,
}

/// What the caller must do about a ping, in this order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reaction {
    /// Stop the server.
    pub verdict: Option<Verdict>,
    /// Recover as after a restart.
    pub doubts: bool,
    /// Ping these peers now.
    pub pings: Vec<ServerId>,
}

/// One run's contacts with the other servers of its set.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Continuity {
    shape: Shape,
    run: Run,
    /// A silence of this length is a break.
    silence: Duration,
    /// The number of the last ping sent.
    number: u64,
    contacts: BTreeMap<ServerId, Contact>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Contact {
    run: Run,
    heard_at: Duration,
    /// Its connection has been lost since then.
    is_lost: bool,
    /// The latest ping of that run.
    last: Greeting,
    /// The number of the ping before that. A frame from before it is late, or is a resumed run's.
    horizon: u64,
    breaks: u64,
    standing: Standing,
    /// The number of our last ping before we first heard that run.
    met_after: u64,
    /// The runs that were heard before it, and whether each is known to have been replaced. Until
    /// this run has answered us, it may itself be the late echo of an earlier one.
    earlier: VecDeque<(Run, bool)>,
    /// A replaced run that has been heard again, from when until when.
    rival: Option<(Run, Duration, Duration)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Standing {
    /// There has been no ping since the last break.
    Broken,
    /// It has been back since this time. F others must answer a ping of a higher number than this.
    Waiting(Duration, u64),
    Accepted,
}

impl Continuity {
    /// The contacts of a run that has heard nobody yet.
    pub fn new(shape: Shape, run: Run, silence: Duration) -> Continuity {
        Continuity { shape, run, silence, number: 0, contacts: BTreeMap::new() }
    }

    /// Changes how long a silence is a break, since voters ping more often than others.
    pub fn set_silence(&mut self, silence: Duration) {
        self.silence = silence;
    }

    /// What a frame that is sent now must say.
    pub fn origin(&self) -> Origin {
        Origin { run: self.run, pings: self.number }
    }

    /// Notes any frame from a run of a peer. Returns `false` if that run has been replaced, and the
    /// frame must be dropped.
    pub fn hear(&mut self, now: Duration, peer: ServerId, run: Run) -> bool {
        let Some(contact) = self.contacts.get_mut(&peer) else { return true };
        contact.note_silence(now, self.silence);
        if contact.run == run {
            (contact.heard_at, contact.is_lost) = (now, false);
        } else if contact.earlier.contains(&(run, true)) && !is_switched_off() {
            let lasting = contact.rival.filter(|&(.., last)| now < last + self.silence);
            contact.rival = Some((run, lasting.map_or(now, |(_, first, _)| first), now));
            return false;
        }
        true
    }

    /// Whether Raft's messages may be sent to a peer, or be taken from it with this `origin`.
    pub fn is_open(&self, now: Duration, peer: ServerId, origin: Option<Origin>) -> bool {
        let is_open = |contact: &Contact| {
            origin.is_none_or(|it| it.run == contact.run && it.pings >= contact.horizon)
                && self.is_unbroken(now, contact)
        };
        self.contacts.get(&peer).is_some_and(is_open) || is_switched_off()
    }

    /// Whether a peer's latest ping shows that it has dealt with every break. Until then, what it
    /// says of its own state may be out of date.
    pub fn is_accepted_by(&self, peer: ServerId) -> bool {
        self.contacts.get(&peer).is_some_and(|contact| self.accepts_us(contact))
            || is_switched_off()
    }

    /// What the next ping to a peer must say.
    pub fn greet(&mut self, now: Duration, peer: ServerId) -> Greeting {
        self.number += 1;
        let blank = Greeting { number: self.number, ..Greeting::default() };
        let echo = self.contacts.get(&peer).map_or(0, |contact| self.echo(&contact.last));
        let wants_reply = self.waiting().any(|(.., number)| echo <= number);
        let Some(contact) = self.contacts.get_mut(&peer) else { return blank };
        contact.note_silence(now, self.silence);
        Greeting {
            breaks: contact.breaks,
            heard: Some((contact.run, contact.last.number)),
            accepted: (contact.standing == Standing::Accepted).then_some(contact.last.breaks),
            wants_reply: wants_reply && echo > 0 && contact.standing == Standing::Accepted,
            ousts: contact.ousts(now, self.silence),
            ..blank
        }
    }

    /// Takes a ping that [`Continuity::hear`] has let pass.
    pub fn greeted(&mut self, now: Duration, peer: ServerId, run: Run, ping: Greeting) -> Reaction {
        let ousted = ping.ousts.filter(|&(run, _)| run == self.run).map(|(_, verdict)| verdict);
        let went_back = (self.echo(&ping) > self.number).then_some(Verdict::WentBack);
        if let Some(verdict) = ousted.or(went_back).filter(|_| !is_switched_off()) {
            return Reaction { verdict: Some(verdict), ..Reaction::default() };
        }
        let (number, echo) = (self.number, self.echo(&ping));
        let was_waiting = self.waiting().next().is_some();
        let contact = self.contacts.entry(peer).or_insert_with(|| Contact::new(now, run, number));
        if contact.run != run {
            contact.change_run(now, run, number);
        }
        if ping.number <= contact.last.number {
            return Reaction::default();
        }
        if echo > contact.met_after {
            contact.earlier.iter_mut().for_each(|(_, is_replaced)| *is_replaced = true);
        }
        let is_back = contact.standing == Standing::Broken || ping.breaks != contact.last.breaks;
        if is_back {
            contact.standing = Standing::Waiting(now, number);
        }
        (contact.horizon, contact.last) = (contact.last.number, ping);

        let mut reaction = self.admit(now);
        if !was_waiting && self.waiting().next().is_some() {
            let unbroken = self.contacts.iter().filter(|(_, it)| self.is_unbroken(now, it));
            reaction.pings.extend(unbroken.map(|(&peer, _)| peer));
        }
        if (is_back || ping.wants_reply) && !reaction.pings.contains(&peer) {
            reaction.pings.push(peer);
        }
        reaction
    }

    /// Notes that the connection to a peer has been lost. One lost connection is no break, since a
    /// sound network resets one now and then. The loss of them all is.
    pub fn lose(&mut self, now: Duration, peer: ServerId) {
        self.contacts.entry(peer).and_modify(|contact| contact.is_lost = true);
        let recent = || self.contacts.values().filter(|it| now < it.heard_at + self.silence);
        if recent().count() > 1 && recent().all(|contact| contact.is_lost) {
            self.contacts.values_mut().for_each(Contact::note_break);
        }
    }

    /// Accepts the peers that are waiting, if F others vouch for this run, or never will.
    fn admit(&mut self, now: Duration) -> Reaction {
        let needed = usize::from(self.shape.faults());
        let unbroken = self.contacts.values().filter(|it| self.is_unbroken(now, it));
        let witnesses = unbroken.clone().filter(|contact| !contact.is_lost);
        let echoes: Vec<_> = witnesses.map(|contact| self.echo(&contact.last)).collect();
        let is_vouched = |number| echoes.iter().filter(|&&echo| echo > number).count() >= needed;
        let patience = match (echoes.len() >= needed, unbroken.count() >= needed) {
            (true, _) => self.silence,
            (false, true) => self.silence / RECONNECTION_DIVISOR,
            (false, false) => Duration::ZERO,
        };
        let doubts =
            self.waiting().any(|(_, since, number)| !is_vouched(number) && now >= since + patience);
        let accepted = self.waiting().filter(|&(.., number)| doubts || is_vouched(number));
        let pings: Vec<_> = accepted.map(|(peer, ..)| peer).collect();
        for peer in &pings {
            self.contacts.entry(*peer).and_modify(|it| it.standing = Standing::Accepted);
        }
        Reaction { verdict: None, doubts: doubts && !is_switched_off(), pings }
    }

    fn waiting(&self) -> impl Iterator<Item = (ServerId, Duration, u64)> {
        self.contacts.iter().filter_map(|(&peer, contact)| match contact.standing {
            Standing::Waiting(since, number) => Some((peer, since, number)),
            Standing::Broken | Standing::Accepted => None,
        })
    }

    /// The number of our latest ping that the sender of this one had had, or 0.
    fn echo(&self, ping: &Greeting) -> u64 {
        ping.heard.filter(|&(run, _)| run == self.run).map_or(0, |(_, number)| number)
    }

    fn accepts_us(&self, contact: &Contact) -> bool {
        self.echo(&contact.last) > 0 && contact.last.accepted == Some(contact.breaks)
    }

    fn is_unbroken(&self, now: Duration, contact: &Contact) -> bool {
        contact.standing == Standing::Accepted
            && self.accepts_us(contact)
            && now < contact.heard_at + self.silence
    }
}

impl Contact {
    fn new(now: Duration, run: Run, met_after: u64) -> Contact {
        Contact {
            run,
            heard_at: now,
            is_lost: false,
            last: Greeting::default(),
            horizon: 0,
            breaks: 0,
            standing: Standing::Broken,
            met_after,
            earlier: VecDeque::new(),
            rival: None,
        }
    }

    fn change_run(&mut self, now: Duration, run: Run, met_after: u64) {
        let mut earlier = std::mem::take(&mut self.earlier);
        earlier.retain(|&(other, _)| other != run);
        earlier.truncate(RUNS_KEPT - 1);
        earlier.push_front((self.run, false));
        *self = Contact { earlier, breaks: self.breaks + 1, ..Contact::new(now, run, met_after) };
    }

    fn note_silence(&mut self, now: Duration, silence: Duration) {
        if now >= self.heard_at + silence {
            self.note_break();
        }
    }

    fn note_break(&mut self) {
        self.breaks += u64::from(self.standing != Standing::Broken);
        self.standing = Standing::Broken;
    }

    fn ousts(&self, now: Duration, silence: Duration) -> Option<(Run, Verdict)> {
        let (rival, first, last) = self.rival.filter(|&(.., last)| now < last + silence)?;
        Some(if self.is_lost || now >= self.heard_at + silence {
            (rival, Verdict::WentBack)
        } else if last < first + silence * RIVAL_SILENCES {
            (rival, Verdict::HasTwin)
        } else {
            (self.run, Verdict::HasTwin)
        })
    }
}

/// These rules also stop most deposed leaders, and would hide a flaw in the confirmation of reads.
fn is_switched_off() -> bool {
    Flaw::TrustResumedRun.is_planted() || Flaw::TrustOldEchoes.is_planted()
}
