//! One set's part of the replicated state, and the view of the cluster that its servers act on.
//!
//! Every pack of a set is written under one of that set's sessions, even if its gateway is in
//! another set. So a holder can decide what to keep from its own set's state alone, and only the
//! voters need the rest.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_api::{Phase, Position};
use shardwright_erasure::{Level, Shape};

use crate::flaws::Flaw;
use crate::model::catalog::Catalog;
use crate::model::ids::{
    BatchId, COUNTER_LIMIT, Incarnation, PackId, Place, Serial, ServerId, SessionId,
};
use crate::model::labels::Labels;
use crate::model::lineage::{Epoch, Lineage};
use crate::model::losses::Losses;
use crate::model::numbering::{Numbering, Span};
use crate::model::record::Cover;
use crate::model::retained::Retained;
use crate::model::session::Session;
use crate::model::stored::Format;
use crate::model::watermarks::{Floors, Watermarks};

/// One set of servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Set {
    /// Its servers, by place.
    pub members: Arc<Vec<Member>>,
    /// The serial of its newest pack.
    pub last_serial: Serial,
    /// How far its packs may be pruned.
    pub floors: Arc<Floors>,
    /// The open sessions of the gateways that may add packs to it: its own, and *guests* from other
    /// sets.
    pub sessions: BTreeMap<SessionId, Arc<Session>>,
    /// How much it holds.
    pub size: Size,
    /// The closed sessions that were open when a voter was [overruled](Losses::overruled).
    pub interrupted: Arc<BTreeMap<SessionId, Arc<Session>>>,
}

/// How much a set holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// Its live packs.
    pub packs: u64,
    /// The bytes of the live values in them.
    pub live_bytes: u64,
}

impl Size {
    /// The phase that `status` shows, given the catalog's. A set that `votes` and is fully drained shows
    /// as `Voting`.
    pub fn shown_phase(&self, votes: bool, phase: Phase) -> Phase {
        let is_drained = votes && phase == Phase::Draining && self.packs == 0;
        if is_drained { Phase::Voting } else { phase }
    }
}

/// The current incarnation of one server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The incarnation's number.
    pub incarnation: Incarnation,
    /// The nonce of the record that admitted it.
    pub nonce: u64,
    /// The Raft index of that record, or of its last
    /// [`Retract`](crate::model::record::Record::Retract). Only the shares that it has acknowledged
    /// since then count towards a cover.
    pub since: u64,
    /// What it last announced that it holds.
    pub watermarks: Watermarks,
}

impl Set {
    /// A set that has just been added.
    pub fn founded(shape: Shape) -> Set {
        let founder = Member { incarnation: Incarnation::FIRST, ..Member::default() };
        Set {
            members: Arc::new(vec![founder; shape.servers()]),
            last_serial: Serial(0),
            floors: Arc::default(),
            sessions: BTreeMap::new(),
            size: Size::default(),
            interrupted: Arc::default(),
        }
    }

    /// Whether the state machine could have produced this by the Raft index `applied`. Check a set
    /// that a peer sent before using it.
    pub fn is_valid(&self, shape: Shape, applied: u64) -> bool {
        let is_current = |member: &Member| {
            member.since <= applied && (1..u32::MAX / 2).contains(&member.incarnation.0)
        };
        let counters = [applied, self.last_serial.0, self.size.packs, self.size.live_bytes];
        self.members.len() == shape.servers()
            && self.members.iter().all(is_current)
            && counters.iter().all(|&counter| counter < COUNTER_LIMIT)
            && self.floors.is_valid()
            && self
                .sessions
                .values()
                .chain(self.interrupted.values())
                .all(|session| session.is_valid())
    }

    /// Whether a batch was never decided in this history, and may be in an overruled voter's log.
    pub fn was_interrupted(&self, batch: BatchId) -> bool {
        self.interrupted
            .get(&batch.session)
            .is_some_and(|closed| !closed.is_decided(batch.sequence))
    }

    /// A gateway's open session. It has at most one in each set.
    pub fn session_of(&self, server: ServerId) -> Option<(SessionId, &Session)> {
        let found = self.sessions.iter().find(|(_, open)| open.server == server);
        found.map(|(&id, open)| (id, &**open))
    }

    /// Whether a cover still stands, without the servers that have rejoined or retracted since it
    /// was counted. Once it does not, it never will again.
    pub fn is_covered(&self, shape: Shape, cover: &Cover) -> bool {
        let held: Vec<_> = self.still_acknowledged(cover).collect();
        cover.level <= shape.faults() && shape.cover(&held).is_some()
    }

    /// The lowest cover that its servers' watermarks make for a pack.
    pub fn vouched_cover(&self, shape: Shape, serial: Serial) -> Option<Level> {
        let vouched = self.members.iter().map(|member| member.watermarks.at(shape, serial));
        shape.cover(&Vec::from_iter(vouched))
    }

    /// For each place, the cover's level if that server's acknowledgement still counts.
    fn still_acknowledged(&self, cover: &Cover) -> impl Iterator<Item = Option<Level>> {
        self.members.iter().zip(0..).map(|(member, place)| {
            let stands = member.since <= cover.as_of || Flaw::CountLostDisk.is_planted();
            (stands && !cover.absent.contains(&Place(place))).then_some(cover.level)
        })
    }
}

/// What one server of a set said when it was asked about a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    /// It did not answer.
    Unknown,
    /// It can read this level of the pack from its disk, or nothing of it.
    Known(Option<Level>),
}

/// The part of the cluster metadata that one set's servers need. Its size does not depend on the
/// other sets' traffic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetView {
    /// The set's servers.
    pub span: Span,
    /// The size of each set.
    pub numbering: Numbering,
    /// The cluster's level.
    pub level: Format,
    /// The index of the last Raft entry applied.
    pub applied: u64,
    /// See [`ClusterMeta::changed_at`](crate::model::meta::ClusterMeta::changed_at).
    pub changed_at: u64,
    /// The epoch of the last entry applied.
    pub epoch: Epoch,
    /// The last position given out.
    pub position: Position,
    /// How much of the clients' log the index still holds.
    pub retained: Retained,
    /// The set.
    pub set: Arc<Set>,
    /// What remains of losses beyond the fault bound.
    pub losses: Arc<Losses>,
    /// The newest labels of the set's servers.
    pub labels: Arc<Labels>,
    /// The catalog. It seldom changes, so it is sent separately.
    #[serde(skip)]
    pub catalog: Arc<Catalog>,
}

impl SetView {
    /// A summary of the history that led to this view, for comparison with another server's.
    pub fn lineage(&self) -> Lineage {
        Lineage::ending(self.applied, self.epoch)
    }

    /// The current incarnation of one of this set's servers.
    pub fn member(&self, server: ServerId) -> &Member {
        &self.set.members[self.span.place(server)]
    }

    /// Replaces a cover that a retraction or a rejoin has invalidated, if a cover can still be
    /// made.
    ///
    /// `answers` has, by place, what the servers said that they hold after this state was
    /// committed. For a server that did not answer, its acknowledgement in `old` is used if it
    /// still counts.
    pub fn renew(&self, old: &Cover, answers: &[Holding]) -> Option<Cover> {
        let latest = |(acknowledged, answer): (Option<Level>, &Holding)| match *answer {
            Holding::Known(level) => level,
            Holding::Unknown => acknowledged,
        };
        let held: Vec<_> = self.set.still_acknowledged(old).zip(answers).map(latest).collect();
        let level = self.span.shape.cover(&held)?;
        let absent =
            held.iter().zip(Place::all(self.span.shape)).filter(|&(&held, _)| held < Some(level));
        Some(Cover { level, absent: absent.map(|(_, place)| place).collect(), as_of: self.applied })
    }

    /// Whether a session of this set can add no more packs. A session whose id is beyond this
    /// view's index is not closed, since this server has yet to see it open.
    pub fn is_closed(&self, session: SessionId) -> bool {
        session.0 <= self.applied && !self.set.sessions.contains_key(&session)
    }

    /// Whether a pack's shares must be kept although it is not in the pack table, since another history
    /// may have committed it.
    pub fn keeps(&self, pack: PackId) -> bool {
        self.losses.keeps(pack)
            || self.set.was_interrupted(pack.batch) && !Flaw::ForgetOverruled.is_planted()
    }

    /// Whether a batch can no longer add a pack to this set.
    pub fn is_decided(&self, batch: BatchId) -> bool {
        let session = self.set.sessions.get(&batch.session);
        let is_closed = self.is_closed(batch.session) || Flaw::DropUnheardOf.is_planted();
        session.map_or(is_closed, |open| open.is_decided(batch.sequence))
    }
}
