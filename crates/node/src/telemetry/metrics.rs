//! The gauges that are computed at each scrape. A server reports on itself and summarises its own
//! set, so the number of series does not grow with the cluster.

use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{GaugeVec, IntCounter};
use shardwright_api::{DriveState, DriveStatus, NodeState, Phase};
use shardwright_consensus::order::Role;
use shardwright_runtime::context::Context;
use shardwright_runtime::counters::{VALID, named};
use shardwright_runtime::divergence;
use shardwright_runtime::set_report;

use super::survey;
use crate::server::Server;

/// A scrape looks at no more packs than this, to count those that are out of reach.
const COUNTED_PACKS: usize = 1 << 16;

/// The metrics of this server, which has no `server` while it starts.
pub(crate) fn of_server(context: &Context, server: Option<&Server>) -> Vec<MetricFamily> {
    let mut snapshot = Snapshot(context.counters.collect());
    let out_of_reach = server.map_or(0, |server| server.holder.count_out_of_reach(COUNTED_PACKS));
    snapshot.of_set(context, out_of_reach);
    snapshot.of_report(context);
    snapshot.of_link(context);
    let leader = server.and_then(|server| server.order.leader());
    snapshot.flag("has_leader", "Whether this server knows of a leader.", leader.is_some());
    snapshot.flag("is_leader", "Whether it leads.", leader == Some(context.identity.me));
    let help = "Whether it, or a voter that it hears, has stopped for a diverged history.";
    snapshot.flag("history_diverged", help, divergence::problem(context).is_some());
    if let Some(server) = server {
        snapshot.of_order(server);
        snapshot.of_work(server);
    } else if let Some(position) = context.startup_status.halted_position.get() {
        snapshot.gauge("position", "The last position that it knows.", position);
    }
    snapshot.0
}

/// What each bucket holds, if this server is the leader. If every server exported these, 10,000
/// buckets and 1,000 servers would make twenty million series.
pub(crate) async fn of_buckets(context: &Context, server: Option<&Server>) -> Vec<MetricFamily> {
    let me = context.identity.me;
    let Some(server) = server.filter(|server| server.order.leader() == Some(me)) else {
        return Vec::new();
    };
    // The encoder refuses a metric that has no series.
    let buckets = survey::bucket_usage(server).await.filter(|buckets| !buckets.is_empty());
    let Some(buckets) = buckets else { return Vec::new() };
    let build = move || {
        let mut snapshot = Snapshot(Vec::new());
        let objects = buckets.iter().map(|it| ([&*it.name], it.objects as f64));
        snapshot.gauges("bucket_objects", "The objects in a bucket.", ["bucket"], objects);
        let bytes = buckets.iter().map(|it| ([&*it.name], it.bytes as f64));
        snapshot.gauges("bucket_bytes", "The sum of their sizes.", ["bucket"], bytes);
        let uploading = buckets.iter().filter(|it| it.uploads > 0);
        let bytes = uploading.map(|it| ([&*it.name], it.upload_bytes as f64));
        snapshot.gauges(
            "bucket_upload_bytes",
            "The bytes of its unfinished uploads.",
            ["bucket"],
            bytes,
        );
        let used = buckets.iter().filter_map(|it| Some(([&*it.name], it.share_of_quota()?)));
        snapshot.gauges(
            "bucket_quota_used_ratio",
            "How near it is to its quota.",
            ["bucket"],
            used,
        );
        let versioned = buckets.iter().filter(|it| it.versions > 0);
        let versions = versioned.clone().map(|it| ([&*it.name], it.versions as f64));
        snapshot.gauges("bucket_versions", "Its old versions and markers.", ["bucket"], versions);
        let bytes = versioned.map(|it| ([&*it.name], it.version_bytes as f64));
        snapshot.gauges("bucket_version_bytes", "The sum of their sizes.", ["bucket"], bytes);
        snapshot.0.retain(|family| !family.get_metric().is_empty());
        snapshot.0
    };
    context.computations.run(build).await
}

struct Snapshot(Vec<MetricFamily>);

impl Snapshot {
    fn of_set(&mut self, context: &Context, out_of_reach: u64) {
        let identity = context.identity;
        let set_report = set_report::gather(context);
        let id = identity.me.to_string();
        let set = identity.set().0.to_string();
        let labels = [&*id, &set, env!("CARGO_PKG_VERSION")];
        self.gauges("info", "Which server this is.", ["server", "set", "version"], [(labels, 1.)]);
        let states = [
            (NodeState::Up, "up"),
            (NodeState::Recovering, "recovering"),
            (NodeState::Down, "down"),
        ];
        self.gauges(
            "set_servers",
            "The servers of this one's set, as it sees them.",
            ["set", "state"],
            states.map(|(state, name)| ([&*set, name], set_report.count(state) as f64)),
        );
        self.gauges(
            "set_spare_failures",
            "How many more servers the set can lose: F, less those that are down or recovering.",
            ["set"],
            [([&*set], set_report.spare_failures(identity.shape).into())],
        );
        for (name, help, count) in [
            ("set_lost_packs", "Packs of which too few shares are left.", set_report.lost_packs()),
            (
                "set_unreachable_packs",
                "Packs that cannot be rebuilt without servers that do not answer.",
                set_report.unreachable_packs().max(out_of_reach),
            ),
            (
                "set_damaged_values",
                "Values that no choice of their shares gives.",
                set_report.damage.values,
            ),
        ] {
            self.gauges(name, help, ["set"], [([&*set], count as f64)]);
        }
    }

    fn of_report(&mut self, context: &Context) {
        let (report, _) = context.peers.report_of(context.identity.me);
        let me = report.status;
        let is_recovering = me.state != NodeState::Up;
        self.flag("recovering", "Whether it still counts as a failure.", is_recovering);
        self.flag(
            "lagging",
            "Whether it is seconds behind in applying the order.",
            report.is_lagging,
        );
        if let Some(pressure) = context.cpu_pressure.get() {
            let help = "The part of the last seconds in which a task waited for a processor.";
            self.gauges("cpu_pressure", help, [], [([], pressure)]);
        }
        self.flag("slow", "Whether it is far slower than its peers.", me.slow);
        self.flag("disk_full", "Whether it refuses new shares for lack of space.", me.full);
        self.flag("index_full", "Whether it is a voter with no room for more keys.", me.index_full);
        let is_waiting = context.room_waits.most_urgent().is_some();
        self.flag("waiting_for_room", "Whether a full disk is holding it up.", is_waiting);
        for (name, help, value) in [
            ("incarnation", "1, and one more for each disk it has lost.", me.incarnation.into()),
            ("disk_bytes", "The size of its data directory.", me.disk_bytes),
            ("disk_capacity_bytes", "The size of its file system or quota.", me.capacity_bytes),
            ("disk_free_bytes", "What is left of that.", me.free_bytes),
            ("repair_packs", "Packs of which it holds too little.", me.repair_packs),
            ("repair_bytes", "What it must still be sent for those.", me.repair_bytes),
            ("reclaim_bytes", "What pruning and compaction should yet free.", me.reclaim_bytes),
            ("unapplied_writes", "Writes that a restart has dropped.", me.unapplied_writes),
            ("unreadable_files", "Files of shares that it cannot read.", me.unreadable_files),
        ] {
            self.gauge(name, help, value);
        }
        for (name, help, value) in [
            ("repaired_bytes_total", "Shares that repair has sent it.", me.repaired_bytes),
            ("compacted_bytes_total", "Live values that it has moved.", me.compacted_bytes),
            ("written_bytes_total", "All writes to its files of shares.", me.written_bytes),
            ("damaged_shares_total", "Shares that it has found damaged.", me.damaged_shares),
        ] {
            let counter = IntCounter::with_opts(named(name, help)).expect(VALID);
            counter.inc_by(value);
            self.0.extend(counter.collect());
        }
        self.of_drives(&me.drives, report.headroom.flash_percent());
        if let Some(index) = me.index {
            self.gauge("index_bytes", "The size of this voter's index.", index.bytes);
            self.gauge("index_free_bytes", "How much more its disk can take.", index.free_bytes);
            let seconds = index.seconds_left.map_or(f64::INFINITY, |seconds| seconds as f64);
            let help = "How long that lasts at the rate of the last day.";
            self.gauges("index_room_seconds", help, [], [([], seconds)]);
        }
        let help = "Its usual round trip to its peers, or its disk's delay if that is more.";
        self.gauges("lag_seconds", help, [], [([], f64::from(report.lag_us) / 1e6)]);
    }

    fn of_drives(&mut self, drives: &[DriveStatus], flash_percent: u64) {
        let count = |state| drives.iter().filter(|drive| drive.state == state).count() as f64;
        let states = DriveState::ALL.map(|state| ([state.name()], count(state)));
        self.gauges("drives", "Its drives for volumes.", ["state"], states);
        let help = "The part that shares have taken of the flash that they could have, or 0 without drives.";
        self.gauges("flash_fill_ratio", help, [], [([], flash_percent as f64 / 100.)]);
        // The encoder refuses a metric that has no series.
        if drives.is_empty() {
            return;
        }
        let mut each = |name, help, value: fn(&DriveStatus) -> u64| {
            let series = drives.iter().map(|drive| ([&*drive.path], value(drive) as f64));
            self.gauges(name, help, ["drive"], series);
        };
        each("drive_failed", "Whether a drive is missing, hangs or gives errors.", |drive| {
            (drive.state == DriveState::Failed).into()
        });
        each("drive_bytes", "The size of a drive's files of shares.", |drive| drive.disk_bytes);
        each("drive_capacity_bytes", "The size of its file system.", |drive| drive.capacity_bytes);
        each("drive_free_bytes", "What is left of that.", |drive| drive.free_bytes);
    }

    fn of_order(&mut self, server: &Server) {
        let set_view = server.order.set_view();
        let set = server.context.identity.set();
        self.gauge("applied_index", "The last Raft entry that it knows.", set_view.applied);
        self.gauge("position", "The last position that it knows.", set_view.position.0);
        let is_refused = |adds_rows| server.order.room().check_write(adds_rows).is_err().into();
        self.gauges(
            "voters_refusing",
            "Whether it refuses such writes because the voters lack room.",
            ["writes"],
            [(["puts"], is_refused(true)), (["deletes"], is_refused(false))],
        );
        match server.order.role() {
            Role::Voter(voter) => {
                self.gauge("term", "This voter's Raft term.", voter.term());
                let help = "The Raft log that it keeps on disk for voters that lack it.";
                self.gauge("log_archive_bytes", help, voter.disk_budget().archive_bytes());
            }
            Role::Subscriber(subscriber) => self.gauge(
                "relay",
                "The id of this subscriber's relay.",
                subscriber.relay().0.into(),
            ),
        }
        let sizes = server.order.sizes();
        let shown = |(&set, &phase)| {
            sizes
                .get(&set)
                .map_or(phase, |it| it.shown_phase(set == set_view.catalog.voting.set, phase))
        };
        let phases: Vec<Phase> = set_view.catalog.phases.iter().map(shown).collect();
        let count = |phase| phases.iter().filter(|&&is| is == phase).count() as f64;
        let sets =
            [("active", Phase::Active), ("draining", Phase::Draining), ("voting", Phase::Voting)];
        let sets = sets.map(|(name, phase)| ([name], count(phase)));
        self.gauges("sets", "The cluster's sets.", ["phase"], sets);
        let label = set.0.to_string();
        let size = set_view.set.size;
        let is_draining =
            set_view.catalog.phases.get_key_value(&set).map(shown) == Some(Phase::Draining);
        for (name, help, value) in [
            ("set_live_bytes", "The live values that its set holds.", size.live_bytes),
            ("set_packs", "The packs that those lie in.", size.packs),
            ("set_draining", "Whether its set is being drained.", is_draining.into()),
        ] {
            self.gauges(name, help, ["set"], [([&*label], value as f64)]);
        }
    }

    fn of_link(&mut self, context: &Context) {
        let link = &context.peers.outbound;
        let help = "The rate at which this server sends at most, or 0 if it is not paced.";
        self.gauge("link_bytes_per_second", help, link.bytes_per_s().unwrap_or(0));
        let help = "How long a request that began now would wait for the link.";
        self.gauges("link_backlog_seconds", help, [], [([], link.queue_delay().as_secs_f64())]);
    }

    fn of_work(&mut self, Server { gateway, reader, streaming, holder, .. }: &Server) {
        let help = "Dead bytes in the packs that it is due to compact.";
        self.gauge("compaction_due_bytes", help, holder.compaction_due_bytes());
        let uses = [
            ("writes", gateway.memory_bytes()),
            ("reads", reader.memory_bytes()),
            ("cache", reader.cache_bytes()),
            ("recent", reader.recent.bytes()),
            ("streams", streaming.memory_bytes()),
        ];
        let uses = uses.map(|(name, bytes)| ([name], bytes as f64));
        self.gauges("memory_bytes", "Memory that holds values.", ["use"], uses);
    }

    fn flag(&mut self, name: &str, help: &str, is_so: bool) {
        self.gauge(name, help, is_so.into());
    }

    fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.gauges(name, help, [], [([], value as f64)]);
    }

    fn gauges<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        labels: [&str; N],
        series: impl IntoIterator<Item = ([&'a str; N], f64)>,
    ) {
        let gauges = GaugeVec::new(named(name, help), &labels).expect(VALID);
        series.into_iter().for_each(|(labels, value)| gauges.with_label_values(&labels).set(value));
        self.0.extend(gauges.collect());
    }
}
