//! Rejoining: how a server that has lost its disk becomes a member again.
//!
//! Such a server has forgotten its votes and the shares that it acknowledged, so it must not come back
//! under its old name. It takes the next *incarnation*, in these steps:
//!
//! 1. [`super::load`] finds the data directory empty or damaged. It looks again twice a second, in case
//!    its disk is only late to mount. The core's `Startup` decides when to give up: after 5 s.
//! 2. [`ask`] sends a rejoin record to a voter, which proposes it (`consensus/src/sponsor.rs`).
//! 3. Every voter applies the record (`core/src/state/machine/mod.rs`). It gives the server its next
//!    incarnation, and from then on nothing that the old one claimed to hold is counted.
//! 4. The server looks at its directory one last time. If that is still unusable, [`create_directory`]
//!    gives it the new incarnation and an empty Raft log. Its shares stay, and so does a sound index.
//! 5. The server starts as usual ([`launch`](super::launch())), and takes new shares at once.
//! 6. If it is a voter, the leader adds it as a Raft learner, and sends it the log or has it copy a
//!    snapshot (`consensus/src/voter/snapshot`). When it has caught up, one joint change of membership
//!    replaces the old incarnation with it. `core/src/model/membership.rs` decides each step, and
//!    `consensus/src/voter/driver/leading.rs` proposes it.
//! 7. The holder fetches its share of every pack (`repair/mod.rs`). Until it has them all, the
//!    server is `recovering`, and counts as one of the F failures.

use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{Incarnation, Place, ServerId};
use shardwright_core::model::record::Rejoin;
use shardwright_core::policy::health::Work;
use shardwright_core::recovery::Stage;
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{RelayReply, RelayRequest, Reply, Request};
use shardwright_runtime::stop::Stop;

use super::directory::{self, retry_while_full};

/// The time for a ping to tell the voters that this server has no disk. Until they know that, they
/// refuse to propose its rejoin record.
const ANNOUNCE_WAIT: Duration = Duration::from_millis(100);
/// How long a voter has to report the record's result.
const REJOIN_WAIT: Duration = Duration::from_secs(1);
/// How often a starting server that does not vote asks whether its set still exists.
const REMOVAL_INTERVAL: Duration = Duration::from_secs(1);

/// Asks one voter to propose a rejoin record. Returns its result, if the voter answers in time.
pub(super) async fn ask(context: &Context, rejoin: Rejoin) -> Option<Effect> {
    let (env, peers) = (&context.env, &context.peers);
    peers.set_stage(Stage::Diskless);
    env.sleep(ANNOUNCE_WAIT).await;
    let voter = match peers.seat().in_charge() == context.identity.set() {
        true => peers.any(Work::Necessary)?,
        false => any_voter(context),
    };
    let reply = peers.call(voter, Lane::Order, Request::Rejoin(rejoin, peers.own_sizes()));
    match env.timeout(REJOIN_WAIT, reply).await? {
        Reply::Rejoin(effect) => Some(effect),
        _ => None,
    }
}

/// Makes the data directory that of the incarnation which the rejoin record has granted.
pub(super) async fn create_directory(
    context: &Arc<Context>,
    incarnation: Incarnation,
) -> Result<(), Stop> {
    retry_while_full(context, move |context| directory::recreate(context, incarnation)).await?;
    tracing::info!(%incarnation, "rejoined as a new incarnation");
    Ok(())
}

/// Returns if this server's set has been removed. A server that was down at the time has no peers left
/// to tell it so, and would otherwise try to start for ever.
pub(super) async fn await_removal(context: &Context) {
    loop {
        context.peers.await_seat(|seat| !seat.lets_vote(context.identity.set())).await;
        context.env.sleep(REMOVAL_INTERVAL).await;
        let reply = context.peers.call(
            any_voter(context),
            Lane::Order,
            Request::Relay(RelayRequest::IsRemoved),
        );
        if let Some(Reply::Relay(RelayReply::IsRemoved(true))) =
            context.env.timeout(REMOVAL_INTERVAL, reply).await
        {
            return;
        }
    }
}

fn any_voter(context: &Context) -> ServerId {
    let span = context.peers.span(context.peers.seat().in_charge());
    span.server(Place((context.env.random() % span.shape.servers() as u64) as u8))
}
