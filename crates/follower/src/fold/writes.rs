//! What the log says of some keys. It does no I/O.

use std::collections::HashMap;

use shardwright_client::{LogLine, LogOp, Position};
use shardwright_playlist::dates;

/// A value that a key has had.
#[derive(Clone, Debug, PartialEq)]
pub struct Put {
    /// Its place in the log.
    pub position: Position,
    /// The entity tag of its bytes.
    pub etag: String,
    /// How many those are.
    pub size: u64,
    /// When it was stored, in seconds since 1970.
    pub stored_s: i64,
}

impl Put {
    /// Whether it has all the bytes of a range, which is an offset and a length.
    pub fn has(&self, range: Option<(u64, u64)>) -> bool {
        range.is_none_or(|(offset, length)| offset + length <= self.size)
    }
}

/// What a line does to its key.
#[derive(Clone, Debug)]
pub enum Write {
    Put(Put),
    Delete(Position),
    /// The line does not say what the key now holds.
    Other(Position),
}

impl Write {
    /// There is none if the key's value stays as it is.
    pub fn of(line: &LogLine) -> Option<Write> {
        let position = line.position;
        Some(match (line.op, line.etag.clone(), line.size) {
            (LogOp::ChangeVersion, ..) => return None,
            _ if line.was_latest == Some(false) => return None,
            (LogOp::Put, Some(etag), Some(size)) => {
                let time_ms = line.time.as_ref().and_then(|it| dates::parse(it).ok());
                Write::Put(Put { position, etag, size, stored_s: time_ms.unwrap_or(0) / 1000 })
            }
            (LogOp::Delete, ..) => Write::Delete(position),
            _ => Write::Other(position),
        })
    }

    pub fn position(&self) -> Position {
        match *self {
            Write::Put(Put { position, .. }) | Write::Delete(position) | Write::Other(position) => {
                position
            }
        }
    }
}

/// The writes of one key, in order.
#[derive(Clone, Debug)]
pub struct History {
    /// It has all that came after this, and perhaps the last that came before.
    pub after: Position,
    pub writes: Vec<Write>,
}

impl History {
    pub fn new(after: Position) -> History {
        History { after, writes: Vec::new() }
    }

    pub fn add(&mut self, write: Write) {
        match write {
            Write::Other(position) => *self = History::new(position),
            write => {
                let at = self.writes.binary_search_by_key(&write.position(), Write::position);
                at.err().into_iter().for_each(|at| self.writes.insert(at, write.clone()));
            }
        }
    }

    /// Forgets all up to a position.
    pub fn forget(&mut self, until: Position) {
        self.writes.retain(|it| it.position() > until);
        self.after = self.after.max(until);
    }

    /// What the key holds.
    pub fn last(&self) -> Option<&Put> {
        if let Write::Put(put) = self.writes.last()? { Some(put) } else { None }
    }

    /// The puts strictly between two positions.
    pub fn between(
        &self,
        after: Position,
        before: Position,
    ) -> impl DoubleEndedIterator<Item = &Put> {
        self.writes.iter().filter_map(move |it| match it {
            Write::Put(put) if after < put.position && put.position < before => Some(put),
            _ => None,
        })
    }

    /// Of the puts between two positions, the last whose bytes a later one has replaced with others.
    pub fn replaced(&self, after: Position, before: Position) -> Option<&Put> {
        let mut puts = self.between(after, before).rev();
        let last = puts.next()?;
        puts.find(|it| it.etag != last.etag)
    }
}

/// The histories that one question needs, by the names that a playlist gives their keys.
#[derive(Default)]
pub struct Writes {
    pub by_name: HashMap<String, History>,
    /// The log has been asked for more, and has nothing before this.
    pub oldest: Option<Position>,
}

static UNKNOWN: History = History { after: Position::MAX, writes: Vec::new() };

impl Writes {
    pub fn of(&self, name: &str) -> &History {
        self.by_name.get(name).unwrap_or(&UNKNOWN)
    }

    /// Whether the log may have writes of a key from a position on that are not here.
    pub fn lacks(&self, name: &str, from: Position) -> bool {
        self.of(name).after >= from.max(self.oldest.unwrap_or(1))
    }

    /// Whether a put that is newer than a version of a playlist may be what that version listed, come late. The
    /// next run would have replaced the playlist first, or the init segment.
    pub fn may_be_late(
        &self,
        put: &Put,
        (playlist, version): (&str, Position),
        init: Option<&str>,
    ) -> bool {
        let is_written = |name| {
            self.of(name)
                .writes
                .iter()
                .any(|it| (version + 1..put.position).contains(&it.position()))
        };
        !is_written(playlist) && !init.is_some_and(is_written)
    }
}
