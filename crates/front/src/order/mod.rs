//! Which writes must be stored before which. Different writes go to different servers, so only the
//! front knows the order in which an encoder sent them.
//!
//! Among the writes of one credential:
//!
//! - those to one key are stored in the order of their arrival, and so are those on one connection,
//!   except that a segment waits for a playlist only if it is [`replacing`] a file which that names;
//! - a playlist is stored after the earlier writes in or below its directory, and the segments that it names;
//! - a backlog of segments is sent oldest first, or on a narrow link none would be stored until all were.
//!
//! Any other segment waits only for earlier segments, and a playlist only for segments and earlier playlists,
//! so there is no cycle. No wait has a deadline: an earlier write whose client has fallen silent is cut,
//! and so never takes effect. That is soon if a whole write of its key is stored in its stead. Such a write passes it only
//! when it waits for nothing else.

mod passing;
mod replacing;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_s3::proxying::{Arrivals, ObjectWrite, Scope, Turn, is_playlist, whole_files};
use tokio::time::{Instant, sleep, timeout};

use self::passing::Passings;
use self::replacing::Replacing;
use crate::facts::Fate;
use crate::flaws::Flaw;
use crate::mpd;
use crate::presence::Signer;
use crate::tape::Tape;

/// A count is an arrival's number, with room for the requests that came together.
const COUNT_SHIFT: u32 = 20;
/// Writes that came within this time may have been sent in any order, and are no backlog to each other.
const TOGETHER: Duration = Duration::from_secs(1);
/// Silence is counted in these. A whole write passes the earlier ones of its key that have been idle for one.
pub const SILENCE_PERIOD: Duration = Duration::from_secs(5);
/// A segment looks for a backlog among so many writes.
const MAX_SEARCHED: usize = 1024;

/// A credential's hash, a path, and a count that rises in the order of arrival.
type Name = ([u8; 32], String, u64);

/// When a request reached the kernel.
#[derive(Clone, Copy)]
pub struct CameAt(pub Instant);

/// The writes that are not settled.
#[derive(Default)]
pub struct Order {
    pub arrivals: Arc<Arrivals>,
    pub passings: Passings,
    writes: Mutex<BTreeMap<Name, Entry>>,
    replacing: Mutex<Replacing>,
}

struct Entry {
    tape: Tape,
    entered_at: Instant,
    is_in_backlog: bool,
    is_delete: bool,
    /// If a write [cannot be checked](crate::credentials::is_checkable), it may be a stranger's. It then
    /// holds up only the writes of its key, and only once it is whole.
    is_checkable: bool,
    holds_key: bool,
    signer: Option<Signer>,
}

/// What the next write on a connection comes after.
#[derive(Default)]
pub struct Predecessors {
    count: u64,
    segment: Option<Tape>,
    playlist: Option<Tape>,
}

impl Predecessors {
    /// Notes that they all have their answers. One that is still being called off then holds up only its own keys.
    pub fn forget(&mut self) {
        (self.segment, self.playlist) = (None, None);
    }

    pub async fn settled(&self) {
        for tape in self.segment.iter().chain(&self.playlist) {
            tape.settled().await;
        }
    }
}

/// One write's place in the order. It is given up with [`Place::settle`], or by a panic.
pub struct Place {
    order: Arc<Order>,
    name: Name,
    turn: Turn,
    entered_at: Instant,
    tape: Tape,
    is_checkable: bool,
    on_connection: Vec<Tape>,
    /// The idle writes of its key that it has passed.
    passed: Mutex<Vec<Tape>>,
    may_pass: bool,
    may_replace: bool,
    is_delete: bool,
    is_stored: bool,
}

impl Order {
    pub fn enter(
        self: &Arc<Self>,
        write: ObjectWrite,
        is_checkable: bool,
        signer: Option<Signer>,
        tape: &Tape,
        turn: Turn,
        last: &mut Predecessors,
    ) -> Place {
        last.count = (last.count + 1).max(turn.number << COUNT_SHIFT);
        let on_connection = match is_playlist(&write.path) {
            true => [last.segment.clone(), last.playlist.replace(tape.clone())],
            false => [last.segment.replace(tape.clone()), None],
        };
        let on_connection = on_connection.into_iter().flatten().collect();
        let name = (write.sender, write.path, last.count);
        let entered_at = Instant::now();
        tape.note_placed();
        // Whoever signs a write sees its answer, and so orders the next one itself.
        let may_replace = is_checkable
            && signer.is_none()
            && !write.names_version
            && self.note_put(&name, tape, write.is_delete);
        let entry = Entry {
            tape: tape.clone(),
            entered_at,
            is_in_backlog: false,
            is_delete: write.is_delete,
            is_checkable,
            holds_key: is_checkable,
            signer,
        };
        self.writes.lock().insert(name.clone(), entry);
        Place {
            order: self.clone(),
            name,
            turn,
            entered_at,
            tape: tape.clone(),
            is_checkable,
            on_connection,
            passed: Mutex::default(),
            may_pass: !write.names_version,
            may_replace,
            is_delete: write.is_delete,
            is_stored: false,
        }
    }

    /// Says whether it may be [`replacing`] a file. A put that follows an unfinished write of its key is that one's repeat.
    fn note_put(&self, name: &Name, tape: &Tape, is_delete: bool) -> bool {
        if is_playlist(&name.1) {
            self.replacing.lock().add_playlist(name, tape);
            return false;
        }
        let first = (name.0, name.1.clone(), 0);
        let is_repeat =
            !is_delete && self.writes.lock().range(&first..name).any(|(_, it)| !it.tape.is_whole());
        if !is_repeat {
            self.replacing.lock().add_file(name, (tape, is_delete));
        }
        !is_repeat
    }

    pub async fn await_earlier_in(&self, scope: &Scope, turn: Turn, own: Option<&Place>) {
        self.arrivals.read_before(turn.before).await;
        for tape in self.earlier_in(scope, turn, own) {
            tape.settled().await;
        }
    }

    /// The writes that one which is not spooled must follow. A signed one whose client still waits is concurrent
    /// with it. Where it may touch any key of a bucket, it follows no encoder's that is still arriving.
    fn earlier_in(&self, scope: &Scope, turn: Turn, own: Option<&Place>) -> Vec<Tape> {
        let before = own.map_or(turn.before << COUNT_SHIFT, |it| it.name.2);
        let writes = self.writes.lock();
        let of = |sender: [u8; 32], path: &str| {
            writes.range((sender, path.to_owned(), 0)..).take_while(move |(it, _)| it.0 == sender)
        };
        let is_left = |it: &Entry| it.signer.as_ref().map_or(it.tape.is_whole(), Signer::has_left);
        let found: Vec<_> = match scope {
            Scope::Key { write, source, is_change } => [Some(&write.path), source.as_ref()]
                .into_iter()
                .flatten()
                .flat_map(|path| of(write.sender, path).take_while(move |(it, _)| it.1 == *path))
                .filter(|(name, it)| {
                    let is_followed = (it.holds_key || it.tape.is_whole())
                        && it.signer.as_ref().is_none_or(Signer::has_left);
                    if !is_followed && *is_change && name.1 == write.path && name.2 < before {
                        self.passings.note_passed(&name.0, &name.1);
                    }
                    is_followed
                })
                .collect(),
            Scope::Bucket { sender: Some(sender), prefix, .. } => of(*sender, prefix)
                .take_while(|(name, _)| name.1.starts_with(prefix))
                .filter(|(_, it)| is_left(it))
                .collect(),
            Scope::Bucket { sender: None, prefix, .. } => writes
                .iter()
                .filter(|(name, it)| {
                    it.signer.is_some() && name.1.starts_with(prefix) && is_left(it)
                })
                .collect(),
        };
        let found = found.into_iter().filter(|(name, _)| name.2 < before).map(|(_, it)| &it.tape);
        let batches = own.into_iter().flat_map(|own| batches_in_doubt(&writes, &own.name));
        found.chain(batches).cloned().collect()
    }

    pub fn count_writes(&self) -> usize {
        self.writes.lock().len()
    }

    /// Waits until there are no writes.
    pub async fn emptied(&self) {
        let counts = |it: &&Entry| !Flaw::StopBeforeTheWaiting.is_planted() || it.tape.can_end();
        let any = || self.writes.lock().values().find(counts).map(|entry| entry.tape.clone());
        while let Some(tape) = any() {
            tape.settled().await;
        }
    }
}

impl Place {
    /// Frees its key.
    pub fn settle(mut self, fate: Fate) {
        self.is_stored = fate == Fate::Stored;
    }

    pub fn sender(&self) -> &[u8; 32] {
        &self.name.0
    }

    pub fn path(&self) -> &str {
        &self.name.1
    }

    /// Keeps a segment back while two older ones of its directory wait for nothing but the servers.
    pub async fn await_backlog(&self) {
        while let Some(older) = self.ahead_in_backlog() {
            let _ = timeout(TOGETHER, older.settled()).await;
        }
    }

    fn ahead_in_backlog(&self) -> Option<Tape> {
        let (sender, directory) = (self.name.0, directory_of(self.path()));
        let can_wait = !is_playlist(self.path()) && self.tape.can_wait();
        let mut writes = self.order.writes.lock();
        let mut older = Vec::from_iter(
            writes
                .range((sender, directory.to_owned(), 0)..)
                .take_while(|((of, path, _), _)| {
                    can_wait && *of == sender && path.starts_with(directory)
                })
                .take(MAX_SEARCHED)
                .filter(|((_, path, _), it)| {
                    it.entered_at + TOGETHER < self.entered_at && !is_playlist(path)
                })
                .filter(|(_, it)| it.tape.can_end() || it.is_in_backlog && it.tape.is_whole())
                .map(|(_, it)| (it.entered_at, it.tape.clone())),
        );
        older.sort_unstable_by_key(|it| it.0);
        let ahead = older.into_iter().nth_back(1).map(|it| it.1);
        writes.get_mut(&self.name)?.is_in_backlog = ahead.is_some();
        ahead
    }

    /// Waits until the write may take effect.
    pub async fn await_turn(&self) {
        if Flaw::ReserveBeforeTurn.is_planted() {
            self.tape.allow_reserve();
        }
        self.order.arrivals.read_before(self.turn.before).await;
        self.await_connection().await;
        while let Some(playlist) = self.replaced_files_playlist() {
            playlist.settled().await;
        }
        while let Some(tape) = self.earlier_write() {
            tokio::select! {
                biased;
                () = tape.settled() => {}
                () = Box::pin(self.pass_idle_ones()), if self.may_pass => return,
            }
        }
        if !is_playlist(self.path()) || !self.is_checkable {
            return;
        }
        // They are noted before the playlist has ended, when the next segment may have begun.
        let (certain, arriving) = self.neighbours();
        for neighbour in certain {
            self.await_neighbour(&neighbour).await;
        }
        if arriving.is_empty() {
            return;
        }
        self.tape.allow_reserve();
        let named = named_in(&self.tape.text().await, arriving);
        for neighbour in named {
            self.await_neighbour(&neighbour).await;
        }
    }

    fn replaced_files_playlist(&self) -> Option<Tape> {
        // It is judged again, since the earlier playlists may not have been read when it came.
        let mut replacing = self.may_replace.then(|| self.order.replacing.lock())?;
        let is_replacing = replacing.add_file(&self.name, (&self.tape, self.is_delete));
        is_replacing.then(|| replacing.one_that_names(&self.name, self.is_delete))?
    }

    async fn await_neighbour(&self, neighbour: &Neighbour) {
        while !self.is_followed_by(neighbour.count)
            && timeout(TOGETHER, neighbour.tape.settled()).await.is_err()
        {}
    }

    /// Whether the write with this count may be waiting for this playlist.
    fn is_followed_by(&self, count: u64) -> bool {
        self.order.replacing.lock().has_one_between(&self.name, count)
    }

    /// Waits for the writes that it follows on its connection.
    pub async fn await_connection(&self) {
        for tape in &self.on_connection {
            tape.settled().await;
        }
    }

    /// Whether the oldest write that it follows on its key is waiting for its client.
    pub fn follows_slow_client(&self) -> bool {
        let oldest = self.earlier_versions(&self.order.writes.lock()).next().cloned();
        oldest.is_some_and(|tape| tape.awaits_client())
    }

    /// The latest write to this key that has a lower count, or else a batch that may undo it.
    fn earlier_write(&self) -> Option<Tape> {
        let writes = self.order.writes.lock();
        let latest = self.earlier_versions(&writes).next_back();
        latest.or_else(|| batches_in_doubt(&writes, &self.name).next()).cloned()
    }

    /// Waits until it is whole, and waits only for writes of its key that are idle. Their clients may be dead.
    async fn pass_idle_ones(&self) {
        self.tape.whole().await;
        loop {
            sleep(SILENCE_PERIOD).await;
            if is_playlist(self.path()) {
                let (certain, arriving) = self.neighbours();
                if !certain.is_empty() || !named_in(&self.tape.text().await, arriving).is_empty() {
                    continue;
                }
            }
            let (writes, mut passed) = (self.order.writes.lock(), self.passed.lock());
            let pass = |it: &Tape| {
                let is_passed = it.let_pass(SILENCE_PERIOD);
                is_passed.then(|| passed.push(it.clone())).is_some()
            };
            if batches_in_doubt(&writes, &self.name).next().is_none()
                && self.earlier_versions(&writes).all(pass)
            {
                return;
            }
            passed.drain(..).for_each(|tape| tape.note_passed(false));
        }
    }

    /// Waits for the writes that one which is not spooled must follow.
    pub async fn await_earlier_in(&self, scope: &Scope) {
        self.order.await_earlier_in(scope, self.turn, Some(self)).await
    }

    /// Has the later writes of its key wait for it, although it is not whole.
    pub fn hold_key(&self) {
        self.order.writes.lock().entry(self.name.clone()).and_modify(|it| it.holds_key = true);
    }

    fn earlier_versions<'a>(
        &self,
        writes: &'a BTreeMap<Name, Entry>,
    ) -> impl DoubleEndedIterator<Item = &'a Tape> {
        let first = (self.name.0, self.name.1.clone(), 0);
        let holds = |((sender, path, _), it): &(&Name, &Entry)| {
            let holds = it.holds_key || it.tape.is_whole();
            if !holds {
                self.order.passings.note_passed(sender, path);
            }
            holds
        };
        writes.range(&first..&self.name).filter(holds).map(|(_, it)| &it.tape)
    }

    /// The puts of other keys, in or below this playlist's directory, that it must wait for, and those that it may name.
    fn neighbours(&self) -> (Vec<Neighbour>, Vec<Neighbour>) {
        let (sender, path, own_count) = &self.name;
        let directory = directory_of(path);
        let writes = self.order.writes.lock();
        writes
            .range((*sender, directory.to_owned(), 0)..)
            .take_while(|((of, other, _), _)| of == sender && other.starts_with(directory))
            .filter(|((_, other, _), entry)| {
                other != path && !entry.is_delete && entry.is_checkable
            })
            .filter(|((_, other, count), _)| count < own_count || !is_playlist(other))
            .filter(|((_, _, count), _)| !self.is_followed_by(*count))
            .map(|((_, other, count), Entry { tape, entered_at, .. })| Neighbour {
                file: other.rsplit('/').next().unwrap_or_default().to_owned(),
                count: *count,
                is_earlier: count >> COUNT_SHIFT < self.turn.before,
                had_begun: tape.has_begun(),
                was_whole: tape.is_whole() && *entered_at <= self.entered_at + TOGETHER,
                tape: tape.clone(),
            })
            .partition(|it| it.was_whole || is_playlist(&it.file))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.passed.get_mut().iter().for_each(|tape| tape.note_passed(self.is_stored));
        self.order.writes.lock().remove(&self.name);
        self.order.replacing.lock().remove(&self.name);
        self.tape.settle();
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// It has a slash at each end.
fn bucket_of(path: &str) -> &str {
    path.match_indices('/').nth(1).map_or("", |(at, _)| &path[..=at])
}

fn directory_of(path: &str) -> &str {
    &path[..path.rfind('/').map_or(0, |slash| slash + 1)]
}

/// The earlier batches of deletes in a write's bucket whose clients have left, or have been told that they failed.
/// They have the bucket's path, since their keys are in their bodies.
fn batches_in_doubt<'a>(
    writes: &'a BTreeMap<Name, Entry>,
    (sender, path, count): &Name,
) -> impl Iterator<Item = &'a Tape> + use<'a> {
    let name = |count| (*sender, bucket_of(path).to_owned(), count);
    let has_left = |it: &Entry| it.signer.as_ref().is_some_and(Signer::has_left);
    let batches = writes.range(name(0)..name(*count)).map(|(_, entry)| entry);
    batches.filter(move |it| it.tape.is_doubted() || has_left(it)).map(|it| &it.tape)
}

struct Neighbour {
    /// The last part of its path.
    file: String,
    count: u64,
    is_earlier: bool,
    had_begun: bool,
    /// It is whole, and did not come long after the playlist.
    was_whole: bool,
    tape: Tape,
}

/// Those of the arriving segments that a playlist may tell its readers are there. An encoder opens a
/// segment's request seconds before it ends, and the playlist must not be that late.
fn named_in(playlist: &str, mut segments: Vec<Neighbour>) -> Vec<Neighbour> {
    if playlist.starts_with("#EXTM3U") {
        let mut unnamed: HashSet<_> =
            segments.iter().map(|it| it.file.clone().into_bytes()).collect();
        for file in whole_files(playlist) {
            unnamed.remove(&*file);
        }
        segments.retain(|segment| !unnamed.contains(segment.file.as_bytes()));
    } else if playlist.contains("<MPD") {
        // It has a template in place of names. With an offset, its readers expect segments to be late.
        let offers_growing =
            ["availabilityTime", "mediaRange="].iter().any(|it| playlist.contains(it));
        segments.retain(|segment| segment.is_earlier && segment.had_begun && !offers_growing);
        segments.retain(|segment| mpd::may_name(playlist, &segment.file));
    } else {
        segments.retain(|segment| segment.is_earlier);
    }
    segments
}
