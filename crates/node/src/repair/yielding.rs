//! Which repairs yield to clients, and the loop that sets their [pace](super::pace).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardwright_core::model::ids::ServerId;
use shardwright_core::model::stored::Format;
use shardwright_core::policy::health::Work;
use shardwright_core::prune::planner::RepairTask;
use shardwright_env::Moment;
use shardwright_runtime::rpc::message::Notice;

use super::Repairer;
use super::pace::{Pace, STEP};
use super::strain::Strain;

/// The watermarks take about this long to show that the newest packs are covered. So a server that has just
/// begun to owe packs does not hurry yet.
const VOUCHING: Duration = Duration::from_millis(1250);
/// Clients count as writing for this long after a share of theirs has come.
const WRITING: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Yielding {
    pace: Pace,
    /// Whether clients are writing to this set.
    is_busy: bool,
    /// Whether this server has counted as a failure for longer than [`VOUCHING`].
    is_overdue: bool,
    /// The servers that it has helped since the last step.
    askers: BTreeSet<ServerId>,
}

pub(super) async fn run(repairer: Arc<Repairer>) {
    let Repairer { context, holder, yielding, .. } = &*repairer;
    let (env, peers) = (&context.env, &context.peers);
    let (mut strain, mut written_bytes) = (Strain::default(), 0);
    let (mut written_at, mut owes_since) = (None, None);
    loop {
        let (now, strain) = (env.now(), strain.measure(context, holder.disk_lag()));
        // A server that is returning is sent no shares, so it goes by what the gateways say.
        let misses_writes = peers.is_returning()
            && peers.write_classes().iter().any(|classes| classes.live || classes.bulk);
        if std::mem::replace(&mut written_bytes, holder.clients_bytes()) < written_bytes
            || misses_writes
        {
            written_at = Some(now);
        }
        // A slow server is sent no shares.
        let is_slow = !peers.can_do(context.identity.me, Work::Optional);
        let is_busy =
            written_at.is_some_and(|at| now < at + WRITING) || is_slow && !holder.is_quiet();
        owes_since = owes_since.or(Some(now)).filter(|_| holder.owes_shares());
        let backlog = holder.backlog_rate();
        let askers = {
            let mut yielding = yielding.lock();
            yielding.is_busy = is_busy;
            yielding.is_overdue = owes_since.is_some_and(|at| now >= at + VOUCHING);
            yielding.pace.note_backlog(backlog);
            yielding.pace.step(now, strain, written_bytes);
            std::mem::take(&mut yielding.askers)
        };
        if is_busy && peers.level() >= Format::V13 {
            let percent = (strain * 100.0) as u8;
            askers.into_iter().for_each(|asker| _ = peers.notify(asker, Notice::Strain(percent)));
        }
        env.tick(STEP).await;
    }
}

impl Repairer {
    /// Takes in what a helper says of its strain.
    pub(crate) fn hear_strain(&self, helper: ServerId, percent: u8) {
        let pace = &mut self.yielding.lock().pace;
        pace.hear(self.context.env.now(), helper, f64::from(percent) / 100.0);
    }

    pub(super) fn note_asker(&self, asker: ServerId) {
        self.yielding.lock().askers.insert(asker);
    }

    /// The others' repairs yield, so a server that counts as a failure does not wait for those to lower a floor.
    pub(super) fn in_the_others_stead(&self) -> Vec<RepairTask> {
        let Yielding { is_busy, is_overdue, .. } = *self.yielding.lock();
        if is_busy && is_overdue { self.holder.unforgiven() } else { Vec::new() }
    }

    /// A server that is short of room repairs in a fixed order, so all of that is urgent if any is.
    fn yields(&self, want: &RepairTask) -> bool {
        let Yielding { is_busy, is_overdue, .. } = *self.yielding.lock();
        let is_in_the_way = !self.has_ample_room.load(Ordering::Relaxed);
        is_busy && !(is_overdue && (is_in_the_way || self.holder.is_counted_on_for(want)))
    }

    /// When the pace lets this pack begin, unless it may begin now.
    pub(super) fn held_until(&self, want: &RepairTask) -> Option<Moment> {
        let due = || {
            let (pace, now) = (&mut self.yielding.lock().pace, self.context.env.now());
            Some(pace.due(now)).filter(|&due| due > now)
        };
        self.yields(want).then(due).flatten()
    }

    pub(super) fn charge(&self, want: &RepairTask, is_invited: bool) {
        if self.yields(want) {
            let (pace, len) = (&mut self.yielding.lock().pace, want.pack.len.into());
            pace.charge(self.context.env.now(), crate::holder::weight_of(len), is_invited);
        }
    }
}
