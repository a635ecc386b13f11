//! Logging the changes of status that an operator will want to find.
//!
//! They are found by comparing the status with that of a second ago. So a flapping server costs at
//! most a line a second, and twelve servers that fail together cost one line. Each line has an
//! `event` field, which `docs/logs.md` lists.

use std::collections::BTreeMap;
use std::mem::replace;
use std::time::Duration;

use shardwright_api::{Error, NodeState, NodeStatus, Phase};
use shardwright_consensus::unavailable;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_env::Moment;
use shardwright_runtime::rpc::message::SetReport;
use shardwright_runtime::set_report;
use tracing::{error, info, warn};

use crate::server::Server;

const INTERVAL: Duration = Duration::from_secs(1);
/// Repair has ended when it has had nothing to do for this long. Under load a straggler's share is
/// fetched every so often, and each is not worth two lines.
const REPAIR_IDLE: Duration = Duration::from_secs(5);

/// The status at the last comparison.
#[derive(Default)]
pub(crate) struct Events {
    looked_at: Option<Moment>,
    leader: Option<ServerId>,
    /// The voters that an election was waiting for.
    awaited: Vec<ServerId>,
    states: Vec<NodeState>,
    phases: BTreeMap<SetId, Phase>,
    me: NodeStatus,
    /// Why writes that add rows are refused, if they are.
    refusal: Option<Error>,
    repair: Option<Repair>,
}

struct Repair {
    began_at: Moment,
    busy_at: Moment,
    bytes_before: u64,
}

impl Events {
    pub(crate) fn look(&mut self, server: &Server) {
        let context = &server.context;
        let now = server.context.env.now();
        // Skip the first interval, in which no peer has been heard from yet.
        if now.saturating_sub(*self.looked_at.get_or_insert(now)) < INTERVAL {
            return;
        }
        self.looked_at = Some(now);
        let set_report = set_report::gather(context);
        self.of_leader(server.order.leader());
        self.of_election(server.order.voter().map(|voter| voter.awaited()).unwrap_or_default());
        self.of_servers(&set_report, set_report.spare_failures(context.identity.shape));
        self.of_sets(&server.order.set_view().catalog.phases);
        self.of_voters(server.order.room().check_write(true).err());
        let me = &set_report.nodes[context.identity.place()];
        self.of_repair(now, me);
        self.of_health(me);
        self.me = me.clone();
    }

    fn of_leader(&mut self, leader: Option<ServerId>) {
        match leader {
            _ if replace(&mut self.leader, leader) == leader => {}
            Some(leader) => info!(event = "leader", leader = leader.0, "there is a new leader"),
            None => warn!(event = "no_leader", "no leader is known"),
        }
    }

    fn of_election(&mut self, awaited: Vec<ServerId>) {
        if let Some(wait) = unavailable::explain_wait(&awaited).filter(|_| awaited != self.awaited)
        {
            warn!(event = "election_waits", "{wait}");
        }
        self.awaited = awaited;
    }

    fn of_servers(&mut self, set_report: &SetReport, spare_failures: i16) {
        let before =
            replace(&mut self.states, set_report.nodes.iter().map(|node| node.state).collect());
        let turned = |state| {
            let nodes = set_report.nodes.iter().enumerate();
            let turned =
                nodes.filter(|&(at, node)| node.state == state && before.get(at) != Some(&state));
            let ids: Vec<_> = turned.map(|(_, node)| node.id.to_string()).collect();
            (!ids.is_empty()).then(|| ids.join(","))
        };
        if let Some(servers) = turned(NodeState::Down) {
            warn!(event = "servers_down", servers, spare_failures, "servers do not answer");
        }
        if let Some(servers) = turned(NodeState::Recovering) {
            info!(event = "servers_recovering", servers, spare_failures, "servers are recovering");
        }
        if let Some(servers) = turned(NodeState::Up) {
            info!(event = "servers_up", servers, spare_failures, "servers are up");
        }
    }

    fn of_sets(&mut self, phases: &BTreeMap<SetId, Phase>) {
        let before = replace(&mut self.phases, phases.clone());
        let is_news = |(set, phase): &(&SetId, &Phase)| match before.is_empty() {
            true => **phase == Phase::Draining,
            false => before.get(set) != Some(phase),
        };
        for (set, phase) in phases.iter().filter(is_news) {
            let phase = format!("{phase:?}").to_lowercase();
            info!(event = "set_phase", set = set.0, phase, "a set has entered a new phase");
        }
    }

    fn of_voters(&mut self, refusal: Option<Error>) {
        match &refusal {
            _ if replace(&mut self.refusal, refusal.clone()) == refusal => {}
            Some(error) => warn!(event = "voters_full", "{error}"),
            None => info!(event = "voters_have_room", "the voters have room for keys again"),
        }
    }

    fn of_repair(&mut self, now: Moment, me: &NodeStatus) {
        let has_advanced = me.repaired_bytes > self.me.repaired_bytes;
        let is_behind = me.repair_packs > 0 && me.state == NodeState::Recovering;
        let Some(repair) = &mut self.repair else {
            if has_advanced || is_behind {
                let (packs_left, bytes_left) = (me.repair_packs, me.repair_bytes);
                info!(event = "repair_began", packs_left, bytes_left, "repair has begun");
                let bytes_before = self.me.repaired_bytes;
                self.repair = Some(Repair { began_at: now, busy_at: now, bytes_before });
            }
            return;
        };
        if has_advanced || is_behind {
            repair.busy_at = now;
        } else if me.repair_packs == 0 && now.saturating_sub(repair.busy_at) >= REPAIR_IDLE {
            let bytes = me.repaired_bytes - repair.bytes_before;
            let seconds = repair.busy_at.saturating_sub(repair.began_at).as_secs();
            info!(event = "repair_ended", bytes, seconds, "repair has ended");
            self.repair = None;
        }
    }

    fn of_health(&self, me: &NodeStatus) {
        let free_bytes = me.free_bytes;
        match (self.me.full, me.full) {
            (false, true) => warn!(event = "disk_full", free_bytes, "new shares are refused"),
            (true, false) => info!(event = "disk_has_room", free_bytes, "there is room again"),
            _ => {}
        }
        match (self.me.slow, me.slow) {
            (false, true) => warn!(event = "slow", "this server is far slower than its peers"),
            (true, false) => info!(event = "slow_ended", "this server takes its part again"),
            _ => {}
        }
        if me.lost_packs > 0 && self.me.lost_packs == 0 {
            error!(
                event = "packs_lost",
                "packs cannot be rebuilt: `shardwright lost` lists the keys"
            );
        }
        let shares = me.damaged_shares - self.me.damaged_shares;
        if shares > 0 {
            warn!(event = "damaged_shares", shares, "shares are damaged, and will be repaired");
        }
    }
}
