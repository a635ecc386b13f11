//! Keeping a server out of a cluster that still runs at a level below this release's.
//!
//! Such a cluster must stop as a whole. Each server then stamps its directory as it starts, and the first
//! leader raises the level by one record. A server that starts too early must leave its directory to the old
//! program, and send nothing that would stop its peers. One without a vote waits for the voters to go first.
//!
//! Safety does not rest on the wait here. If old peers are overlooked, they follow the raise or stop at it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_core::model::stored::Format;
use shardwright_env::Lane;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::rpc::message::Request;
use shardwright_runtime::stop::Stop;

use super::{directory, newcomer, redundant};
use crate::maintenance::addresses;
use crate::succession::files;

/// How long the peers have to show their level.
const PATIENCE: Duration = Duration::from_secs(3);
const ASKING_INTERVAL: Duration = Duration::from_millis(250);
const AWAITING_VOTERS: &str = "this server leaves its data directory in the earlier format until a \
    voter has begun the upgrade: start the voters, or read in their logs why they exit";

/// Fails if only peers of an old level answer. It writes nothing.
pub(super) async fn check_peers(context: &Arc<Context>) -> Result<(), Stop> {
    let (version, is_newcomer) = on_disk(context, read_directory).await?;
    if version >= Some(Format::BASE) && !is_newcomer {
        return Ok(());
    }
    on_disk(context, |it| addresses::recall(it).and(files::recall(it))).await?;
    let heard = context.peers.heard_level();
    // The last release also names an old level while it has no directory, so one such frame proves nothing.
    let is_current = heard.wait(|it| it.filter(|&(level, _)| level >= Format::BASE));
    let is_current = context.env.timeout(PATIENCE, is_current);
    // The voters may yet refuse the upgrade, and need no server that has no part of their state.
    let has_state = |it: &Context| it.disk.list("index").is_ok_and(|files| !files.is_empty());
    let awaits_voters = version.is_some_and(|it| it < Format::BASE)
        && !context.peers.is_voter()
        && !on_disk(context, has_state).await;
    let listen = async {
        if is_current.await.is_none() && awaits_voters && heard.get().is_none() {
            context.startup_status.explain(AWAITING_VOTERS.into());
            heard.wait(|it| *it).await;
            context.startup_status.obstacle.set(None);
        }
    };
    tokio::select! {
        biased;
        () = listen => {}
        () = ask_voters(context) => {}
    }
    match heard.get() {
        Some((level, peer)) if level < Format::BASE => Err(Stop::Fatal(format!(
            "server {peer} runs at level {}, and this program needs level {}. Nothing was changed, so \
             the earlier program still starts here. To upgrade, stop every server of the cluster, and \
             then start them all with this program",
            level.0,
            Format::BASE.0
        ))),
        // This refusal must also come before the stamp, which the old program would not accept.
        _ if version.is_some() && context.peers.is_voter() => {
            on_disk(context, redundant::check_disk).await
        }
        _ => Ok(()),
    }
}

/// The directory's version, if it has one, and whether it has yet to meet its cluster.
fn read_directory(context: &Context) -> Result<(Option<Format>, bool), Stop> {
    let highest = context.peers.highest_level();
    let version = directory::check_format(context.identity, &*context.disk, highest)?;
    Ok((version, newcomer::recall(context)?))
}

/// The servers of this one's own set ping it unasked, but those of other sets do not.
async fn ask_voters(context: &Context) {
    let Context { env, identity, peers, .. } = context;
    loop {
        let foreign = peers.voters().servers().filter(|&voter| identity.is_foreign(voter));
        let calls = foreign.map(|voter| peers.call(voter, Lane::Read, Request::Echo));
        let pause = env.sleep(ASKING_INTERVAL);
        tokio::join!(env.timeout(ASKING_INTERVAL, join_all(calls)), pause);
    }
}
