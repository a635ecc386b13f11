//! What can be tuned. No setting can make a server lose data or answer wrongly.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_core::contents::MAX_TABLE_BYTES;
use shardwright_core::ids::SetId;
use shardwright_core::record::{Caps, Record};
use shardwright_core::rows::MAX_PACK_BYTES;
use shardwright_store::ShareOptions;

const MIB: u64 = 1 << 20;
pub const MAX_SNAPSHOT_PAGE_BYTES: u64 = 8 * MIB;
/// On a small file system the reserve shrinks to this fraction of it, and segments with it.
const RESERVE_DIVISOR: u64 = 8;
const SEGMENTS_IN_RESERVE: u64 = 4;
/// One record lists all of a value's packs, in some 125 bytes each at worst. It must fit in a frame,
/// and be quick to apply. This many hold 5 GiB if they have 256 KiB each.
const PACKS_IN_VALUE: u64 = 20_480;
/// The most packs in a segment of video.
pub const PACKS_IN_SEGMENT: u64 = 4;

/// The `[tuning]` table of a server's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How long a request may wait for a majority or for fragments before it gets a 503.
    pub request_timeout_ms: u64,
    /// How long a leader may be silent before the others elect a new one.
    pub election_timeout_ms: u64,
    /// How often a server tells its set how it is doing. A voter is taken to be down after four
    /// times as long. Any other server pings a quarter of its set each time, and is taken to be down
    /// after seven times as long. A server says what it holds after twice as long.
    pub ping_ms: u64,
    /// When too many voters have restarted for there to be a leader, how long the others wait for one
    /// that is silent. It then counts as one of the F failures, should one of their disks be an old
    /// copy. A server also waits this long for missing files to come back, before it rejoins.
    pub silence_limit_ms: u64,
    /// How long a server that is told to stop goes on taking requests, while it fails health checks.
    pub stop_notice_ms: u64,
    /// How long it then waits for the requests that it has taken.
    pub stop_timeout_ms: u64,

    /// The rate of this server's network link, in Mbit/s. With 0 the server
    /// estimates it.
    pub link_mbit: u64,
    /// The size of a full pack. Larger values are cut into packs of this size, 20,480 at most.
    pub pack_bytes: u64,
    /// The longest that values wait for the previous pack to be committed, sharing the next meanwhile.
    /// It is down to a quarter while the machine has processors to spare.
    pub pack_wait_ms: u64,
    /// The bytes of shares that a gateway has on their way at once.
    pub dispersal_bytes: u64,
    /// With F or F−1 servers away, the others pass a pack among themselves if F−1 copies of it come
    /// to this many bytes.
    pub lending_bytes: u64,
    /// How many stragglers a write does not wait for, beyond the servers known to be away.
    pub slack: u8,
    /// The least time to wait for further stragglers before sending the others more layers.
    pub straggler_wait_ms: u64,
    /// The least time to wait for a fragment before asking other servers for theirs.
    pub hedge_ms: u64,
    /// The memory for values on their way in. Beyond half of it, slow uploads send short packs.
    /// Beyond it, writes get `SlowDown`.
    pub write_memory_bytes: u64,
    /// The memory for values on their way out. What slow clients leave lying is reclaimed. Beyond
    /// it, reads get `SlowDown`.
    pub read_memory_bytes: u64,

    /// The memory for values that have been read, in case they are read again.
    pub cache_bytes: u64,
    /// The memory for the packs that this server has just written, which are about to be read.
    pub recent_bytes: u64,
    /// While the requests under way would take longer than this to clear, new ones wait for as
    /// long again at most, and then get `SlowDown`.
    pub backlog_ms: u64,

    /// How many servers of other sets are read from directly. Values on any others take one more trip.
    pub foreign_contacts: u64,
    /// How long an unused connection to a server of another set is kept open.
    pub foreign_idle_ms: u64,
    /// How many changes to each other set's pack table a voter remembers. A server that has missed
    /// more loads the parts of the table that have changed, in pages of as many rows.
    pub feed_rows: u64,

    /// If this is false when the cluster's second set enlists, the first is drained from then on.
    /// Later it has no effect: `cluster drain 0` and its `--cancel` decide.
    pub first_set_holds_values: bool,
    /// The most that this server's shares may take. 0 means the whole file system.
    pub capacity_bytes: u64,
    /// The free space at which new values are refused. New keys may use a quarter of it, repair three
    /// eighths and compaction five. The rest is for deletes. It is never taken to be more than an eighth of the whole.
    pub reserve_bytes: u64,
    /// The size of a file that a voter gives up to its Raft log when something else has filled its
    /// disk. Half is for deletes, and half for the elections without which there are no reads.
    pub ballast_bytes: u64,
    /// The size of a file of shares. Several must fit in the reserve, so it is never taken to be
    /// more than a thirty-second of the file system.
    pub segment_bytes: u64,
    /// How many such files a directory takes before another is used.
    pub directory_segments: u64,
    /// The least that is read back each second to look for rot. 0 turns that off.
    pub scrub_bytes_per_s: u64,
    /// Shares are read back faster than that if a round of them would otherwise take longer than this.
    pub scrub_round_days: u64,
    /// The bytes of packs that a server has decoded for it at once; a quarter while clients write.
    pub repair_window_bytes: u64,
    /// How many packs a server looks at in one step of loading, pruning or sweeping its pack table.
    pub upkeep_packs: u64,

    /// How long a pack must have lost no value before it is compacted.
    pub compaction_calm_ms: u64,
    /// The dead bytes that each server leaves in its part of the packs, beyond the allowance.
    pub compaction_slack_bytes: u64,
    /// The age at which a pack's values are merged into volumes.
    pub merge_after_ms: u64,
    /// The size of a full volume: a pack that the compactor writes.
    pub volume_bytes: u64,
    /// The size of the largest share of a volume. Volumes shrink to keep within it while servers are
    /// away, and in small sets.
    pub volume_share_bytes: u64,

    /// Under load, the least time between two rounds of Raft among 25 voters, while processors are
    /// scarce. It is down to a quarter while they are not, and fewer voters shorten it too.
    pub beat_ms: u64,
    /// A round with this many writes, or with reads from this many servers, counts as load.
    pub beat_from_requests: u64,
    /// How many voters beyond a majority the leader asks to confirm a round of reads.
    pub read_spares: u64,
    /// How much of the Raft log is applied between checkpoints of the index, at most.
    pub checkpoint_bytes: u64,
    /// How long the Raft log is kept for a voter that is away, so that it needs no snapshot.
    pub log_keep_ms: u64,
    /// After this long it is kept only while it is small beside the index or the live values.
    pub log_grace_ms: u64,
    /// How much of it is kept for such a voter at most.
    pub log_keep_bytes: u64,
    /// How much of it is kept in memory, and read at a restart. It is never taken to be more than
    /// `log_keep_bytes`, or a sixty-fourth of the file system.
    pub log_memory_bytes: u64,
    /// The most that one message of a snapshot carries: of a table, or of the list of tables.
    pub snapshot_page_bytes: u64,
    /// How fast a voter copies a snapshot, at most.
    pub snapshot_bytes_per_s: u64,
    /// After a pass of a snapshot that took no longer than this, the rest is left to the log.
    pub snapshot_pass_ms: u64,
    /// How much of the tables that compaction has replaced a voter keeps for those who copy from it.
    /// It is never taken to be more than a quarter of the free space.
    pub snapshot_pin_bytes: u64,
    /// How long it keeps them, at most.
    pub snapshot_pin_ms: u64,
    /// The cap on history: the log's lines other than appends. The leader's setting counts. It is
    /// never taken to be more than an eighth of the leader's file system.
    pub history_bytes: u64,
    /// How many idempotency keys are remembered. The leader's setting counts.
    pub idempotency_keys: u64,
    /// Expiry's schedule has one time for about this many keys. The leader's setting counts.
    pub expiry_run_keys: u64,
    /// Once the index is this large, the keys of Raft entries are looked up ahead of applying them.
    pub lookahead_from_bytes: u64,
    /// How many threads do that, and so how many of those reads the disk is given at once.
    pub lookahead_threads: u64,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            request_timeout_ms: 8000,
            election_timeout_ms: 600,
            ping_ms: 250,
            silence_limit_ms: 5000,
            stop_notice_ms: 500,
            stop_timeout_ms: 10_000,
            link_mbit: 0,
            pack_bytes: 4 * MIB,
            pack_wait_ms: 60,
            dispersal_bytes: 80 * MIB,
            lending_bytes: 4 * MIB,
            slack: 2,
            straggler_wait_ms: 15,
            hedge_ms: 20,
            write_memory_bytes: 96 * MIB,
            read_memory_bytes: 128 * MIB,
            cache_bytes: 192 * MIB,
            recent_bytes: 96 * MIB,
            backlog_ms: 250,
            foreign_contacts: 1024,
            foreign_idle_ms: 600_000,
            feed_rows: 32_768,
            first_set_holds_values: true,
            capacity_bytes: 0,
            reserve_bytes: 1024 * MIB,
            ballast_bytes: MIB / 2,
            segment_bytes: 64 * MIB,
            directory_segments: 1024,
            scrub_bytes_per_s: 4 * MIB,
            scrub_round_days: 28,
            repair_window_bytes: 32 * MIB,
            upkeep_packs: 2048,
            compaction_calm_ms: 5000,
            compaction_slack_bytes: MIB / 4,
            merge_after_ms: 3_600_000,
            volume_bytes: 64 * MIB,
            volume_share_bytes: 8 * MIB,
            beat_ms: 20,
            beat_from_requests: 8,
            read_spares: 2,
            checkpoint_bytes: 8 * MIB,
            log_keep_ms: 6 * 3_600_000,
            log_grace_ms: 10 * 60_000,
            log_keep_bytes: 256 * 1024 * MIB,
            log_memory_bytes: 64 * MIB,
            snapshot_page_bytes: MIB,
            snapshot_bytes_per_s: 128 * MIB,
            snapshot_pass_ms: 5000,
            snapshot_pin_bytes: 65_536 * MIB,
            snapshot_pin_ms: 3_600_000,
            history_bytes: 1024 * MIB,
            idempotency_keys: 1_000_000,
            expiry_run_keys: 1024,
            lookahead_from_bytes: 1024 * MIB,
            lookahead_threads: 16,
        }
    }
}

impl Settings {
    /// The keys of settings that no longer exist. A server ignores them with a warning, so that an
    /// older configuration still starts it.
    pub const RETIRED_KEYS: &[&str] = &[
        "bulk_yield_ms",
        "forward_bytes",
        "forward_from_writes",
        "full_round_writes",
        "packer_bytes_per_s",
    ];

    /// Says what is wrong with these settings, if anything.
    pub fn check(&self) -> Result<(), String> {
        let limits = [
            ("request_timeout_ms", self.request_timeout_ms, 1, 3_600_000),
            ("election_timeout_ms", self.election_timeout_ms, 200, 3_600_000),
            ("stop_notice_ms", self.stop_notice_ms, 0, 3_600_000),
            ("stop_timeout_ms", self.stop_timeout_ms, 0, 3_600_000),
            ("ping_ms", self.ping_ms, 10, 5000),
            ("silence_limit_ms", self.silence_limit_ms, 1000, 3_600_000),
            ("link_mbit", self.link_mbit, 0, 10_000_000),
            ("pack_bytes", self.pack_bytes, 64, MAX_PACK_BYTES.into()),
            ("pack_wait_ms", self.pack_wait_ms, 0, 60_000),
            ("dispersal_bytes", self.dispersal_bytes, 1, 1024 * MIB),
            ("straggler_wait_ms", self.straggler_wait_ms, 1, 60_000),
            ("hedge_ms", self.hedge_ms, 1, 60_000),
            ("write_memory_bytes", self.write_memory_bytes, self.pack_bytes, u32::MAX.into()),
            ("read_memory_bytes", self.read_memory_bytes, self.pack_bytes, u32::MAX.into()),
            ("ballast_bytes", self.ballast_bytes, 0, 128 * MIB),
            ("backlog_ms", self.backlog_ms, 1, 3_600_000),
            ("segment_bytes", self.segment_bytes, 1024, 1024 * MIB),
            ("directory_segments", self.directory_segments, 1, 16_384),
            ("scrub_round_days", self.scrub_round_days, 1, 3650),
            ("repair_window_bytes", self.repair_window_bytes, 1, 1024 * MIB),
            ("upkeep_packs", self.upkeep_packs, 1, 1 << 18),
            ("compaction_calm_ms", self.compaction_calm_ms, 0, 3_600_000),
            ("volume_bytes", self.volume_bytes, 64, 64 * MIB),
            ("volume_share_bytes", self.volume_share_bytes, 64, 8 * MIB),
            ("foreign_idle_ms", self.foreign_idle_ms, 1000, 86_400_000),
            ("beat_ms", self.beat_ms, 0, 100),
            ("read_spares", self.read_spares, 0, 1000),
            ("expiry_run_keys", self.expiry_run_keys, 1, 1 << 16),
            ("lookahead_threads", self.lookahead_threads, 1, 256),
            ("feed_rows", self.feed_rows, 1, 1 << 18),
            ("log_keep_bytes", self.log_keep_bytes, 1, 4096 * 1024 * MIB),
            ("log_memory_bytes", self.log_memory_bytes, 1, 4096 * MIB),
            ("snapshot_page_bytes", self.snapshot_page_bytes, 1, MAX_SNAPSHOT_PAGE_BYTES),
            ("snapshot_bytes_per_s", self.snapshot_bytes_per_s, 1024, u64::MAX),
            ("snapshot_pin_ms", self.snapshot_pin_ms, 1000, u64::MAX),
        ];
        match limits.into_iter().find(|&(_, value, min, max)| !(min..=max).contains(&value)) {
            Some((name, value, min, max)) => {
                Err(format!("{name} is {value}, but must be from {min} to {max}"))
            }
            None => Ok(()),
        }
    }

    /// The largest value or part that a server with these settings may be given.
    pub fn max_value_bytes(&self) -> u64 {
        self.pack_bytes * PACKS_IN_VALUE
    }

    /// The largest value that is treated as a segment of video: its packs are all dispersed at once, and
    /// are kept in memory for its readers.
    pub fn segment_bytes(&self) -> u64 {
        self.pack_bytes * PACKS_IN_SEGMENT
    }

    /// How much of the Raft log is kept in memory.
    pub fn log_tail_bytes(&self) -> u64 {
        self.log_memory_bytes.min(self.log_keep_bytes)
    }

    /// The most bytes of values that share a pack which must fit in one frame, table of contents and all.
    pub fn joined_bytes(&self) -> u64 {
        self.pack_bytes.min((MAX_PACK_BYTES - MAX_TABLE_BYTES).into())
    }

    pub fn request_timeout(&self) -> Duration {
        Duration::from_millis(self.request_timeout_ms)
    }

    pub fn backlog(&self) -> Duration {
        Duration::from_millis(self.backlog_ms)
    }

    pub fn ping_interval(&self) -> Duration {
        Duration::from_millis(self.ping_ms)
    }

    /// It is never shorter than a few pings, or a peer could be given up between two of them.
    pub fn silence_limit(&self) -> Duration {
        Duration::from_millis(self.silence_limit_ms.max(4 * self.ping_ms))
    }

    /// The free space to keep on a file system of this size.
    pub fn reserve(&self, total_bytes: u64) -> u64 {
        self.reserve_bytes.min(total_bytes / RESERVE_DIVISOR)
    }

    /// Smaller segments get smaller steps and less slack to match.
    pub fn share_options(&self, total_bytes: u64) -> ShareOptions {
        // Freeing a segment takes room to copy what is still held in it. A full disk has only its
        // reserve for that, and would stay full for ever if the copy did not fit.
        let quota_bytes = if self.capacity_bytes == 0 { u64::MAX } else { self.capacity_bytes };
        let total_bytes = total_bytes.min(quota_bytes);
        let most_bytes = (total_bytes / RESERVE_DIVISOR / SEGMENTS_IN_RESERVE).max(1024);
        let (usual, segment_bytes) = (ShareOptions::default(), self.segment_bytes.min(most_bytes));
        ShareOptions {
            segment_bytes,
            step_bytes: usual.step_bytes.min(segment_bytes / 4),
            slack_bytes: usual.slack_bytes.min(segment_bytes / 64),
            directory_segments: self.directory_segments as usize,
            ..usual
        }
    }

    /// The record that adds a set to the cluster.
    pub fn enlistment(&self, set: SetId) -> Record {
        if self.first_set_holds_values { Record::Enlist(set) } else { Record::Relieve(set) }
    }

    pub fn caps(&self) -> Caps {
        Caps { history_bytes: self.history_bytes, idempotency_keys: self.idempotency_keys }
    }
}
