//! Keeping a run that may have gone back in time from acting on its old memory. The core's
//! [`Continuity`] decides, and says why.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::model::ids::ServerId;
use shardwright_core::recovery::Run;
use shardwright_core::recovery::continuity::{Continuity, Greeting, Origin, Verdict};

use super::Peers;
use crate::identity::Identity;
use crate::rpc::message::{Body, Clock, Notice};
use crate::watch::Watch;

/// A shorter silence is no break. The network gives up a stalled connection after the same time.
const MIN_SILENCE: Duration = Duration::from_secs(2);

pub(super) struct Doubts {
    continuity: Mutex<Continuity>,
    /// How often this run has doubted itself.
    count: AtomicU64,
    /// The run under which it votes. That is drawn afresh at each doubt.
    voting_run: AtomicU64,
    verdict: Watch<Option<(ServerId, Verdict)>>,
}

impl Doubts {
    pub(super) fn new(identity: Identity, run: Run, ping_timeout: Duration) -> Doubts {
        Doubts {
            continuity: Mutex::new(Continuity::new(identity.shape, run, silence(ping_timeout))),
            count: AtomicU64::new(0),
            voting_run: AtomicU64::new(run.0),
            verdict: Watch::new(None),
        }
    }
}

fn silence(ping_timeout: Duration) -> Duration {
    MIN_SILENCE.max(2 * ping_timeout)
}

impl Peers {
    /// Call this whenever the server may have become a voter, or ceased to be one.
    pub(super) fn fit_continuity(&self) {
        self.doubts.continuity.lock().set_silence(silence(self.ping_timeout()));
    }

    /// How often this run has had reason to doubt its memory. Whenever that changes, each part of
    /// the server must recover as it does after a restart.
    pub fn doubts(&self) -> u64 {
        self.doubts.count.load(Ordering::SeqCst)
    }

    /// The random number under which a voter recovers and votes. It changes with each doubt.
    pub fn voting_run(&self) -> Run {
        Run(self.doubts.voting_run.load(Ordering::SeqCst))
    }

    /// Waits until a peer has shown that this run must stop. Returns that peer, and the reason.
    pub async fn ousted(&self) -> (ServerId, Verdict) {
        self.doubts.verdict.wait(|verdict| *verdict).await
    }

    /// Whether to take a frame from a server of this set.
    pub(super) fn admits(&self, from: ServerId, origin: Origin, body: &Body) -> bool {
        let mut continuity = self.doubts.continuity.lock();
        let now = self.env.now();
        continuity.hear(now, from, origin.run)
            && (!body.needs_continuity() || continuity.is_open(now, from, Some(origin)))
    }

    /// Whether a frame may be sent straight to this server.
    pub(super) fn may_transmit(&self, to: ServerId, body: &Body) -> bool {
        !body.needs_continuity()
            || self.identity.is_foreign(to)
            || self.doubts.continuity.lock().is_open(self.env.now(), to, None)
    }

    pub(super) fn origin(&self) -> Origin {
        self.doubts.continuity.lock().origin()
    }

    pub(super) fn greet(&self, peer: ServerId) -> Greeting {
        self.doubts.continuity.lock().greet(self.env.now(), peer)
    }

    /// Takes a ping's greeting. Returns the peers to ping at once, and whether the sender's report
    /// can be believed.
    pub(super) fn greeted(&self, from: ServerId, run: Run, clock: Clock) -> (Vec<ServerId>, bool) {
        let mut continuity = self.doubts.continuity.lock();
        let reaction = continuity.greeted(self.env.now(), from, run, clock.greeting);
        if let Some(verdict) = reaction.verdict {
            self.doubts.verdict.set(Some((from, verdict)));
        }
        // A voter that must stop takes no further part in Raft meanwhile.
        if reaction.doubts || reaction.verdict.is_some() && self.is_voter() {
            // A resumed machine may draw the same random numbers again, but the peer's clock has
            // moved on.
            self.doubts.voting_run.store(self.env.random() ^ clock.sent_us, Ordering::SeqCst);
            self.doubts.count.fetch_add(1, Ordering::SeqCst);
            self.clocks.lock().doubt();
        }
        (reaction.pings, continuity.is_accepted_by(from))
    }

    pub(super) fn note_lost_connection(&self, peer: ServerId) {
        self.doubts.continuity.lock().lose(self.env.now(), peer);
    }
}

impl Body {
    /// Whether this may take part in Raft. The messages about restarts are safe with any disk.
    fn needs_continuity(&self) -> bool {
        match self {
            Body::Notice(Notice::Recovery(..) | Notice::History { .. }) => false,
            Body::Notice(_) | Body::PassOn { .. } | Body::PassedOn { .. } => true,
            _ => false,
        }
    }
}
