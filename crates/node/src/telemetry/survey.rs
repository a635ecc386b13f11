//! The status of the whole cluster, gathered when somebody wants it from one server of each set.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_api::{
    BackupAnswer, BackupQuery, BucketUsage, Links, NodeState, NodeStatus, Phase, SetStatus, Status,
    Tally,
};
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::set::SetView;
use shardwright_core::policy::{domains, faults};
use shardwright_core::state::query::AllUsage;
use shardwright_env::Lane;
use shardwright_erasure::Shape;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request, SetReport};

use super::status;
use super::window::WINDOW;
use crate::holder::confirm;
use crate::links::{self, Broken};
use crate::server::Server;

const HEDGE: Duration = Duration::from_millis(100);
const WAIT: Duration = Duration::from_millis(1000);

/// The status, with those broken links between sets that are known. It has them tried in the background.
pub(crate) async fn survey(server: &Arc<Server>) -> Status {
    let mut status = gather(server).await;
    if status.sets.len() > 1 {
        let checker = Arc::downgrade(server);
        let check = move || {
            let server = checker.upgrade();
            async move {
                let Some(server) = server else { return Broken::new() };
                links::check(&server.context, &gather(&server).await, Links::Main).await
            }
        };
        let broken = server.links.broken.refreshed(&server.context, check);
        faults::blame_links_between_sets(&mut status, &broken);
    }
    status
}

/// The status, once the links between sets have been tried.
pub(crate) async fn checked_survey(server: &Server, links: Links) -> Status {
    let status = gather(server).await;
    if status.sets.len() <= 1 {
        return status;
    }
    let broken = links::check(&server.context, &status, links).await;
    // That may have taken seconds.
    let mut status = gather(server).await;
    faults::blame_links_between_sets(&mut status, &broken);
    status
}

/// The same, once each server has looked at its disks again. Pings alone vouch for a server that
/// has died, or lost a drive, a second ago.
pub(crate) async fn confirmed_survey(server: &Server, links: Links) -> Status {
    let Context { env, peers, .. } = &*server.context;
    let may_count = async |node: &NodeStatus| {
        let id = ServerId(node.id);
        // If it is silent for that long, the pings show whether it or only the link has failed.
        if !links::answers_on(&server.context, id, Lane::Read).await {
            return Some(node.id);
        }
        let reply = env.timeout(confirm::LIMIT, peers.call(id, Lane::Read, Request::ConfirmDisks));
        matches!(reply.await, Some(Reply::ConfirmDisks(true))).then_some(node.id)
    };
    let before = gather(server).await;
    let well = before.nodes.iter().filter(|node| faults::is_well(node));
    let within_sets = async {
        match links {
            Links::All => links::check_within_sets(&server.context, &before).await,
            Links::Main => Broken::new(),
        }
    };
    let (counted, broken) = join(join_all(well.map(may_count)), within_sets).await;
    let counted = BTreeSet::from_iter(counted.into_iter().flatten());
    let mut status = checked_survey(server, links).await;
    faults::blame_links_between_sets(&mut status, &broken);
    faults::count_as_failures(&mut status, |node| {
        let is_in_doubt = faults::is_well(node) && !counted.contains(&node.id);
        is_in_doubt.then_some("it has not confirmed that it has all its shares")
    });
    status
}

async fn gather(server: &Server) -> Status {
    let (context, order) = (&server.context, &server.order);
    let (identity, env) = (context.identity, &context.env);
    // A subscriber hears of its own clients' writes a moment late, and would call that settled.
    let is_current = order.voter().is_some() || env.timeout(WAIT, order.current()).await.is_some();
    let mut status = status::status(context, Some(server));
    let set_view = order.set_view();
    let sizes = order.sizes();
    let report_of_set = async |(&set, &phase): (&SetId, &Phase)| match phase {
        Phase::Removed => None,
        _ if set == identity.set() => Some(server.set_report()),
        _ => {
            let take = |reply| {
                if let Reply::SetReport(set_report) = reply { Some(*set_report) } else { None }
            };
            let contacts = context.peers.contacts(set, None, order.leader());
            let asked = context.peers.ask_any(
                contacts,
                (Lane::Background, || Request::SetReport),
                HEDGE,
                take,
            );
            Some(
                env.timeout(WAIT, asked).await.flatten().unwrap_or_else(|| silent_set(server, set)),
            )
        }
    };
    let set_reports = join_all(set_view.catalog.phases.iter().map(report_of_set));
    let restore = async { is_current && has_unfinished_restore(server).await };
    let (set_reports, of_index) = join(set_reports, join(bucket_usage(server), restore)).await;
    (status.buckets, status.has_unfinished_restore) = of_index;
    (status.sets, status.nodes) = (Vec::new(), Vec::new());
    status.settled &= is_current;
    let (mut tally, voting_set) = (Tally::default(), set_view.catalog.voting.set);
    for ((&set, &phase), set_report) in set_view.catalog.phases.iter().zip(set_reports) {
        let shape = set_view.numbering.shape(set);
        let size = sizes.get(&set).copied().unwrap_or_default();
        let phase = size.shown_phase(set == voting_set, phase);
        let problem = set_report.as_ref().and_then(|it| all_problems(it, shape, voting_set));
        let problem = problem.or_else(|| obstacle_to_move(&set_view, set));
        status.sets.push(SetStatus {
            id: set.0,
            phase,
            live_bytes: size.live_bytes,
            packs: size.packs,
            spare_failures: set_report
                .as_ref()
                .map_or(0, |set_report| set_report.spare_failures(shape)),
            lost_packs: set_report.as_ref().map_or(0, SetReport::lost_packs),
            unreachable_packs: set_report.as_ref().map_or(0, SetReport::unreachable_packs),
            damaged_values: set_view.catalog.damage.count(set).values,
            traffic: set_report
                .as_ref()
                .map(|set_report| set_report.tally.traffic(WINDOW))
                .unwrap_or_default(),
            problem,
        });
        if let Some(set_report) = set_report {
            status.settled &= phase != Phase::Draining && set_report.is_settled_at(&set_view);
            status.spare_failures = status.spare_failures.min(set_report.spare_failures(shape));
            tally = tally.plus(*set_report.tally);
            status.nodes.extend(set_report.nodes);
        }
    }
    status.lost_packs = status.sets.iter().map(|set| set.lost_packs).fold(0, u64::saturating_add);
    status.index = status::scarcest_index(&status.nodes);
    status.index_bytes = status::index_bytes(&status.nodes);
    (status.capacity_bytes, status.free_bytes) = status::room(&status.nodes);
    let sets = status.sets.iter().filter(|set| set.phase != Phase::Removed);
    let servers = status.nodes.chunk_by(|a, b| a.set == b.set);
    let sets: Vec<_> = sets.map(|set| set.spare_failures).zip(servers).collect();
    status.tolerance = domains::tolerance(&sets);
    Status { traffic: tally.traffic(WINDOW), ..status }
}

/// A voter reads its own index as it is, so that it needs no majority. A subscriber asks its relay.
pub(crate) async fn bucket_usage(server: &Server) -> Option<Vec<BucketUsage>> {
    let usage = async {
        match server.order.voter() {
            Some(voter) => {
                let state = voter.state();
                voter.read(move || state.usage()).await
            }
            None => server.order.ask(AllUsage).await,
        }
    };
    server.context.env.timeout(WAIT, usage).await?.ok()
}

async fn has_unfinished_restore(Server { context, order, .. }: &Server) -> bool {
    match order.voter() {
        Some(voter) => voter.state().meta.backups.restoring.is_some(),
        None => {
            let answer = context.env.timeout(WAIT, order.ask(BackupQuery::Restoring)).await;
            matches!(answer, Some(Ok(BackupAnswer::Restoring(Some(_)))))
        }
    }
}

fn obstacle_to_move(set_view: &SetView, set: SetId) -> Option<String> {
    let voter = set_view
        .losses
        .overruled
        .keys()
        .next()
        .filter(|_| set_view.catalog.voting.heir == Some(set))?;
    Some(format!("the voters cannot move here until server {voter} is back, or has been replaced"))
}

fn packs(count: u64) -> String {
    if count == 1 { "1 pack".to_owned() } else { format!("{count} packs") }
}

fn all_problems(set_report: &SetReport, shape: Shape, voting_set: SetId) -> Option<String> {
    let of_servers = set_report.problem(shape, voting_set).or_else(|| loss(set_report, shape));
    let gone = (set_report.lost_packs() > 0).then(|| {
        format!(
            "at least {} cannot be rebuilt, because too few shares are left: `shardwright \
                 lost` lists the keys",
            packs(set_report.lost_packs())
        )
    });
    let unreachable = (set_report.packs_of_the_absent() > 0).then(|| {
        format!(
            "at least {} cannot be read until servers that do not answer are back",
            packs(set_report.packs_of_the_absent())
        )
    });
    let miscoded = (set_report.damage.values > 0).then(|| {
        let values = set_report.damage.values;
        format!(
            "at least {values} {} cannot be read, because many shares are miscoded: `shardwright \
                 lost` lists the keys",
            if values == 1 { "value" } else { "values" }
        )
    });
    let servers_that = |says: fn(&NodeStatus) -> bool| {
        let nodes = set_report.nodes.iter().filter(|it| it.state != NodeState::Down && says(it));
        nodes.map(|node| node.id.to_string()).reduce(|a, b| format!("{a}, {b}"))
    };
    let old = servers_that(|node| node.keeps_other_history).map(|servers| {
        format!(
            "the set frees nothing, since these servers' shares have been used in a history that \
                 the cluster lacks: {servers}; the data directories are probably old ones (see \"An \
                 old disk was restored\" in docs/runbooks/old-disks.md)"
        )
    });
    let drain = servers_that(|node| node.cannot_drain).map(|servers| {
        format!("the drain is held up on these servers, which reach no set with room: {servers}")
    });
    let gateways = set_report.awaited_gateways.iter().map(|server| server.0.to_string());
    let uploads = gateways
        .reduce(|a, b| format!("{a}, {b}"))
        .map(|servers| format!("the drain waits for uploads through these servers: {servers}"));
    let problems = [old, of_servers, gone, unreachable, miscoded, drain, uploads];
    problems.into_iter().flatten().reduce(|a, b| format!("{a}; {b}"))
}

/// Whether more than F servers have lost their shares, or cannot be refilled.
fn loss(set_report: &SetReport, shape: Shape) -> Option<String> {
    let is_unlabelled = |node: &&NodeStatus| node.state != NodeState::Down && node.has_lost_shares;
    let unlabelled = set_report.nodes.iter().filter(is_unlabelled).count();
    let is_refilling = |node: &&NodeStatus| {
        node.state == NodeState::Recovering && node.incarnation > 1 && node.repair_packs > 0
    };
    let lost = set_report.nodes.iter().filter(is_refilling).count().max(unlabelled);
    let faults = shape.faults();
    let advice = match unlabelled > faults.into() {
        true => format!(
            "; the set takes no new values until then, or until `shardwright cluster reopen {}`",
            set_report.nodes[0].set
        ),
        false => String::new(),
    };
    (lost > faults.into()).then(|| {
        format!(
            "{lost} of {} servers have lost their disks, and at most {faults} may; values may \
                 be lost unless a disk is put back{advice}",
            shape.servers()
        )
    })
}

/// The report for a set in which no server answers.
fn silent_set(server: &Server, set: SetId) -> SetReport {
    let servers = server.context.peers.span(set).servers();
    let nodes = servers.map(|id| NodeStatus { id: id.0, set: set.0, ..NodeStatus::default() });
    SetReport {
        nodes: nodes.collect(),
        settled_at: Vec::new(),
        caps: None,
        diskless: 0,
        is_full: false,
        damage: Default::default(),
        awaited_gateways: BTreeSet::new(),
        tally: Box::default(),
    }
}
