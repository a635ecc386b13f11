//! The small part of the replicated state, which lives in memory: counters, sets, the catalog.
//!
//! It is copied for readers after every round of applying, so its larger parts are shared until
//! they change. It is written to the index only with a checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_api::{Phase, Position, TokenSerial, UploadId};
use shardwright_erasure::Shape;

use crate::catalog::Catalog;
use crate::ids::{COUNTER_LIMIT, Generation, Incarnation, ServerId, SetId};
use crate::membership::{Membership, RaftId, raft_id};
use crate::record::Caps;
use crate::recovery::lineage::Lineage;
use crate::set::{Excerpt, Member, Set, Size};

/// Everything replicated that does not grow with the data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The size of each set.
    pub shape: Shape,
    /// The last Raft entry applied.
    pub applied: u64,
    /// That entry's term.
    pub term: u64,
    /// A summary of all the entries up to it.
    pub lineage: Lineage,
    /// Raft's configuration at that entry.
    pub membership: Arc<Membership>,
    /// The last position given out.
    pub position: Position,
    /// The last multipart upload begun.
    pub last_upload: UploadId,
    /// What every server keeps a copy of.
    pub catalog: Arc<Catalog>,
    /// The sets, other than those that have been removed.
    pub sets: BTreeMap<SetId, Arc<Set>>,
    /// How much of the log is remembered.
    pub retained: Retained,
    /// The nonce of the last record of expiry that was applied, for its proposer to wait on.
    pub last_expiry: u64,
    /// The last Raft entry that did more than move the times in expiry's schedule. Such entries may
    /// never cease, and they leave the servers no work, so `settled` is judged at this index.
    pub changed_at: u64,
    /// The counters that go with the rows of tokens.
    pub tokens: Tokens,
}

/// The counters that go with the rows of tokens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tokens {
    /// The last serial number given out.
    pub last_serial: TokenSerial,
    /// How many tokens have rows.
    pub count: u64,
    /// None of them expires before this, so a search for expired ones can skip older tombstones.
    pub expiries_from_ms: u64,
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
    /// The first [`Sweep`](crate::rows::Sweep) that is not done.
    pub sweeps_from: u64,
    /// It has dealt with the parts whose numbers are below this.
    pub swept_parts: u32,
    /// The number of the next one to be queued.
    pub sweeps_to: u64,
}

impl Retained {
    /// The first position from which every line is known.
    pub fn oldest(&self) -> Position {
        self.trimmed_before.max(self.history_from)
    }

    /// Whether these can be the bounds of a log whose last position is `position`.
    pub(crate) fn is_sound(&self, position: Position) -> bool {
        let positions =
            [self.trimmed_before, self.appends_from, self.history_from, self.idempotency_from];
        let counters = [self.history_bytes, self.idempotency_keys, self.sweeps_to];
        positions.iter().all(|&first| first.saturating_sub(1) <= position)
            && counters.iter().all(|&counter| counter < COUNTER_LIMIT)
    }

    /// Whether there are parts that nobody wants, and that have not been freed yet.
    pub fn has_sweeps(&self) -> bool {
        self.sweeps_from < self.sweeps_to
    }

    /// Whether a [`crate::record::Record::Tidy`] would have anything to do.
    pub fn is_untidy(&self, caps: Caps) -> bool {
        self.appends_from < self.trimmed_before
            || self.history_from < self.trimmed_before
            || self.history_bytes > caps.history_bytes
            || self.idempotency_keys > caps.idempotency_keys
            || self.has_sweeps()
    }
}

impl Head {
    /// The state before the first Raft entry, the same on every server, however late it joins.
    pub fn genesis(shape: Shape) -> Head {
        let phases = [(SetId::FIRST, Phase::Active)].into();
        let voters = SetId::FIRST.servers(shape).map(|server| raft_id(server, Incarnation::FIRST));
        Head {
            shape,
            applied: 0,
            term: 0,
            lineage: Lineage::default(),
            membership: Arc::new(Membership { voters: voters.collect(), ..Membership::default() }),
            position: 0,
            last_expiry: 0,
            changed_at: 0,
            last_upload: 0,
            tokens: Tokens::default(),
            catalog: Arc::new(Catalog { phases, ..Catalog::default() }),
            sets: [(SetId::FIRST, Arc::new(Set::founded(shape)))].into(),
            retained: Retained {
                trimmed_before: 1,
                appends_from: 1,
                history_from: 1,
                history_bytes: 0,
                idempotency_from: 1,
                idempotency_keys: 0,
                sweeps_from: 0,
                swept_parts: 0,
                sweeps_to: 0,
            },
        }
    }

    /// What the servers of a set need of this, if there is such a set.
    pub fn excerpt(&self, set: SetId) -> Option<Excerpt> {
        let &Head { shape, applied, changed_at, position, retained, .. } = self;
        Some(Excerpt {
            shape,
            applied,
            changed_at,
            epoch: self.lineage.current(),
            position,
            retained,
            set: self.sets.get(&set)?.clone(),
            catalog: self.catalog.clone(),
        })
    }

    /// The excerpt of the first set, which is never removed.
    pub fn voters_excerpt(&self) -> Excerpt {
        self.excerpt(SetId::FIRST).expect("the first set stays")
    }

    /// The generation that this state belongs to.
    pub fn generation(&self) -> Generation {
        self.catalog.recoveries.last().map_or(Generation(0), |recovery| recovery.generation)
    }

    /// Whether this is the state with which a recovery began a generation, before any Raft entry.
    pub fn is_start_of(&self, generation: Generation) -> bool {
        let founded_now = |member: &Member| member.since == self.applied;
        self.generation() == generation && self.sets[&SetId::FIRST].members.iter().all(founded_now)
    }

    /// The holder of a seat.
    pub fn member(&self, server: ServerId) -> Option<&Member> {
        self.sets.get(&server.set(self.shape))?.members.get(server.place(self.shape))
    }

    /// The newest incarnation of each server that should vote.
    pub fn newest_voters(&self) -> Vec<RaftId> {
        let seats = SetId::FIRST.servers(self.shape).zip(self.sets[&SetId::FIRST].members.iter());
        seats.map(|(server, member)| raft_id(server, member.incarnation)).collect()
    }

    /// How much each set holds.
    pub fn sizes(&self) -> BTreeMap<SetId, Size> {
        self.sets.iter().map(|(&id, set)| (id, set.size)).collect()
    }

    /// The bytes of all objects and appended values.
    pub fn live_bytes(&self) -> u64 {
        self.sets.values().map(|set| set.size.live_bytes).sum()
    }
}
