//! Records that nobody asks for, which the leader proposes to keep the state bounded.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shardwright_core::head::Head;
use shardwright_core::record::Record;

use crate::context::Context;
use crate::voter::Voter;

const INTERVAL: Duration = Duration::from_millis(500);

/// A gateway that has been away for this many intervals is fenced. If it was only paused, its
/// writes in flight get a 503, and it opens a new session.
const FENCE_AFTER: u32 = 10;

pub(crate) async fn run(context: Arc<Context>, voter: Arc<Voter>) {
    let (host, caps) = (&context.host, context.settings.caps());
    let mut away = BTreeMap::new();
    loop {
        host.sleep(INTERVAL).await;
        if !voter.is_leader() {
            away.clear();
            continue;
        }
        let head = voter.state().head;
        let silent =
            head.sessions.iter().filter(|(_, open)| !context.peers.is_serving(open.server));
        away = silent.map(|(&id, _)| (id, away.get(&id).unwrap_or(&0) + 1)).collect();
        for (&session, _) in away.iter().filter(|&(_, &intervals)| intervals >= FENCE_AFTER) {
            voter.suggest(Record::CloseSession(session));
        }
        let tidy = async {
            let mut retained = head.retained;
            while retained.is_untidy(caps) {
                let changed = |head: &Head| Some(head.retained).filter(|now| *now != retained);
                retained = voter.propose(Record::Tidy(caps), changed).await;
            }
        };
        host.timeout(INTERVAL, tidy).await;
    }
}
