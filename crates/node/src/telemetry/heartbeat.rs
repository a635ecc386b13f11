//! The loop that sends this server's status to its peers, several times a second.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{IndexSpace, NodeState, NodeStatus, RoomFor};
use shardwright_core::model::membership::raft_id;
use shardwright_core::model::set::SetView;
use shardwright_core::policy::room::Room;
use shardwright_core::policy::slowness::{Delays, SlowDetector, max_slow_servers};
use shardwright_runtime::context::Context;
use shardwright_runtime::lag::LagDetector;

use super::events::Events;
use super::growth::Growth;
use super::stalls::Stalls;
use super::thrift::{Thrift, round_gap};
use super::window::Window;
use crate::server::Server;

/// A subscriber has lost the voters if its peers have known of a leader for this long, and it has not.
const LEADERLESS: Duration = Duration::from_secs(3);

pub(crate) async fn run(server: Arc<Server>) {
    let context = &server.context;
    let mut detector = SlowDetector::default();
    let (mut window, mut events) = (Window::default(), Events::default());
    let mut behind = LagDetector::default();
    let mut growth = Growth::default();
    let mut thrift = Thrift::default();
    let mut leaderless_since = None;
    let stalls = Arc::<Stalls>::default();
    if max_slow_servers(context.identity.shape) > 0 {
        context.env.spawn(stalls.clone().watch(context.env.clone()));
    }
    for turn in 0.. {
        if let Some(total_wait) = context.env.cpu_wait() {
            context.cpu_pressure.note(context.env.now(), total_wait);
        }
        let mut report = server.holder.report();
        let SetView { applied, position, .. } = server.order.set_view();
        let part = thrift.judge(context.env.now(), position, context.identity.shape.servers());
        let crowding = if part > 0.0 { context.env.crowding() } else { 0.0 };
        server.gateway.note_crowding(part * crowding.powi(2));
        // Every request passes the leader two or three times.
        let leads = server.order.leader() == Some(context.identity.me);
        context.env.set_thrift(if leads { 0.0 } else { part * context.cpu_pressure.shortage() });
        if let Some(voter) = server.order.voter() {
            voter.space_rounds(round_gap(part, if leads { crowding } else { 0.0 }));
        }
        report.progress = behind.advance(context.env.now(), applied);
        report.is_lagging =
            behind.judge(applied, &context.peers.of_serving_peers(|peer| peer.progress));
        if report.is_lagging {
            (report.status.state, report.settled_at) = (NodeState::Recovering, None);
        }
        report.status.unapplied_writes = server.unapplied_writes.get();
        report.leader = server.order.leader();
        report.status.snapshot = server.heir.snapshot_progress();
        if let Some(voter) = server.order.voter() {
            report.status.disk_bytes += voter.disk_bytes();
            report.index = voter.disk_budget().index_room();
            report.caps = voter.is_leader().then(|| voter.disk_budget().limits().caps);
            report.checkpointed = voter.checkpointed();
            report.settled_at.take_if(|&mut at| {
                voter.disk_budget().has_excess_archive()
                    || voter.has_index_work(at)
                    || voter.state().meta.losses.overruled.contains_key(&context.identity.me)
            });
            report.status.index_full = report.index.room >= Room::Reserve;
            report.status.snapshot = voter.snapshot_progress();
            let id = raft_id(context.identity.me, server.incarnation);
            report.is_settled_voter = voter.is_settled_voter(id);
            let is_stranded = context.room_waits.most_urgent() == Some(RoomFor::Snapshot);
            let can_restart = voter.is_vote_dependable(id) && !voter.would_start_as_copy();
            if !can_restart || is_stranded || context.peers.is_halted() {
                (report.status.state, report.settled_at) = (NodeState::Recovering, None);
            }
            if !report.is_settled_voter {
                // Restart the estimate: an index that is being copied grows at the speed of the
                // network.
                growth = Growth::default();
            }
            let (bytes, free_bytes) = voter.disk_budget().index_and_free_bytes();
            growth.note(context.env.now(), bytes);
            let server = context.identity.me.0;
            let seconds_left = growth.seconds_to_add(free_bytes);
            report.status.index = Some(IndexSpace { server, bytes, free_bytes, seconds_left });
        }
        report.unheard = context.peers.unheard();
        report.status.waits_for_room = context.room_waits.most_urgent();
        let oldest_read = server.order.voter().and_then(|voter| voter.oldest_index_read());
        context.disk_watch.note_index_read(&context.env, oldest_read);
        report.status.disk_hangs = context.disk_watch.hangs(&context.env);
        let is_leaderless = server.order.voter().is_none()
            && report.leader.is_none()
            && context.peers.of_serving_peers(|peer| peer.leader.is_some()).contains(&true);
        leaderless_since = leaderless_since.or(Some(context.env.now())).filter(|_| is_leaderless);
        let has_lost_voters =
            leaderless_since.is_some_and(|at| context.env.since(at) >= LEADERLESS);
        report.status.fault = fault(&report.status, has_lost_voters).map(str::to_owned);
        if report.status.fault.is_some() {
            report.status.state = NodeState::Recovering;
        }
        let lag = context.peers.round_trip().max(server.holder.disk_lag());
        let stall = stalls.recent(context.env.now());
        report.lag_us = micros(stall.map_or(lag, |stall| lag.max(stall.length)));
        let stall = stall.filter(|it| !it.is_news).map_or(Duration::ZERO, |it| it.length);
        let (delays, others) = (Delays { lag, stall, leads }, peers_lags(context));
        report.status.slow =
            detector.judge(context.identity.shape, context.env.now(), delays, &others);
        report.status.cannot_drain = server.gateway.is_drain_stuck();
        report.write_classes = server.gateway.admission().write_classes();
        *report.tally = window.advance(context.env.now(), context.meter.read());
        let index_room = report.index;
        context.peers.ping_in_turn(report, turn);
        events.look(&server);
        // Ping early if the room for the index changes, since gateways go on sending new keys
        // until they know that it is full.
        let interval = context.settings.ping_interval();
        let next_turn = async {
            match server.order.voter() {
                Some(voter) => {
                    let changed = voter.disk_budget().index_room_changed(index_room);
                    _ = context.env.timeout(interval, changed).await
                }
                None => context.env.tick(interval).await,
            }
        };
        tokio::select! {
            biased;
            () = stalls.changed() => {}
            () = next_turn => {}
        }
    }
}

/// What makes this server faulty although it pings, if it knows of anything.
fn fault(status: &NodeStatus, has_lost_voters: bool) -> Option<&'static str> {
    let faults = [
        (status.disk_hangs, "its disk hangs"),
        (status.waits_for_room == Some(RoomFor::Log), "it cannot write its Raft log"),
        (has_lost_voters, "it cannot reach the voters"),
    ];
    faults.into_iter().find_map(|(applies, fault)| applies.then_some(fault))
}

fn micros(time: Duration) -> u32 {
    time.as_micros().try_into().unwrap_or(u32::MAX)
}

fn peers_lags(context: &Context) -> Vec<(Duration, bool)> {
    context.peers.of_serving_peers(|it| (Duration::from_micros(it.lag_us.into()), it.status.slow))
}
