//! The leader's decision to hand over.
//!
//! Nothing is served from the hand-over until the heirs have elected a leader. So it waits until every
//! one of them keeps up. That only keeps the pause short: safety does not rest on it.
//!
//! It also waits while the voters' states differ. The heirs would know nothing of that, and would free
//! the shares of writes that only a stopped voter has.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_consensus::voter::Voter;
use shardwright_core::model::record::Record;
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::divergence;
use shardwright_runtime::rpc::message::{Reply, Request};

const INTERVAL: Duration = Duration::from_millis(500);
/// How far an heir may be behind, beyond the time for messages to travel.
const MOST_LAG: Duration = Duration::from_millis(300);

pub(super) async fn run(context: Arc<Context>, voter: Arc<Voter>) {
    let Context { env, peers, .. } = &*context;
    loop {
        env.tick(INTERVAL).await;
        let meta = voter.state().meta;
        let voting = meta.catalog.voting;
        let is_due = voter.is_leader() && meta.may_hand_over(voting.named_at);
        let Some(heir) = voting.heir.filter(|_| is_due) else { continue };
        let is_ready = async |server| {
            let reply = peers.call(server, Lane::Read, Request::IsHeirReady(meta.applied)).await;
            let current = meta.member(server).map(|member| member.incarnation);
            matches!(reply, Reply::IsHeirReady(incarnation) if Some(incarnation) == current)
        };
        let answers = join_all(peers.span(heir).servers().map(is_ready));
        let answers = env.timeout(MOST_LAG + 3 * peers.round_trip(), answers).await;
        if answers.is_some_and(|answers| !answers.contains(&false))
            && !divergence::is_known(&context)
        {
            voter.propose_once(Record::HandOver(voting.named_at));
        }
    }
}
