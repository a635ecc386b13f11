//! Remembering in which history of the cluster the shares have been used.
//!
//! Every batch is *stamped* with how far the committed history had got, so that evidence is durable
//! with the shares, costs no sync, and cannot go missing without them. The history also grows after
//! the last batch, which is when its packs commit. So the latest stamp is also the *name* of an
//! empty file, the mark. That takes no blocks, and can be listed when nothing can be read.
//!
//! A stamp that is found on the disk is in *doubt*, until the server says what has become of that
//! history. Meanwhile new batches get the same stamp, so that another history never covers it.

use std::io::ErrorKind;

use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::Owner;
use shardwright_core::model::lineage::{Epoch, Lineage};
use shardwright_core::model::point::HistoryPoint;
use shardwright_core::model::seal::checksum;

use super::files::Files;
use super::{DIR, ShareOptions, ShareStore};
use crate::{Result, StoreError, note};

/// The greatest of a store's stamps is its latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryStamp {
    /// How often the store has left a history that was given up. The next may be shorter.
    switches: u32,
    point: HistoryPoint,
}

impl HistoryStamp {
    /// The name ends with a checksum, so that a corrupt one is detected.
    fn mark_name(self, Owner { cluster, server }: Owner) -> String {
        let HistoryStamp { switches, point: HistoryPoint { index, epoch, next_era } } = self;
        let stem = format!("{cluster:016x}-{server}-{switches:x}-{index:x}-{epoch:x}-{next_era:x}");
        format!("{stem}-{:x}.history", checksum(stem.as_bytes()))
    }

    fn of_mark(owner: Owner, name: &str) -> Option<HistoryStamp> {
        let mut fields = name.strip_suffix(".history")?.split('-').skip(2);
        let mut next = || u64::from_str_radix(fields.next()?, 16).ok();
        let stamp = HistoryStamp {
            switches: next()?.try_into().ok()?,
            point: HistoryPoint { index: next()?, epoch: next()?, next_era: next()? },
        };
        (stamp.mark_name(owner) == name).then_some(stamp)
    }
}

/// What is known in memory of a store's stamps.
#[derive(Default)]
pub struct Stamps {
    /// The stamp of new batches.
    pub current: Option<HistoryStamp>,
    latest_found: Option<HistoryStamp>,
    is_in_doubt: bool,
}

impl Stamps {
    /// Notes a stamp that has been read from the disk.
    pub fn note_found(&mut self, stamp: Option<HistoryStamp>) {
        if stamp > self.latest_found {
            self.latest_found = stamp;
            self.is_in_doubt = true;
            self.current = self.current.max(stamp);
        }
    }
}

/// The file whose name is a stamp.
#[derive(Default)]
pub struct HistoryMark {
    stamp: Option<HistoryStamp>,
    is_unsynced: bool,
    /// The paths of the files that it replaces, once it is durable.
    outdated: Vec<String>,
}

impl HistoryMark {
    /// Finds the mark, and tells `stamps` what it says. It changes nothing on the disk.
    pub fn find(files: &Files, options: ShareOptions, stamps: &mut Stamps) -> Result<HistoryMark> {
        let names = files.disk.list(DIR).map_err(|error| StoreError::io(DIR, error))?;
        let mut marks: Vec<_> =
            names.iter().filter_map(|name| HistoryStamp::of_mark(files.owner, name)).collect();
        marks.sort_unstable();
        let stamp = marks.pop();
        stamps.note_found(stamp);
        let mut outdated: Vec<_> = marks.into_iter().map(|it| path(files, it)).collect();
        if let Some((path, point)) = note_of_version_10(files, options) {
            stamps.note_found(Some(HistoryStamp { switches: 0, point }));
            outdated.push(path);
        }
        Ok(HistoryMark { stamp, is_unsynced: false, outdated })
    }

    fn set(&mut self, files: &Files, stamp: HistoryStamp) -> Result<()> {
        let new = path(files, stamp);
        match self.stamp.map(|old| files.disk.rename(&path(files, old), &new)) {
            Some(Ok(())) => {}
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => {
                return Err(StoreError::io(&new, error));
            }
            _ => files.create_empty(&new)?,
        }
        self.stamp = Some(stamp);
        self.is_unsynced = true;
        Ok(())
    }
}

fn path(files: &Files, stamp: HistoryStamp) -> String {
    format!("{DIR}/{}", stamp.mark_name(files.owner))
}

/// Until version 10 batches had no stamps, and each disk had a note instead. A drive may come back
/// long after its server's upgrade, so the migration of the data directory cannot convert those.
fn note_of_version_10(files: &Files, options: ShareOptions) -> Option<(String, HistoryPoint)> {
    let Owner { cluster, server } = files.owner;
    let path = match options.drive_id {
        Some(_) => "history".into(),
        None => format!("{DIR}/{cluster:016x}-{server}-shares.history"),
    };
    let (index, _, epoch): (u64, Vec<Epoch>, Epoch) =
        note::load(&*files.disk, files.owner, &path).ok()??;
    Some((path, HistoryPoint::of(&Lineage::ending(index, epoch))))
}

impl ShareStore {
    /// The latest stamp that has been found on the disk, for as long as it is in doubt. A file that
    /// comes back may begin a new doubt. No I/O.
    pub fn history_in_doubt(&self) -> Option<HistoryPoint> {
        let stamps = &self.index.lock().stamps;
        stamps.latest_found.filter(|_| stamps.is_in_doubt).map(|stamp| stamp.point)
    }

    /// Ends the doubt about a point. If its history has been given up, `successor` is a point of the
    /// one that takes its place. No I/O.
    pub fn end_doubt(&self, doubted: HistoryPoint, successor: Option<HistoryPoint>) {
        let stamps = &mut self.index.lock().stamps;
        if stamps.latest_found.is_some_and(|found| found.point == doubted) {
            stamps.is_in_doubt = false;
            if let Some((stamp, point)) = stamps.current.as_mut().zip(successor) {
                *stamp = HistoryStamp { switches: stamp.switches.saturating_add(1), point };
            }
        }
    }

    /// Stamps later batches with this point, unless the store is in doubt or has a later one. No I/O.
    pub fn follow_history(&self, point: HistoryPoint) {
        let stamps = &mut self.index.lock().stamps;
        if !stamps.is_in_doubt {
            let switches = stamps.current.map_or(0, |stamp| stamp.switches);
            stamps.current = stamps.current.max(Some(HistoryStamp { switches, point }));
        }
    }

    /// Brings the mark up to date, unless the store has never had a share. That outlasts the process
    /// at once, and a power cut after [`ShareStore::sync_history`].
    pub fn mark_history(&self) -> Result<()> {
        let mark = &mut *self.history_mark.lock();
        let stamp = self.index.lock().stamps.current.filter(|&stamp| Some(stamp) != mark.stamp);
        let is_used =
            || mark.stamp.is_some() || !mark.outdated.is_empty() || self.usage().disk_bytes > 0;
        stamp.filter(|_| is_used()).map_or(Ok(()), |stamp| mark.set(&self.files, stamp))
    }

    /// Makes the mark durable.
    pub fn sync_history(&self) -> Result<()> {
        let mark = &mut *self.history_mark.lock();
        if mark.is_unsynced {
            self.unless_failed(|| self.files.sync_names(super::names::Directory::TOP))?;
            mark.is_unsynced = false;
            mark.outdated.drain(..).try_for_each(|path| self.files.unlink(&path))?;
        }
        Ok(())
    }
}
