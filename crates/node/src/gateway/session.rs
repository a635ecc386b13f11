//! The gateway's side of its session: numbering batches, and releasing those that it is done with.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::head::Head;
use shardwright_core::ids::{BatchId, SessionId};
use shardwright_core::record::Record;
use shardwright_core::session::Release;

use crate::context::Context;
use crate::voter::Voter;
use crate::watch::Watch;

/// How often to see whether the session is still open, and whether a release is owed.
const INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Sessions {
    current: Watch<Option<Arc<Session>>>,
}

struct Session {
    id: SessionId,
    batches: Mutex<Batches>,
}

#[derive(Default)]
struct Batches {
    next: u64,
    open: BTreeSet<u64>,
}

/// The right to one batch id. Dropping it releases the id: its outcome may then be forgotten, and
/// if it has not been applied by the time the release is, it never will be.
pub(super) struct Ticket {
    pub(super) id: BatchId,
    session: Arc<Session>,
}

impl Sessions {
    pub(super) fn start(context: &Arc<Context>, voter: &Arc<Voter>) -> Arc<Sessions> {
        let sessions = Arc::new(Sessions { current: Watch::new(None) });
        let (kept, shared, voter) = (sessions.clone(), context.clone(), voter.clone());
        context.host.spawn(async move {
            loop {
                let id = open(&shared, &voter).await;
                let session = Arc::new(Session { id, batches: Mutex::default() });
                kept.current.set(Some(session.clone()));
                tend(&shared, &voter, &session).await;
                kept.current.set(None);
            }
        });
        sessions
    }

    pub(super) async fn ready(&self) {
        self.current.wait(Clone::clone).await;
    }

    pub(super) async fn ticket(&self) -> Ticket {
        let session = self.current.wait(Clone::clone).await;
        let mut batches = session.batches.lock();
        let sequence = batches.next;
        batches.next += 1;
        batches.open.insert(sequence);
        Ticket { id: BatchId { session: session.id, sequence }, session: session.clone() }
    }
}

async fn open(context: &Context, voter: &Voter) -> SessionId {
    loop {
        let (server, nonce) = (context.seat.me, context.host.random());
        let seen = voter.current().await.head.applied;
        let opened = |head: &Head| {
            let (id, session) = head.session_of(server).filter(|(id, _)| id.0 > seen)?;
            Some((session.nonce == nonce).then_some(id))
        };
        if let Some(id) = voter.propose(Record::OpenSession { server, nonce, seen }, opened).await {
            return id;
        }
    }
}

/// Releases the last batches when no new one does. Returns when the session has been closed.
async fn tend(context: &Context, voter: &Voter, session: &Session) {
    let mut before = Release::default();
    loop {
        context.host.sleep(INTERVAL).await;
        let head = voter.state().head;
        let Some(replicated) = head.sessions.get(&session.id) else { return };
        let release = session.release();
        if release == before && !replicated.released().includes(&release) {
            voter.suggest(Record::Release(session.id, release.clone()));
        }
        before = release;
    }
}

impl Session {
    fn release(&self) -> Release {
        let batches = self.batches.lock();
        Release { below: batches.next, except: batches.open.iter().copied().collect() }
    }
}

impl Ticket {
    pub(super) fn release(&self) -> Release {
        self.session.release()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.session.batches.lock().open.remove(&self.id.sequence);
    }
}
