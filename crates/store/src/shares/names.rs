//! The names of the files under `shares/`.
//!
//! ```text
//! CLUSTER-SERVER-NUMBER-RUN.segment    a segment
//! CLUSTER-SERVER-NUMBER-RUN.suspect    an empty file: a read of that segment has failed
//! CLUSTER-SERVER-0-0.hints             copies of the footers in its directory: see `hints`
//! CLUSTER-SERVER-COUNT-!COUNT.progress an empty file: see the `progress` module
//! CLUSTER-SERVER-NUMBER-LAST.scrub     an empty file: see the `scrub` module
//! 0001/, 0002/, …                      more segments, once `shares/` itself is full
//! ```
//!
//! Each name starts with its [`Owner`], so that another server's directory is recognised without
//! reading a byte of it. A segment's name ends with a tag, part of which is drawn at each start. So
//! a new segment never gets the name of one that is missing, and may yet come back. The rest of the
//! tag gives its [`origin`](super::origin). A segment is valid in any of the directories, so whoever
//! puts one back need not know where it was.

use shardwright_core::model::ids::{Owner, ServerId};
use shardwright_env::Disk;

use super::DIR;
use crate::{Result, StoreError};

/// Links may form a loop, so a search goes no deeper than this.
const MAX_STRAY_DEPTH: usize = 8;

/// The kinds of file under `shares/`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Segment,
    Suspect,
    Hints,
    Progress,
    Scrub,
}

impl Kind {
    const ALL: [Kind; 5] = [Kind::Segment, Kind::Suspect, Kind::Hints, Kind::Progress, Kind::Scrub];

    fn extension(self) -> &'static str {
        match self {
            Kind::Segment => "segment",
            Kind::Suspect => "suspect",
            Kind::Hints => "hints",
            Kind::Progress => "progress",
            Kind::Scrub => "scrub",
        }
    }
}

/// `shares/` itself, or one of the numbered directories in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Directory(pub u32);

impl Directory {
    pub const TOP: Directory = Directory(0);

    pub fn path(self) -> String {
        if self == Directory::TOP { DIR.into() } else { format!("{DIR}/{:04}", self.0) }
    }

    fn parse(name: &str) -> Option<Directory> {
        let directory = Directory(name.parse().ok()?);
        (directory.path() == format!("{DIR}/{name}")).then_some(directory)
    }

    /// The name that sorts first in this directory. Its hint file has that name.
    pub fn first_name(self) -> Name {
        Name { directory: self, number: 0, tag: 0 }
    }
}

/// A file's directory, and the two numbers in its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub directory: Directory,
    pub number: u64,
    pub tag: u64,
}

impl Name {
    pub fn path(self, owner: Owner, kind: Kind) -> String {
        format!("{}/{}", self.directory.path(), self.file_name(owner, kind))
    }

    fn file_name(self, Owner { cluster, server }: Owner, kind: Kind) -> String {
        format!(
            "{cluster:016x}-{server}-{:010}-{:016x}.{}",
            self.number,
            self.tag,
            kind.extension()
        )
    }
}

fn parse(directory: Directory, file_name: &str) -> Option<(Owner, Kind, Name)> {
    let (stem, extension) = file_name.split_once('.')?;
    let kind = Kind::ALL.into_iter().find(|kind| kind.extension() == extension)?;
    let &[cluster, server, number, tag] = &stem.split('-').collect::<Vec<_>>()[..] else {
        return None;
    };
    let hex = |digits| u64::from_str_radix(digits, 16).ok();
    let owner = Owner { cluster: hex(cluster)?, server: ServerId(server.parse().ok()?) };
    let name = Name { directory, number: number.parse().ok()?, tag: hex(tag)? };
    (name.file_name(owner, kind) == file_name).then_some((owner, kind, name))
}

/// The contents of one directory. Names that the store would not have made are ignored.
#[derive(Default)]
pub struct Listed {
    pub files: Vec<(Kind, Name)>,
    /// Its numbered subdirectories, sorted. Only those of `shares/` itself are used.
    pub directories: Vec<Directory>,
    /// The other versions of segments that [`OsDisk`](crate::OsDisk) has kept, with their paths.
    pub displaced: Vec<(Name, String)>,
}

impl Listed {
    pub fn named(&self, kind: Kind) -> impl Iterator<Item = Name> {
        self.files.iter().filter(move |it| it.0 == kind).map(|&(_, name)| name)
    }
}

pub fn list(disk: &dyn Disk, owner: Owner, directory: Directory) -> Result<Listed> {
    let path = directory.path();
    let mut listed = Listed::default();
    for file_name in disk.list(&path).map_err(|error| StoreError::io(&path, error))? {
        match parse(directory, &file_name) {
            Some((found, kind, name)) if found == owner => listed.files.push((kind, name)),
            Some((found, kind, name)) => {
                return Err(StoreError::Foreign { path: name.path(found, kind), owner: found });
            }
            None if let Some((former, _)) = file_name.split_once(".displaced-")
                && let Some((found, Kind::Segment, name)) = parse(directory, former)
                && found == owner =>
            {
                listed.displaced.push((name, format!("{path}/{file_name}")));
            }
            None => listed.directories.extend(Directory::parse(&file_name)),
        }
    }
    listed.directories.sort_unstable();
    Ok(listed)
}

/// Looks in and below the directory at `path` for a file that is named after one of the owner's
/// segments, but that no listing finds: it is in the wrong place, was renamed, or is a copy's draft.
pub fn find_stray(disk: &dyn Disk, owner: Owner, path: &str) -> Option<String> {
    let prefix = format!("{:016x}-{}-", owner.cluster, owner.server);
    let numbered = path.rsplit('/').next().and_then(Directory::parse).unwrap_or_default();
    let is_listed = path == numbered.path();
    disk.list(path).ok()?.into_iter().find_map(|name| {
        let inner = if path.is_empty() { name.clone() } else { format!("{path}/{name}") };
        if !name.contains(&prefix) {
            let may_descend = inner.matches('/').count() < MAX_STRAY_DEPTH;
            return may_descend.then(|| find_stray(disk, owner, &inner)).flatten();
        }
        let is_stray = match parse(numbered, &name) {
            Some((_, kind, _)) => kind == Kind::Segment && !is_listed,
            None => ![".hints", ".label", ".history"].iter().any(|it| name.contains(it)),
        };
        is_stray.then_some(inner)
    })
}

/// The files of all directories. It stops early once `is_enough` says so.
pub fn list_all(
    disk: &dyn Disk,
    owner: Owner,
    is_enough: impl Fn(&Listed) -> bool,
) -> Result<Listed> {
    let mut all = list(disk, owner, Directory::TOP)?;
    for directory in all.directories.clone() {
        if is_enough(&all) {
            break;
        }
        let Listed { files, displaced, .. } = list(disk, owner, directory)?;
        all.files.extend(files);
        all.displaced.extend(displaced);
    }
    Ok(all)
}
