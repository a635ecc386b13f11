//! What can be tuned. No setting can make a server lose data or answer wrongly.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_core::model::arrangement::MAX_UNIT_BYTES;
use shardwright_core::model::contents::MAX_TABLE_BYTES;
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::record::Record;
use shardwright_core::model::retained::Caps;
use shardwright_core::model::rows::MAX_PACK_BYTES;
use shardwright_core::model::seal::BLOCK_BYTES;
use shardwright_core::recovery::timers;
use shardwright_store::ShareOptions;

const MIB: u64 = 1 << 20;
const TIB: u64 = 1 << 40;
const EIB: u64 = 1 << 60;
/// The largest number in TOML, for a threshold that is never to be reached.
const NEVER: u64 = i64::MAX as u64;
const CENTURY_MS: u64 = 36_500 * 86_400_000;
/// Clients count on this many, so a voter that kept fewer would repeat their appends when it led.
const PROMISED_IDEMPOTENCY_KEYS: u64 = 1_000_000;
/// The largest chunk of a snapshot that a voter may ask for.
pub const MAX_SNAPSHOT_PAGE_BYTES: u64 = 8 * MIB;
/// On a small file system the reserve shrinks to this fraction of it, and segments with it.
const RESERVE_DIVISOR: u64 = 8;
const SEGMENTS_IN_RESERVE: u64 = 4;
/// However small the reserve is set, segments are sized for one that has room to copy this much.
const LEAST_SEGMENT_BYTES: u64 = 3 << 20;
/// One record lists all of a value's packs, in some 125 bytes each at worst. It must fit in a
/// frame, and be quick to apply. This many hold 5 GiB if they have 256 KiB each.
const PACKS_IN_VALUE: u64 = 20_480;
/// The most packs in a segment of video.
pub const PACKS_IN_SEGMENT: u64 = 4;

/// The `[tuning]` table of a server's configuration. Each key ends with the unit of its number. A
/// file may give another unit, as in `"6h"`, which the command line's crate converts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    // For operators. `docs/configuration.md` lists exactly these, and a test checks that.
    //
    /// How long a request may wait for a majority or for fragments before it gets a 503.
    pub request_timeout_ms: u64,
    /// How long a leader may be silent before the others elect a new one.
    pub election_timeout_ms: u64,
    /// When so many voters have restarted that there is no leader, how long the others wait for a
    /// silent one before they count it as one of the F failures. A server also waits this long for
    /// missing files to come back, before it rejoins.
    pub silence_limit_ms: u64,
    /// Whether a restarted voter that finds no leader waits for every voter, however long that
    /// takes. No old disk can then lose a write, but one dead voter keeps the rest from starting.
    pub wait_for_all_voters: bool,
    /// Whether a bare majority goes on after `silence_limit_ms` even if nothing shows that its disks are
    /// current, as after a power cut. One old disk can then lose writes.
    pub trust_disks_after_boot: bool,
    /// Whether a server starts although the previous release has left a prefix redundant. It is off since the
    /// encoders there would be refused. Turn it on if they may be: see `journal/decisions/no-contest.md`.
    pub start_beside_redundant_prefixes: bool,
    /// How long a server that is told to stop goes on taking requests, while it fails health
    /// checks.
    pub stop_notice_ms: u64,
    /// How long a stopping server then waits for the requests that are under way.
    pub stop_timeout_ms: u64,

    /// The rate of this server's network link, in Mbit/s. With 0 the server
    /// estimates it.
    pub link_mbit: u64,
    /// Admission control's target. While the requests in flight would take longer than this to
    /// finish, a new one queues for at most this long, and then gets `SlowDown`.
    pub queue_delay_ms: u64,
    /// The memory of the whole server. The command line's crate sets the next five in proportion to
    /// it, unless they are given.
    pub memory_bytes: u64,
    /// The memory for uploads. Beyond half of it, stalled uploads store what they have so far.
    /// Beyond all of it, writes get `SlowDown`.
    pub write_memory_bytes: u64,
    /// The memory for downloads. When it runs low, the read-ahead buffers of slow clients are
    /// evicted. Beyond it, reads get `SlowDown`.
    pub read_memory_bytes: u64,
    /// The memory for values that have been read, in case they are read again.
    pub cache_bytes: u64,
    /// The memory for the packs that this server has just written, which are about to be read.
    pub recent_bytes: u64,
    /// The memory for uploads that are read while they arrive. One may take a quarter of it. Beyond
    /// that, its readers wait for its commit.
    pub stream_memory_bytes: u64,

    /// The most that this server's shares may take. 0 means the whole file system.
    pub capacity_bytes: u64,
    /// The free space at which new values are refused. Of the reserve, new keys may use 2/8, repair
    /// 3/8 and compaction 5/8, so the last 3/8 are left for deletes. It is capped at 1/8 of the
    /// file system.
    pub reserve_bytes: u64,
    /// The lowest rate at which the scrub reads stored bytes back to verify their checksums. 0
    /// turns the scrub off.
    pub scrub_bytes_per_s: u64,
    /// While shares arrive faster than this, they are written past the page cache. 0 turns that off.
    pub direct_bytes_per_s: u64,
    /// The bytes of packs that are being rebuilt for this server at once. A quarter of this applies
    /// while clients write.
    pub repair_window_bytes: u64,
    /// The age at which a pack's values are merged into volumes.
    pub merge_after_ms: u64,

    /// The cap on history, which is the log's lines other than appends. The leader's setting
    /// counts, and it is capped at 1/8 of the leader's file system.
    pub history_bytes: u64,
    /// How many idempotency keys are remembered once they are ten minutes old. The leader's setting counts.
    pub idempotency_keys: u64,
    /// How long the Raft log is kept for a voter that is down, whatever its size, so that the voter
    /// needs no snapshot.
    pub log_grace_ms: u64,
    /// How long that log is kept at most. After `log_grace_ms` it is kept only while it is small
    /// compared with the index or the live values.
    pub log_keep_ms: u64,
    /// How fast a voter copies a snapshot, at most. Below that it takes what is spare.
    pub snapshot_bytes_per_s: u64,

    // Internal, from here on. Tests, benchmarks and `cluster up` set these, and operators should
    // not.
    //
    /// How often a server pings its set. A voter counts as down after 4 intervals of silence. Any
    /// other server pings a quarter of its set each time, and counts as down after 7. A server
    /// publishes its watermarks every 2 intervals. Each server expects its peers' pings at its own
    /// pace, so no file can set this.
    #[serde(skip)]
    pub ping_ms: u64,

    /// The size of a full pack. Larger values are cut into packs of this size, 20,480 at most.
    pub pack_bytes: u64,
    /// The longest that writes wait for others to share their batch, while earlier batches are in
    /// flight.
    pub pack_wait_ms: u64,
    /// How many writes a batch waits for, for each batch that is in flight.
    pub writes_per_batch_in_flight: u64,
    /// The most bytes of shares that a gateway has in flight.
    pub dispersal_bytes: u64,
    /// With F or F−1 servers down, a share is about as large as its pack. If F−1 copies of a pack
    /// come to this many bytes, the gateway sends each server only a part, and they exchange the
    /// rest.
    pub fan_out_bytes: u64,
    /// How many stragglers a write can always do without, beyond the servers known to be down. Each costs
    /// more bytes that are sent and later pruned. A gateway allows for more while holders are late.
    pub slack: u8,
    /// The shortest wait for stragglers beyond the `slack`, before the other servers are sent more
    /// layers.
    pub straggler_wait_ms: u64,
    /// The unit by which packs of several values are interleaved, rounded down to a power of two. With
    /// 0 none is: a read then takes fewer messages, but up to K times its bytes while servers are down.
    /// See `journal/decisions/interleaving.md`.
    pub interleave_bytes: u64,
    /// Smaller sets interleave nothing. With a fifth down, their reads take at most 1.6 times their bytes.
    pub interleave_from_servers: u64,
    /// Within `memory_bytes`, the values that this server has written stay until they take this many
    /// times `recent_bytes`. With 0, none stays for over 2.5 s.
    pub recent_growth: u64,
    /// Whether they stay beyond both, in the memory that its machine has free. Giving `memory_bytes`
    /// turns this off, unless it is given too.
    pub recent_in_free_memory: bool,
    /// The shortest wait for a fragment before a hedged read asks other servers too.
    pub hedge_ms: u64,

    /// How many servers of other sets this one reads from directly. Values on any others take one
    /// more hop.
    pub other_set_connections: u64,
    /// How long an unused connection to a server of another set is kept open.
    pub other_set_idle_ms: u64,
    /// How many changes to each other set's pack table a voter remembers. A server that has missed
    /// more loads the parts of the table that have changed, in pages of as many rows.
    pub change_log_rows: u64,

    /// If this is false when the cluster's second set is added, the first is drained from then on.
    /// `--dedicated-voters` sets it. Later it has no effect: `cluster drain 0` and its `--cancel`
    /// decide.
    pub first_set_holds_values: bool,
    /// The size of the ballast file, whose space a voter releases to its Raft log when something
    /// else has filled its disk. Half is for deletes, and the rest for elections, since reads need
    /// a leader.
    pub ballast_bytes: u64,
    /// The size of a file of shares. Several must fit in the reserve, so it is capped at 1/32 of
    /// the file system.
    pub segment_bytes: u64,
    /// How many files of shares a directory takes before another is used.
    pub directory_segments: u64,
    /// The longest that one pass of the scrub may take. It reads faster than `scrub_bytes_per_s` if
    /// it must.
    pub scrub_round_days: u64,
    /// How many packs a server handles in one step of loading, pruning or checking its pack table.
    pub upkeep_packs: u64,

    /// How long a pack must go without losing a value before it is compacted.
    pub compaction_idle_ms: u64,
    /// The dead bytes that each server tolerates in the packs that it compacts, on top of the
    /// proportional allowance.
    pub compaction_slack_bytes: u64,
    /// The size of a full volume: a pack that the compactor writes.
    pub volume_bytes: u64,
    /// The largest share of a volume. Volumes shrink to keep within it while servers are down, and
    /// in small sets.
    pub volume_share_bytes: u64,

    /// How many voters beyond a wide quorum a follower polls.
    pub read_spares: u64,
    /// How much of the Raft log is applied between checkpoints of the index, at most.
    pub checkpoint_bytes: u64,
    /// The most Raft log that is kept for a voter that is down.
    pub log_keep_bytes: u64,
    /// How much of the Raft log is kept in memory, and read at a restart. It is capped at
    /// `log_keep_bytes`, and at 1/64 of the file system.
    pub log_memory_bytes: u64,
    /// The most that one message of a snapshot carries: of a table, or of the list of tables.
    pub snapshot_page_bytes: u64,
    /// A snapshot is copied in passes. Once a pass takes no longer than this, the voter catches up
    /// from the log.
    pub snapshot_pass_ms: u64,
    /// The most bytes of obsolete index tables that a voter keeps for others who are copying a
    /// snapshot. It is capped at a quarter of the free space.
    pub snapshot_pin_bytes: u64,
    /// The longest that a voter keeps those tables.
    pub snapshot_pin_ms: u64,
    /// Expiry scans keys in ranges of about this many, each with its own time in the schedule. The
    /// leader's setting counts.
    pub expiry_run_keys: u64,
    /// Once the index is this large, the keys of Raft entries are looked up ahead of applying them.
    pub lookahead_from_bytes: u64,
    /// How many threads do those lookups, and so how many such reads the disk is given at once.
    pub lookahead_threads: u64,
    /// How much a leader may have uncommitted, beyond what it has lately committed. At 1 MB/s, a
    /// successor takes 6 s to send twelve copies of the default.
    pub uncommitted_bytes: u64,
    /// A leader that has work, and commits none of it for this long, gives way to another.
    pub resign_after_ms: u64,
    /// Whether a leader stays although it is far slower than its peers, or its disk holds it up. Only
    /// a test that must kill the leader itself turns it on: `journal/bugs/tests/test-failover-on-few-cores.md`.
    pub slow_leader_stays: bool,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            request_timeout_ms: 8000,
            election_timeout_ms: timers::ELECTION_TIMEOUT.as_millis() as u64,
            silence_limit_ms: timers::SILENCE_LIMIT.as_millis() as u64,
            wait_for_all_voters: false,
            trust_disks_after_boot: false,
            start_beside_redundant_prefixes: false,
            stop_notice_ms: 500,
            stop_timeout_ms: 10_000,
            link_mbit: 0,
            queue_delay_ms: 250,
            memory_bytes: 1024 * MIB,
            write_memory_bytes: 96 * MIB,
            read_memory_bytes: 128 * MIB,
            cache_bytes: 192 * MIB,
            recent_bytes: 96 * MIB,
            stream_memory_bytes: 256 * MIB,
            capacity_bytes: 0,
            reserve_bytes: 1024 * MIB,
            scrub_bytes_per_s: 4 * MIB,
            direct_bytes_per_s: 8 * MIB,
            repair_window_bytes: 32 * MIB,
            merge_after_ms: 3_600_000,
            history_bytes: 1024 * MIB,
            idempotency_keys: PROMISED_IDEMPOTENCY_KEYS,
            log_grace_ms: 10 * 60_000,
            log_keep_ms: 6 * 3_600_000,
            snapshot_bytes_per_s: TIB,

            ping_ms: 250,
            pack_bytes: 4 * MIB,
            pack_wait_ms: 60,
            writes_per_batch_in_flight: 3,
            dispersal_bytes: 80 * MIB,
            fan_out_bytes: 4 * MIB,
            slack: 1,
            straggler_wait_ms: 15,
            interleave_bytes: BLOCK_BYTES as u64,
            interleave_from_servers: 9,
            recent_growth: 8,
            recent_in_free_memory: true,
            hedge_ms: 20,
            other_set_connections: 1024,
            other_set_idle_ms: 600_000,
            change_log_rows: 32_768,
            first_set_holds_values: true,
            ballast_bytes: MIB / 2,
            segment_bytes: 64 * MIB,
            directory_segments: 1024,
            scrub_round_days: 28,
            upkeep_packs: 2048,
            compaction_idle_ms: 5000,
            compaction_slack_bytes: MIB / 4,
            volume_bytes: 64 * MIB,
            volume_share_bytes: 8 * MIB,
            read_spares: 1,
            checkpoint_bytes: 8 * MIB,
            log_keep_bytes: 256 * 1024 * MIB,
            log_memory_bytes: 64 * MIB,
            snapshot_page_bytes: MIB,
            snapshot_pass_ms: 5000,
            snapshot_pin_bytes: 65_536 * MIB,
            snapshot_pin_ms: 3_600_000,
            expiry_run_keys: 1024,
            lookahead_from_bytes: 1024 * MIB,
            lookahead_threads: 16,
            uncommitted_bytes: MIB / 2,
            resign_after_ms: 10_000,
            slow_leader_stays: false,
        }
    }
}

impl Settings {
    /// The keys that are meant for operators. All others are internal.
    pub const OPERATOR_KEYS: &[&str] = &[
        "request_timeout_ms",
        "election_timeout_ms",
        "silence_limit_ms",
        "wait_for_all_voters",
        "trust_disks_after_boot",
        "start_beside_redundant_prefixes",
        "stop_notice_ms",
        "stop_timeout_ms",
        "link_mbit",
        "queue_delay_ms",
        "memory_bytes",
        "write_memory_bytes",
        "read_memory_bytes",
        "cache_bytes",
        "recent_bytes",
        "stream_memory_bytes",
        "capacity_bytes",
        "reserve_bytes",
        "scrub_bytes_per_s",
        "direct_bytes_per_s",
        "repair_window_bytes",
        "merge_after_ms",
        "history_bytes",
        "idempotency_keys",
        "log_grace_ms",
        "log_keep_ms",
        "snapshot_bytes_per_s",
    ];

    /// Says what is wrong with these settings, if anything.
    pub fn check(&self) -> Result<(), String> {
        let limits = [
            ("request_timeout_ms", self.request_timeout_ms, 1, 3_600_000),
            ("election_timeout_ms", self.election_timeout_ms, 200, 3_600_000),
            ("uncommitted_bytes", self.uncommitted_bytes, MIB / 2, 16 * MIB),
            ("resign_after_ms", self.resign_after_ms, 10_000, 3_600_000),
            ("stop_notice_ms", self.stop_notice_ms, 0, 3_600_000),
            ("stop_timeout_ms", self.stop_timeout_ms, 0, 3_600_000),
            ("silence_limit_ms", self.silence_limit_ms, 1000, 3_600_000),
            ("memory_bytes", self.memory_bytes, 512 * MIB, 4 * TIB),
            ("link_mbit", self.link_mbit, 0, 10_000_000),
            ("pack_bytes", self.pack_bytes, 64, MAX_PACK_BYTES.into()),
            ("pack_wait_ms", self.pack_wait_ms, 0, 60_000),
            ("writes_per_batch_in_flight", self.writes_per_batch_in_flight, 0, 1 << 16),
            ("dispersal_bytes", self.dispersal_bytes, 1, 1024 * MIB),
            ("straggler_wait_ms", self.straggler_wait_ms, 1, 60_000),
            ("hedge_ms", self.hedge_ms, 1, 60_000),
            ("write_memory_bytes", self.write_memory_bytes, self.pack_bytes, u32::MAX.into()),
            ("read_memory_bytes", self.read_memory_bytes, self.pack_bytes, u32::MAX.into()),
            ("ballast_bytes", self.ballast_bytes, 0, 128 * MIB),
            ("queue_delay_ms", self.queue_delay_ms, 1, 3_600_000),
            ("segment_bytes", self.segment_bytes, 1024, 1024 * MIB),
            ("directory_segments", self.directory_segments, 1, 16_384),
            ("scrub_round_days", self.scrub_round_days, 1, 3650),
            ("repair_window_bytes", self.repair_window_bytes, 1, 1024 * MIB),
            ("upkeep_packs", self.upkeep_packs, 1, 1 << 18),
            ("compaction_idle_ms", self.compaction_idle_ms, 0, 3_600_000),
            ("volume_bytes", self.volume_bytes, 64, 64 * MIB),
            ("volume_share_bytes", self.volume_share_bytes, 64, 8 * MIB),
            ("other_set_idle_ms", self.other_set_idle_ms, 1000, 86_400_000),
            ("read_spares", self.read_spares, 0, 1000),
            ("expiry_run_keys", self.expiry_run_keys, 1, 1 << 16),
            ("lookahead_threads", self.lookahead_threads, 1, 256),
            ("change_log_rows", self.change_log_rows, 1, 1 << 18),
            ("log_keep_bytes", self.log_keep_bytes, 1, 4096 * 1024 * MIB),
            ("log_memory_bytes", self.log_memory_bytes, 1, 4096 * MIB),
            ("snapshot_page_bytes", self.snapshot_page_bytes, 1, MAX_SNAPSHOT_PAGE_BYTES),
            ("snapshot_bytes_per_s", self.snapshot_bytes_per_s, 1024, TIB),
            ("snapshot_pin_ms", self.snapshot_pin_ms, 1000, CENTURY_MS),
            ("snapshot_pin_bytes", self.snapshot_pin_bytes, 0, EIB),
            ("snapshot_pass_ms", self.snapshot_pass_ms, 0, CENTURY_MS),
            ("cache_bytes", self.cache_bytes, 0, TIB),
            ("recent_bytes", self.recent_bytes, 0, TIB),
            ("interleave_bytes", self.interleave_bytes, 0, MAX_UNIT_BYTES),
            ("interleave_from_servers", self.interleave_from_servers, 0, 1000),
            ("recent_growth", self.recent_growth, 0, 1000),
            ("stream_memory_bytes", self.stream_memory_bytes, 0, TIB),
            ("capacity_bytes", self.capacity_bytes, 0, EIB),
            ("reserve_bytes", self.reserve_bytes, 0, EIB),
            ("scrub_bytes_per_s", self.scrub_bytes_per_s, 0, TIB),
            ("direct_bytes_per_s", self.direct_bytes_per_s, 0, TIB),
            ("merge_after_ms", self.merge_after_ms, 0, CENTURY_MS),
            ("history_bytes", self.history_bytes, 4096, EIB),
            ("idempotency_keys", self.idempotency_keys, PROMISED_IDEMPOTENCY_KEYS, 1 << 40),
            ("log_grace_ms", self.log_grace_ms, 0, CENTURY_MS),
            ("log_keep_ms", self.log_keep_ms, 0, CENTURY_MS),
            ("fan_out_bytes", self.fan_out_bytes, 0, NEVER),
            ("slack", self.slack.into(), 0, 85),
            ("other_set_connections", self.other_set_connections, 0, 1 << 16),
            ("compaction_slack_bytes", self.compaction_slack_bytes, 0, TIB),
            ("checkpoint_bytes", self.checkpoint_bytes, 0, 4096 * MIB),
            ("lookahead_from_bytes", self.lookahead_from_bytes, 0, NEVER),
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

    /// The largest value that is treated as a segment of video: its packs are all dispersed at
    /// once, and are kept in memory for its readers.
    pub fn video_segment_bytes(&self) -> u64 {
        self.pack_bytes * PACKS_IN_SEGMENT
    }

    /// How much of the Raft log is kept in memory.
    pub fn log_tail_bytes(&self) -> u64 {
        self.log_memory_bytes.min(self.log_keep_bytes)
    }

    /// The most bytes of values that share a pack which must fit in one frame, table of contents
    /// and all.
    pub fn joined_bytes(&self) -> u64 {
        self.pack_bytes.min((MAX_PACK_BYTES - MAX_TABLE_BYTES).into())
    }

    /// The timeout for a step of a move, for which no client waits. With less, a busy disk would have every
    /// move written and then abandoned.
    pub fn upkeep_timeout(&self) -> Duration {
        self.request_timeout().max(Duration::from_secs(1))
    }

    /// How long a request may take before it gets a 503.
    pub fn request_timeout(&self) -> Duration {
        Duration::from_millis(self.request_timeout_ms)
    }

    /// Whether written values may take more than `memory_bytes`.
    pub fn uses_free_memory(&self) -> bool {
        self.recent_in_free_memory && self.recent_bytes * self.recent_growth > 0
    }

    /// The queueing delay at which admission control makes new requests wait.
    pub fn queue_delay(&self) -> Duration {
        Duration::from_millis(self.queue_delay_ms)
    }

    /// The time between two rounds of pings.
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

    /// The same, for one that has a segment of `segment_bytes`. Its copy must fit in the three eighths
    /// of the reserve that no share may take, even if the setting was lowered after it was written.
    pub fn reserve_beside(&self, total_bytes: u64, segment_bytes: u64) -> u64 {
        self.reserve_bytes.max(segment_bytes / 3 * 8).min(total_bytes / RESERVE_DIVISOR)
    }

    /// Smaller segments get smaller steps and less slack to match.
    pub fn share_options(&self, total_bytes: u64) -> ShareOptions {
        // Freeing a segment takes room to copy what is still held in it. A full disk has only its
        // reserve for that, and would stay full for ever if the copy did not fit.
        let quota_bytes = if self.capacity_bytes == 0 { u64::MAX } else { self.capacity_bytes };
        let total_bytes = total_bytes.min(quota_bytes);
        let reserve_bytes = self.reserve_beside(total_bytes, LEAST_SEGMENT_BYTES);
        let most_bytes = (reserve_bytes / SEGMENTS_IN_RESERVE).max(1024);
        let usual = ShareOptions::default();
        let segment_bytes = self.segment_bytes.min(most_bytes);
        ShareOptions {
            segment_bytes,
            step_bytes: usual.step_bytes.min(segment_bytes / 4),
            slack_bytes: usual.slack_bytes.min(segment_bytes / 64),
            directory_segments: self.directory_segments as usize,
            ..usual
        }
    }

    /// The record that adds the last of these sets to the cluster.
    pub fn add_set_record(&self, sizes: Numbering) -> Record {
        Record::AddLastSet { sizes, drains_first: !self.first_set_holds_values }
    }

    /// The limits on the replicated state that this server enforces when it leads.
    pub fn caps(&self) -> Caps {
        Caps { history_bytes: self.history_bytes, idempotency_keys: self.idempotency_keys }
    }
}
