//! The fault budget while a voter's disk has forgotten something and may not know it.
//!
//! Promise 1 then allows F failures in all: the harmed disks, and the servers that stay silent for
//! long enough to count as down. Faults are drawn without regard to this. When too many servers have
//! been silent for too long, every fault that lasts is ended early, before they count as down.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;

use crate::cluster::Cluster;
use crate::trace::{count, say};
use crate::world::Pid;

/// The silence that is allowed to any number of servers. The servers' own limit must also leave
/// time for a supervisor to restart them, and for them to load their disks.
pub const SHORT_SILENCE: Duration = Duration::from_millis(1000);
/// A server must be in touch for this long to end its silence, or it may not have been heard.
const CONTACT: Duration = Duration::from_millis(600);
const TICK: Duration = Duration::from_millis(25);

/// Tells the faults when they must end. Clones are handles on the same one.
#[derive(Clone, Default)]
pub struct Reprieve(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    is_granted: bool,
    waiters: Vec<oneshot::Sender<()>>,
}

/// A time in which one run of a misleading server cannot count on hearing a peer.
#[derive(Clone, Copy)]
struct Silence {
    first: Duration,
    last: Duration,
}

impl Reprieve {
    pub fn is_granted(&self) -> bool {
        self.0.lock().is_granted
    }

    pub async fn granted(&self) {
        if !self.is_granted() {
            let (grant, granted) = oneshot::channel();
            self.0.lock().waiters.push(grant);
            granted.await.expect("the sender is kept until it is used");
        }
    }

    /// Grants a reprieve for as long as the budget is overdrawn. It never returns.
    pub async fn watch(&self, cluster: &Cluster) {
        let mut silences = BTreeMap::new();
        loop {
            cluster.sleep(TICK).await;
            let is_overdrawn = failures(cluster, &mut silences) > cluster.shape.faults().into();
            if is_overdrawn && !self.is_granted() {
                say(format_args!("too many voters are harmed or silent, so the faults end early"));
                count("fault: ended early, to keep to the budget");
            }
            self.0.lock().is_granted = is_overdrawn;
            if is_overdrawn {
                let waiters = std::mem::take(&mut self.0.lock().waiters);
                waiters.into_iter().for_each(|grant| _ = grant.send(()));
            }
        }
    }
}

/// The voters that are harmed, or have been silent for long towards one that may mislead.
fn failures(cluster: &Cluster, silences: &mut BTreeMap<(Pid, usize), Silence>) -> usize {
    let now = cluster.world.now();
    for listener in cluster.members(0).filter(|&id| cluster.may_mislead(id)) {
        let Some((pid, _)) = cluster.process(listener) else { continue };
        for peer in cluster.members(0).filter(|&peer| peer != listener) {
            if !is_responsive(cluster, peer) || cluster.wires.are_parted(listener, peer) {
                silences.entry((pid, peer)).or_insert(Silence { first: now, last: now }).last = now;
            }
        }
    }
    silences.retain(|_, silence| now - silence.last < CONTACT);
    let is_long_silent = |id| {
        silences
            .iter()
            .any(|(&(_, peer), silence)| peer == id && now - silence.first > SHORT_SILENCE)
    };
    cluster.members(0).filter(|&id| cluster.is_harmed(id) || is_long_silent(id)).count()
}

/// A server with a slow disk may take any time to learn what its own log holds.
fn is_responsive(cluster: &Cluster, id: usize) -> bool {
    let runs = cluster.process(id).is_some_and(|(pid, _)| !cluster.world.is_paused(pid));
    runs && cluster.server(id).timing.lock().disk_drags == 0
}
