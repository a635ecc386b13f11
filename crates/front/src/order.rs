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
//! so there is no cycle. No wait has a deadline: an earlier write whose client has fallen silent is cut,
//! and so never takes effect.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use shardwright_s3::proxying::{Arrivals, ObjectWrite, Turn, is_playlist};

use crate::tape::Tape;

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
    /// If a write [cannot be checked](crate::credentials::is_checkable), it may be a stranger's. It then
    /// holds up only the writes of its key, and only once it is whole.
    is_checkable: bool,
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
    is_checkable: bool,
    on_connection: Vec<Tape>,
}

impl Order {
    pub fn enter(
        self: &Arc<Self>,
        write: ObjectWrite,
        is_checkable: bool,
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
        let entry = Entry { tape: tape.clone(), is_delete: write.is_delete, is_checkable };
        self.writes.lock().insert(name.clone(), entry);
        Place { order: self.clone(), name, turn, tape: tape.clone(), is_checkable, on_connection }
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
    pub fn sender(&self) -> &[u8; 32] {
        &self.name.0
    }

    pub fn path(&self) -> &str {
        &self.name.1
    }

    /// Waits until the write may take effect.
    pub async fn await_turn(&self) {
        self.order.arrivals.read_before(self.turn.before).await;
        for tape in &self.on_connection {
            tape.settled().await;
        }
        while let Some(tape) = self.earlier_version() {
            tape.settled().await;
        }
        if !is_playlist(self.path()) || !self.is_checkable {
            return;
        }
        // They are noted before the playlist has ended, when the next segment may have begun.
        let (certain, arriving): (Vec<_>, Vec<_>) =
            self.neighbours().into_iter().partition(|it| it.was_whole || is_playlist(&it.file));
        for neighbour in certain {
            neighbour.tape.settled().await;
        }
        if arriving.is_empty() {
            return;
        }
        self.tape.allow_reserve();
        let named = named_in(&self.tape.text().await, arriving);
        for neighbour in named {
            neighbour.tape.settled().await;
        }
    }

    /// The latest write to this key that has a lower count.
    fn earlier_version(&self) -> Option<Tape> {
        let name = |count| (self.name.0, self.name.1.clone(), count);
        let writes = self.order.writes.lock();
        let mut earlier = writes.range(name(0)..name(self.name.2)).map(|(_, entry)| entry);
        Some(earlier.rfind(|entry| entry.is_checkable || entry.tape.is_whole())?.tape.clone())
    }

    /// The puts of other keys, in or below this playlist's directory, that it may have to wait for.
    fn neighbours(&self) -> Vec<Neighbour> {
        let (sender, path, own_count) = &self.name;
        let directory = &path[..path.rfind('/').map_or(0, |slash| slash + 1)];
        let writes = self.order.writes.lock();
        writes
            .range((*sender, directory.to_owned(), 0)..)
            .take_while(|((of, other, _), _)| of == sender && other.starts_with(directory))
            .filter(|((_, other, _), entry)| {
                other != path && !entry.is_delete && entry.is_checkable
            })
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

/// Those of the arriving segments that a playlist may tell its readers are there. An encoder opens a
/// segment's request seconds before it ends, and the playlist must not be that late.
fn named_in(playlist: &str, mut segments: Vec<Neighbour>) -> Vec<Neighbour> {
    if playlist.starts_with("#EXTM3U") {
        let mut unnamed: HashSet<_> =
            segments.iter().map(|it| it.file.clone().into_bytes()).collect();
        for word in lines_of_whole_files(playlist).flat_map(|line| line.split(['/', '"', '?'])) {
            unnamed.remove(&*Cow::from(percent_decode_str(word)));
        }
        segments.retain(|segment| !unnamed.contains(segment.file.as_bytes()));
    } else if playlist.contains("<MPD") {
        // It has a template in place of names. With an offset, its readers expect segments to be late.
        let offers_growing =
            ["availabilityTime", "mediaRange="].iter().any(|it| playlist.contains(it));
        segments.retain(|segment| segment.is_earlier && segment.had_begun && !offers_growing);
    } else {
        segments.retain(|segment| segment.is_earlier);
    }
    segments
}

/// The lines of an HLS playlist, except hints, and ranges of a file that grows until the stream ends.
fn lines_of_whole_files(playlist: &str) -> impl Iterator<Item = &str> {
    let is_live = !playlist.contains("#EXT-X-ENDLIST");
    let mut follows_range = false;
    playlist.lines().filter(move |line| {
        follows_range |= line.starts_with("#EXT-X-BYTERANGE");
        let is_range = match line.starts_with('#') || line.is_empty() {
            true => line.contains("BYTERANGE="),
            false => std::mem::take(&mut follows_range),
        };
        let is_hint =
            ["#EXT-X-PRELOAD-HINT", "#EXT-X-PREFETCH"].iter().any(|it| line.starts_with(it));
        !(is_hint || is_range && is_live)
    })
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
            ("#EXTM3U\n#EXT-X-MAP:URI=\"7 a.ts\",BYTERANGE=\"9@0\"\n", true, false),
            ("#EXTM3U\n#EXT-X-BYTERANGE:9@0\n#EXTINF:2,\n7 a.ts\n", true, false),
            ("#EXTM3U\n#EXT-X-BYTERANGE:9@0\n6.ts\n7 a.ts\n", true, true),
            ("#EXTM3U\n#EXT-X-BYTERANGE:9@0\n7 a.ts\n#EXT-X-ENDLIST\n", true, true),
            ("<MPD availabilityStartTime=\"\">", true, true),
            ("<MPD availabilityStartTime=\"\">", false, false),
            ("<MPD><SegmentTemplate availabilityTimeComplete=\"false\">", true, false),
        ] {
            let tape = Recorder::new(None).tape().clone();
            let file = "7 a.ts".into();
            let segment = Neighbour { file, is_earlier: true, had_begun, was_whole: false, tape };
            assert_eq!(named_in(playlist, vec![segment]).len(), usize::from(waits), "{playlist}");
        }
    }
}
