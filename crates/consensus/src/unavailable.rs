//! Bounding the time of a request, and explaining to its client why it could not be served.

use futures::FutureExt;
use itertools::Itertools;
use shardwright_api::{Error, RoomFor};
use shardwright_core::model::ids::ServerId;
use shardwright_core::policy::room::Room;
use shardwright_runtime::context::Context;
use shardwright_runtime::divergence;
use shardwright_runtime::set_report;

use crate::order::{Order, Role};
use crate::voter::explain_peers;

const CUT_OFF: &str = "no majority: this server has lost contact with most of the voters";
const LAGGING: &str = "this server is catching up with the others";

/// Gives `work` as long as a request may take, unless this server turns out to be cut off.
pub fn in_time<T>(
    context: &Context,
    order: &Order,
    work: impl Future<Output = Result<T, Error>>,
) -> impl Future<Output = Result<T, Error>> {
    let limit = context.settings.request_timeout();
    let done = context.isolation.timeout(&context.env, limit, work);
    done.map(|done| done.unwrap_or_else(|| Err(timed_out(context, Some(order)))))
}

/// The error for a request that ran out of time, with the most likely cause.
pub fn timed_out(context: &Context, order: Option<&Order>) -> Error {
    let fallback = || match order.map(Order::room) {
        Some(Room::None) => Error::LogFull.to_string(),
        _ if context.peers.is_self_lagging() => LAGGING.into(),
        _ => "too few servers answered in time".into(),
    };
    Error::Unavailable(problem(context, order).unwrap_or_else(fallback))
}

/// The error of a server that is behind in applying the log. It names the cause, such as a full
/// disk, if it knows one.
pub fn lagging(context: &Context, order: &Order) -> Error {
    Error::Unavailable(problem(context, Some(order)).unwrap_or_else(|| LAGGING.into()))
}

/// Why this server cannot serve, as far as it can tell without asking anyone.
pub fn problem(context: &Context, order: Option<&Order>) -> Option<String> {
    let is_cut_off = context.isolation.is_cut_off();
    let of_set = || {
        set_report::gather(context)
            .problem(context.identity.shape, context.peers.seat().in_charge())
            .or_else(|| is_cut_off.then(|| CUT_OFF.into()))
    };
    // A voter can run without checkpoints for a while, so that wait is a problem only once it has
    // no space at all.
    let is_stuck = order
        .and_then(Order::voter)
        .is_some_and(|voter| voter.disk_budget().own_room() == Room::None);
    let wait =
        context.room_waits.most_urgent().filter(|&what| what != RoomFor::Checkpoint || is_stuck);
    match order.map(Order::role) {
        _ if let Some(problem) = divergence::problem(context) => Some(problem),
        _ if let Some(what) = wait => Some(context.room_waits.explain(what)),
        // A learner believes that whoever offered it a snapshot leads, even after that server has
        // been deposed. So too many lost disks are reported although it knows a leader.
        Some(Role::Voter(_))
            if set_report::gather(context).diskless > context.identity.shape.faults().into() =>
        {
            of_set()
        }
        // One peer is enough for a voter to reach the leader, but not to store a value.
        Some(Role::Voter(voter)) if voter.leader().is_some() && !is_cut_off => of_set(),
        Some(_) if order.and_then(Order::leader).is_some() && !is_cut_off => None,
        Some(Role::Voter(voter)) => {
            let problem = of_set().unwrap_or_else(|| "no leader has been elected".into());
            let waits = explain_wait(&voter.awaited()).into_iter().chain(voter.endless_wait());
            Some([problem].into_iter().chain(waits).join("; "))
        }
        Some(Role::Subscriber(_)) => Some("no voter that knows of a leader can be reached".into()),
        None => Some(match (of_set(), context.startup_status.obstacle()) {
            (None, Some(own)) if let Some(wait) = explain_peers(context) => {
                format!("{wait}; here, {own}")
            }
            (Some(of_set), Some(own)) => format!("{of_set}; here, {own}"),
            (Some(problem), None) | (None, Some(problem)) => problem,
            (None, None) if context.peers.is_voter() => "this server is starting".into(),
            (None, None) => {
                "this server is starting, and needs a voter that knows of a leader to finish".into()
            }
        }),
    }
}

/// Names the voters that an election waits for, if there are any.
pub fn explain_wait(awaited: &[ServerId]) -> Option<String> {
    let noun = if awaited.len() == 1 { "server" } else { "servers" };
    let names = awaited.iter().join(", ");
    (!awaited.is_empty()).then(|| format!("the election waits for {noun} {names}"))
}
