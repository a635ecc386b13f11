//! One fold over the log's lines and a playlist's versions, which says what each listed name means.
//!
//! `versions`, `files` and `outrun` are the fold, and `writes` is what it reads. They are pure. The `ledger` gives them the
//! lines that a follower has heard. Only at a start, and after a gap, does it have to ask the cluster.

mod files;
mod ledger;
mod outrun;
#[cfg(test)]
mod tests;
mod versions;
mod writes;

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use shardwright_client::Position;
use shardwright_playlist::media::{File, Media};
use shardwright_playlist::place::directory_of;

pub use self::files::Meant;
use self::files::{Need, Wanted, names_in};
pub use self::ledger::Ledger;
pub use self::versions::Change;
use self::versions::Fold;
pub use self::writes::Put;
use self::writes::Writes;
use crate::Document;

/// The fold of one playlist, with the ledger that feeds it.
pub struct Reader {
    ledger: Arc<Ledger>,
    /// What makes a key of each name.
    base: String,
    playlist: String,
    fold: Mutex<Fold>,
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.ledger.remove_reader(&self.key(&self.playlist));
    }
}

impl Reader {
    /// The names of the playlist and of its files are their keys without `base`.
    pub fn new(ledger: &Arc<Ledger>, base: &str, playlist: &str) -> Reader {
        let fold = Fold::new(playlist, ledger.add_reader(&format!("{base}{playlist}"))).into();
        Reader { ledger: ledger.clone(), base: base.into(), playlist: playlist.into(), fold }
    }

    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.base)
    }

    fn gather<'a>(&self, writes: &mut Writes, names: impl IntoIterator<Item = &'a str>) {
        for name in names.into_iter().map(String::from).chain([self.playlist.clone()]) {
            writes.by_name.entry(name).or_insert_with_key(|it| self.ledger.history(&self.key(it)));
        }
    }

    async fn look(&self, name: &str) -> Result<Writes> {
        let history = self.ledger.look(&self.key(name)).await?;
        Ok(Writes { by_name: [(name.into(), history)].into(), oldest: self.ledger.oldest() })
    }

    /// Notes that the playlist did not exist at a position, so that its first version is known for that.
    pub fn note_absence(&self, position: Position) {
        self.fold.lock().note_absence(position);
    }

    /// Waits until the ledger has all that was stored before a version.
    pub async fn catch_up(&self, version: &Document) {
        self.ledger.until_heard(version.version.position).await;
    }

    /// Takes the next version that was read, once the ledger has [caught up](Reader::catch_up) with it.
    pub fn apply(&self, version: &Document, media: &Media) -> Change {
        let (mut fold, mut writes) = (self.fold.lock(), Writes::default());
        self.gather(&mut writes, fold.witnesses(media));
        let text = version.bytes.as_deref().unwrap_or_default();
        fold.apply(&writes, version.version.position, text, media)
    }

    /// Whether a version would begin another run.
    pub fn ends_run(&self, version: &Document, media: &Media) -> bool {
        let (fold, mut writes) = (self.fold.lock(), Writes::default());
        self.gather(&mut writes, fold.witnesses(media));
        !media.segments.is_empty() && !fold.is_same_run(&writes, version.version.position, media)
    }

    /// What tells the present run from others: its first version that was read.
    pub fn run(&self) -> Position {
        self.fold.lock().run.version
    }

    /// The puts of a name after a position, as far as they have been heard.
    pub fn puts_after(&self, name: &str, after: Position) -> Vec<Put> {
        self.ledger.history(&self.key(name)).between(after, Position::MAX).cloned().collect()
    }

    /// Whether any version has gone unread or unused since this was last asked.
    pub fn take_missed(&self) -> bool {
        self.fold.lock().take_missed()
    }

    /// What a name holds, whoever put it there.
    pub async fn find(&self, name: &str) -> Result<Option<Put>> {
        self.ledger.find(&self.key(name)).await
    }

    /// Says whether the key of a segment, or of a part of it, holds that. `media` is the last version, perhaps
    /// after segments of its run that have left it. Ask in its order.
    pub async fn meant(&self, media: &Media, sequence: u64, part: Option<usize>) -> Result<Meant> {
        let Some(wanted @ Wanted { piece, .. }) = Wanted::of(media, sequence, part) else {
            return Ok(if media.segment(sequence).is_some() {
                Meant::Awaited
            } else {
                Meant::Lost
            });
        };
        let mut writes = self.look(&piece.file.name).await?;
        self.gather(&mut writes, wanted.witnesses());
        if let Ok(meant) = self.fold.lock().meant(&writes, wanted) {
            return Ok(meant);
        }
        let _turn = self.ledger.turn(directory_of(&self.playlist)).await?;
        let mut writes = self.look(&piece.file.name).await?;
        self.gather(&mut writes, wanted.witnesses().chain(names_in(media)));
        loop {
            let Need(from) = match self.fold.lock().meant(&writes, wanted) {
                Ok(meant) => return Ok(meant),
                Err(need) => need,
            };
            self.ledger.recall(&mut writes, &self.base, from).await?;
        }
    }

    /// The same for a segment's init segment or key.
    pub async fn lasting(&self, media: &Media, sequence: u64, file: &File) -> Result<Meant> {
        let wanted = [None, Some(0)].into_iter().find_map(|it| Wanted::of(media, sequence, it));
        let Some(wanted) = wanted else { return Ok(Meant::Lost) };
        let mut writes = self.look(&file.name).await?;
        self.gather(&mut writes, wanted.witnesses().chain([&*wanted.piece.file.name]));
        Ok(self.fold.lock().lasting(&writes, wanted, file))
    }

    /// Whether a put that is newer than a version may be what that listed, come late.
    pub async fn may_be_late(
        &self,
        put: &Put,
        version: Position,
        init: Option<&str>,
    ) -> Result<bool> {
        let mut writes = match init {
            Some(init) => self.look(init).await?,
            None => Writes::default(),
        };
        self.gather(&mut writes, []);
        Ok(writes.may_be_late(put, (&self.playlist, version), init))
    }

    /// Whether the playlist may have been written between two puts.
    pub fn may_part(&self, earlier: &Put, later: &Put) -> bool {
        let versions = self.ledger.history(&self.key(&self.playlist));
        versions.after > earlier.position
            || versions.between(earlier.position, later.position).next().is_some()
    }

    /// Whether the log shows that the present run began after a position.
    pub async fn has_begun_since(&self, position: Position) -> Result<bool> {
        let mut writes = Writes::default();
        self.gather(&mut writes, []);
        self.ledger.recall(&mut writes, &self.base, position + 1).await?;
        Ok(self.fold.lock().has_begun_since(&writes, position))
    }

    /// Whether no put is known to be of the present run. The caller's own output may then show one.
    pub fn is_adrift(&self) -> bool {
        self.fold.lock().is_adrift()
    }

    /// Notes that the put at a position is of the present run.
    pub fn vouch(&self, position: Position) {
        self.fold.lock().vouch(position);
    }

    /// Notes that a run with the same names has written up to a position.
    pub fn disown(&self, until: Position) {
        self.fold.lock().disown(until);
    }

    /// Whether the log was there to show that a put is not of an earlier run.
    pub fn has_proof_of(&self, put: &Put) -> bool {
        self.fold.lock().has_proof_of(put)
    }
}
