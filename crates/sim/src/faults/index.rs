//! A voter's `index/` is rolled back, while its Raft log is not.

use std::collections::BTreeMap;

use shardwright_env::MemoryDisk;

use super::Injector;
use crate::cluster::End;
use crate::trace::{count, say};

/// The paths and bytes of the files in an `index/`.
#[derive(Clone, PartialEq, Eq)]
pub struct IndexFiles(BTreeMap<String, Vec<u8>>);

impl IndexFiles {
    pub fn of(disk: &MemoryDisk) -> IndexFiles {
        let paths = disk.files().into_iter().map(|(path, _)| path);
        let read = |path: String| Some((path.clone(), disk.contents(&path)?));
        IndexFiles(paths.filter(|path| path.starts_with("index/")).filter_map(read).collect())
    }

    /// Replaces the disk's index files with these.
    pub fn mount_on(&self, disk: &MemoryDisk) {
        IndexFiles::of(disk).0.keys().for_each(|path| disk.lose_file(path));
        self.copy_to(disk);
    }

    /// Adds these to the disk's index files, and overwrites any of the same name.
    fn copy_to(&self, disk: &MemoryDisk) {
        self.0.iter().for_each(|(path, bytes)| disk.plant_file(path, bytes));
    }
}

impl Injector {
    /// Restores an older copy, or copies it over the present one, whether or not the server runs.
    pub(super) async fn restore_index(&mut self, id: usize) {
        let disk = self.cluster.disk(id);
        let mut old = IndexFiles::of(&disk);
        // A running server would not notice an old manifest coming back, and so would keep it.
        old.0.retain(|path, _| !path.ends_with(".manifest"));
        self.linger(10_000).await;
        let mut victims = vec![id];
        self.keep_to_budget(&mut victims);
        if !victims.contains(&id) || IndexFiles::of(&disk).0.is_empty() {
            return;
        }
        say(format_args!("s{id} gets an older copy of its index"));
        count("fault: older copy of an index");
        self.cluster.server(id).rotten = true;
        if self.rng.chance(0.5) {
            old.mount_on(&disk)
        } else {
            old.copy_to(&disk)
        }
        if self.rng.chance(0.5) {
            self.outage(&[id], End::Kill, |_, _| {}).await;
        }
    }
}
