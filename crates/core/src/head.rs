//! The small part of the replicated state, which lives in memory: counters, sessions, sets.
//!
//! It is copied for readers after every round of applying, so its larger parts are shared until
//! they change. It is written to the index only with a checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_api::Position;
use shardwright_code::Shape;

use crate::flaws::Flaw;
use crate::ids::{BatchId, Incarnation, Serial, ServerId, SessionId, SetId};
use crate::marks::{Covers, Marks};
use crate::membership::{Membership, RaftId, raft_id};
use crate::record::{Caps, Cover};
use crate::session::Session;

/// Everything replicated that does not grow with the data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The size of each set.
    pub shape: Shape,
    /// The last Raft entry applied.
    pub applied: u64,
    /// That entry's term.
    pub term: u64,
    /// Raft's configuration at that entry.
    pub membership: Arc<Membership>,
    /// The last position given out.
    pub position: Position,
    /// The bytes of all objects and appended values.
    pub live_bytes: u64,
    /// Each bucket, and when it was created.
    pub buckets: Arc<BTreeMap<String, u64>>,
    /// The open sessions: at most one for each server.
    pub sessions: BTreeMap<SessionId, Arc<Session>>,
    /// The sets, by id.
    pub sets: Vec<Set>,
    /// How much of the log is remembered.
    pub retained: Retained,
}

/// One set of servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Set {
    /// Its servers, by place.
    pub members: Arc<Vec<Member>>,
    /// The serial of its newest pack.
    pub last_serial: Serial,
    /// How far its packs may be pruned.
    pub covers: Arc<Covers>,
}

/// The present holder of one seat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Which life of the server this is.
    pub incarnation: Incarnation,
    /// The nonce of the record that admitted it.
    pub nonce: u64,
    /// The Raft index of that record.
    pub since: u64,
    /// What it last vouched for.
    pub marks: Marks,
}

/// The bounds of what the index remembers of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retained {
    /// Users have trimmed everything before this.
    pub trimmed_before: Position,
    /// Trimmed appends have really been removed before this.
    pub appends_from: Position,
    /// History has really been removed before this.
    pub history_from: Position,
    /// The size of the history that is left.
    pub history_bytes: u64,
    /// Idempotency keys have been forgotten before this.
    pub idempotency_from: Position,
    /// The number that are left.
    pub idempotency_keys: u64,
}

impl Retained {
    /// The first position from which every line is known.
    pub fn oldest(&self) -> Position {
        self.trimmed_before.max(self.history_from)
    }

    /// Whether a [`crate::record::Record::Tidy`] would have anything to do.
    pub fn is_untidy(&self, caps: Caps) -> bool {
        self.appends_from < self.trimmed_before
            || self.history_from < self.trimmed_before
            || self.history_bytes > caps.history_bytes
            || self.idempotency_keys > caps.idempotency_keys
    }
}

impl Head {
    /// The state before the first Raft entry, the same on every server, however late it joins.
    pub fn genesis(shape: Shape) -> Head {
        let founder = Member { incarnation: Incarnation::FIRST, ..Member::default() };
        let voters = SetId(0).servers(shape).map(|server| raft_id(server, Incarnation::FIRST));
        Head {
            shape,
            applied: 0,
            term: 0,
            membership: Arc::new(Membership { voters: voters.collect(), ..Membership::default() }),
            position: 0,
            live_bytes: 0,
            buckets: Arc::default(),
            sessions: BTreeMap::new(),
            sets: vec![Set {
                members: Arc::new(vec![founder; shape.servers()]),
                last_serial: 0,
                covers: Arc::default(),
            }],
            retained: Retained {
                trimmed_before: 1,
                appends_from: 1,
                history_from: 1,
                history_bytes: 0,
                idempotency_from: 1,
                idempotency_keys: 0,
            },
        }
    }

    /// A set that is known to exist.
    pub fn set(&self, set: SetId) -> &Set {
        &self.sets[usize::from(set.0)]
    }

    /// The holder of a seat.
    pub fn member(&self, server: ServerId) -> Option<&Member> {
        let set = self.sets.get(usize::from(server.set(self.shape).0))?;
        set.members.get(server.place(self.shape))
    }

    /// The newest incarnation of each server that should vote.
    pub fn newest_voters(&self) -> Vec<RaftId> {
        let seats = SetId(0).servers(self.shape).zip(self.set(SetId(0)).members.iter());
        seats.map(|(server, member)| raft_id(server, member.incarnation)).collect()
    }

    /// A server's open session.
    pub fn session_of(&self, server: ServerId) -> Option<(SessionId, &Session)> {
        self.sessions
            .iter()
            .find(|(_, open)| open.server == server)
            .map(|(&id, open)| (id, &**open))
    }

    /// Whether a batch can no longer add a pack to the pack table.
    pub fn is_decided(&self, batch: BatchId) -> bool {
        match self.sessions.get(&batch.session) {
            Some(session) => session.is_decided(batch.sequence),
            // A session that is not open is closed, or else opens later in the log than we are.
            None => batch.session.0 <= self.applied,
        }
    }

    /// Whether a cover still stands, without the disks that have been lost since it was counted.
    pub fn is_covered(&self, set: SetId, cover: &Cover) -> bool {
        let Some(set) = self.sets.get(usize::from(set.0)) else { return false };
        let counts = |(member, place): (&Member, u8)| {
            let is_same = member.since <= cover.roster || Flaw::CountLostDisk.is_planted();
            let counts = is_same && !cover.absent.contains(&place);
            counts.then_some(cover.level)
        };
        let held: Vec<_> = set.members.iter().zip(0..).map(counts).collect();
        cover.level <= self.shape.faults() && self.shape.cover(&held).is_some()
    }
}
