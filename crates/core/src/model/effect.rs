//! How a proposer learns the result of its record: by inspecting the replicated state.
//!
//! No reply carries the result. So it does not matter which leader ordered the record, how many
//! times it was ordered, or on which voter the state is inspected.

use serde::{Deserialize, Serialize};
use shardwright_api::Phase;

use crate::model::ids::{Incarnation, SessionId, SetId};
use crate::model::meta::ClusterMeta;
use crate::model::record::{Batch, Record};
use crate::model::session::{Outcome, Session};

/// The result of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// The batch has this outcome.
    Decided(Outcome),
    /// The session is closed, the batch released, or its id taken by another.
    /// Whether the batch was applied is forgotten.
    Fenced,
    /// The session is open.
    Opened(SessionId),
    /// The gateway has opened another session since, or the set has been removed.
    Superseded,
    /// The server has a later incarnation than the one that the record asked to replace.
    Rejoined {
        /// The server's current incarnation.
        incarnation: Incarnation,
        /// Whether this record was the one to admit it.
        is_ours: bool,
    },
    /// The server's earlier acknowledgements no longer count.
    Retracted,
    /// The state has that label or a newer one, or the server has a later incarnation.
    Labelled,
}

impl Record {
    /// The result of this record, if the state shows it yet. It is always `None` for the kinds of
    /// record that nobody waits for in this way.
    pub fn effect(&self, meta: &ClusterMeta) -> Option<Effect> {
        match self {
            Record::Batch(batch) => match session(meta, batch.set, batch.id.session)? {
                Some(open) if open.has_rival(batch.id.sequence, batch.digest) => {
                    Some(Effect::Fenced)
                }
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
                let incarnation = member.incarnation;
                let is_ours = member.nonce == rejoin.nonce;
                (incarnation > rejoin.replaces).then_some(Effect::Rejoined { incarnation, is_ours })
            }
            Record::Retract { server, incarnation, seen } => {
                let member = meta.member(*server)?;
                (member.since > *seen || member.incarnation > *incarnation)
                    .then_some(Effect::Retracted)
            }
            &Record::Label(server, incarnation, number) => {
                let labels = meta.labels.get(&meta.numbering.set_of(server));
                (meta.member(server)?.incarnation > incarnation
                    || labels.is_some_and(|labels| labels.of(server) >= number))
                .then_some(Effect::Labelled)
            }
            _ => None,
        }
    }
}

impl ClusterMeta {
    /// Whether the covers of all of a batch's packs still stand.
    pub(crate) fn is_covered(&self, batch: &Batch) -> bool {
        self.sets.get(&batch.set).is_some_and(|set| {
            batch
                .packs
                .iter()
                .all(|pack| set.is_covered(self.numbering.shape(batch.set), &pack.cover))
        })
    }
}

/// Looks up a session. The result is `None` if this state is too old to have seen it open, and
/// `Some(None)` if it has been closed.
fn session(meta: &ClusterMeta, set: SetId, id: SessionId) -> Option<Option<&Session>> {
    let open = meta.sets.get(&set).and_then(|set| set.sessions.get(&id));
    (id.0 <= meta.applied).then(|| open.map(|open| &**open))
}
