//! The names of the files under `shares/`.
//!
//! ```text
//! CLUSTER-SERVER-NUMBER-RUN.segment    a segment
//! CLUSTER-SERVER-NUMBER-RUN.suspect    an empty file: a read of that segment has failed
//! CLUSTER-SERVER-COUNT-!COUNT.progress an empty file: see the `progress` module
//! ```
//!
//! Each name starts with its [`Owner`], so that another server's directory is recognised without
//! reading a byte of it. A segment's name ends with a random number that is drawn at each start.
//! So a new segment never gets the name of one that is missing, and may yet come back.

use shardwright_core::ids::{Owner, ServerId};
use shardwright_host::Disk;

use super::DIR;
use crate::{Result, StoreError};

/// What a file is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Segment,
    Suspect,
    Progress,
}

impl Kind {
    fn extension(self) -> &'static str {
        match self {
            Kind::Segment => "segment",
            Kind::Suspect => "suspect",
            Kind::Progress => "progress",
        }
    }
}

/// The two numbers that tell a file from its owner's others of the same kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub number: u64,
    pub tag: u64,
}

impl Name {
    pub fn path(self, Owner { cluster, server }: Owner, kind: Kind) -> String {
        let Name { number, tag } = self;
        format!("{DIR}/{cluster:016x}-{server}-{number:010}-{tag:016x}.{}", kind.extension())
    }
}

fn parse(file_name: &str) -> Option<(Owner, Kind, Name)> {
    let (stem, extension) = file_name.split_once('.')?;
    let kinds = [Kind::Segment, Kind::Suspect, Kind::Progress];
    let kind = kinds.into_iter().find(|kind| kind.extension() == extension)?;
    let &[cluster, server, number, tag] = &stem.split('-').collect::<Vec<_>>()[..] else {
        return None;
    };
    let hex = |digits| u64::from_str_radix(digits, 16).ok();
    let owner = Owner { cluster: hex(cluster)?, server: ServerId(server.parse().ok()?) };
    let name = Name { number: number.parse().ok()?, tag: hex(tag)? };
    (name.path(owner, kind) == format!("{DIR}/{file_name}")).then_some((owner, kind, name))
}

/// The files that are there, oldest segments first. Names of any other form are passed over.
pub fn list(disk: &dyn Disk, owner: Owner) -> Result<Vec<(Kind, Name)>> {
    let file_names = disk.list(DIR).map_err(|error| StoreError::io(DIR, error))?;
    let own = |(found, kind, name): (Owner, Kind, Name)| match found == owner {
        true => Ok((kind, name)),
        false => Err(StoreError::Foreign { path: name.path(found, kind), owner: found }),
    };
    file_names.iter().filter_map(|file_name| parse(file_name)).map(own).collect()
}
