//! What `status` prints: its tables, and then a line for each aspect of the whole cluster.

use std::fmt;

use shardwright_client::{IndexSpace, NodeState, RequestStats, SetStatus, Status, Tolerance};

use super::tables::{Tables, join, sets};
use crate::client::lost::KEPT_ADVICE;
use crate::client::releases;
use crate::units::{self, bytes};

pub struct Overview<'a> {
    pub status: &'a Status,
    pub all: bool,
}

impl Overview<'_> {
    fn count(&self, state: NodeState) -> usize {
        self.status.nodes.iter().filter(|node| node.state == state).count()
    }

    fn servers(&self) -> String {
        let others = [(NodeState::Recovering, "recovering"), (NodeState::Down, "down")]
            .map(|(state, name)| (self.count(state), name))
            .map(
                |(count, name)| if count > 0 { format!(", {count} {name}") } else { String::new() },
            );
        format!(
            "{} of {} up{}",
            self.count(NodeState::Up),
            self.status.nodes.len(),
            others.concat()
        )
    }

    fn disk(&self) -> String {
        let disk_bytes: u64 = self.status.nodes.iter().map(|node| node.disk_bytes).sum();
        let (disk, live) = (bytes(disk_bytes), bytes(self.status.live_bytes));
        let copies = sets(self.status)
            .max_by_key(|set| set.live_bytes)
            .map_or(self.status.nodes.len(), |set| self.size_of(set));
        match self.status.live_bytes {
            0 => format!("{disk}, and no live data"),
            live_bytes => {
                let ratio = disk_bytes as f64 / live_bytes as f64;
                let index_ratio = self.status.index_bytes as f64 / live_bytes as f64;
                format!(
                    "{disk} for {live} live: {ratio:.2}x, of which the index is {index_ratio:.2}x \
                     (full copies would be {copies}x)"
                )
            }
        }
    }

    fn backlog(&self) -> String {
        let running = || self.status.nodes.iter().filter(|node| node.state != NodeState::Down);
        let repair = bytes(running().map(|node| node.repair_bytes).sum());
        let prune = bytes(running().map(|node| node.reclaim_bytes).sum());
        let seconds = running().filter_map(|node| node.repair_seconds).max();
        let left = seconds
            .map(|seconds| format!(" (about {})", units::seconds(seconds)))
            .unwrap_or_default();
        let down = self.count(NodeState::Down);
        match self.status.settled {
            true if down > 0 => format!(
                "degraded: {down} down, and repair waits for {}",
                if down == 1 { "it" } else { "them" }
            ),
            true => "settled: nothing to repair or prune".to_owned(),
            false if running().all(|node| node.repair_bytes + node.reclaim_bytes == 0) => {
                "settling: the servers are checking whether anything is left to do".to_owned()
            }
            false => format!("settling: {repair} to repair{left}, {prune} to prune"),
        }
    }

    /// It says nothing until some server has been scrubbed whole.
    fn scrub(&self) -> Option<String> {
        let running = || self.status.nodes.iter().filter(|node| node.state != NodeState::Down);
        let oldest = units::seconds(running().filter_map(|node| node.scrubbed_ago_s).max()? + 1);
        Some(match running().filter(|node| node.scrubbed_ago_s.is_none()).count() {
            0 => format!("every running server has finished a round in the last {oldest}"),
            new => format!("{new} yet to finish a round; the others have in the last {oldest}"),
        })
    }

    fn safety(&self) -> String {
        let spare = self.status.spare_failures;
        let place = match sets(self.status).find(|set| set.spare_failures == spare) {
            _ if sets(self.status).count() <= 1 => String::new(),
            Some(worst) if sets(self.status).any(|set| set.spare_failures != spare) => {
                format!(" in set {}", worst.id)
            }
            _ => " in every set".to_owned(),
        };
        match spare {
            _ if self.status.lost_packs > 0 => "data has been lost".to_owned(),
            ..0 => format!("too many servers have failed{place}"),
            0 => format!("the data may not survive another failure{place}"),
            1 => format!("the data survives 1 more failure{place}"),
            _ => format!("the data survives {spare} more failures{place}"),
        }
    }

    fn size_of(&self, set: &SetStatus) -> usize {
        self.status.nodes.iter().filter(|node| node.set == set.id).count()
    }

    /// What limits a cluster whose sets have different sizes, even while all its servers are up.
    fn weakest_set(&self) -> Option<String> {
        let weakest = sets(self.status).min_by_key(|set| self.size_of(set))?;
        let size = self.size_of(weakest);
        sets(self.status).any(|set| self.size_of(set) > size).then(|| {
            format!(
                "the cluster is no safer than set {}, which may lose {} of its {size}",
                weakest.id,
                size / 2
            )
        })
    }

    /// The cluster's problem, and then any different one that a set reports.
    fn problems(&self) -> impl Iterator<Item = String> {
        let others = sets(self.status).filter(|set| set.problem != self.status.problem);
        let others =
            others.filter_map(|set| Some(format!("set {}: {}", set.id, set.problem.as_ref()?)));
        let lacks_room = |it: &shardwright_api::NodeStatus| {
            it.waits_for_room == Some(shardwright_api::RoomFor::Snapshot)
        };
        let advice = (self.status.keeps_lost_writes && self.status.nodes.iter().any(lacks_room))
            .then(|| {
                "a voter has no room for the recovered index: move its `index.generation-*`, \
             `raft.generation-*` and `archive.generation-*` to another disk"
                    .to_owned()
            });
        self.status.problem.iter().chain(&self.status.refusing).cloned().chain(others).chain(advice)
    }

    fn describe_traffic(&self, stats: &RequestStats) -> String {
        let seconds = self.status.traffic.seconds.max(1);
        let served = stats.p50_us.zip(stats.p99_us).map(|(p50_us, p99_us)| {
            let rate = bytes(stats.bytes / seconds);
            let per_second = stats.requests as f64 / seconds as f64;
            let [p50, p99] = [p50_us, p99_us].map(|us| us as f64 / 1000.0);
            format!("{rate}/s, {per_second:.1} a second, p50 {p50:.1} ms, p99 {p99:.1} ms")
        });
        let failed = format!("{} failed in {seconds} s", stats.failures);
        join([(true, served.unwrap_or("none".to_owned())), (stats.failures > 0, failed)])
    }
}

fn describe_tolerance(Tolerance { kind, count, more_servers, worst }: &Tolerance) -> String {
    let domains = match count {
        0 => return format!("the loss of {kind} {worst} would leave too few servers"),
        1 => format!("any one {kind}"),
        _ => format!("any {count} {kind}s"),
    };
    match more_servers {
        0 => format!("{domains} may be lost"),
        1 => format!("{domains} and 1 more server may be lost"),
        _ => format!("{domains} and {more_servers} more servers may be lost"),
    }
}

fn index(space: &IndexSpace) -> String {
    let outlook = match space.seconds_left {
        None => "not growing".to_owned(),
        Some(s @ ..7200) => format!("full in {} min at the recent rate", s / 60),
        Some(s @ ..172_800) => format!("full in {} h at the recent rate", s / 3600),
        Some(s @ ..63_072_000) => format!("full in {} days at the recent rate", s / 86_400),
        Some(s) => format!("full in {} years at the recent rate", s / 31_536_000),
    };
    let (size, free) = (bytes(space.bytes), bytes(space.free_bytes));
    format!("{size}, with room for {free} more on server {}: {outlook}", space.server)
}

impl fmt::Display for Overview<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Tables { status: self.status, all: self.all }.fmt(f)?;
        let leader = self.status.leader.map_or("none".to_owned(), |id| format!("server {id}"));
        writeln!(f, "servers   {}", self.servers())?;
        writeln!(f, "safety    {}", self.safety())?;
        self.weakest_set().iter().try_for_each(|limit| writeln!(f, "          {limit}"))?;
        for tolerance in &self.status.tolerance {
            writeln!(f, "{}s     {}", tolerance.kind, describe_tolerance(tolerance))?;
        }
        writeln!(f, "leader    {leader}")?;
        releases::summary(self.status).iter().try_for_each(|it| writeln!(f, "version   {it}"))?;
        writeln!(f, "position  {}", self.status.position)?;
        writeln!(f, "disk      {}", self.disk())?;
        if self.status.pauses_expiry {
            let advice = "see `shardwright key confirm`";
            writeln!(f, "          lifecycle rules are paused since a recovery; {advice}")?;
        }
        if self.status.has_unfinished_restore {
            let effect = "buckets with versions expire nothing, and backups fail";
            writeln!(
                f,
                "          a restore is unfinished, so {effect}; see `shardwright backup restore`"
            )?;
        }
        if self.status.keeps_lost_writes {
            let advice = "`shardwright cluster give-up` frees them";
            writeln!(
                f,
                "          the shares of the writes that a recovery lost are kept; {advice}"
            )?;
            writeln!(f, "          {KEPT_ADVICE}")?;
        }
        if self.status.capacity_bytes > 0 {
            let (free, total) = (bytes(self.status.free_bytes), bytes(self.status.capacity_bytes));
            writeln!(f, "room      {free} free of {total}")?;
        }
        self.status.index.iter().try_for_each(|space| writeln!(f, "index     {}", index(space)))?;
        writeln!(f, "upkeep    {}", self.backlog())?;
        self.scrub().iter().try_for_each(|scrub| writeln!(f, "scrub     {scrub}"))?;
        writeln!(f, "writes    {}", self.describe_traffic(&self.status.traffic.writes))?;
        writeln!(f, "reads     {}", self.describe_traffic(&self.status.traffic.reads))?;
        self.problems().try_for_each(|problem| writeln!(f, "PROBLEM   {problem}"))
    }
}
