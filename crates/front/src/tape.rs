//! A request's body, which any number of attempts can play from its start while it is being recorded.
//!
//! A tape has a limit. Beyond that it drops its oldest bytes once they have been played, so a body of
//! any size passes through, but no further attempt can begin. A playing ends cleanly only if the
//! client's body did, so no server takes a cut upload for a whole one.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, stream};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::spool::Room;

/// What a piece costs beside its bytes.
const PIECE_BYTES: usize = 64;
/// The limit of a tape that has no room in the spool. A connection has only one of those at a time.
const PASSING_BYTES: usize = 256 << 10;

#[derive(Clone)]
pub struct Tape(Arc<watch::Sender<State>>);

/// How a recording has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Whole,
    Cut,
}

struct State {
    pieces: VecDeque<Bytes>,
    /// The memory of those, and of the request's head.
    held_bytes: usize,
    /// How many pieces have been dropped, and how many the furthest attempt has played.
    dropped: usize,
    played: usize,
    moved_at: Instant,
    has_begun: bool,
    has_overflowed: bool,
    end: Option<End>,
    /// The request has its answer, so no attempt needs the bytes.
    is_settled: bool,
    room: Option<Room>,
}

/// The client's end of a tape. Dropping it cuts the body, unless that has been finished.
pub struct Recorder {
    tape: Tape,
    room: Option<Room>,
    limit_bytes: usize,
}

impl Recorder {
    pub fn new(room: Option<Room>) -> Recorder {
        let state = State {
            pieces: VecDeque::new(),
            held_bytes: 0,
            dropped: 0,
            played: 0,
            moved_at: Instant::now(),
            has_begun: false,
            has_overflowed: false,
            end: None,
            is_settled: false,
            room: None,
        };
        let limit_bytes = room.as_ref().map_or(PASSING_BYTES, Room::limit_bytes);
        Recorder { tape: Tape(Arc::new(watch::Sender::new(state))), room, limit_bytes }
    }

    pub fn tape(&self) -> &Tape {
        &self.tape
    }

    /// Waits until the tape may hold so much more.
    pub async fn reserve(&mut self, bytes: usize) {
        while !self.make_way(bytes) {
            self.tape.until(|state| state.is_settled || state.played > state.dropped).await;
        }
        let held_bytes = self.tape.0.borrow().held_bytes;
        if let Some(room) = &mut self.room {
            tokio::select! {
                biased;
                () = room.grow_to(held_bytes) => {}
                () = self.tape.settled() => {}
            }
        }
    }

    /// Drops played pieces until so much more fits, and counts that as held if it does.
    fn make_way(&self, bytes: usize) -> bool {
        let mut fits = true;
        self.tape.0.send_if_modified(|state| {
            while fits && state.held_bytes + bytes > self.limit_bytes && !state.pieces.is_empty() {
                state.has_overflowed = true;
                fits = state.played > state.dropped;
                if let Some(piece) = state.pieces.pop_front_if(|_| fits) {
                    state.held_bytes -= piece.len() + PIECE_BYTES;
                    state.dropped += 1;
                }
            }
            state.held_bytes += if fits { bytes } else { 0 };
            !fits
        });
        fits
    }

    /// Adds a piece. If the body has a declared length, a server may store it as soon as it has the
    /// last piece, so that piece must make the tape whole in the same step.
    pub async fn push(&mut self, piece: Bytes, is_last: bool) {
        if self.tape.is_settled() {
            self.room = None;
            return;
        }
        self.tape.0.send_if_modified(|state| !std::mem::replace(&mut state.has_begun, true));
        if !piece.is_empty() {
            self.reserve(piece.len() + PIECE_BYTES).await;
        }
        self.tape.0.send_modify(|state| {
            if !state.is_settled {
                state.pieces.extend((!piece.is_empty()).then_some(piece));
                state.moved_at = Instant::now();
                state.end = is_last.then_some(End::Whole);
                state.room = self.room.take_if(|_| is_last);
            }
        });
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.tape.0.send_modify(|state| _ = state.end.get_or_insert(End::Cut));
    }
}

impl Tape {
    async fn until(&self, holds: impl Fn(&State) -> bool) {
        let _ = self.0.subscribe().wait_for(holds).await;
    }

    /// The body from its start, as it arrives.
    pub fn play(&self) -> impl Stream<Item = io::Result<Bytes>> + Send + use<> {
        stream::try_unfold((self.clone(), 0), async |(tape, at)| {
            let has = |state: &State| at < state.dropped + state.pieces.len();
            tape.until(|state| has(state) || state.end.is_some() || state.is_settled).await;
            Ok(tape.piece(at)?.map(|piece| (piece, (tape, at + 1))))
        })
    }

    fn piece(&self, at: usize) -> io::Result<Option<Bytes>> {
        let mut found = Err(io::ErrorKind::UnexpectedEof.into());
        self.0.send_if_modified(|state| {
            if state.is_settled || state.end == Some(End::Cut) || at < state.dropped {
                return false;
            }
            found = Ok(state.pieces.get(at - state.dropped).cloned());
            state.played = state.played.max(at + 1);
            state.moved_at = Instant::now();
            state.has_overflowed
        });
        found
    }

    /// Whether another attempt can begin.
    pub fn has_start(&self) -> bool {
        self.0.borrow().dropped == 0
    }

    /// Whether any of the body has come.
    pub fn has_begun(&self) -> bool {
        self.0.borrow().has_begun
    }

    pub fn is_whole(&self) -> bool {
        self.0.borrow().end == Some(End::Whole)
    }

    /// When a piece was last recorded or played.
    pub fn moved_at(&self) -> Instant {
        self.0.borrow().moved_at
    }

    /// Waits for the whole body, and returns it. One that is cut or too large is returned in part.
    pub async fn text(&self) -> String {
        self.until(|state| state.end.is_some() || state.has_overflowed).await;
        let pieces = Vec::from_iter(self.0.borrow().pieces.iter().cloned());
        String::from_utf8_lossy(&pieces.concat()).into_owned()
    }

    pub async fn cut(&self) {
        self.until(|state| state.end == Some(End::Cut)).await
    }

    /// Frees the body, fails all that still play it, and lets the writes behind it go on.
    pub fn settle(&self) {
        self.0.send_modify(|state| {
            state.is_settled = true;
            state.pieces = VecDeque::new();
            state.room = None;
        });
    }

    pub fn is_settled(&self) -> bool {
        self.0.borrow().is_settled
    }

    pub async fn settled(&self) {
        self.until(|state| state.is_settled).await
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;

    use super::*;

    async fn played(tape: &Tape) -> io::Result<Vec<u8>> {
        Ok(tape.play().try_collect::<Vec<_>>().await?.concat())
    }

    #[tokio::test]
    async fn a_body_beyond_the_limit_is_played_once_and_a_cut_one_never_ends_cleanly() {
        for (pieces, is_whole, can_replay) in
            [(3, true, true), (99, true, false), (3, false, false)]
        {
            let mut recorder = Recorder::new(None);
            let tape = recorder.tape().clone();
            let body = Vec::from_iter((1..=pieces).map(|number| vec![number; 10_000]));
            let record = async {
                for piece in &body {
                    recorder.push(piece.clone().into(), is_whole && piece[0] == pieces).await;
                }
                drop(recorder);
            };
            let (first, ()) = tokio::join!(played(&tape), record);
            assert_eq!(first.ok(), is_whole.then(|| body.concat()));
            assert_eq!(played(&tape).await.ok(), can_replay.then(|| body.concat()));
        }
    }
}
