//! Direct tests of the rules in `shardwright_core::voting`.

mod confirmation;
mod full_disks;
mod messages;
mod quorums;
#[path = "../common/raft.rs"]
mod raft;
mod reads;

use self::raft::PlainRaft;

/// Server 0 as the leader of term 2. Every voter has its log of `entries`, which are all committed.
fn leader(servers: u16, entries: u64) -> PlainRaft {
    let log = vec![2; entries as usize];
    let mut raft = PlainRaft {
        term: 2,
        is_leader: true,
        log,
        committed: entries,
        ..PlainRaft::new(0, servers)
    };
    raft.replicas.iter_mut().for_each(|replica| replica.matched = entries);
    raft
}
