//! The tables of sets, servers, drives and buckets.

use std::cmp::Reverse;
use std::fmt;

use shardwright_client::{
    BucketUsage, DriveState, NodeState, NodeStatus, Phase, SetStatus, SnapshotProgress, Status,
};

use crate::client::{quota, releases, wait};
use crate::units::{self, bytes};

/// In a cluster of several sets, at most this many servers are listed without `--all`.
const FEW_SERVERS: usize = 25;
/// Only this many of the largest buckets are listed without `--all`.
const FEW_BUCKETS: usize = 10;

pub struct Tables<'a> {
    pub status: &'a Status,
    pub all: bool,
}

impl fmt::Display for Tables<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if sets(self.status).count() > 1 {
            self.write_sets(f)?;
        }
        self.write_servers(f)?;
        self.write_drives(f)?;
        self.write_buckets(f)
    }
}

impl Tables<'_> {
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
        sets(self.status).try_for_each(|set| writeln!(f, "{}", self.set_row(set).trim_end()))?;
        writeln!(f)
    }

    fn write_servers(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all =
            self.all || sets(self.status).count() <= 1 || self.status.nodes.len() <= FEW_SERVERS;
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
            quota::unlisted(bucket).try_for_each(|it| write!(f, " (and {it})"))?;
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

/// The sets that have not been removed.
pub fn sets(status: &Status) -> impl Iterator<Item = &SetStatus> {
    status.sets.iter().filter(|set| set.phase != Phase::Removed)
}

fn copying(SnapshotProgress { source, copied_bytes, total_bytes }: SnapshotProgress) -> String {
    let (copied, total) = (bytes(copied_bytes), bytes(total_bytes));
    format!("has copied {copied} of {total} of index from server {source}")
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
pub fn join(notes: impl IntoIterator<Item = (bool, String)>) -> String {
    let notes = notes.into_iter().filter_map(|(applies, note)| applies.then_some(note));
    notes.collect::<Vec<_>>().join(", ")
}
