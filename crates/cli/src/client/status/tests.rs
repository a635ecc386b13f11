use shardwright_client::{
    BucketUsage, IndexSpace, NodeState, NodeStatus, Phase, RequestStats, SetStatus,
};

use super::overview::Overview;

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
    let mut status = shardwright_client::Status { leader, live_bytes, nodes, ..Default::default() };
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
scrub     1 yet to finish a round; the others have in the last 20days 1s
writes    5.0 MB/s, 2.5 a second, p50 12.3 ms, p99 80.0 ms, 3 failed in 10 s
reads     none
";
    assert_eq!(Overview { status: &status, all: false }.to_string(), expected);
    let all = Overview { status: &status, all: true }.to_string();
    assert!(all.contains("leader, scrubbed whole 20days ago"), "{all}");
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
