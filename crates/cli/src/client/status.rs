//! `status`: the cluster at a glance.

use std::cmp::Reverse;
use std::fmt;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use shardwright_client::{
    BucketUsage, DriveState, IndexSpace, Links, NodeState, NodeStatus, Phase, RequestStats,
    SetStatus, SnapshotProgress, Tolerance,
};

use super::connect::Connect;
use super::lost::KEPT_ADVICE;
use super::releases;
use super::units::{self, bytes};
use super::wait::{self, Goal};

/// In a cluster of several sets, at most this many servers are listed without `--all`.
const FEW_SERVERS: usize = 25;
/// Only this many of the largest buckets are listed without `--all`.
const FEW_BUCKETS: usize = 10;

#[derive(Args)]
pub struct Status {
    /// Print JSON instead.
    #[arg(long)]
    json: bool,
    /// List every bucket and every server. By default a large cluster lists only the servers with
    /// problems.
    #[arg(long)]
    all: bool,
    /// First wait until there is a leader and every server of cluster.json is up, on the machine
    /// that it names. It is then safe to restart one.
    #[arg(long, group = "wait")]
    wait_up: bool,
    /// Like --wait-up, but also wait until nothing is left to repair or prune. Steady writes can
    /// delay that.
    #[arg(long, group = "wait")]
    wait_settled: bool,
    /// Fail if the wait takes longer than this.
    #[arg(long, value_name = "SECONDS", default_value = "600", requires = "wait")]
    timeout: u64,
    #[command(flatten)]
    connect: Connect,
}

impl Status {
    pub async fn run(self) -> Result<()> {
        let goal = self.wait_up.then_some(Goal::Up).or(self.wait_settled.then_some(Goal::Settled));
        let limit = Duration::from_secs(self.timeout);
        let status = match goal {
            Some(goal) => wait::until(goal, limit, &self.connect).await?,
            None => self.connect.checked_status(Links::Main).await?,
        };
        let text = match self.json {
            true => serde_json::to_string(&status)? + "\n",
            false => Overview { status: &status, all: self.all }.to_string(),
        };
        Ok(io::stdout().write_all(text.as_bytes())?)
    }
}

struct Overview<'a> {
    status: &'a shardwright_client::Status,
    all: bool,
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
        let copies = self
            .sets()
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
        let place = match self.sets().find(|set| set.spare_failures == spare) {
            _ if self.sets().count() <= 1 => String::new(),
            Some(worst) if self.sets().any(|set| set.spare_failures != spare) => {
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
        let weakest = self.sets().min_by_key(|set| self.size_of(set))?;
        let size = self.size_of(weakest);
        self.sets().any(|set| self.size_of(set) > size).then(|| {
            format!(
                "the cluster is no safer than set {}, which may lose {} of its {size}",
                weakest.id,
                size / 2
            )
        })
    }

    /// The cluster's problem, and then any different one that a set reports.
    fn problems(&self) -> impl Iterator<Item = String> {
        let others = self.sets().filter(|set| set.problem != self.status.problem);
        let others =
            others.filter_map(|set| Some(format!("set {}: {}", set.id, set.problem.as_ref()?)));
        self.status.problem.iter().chain(&self.status.refusing).cloned().chain(others)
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

    fn row(&self, node: &NodeStatus, place: &str, shows_release: bool) -> String {
        let time = |seconds: Option<u64>| units::seconds(seconds.unwrap_or(0));
        let release = releases::of_server(node, self.status).filter(|_| shows_release);
        let notes = [
            (self.status.leader == Some(node.id), "leader".to_owned()),
            (release.is_some(), format!("version {}", release.unwrap_or_default())),
            (node.fault.is_some(), node.fault.clone().unwrap_or_default()),
            (!node.cut_off_from.is_empty(), wait::broken_links(node)),
            (node.full, "disk full".to_owned()),
            (node.index_full, "no room for keys".to_owned()),
            (
                node.waits_for_room.is_some(),
                node.waits_for_room.map(|what| what.to_string()).unwrap_or_default(),
            ),
            (node.snapshot.is_some(), node.snapshot.map(copying).unwrap_or_default()),
            (node.slow, "slow".to_owned()),
            (node.has_lost_shares, "has lost its shares".to_owned()),
            (!node.drives.is_empty(), count_drives(node)),
            (node.incarnation > 1, format!("incarnation {}", node.incarnation)),
            (node.damaged_shares > 0, format!("{} damaged shares found", node.damaged_shares)),
            (node.unreadable_files > 0, format!("{} unreadable files", node.unreadable_files)),
            (
                node.unapplied_writes > 0,
                format!("WRITES MAY BE LOST: {} in its unapplied/", node.unapplied_writes),
            ),
            (node.copied_shares > 0, format!("{} shares on two disks", node.copied_shares)),
            (
                node.state == NodeState::Recovering && node.repair_seconds.is_some(),
                format!("about {} left", time(node.repair_seconds)),
            ),
            (
                self.all && node.state != NodeState::Down && node.scrubbed_ago_s.is_some(),
                format!("scrubbed whole {} ago", time(node.scrubbed_ago_s)),
            ),
        ];
        let [disk, repair, prune] =
            [node.disk_bytes, node.repair_bytes, node.reclaim_bytes].map(bytes_or_dash);
        let id = node.id;
        let state = format!("{:?}", node.state).to_lowercase();
        let notes = join(notes);
        format!("{id:>6}  {place}{state:<10} {disk:>9}  {repair:>9}  {prune:>9}  {notes}")
    }

    fn sets(&self) -> impl Iterator<Item = &SetStatus> {
        self.status.sets.iter().filter(|set| set.phase != Phase::Removed)
    }

    fn set_row(&self, set: &SetStatus) -> String {
        let nodes = || self.status.nodes.iter().filter(|node| node.set == set.id);
        let running = || nodes().filter(|node| node.state != NodeState::Down);
        let up = nodes().filter(|node| node.state == NodeState::Up).count();
        let full = running().filter(|node| node.full).count();
        let notes = join([
            (set.id == self.status.voting_set, "votes".to_owned()),
            (Some(set.id) == self.status.next_voting_set, "preparing to vote".to_owned()),
            (set.phase == Phase::Draining, "draining".to_owned()),
            (set.phase == Phase::Voting, "holds no values".to_owned()),
            (full > 0, format!("{full} full")),
        ]);
        let [live, disk, repair, prune] = [
            set.live_bytes,
            nodes().map(|node| node.disk_bytes).sum(),
            running().map(|node| node.repair_bytes).sum(),
            running().map(|node| node.reclaim_bytes).sum(),
        ]
        .map(bytes_or_dash);
        let id = set.id;
        let up = format!("{up} of {}", nodes().count());
        let spare = set.spare_failures;
        format!(
            "{id:>6}  {up:>10}  {spare:>8}  {live:>9}  {disk:>9}  {repair:>9}  {prune:>9}  {notes}"
        )
    }

    fn write_sets(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "   set  servers up  may lose       live       disk  to repair   to prune")?;
        self.sets().try_for_each(|set| writeln!(f, "{}", self.set_row(set).trim_end()))?;
        writeln!(f)
    }

    fn write_servers(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = self.all || self.sets().count() <= 1 || self.status.nodes.len() <= FEW_SERVERS;
        let listed: Vec<_> =
            self.status.nodes.iter().filter(|node| all || has_problem(node)).collect();
        if listed.is_empty() {
            return Ok(());
        }
        let (shown, more) =
            listed.split_at(listed.len().min(if all { usize::MAX } else { FEW_SERVERS }));
        let shows_release = self.all || releases::count(self.status).len() > 1;
        let (heading, places) = location_columns(shown);
        writeln!(f, "server  {heading}state           disk  to repair   to prune")?;
        for (node, place) in shown.iter().zip(places) {
            writeln!(f, "{}", self.row(node, &place, shows_release).trim_end())?;
        }
        if !more.is_empty() {
            writeln!(f, "        and {} more with problems; --all lists them", more.len())?;
        }
        writeln!(f)
    }

    /// The drives that are not simply up, or with `--all` every drive.
    fn write_drives(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nodes = self.status.nodes.iter();
        let drives = nodes.flat_map(|node| node.drives.iter().map(|drive| (node.id, drive)));
        let listed: Vec<_> = drives
            .filter(|(_, it)| self.all || it.state != DriveState::Up || it.problem.is_some())
            .collect();
        if listed.is_empty() {
            return Ok(());
        }
        let (shown, more) =
            listed.split_at(listed.len().min(if self.all { usize::MAX } else { FEW_SERVERS }));
        writeln!(f, "server  drive         shares       free       size")?;
        for (id, drive) in shown {
            let [used, free, size] =
                [drive.disk_bytes, drive.free_bytes, drive.capacity_bytes].map(bytes_or_dash);
            let (state, path) = (drive.state.name(), &drive.path);
            let problem = drive.problem.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
            writeln!(f, "{id:>6}  {state:<10} {used:>9}  {free:>9}  {size:>9}  {path}{problem}")?;
        }
        if !more.is_empty() {
            writeln!(f, "        and {} more that are not up; --all lists them", more.len())?;
        }
        writeln!(f)
    }

    fn write_buckets(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut buckets: Vec<_> = self.status.buckets.iter().flatten().collect();
        if buckets.is_empty() {
            return Ok(());
        }
        buckets.sort_by_key(|bucket| Reverse(bucket.all_bytes()));
        let smaller =
            buckets.split_off(buckets.len().min(if self.all { usize::MAX } else { FEW_BUCKETS }));
        let rest = (!smaller.is_empty()).then(|| BucketUsage {
            name: format!("in {} more; --all lists them", smaller.len()),
            objects: smaller.iter().map(|bucket| bucket.objects).sum(),
            bytes: smaller.iter().map(|bucket| bucket.bytes).sum(),
            versions: smaller.iter().map(|bucket| bucket.versions).sum(),
            version_bytes: smaller.iter().map(|bucket| bucket.version_bytes).sum(),
            uploads: smaller.iter().map(|bucket| bucket.uploads).sum(),
            upload_bytes: smaller.iter().map(|bucket| bucket.upload_bytes).sum(),
            quota: Default::default(),
        });
        writeln!(f, "     objects       size  bucket")?;
        for bucket in buckets.into_iter().chain(&rest) {
            write!(f, "{:>12}  {:>9}  {}", bucket.objects, bytes(bucket.bytes), bucket.name)?;
            super::quota::unlisted(bucket).try_for_each(|it| write!(f, " (and {it})"))?;
            match bucket.share_of_quota() {
                Some(share) => writeln!(f, ", at {}% of its quota", (share * 100.0).floor())?,
                None => writeln!(f)?,
            }
        }
        writeln!(f)
    }
}

/// The heading and the rows of the columns for zone, rack and host. One that no server has a name
/// for is left out.
fn location_columns(nodes: &[&NodeStatus]) -> (String, Vec<String>) {
    let column = |name: fn(&NodeStatus) -> Option<&str>| -> Vec<&str> {
        nodes.iter().map(|node| name(node).unwrap_or_default()).collect()
    };
    let (mut headings, mut rows) = (String::new(), vec![String::new(); nodes.len()]);
    for (heading, names) in [
        ("zone", column(|node| node.zone.as_deref())),
        ("rack", column(|node| node.rack.as_deref())),
        ("host", column(|node| Some(&node.host))),
    ] {
        let Some(width @ 1..) = names.iter().map(|name| name.len()).max() else { continue };
        let width = width.max(heading.len()) + 2;
        headings += &format!("{heading:<width$}");
        rows.iter_mut().zip(names).for_each(|(row, name)| *row += &format!("{name:<width$}"));
    }
    (headings, rows)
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

fn copying(SnapshotProgress { source, copied_bytes, total_bytes }: SnapshotProgress) -> String {
    let (copied, total) = (bytes(copied_bytes), bytes(total_bytes));
    format!("has copied {copied} of {total} of index from server {source}")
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

fn count_drives(node: &NodeStatus) -> String {
    let up = node.drives.iter().filter(|drive| drive.state == DriveState::Up).count();
    format!("{up} of {} drives up", node.drives.len())
}

fn has_problem(node: &NodeStatus) -> bool {
    node.state != NodeState::Up
        || !node.cut_off_from.is_empty()
        || node.full
        || node.index_full
        || node.waits_for_room.is_some()
        || node.slow
        || node.damaged_shares > 0
        || node.unreadable_files > 0
        || node.copied_shares > 0
        || node.unapplied_writes > 0
        || node.drives.iter().any(|drive| drive.state == DriveState::Failed)
}

fn bytes_or_dash(count: u64) -> String {
    if count == 0 { "-".to_owned() } else { bytes(count) }
}

/// The notes that apply.
fn join(notes: impl IntoIterator<Item = (bool, String)>) -> String {
    let notes = notes.into_iter().filter_map(|(applies, note)| applies.then_some(note));
    notes.collect::<Vec<_>>().join(", ")
}

impl fmt::Display for Overview<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.sets().count() > 1 {
            self.write_sets(f)?;
        }
        self.write_servers(f)?;
        self.write_drives(f)?;
        self.write_buckets(f)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_overview_counts_all_disks_but_only_the_backlog_of_running_servers() {
        let node = |id, state, repair_bytes| NodeStatus {
            id,
            state,
            repair_bytes,
            repair_seconds: (repair_bytes > 0).then_some(u64::from(id) * 4),
            disk_bytes: 500_000_000,
            scrubbed_ago_s: (id == 0).then_some(20 * 86_400),
            ..NodeStatus::default()
        };
        let nodes = vec![
            node(0, NodeState::Up, 0),
            node(1, NodeState::Recovering, 2_000_000),
            node(2, NodeState::Down, 7_000),
        ];
        let (leader, live_bytes) = (Some(0), 1_000_000_000);
        let mut status =
            shardwright_client::Status { leader, live_bytes, nodes, ..Default::default() };
        (status.spare_failures, status.traffic.seconds) = (-1, 10);
        let (bytes, free_bytes, seconds_left) = (3_000_000, 8_000_000_000, Some(40 * 86_400));
        status.index_bytes = 3 * bytes;
        status.index = Some(IndexSpace { server: 1, bytes, free_bytes, seconds_left });
        let (p50_us, p99_us) = (Some(12_340), Some(80_000));
        status.traffic.writes =
            RequestStats { requests: 25, bytes: 50_000_000, failures: 3, p50_us, p99_us };
        let expected = "\
server  state           disk  to repair   to prune
     0  up          500.0 MB          -          -  leader
     1  recovering  500.0 MB     2.0 MB          -  about 4s left
     2  down        500.0 MB     7.0 kB          -

servers   1 of 3 up, 1 recovering, 1 down
safety    too many servers have failed
leader    server 0
position  0
disk      1.5 GB for 1.0 GB live: 1.50x, of which the index is 0.01x (full copies would be 3x)
index     3.0 MB, with room for 8.0 GB more on server 1: full in 40 days at the recent rate
upkeep    settling: 2.0 MB to repair (about 4s), 0 B to prune
scrub     1 yet to finish a round; the others have in the last 20d
writes    5.0 MB/s, 2.5 a second, p50 12.3 ms, p99 80.0 ms, 3 failed in 10 s
reads     none
";
        assert_eq!(Overview { status: &status, all: false }.to_string(), expected);
        let all = Overview { status: &status, all: true }.to_string();
        assert!(all.contains("leader, scrubbed whole 20d ago"), "{all}");
    }

    #[test]
    fn the_smallest_set_limits_what_the_cluster_survives() {
        let set = |id| SetStatus { id, spare_failures: 1 + 3 * id as i16, ..Default::default() };
        let node = |id| NodeStatus { id, set: (id >= 3).into(), ..NodeStatus::default() };
        let (sets, nodes) = (vec![set(0), set(1)], (0..12).map(node).collect());
        let status =
            shardwright_client::Status { sets, nodes, spare_failures: 1, ..Default::default() };
        let text = Overview { status: &status, all: false }.to_string();
        assert!(text.contains("the data survives 1 more failure in set 0\n"), "{text}");
        assert!(text.contains("no safer than set 0, which may lose 1 of its 3\n"), "{text}");
    }

    #[test]
    fn the_largest_buckets_are_listed_and_the_rest_summed_up() {
        let bucket = |n| BucketUsage {
            name: format!("b{n}"),
            objects: n,
            bytes: n * 1000,
            ..Default::default()
        };
        let buckets = Some((1..=12).map(bucket).collect());
        let status = shardwright_client::Status { buckets, ..Default::default() };
        let text = Overview { status: &status, all: false }.to_string();
        let lines: Vec<_> = text.lines().collect();
        assert_eq!(lines[..2], ["     objects       size  bucket", "          12    12.0 kB  b12"]);
        assert_eq!(lines[11], "           3     3.0 kB  in 2 more; --all lists them");
        assert!(Overview { status: &status, all: true }.to_string().contains("1.0 kB  b1\n"));
    }

    #[test]
    fn many_servers_are_summed_up_by_set_unless_they_are_unwell() {
        let set = |id, phase, live_bytes, spare_failures| SetStatus {
            id,
            phase,
            live_bytes,
            spare_failures,
            ..Default::default()
        };
        let sets = vec![
            set(0, Phase::Active, 10_000_000, 12),
            set(1, Phase::Removed, 0, 0),
            set(2, Phase::Draining, 2_000_000, 11),
        ];
        let node = |id| NodeStatus {
            id,
            set: id / 25,
            state: if id == 60 { NodeState::Down } else { NodeState::Up },
            disk_bytes: 1_000_000,
            ..NodeStatus::default()
        };
        let nodes = (0..25).chain(50..75).map(node).collect();
        let (leader, live_bytes, settled) = (Some(3), 12_000_000, true);
        let mut status = shardwright_client::Status {
            leader,
            live_bytes,
            settled,
            spare_failures: 11,
            sets,
            nodes,
            ..Default::default()
        };
        let expected = "   \
   set  servers up  may lose       live       disk  to repair   to prune
     0    25 of 25        12    10.0 MB    25.0 MB          -          -  votes
     2    24 of 25        11     2.0 MB    25.0 MB          -          -  draining

server  state           disk  to repair   to prune
    60  down          1.0 MB          -          -

servers   49 of 50 up, 1 down
safety    the data survives 11 more failures in set 2
leader    server 3
position  0
disk      50.0 MB for 12.0 MB live: 4.17x, of which the index is 0.00x (full copies would be 25x)
upkeep    degraded: 1 down, and repair waits for it
writes    none
reads     none
";
        assert_eq!(Overview { status: &status, all: false }.to_string(), expected);
        let all = Overview { status: &status, all: true }.to_string();
        assert_eq!(all.lines().count(), expected.lines().count() + 49);

        status.sets[2].problem = Some("no majority".into());
        let troubled = Overview { status: &status, all: false }.to_string();
        assert_eq!(troubled, format!("{expected}PROBLEM   set 2: no majority\n"));
    }
}
