//! Files that replace those which a waiting playlist names, as an encoder's do if it is restarted in an outage.
//! A delete counts as one.
//!
//! Such a file follows the earlier playlists that name it, or their readers would get the wrong video. So that there is
//! no cycle, no playlist that came before it waits for it, or for anything that came after it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use shardwright_s3::proxying::whole_files;

use super::{Name, TOGETHER, directory_of, hash};
use crate::tape::Tape;

#[derive(Default)]
pub struct Replacing {
    /// The playlists that are not settled, by the hash of their credential and directory, and by their count.
    versions: BTreeMap<(u64, u64), Version>,
    /// The credential and the count of each file that replaces another.
    files: BTreeSet<([u8; 32], u64)>,
}

struct Version {
    tape: Tape,
    /// The hashes of the files that it names, in order. Only a playlist that has had to wait is ever read.
    named: OnceLock<Vec<u64>>,
}

impl Replacing {
    pub fn add_playlist(&mut self, name: &Name, tape: &Tape) {
        self.versions.insert(key_of(name), Version { tape: tape.clone(), named: OnceLock::new() });
    }

    /// Says whether it replaces another. A playlist that came just before a put may name that very file, and have passed it.
    pub fn add_file(&mut self, name: &Name, (tape, is_delete): (&Tape, bool)) -> bool {
        let is_older = |it: &Version| is_delete || it.tape.came_at() + TOGETHER < tape.came_at();
        if self.above(name).any(|it| is_older(it) && it.may_name(name, is_delete)) {
            self.files.insert((name.0, name.2));
        }
        self.files.contains(&(name.0, name.2))
    }

    pub fn remove(&mut self, name: &Name) {
        self.versions.remove(&key_of(name));
        self.files.remove(&(name.0, name.2));
    }

    /// An earlier playlist that names this file.
    pub fn one_that_names(&self, name: &Name, is_delete: bool) -> Option<Tape> {
        self.above(name).find(|it| it.may_name(name, is_delete)).map(|it| it.tape.clone())
    }

    /// Whether such a file has come after this playlist, and no later than the write with this count.
    pub fn has_one_between(&self, (sender, _, own): &Name, count: u64) -> bool {
        *own < count && self.files.range((*sender, *own)..=(*sender, count)).next().is_some()
    }

    /// The earlier playlists in a file's directory and above, each directory's latest first.
    fn above(&self, (sender, path, count): &Name) -> impl Iterator<Item = &Version> {
        let places = path.match_indices('/').map(move |(at, _)| hash((sender, &path[..=at])));
        let versions =
            places.flat_map(|place| self.versions.range((place, 0)..(place, *count)).rev());
        versions.map(|(_, version)| version)
    }
}

impl Version {
    /// A delete has no body, so it comes whole while a full spool holds a playlist back.
    fn may_name(&self, name: &Name, is_delete: bool) -> bool {
        self.names(name) || is_delete && !self.tape.is_whole() && !self.tape.awaits_client()
    }

    fn names(&self, (_, path, _): &Name) -> bool {
        let read = || {
            let text = self.tape.text_so_far();
            let words = whole_files(&text).filter(|_| text.starts_with("#EXTM3U"));
            Vec::from_iter(BTreeSet::from_iter(words.map(|word| hash(&*word))))
        };
        let file = hash(&path.as_bytes()[directory_of(path).len()..]);
        self.tape.is_whole() && self.named.get_or_init(read).binary_search(&file).is_ok()
    }
}

fn key_of((sender, path, count): &Name) -> (u64, u64) {
    (hash((sender, directory_of(path))), *count)
}
