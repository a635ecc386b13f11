//! A request's body, which any number of attempts can play from its start while it is being recorded.
//!
//! A tape that cannot keep its room in the spool is *left* to one attempt. From then on it drops the
//! bytes which that has played, so a body of any size passes through, but no further attempt can begin.
//!
//! A playing ends cleanly only if the client's body did, so no server takes a cut upload for a whole
//! one. It ends only once the write's turn has come, so an attempt may begin before that.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, stream};
use shardwright_steering::Moment;
use tokio::time::Instant;

use crate::facts::{Client, Facts};
use crate::reply::Reply;
use crate::spool::{JAM, Room, Standing};
use crate::watched::Watched;

/// What a piece costs beside its bytes.
const PIECE_BYTES: usize = 64;
/// The limit of a tape that has no room in the spool. A connection has only one of those at a time.
const PASSING_BYTES: usize = 256 << 10;

#[derive(Clone)]
pub struct Tape(Arc<Watched<State>>);

/// How many pieces an attempt has played. Its playing fails once this has been dropped, so an attempt
/// that is given up before its end can never take effect.
#[derive(Clone, Default)]
pub struct Player(Arc<AtomicUsize>);

/// How a recording has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Whole,
    Cut,
    /// It counts as cut, since its client has given it up.
    Forsaken,
    /// The same, since a later write of its key has passed it.
    Overtaken,
}

struct State {
    pieces: VecDeque<Bytes>,
    /// The sum of their lengths.
    body_bytes: usize,
    head_bytes: usize,
    /// How many pieces have been dropped.
    dropped: usize,
    /// Without a room, pieces are dropped once this has played them.
    player: Weak<AtomicUsize>,
    moved_at: Instant,
    came_at: Instant,
    /// When it began, or was last held back.
    free_since: Instant,
    has_begun: bool,
    /// The recorder waits for room.
    is_held_back: bool,
    /// A server has accepted the request's credential.
    is_proven: bool,
    may_use_reserve: bool,
    has_turn: bool,
    /// So many later writes of its key have passed it, and it cannot end while they are under way.
    passers: usize,
    /// It is being called off.
    is_doubted: bool,
    /// It has a place in the order, which settles it.
    has_place: bool,
    end: Option<End>,
    /// The request has its answer, so no attempt needs the bytes.
    is_settled: bool,
    room: Option<Arc<Room>>,
}

impl State {
    fn standing(&self) -> Standing {
        match (self.is_proven, self.may_use_reserve) {
            (false, _) => Standing::Unproven,
            (true, false) => Standing::Waiting,
            (true, true) => Standing::Due,
        }
    }

    /// The room that it needs. A room's limit is one for bodies, so a little overhead may go beyond it.
    fn held_bytes(&self) -> usize {
        let bytes = self.head_bytes + self.body_bytes + self.pieces.len() * PIECE_BYTES;
        let limit = self.room.as_deref().map(Room::limit_bytes);
        let limit = limit.filter(|&it| self.body_bytes <= it && bytes <= it + it / 8);
        limit.map_or(bytes, |it| it.min(bytes))
    }

    fn is_too_large(&self) -> bool {
        self.held_bytes() > self.limit_bytes()
    }

    fn limit_bytes(&self) -> usize {
        self.room.as_deref().map_or(PASSING_BYTES, Room::limit_bytes)
    }

    fn can_end(&self) -> bool {
        self.has_turn && self.passers == 0 && self.end == Some(End::Whole)
    }

    fn is_cut(&self) -> bool {
        self.end.is_some_and(|end| end != End::Whole)
    }

    fn note_progress(&mut self) {
        self.moved_at = Instant::now();
        self.room.iter().filter(|_| self.can_end()).for_each(|room| room.note_leaving());
    }

    fn can_drop(&self) -> bool {
        self.player.upgrade().is_some_and(|played| played.load(Ordering::Relaxed) > self.dropped)
    }

    /// Whether a playing that has come so far must wait. A server may store a body of a declared length
    /// as soon as it has the last piece, so that is kept back too.
    fn must_wait_at(&self, at: usize) -> bool {
        let recorded = self.dropped + self.pieces.len();
        match self.end {
            _ if self.is_settled => false,
            None => at >= recorded,
            Some(End::Whole) => !self.can_end() && at + 1 >= recorded,
            Some(_) => false,
        }
    }
}

/// The client's end of a tape. Dropping it cuts the body, unless that has been finished.
pub struct Recorder(Tape);

impl Recorder {
    /// A request with no room is not spooled, and has its turn at once.
    pub fn new(room: Option<Room>) -> Recorder {
        let state = State {
            pieces: VecDeque::new(),
            body_bytes: 0,
            head_bytes: 0,
            dropped: 0,
            player: Weak::new(),
            moved_at: Instant::now(),
            came_at: Instant::now(),
            free_since: Instant::now(),
            has_begun: false,
            is_held_back: false,
            is_proven: false,
            may_use_reserve: false,
            has_turn: room.is_none(),
            passers: 0,
            is_doubted: false,
            has_place: false,
            end: None,
            is_settled: false,
            room: room.map(Arc::new),
        };
        Recorder(Tape(Arc::new(Watched::new(state))))
    }

    pub fn tape(&self) -> &Tape {
        &self.0
    }

    /// Counts the memory that the request takes beside its body.
    pub fn charge(&mut self, bytes: usize) {
        self.0.0.lock().head_bytes += bytes;
    }

    /// Adds a piece. If the body has a declared length, a server may store it as soon as it has the
    /// last piece, so that piece must make the tape whole in the same step.
    pub fn push(&mut self, piece: Bytes, is_last: bool) {
        self.0.0.change(|state| {
            if !state.is_settled && !state.is_cut() {
                if !piece.is_empty() {
                    state.body_bytes += piece.len();
                    state.pieces.push_back(piece);
                }
                state.has_begun = true;
                state.end = is_last.then_some(End::Whole);
                state.note_progress();
            }
        });
    }

    pub fn forsake(self) {
        self.0.0.change(|state| _ = state.end.get_or_insert(End::Forsaken));
    }

    /// Waits until there is room for what the tape holds, so that more may be read from its client.
    pub async fn await_room(&mut self) {
        let tape = &self.0;
        let need = || {
            let state = tape.0.lock();
            Some((state.room.clone()?, state.held_bytes(), state.standing()))
        };
        while let Some((room, bytes, standing)) = need() {
            let changed = async {
                tape.set_held_back(true);
                tape.until(|state| state.room.is_none() || state.standing() != standing).await
            };
            tokio::select! {
                biased;
                () = room.grow_to(bytes, standing) => return tape.set_held_back(false),
                () = changed => {}
            }
        }
        let fits = |state: &State| state.pieces.is_empty() || !state.is_too_large();
        while !fits(&tape.0.lock()) {
            tape.until(|state| fits(state) || state.can_drop()).await;
            tape.drop_played();
        }
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.0.0.change(|state| _ = state.end.get_or_insert(End::Cut));
    }
}

impl Tape {
    async fn until(&self, holds: impl Fn(&State) -> bool) {
        self.0.find(|state| holds(state).then_some(())).await
    }

    fn set_held_back(&self, is_held_back: bool) {
        self.0.change_if(|state| {
            if state.is_held_back {
                state.moved_at = Instant::now();
                state.free_since = state.moved_at;
            }
            std::mem::replace(&mut state.is_held_back, is_held_back) != is_held_back
        });
    }

    fn drop_played(&self) {
        self.0.change(|state| {
            while state.is_too_large()
                && state.can_drop()
                && let Some(piece) = state.pieces.pop_front()
            {
                state.body_bytes -= piece.len();
                state.dropped += 1;
            }
        });
    }

    /// The body from its start, as it arrives.
    pub fn play(&self, player: &Player) -> impl Stream<Item = io::Result<Bytes>> + Send + use<> {
        let player = Arc::downgrade(&player.0);
        self.0.change(|state| state.player = player.clone());
        stream::try_unfold((self.clone(), player, 0), async |(tape, player, at)| {
            let take = |state: &State| {
                let is_over = state.is_settled || state.is_cut() || at < state.dropped;
                let played = player.upgrade().filter(|_| !is_over);
                played.ok_or(io::ErrorKind::UnexpectedEof)?.store(at + 1, Ordering::Relaxed);
                io::Result::Ok(state.pieces.get(at - state.dropped).cloned())
            };
            let piece = tape.0.find(|state| (!state.must_wait_at(at)).then(|| take(state))).await?;
            tape.0.change_if(|state| {
                state.moved_at = Instant::now();
                state.room.is_none()
            });
            Ok(piece.map(|piece| (piece, (tape, player, at + 1))))
        })
    }

    /// Leaves the tape to an attempt at a healthy server, if it cannot keep its room. Says whether it has.
    pub fn leave_to(&self, player: &Player) -> bool {
        let is_left = self.0.change_if(|state| {
            let Some(room) = &state.room else { return false };
            let is_left = state.end.is_none()
                && (state.is_too_large()
                    || state.is_held_back && !state.is_proven
                    || room.offer(!state.has_turn && state.is_held_back));
            if is_left {
                room.release();
                state.room = None;
                state.player = Arc::downgrade(&player.0);
            }
            is_left
        });
        if is_left {
            self.drop_played();
        }
        is_left
    }

    /// Notes that a server has accepted the request's credential.
    pub fn prove(&self) {
        self.0.change(|state| {
            state.is_proven = true;
            state.room.iter().for_each(|room| room.note_proven());
        });
    }

    /// Whether a body of this size can be kept whole, and so be sent again.
    pub fn can_keep(&self, bytes: u64) -> bool {
        bytes <= self.0.lock().limit_bytes() as u64
    }

    pub fn held_bytes(&self) -> usize {
        self.0.lock().held_bytes()
    }

    pub fn is_proven(&self) -> bool {
        self.0.lock().is_proven
    }

    pub async fn proven(&self) {
        self.until(|state| state.is_proven).await
    }

    /// Waits until it is proven, or [can end](Tape::can_end) and so needs no proof before its answer.
    pub async fn proven_or_ready(&self) {
        self.until(|state| state.is_proven || state.can_end()).await
    }

    /// Whether it is unfinished, and only its client has kept it so. That may go on for hours.
    pub fn awaits_client(&self) -> bool {
        let state = self.0.lock();
        state.end.is_none() && !state.is_held_back && state.free_since.elapsed() >= JAM
    }

    /// Lets a later write of its key go first, if it is unfinished, and nothing has come or been held back for so long.
    pub fn let_pass(&self, idle: Duration) -> bool {
        let mut state = self.0.lock();
        let is_short = state.room.as_ref().is_some_and(|room| room.is_spool_full());
        let is_idle = state.end.is_none() && !is_short && state.moved_at.elapsed() >= idle;
        state.passers += usize::from(is_idle);
        is_idle
    }

    /// Notes that such a write is settled. If that `is_stored`, this one is cut.
    pub fn note_passed(&self, is_stored: bool) {
        self.0.change(|state| {
            state.passers -= 1;
            state.end = if is_stored { Some(End::Overtaken) } else { state.end };
            if state.end.is_some() {
                state.note_progress();
            }
        });
    }

    pub fn note_doubt(&self) {
        self.0.change_if(|state| !std::mem::replace(&mut state.is_doubted, true));
    }

    pub fn is_doubted(&self) -> bool {
        self.0.lock().is_doubted
    }

    pub async fn doubted(&self) {
        self.until(|state| state.is_doubted).await
    }

    /// Lets it finish from the spool's reserve. No write that it waits for may need that.
    pub fn allow_reserve(&self) {
        self.0.change(|state| state.may_use_reserve = true);
    }

    /// Lets attempts play it to its end.
    pub fn give_turn(&self) {
        self.0.change_if(|state| {
            state.may_use_reserve = true;
            let is_new = !std::mem::replace(&mut state.has_turn, true);
            state.note_progress();
            is_new
        });
    }

    /// What it knows of its request.
    pub fn facts(&self, now: Moment, client: Client) -> Facts {
        let state = self.0.lock();
        Facts {
            now,
            client,
            usual_stall: Duration::ZERO,
            follows_slow_client: false,
            is_whole: state.end == Some(End::Whole),
            can_end: state.can_end(),
            has_start: state.dropped == 0,
            has_room: state.room.is_some(),
            is_held_back: state.is_held_back,
            is_proven: state.is_proven,
            bytes: state.body_bytes as u64,
            still_for: state.moved_at.elapsed(),
        }
    }

    pub fn has_turn(&self) -> bool {
        self.0.lock().has_turn
    }

    /// Whether an attempt may have played it to its end.
    pub fn can_end(&self) -> bool {
        self.0.lock().can_end()
    }

    /// Waits until it [can end](Tape::can_end).
    pub async fn ready(&self) {
        self.until(State::can_end).await
    }

    pub async fn whole(&self) {
        self.until(|state| state.end == Some(End::Whole)).await
    }

    /// Whether it can stay in the spool as it is, with no attempt and no reserve.
    pub fn can_wait(&self) -> bool {
        let state = self.0.lock();
        state.is_proven && !state.is_held_back
    }

    /// Whether it is unfinished, and may have to be left to one attempt.
    pub fn lacks_room(&self) -> bool {
        let state = self.0.lock();
        let is_short = |room: &Arc<Room>| state.is_held_back || room.is_spool_jammed();
        state.end.is_none() && state.room.as_ref().is_some_and(is_short)
    }

    /// Whether another attempt can play it.
    pub fn has_start(&self) -> bool {
        self.0.lock().dropped == 0
    }

    /// Whether any of the body has come.
    pub fn has_begun(&self) -> bool {
        self.0.lock().has_begun
    }

    pub fn is_whole(&self) -> bool {
        self.0.lock().end == Some(End::Whole)
    }

    /// When a piece was last recorded or played.
    pub fn moved_at(&self) -> Instant {
        self.0.lock().moved_at
    }

    /// Waits for the whole body, and returns it. One that is cut or too large is returned in part.
    pub async fn text(&self) -> String {
        self.until(|state| state.end.is_some() || state.is_too_large()).await;
        self.text_so_far()
    }

    pub fn text_so_far(&self) -> String {
        let pieces = Vec::from_iter(self.0.lock().pieces.iter().cloned());
        String::from_utf8_lossy(&pieces.concat()).into_owned()
    }

    /// Waits until it is cut, and returns the answer to that.
    pub async fn cut(&self) -> Reply {
        self.until(State::is_cut).await;
        match self.0.lock().end {
            Some(End::Forsaken) => Reply::forsaken(),
            Some(End::Overtaken) => {
                Reply::conflict("a later write of its key came while it was idle")
            }
            _ => Reply::cut_short(),
        }
    }

    pub fn note_came_at(&self, at: Instant) {
        self.0.lock().came_at = at;
    }

    /// When its head reached the kernel.
    pub fn came_at(&self) -> Instant {
        self.0.lock().came_at
    }

    pub fn note_placed(&self) {
        self.0.lock().has_place = true;
    }

    /// Notes that its client has its answer.
    pub fn note_answered(&self) {
        if !self.0.lock().has_place {
            self.settle();
        }
    }

    /// Frees the body, fails all that still play it, and lets the writes behind it go on.
    pub fn settle(&self) {
        self.0.change(|state| {
            state.is_settled = true;
            state.pieces = VecDeque::new();
            state.room.take().inspect(|room| room.release());
        });
    }

    pub fn is_settled(&self) -> bool {
        self.0.lock().is_settled
    }

    pub async fn settled(&self) {
        self.until(|state| state.is_settled).await
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, TryStreamExt};

    use super::*;
    use crate::spool::Spool;

    #[tokio::test]
    async fn the_last_piece_waits_for_the_turn_and_never_reaches_an_attempt_that_was_given_up() {
        let mut recorder = Recorder::new(Some(Spool::new(8000).room(false)));
        recorder.push("all".into(), true);
        let players = [(); 2].map(|()| Player::default());
        let [mut kept, mut given_up] = players.each_ref().map(|it| Box::pin(recorder.0.play(it)));
        assert!(kept.try_next().now_or_never().is_none());
        let [_kept, dropped] = players;
        drop(dropped);
        recorder.0.give_turn();
        assert_eq!(kept.try_next().await.unwrap().unwrap(), "all");
        assert!(given_up.try_next().await.is_err());
    }

    #[tokio::test]
    async fn a_body_as_large_as_the_limit_can_be_sent_again_and_a_larger_one_cannot() {
        for (is_playlist, limit) in [(true, 16 << 20), (false, 256 << 20)] {
            let mut recorder = Recorder::new(Some(Spool::new(512 << 20).room(is_playlist)));
            let (tape, piece) = (recorder.tape().clone(), Bytes::from(vec![0; 1 << 10]));
            recorder.charge(5000);
            tape.prove();
            tape.give_turn();
            (0..limit / piece.len()).for_each(|_| recorder.push(piece.clone(), false));
            assert!(recorder.await_room().now_or_never().is_some());
            assert!(!tape.leave_to(&Player::default()));
            recorder.push("x".into(), false);
            assert!(tape.leave_to(&Player::default()));
        }
    }

    async fn played(tape: &Tape) -> io::Result<Vec<u8>> {
        let player = Player::default();
        Ok(tape.play(&player).try_collect::<Vec<_>>().await?.concat())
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
                    recorder.push(piece.clone().into(), is_whole && piece[0] == pieces);
                    recorder.await_room().await;
                }
                drop(recorder);
            };
            let (first, ()) = tokio::join!(played(&tape), record);
            assert_eq!(first.ok(), is_whole.then(|| body.concat()));
            assert_eq!(played(&tape).await.ok(), can_replay.then(|| body.concat()));
        }
    }
}
