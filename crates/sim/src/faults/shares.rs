//! Servers that lose some or all of their shares permanently, and keep the rest of their disks.
//!
//! Such a server counts as faulty until a process that started after the loss reports `up`. A false
//! claim excuses nothing: it frees the budget for the next loss, and makes the audit of durability
//! count on that server again.

use std::collections::BTreeMap;

use super::Injector;
use super::files::is_own_share_file;
use crate::cluster::{Cluster, End, ShareLoss};
use crate::rng::SimRng;
use crate::trace::{count, say};

/// The path and the bytes of each of a server's files of shares, at one moment.
pub type OldShares = BTreeMap<String, Vec<u8>>;

pub fn copy_shares(cluster: &Cluster, id: usize) -> OldShares {
    let disk = cluster.disk(id);
    let paths = disk.files().into_iter().filter(|(path, _)| is_own_share_file(path, id));
    paths.filter_map(|(path, _)| Some((path.clone(), disk.contents(&path)?))).collect()
}

/// Removes each of a server's files of shares with this chance. One that is among the `old` files
/// goes back to what it was then.
pub fn lose_shares(cluster: &Cluster, id: usize, chance: f64, old: &OldShares) {
    let (mut server, mut rng) = (cluster.server(id), cluster.world.with_rng(SimRng::fork));
    server.share_loss = Some(ShareLoss::SinceStart);
    (server.may_stop, server.missed_shares) = (true, true);
    for (path, _) in server.disk.files() {
        if is_own_share_file(&path, id) && rng.chance(chance) {
            say(format_args!("s{id} loses {path}"));
            server.disk.lose_file(&path);
            old.get(&path).inspect(|bytes| server.disk.plant_file(&path, bytes));
        }
    }
}

impl Injector {
    pub(super) async fn lose_shares(&mut self, mut victims: Vec<usize>) {
        let (cluster, is_rollback) = (self.cluster.clone(), self.rng.chance(0.3));
        let mut old = BTreeMap::new();
        if is_rollback {
            old.extend(victims.iter().map(|&id| (id, copy_shares(&cluster, id))));
            self.linger(4000).await;
        }
        self.keep_to_budget(&mut victims);
        let chance = self.rng.pick(&[1.0, 1.0, 0.3]);
        let lose = |cluster: &Cluster, id| {
            lose_shares(cluster, id, chance, old.get(&id).unwrap_or(&OldShares::new()));
        };
        let end = self.rng.pick(&[End::Kill, End::PowerCut]);
        if is_rollback || self.rng.chance(0.7) {
            count(if is_rollback { "fault: old copy of the shares" } else { "fault: lost shares" });
            self.outage(&victims, end, lose).await;
        } else {
            count("fault: shares lost by a running server");
            victims.iter().for_each(|&id| lose(&cluster, id));
            self.linger(8000).await;
            self.outage(&victims, end, |_, _| {}).await;
        }
    }
}
