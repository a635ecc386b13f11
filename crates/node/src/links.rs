//! Finding the broken links between sets, and for `may-stop` also those within them.
//!
//! Pings stay within a set, and connections between sets are opened on demand. So these links are
//! tried only while somebody asks for the status or for a server's health, and for as long after
//! that as any is broken. Both ends try each link, so a server that does not report hides nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use shardwright_api::{Links, NodeStatus, Phase, Status};
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::policy::faults;
use shardwright_core::policy::health::Work;
use shardwright_env::{Lane, Moment};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{LinkCheck, Reply, Request};

/// A link is broken if nothing comes back for this long.
const SILENCE: Duration = Duration::from_secs(2);
/// Each server that passes a check on waits this much longer than the next.
const MARGIN: Duration = Duration::from_millis(500);
const RETRY: Duration = Duration::from_millis(250);
/// The pause between two checks in the background.
const PAUSE: Duration = Duration::from_secs(1);
/// In a cluster of up to this many servers, all links are among the main ones.
const FEW_SERVERS: usize = 100;

/// Pairs of server ids, of which the first does not reach the second.
pub(crate) type Broken = BTreeSet<(u16, u16)>;

/// What this server has found, in the background, of the links between sets.
#[derive(Default)]
pub(crate) struct Findings {
    pub(crate) broken: Arc<Lasting<(u16, u16)>>,
    /// The sets that this server does not reach, although one of its peers does.
    pub(crate) lost_sets: Arc<Lasting<SetId>>,
}

/// The faults that the last two checks have both found. One check alone also finds a server that has
/// just died, or a moment's overload.
pub(crate) struct Lasting<T>(Mutex<(BTreeSet<T>, Moment)>);

impl<T> Default for Lasting<T> {
    fn default() -> Self {
        Lasting(Mutex::default())
    }
}

impl<T: Ord + Copy + Send + 'static> Lasting<T> {
    /// What is known now. If it is time, this begins to `check`, until that finds nothing.
    pub(crate) fn refreshed<F: Future<Output = BTreeSet<T>> + Send>(
        self: &Arc<Self>,
        context: &Context,
        check: impl Fn() -> F + Send + 'static,
    ) -> BTreeSet<T> {
        let (known, due_at) = &mut *self.0.lock();
        if context.env.now() >= *due_at {
            *due_at = Moment::MAX;
            let (lasting, env) = (self.clone(), context.env.clone());
            context.env.spawn(async move {
                let mut last = check().await;
                while !last.is_empty() {
                    env.sleep(PAUSE).await;
                    let found = check().await;
                    lasting.0.lock().0 = &found & &last;
                    last = found;
                }
                lasting.0.lock().1 = env.now() + PAUSE;
            });
        }
        known.clone()
    }
}

/// Has the servers that have no other fault in this `status` try their links to each other's sets.
pub(crate) async fn check(context: &Context, status: &Status, links: Links) -> Broken {
    let links = if status.nodes.len() <= FEW_SERVERS { Links::All } else { links };
    run(context, &LinkCheck { servers: well(&status.nodes), links }).await
}

/// Has the same servers try the links within their sets. Pings show a break only after seconds.
pub(crate) async fn check_within_sets(context: &Context, status: &Status) -> Broken {
    let sets = status.nodes.chunk_by(|a, b| a.set == b.set);
    let checks = sets.map(|set| LinkCheck { servers: well(set), links: Links::Main }).collect_vec();
    join_all(checks.iter().map(|check| run(context, check))).await.into_iter().flatten().collect()
}

fn well(nodes: &[NodeStatus]) -> Vec<ServerId> {
    nodes.iter().filter(|node| faults::is_well(node)).map(|node| ServerId(node.id)).collect()
}

async fn run(context: &Context, check: &LinkCheck) -> Broken {
    let set_of = |server: &ServerId| context.peers.set_of(*server);
    let servers = &check.servers;
    let of_set = async |set| {
        if set == context.identity.set() {
            return Some(check_set(context, check).await);
        }
        let request = (Lane::Background, || Request::CheckSetLinks(check.clone()));
        let (contacts, wait) = (context.peers.contacts(set, None, None), SILENCE + MARGIN * 2);
        let asked = context.peers.ask_any(contacts, request, wait, silent_of);
        context.env.timeout(wait, asked).await.flatten()
    };
    let sets = servers.iter().map(set_of).dedup();
    let silent: Silent = join_all(sets.map(of_set)).await.into_iter().flatten().flatten().collect();
    let found = silent.iter().flat_map(|(from, all)| all.iter().map(|to| (from.0, to.0)));
    // Nobody vouches for a link of which neither end has reported.
    let mute: Vec<_> = servers.iter().filter(|server| !silent.contains_key(server)).collect();
    let unknown = mute.iter().cartesian_product(&mute).filter(|(a, b)| set_of(a) < set_of(b));
    found.chain(unknown.map(|(a, b)| (a.0, b.0))).collect()
}

/// For each server that has tried its links, those that did not answer it.
type Silent = BTreeMap<ServerId, Vec<ServerId>>;

fn silent_of(reply: Reply) -> Option<Silent> {
    if let Reply::Silent(silent) = reply { Some(silent) } else { None }
}

/// Has each server of this set try its links.
pub(crate) async fn check_set(context: &Context, check: &LinkCheck) -> Silent {
    let ask = async |server| {
        let reply = context.peers.call(server, Lane::Read, Request::CheckLinks(check.clone()));
        silent_of(context.env.timeout(SILENCE + MARGIN, reply).await?)
    };
    let members = context.identity.servers();
    let alive = members.filter(|&server| context.peers.can_do(server, Work::Necessary));
    join_all(alive.map(ask)).await.into_iter().flatten().flatten().collect()
}

/// Tries this server's links to other sets. The main ones lead to the voters, and to the server of
/// each set that it would ask first. If only its own set is named, they lead to its peers.
pub(crate) async fn check_own(context: &Context, check: &LinkCheck) -> Silent {
    let (identity, peers) = (context.identity, &context.peers);
    let is_foreign = |it: &&ServerId| identity.is_foreign(**it);
    let foreign: BTreeSet<_> = check.servers.iter().filter(is_foreign).collect();
    let mut tried = Vec::new();
    for set in foreign.iter().map(|&&server| peers.set_of(server)).dedup() {
        let is_whole = check.links == Links::All || set == context.peers.voters().set;
        let span = peers.span(set);
        let mut members: Vec<_> = span.servers().collect();
        members.rotate_left(span.place(span.counterpart(identity.me)).index());
        members.retain(|server| foreign.contains(server));
        tried.extend(members.into_iter().take(if is_whole { usize::MAX } else { 1 }));
    }
    if foreign.is_empty() && check.links == Links::Main {
        tried.extend(identity.peers().filter(|peer| check.servers.contains(peer)));
    }
    let silent = async |server| (!answers(context, server).await).then_some(server);
    let silent = join_all(tried.into_iter().map(silent)).await;
    Silent::from([(identity.me, silent.into_iter().flatten().collect())])
}

/// A subscriber uses the lane on which only it dials a voter, since a firewall may stop one end alone.
async fn answers(context: &Context, server: ServerId) -> bool {
    let subscribes = context.identity.is_foreign(server) && context.peers.voters().contains(server);
    answers_on(context, server, if subscribes { Lane::Order } else { Lane::Read }).await
}

pub(crate) async fn answers_on(context: &Context, server: ServerId, lane: Lane) -> bool {
    let echo = async {
        while !matches!(context.peers.call(server, lane, Request::Echo).await, Reply::Echo) {
            context.env.sleep(RETRY).await;
        }
    };
    context.env.timeout(SILENCE, echo).await.is_some()
}

/// The other sets in which no server answers this one, although some answer its peers. A set that
/// nobody reaches is no reason for clients to go elsewhere.
pub(crate) async fn lost_sets(context: Arc<Context>, order: Order) -> BTreeSet<SetId> {
    let (identity, peers) = (context.identity, &context.peers);
    let is_lost = async |set: SetId| {
        let echo = |reply| matches!(reply, Reply::Echo).then_some(());
        let contacts = peers.contacts(set, None, None);
        let asked = peers.ask_any(contacts, (Lane::Read, || Request::Echo), RETRY, echo);
        if context.env.timeout(SILENCE * 2, asked).await.flatten().is_some() {
            return None;
        }
        // Each peer tries one server, so that a set which is down costs few connections.
        let check = LinkCheck { servers: peers.span(set).servers().collect(), links: Links::Main };
        let silent = check_set(&context, &check).await;
        let is_back = silent.get(&identity.me).is_some_and(Vec::is_empty);
        (!is_back && silent.values().any(Vec::is_empty)).then_some(set)
    };
    let catalog = order.set_view().catalog;
    let sets = [Phase::Active, Phase::Draining].into_iter().flat_map(|phase| catalog.sets(phase));
    // A server that has lost the voters knows that already.
    let others = sets.filter(|&set| set != identity.set() && set != catalog.voting.set);
    join_all(others.map(is_lost)).await.into_iter().flatten().collect()
}
