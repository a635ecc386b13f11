//! Faults that change no byte of a server's own: reads that fail, files that are away for a while,
//! and another server's files in their place.
//!
//! They hit any number of servers, and make none of them count as harmed. So if a server destroys a
//! share in response, the audit of durability fails.

use bytes::Bytes;
use shardwright_core::model::ids::Owner;
use shardwright_core::model::seal::{Label, Sealed};
use shardwright_env::{MemoryDisk, ReadFault};
use shardwright_store::{Delivery, ShareOptions, ShareStore};

use super::Injector;
use crate::check::open_shares;
use crate::cluster::{Cluster, End, owner};
use crate::trace::{count, say};

/// What is added to the name of a file while it is away. No server looks at such a file.
const AWAY: &str = ".away";

/// Gives a disk its own files back, and takes away those of anyone else.
pub fn put_files_back(disk: &MemoryDisk, id: usize) {
    for (path, _) in disk.files() {
        if let Some(own_path) = path.strip_suffix(AWAY) {
            disk.move_file(&path, own_path);
        } else if path.starts_with("shares/") && !is_own_share_file(&path, id) {
            disk.lose_file(&path);
        }
    }
}

pub(super) fn is_own_share_file(path: &str, id: usize) -> bool {
    let Owner { cluster, server } = owner(id);
    path.starts_with("shares/") && path.contains(&format!("/{cluster:016x}-{server}-"))
}

/// Ends the absence of a server's files, and checks that it has left the foreign ones alone.
pub fn end_mix_up(cluster: &Cluster, id: usize) {
    let mut server = cluster.server(id);
    for (path, bytes) in std::mem::take(&mut server.foreign_files) {
        let is_intact = server.disk.contents(&path) == Some(bytes);
        assert!(is_intact || server.rotten, "destroyed: server {id} has changed {path}");
    }
    put_files_back(&server.disk, id);
}

impl Injector {
    pub(super) async fn fail_reads(&mut self, victims: Vec<usize>) {
        let victims = self.or_everyone("failing reads", victims);
        let chance = self.rng.pick(&[1.0, 1.0, 0.3, 0.02]);
        let (opens, reads) = self.rng.pick(&[(0.0, 1.0), (1.0, 0.0), (1.0, 1.0)]);
        let fault = ReadFault {
            under: self.rng.pick(&["shares/", "shares/", ""]),
            open_chance: opens * chance,
            read_chance: reads * chance,
        };
        say(format_args!("{victims:?} have {fault:?}"));
        for &id in &victims {
            self.put_out_of_reach(id);
            // An index or a Raft log that cannot be read counts as damaged while that lasts.
            let strikes_voter = fault.under.is_empty() && self.cluster.set_of(id) == 0;
            self.cluster.server(id).has_been_unreadable |= strikes_voter && fault.read_chance > 0.0;
            self.cluster.disk(id).set_read_fault(Some(fault));
            self.cluster.server(id).disk_failures += 1;
        }
        self.perhaps_restart(&victims).await;
        self.linger(8000).await;
        for id in victims {
            self.cluster.disk(id).set_read_fault(None);
            self.cluster.server(id).disk_failures -= 1;
        }
    }

    pub(super) async fn hide_shares(&mut self, victims: Vec<usize>) {
        let victims = self.or_everyone("files that vanish and return", victims);
        let chance = self.rng.pick(&[1.0, 0.3]);
        victims.iter().for_each(|&id| self.hide(id, chance));
        self.perhaps_restart(&victims).await;
        self.linger(8000).await;
        victims.iter().for_each(|&id| end_mix_up(&self.cluster, id));
    }

    /// Mounts the wrong shares. They are of the same packs, and differ in their owner and bytes.
    pub(super) async fn swap_shares(&mut self, victims: &[usize]) {
        for &id in victims {
            let other_cluster = Owner { cluster: owner(id).cluster + 1, ..owner(id) };
            let other_owner = self.rng.pick(&[other_cluster, owner(id + 1)]);
            let (disk, theirs) = (self.cluster.disk(id), self.forge_shares(id, other_owner));
            // A server that has yet to start has no directory to mount them on.
            if !disk.files().iter().any(|(path, _)| path.starts_with("shares/")) {
                continue;
            }
            count("fault: another server's shares");
            end_mix_up(&self.cluster, id);
            self.hide(id, 1.0);
            for (path, _) in theirs.files() {
                let bytes = theirs.contents(&path).expect("it is listed");
                disk.plant_file(&path, &bytes);
                self.cluster.server(id).foreign_files.push((path, bytes));
            }
        }
        self.perhaps_restart(victims).await;
        self.linger(8000).await;
        victims.iter().for_each(|&id| end_mix_up(&self.cluster, id));
    }

    fn forge_shares(&mut self, id: usize, owner: Owner) -> MemoryDisk {
        let (real, disk) = (open_shares(self.cluster.disk(id).copy(), id), MemoryDisk::new(0));
        let forged = ShareStore::open(disk.shared(), owner, 0, ShareOptions::tiny());
        let forged = forged.expect("an empty disk");
        for pack in real.packs() {
            let Some(fragment) = real.read(pack, 0, 0..usize::MAX) else { continue };
            let bytes: Bytes = fragment.bytes.iter().map(|byte| !byte).collect();
            let layers = vec![Sealed::new(Label { pack, owner, layer: 0 }, bytes)];
            forged.append(&[Delivery { pack, first_layer: 0, layers }]).expect("a sound disk");
        }
        disk
    }

    /// Takes away each of a server's files of shares with this chance.
    fn hide(&mut self, id: usize, chance: f64) {
        self.put_out_of_reach(id);
        let disk = self.cluster.disk(id);
        for (path, _) in disk.files() {
            if is_own_share_file(&path, id) && !path.ends_with(AWAY) && self.rng.chance(chance) {
                say(format_args!("s{id} misses {path}"));
                disk.move_file(&path, &format!("{path}{AWAY}"));
            }
        }
    }

    fn put_out_of_reach(&self, id: usize) {
        let mut server = self.cluster.server(id);
        server.may_stop = true;
        server.missed_shares = true;
    }

    fn or_everyone(&mut self, what: &str, victims: Vec<usize>) -> Vec<usize> {
        if self.rng.chance(0.4) {
            count(&format!("fault: {what}, on every server"));
            return self.cluster.ids().collect();
        }
        self.tally(what, &victims);
        victims
    }

    async fn perhaps_restart(&mut self, victims: &[usize]) {
        if self.rng.chance(0.4) {
            let end = self.rng.pick(&[End::Kill, End::PowerCut]);
            self.outage(victims, end, |_, _| {}).await;
        }
    }
}
