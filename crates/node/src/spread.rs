//! Bringing every server's copy of the configuration up to date, before a change of it is answered.
//!
//! A server decides from its own copy whether a read waits, an upload is streamed or a viewer is let in.
//! Confirming that copy would cost every request a round trip, so the rare change pays instead. A server
//! that does not answer in time is faulty, and catches up by itself.

use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_api::{BucketConfig, BucketSetting, Phase};
use shardwright_consensus::order::Order;
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request};

const LIMIT: Duration = Duration::from_secs(2);
/// Another server of a set is asked to pass the news on if the first has not answered after this long.
const HEDGE: Duration = Duration::from_millis(500);

/// Whether a setting changes something that servers decide by their own copies.
pub(crate) fn is_news(old: &BucketConfig, setting: BucketSetting) -> bool {
    use BucketSetting::{Cors, Listable, Mode, Modes, Policy, Public, Wait};
    let is_local = matches!(
        setting,
        Cors(_) | Listable | Mode { .. } | Modes(_) | Policy(_) | Public(_) | Wait(_)
    );
    let mut new = old.clone();
    new.set(setting);
    is_local && new != *old
}

/// Has every server catch up.
pub(crate) async fn to_all(context: &Context, order: &Order) {
    let (Context { env, identity, peers, .. }, view) = (context, order.set_view());
    let tell = |set| {
        let request = (Lane::Read, || Request::CatchUp { with_set: true });
        let is_done = |reply| matches!(reply, Reply::Echo).then_some(());
        peers.ask_any(peers.contacts(set, None, None), request, HEDGE, is_done)
    };
    let sets = view.catalog.phases.keys().copied();
    let others = sets.filter(|&set| set != identity.set() && !view.catalog.is(set, Phase::Removed));
    let others = join_all(Vec::from_iter(others.map(tell)));
    env.timeout(LIMIT, join(others, catch_up(context, order, true))).await;
}

/// Brings this server up to date, and `with_set` its peers too.
pub(crate) async fn catch_up(context: &Context, order: &Order, with_set: bool) {
    let Context { env, identity, peers, .. } = context;
    let mut told = Vec::new();
    for server in identity.servers() {
        if with_set && server != identity.me && peers.is_likely_to_answer(server) {
            told.push(peers.call(server, Lane::Read, Request::CatchUp { with_set: false }));
        }
    }
    env.timeout(LIMIT, join(join_all(told), order.current())).await;
}
