//! Handing over a large [`Tail`] in pieces, so that it fills no link and reaches each voter once.
//!
//! The holder answers a request for its tail with an [`Outline`], which names the pieces by their
//! hashes. The asker then pulls those that it lacks, different ones from each holder. It has one request
//! out to each, and keeps that small enough to be answered promptly. So pings and votes wait little,
//! and no piece is lost with an election or a holder.
//!
//! **Invariant: the protocol sees only whole tails, each exactly as one holder had it.** To
//! [`restart`](super::restart), a tail in pieces is a message that has taken a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::restart::{FETCH_INTERVAL, Message};
use super::tail::{LogEnd, Tail};
use super::timers::{PROMISE, SILENCE_LIMIT};
use crate::model::ids::ServerId;

/// No piece is larger.
const PIECE_BYTES: usize = 16 << 10;
/// A tail of this size is sent whole. It is also the most that a first request brings.
pub const WHOLE_BYTES: usize = 2 * PIECE_BYTES;
/// No request is for more pieces.
const MOST_PIECES: usize = 128;
/// Each request is at most this many times as large as the last.
const MOST_GROWTH: f64 = 4.0;
/// Pieces should queue for no longer than this and a round trip.
const QUEUEING: Duration = Duration::from_millis(100);

/// The start of a piece's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name([u8; 16]);

impl Name {
    fn of(piece: &[u8]) -> Name {
        Name(*blake3::hash(piece).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// A tail, with the names of its pieces in place of its entries.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outline {
    committed: LogEnd,
    /// The end of the log that it was taken from.
    pub end: LogEnd,
    names: Vec<Name>,
}

impl Outline {
    /// The tail, or `None` if the pieces do not make one that ends where it should.
    fn fill(&self, pieces: &BTreeMap<Name, Bytes>) -> Option<Tail> {
        let found: Option<Vec<_>> =
            self.names.iter().map(|it| Some(&pieces.get(it)?[..])).collect();
        let bytes = found?.concat();
        let (mut tail, mut rest) = (Tail::empty(self.committed), &bytes[..]);
        while !rest.is_empty() {
            let (entry, after) = postcard::take_from_bytes(rest).ok()?;
            tail.entries.push(entry);
            rest = after;
        }
        (tail.is_well_formed() && tail.end() == self.end).then_some(tail)
    }
}

/// A tail that has been cut into pieces.
pub struct Cut {
    outline: Outline,
    pieces: BTreeMap<Name, Bytes>,
}

impl Cut {
    /// Whether a piece ends with an entry depends only on that entry's index and size. So two tails
    /// have the same pieces wherever they have the same entries, except at their ends.
    pub fn new(tail: &Tail) -> Cut {
        let outline = Outline { committed: tail.committed, end: tail.end(), names: Vec::new() };
        let mut cut = Cut { outline, pieces: BTreeMap::new() };
        let mut run = Vec::new();
        for (entry, index) in tail.entries.iter().zip(tail.committed.index + 1..) {
            run = postcard::to_extend(entry, run).expect("entries serialize");
            let draw = (index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % PIECE_BYTES;
            if draw <= entry.data.len() || index == cut.outline.end.index {
                let run = Bytes::from(std::mem::take(&mut run));
                for piece in run.chunks(PIECE_BYTES) {
                    let name = Name::of(piece);
                    cut.outline.names.push(name);
                    cut.pieces.insert(name, run.slice_ref(piece));
                }
            }
        }
        cut
    }

    /// Whether this was cut from a tail that began and ended like that one.
    pub fn is_of(&self, tail: &Tail) -> bool {
        (self.outline.committed, self.outline.end) == (tail.committed, tail.end())
    }

    /// What its holder sends in place of the tail.
    pub fn outline(&self) -> Outline {
        self.outline.clone()
    }

    /// Those of the named pieces that it has.
    pub fn pieces(&self, names: &[Name]) -> Vec<Bytes> {
        names.iter().take(MOST_PIECES).filter_map(|it| self.pieces.get(it).cloned()).collect()
    }
}

/// One voter's collection of pieces.
#[derive(Default)]
pub struct Collector {
    pieces: BTreeMap<Name, Bytes>,
    sources: BTreeMap<ServerId, Source>,
    /// When each voter was first asked for its tail, unless it has sent an outline since.
    asked_at: BTreeMap<ServerId, Duration>,
    requests: u64,
    /// When it last had a source.
    used_at: Duration,
}

/// A holder whose outline has come.
struct Source {
    outline: Outline,
    /// The shortest in which it has answered.
    round_trip: Duration,
    /// By how much its last answer took longer.
    queueing: Duration,
    /// How many pieces it is asked for at once.
    count: usize,
    /// How often in a row it has not answered in time.
    misses: u32,
    request: Option<Request>,
    /// When to repeat that, until it has answered one. The round trip is a guess until then, and may
    /// include an outage.
    repeat_at: Option<Duration>,
}

struct Request {
    number: u64,
    sent_at: Duration,
    names: Vec<Name>,
}

impl Source {
    fn patience(&self) -> Duration {
        (QUEUEING + 2 * self.round_trip) * (2 << self.misses)
    }
}

impl Collector {
    /// Whether a holder has answered with an outline, and its pieces are being collected.
    pub fn collects_from(&self, holder: ServerId) -> bool {
        self.sources.contains_key(&holder)
    }

    /// Notes that a voter is being asked for its tail.
    pub fn note_fetch(&mut self, holder: ServerId, now: Duration) {
        let asked_at = self.asked_at.entry(holder).or_insert(now);
        if now - *asked_at > SILENCE_LIMIT {
            *asked_at = now;
        }
    }

    /// Takes a holder's outline. Nothing is fetched that the asker's `own` tail has too.
    pub fn take_outline(&mut self, holder: ServerId, outline: Outline, own: &Tail, now: Duration) {
        let took = self.asked_at.remove(&holder).map_or(Duration::ZERO, |at| now - at);
        // It has waited behind the pieces from the others.
        let queueing = self.sources.values().map(|it| it.queueing).max().unwrap_or_default();
        let (round_trip, count) = (took.saturating_sub(queueing), WHOLE_BYTES / PIECE_BYTES);
        let source = match self.sources.remove(&holder) {
            Some(source) => Source { outline, ..source },
            None => {
                let repeat_at = Some(now + FETCH_INTERVAL);
                Source { outline, round_trip, queueing, count, misses: 0, request: None, repeat_at }
            }
        };
        self.sources.insert(holder, source);
        self.pieces.append(&mut Cut::new(own).pieces);
        let wanted = BTreeSet::from_iter(self.sources.values().flat_map(|it| &it.outline.names));
        self.pieces.retain(|name, _| wanted.contains(name));
    }

    /// Takes the answer to a request. An empty one means that the holder has forgotten its outline.
    pub fn take_pieces(&mut self, holder: ServerId, number: u64, pieces: &[Bytes], now: Duration) {
        self.pieces.extend(pieces.iter().map(|piece| (Name::of(piece), piece.clone())));
        let Some(source) = self.sources.get_mut(&holder) else { return };
        let Some(request) = source.request.take_if(|it| it.number == number) else { return };
        let took = now - request.sent_at;
        source.round_trip = source.round_trip.min(took);
        (source.queueing, source.misses, source.repeat_at) = (took - source.round_trip, 0, None);
        let growth = (QUEUEING + source.round_trip).div_duration_f64(source.queueing);
        let count = request.names.len() as f64 * growth.min(MOST_GROWTH);
        source.count = (count as usize).clamp(1, MOST_PIECES);
        if pieces.is_empty() {
            self.sources.remove(&holder);
        }
    }

    /// Gives up the tails that go no further than `held`, or all of them if there is a leader. Their
    /// pieces are kept for a while, in case that leader falls.
    pub fn forget(&mut self, held: LogEnd, has_leader: bool, now: Duration) {
        self.sources.retain(|_, source| !has_leader && source.outline.end > held);
        if has_leader {
            self.asked_at.clear();
        }
        if !self.sources.is_empty() {
            self.used_at = now;
        } else if now - self.used_at > PROMISE {
            self.pieces.clear();
        }
    }

    /// Takes the fullest tail whose pieces are all here, with its holder.
    pub fn take_tail(&mut self) -> Option<(ServerId, Tail)> {
        let has_all = |it: &Outline| it.names.iter().all(|name| self.pieces.contains_key(name));
        let whole = self.sources.iter().filter(|(_, source)| has_all(&source.outline));
        let (&holder, _) = whole.max_by_key(|(_, source)| source.outline.end)?;
        Some((holder, self.sources.remove(&holder)?.outline.fill(&self.pieces)?))
    }

    /// The requests to send now. A piece is asked of a second holder only once all have been asked
    /// for, so a faulty holder keeps none back, and few come twice.
    pub fn requests(&mut self, now: Duration) -> Vec<(ServerId, Message)> {
        self.sources.retain(|_, source| {
            let patience = source.patience();
            if source.request.take_if(|it| now - it.sent_at > patience).is_none() {
                return true;
            }
            (source.count, source.misses) = (source.count.div_ceil(4), source.misses + 1);
            patience < SILENCE_LIMIT
        });
        let out = self.sources.values().flat_map(|it| &it.request).flat_map(|it| &it.names);
        let mut asked: BTreeSet<Name> = out.copied().collect();
        let mut requests = Vec::new();
        for (&holder, source) in &mut self.sources {
            if let Some(Request { number, names, sent_at }) = &source.request {
                if source.repeat_at.is_some_and(|at| now >= at.max(*sent_at + FETCH_INTERVAL)) {
                    source.repeat_at = Some(now + FETCH_INTERVAL);
                    requests.push((holder, Message::FetchPieces(*number, names.clone())));
                }
                continue;
            }
            let mut names = source.outline.names.clone();
            names.retain(|name| !self.pieces.contains_key(name));
            names.sort_by_key(|name| asked.contains(name));
            names.truncate(source.count);
            asked.extend(&names);
            self.requests += 1;
            requests.push((holder, Message::FetchPieces(self.requests, names.clone())));
            source.request = Some(Request { number: self.requests, sent_at: now, names });
        }
        requests
    }
}
