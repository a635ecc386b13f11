//! Which writes must be stored before which. Different writes go to different servers, so only the
//! front knows the order in which an encoder sent them.
//!
//! Among the writes of one credential:
//!
//! - those to one key are stored in the order of their arrival, and so are those on one connection,
//!   except that no segment waits for a playlist;
//! - a playlist is stored after the segments and the earlier playlists in or below its directory.
//!
//! A segment waits only for earlier segments, and a playlist only for segments and earlier playlists,
//! so there is no cycle.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use shardwright_s3::proxying::{Arrivals, ObjectWrite, Turn, is_playlist};
use tokio::time::{Instant, timeout_at};

use crate::tape::Tape;

/// The longest wait for an earlier write that is still arriving, unless that is a playlist's segment.
/// Its client may have given it up, and be sending it again.
const ARRIVAL_WAIT: Duration = Duration::from_secs(15);
/// A count is an arrival's number, with room for the requests that came together.
const COUNT_SHIFT: u32 = 20;

/// A credential's hash, a path, and a count that rises in the order of arrival.
type Name = ([u8; 32], String, u64);

/// The writes that are not settled.
#[derive(Default)]
pub struct Order {
    pub arrivals: Arc<Arrivals>,
    writes: Mutex<BTreeMap<Name, Entry>>,
}

struct Entry {
    tape: Tape,
    is_delete: bool,
}

/// What the next write on a connection comes after.
#[derive(Default)]
pub struct Predecessors {
    count: u64,
    segment: Option<Tape>,
    playlist: Option<Tape>,
}

impl Predecessors {
    pub async fn settled(&self) {
        for tape in self.segment.iter().chain(&self.playlist) {
            tape.settled().await;
        }
    }
}

/// One write's place in the order. Dropping it settles the write.
pub struct Place {
    order: Arc<Order>,
    name: Name,
    turn: Turn,
    tape: Tape,
    on_connection: Vec<Tape>,
}

impl Order {
    pub fn enter(
        self: &Arc<Self>,
        write: ObjectWrite,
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
        let entry = Entry { tape: tape.clone(), is_delete: write.is_delete };
        self.writes.lock().insert(name.clone(), entry);
        Place { order: self.clone(), name, turn, tape: tape.clone(), on_connection }
    }

    pub fn count_writes(&self) -> usize {
        self.writes.lock().len()
    }

    /// Waits until there are no writes.
    pub async fn emptied(&self) {
        let any = || self.writes.lock().values().next().map(|entry| entry.tape.clone());
        while let Some(tape) = any() {
            tape.settled().await;
        }
    }
}

impl Place {
    pub fn path(&self) -> &str {
        &self.name.1
    }

    pub fn count(&self) -> u64 {
        self.name.2
    }

    /// Waits until the write may be sent to a server.
    pub async fn await_turn(&self) {
        let deadline = Instant::now() + ARRIVAL_WAIT;
        self.order.arrivals.read_before(self.turn.before).await;
        for tape in &self.on_connection {
            tape.settled().await;
        }
        let mut below = self.count();
        while let Some((count, tape)) = self.version_below(below) {
            await_earlier(&tape, deadline).await;
            below = count;
        }
        if !is_playlist(self.path()) {
            return;
        }
        // They are noted before the playlist has ended, when the next segment may have begun.
        let neighbours = self.neighbours();
        if neighbours.is_empty() {
            return;
        }
        let text = self.tape.text().await;
        for neighbour in neighbours {
            if is_playlist(&neighbour.file) {
                await_earlier(&neighbour.tape, deadline).await;
            } else if neighbour.was_whole || may_name(&text, &neighbour) {
                neighbour.tape.settled().await;
            }
        }
    }

    /// The latest write to this key that has a lower count.
    fn version_below(&self, count: u64) -> Option<(u64, Tape)> {
        let name = |count| (self.name.0, self.name.1.clone(), count);
        let writes = self.order.writes.lock();
        let (name, entry) = writes.range(name(0)..name(count)).next_back()?;
        Some((name.2, entry.tape.clone()))
    }

    /// The puts of other keys, in or below this playlist's directory, that it may have to wait for.
    fn neighbours(&self) -> Vec<Neighbour> {
        let (sender, path, own_count) = &self.name;
        let directory = &path[..path.rfind('/').map_or(0, |slash| slash + 1)];
        let writes = self.order.writes.lock();
        writes
            .range((*sender, directory.to_owned(), 0)..)
            .take_while(|((of, other, _), _)| of == sender && other.starts_with(directory))
            .filter(|((_, other, _), entry)| other != path && !entry.is_delete)
            .filter(|((_, other, count), _)| count < own_count || !is_playlist(other))
            .map(|((_, other, count), Entry { tape, .. })| Neighbour {
                file: other.rsplit('/').next().unwrap_or_default().to_owned(),
                is_earlier: count >> COUNT_SHIFT < self.turn.before,
                had_begun: tape.has_begun(),
                was_whole: tape.is_whole(),
                tape: tape.clone(),
            })
            .collect()
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.order.writes.lock().remove(&self.name);
        self.tape.settle();
    }
}

struct Neighbour {
    /// The last part of its path.
    file: String,
    is_earlier: bool,
    had_begun: bool,
    was_whole: bool,
    tape: Tape,
}

async fn await_earlier(tape: &Tape, deadline: Instant) {
    if timeout_at(deadline, tape.settled()).await.is_err() && tape.is_whole() {
        tape.settled().await;
    }
}

/// Whether a playlist may tell its readers that a segment which is still arriving is there. An encoder
/// opens a segment's request seconds before it ends, and the playlist must not be that late.
fn may_name(playlist: &str, segment: &Neighbour) -> bool {
    if playlist.starts_with("#EXTM3U") {
        // A part that is a range is announced while its segment grows.
        let is_hint = |line: &str| {
            line.starts_with("#EXT-X-PART:") && line.contains("BYTERANGE=")
                || ["#EXT-X-PRELOAD-HINT", "#EXT-X-PREFETCH"]
                    .iter()
                    .any(|tag| line.starts_with(tag))
        };
        let is_file = |word| percent_decode_str(word).eq(segment.file.bytes());
        let names = |line| str::split(line, ['/', '"', '?']).any(is_file);
        playlist.lines().any(|line| !is_hint(line) && names(line))
    } else if playlist.contains("<MPD") {
        // It has a template in place of names. With an offset, its readers expect segments to be late.
        segment.is_earlier && segment.had_begun && !playlist.contains("availabilityTime")
    } else {
        segment.is_earlier
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tape::Recorder;

    #[test]
    fn a_playlist_waits_only_for_an_arriving_segment_that_it_may_name() {
        for (playlist, had_begun, waits) in [
            ("#EXTM3U\n#EXTINF:2,\n7 a.ts\n", false, true),
            ("#EXTM3U\r\n#EXTINF:2,\r\nhttp://cdn/v/7%20a.ts?k=1\r\n", true, true),
            ("#EXTM3U\n#EXT-X-MAP:URI=\"7 a.ts\"\n", true, true),
            ("#EXTM3U\n#EXTINF:2,\n17 a.ts\n", true, false),
            ("#EXTM3U\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"7 a.ts\"\n", true, false),
            ("#EXTM3U\n#EXT-X-PART:URI=\"7 a.ts\",BYTERANGE=\"9@0\"\n", true, false),
            ("#EXTM3U\n#EXT-X-PART:URI=\"7 a.ts\"\n", true, true),
            ("<MPD availabilityStartTime=\"\">", true, true),
            ("<MPD availabilityStartTime=\"\">", false, false),
            ("<MPD><SegmentTemplate availabilityTimeComplete=\"false\">", true, false),
        ] {
            let tape = Recorder::new(None).tape().clone();
            let file = "7 a.ts".into();
            let segment = Neighbour { file, is_earlier: true, had_begun, was_whole: false, tape };
            assert_eq!(may_name(playlist, &segment), waits, "{playlist}");
        }
    }
}
