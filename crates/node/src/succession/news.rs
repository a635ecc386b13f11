//! Telling other servers which set votes.
//!
//! A server that was down may know only of voters that no longer exist, so it has to be told: by its own
//! set, and by its counterpart among the voters in case all of its set was down. If its set has been removed
//! meanwhile, nothing lists it any more. So its counterpart remembers it for a while, and it asks for itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::NodeState;
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::seat::Seat;
use shardwright_env::Moment;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::notes;
use shardwright_runtime::stop::Stop;

use super::files;
use crate::maintenance::addresses::counterparts;
use crate::server::Server;

const INTERVAL: Duration = Duration::from_millis(500);
const OTHER_SETS_INTERVAL: Duration = Duration::from_secs(2);
/// A removed server's address may be a stranger's one day, so it is not dialled for ever.
const REMEMBERED: Duration = Duration::from_secs(7 * 24 * 3600);
/// Removed voters that come back on old disks serve until they are told, so no gap is longer than this.
const LONGEST_GAP: Duration = Duration::from_secs(10);
/// The note with this server's own address, and those of the servers that it tells.
const AUDIENCE: &str = "audience";

type Addresses = BTreeMap<ServerId, String>;

/// The servers that a voter tells, each with when it was last in the catalog, and last told.
#[derive(Default)]
struct Audience(BTreeMap<ServerId, (Moment, Moment)>);

impl Audience {
    /// Those to tell now: the `listed` ones, and more seldom those that once were.
    fn due(&mut self, now: Moment, listed: impl Iterator<Item = ServerId>) -> BTreeSet<ServerId> {
        self.0.extend(listed.map(|server| (server, (now, now))));
        self.0.retain(|_, (listed_at, _)| now < *listed_at + REMEMBERED);
        let mut due = BTreeSet::new();
        for (&server, (listed_at, told_at)) in &mut self.0 {
            if now >= *told_at + LONGEST_GAP.min((*told_at - *listed_at) / 16) {
                *told_at = now;
                due.insert(server);
            }
        }
        due
    }
}

/// Returns the seat once it is not the `last`, or has stayed so for an interval. In a cluster whose
/// voters have never moved, it never returns.
async fn next_seat(context: &Context, last: Option<Seat>, interval: Duration) -> Seat {
    let peers = &context.peers;
    peers.await_seat(|seat| seat.set != SetId::FIRST).await;
    context.env.timeout(interval, peers.await_seat(|seat| Some(seat) != last)).await;
    peers.seat()
}

/// Tells this server's set, and during a hand-over the other set too. It needs no data directory.
pub(crate) async fn tell_peers(context: Arc<Context>) {
    let Context { identity, peers, .. } = &*context;
    let mut last = None;
    loop {
        let seat = next_seat(&context, last, INTERVAL).await;
        let is_news = last.replace(seat) != Some(seat);
        let is_up = |peer| {
            let (report, is_alive) = peers.report_of(peer);
            is_alive && report.status.state == NodeState::Up
        };
        let mut servers = Vec::from_iter(identity.peers().filter(|&it| is_news || !is_up(it)));
        if !seat.is_established && seat.lets_vote(identity.set()) {
            let other = if seat.set == identity.set() { seat.in_charge() } else { seat.set };
            servers.extend(peers.span(other).servers());
        } else if is_news && seat.set == identity.set() {
            servers.extend(seat.former.into_iter().flat_map(|set| peers.span(set).servers()));
        }
        servers.into_iter().for_each(|server| peers.show_signpost(server));
    }
}

/// While this server is cut off, it shows its seat to the servers of the sets that may have the role by
/// now, one at a time. Any that knows a newer one answers with that.
pub(crate) async fn ask_around(context: Arc<Context>, order: Order) {
    let Context { env, identity, peers, isolation, .. } = &*context;
    order.wait(|view| view.catalog.phases.len() > 1).await;
    loop {
        env.sleep(OTHER_SETS_INTERVAL).await;
        if !isolation.is_cut_off() {
            continue;
        }
        let may_vote =
            |&it: &ServerId| identity.is_foreign(it) && peers.set_of(it) > peers.seat().set;
        let catalog = order.set_view().catalog;
        let servers = Vec::from_iter(catalog.addresses.keys().copied().filter(may_vote));
        if let Some(chosen) = (env.random() as usize).checked_rem(servers.len()) {
            peers.show_signpost(servers[chosen]);
        }
    }
}

/// The servers that the last run told. A copy of a cluster must not dial the original's addresses.
async fn recall_audience(context: &Arc<Context>) -> Result<Addresses, Stop> {
    let note = on_disk(context, |it| notes::recall::<(String, Addresses)>(it, AUDIENCE)).await?;
    Ok(note.filter(|(own, _)| *own == context.address).unwrap_or_default().1)
}

/// Keeps the signpost on disk, and on a voter tells its counterparts in the other sets.
pub(crate) async fn keep(server: Arc<Server>) -> Result<(), Stop> {
    let Server { context, order, saving_signpost, .. } = &*server;
    let Context { identity, peers, .. } = &**context;
    let (mut last, mut saved, mut audience) = (None, None, Audience::default());
    peers.await_seat(|seat| seat.set != SetId::FIRST).await;
    let mut noted = recall_audience(context).await?;
    audience.due(context.env.now(), noted.keys().copied());
    let listed = order.set_view().catalog;
    for (&server, address) in noted.iter().filter(|(it, _)| !listed.addresses.contains_key(it)) {
        context.network.locate(server, address);
    }
    loop {
        let seat = *last.insert(next_seat(context, last, OTHER_SETS_INTERVAL).await);
        let view = order.set_view();
        // A seat that came from the configuration has no addresses yet.
        context.note_seat(seat, &view.numbering, &view.catalog);
        if seat.in_charge() == identity.set() {
            let due = audience.due(context.env.now(), counterparts(*identity, &view.catalog));
            due.into_iter().for_each(|server| peers.show_signpost(server));
            let address = |server: &ServerId| {
                let listed = view.catalog.addresses.get(server).map(|it| &it.at);
                Some((*server, listed.or(noted.get(server))?.clone()))
            };
            let addresses = Addresses::from_iter(audience.0.keys().filter_map(address));
            if addresses != noted {
                noted = addresses;
                notes::save_note(context, AUDIENCE, (context.address.clone(), noted.clone()))
                    .await?;
            }
        }
        let signpost = Some(peers.signpost());
        if signpost != saved {
            let _turn = saving_signpost.lock().await;
            match on_disk(context, files::save_signpost).await {
                Err(Stop::Full) => {}
                outcome => saved = outcome.map(|()| signpost)?,
            }
        }
    }
}
