//! How a proposer learns what came of its record: by looking at a state, never by being told.
//!
//! So it does not matter which leader ordered the record, how often, or which voter does the looking.

use serde::{Deserialize, Serialize};
use shardwright_api::Phase;

use crate::model::ids::{Incarnation, SessionId, SetId};
use crate::model::meta::ClusterMeta;
use crate::model::record::{Batch, Record};
use crate::model::session::{Outcome, Session};

/// What came of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// The batch has this outcome.
    Decided(Outcome),
    /// The session is closed, or the batch released. Whether the batch was applied is forgotten.
    Fenced,
    /// The session is open.
    Opened(SessionId),
    /// The gateway has another session, or the set has been removed.
    Superseded,
    /// The seat has moved on to this incarnation.
    Rejoined {
        /// The seat's incarnation.
        incarnation: Incarnation,
        /// Whether this record was the one to admit it.
        is_ours: bool,
    },
    /// The server's earlier acknowledgements no longer count.
    Retracted,
}

impl Record {
    /// What came of this record, if the state shows it yet. Some kinds are not waited for, and
    /// never show anything.
    pub fn effect(&self, meta: &ClusterMeta) -> Option<Effect> {
        match self {
            Record::Batch(batch) => match session(meta, batch.set, batch.id.session)? {
                Some(open) if !open.released().contains(batch.id.sequence) => {
                    let uncovered = || (!meta.is_covered(batch)).then_some(Outcome::Uncovered);
                    open.outcome(batch.id.sequence).cloned().or_else(uncovered).map(Effect::Decided)
                }
                _ => Some(Effect::Fenced),
            },
            Record::OpenSession { set, .. } if meta.catalog.is(*set, Phase::Removed) => {
                Some(Effect::Superseded)
            }
            Record::OpenSession { set, server, nonce, seen } => {
                let (id, open) = meta.sets.get(set)?.session_of(*server)?;
                let effect =
                    if open.nonce == *nonce { Effect::Opened(id) } else { Effect::Superseded };
                (id.0 > *seen).then_some(effect)
            }
            Record::CloseSession(set, id) => {
                session(meta, *set, *id)?.is_none().then_some(Effect::Fenced)
            }
            Record::Rejoin(rejoin) => {
                let member = meta.member(rejoin.server)?;
                let (incarnation, is_ours) = (member.incarnation, member.nonce == rejoin.nonce);
                (incarnation > rejoin.replaces).then_some(Effect::Rejoined { incarnation, is_ours })
            }
            Record::Retract { server, incarnation, seen } => {
                let member = meta.member(*server)?;
                (member.since > *seen || member.incarnation > *incarnation)
                    .then_some(Effect::Retracted)
            }
            _ => None,
        }
    }
}

impl ClusterMeta {
    /// Whether the covers of all of a batch's packs still stand.
    pub(crate) fn is_covered(&self, batch: &Batch) -> bool {
        self.sets.get(&batch.set).is_some_and(|set| {
            batch.packs.iter().all(|pack| set.is_covered(self.shape, &pack.cover))
        })
    }
}

/// A session unless it is closed; but nothing at all if the state is too old to have seen it open.
fn session(meta: &ClusterMeta, set: SetId, id: SessionId) -> Option<Option<&Session>> {
    let open = meta.sets.get(&set).and_then(|set| set.sessions.get(&id));
    (id.0 <= meta.applied).then(|| open.map(|open| &**open))
}
