//! Reading one stripe: pieces of plain fragments that lie in the same range of columns.
//!
//! The pieces' own holders are asked first. If one fails or is late, the read is hedged: the same
//! columns of any K fragments rebuild whichever pieces are missing.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::rows::Extent;
use shardwright_core::policy::health::Work;
use shardwright_env::Rank;
use shardwright_erasure::{Code, CodeRow};
use shardwright_runtime::rpc::message::{Reply, Request};
use shardwright_runtime::rpc::peers::CallId;

use super::Reader;
use super::fetch::{lane_of, transfer_time};

/// Fewer than K servers gave these columns.
pub(super) struct TooFew;

/// A row of the code, and a range of its fragment.
type Piece = (CodeRow, Range<usize>);

/// Some pieces of plain fragments, and the columns that they all lie in.
#[derive(Clone)]
pub(super) struct Stripe {
    pub(super) columns: Range<usize>,
    pub(super) pieces: Vec<Piece>,
}

impl Stripe {
    /// The stripes that make up a range of an extent. A short range that crosses from one fragment
    /// into the next becomes two narrow stripes, since one stripe would have to span every column.
    pub(super) fn across(code: &Code, extent: &Extent, range: Range<usize>) -> Vec<Stripe> {
        let pack_len = extent.pack_len as usize;
        let start = extent.offset as usize + range.start;
        let fragment_len = code.layer_len(pack_len, 0);
        let pieces = code.locate(pack_len, start..start + range.len());
        if range.len() >= fragment_len {
            vec![Stripe { columns: 0..fragment_len, pieces: pieces.collect() }]
        } else {
            pieces.map(|piece| Stripe { columns: piece.1.clone(), pieces: vec![piece] }).collect()
        }
    }
}

impl Reader {
    /// Whether a piece of this stripe will have to be rebuilt, since its holder seems to be down.
    pub(super) fn lacks_piece(&self, extent: &Extent, stripe: &Stripe) -> bool {
        let is_up = |row| self.context.peers.can_do(self.holder_of(extent, row), Work::Necessary);
        !stripe.pieces.iter().all(|&(row, _)| is_up(row))
    }
}

/// A read of one stripe that is in progress.
pub(super) struct StripeRead<'a> {
    reader: &'a Reader,
    extent: &'a Extent,
    rank: Rank,
    columns: Range<usize>,
    wanted: Vec<(Piece, Option<Bytes>)>,
    /// The rows whose whole `columns` have come.
    rows: Vec<(CodeRow, Bytes)>,
    /// By row: whether it has been asked for the whole `columns`, or has failed.
    asked: Vec<bool>,
    /// How many rows may yet come with the whole `columns`, not counting those given up as late.
    expected: usize,
    calls: Vec<(CodeRow, CallId)>,
    replies: FuturesUnordered<BoxFuture<'static, (Piece, Reply)>>,
}

impl<'a> StripeRead<'a> {
    pub(super) fn new(
        reader: &'a Reader,
        extent: &'a Extent,
        stripe: &Stripe,
        rank: Rank,
    ) -> StripeRead<'a> {
        StripeRead {
            reader,
            extent,
            rank,
            columns: stripe.columns.clone(),
            wanted: stripe.pieces.iter().map(|piece| (piece.clone(), None)).collect(),
            rows: Vec::new(),
            asked: vec![false; reader.context.identity.shape.servers()],
            expected: 0,
            calls: Vec::new(),
            replies: FuturesUnordered::new(),
        }
    }

    pub(super) async fn run(mut self) -> Result<Vec<Bytes>, TooFew> {
        let (reader, env) = (self.reader, &self.reader.context.env);
        let lane = lane_of(self.rank);
        let transfer = transfer_time(self.columns.len());
        let mut degraded = !self.ask_for_wanted().await;
        let started = env.now();
        let observe = || reader.observe(lane, env.since(started).saturating_sub(transfer));
        let mut timer = env.sleep(reader.hedge_after(lane) + transfer);
        let mut last_wait = false;
        while !self.is_complete() {
            if degraded {
                self.ask_until(self.threshold());
            }
            let reply = tokio::select! {
                biased;
                reply = self.replies.next() => Some(reply.ok_or(TooFew)?),
                () = &mut timer => None,
            };
            if let Some(reply) = reply {
                degraded |= !self.take(reply);
            } else if self.is_only_queued(last_wait) {
                timer = env.sleep(reader.reply_timeout(lane) + transfer);
            } else if last_wait {
                observe();
                return Err(TooFew);
            } else if let wait =
                reader.further_wait(lane, self.cost_of_hedging(), env.since(started))
                && !wait.is_zero()
            {
                timer = env.sleep(wait);
            } else {
                reader.context.counters.hedges.inc();
                (degraded, self.expected) = (true, 0);
                // Each round may pick only silent servers too, so when time is running out, ask
                // them all.
                let is_urgent = env.since(started) > reader.longest_hedge(lane) * 2 + transfer;
                self.ask_until(if is_urgent { self.asked.len() } else { self.threshold() });
                last_wait = (0..self.asked.len())
                    .map(CodeRow)
                    .all(|row| self.asked[row.0] || !self.is_worth_asking(row, false));
                let wait =
                    if last_wait { reader.reply_timeout(lane) } else { reader.hedge_after(lane) };
                timer = env.sleep(wait + transfer);
            }
        }
        observe();
        self.finish()
    }

    /// Asks for the wanted pieces, each when the inbound link has time for it. If they were all asked for at
    /// once, they would arrive at K times the link's rate and overflow the switch's buffer. Returns
    /// `false` if some of their servers are not worth asking.
    async fn ask_for_wanted(&mut self) -> bool {
        // Avoiding a slow server takes K rows, which is cheap only if most of them are wanted
        // anyway.
        let avoids_slow = self.wanted.len() * 2 > self.threshold();
        let peers = &self.reader.context.peers;
        let take_place = |(row, range): Piece| {
            (peers.turn_to_receive(self.server(row), self.rank, range.len() as u64), (row, range))
        };
        let pieces = self.wanted.iter().map(|(piece, _)| piece.clone());
        let turns: Vec<_> = pieces
            .filter(|piece| self.is_worth_asking(piece.0, avoids_slow))
            .map(take_place)
            .collect();
        let are_all_asked = turns.len() == self.wanted.len();
        for (turn, piece) in turns {
            turn.await;
            self.ask(piece);
        }
        are_all_asked
    }

    /// Whether the replies are late only because they wait for their holders' links, which only a
    /// background read is told. If most do, a hedge would queue too. If nobody is left to ask, even
    /// one is worth waiting for, since whole shares would take longer still.
    fn is_only_queued(&self, has_asked_all: bool) -> bool {
        let peers = &self.reader.context.peers;
        // A row may have been asked for twice, and one slow link must not count as several.
        let queued = self.calls.iter().filter(|&&(_, call)| peers.is_under_way(call));
        let queued = BTreeSet::from_iter(queued.map(|(row, _)| row.0)).len();
        queued > if has_asked_all { 0 } else { (self.wanted.len() / 2).max(1) }
    }

    fn cost_of_hedging(&self) -> u64 {
        (self.threshold().saturating_sub(self.rows.len()) * self.columns.len()) as u64
    }

    fn is_complete(&self) -> bool {
        self.wanted.iter().all(|(_, bytes)| bytes.is_some()) || self.rows.len() >= self.threshold()
    }

    /// Asks more servers, until `rows` rows have come or are expected. Servers that seem to be down
    /// are not asked: if the others are too few, the caller falls back on the upper layers.
    fn ask_until(&mut self, rows: usize) {
        for avoids_slow in [true, false] {
            for row in (0..self.asked.len()).map(CodeRow) {
                let is_needed = self.rows.len() + self.expected < rows;
                if is_needed && !self.asked[row.0] && self.is_worth_asking(row, avoids_slow) {
                    self.reader.context.peers.inbound.charge(self.columns.len() as u64);
                    self.ask((row, self.columns.clone()));
                }
            }
        }
    }

    fn ask(&mut self, piece: Piece) {
        let (row, range) = &piece;
        if *range == self.columns {
            self.asked[row.0] = true;
            self.expected += 1;
        }
        let request = Request::Fragment {
            pack: self.extent.pack,
            start: range.start as u32,
            end: range.end as u32,
            priority: self.reader.context.peers.priority(self.rank),
        };
        let (server, lane) = (self.server(*row), lane_of(self.rank));
        let (call, reply) = self.reader.context.peers.begin_call(server, lane, None, request);
        self.calls.push((*row, call));
        self.replies.push(reply.map(|reply| (piece, reply)).boxed());
    }

    /// Takes in a reply, and says whether it had the bytes.
    fn take(&mut self, ((row, range), reply): (Piece, Reply)) -> bool {
        let is_whole = range == self.columns;
        self.expected = self.expected.saturating_sub(is_whole.into());
        let Some(bytes) = self.open(row, &range, reply) else {
            self.asked[row.0] = true;
            return false;
        };
        if let Some(((_, piece), found)) =
            self.wanted.iter_mut().find(|((wanted, _), _)| *wanted == row)
        {
            *found = Some(bytes.slice(piece.start - range.start..piece.end - range.start));
        }
        if is_whole {
            self.rows.push((row, bytes));
        }
        true
    }

    fn open(&self, row: CodeRow, range: &Range<usize>, reply: Reply) -> Option<Bytes> {
        let Reply::Fragment(sealed) = reply else { return None };
        self.reader.verified_range(self.extent, self.server(row), 0, range, &sealed)
    }

    fn finish(self) -> Result<Vec<Bytes>, TooFew> {
        let missing = self.wanted.iter().filter(|(_, bytes)| bytes.is_none());
        let missing: Vec<CodeRow> = missing.map(|&((row, _), _)| row).collect();
        self.reader.context.counters.column_decodes.inc_by((!missing.is_empty()).into());
        let rebuilt = match missing.is_empty() {
            true => Vec::new(),
            false => self.reader.context.code.rebuild(&missing, &self.rows).map_err(|_| TooFew)?,
        };
        let mut rebuilt = rebuilt.into_iter();
        let start = self.columns.start;
        let piece = |((_, range), bytes): (Piece, Option<Bytes>)| {
            bytes.or_else(|| Some(rebuilt.next()?.slice(range.start - start..range.end - start)))
        };
        self.wanted.into_iter().map(piece).collect::<Option<_>>().ok_or(TooFew)
    }

    fn is_worth_asking(&self, row: CodeRow, avoids_slow: bool) -> bool {
        let peers = &self.reader.context.peers;
        let server = self.server(row);
        if avoids_slow {
            peers.can_do(server, Work::Optional)
        } else {
            peers.can_do(server, Work::Necessary)
        }
    }

    fn server(&self, row: CodeRow) -> ServerId {
        self.reader.holder_of(self.extent, row)
    }

    fn threshold(&self) -> usize {
        self.reader.context.identity.shape.threshold()
    }
}
