//! Sending messages to the other servers, receiving theirs, and keeping track of which are alive.
//!
//! [`Peers`] is one type, with a file for each of its concerns:
//!
//! - `calls` matches replies to requests, and `link` paces them to the network link.
//! - `errands` keeps background calls alive while they queue, and drops those that are given up.
//! - `pings` tracks the health of this server's set, `distance` the round trip, and `majority` the
//!   last contact with a majority of the voters.
//! - `time` tells the time of day by a majority of the set's clocks.
//! - `contacts` chooses servers in other sets, and `detour` routes around a broken link to the
//!   leader.
//! - `sets` knows which servers those sets have, and `seat` which of them votes.
//! - `moves` has the servers that are not where the configuration says.
//! - `continuity` holds back Raft's messages after a break in contact, and `attendance` tells how
//!   long a silent voter must be waited for.
//! - `level` notices that the cluster has been upgraded beyond this release.
//! - `restarts` carries the messages by which voters recover.
//! - `fence` drops frames of another generation, and `halt` nearly all frames after a divergence.

mod attendance;
mod calls;
mod contacts;
mod continuity;
mod detour;
mod distance;
mod errands;
mod fence;
mod halt;
mod level;
mod link;
mod majority;
mod moves;
mod pings;
mod restarts;
mod seat;
mod sets;
mod time;
mod whole_tails;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use shardwright_core::clocks::Clocks;
use shardwright_core::model::ids::{Generation, ServerId};
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::seat::Seat;
use shardwright_core::model::stored::Format;
use shardwright_core::recovery::attendance::Attendance;
use shardwright_core::recovery::choice::Choice;
use shardwright_core::recovery::restart::Message;
use shardwright_core::recovery::tail::Tail;
use shardwright_core::recovery::{Run, Stage};
use shardwright_core::voting::comparison::{Copied, Slice};
use shardwright_env::{Env, Frame, Lane, LinkQueue, Moment, Network, Rank};

use self::calls::Calls;
pub use self::calls::{CallId, Responder};
use self::contacts::Contacts;
use self::continuity::Doubts;
use self::distance::Distance;
use self::errands::Errands;
pub use self::halt::Divergence;
pub(crate) use self::halt::{Dispute, Dissent};
use self::level::Levels;
pub use self::link::SMALL_BYTES;
use self::majority::MajorityContact;
use self::pings::LastPing;
pub use self::pings::Presence;
use self::restarts::Outlined;
use self::seat::Seating;
use self::whole_tails::WholeTails;
use crate::identity::Identity;
use crate::rpc::message::{
    Body, Envelope, LevelMark, Moves, Notice, Reply, Report, Request, Signpost,
};
use crate::settings::Settings;
use crate::watch::Watch;

/// The part of a server that acts on its peers' messages. No method may block.
pub trait Handler: Send + Sync {
    /// Takes a message that gets no reply.
    fn notice(&self, from: ServerId, notice: Notice);
    /// Takes a request. If the `responder` is dropped, the asker gets no reply.
    fn request(&self, request: Request, responder: Responder);
    /// A connection to a peer has broken.
    fn broken(&self, peer: ServerId, lane: Lane);
}

/// This server's view of all other servers, and its means to send to them.
pub struct Peers {
    identity: Identity,
    numbering: RwLock<Numbering>,
    levels: Levels,
    env: Env,
    network: Arc<dyn Network>,
    /// What this server sends, to peers and to clients, waits here for its turn.
    pub outbound: Arc<LinkQueue>,
    /// This server's reads wait here before they ask for bytes, so that replies arrive no faster
    /// than the link carries them.
    pub inbound: Arc<LinkQueue>,
    /// The total size of the frames received.
    received_bytes: AtomicU64,
    /// What each server of this set has measured its link at, in bytes a second.
    pub(crate) link_rates: Mutex<BTreeMap<ServerId, u64>>,
    run: Run,
    doubts: Doubts,
    attendance: Mutex<Attendance>,
    /// Every frame is dropped until the server has read from its disk which machines have been
    /// replaced.
    is_listening: AtomicBool,
    stage: Mutex<Stage>,
    report: Mutex<Report>,
    presence: Mutex<Presence>,
    heard: Mutex<BTreeMap<ServerId, LastPing>>,
    distance: Mutex<Distance>,
    clocks: Mutex<Clocks>,
    clock_readings: Watch<()>,
    majority: MajorityContact,
    contacts: Mutex<Contacts>,
    moves: Mutex<Moves>,
    /// The most servers of other sets that this one keeps connections to.
    max_contacts: usize,
    /// A connection to another set is closed once it has been unused for this long.
    contact_idle: Duration,
    ping_interval: Duration,
    seating: Seating,
    calls: Calls,
    errands: Errands,
    handler: OnceLock<Weak<dyn Handler>>,
    /// While a voter is loading, the end of its Raft log and its committed history.
    loaded_tail: Mutex<Option<(Tail, Lineage)>>,
    outlined: Mutex<BTreeMap<ServerId, Outlined>>,
    whole_tails: WholeTails,
    /// Why this server has halted, if it has.
    divergence: Watch<Option<Arc<Divergence>>>,
    /// What this voter says in its pings of an operator's choice between two histories.
    choice: Mutex<Option<Choice>>,
    /// The last voter to say that it has halted, and when.
    halted_peer: Mutex<Option<(ServerId, Moment)>>,
    /// Set once this voter's state has been outvoted.
    dissent: Watch<Option<Arc<Dissent>>>,
    /// When each other voter last said that of itself.
    dissenters: Mutex<BTreeMap<ServerId, Moment>>,
    /// When the leader last found that the voters' states differ, and that no majority decides.
    undecided_at: Mutex<Option<Moment>>,
    /// What this server remembers of outvoted peers, and when one of them last spoke.
    pub(crate) dispute: Watch<(Dispute, Option<Moment>)>,
    agreed_index: Mutex<u64>,
    /// The slice over which the voters are tied.
    pub tie: Watch<Option<Slice>>,
    /// Where this server's index has come from, until it has been compared whole.
    pub copied: Watch<Option<Copied>>,
    is_shut_down: AtomicBool,
    generation: AtomicU32,
    /// A later generation that a peer has told this server of.
    later_generation: Watch<Option<Generation>>,
}

impl Peers {
    /// The peers of a server that has heard from nobody yet. It starts the tasks of the two link
    /// queues.
    pub fn new(
        identity: Identity,
        numbering: Numbering,
        highest_level: Format,
        seat: Seat,
        settings: &Settings,
        env: Env,
        network: Arc<dyn Network>,
    ) -> Peers {
        let [outbound, inbound] = [(); 2].map(|()| LinkQueue::new(env.clone()));
        env.spawn(outbound.clone().run());
        env.spawn(inbound.clone().run());
        let run = Run(env.random());
        let signpost = Signpost { seat, numbering: numbering.clone(), addresses: BTreeMap::new() };
        let seating = Seating::new(identity.set(), signpost);
        let ping_timeout = pings::ping_timeout(seating.is_voter(), settings.ping_interval());
        Peers {
            identity,
            numbering: RwLock::new(numbering),
            levels: Levels::new(highest_level),
            network,
            outbound,
            inbound,
            received_bytes: AtomicU64::new(0),
            link_rates: Mutex::default(),
            run,
            doubts: Doubts::new(identity, run, ping_timeout),
            attendance: Mutex::new(Attendance::new(
                identity.span(),
                identity.me,
                settings.silence_limit(),
            )),
            is_listening: AtomicBool::new(false),
            stage: Mutex::default(),
            report: Mutex::default(),
            presence: Mutex::new(Presence::Staying),
            heard: Mutex::default(),
            distance: Mutex::default(),
            clocks: Mutex::new(Clocks::new(identity.shape)),
            clock_readings: Watch::new(()),
            majority: MajorityContact::new(identity),
            contacts: Mutex::default(),
            moves: Mutex::default(),
            ping_interval: settings.ping_interval(),
            seating,
            max_contacts: settings.other_set_connections as usize,
            contact_idle: Duration::from_millis(settings.other_set_idle_ms),
            calls: Calls::new(env.random()),
            errands: Errands::default(),
            handler: OnceLock::new(),
            loaded_tail: Mutex::new(None),
            whole_tails: WholeTails::new(),
            outlined: Mutex::default(),
            divergence: Watch::new(None),
            choice: Mutex::new(None),
            halted_peer: Mutex::new(None),
            dissent: Watch::new(None),
            dissenters: Mutex::default(),
            undecided_at: Mutex::default(),
            dispute: Watch::new(Default::default()),
            agreed_index: Mutex::default(),
            copied: Watch::new(None),
            tie: Watch::new(None),
            is_shut_down: AtomicBool::new(false),
            generation: AtomicU32::new(0),
            later_generation: Watch::new(None),
            env,
        }
    }

    /// All the bytes that have come from other servers.
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes.load(Ordering::Relaxed)
    }

    /// Starts accepting pings and replies. Until now every frame was dropped.
    pub fn listen(&self) {
        self.is_listening.store(true, Ordering::SeqCst);
    }

    /// Starts passing requests and notices to `handler`. Until now requests were refused, and
    /// notices dropped.
    pub fn serve(&self, handler: Weak<dyn Handler>) {
        self.handler.get_or_init(|| handler);
        *self.loaded_tail.lock() = None;
    }

    /// Stops sending and receiving for good. Returns `false` if that had been done already.
    pub(crate) fn shut_down(&self) -> bool {
        !self.is_shut_down.swap(true, Ordering::SeqCst)
    }

    /// Sends a notice, perhaps to this server itself. Returns `false` if it is surely lost.
    pub fn notify(&self, to: ServerId, notice: Notice) -> bool {
        self.notify_on(Lane::Order, to, notice)
    }

    /// Sends a notice on a given lane.
    pub fn notify_on(&self, lane: Lane, to: ServerId, notice: Notice) -> bool {
        self.send(to, lane, Body::Notice(notice))
    }

    /// Takes a frame from the network.
    pub fn receive(self: &Arc<Self>, from: ServerId, lane: Lane, frame: Bytes) {
        self.note_level_of(from, &frame);
        if !self.is_listening.load(Ordering::SeqCst) || !self.knows_level_of(&frame) {
            return;
        }
        let Some(Envelope { generation, origin, body, .. }) = Envelope::decode(&frame) else {
            tracing::warn!(%from, "dropped a malformed frame");
            return;
        };
        self.count_arrival(&body, frame.len() as u64);
        if generation != self.generation() {
            return self.fence(from, generation, &body);
        }
        match body {
            Body::Halted(histories) => return self.heard_of_halt(from, histories),
            Body::Dissents(servers) => return self.heard_of_dissent(from, servers),
            Body::Disputed(voters) => return self.heard_of_dispute(from, voters),
            Body::Agreed { index, is_passed_on } => {
                return self.heard_of_agreement(from, index, is_passed_on);
            }
            Body::Moves(moves) => return self.told_of_moves(from, moves),
            Body::Signpost(sum, signpost) => return self.shown_signpost(from, sum, *signpost),
            _ if self.redirects(from, lane, &body) => return,
            _ if body.is_harmless() || !self.is_halted() => {}
            Body::Request(id, _) => return self.refuse_as_halted(from, lane, id),
            _ => return,
        }
        if self.identity.is_foreign(from) {
            return self.receive_foreign(from, lane, body);
        }
        if !self.admits(from, origin, &body) {
            return;
        }
        self.note_direct_contact(from, &body);
        match body {
            Body::Ping { stage, clock, report } => {
                self.pinged(from, origin.run, stage, clock, *report)
            }
            Body::Halted(_)
            | Body::Dissents(_)
            | Body::Disputed(_)
            | Body::Agreed { .. }
            | Body::Recovered(_)
            | Body::Moves(_)
            | Body::Signpost(..) => {}
            Body::UnderWay(ids) => self.told_of_errands(from, ids),
            Body::GivenUp(ids) => self.errands.give_up(from, &ids),
            Body::PassOn { to, frame } => self.pass_on(from, to, frame),
            Body::PassedOn { from, .. } if !self.accepts_detour(from) => {}
            Body::PassedOn { from, frame } => match Envelope::decode(&frame).map(|it| it.body) {
                Some(body) => self.dispatch(from, lane, body),
                None => tracing::warn!(%from, "dropped a malformed frame"),
            },
            Body::Request(..) | Body::Notice(_) | Body::Reply(..) => {
                self.dispatch(from, lane, body)
            }
        }
    }

    fn dispatch(self: &Arc<Self>, from: ServerId, lane: Lane, body: Body) {
        if let Body::Notice(Notice::Recovery(message, _)) = &body {
            self.note_question(from, message);
        }
        match body {
            Body::Request(id, request) => self.request(from, lane, id, request),
            Body::Notice(Notice::Recovery(Message::FetchPieces(number, names), _)) => {
                self.send_pieces(from, number, &names)
            }
            Body::Notice(Notice::Recovery(asked, _)) if self.handler().is_none() => {
                self.hand_over(from, &asked)
            }
            body => self.deliver(from, body),
        }
    }

    /// A server of another set takes no part in this set's pings, shares or Raft.
    fn receive_foreign(self: &Arc<Self>, from: ServerId, lane: Lane, body: Body) {
        match body {
            Body::Request(id, request) if request.is_for_anyone() => {
                self.request(from, lane, id, request)
            }
            Body::Notice(Notice::ProposeOnce(_) | Notice::Stream { .. }) | Body::Reply(..) => {
                self.deliver(from, body)
            }
            _ => {}
        }
    }

    /// A connection has broken. The calls that were made on it fail at once.
    pub fn broken(&self, peer: ServerId, lane: Lane) {
        self.calls.fail_all(peer, lane);
        if lane == Lane::Order {
            self.lost(peer);
            self.note_lost_connection(peer);
        }
        if let Some(handler) = self.handler() {
            handler.broken(peer, lane);
        }
    }

    fn send(&self, to: ServerId, lane: Lane, body: Body) -> bool {
        self.send_ranked(to, lane, None, body, || ())
    }

    /// Returns `false` if the message is dropped at once, and calls `dropped` if that happens
    /// later.
    fn send_ranked(
        &self,
        to: ServerId,
        lane: Lane,
        rank: Option<Rank>,
        body: Body,
        dropped: impl FnOnce() + Send + 'static,
    ) -> bool {
        if self.is_shut_down.load(Ordering::SeqCst) || self.is_halted() && !body.is_harmless() {
            return false;
        }
        if to == self.identity.me {
            self.deliver(to, body);
            return true;
        }
        let may_detour = lane == Lane::Order && body.may_be_passed_on() && !self.is_halted();
        match may_detour.then(|| self.detour(to)).flatten() {
            Some(follower) => {
                let frame = self.frame(body).concat().into();
                self.transmit(follower, lane, rank, Body::PassOn { to, frame }, dropped)
            }
            None => self.transmit(to, lane, rank, body, dropped),
        }
    }

    fn frame(&self, body: Body) -> Frame {
        Envelope {
            level: LevelMark::new(self.level_in_frames()),
            generation: self.generation(),
            origin: self.origin(),
            body,
        }
        .encode()
    }

    fn deliver(&self, from: ServerId, body: Body) {
        match (body, self.handler()) {
            (Body::Reply(_, Reply::MajorityAge(age)), _) => self.note_majority_age(age),
            (Body::Reply(id, reply), _) => self.calls.complete(from, id, reply),
            (Body::Notice(notice), Some(handler)) => handler.notice(from, notice),
            _ => {}
        }
    }

    fn handler(&self) -> Option<Arc<dyn Handler>> {
        self.handler.get()?.upgrade().filter(|_| !self.is_shut_down.load(Ordering::SeqCst))
    }
}
