//! What happens to drives, beside all the other faults.
//!
//! Only a drive that dies or rots loses bytes, so only that is kept to F servers of a set. The other faults
//! may strike any number, and the audit of durability still counts on those drives.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::DriveState;
use shardwright_core::model::ids::{PackId, SetId};
use shardwright_env::{DiskImage, MemoryDisk};
use shardwright_store::drive::{LABEL, RETIRING, read_label, write_label};
use shardwright_store::{ShareOptions, ShareStore};

use super::Injector;
use crate::check::{Holdings, open_shares};
use crate::cluster::{Cluster, owner};
use crate::drives::{Bay, state_of};
use crate::rng::SimRng;
use crate::trace::{count, say};
use crate::world::Pid;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Dies,
    DiesBeforeACommit,
    ReturnsRotten,
    Hangs,
    GivesErrors,
    FailsASync,
    Fills,
    IsUnmounted,
    IsSwapped,
    IsRetired,
    IsAdded,
}

/// A server, and the number of one of its bays.
type Place = (usize, usize);

fn with_bay<T>(cluster: &Cluster, (id, bay): Place, act: impl FnOnce(&mut Bay) -> T) -> T {
    let bays = cluster.bays(id);
    act(&mut bays.all()[bay])
}

impl Injector {
    /// Injects faults of drives until the time is up, and returns once all of them are over.
    pub(super) async fn harass_drives(mut self) {
        use Fault::*;
        let others = [
            Dies,
            Hangs,
            GivesErrors,
            FailsASync,
            Fills,
            IsUnmounted,
            IsSwapped,
            IsRetired,
            IsAdded,
        ];
        let mut mix = others.map(|fault| (fault, self.rng.pick(&[0, 1, 3]))).to_vec();
        mix.extend([(DiesBeforeACommit, 3), (ReturnsRotten, 3)]);
        let mut faults = Vec::new();
        while self.cluster.world.now() < self.until {
            if !self.early_end.is_signalled() {
                let fault = self.rng.weighted(&mix);
                for id in self.victims() {
                    let strike = self.fork().strike_drive(id, fault);
                    faults.push(self.cluster.world.launch(strike));
                }
            }
            let left = self.until.saturating_sub(self.cluster.world.now());
            self.cluster.sleep(self.rng.millis(20..=4000).min(left)).await;
        }
        join_all(faults).await;
    }

    /// Reserves a working drive of a server for one fault.
    fn take_drive(&mut self, id: usize) -> Option<Place> {
        let bays = self.cluster.bays(id);
        let bays = &mut *bays.all();
        let is_free = |bay: &Bay| !bay.is_taken && bay.disk.contents(RETIRING).is_none();
        let free = (0..bays.len()).filter(|&at| is_free(&bays[at]) && !bays[at].is_retired());
        let bay = self.rng.try_pick(&free.collect::<Vec<_>>())?;
        bays[bay].is_taken = true;
        Some((id, bay))
    }

    async fn strike_drive(mut self, id: usize, fault: Fault) {
        let Some(place) = self.take_drive(id) else { return };
        let cluster = self.cluster.clone();
        let disk = with_bay(&cluster, place, |bay| bay.disk.clone());
        say(format_args!("fault: drive {} of s{id}: {fault:?}", place.1));
        count(&format!("fault: a drive {fault:?}"));
        match fault {
            Fault::Dies if self.destroy(place) => return,
            Fault::DiesBeforeACommit if self.destroy_before_commit(place).await => return,
            Fault::ReturnsRotten if self.return_rotten(place).await => return,
            Fault::Dies | Fault::DiesBeforeACommit | Fault::ReturnsRotten => {}
            Fault::Hangs => {
                // A server that starts meanwhile waits a little for it, so it counts as slow.
                cluster.server(id).disk_failures += 1;
                with_bay(&cluster, place, |bay| bay.is_hung = true);
                self.linger(20_000).await;
                with_bay(&cluster, place, |bay| bay.is_hung = false);
                cluster.server(id).disk_failures -= 1;
            }
            Fault::GivesErrors => {
                disk.die_after(self.rng.spread(0..=30));
                self.linger(8000).await;
                if disk.is_dead() {
                    with_bay(&cluster, place, |bay| bay.disconnect(true));
                }
                disk.die_after(u32::MAX.into());
            }
            Fault::FailsASync => {
                disk.fail_sync_after(self.rng.spread(0..=5));
                self.linger(8000).await;
                disk.fail_sync_after(u32::MAX.into());
            }
            Fault::Fills => {
                let other_bytes = disk.other_bytes();
                disk.set_other_bytes(0);
                disk.set_capacity(Some(disk.used_bytes() + self.rng.spread(0..=20_000)));
                self.linger(8000).await;
                disk.set_capacity(None);
                disk.set_other_bytes(other_bytes);
            }
            Fault::IsUnmounted => {
                with_bay(&cluster, place, |bay| {
                    bay.is_mounted = false;
                    bay.disconnect(true);
                });
                self.linger(8000).await;
                with_bay(&cluster, place, |bay| bay.is_mounted = true);
            }
            Fault::IsSwapped => {
                if let Some(other) = self.take_drive(id) {
                    let theirs = with_bay(&cluster, other, |bay| bay.disk.clone());
                    for (place, disk) in [(place, theirs), (other, disk)] {
                        with_bay(&cluster, place, |bay| {
                            bay.disconnect(false);
                            bay.disk = disk;
                        });
                    }
                    // While one of the paths hangs, the server cannot notice that its drive has left.
                    cluster.server(id).disk_failures += 1;
                    with_bay(&cluster, other, |bay| bay.is_hung = true);
                    self.linger(8000).await;
                    with_bay(&cluster, other, |bay| (bay.is_hung, bay.is_taken) = (false, false));
                    cluster.server(id).disk_failures -= 1;
                }
            }
            Fault::IsRetired => disk.plant_file(RETIRING, &[]),
            Fault::IsAdded => cluster.bays(id).add(owner(id), &mut self.rng),
        }
        with_bay(&cluster, place, |bay| bay.is_taken = false);
    }

    /// Destroys a drive's contents if the budget allows that, and returns whether it did.
    fn destroy(&mut self, place: Place) -> bool {
        let is_lost = self.lose(place);
        if is_lost {
            self.replace_later(place);
        }
        is_lost
    }

    fn replace_later(&mut self, place: Place) {
        let replacing = replace(self.cluster.clone(), place, self.rng.fork());
        self.cluster.world.spawn(Pid::HARNESS, replacing);
    }

    /// Like [`Injector::destroy`], but no new drive follows.
    fn lose(&mut self, place @ (id, _): Place) -> bool {
        let cluster = self.cluster.clone();
        let mut victims = vec![id];
        self.keep_to_budget(&mut victims);
        // A report from before this loss must not be taken for the end of it.
        let path = with_bay(&cluster, place, |bay| bay.path.clone());
        let state = cluster.own_status(id).and_then(|status| state_of(&status, &path));
        if !victims.contains(&id) || state == Some(DriveState::Failed) {
            return false;
        }
        say(format_args!("s{id} loses {path}"));
        count("fault: lost drive");
        with_bay(&cluster, place, erase);
        true
    }

    /// Takes a drive away until its shares have been repaired, and then brings it back rotten for a
    /// while. The server must keep every share that it had without it.
    async fn return_rotten(&mut self, place @ (id, _): Place) -> bool {
        let cluster = self.cluster.clone();
        let rotten = with_bay(&cluster, place, |bay| bay.disk.durable_copy());
        if !self.lose(place) {
            return false;
        }
        while cluster.is_harmed(id) && self.has_time() {
            cluster.sleep(Duration::from_millis(100)).await;
        }
        let mut victims = vec![id];
        self.keep_to_budget(&mut victims);
        if victims.contains(&id) && !cluster.is_harmed(id) {
            count("fault: a repaired drive returns rotten");
            let mut good = readable_packs(&cluster, id, MemoryDisk::durable_copy);
            rot_drive(&rotten, id);
            with_bay(&cluster, place, |bay| {
                bay.disk.restore(&rotten.image());
                (bay.is_rotten, bay.lock) = (true, None);
            });
            // A server trusts the drive that it has had the longest, so often the others come later.
            let is_first = self.rng.chance(0.7);
            let others = std::iter::from_fn(|| self.take_drive(id)).collect::<Vec<_>>();
            let late = if is_first { &others[..] } else { &[] };
            for &other in late {
                with_bay(&cluster, other, |bay| {
                    bay.is_mounted = false;
                    bay.disconnect(false);
                });
            }
            let looks = self.rng.within(1..=10);
            self.watch_shares(place, &mut good, looks).await;
            for other in others {
                with_bay(&cluster, other, |bay| (bay.is_mounted, bay.is_taken) = (true, false));
            }
            self.watch_shares(place, &mut good, 20).await;
            while reports_an_earlier_loss(&cluster, place) {
                cluster.sleep(Duration::from_millis(20)).await;
            }
            with_bay(&cluster, place, erase);
        }
        self.replace_later(place);
        true
    }

    /// Checks five times a second that a server keeps these packs, unless another fault harms it.
    async fn watch_shares(
        &mut self,
        place @ (id, _): Place,
        good: &mut BTreeSet<PackId>,
        looks: u64,
    ) {
        let cluster = self.cluster.clone();
        for _ in 0..looks {
            cluster.sleep(Duration::from_millis(200)).await;
            with_bay(&cluster, place, |bay| bay.is_rotten = false);
            let is_otherwise_harmed = cluster.is_harmed(id);
            with_bay(&cluster, place, |bay| bay.is_rotten = true);
            if is_otherwise_harmed || !self.has_time() {
                return good.clear();
            }
            *good = &*good & &live_packs(&cluster);
            // Removals are not synced, so a copy of what is durable would hide them.
            let readable = readable_packs(&cluster, id, MemoryDisk::copy);
            if let Some(pack) = good.difference(&readable).next() {
                panic!("not durable: s{id} has dropped its good share of {pack} for a rotten one");
            }
        }
    }

    fn has_time(&self) -> bool {
        self.cluster.world.now() < self.until && !self.early_end.is_signalled()
    }

    /// Waits until a drive has stored the share of an uncommitted pack, and then destroys it. The
    /// pack's gateway is paused meanwhile, so that the server can recover before the pack commits.
    async fn destroy_before_commit(&mut self, place @ (id, _): Place) -> bool {
        let cluster = self.cluster.clone();
        let disk = with_bay(&cluster, place, |bay| bay.disk.clone());
        let mut used_bytes = disk.used_bytes();
        let gateway = loop {
            cluster.sleep(Duration::from_millis(2)).await;
            if cluster.world.now() >= self.until || self.early_end.is_signalled() {
                return false;
            }
            if std::mem::replace(&mut used_bytes, disk.used_bytes()) < used_bytes {
                let packs = open_shares(disk.copy(), id).packs();
                let mut gateways = packs.iter().filter_map(|&pack| gateway_of(&cluster, id, pack));
                if let Some((pid, _)) = gateways.find_map(|gateway| cluster.process(gateway)) {
                    break pid;
                }
            }
        };
        if cluster.world.is_paused(gateway) || !self.destroy(place) {
            return false;
        }
        count("fault: lost drive, with the share of an uncommitted pack");
        cluster.world.pause(gateway);
        for _ in 0..30 {
            if self.has_time() && cluster.is_harmed(id) {
                cluster.sleep(Duration::from_millis(100)).await;
            }
        }
        cluster.world.resume(gateway);
        true
    }
}

/// Closes a drive's segments and damages all but their footers, so that opening it finds nothing wrong.
pub fn rot_drive(disk: &MemoryDisk, id: usize) {
    let drive_id = read_label(disk, owner(id)).ok().flatten().map(|label| label.id);
    let options = ShareOptions { drive_id, ..ShareOptions::tiny() };
    ShareStore::open(disk.shared(), owner(id), 0, options).expect("a copy has no faults");
    for (path, _) in disk.files().iter().filter(|it| it.0.ends_with(".segment")) {
        // A footer ends with its own offset.
        let bytes = disk.contents(path).expect("it is listed");
        let footer = bytes.last_chunk().map_or(0, |&last| u64::from_le_bytes(last));
        (0..footer.min(bytes.len() as u64)).step_by(29).for_each(|at| disk.flip_bit(path, at, 0));
    }
}

/// Whether a server has opened a drive again since its last report, which still says that the drive
/// has failed. That report would be taken for the end of the drive's next loss.
fn reports_an_earlier_loss(cluster: &Cluster, place @ (id, _): Place) -> bool {
    let (path, is_open) = with_bay(cluster, place, |bay| (bay.path.clone(), bay.is_open()));
    let state = cluster.own_status(id).and_then(|status| state_of(&status, &path));
    is_open && state == Some(DriveState::Failed)
}

fn erase(bay: &mut Bay) {
    bay.disk.restore(&DiskImage::default());
    (bay.is_lost, bay.is_rotten, bay.lock) = (true, false, None);
}

pub fn live_packs(cluster: &Cluster) -> BTreeSet<PackId> {
    let oracle = cluster.oracle.lock();
    let extents = oracle.contents.live().flat_map(|(_, (position, _))| &oracle.extents[&position]);
    extents.map(|extent| extent.pack).collect()
}

/// The live packs of which a server has an intact layer 0 on any of its disks.
pub fn readable_packs(
    cluster: &Cluster,
    id: usize,
    copy: fn(&MemoryDisk) -> MemoryDisk,
) -> BTreeSet<PackId> {
    let Holdings(stores) = Holdings::open(cluster, id, copy);
    let is_readable =
        |&pack: &PackId| stores.iter().any(|it| it.read(pack, 0, 0..usize::MAX).is_some());
    live_packs(cluster).into_iter().filter(is_readable).collect()
}

/// The other server that may still commit a pack of which server `id` has a share.
fn gateway_of(cluster: &Cluster, id: usize, pack: PackId) -> Option<usize> {
    if cluster.oracle.lock().value_bytes.contains_key(&pack) {
        return None;
    }
    let meta = cluster.meta()?;
    let session =
        meta.sets.get(&SetId(cluster.set_of(id) as u16))?.sessions.get(&pack.batch.session)?;
    Some(usize::from(session.server.0)).filter(|&gateway| gateway != id)
}

/// Labels a new drive in place of a dead one, some time after the server has recovered without it.
async fn replace(cluster: Arc<Cluster>, place @ (id, _): Place, mut rng: SimRng) {
    while with_bay(&cluster, place, |bay| bay.is_lost) {
        cluster.sleep(Duration::from_millis(500)).await;
    }
    cluster.sleep(rng.millis(0..=3000)).await;
    count("operator: replaced a drive");
    with_bay(&cluster, place, |bay| {
        assert!(bay.disk.contents(LABEL).is_none(), "mistaken: a server has labelled a drive");
        write_label(&bay.disk, owner(id), rng.bits()).expect("a fresh disk");
        bay.is_taken = false;
    });
}
