//! The metrics that are counted as things happen. Every series is created at start-up, so counting
//! is one atomic add.

use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{
    Counter, CounterVec, Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, Opts,
};
use shardwright_api::WriteClass;
use shardwright_env::Lane;
use shardwright_erasure::Shape;

const BUCKETS_S: [f64; 12] = [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1., 2.5, 5.];
/// The message for a failure to create a metric, which only a programming error can cause.
pub const VALID: &str = "our metrics' names, labels and buckets are valid";

/// One server's counters and histograms. The help text in [`Counters::new`] describes each.
#[allow(missing_docs, reason = "each metric has its help text")]
pub struct Counters {
    all: Vec<Box<dyn Collector>>,
    pub cover_time: Histogram,
    pub order_time: Histogram,
    pub sync_time: Histogram,
    /// One counter for each level.
    pub covers: Vec<IntCounter>,
    pub late_covers: IntCounter,
    pub admitted_bytes: ByClass<IntCounter>,
    pub held_back_bytes: ByClass<IntCounter>,
    pub held_back_seconds: ByClass<Counter>,
    pub bulk_pause_seconds: Counter,
    pub fan_out_packs: IntCounter,
    pub guest_packs: IntCounter,
    pub passed_packs: IntCounter,
    pub abandoned_volumes: IntCounter,
    pub merged_bytes: IntCounter,
    pub searched_pages: IntCounter,
    pub cache_hits: IntCounter,
    pub cache_misses: IntCounter,
    pub hedges: IntCounter,
    pub column_decodes: IntCounter,
    pub share_decodes: IntCounter,
    pub miscoded_reads: IntCounter,
    pub memory_errors: IntCounter,
    /// How often this server, as the leader, has come to the end of the index in comparing the voters' states.
    pub compared_indexes: IntCounter,
    pub verified_moves: IntCounter,
    pub cross_checked_packs: IntCounter,
    pub peer_reads: ByCause,
    pub share_read_bytes: ByCause,
    pub elections: IntCounter,
    pub snapshot_bytes_sent: IntCounter,
    pub snapshot_bytes_received: IntCounter,
    pub relay_requests: IntCounter,
    pub early_lookups: IntCounter,
    pub expiry_reads: IntCounter,
    pub relay_changes: IntCounter,
    pub loaded_packs: IntCounter,
    pub streamed_uploads: IntCounter,
    pub stream_overflows: IntCounter,
    pub stream_sent_bytes: IntCounter,
    pub provisional_bytes: IntCounter,
    pub provisional_reads: IntCounter,
    pub broken_provisional_reads: IntCounter,
}

/// A count of reads, kept separately for clients and for repair and compaction.
pub struct ByCause {
    clients: IntCounter,
    upkeep: IntCounter,
}

impl ByCause {
    /// The counter for reads that come on this lane.
    pub fn of(&self, lane: Lane) -> &IntCounter {
        if lane == Lane::Background { &self.upkeep } else { &self.clients }
    }
}

/// A count that is kept separately for live writes and bulk writes.
pub struct ByClass<C> {
    live: C,
    bulk: C,
}

impl<C> ByClass<C> {
    fn new(labelled: impl Fn(&[&str]) -> C) -> ByClass<C> {
        let [live, bulk] = [WriteClass::Live, WriteClass::Bulk].map(|it| labelled(&[it.name()]));
        ByClass { live, bulk }
    }

    /// The counter for this class of write.
    pub fn of(&self, class: WriteClass) -> &C {
        if class == WriteClass::Live { &self.live } else { &self.bulk }
    }
}

impl Counters {
    /// Creates every series, at zero.
    pub fn new(shape: Shape) -> Counters {
        let mut all = Maker::default();
        let stages = all.histograms(
            "write_stage_seconds",
            "How long a pack took to be covered, and a record to be ordered and applied.",
            &["stage"],
        );
        let covers = all.counters(
            "covers_total",
            "Packs that this server dispersed, by the depth of their cover.",
            &["level"],
        );
        let cache =
            all.counters("cache_lookups_total", "Extents sought in the cache.", &["result"]);
        let decodes = all.counters(
            "decodes_total",
            "Reads that had to decode: from other fragments' columns, or from all layers of shares.",
            &["from"],
        );
        let syncs = all.histograms(
            "share_sync_seconds",
            "How long the shares that arrived together took to be written and synced.",
            &[],
        );
        let held_back_seconds = all.keep(CounterVec::new(
            named("held_back_seconds_total", "How long writes waited to be admitted, summed."),
            &["class"],
        ));
        Counters {
            admitted_bytes: all
                .by_class("admitted_bytes_total", "Bytes of values that this gateway took in."),
            held_back_bytes: all.by_class(
                "held_back_bytes_total",
                "Bytes of values that had to wait for other writes before they were admitted.",
            ),
            held_back_seconds: ByClass::new(|class| held_back_seconds.with_label_values(class)),
            bulk_pause_seconds: all.keep(Counter::with_opts(named(
                "bulk_pause_seconds_total",
                "The pauses that bulk writes made because they queued beside live ones, summed.",
            ))),
            cover_time: stages.with_label_values(&["cover"]),
            order_time: stages.with_label_values(&["order"]),
            sync_time: syncs.with_label_values::<&str>(&[]),
            covers: (0..=shape.faults())
                .map(|level| covers.with_label_values(&[level.to_string()]))
                .collect(),
            late_covers: all.counter(
                "late_covers_total",
                "Covers that took further layers, because more servers straggled than the slack.",
            ),
            fan_out_packs: all.counter(
                "fan_out_packs_total",
                "Packs that the last K servers passed among themselves.",
            ),
            passed_packs: all.counter("passed_packs_total", "Packs that a peer dispersed for this gateway while it was slow."),
            guest_packs: all
                .counter("guest_packs_total", "Packs that this gateway wrote to another set."),
            abandoned_volumes: all.counter(
                "abandoned_volumes_total",
                "Volumes that were given up, since too many servers failed to take their shares.",
            ),
            merged_bytes: all
                .counter("merged_bytes_total", "Old values that it has copied into larger packs."),
            searched_pages: all.counter(
                "searched_pages_total",
                "Pages of the index that it has searched, for values that their packs do not list.",
            ),
            cache_hits: cache.with_label_values(&["hit"]),
            cache_misses: cache.with_label_values(&["miss"]),
            hedges: all
                .counter("hedges_total", "Times that a read was late, and others were asked."),
            column_decodes: decodes.with_label_values(&["columns"]),
            share_decodes: decodes.with_label_values(&["shares"]),
            miscoded_reads: all.counter(
                "miscoded_reads_total",
                "Reads whose fragments all passed their checksums, but gave a value that failed its own.",
            ),
            compared_indexes: all.counter(
                "index_comparisons_total",
                "Passes over the voters' indexes that this server has finished as the leader, in which every voter answered and none differed.",
            ),
            memory_errors: all.counter(
                "memory_errors_total",
                "Times that bytes had changed in this server's memory, or were coded wrongly. None was stored or served.",
            ),
            verified_moves: all.counter(
                "verified_moves_total",
                "New packs whose shares this server found right, before values were moved into them.",
            ),
            cross_checked_packs: all.counter(
                "cross_checked_packs_total",
                "Stored packs whose shares this server has compared with each other, in the background.",
            ),
            peer_reads: all.by_cause(
                "peer_reads_total",
                "Requests for bytes of values or shares that this server got, also from itself.",
            ),
            share_read_bytes: all
                .by_cause("share_read_bytes_total", "Bytes of shares that it read to answer them."),
            elections: all
                .counter("elections_total", "Times that this voter has come to know a leader."),
            snapshot_bytes_sent: all
                .counter("snapshot_sent_bytes_total", "Bytes of tables sent to other voters."),
            snapshot_bytes_received: all
                .counter("snapshot_received_bytes_total", "Bytes of tables copied from them."),
            relay_requests: all.counter(
                "relay_requests_total",
                "Requests that this voter has served for subscribers.",
            ),
            early_lookups: all.counter(
                "early_lookups_total",
                "Uncached keys that were looked up ahead of applying.",
            ),
            expiry_reads: all.counter(
                "expiry_reads_total",
                "Keys that were read to see whether they had expired.",
            ),
            relay_changes: all
                .counter("relay_changes_total", "Times this subscriber turned to another relay."),
            loaded_packs: all.counter(
                "loaded_packs_total",
                "Rows of the pack table that this server has loaded, after a start or an absence.",
            ),
            streamed_uploads: all
                .counter("streamed_uploads_total", "Puts to this server that readers could follow."),
            stream_overflows: all.counter(
                "stream_overflows_total",
                "Streamed uploads that did not fit in its memory, so that readers had to wait for their commit.",
            ),
            stream_sent_bytes: all.counter("stream_sent_bytes_total", "Bytes of streamed uploads that it sent to other servers."),
            provisional_bytes: all.counter("provisional_bytes_total", "Bytes of streamed uploads that it gave to readers."),
            provisional_reads: all
                .counter("provisional_reads_total", "Reads of uploads that were still arriving."),
            broken_provisional_reads: all.counter(
                "broken_provisional_reads_total",
                "Those that were cut, since their upload failed, lost or could not be reached.",
            ),
            all: all.0,
        }
    }

    /// The present value of every series.
    pub fn collect(&self) -> Vec<MetricFamily> {
        self.all.iter().flat_map(|metric| metric.collect()).collect()
    }
}

/// Creates metrics, and keeps a list of them for [`Counters::collect`].
#[derive(Default)]
struct Maker(Vec<Box<dyn Collector>>);

impl Maker {
    fn counter(&mut self, name: &str, help: &str) -> IntCounter {
        self.keep(IntCounter::with_opts(named(name, help)))
    }

    fn counters(&mut self, name: &str, help: &str, labels: &[&str]) -> IntCounterVec {
        self.keep(IntCounterVec::new(named(name, help), labels))
    }

    fn by_cause(&mut self, name: &str, help: &str) -> ByCause {
        let counters = self.counters(name, help, &["for"]);
        let [clients, upkeep] = ["clients", "upkeep"].map(|it| counters.with_label_values(&[it]));
        ByCause { clients, upkeep }
    }

    fn by_class(&mut self, name: &str, help: &str) -> ByClass<IntCounter> {
        let counters = self.counters(name, help, &["class"]);
        ByClass::new(|class| counters.with_label_values(class))
    }

    fn histograms(&mut self, name: &str, help: &str, labels: &[&str]) -> HistogramVec {
        let options = HistogramOpts::from(named(name, help)).buckets(BUCKETS_S.into());
        self.keep(HistogramVec::new(options, labels))
    }

    fn keep<M: Collector + Clone + 'static>(&mut self, metric: prometheus::Result<M>) -> M {
        let metric = metric.expect(VALID);
        self.0.push(Box::new(metric.clone()));
        metric
    }
}

/// The options of a metric whose name gets the prefix `shardwright_`.
pub fn named(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("shardwright")
}
