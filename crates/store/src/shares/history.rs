//! Remembering in which history of the cluster the shares have been used.
//!
//! Every batch is *stamped* with how far the committed history had got, so that evidence is durable
//! with the shares, costs no sync, and cannot go missing without them. The history also grows after
//! the last batch, which is when its packs commit. So the latest stamp is also kept in a small
//! file, the *mark*. That is overwritten in place, which takes no new block and renames nothing.
//!
//! A stamp that is found on the disk is in *doubt*, until the server says what has become of that
//! history. Meanwhile new batches get the same stamp, so that another history never covers it.

use std::io::ErrorKind;

use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::Owner;
use shardwright_core::model::lineage::{Epoch, Lineage};
use shardwright_core::model::point::HistoryPoint;

use super::files::Files;
use super::names::Directory;
use super::{DIR, ShareOptions, ShareStore};
use crate::frame::{self, Place};
use crate::{Result, StoreError, note};

/// The greatest of a store's stamps is its latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryStamp {
    /// How often the store has changed histories. The next one may be the shorter.
    switches: u32,
    point: HistoryPoint,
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
        let Some(found) = stamp.filter(|_| stamp > self.latest_found) else { return };
        self.latest_found = stamp;
        self.is_in_doubt = true;
        // While the file was away, another history may have got further.
        let overtaken = self.current.filter(|&current| current > found);
        let switches = overtaken.map_or(found.switches, |it| it.switches.saturating_add(1));
        self.current = Some(HistoryStamp { switches, ..found });
    }
}

const MARK: u8 = b'M';

/// The file that holds the latest stamp.
#[derive(Default)]
pub struct HistoryMark {
    stamp: Option<HistoryStamp>,
    is_unsynced: bool,
    is_name_unsynced: bool,
    /// The path of the note that it replaces, once it is durable.
    old_note: Option<String>,
}

impl HistoryMark {
    /// Reads the mark if it can, and tells `stamps` what it says. It changes nothing on the disk.
    pub fn find(files: &Files, options: ShareOptions, stamps: &mut Stamps) -> HistoryMark {
        let read = || {
            let file = files.disk.open(&path(files)).ok()?;
            let frame =
                frame::read(&*file, &path(files), file.size().ok()?, place(files)).ok()??;
            postcard::from_bytes(&frame.body).ok().filter(|_| frame.kind == MARK)
        };
        let stamp = read();
        stamps.note_found(stamp);
        let (old_note, point) = note_of_version_10(files, options).unzip();
        stamps.note_found(point.map(|point| HistoryStamp { switches: 0, point }));
        HistoryMark { stamp, old_note, ..HistoryMark::default() }
    }

    fn set(&mut self, files: &Files, stamp: HistoryStamp) -> Result<()> {
        let path = path(files);
        let file = match files.disk.open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.is_name_unsynced = true;
                files.disk.create(&path)
            }
            opened => opened,
        };
        let body = postcard::to_stdvec(&stamp).expect("a stamp can be encoded");
        file.and_then(|file| file.write_at(0, &[&frame::encode(place(files), MARK, &body)]))
            .map_err(|error| StoreError::io(&path, error))?;
        self.stamp = Some(stamp);
        self.is_unsynced = true;
        Ok(())
    }

    fn sync(&mut self, store: &ShareStore) -> Result<()> {
        let (files, path) = (&store.files, path(&store.files));
        let file = files.disk.open(&path).map_err(|error| StoreError::io(&path, error))?;
        file.sync().map_err(|error| StoreError::sync(&path, error))?;
        if std::mem::take(&mut self.is_name_unsynced) {
            store.unless_failed(|| files.sync_names(Directory::TOP))?;
        }
        self.is_unsynced = false;
        self.old_note.take().map_or(Ok(()), |note| files.unlink(&note))
    }
}

fn path(files: &Files) -> String {
    let Owner { cluster, server } = files.owner;
    format!("{DIR}/{cluster:016x}-{server}-mark.history")
}

fn place(files: &Files) -> Place {
    Place { owner: files.owner, file: MARK.into(), offset: 0 }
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
        let usage = self.usage();
        // The mark may be unreadable too, and be all that will show the history once the fault is over.
        let is_blind = usage.unreadable_files > 0 && usage.held_bytes == 0;
        let is_used = mark.stamp.is_some() || mark.old_note.is_some() || usage.disk_bytes > 0;
        stamp.filter(|_| is_used && !is_blind).map_or(Ok(()), |stamp| mark.set(&self.files, stamp))
    }

    /// Makes the mark durable.
    pub fn sync_history(&self) -> Result<()> {
        let mark = &mut *self.history_mark.lock();
        if mark.is_unsynced { mark.sync(self) } else { Ok(()) }
    }
}
