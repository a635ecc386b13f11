//! Reading one stripe: pieces of plain fragments that lie in the same range of columns.
//!
//! The pieces' own holders are asked first. If one is down, fails or is late, the read is hedged: the
//! columns of the pieces that are missing are rebuilt from the same columns of any K fragments. Whatever
//! has come or is coming for other pieces counts towards those.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::rows::Extent;
use shardwright_core::model::seal::whole_blocks;
use shardwright_core::policy::health::Work;
use shardwright_env::{Class, Lane, Moment, Rank};
use shardwright_erasure::{Code, CodeRow, PackLayout};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request};
use shardwright_runtime::rpc::peers::CallId;

use super::Reader;
use super::fetch::{lane_of, transfer_time};
use super::overdue::Late;

/// Fewer than K servers gave these columns.
pub(super) struct TooFew;

/// A row of the code, and a range of its fragment.
type Piece = (CodeRow, Range<usize>);

/// A range of a pack, the pieces of plain fragments that have it, and the columns that they all lie in.
#[derive(Clone)]
pub(super) struct Stripe {
    pub(super) layout: PackLayout,
    pub(super) range: Range<usize>,
    pub(super) columns: Range<usize>,
    pub(super) pieces: Vec<Piece>,
}

impl Stripe {
    /// The stripes that make up a range of an extent. A short range that crosses from one fragment
    /// into the next becomes two narrow stripes, if one stripe would have to span every column.
    pub(super) fn across(code: &Code, extent: &Extent, range: Range<usize>) -> Vec<Stripe> {
        let layout = extent.pack.layout(code.shape(), extent.pack_len as usize);
        let range = extent.offset as usize + range.start..extent.offset as usize + range.end;
        let mut cut = range.end;
        if !layout.is_interleaved() && range.len() < layout.fragment_len() {
            cut = cut.min(range.start.next_multiple_of(layout.fragment_len()));
        }
        let stripe = |range: Range<usize>| {
            let pieces = Vec::from_iter(layout.pieces(range.clone()));
            Some(Stripe { layout, range, columns: hull(pieces.iter().map(|it| &it.1))?, pieces })
        };
        [range.start..cut, cut..range.end].into_iter().filter_map(stripe).collect()
    }

    /// Its bytes in the pack's order, given those of its pieces.
    fn in_order(&self, pieces: Vec<Bytes>) -> Vec<Bytes> {
        if !self.layout.is_interleaved() {
            return pieces;
        }
        let bytes_of = |row, run| {
            let at = self.pieces.iter().position(|it| it.0 == row).expect("it has a piece");
            &pieces[at][within(&self.pieces[at].1, &run)]
        };
        vec![self.layout.join(self.range.clone(), bytes_of).into()]
    }

    /// What to ask a piece's holder for, if it is to help with rebuilding some columns too.
    fn blocks_for(&self, piece: &Range<usize>, rebuilt: Option<&Range<usize>>) -> Range<usize> {
        let columns = hull(rebuilt.into_iter().chain([piece])).expect("there is the piece");
        whole_blocks(columns, self.layout.fragment_len())
    }
}

/// The smallest range that has all of these.
fn hull<'a>(ranges: impl Iterator<Item = &'a Range<usize>>) -> Option<Range<usize>> {
    ranges.cloned().reduce(|one, other| one.start.min(other.start)..one.end.max(other.end))
}

/// Where the `inner` columns are among the `outer`.
pub(super) fn within(outer: &Range<usize>, inner: &Range<usize>) -> Range<usize> {
    inner.start - outer.start..inner.end - outer.start
}

impl Reader {
    /// How many bytes a read of this stripe moves, with the holders that seem to be down now.
    pub(super) fn cost_of(&self, extent: &Extent, stripe: &Stripe) -> usize {
        let is_up = |row| self.context.peers.can_do(self.holder_of(extent, row), Work::Necessary);
        let (present, lost): (Vec<_>, Vec<_>) = stripe.pieces.iter().partition(|it| is_up(it.0));
        let rebuilt = hull(lost.iter().map(|it| &it.1));
        let others = self.context.identity.shape.threshold() - present.len();
        present.iter().map(|it| stripe.blocks_for(&it.1, rebuilt.as_ref()).len()).sum::<usize>()
            + rebuilt.map_or(0, |columns| others * stripe.blocks_for(&columns, None).len())
    }
}

/// A request for some blocks of a row.
struct Ask {
    row: CodeRow,
    blocks: Range<usize>,
    call: CallId,
    sent_at: Moment,
    state: State,
}

enum State {
    Coming,
    /// It may still come, but is no longer counted on.
    Late,
    Failed,
    Came(Bytes),
}

impl Ask {
    fn covers(&self, columns: &Range<usize>) -> bool {
        self.blocks.start <= columns.start && columns.end <= self.blocks.end
    }

    fn is_counted_on(&self) -> bool {
        matches!(self.state, State::Coming | State::Came(_))
    }

    /// These columns, if they have come.
    fn bytes(&self, columns: &Range<usize>) -> Option<Bytes> {
        let State::Came(bytes) = &self.state else { return None };
        self.covers(columns).then(|| bytes.slice(within(&self.blocks, columns)))
    }
}

/// A read of one stripe that is in progress.
pub(super) struct StripeRead<'a> {
    reader: &'a Reader,
    extent: &'a Extent,
    stripe: &'a Stripe,
    rank: Rank,
    /// The bytes of each of the stripe's pieces, once they have come.
    found: Vec<Option<Bytes>>,
    asks: Vec<Ask>,
    /// Each comes with the index of its request.
    replies: FuturesUnordered<BoxFuture<'static, (usize, Reply)>>,
    /// The servers that are keeping it waiting, by the indexes of their requests.
    late: Vec<(usize, Late<'a>)>,
}

impl<'a> StripeRead<'a> {
    pub(super) fn new(
        reader: &'a Reader,
        extent: &'a Extent,
        stripe: &'a Stripe,
        rank: Rank,
    ) -> StripeRead<'a> {
        let (found, replies) = (vec![None; stripe.pieces.len()], FuturesUnordered::new());
        StripeRead {
            reader,
            extent,
            stripe,
            rank,
            found,
            asks: Vec::new(),
            replies,
            late: Vec::new(),
        }
    }

    /// Returns the stripe's bytes, in the pack's order.
    pub(super) async fn run(&mut self) -> Result<Vec<Bytes>, TooFew> {
        let (reader, env) = (self.reader, &self.reader.context.env);
        let (lane, shape) = (lane_of(self.rank), reader.context.identity.shape);
        let transfer = self.transfer_time();
        let mut degraded = !self.ask_for_wanted().await;
        let mut started = env.now();
        let mut timer = env.sleep(reader.hedge_after(lane) + transfer);
        let mut last_wait = false;
        while let Some(missing) = self.missing()
            && !(degraded && self.rows_with(&missing).len() >= self.threshold())
        {
            // A wait for this server's own link makes nobody late.
            if degraded && let Some(waited) = self.ask_until(self.threshold()).await {
                started += waited;
                timer = env.sleep(reader.hedge_after(lane) + transfer);
                continue;
            }
            let reply = tokio::select! {
                biased;
                reply = self.replies.next() => Some(reply.ok_or(TooFew)?),
                () = &mut timer => None,
            };
            if reply.is_none() && lane == Lane::Read {
                self.note_late();
            }
            if let Some(reply) = reply {
                degraded |= !self.take(reply);
            } else if self.is_only_queued(last_wait) {
                timer = env.sleep(reader.reply_timeout(lane) + transfer);
            } else if last_wait {
                reader.observe(lane, env.since(started).saturating_sub(transfer));
                return Err(TooFew);
            } else if let wait =
                reader.further_wait(lane, self.cost_of_hedging(&missing), env.since(started))
                && !wait.is_zero()
            {
                timer = env.sleep(wait);
            } else {
                reader.context.counters.hedges.inc();
                degraded = true;
                let coming = self.asks.iter_mut().filter(|it| matches!(it.state, State::Coming));
                coming.for_each(|ask| ask.state = State::Late);
                // Each round may pick only silent servers too, so when time is running out, ask
                // them all.
                let is_urgent = env.since(started) > reader.longest_hedge(lane) * 2 + transfer;
                let count = if is_urgent { shape.servers() } else { self.threshold() };
                started += self.ask_until(count).await.unwrap_or_default();
                last_wait = !shape.rows().any(|row| self.may_ask(row, &missing, false));
                let wait =
                    if last_wait { reader.reply_timeout(lane) } else { reader.hedge_after(lane) };
                timer = env.sleep(wait + transfer);
            }
        }
        reader.observe(lane, env.since(started).saturating_sub(transfer));
        self.finish()
    }

    /// How much longer than usual a reply may take for its size. An old value's may be a whole fragment of a
    /// large pack, and may wait for one more such.
    fn transfer_time(&self) -> Duration {
        let (bytes, link) = (self.stripe.columns.len(), &self.reader.context.peers.inbound);
        let rate = link.bytes_per_s().filter(|_| self.rank.class == Class::Old);
        let on_link = rate.map(|rate| Duration::from_secs_f64(2.0 * bytes as f64 / rate as f64));
        transfer_time(bytes).max(on_link.unwrap_or_default())
    }

    /// Asks for the wanted pieces, each when the inbound link has time for it. If they were all asked for at
    /// once, they would arrive at K times the link's rate and overflow the switch's buffer. Returns
    /// `false` if some of their servers are not worth asking.
    async fn ask_for_wanted(&mut self) -> bool {
        let (stripe, peers) = (self.stripe, &self.reader.context.peers);
        // Avoiding a slow server takes K rows, which is cheap only if most of them are wanted
        // anyway.
        let avoids_slow = stripe.pieces.len() * 2 > self.threshold();
        let (present, lost): (Vec<_>, Vec<_>) =
            stripe.pieces.iter().partition(|it| self.is_worth_asking(it.0, avoids_slow));
        let rebuilt = hull(lost.iter().map(|it| &it.1));
        let take_place = |(row, piece): &Piece| {
            let blocks = stripe.blocks_for(piece, rebuilt.as_ref());
            (peers.turn_to_receive(self.server(*row), self.rank, blocks.len() as u64), *row, blocks)
        };
        for (turn, row, blocks) in Vec::from_iter(present.into_iter().map(take_place)) {
            turn.await;
            self.ask(row, blocks);
        }
        rebuilt.is_none()
    }

    /// Whether the replies are late only because they wait for their holders' links, which only a
    /// background read or an old value's is told. If most do, a hedge would queue too. If nobody is left to ask, even
    /// one is worth waiting for, since whole shares would take longer still.
    fn is_only_queued(&self, has_asked_all: bool) -> bool {
        let peers = &self.reader.context.peers;
        // A row may have been asked for twice, and one slow link must not count as several.
        let queued = self.asks.iter().filter(|ask| peers.is_under_way(ask.call));
        let queued = BTreeSet::from_iter(queued.map(|ask| ask.row)).len();
        // A short range has too few holders to compare, so the other reads' are counted.
        let is_usual = self.rank.class == Class::Old
            && self.reader.backlogged.count() >= self.threshold()
            && self
                .asks
                .iter()
                .all(|it| !matches!(it.state, State::Coming) || peers.is_under_way(it.call));
        queued > if has_asked_all || is_usual { 0 } else { (self.found.len() / 2).max(1) }
    }

    /// Lets other reads avoid the servers that have yet to answer, if most others have.
    fn note_late(&mut self) {
        let asks = self.asks.iter().enumerate();
        let silent =
            Vec::from_iter(asks.filter(|it| matches!(it.1.state, State::Coming | State::Late)));
        if 2 * silent.len() < self.asks.len() {
            let note = |(index, ask): (usize, &Ask)| {
                (index, self.reader.overdue.note(self.server(ask.row)))
            };
            self.late = silent.into_iter().map(note).collect();
        }
    }

    fn cost_of_hedging(&self, missing: &Range<usize>) -> u64 {
        (self.threshold().saturating_sub(self.rows_with(missing).len()) * missing.len()) as u64
    }

    fn missing_pieces(&self) -> impl Iterator<Item = &'a Piece> {
        let pieces = self.stripe.pieces.iter().zip(&self.found);
        pieces.filter_map(|(piece, found)| found.is_none().then_some(piece))
    }

    /// The columns of the pieces that have not come.
    fn missing(&self) -> Option<Range<usize>> {
        hull(self.missing_pieces().map(|it| &it.1))
    }

    /// The rows of which these columns have come, each once.
    fn rows_with(&self, columns: &Range<usize>) -> Vec<(CodeRow, Bytes)> {
        let mut rows =
            Vec::from_iter(self.asks.iter().filter_map(|it| Some((it.row, it.bytes(columns)?))));
        rows.sort_by_key(|it| it.0);
        rows.dedup_by_key(|it| it.0);
        rows
    }

    fn counts_on(&self, row: CodeRow, columns: &Range<usize>) -> bool {
        self.asks.iter().any(|it| it.row == row && it.is_counted_on() && it.covers(columns))
    }

    /// Asks more servers for the columns of the pieces that are not coming, until it can count on this
    /// many rows. Servers that seem to be down are not asked: if the others are too few, the caller falls
    /// back on the upper layers. Each is asked when the inbound link has time, and replies are taken meanwhile.
    /// Returns how long that took, if it had to wait.
    async fn ask_until(&mut self, count: usize) -> Option<Duration> {
        let lost = self.missing_pieces().filter(|(row, piece)| !self.counts_on(*row, piece));
        let columns = hull(lost.map(|it| &it.1))?;
        let rows = || self.reader.context.identity.shape.rows();
        let counted = rows().filter(|&row| self.counts_on(row, &columns)).count();
        let quick = rows().filter(|&row| self.may_ask(row, &columns, true));
        let is_slow =
            |&row: &_| self.may_ask(row, &columns, false) && !self.is_worth_asking(row, true);
        let chosen = quick.chain(rows().filter(is_slow)).take(count.saturating_sub(counted));
        let blocks = self.stripe.blocks_for(&columns, None);
        let Context { env, peers, .. } = &*self.reader.context;
        let bytes = blocks.len() as u64;
        let turns = Vec::from_iter(
            chosen.map(|row| (row, peers.turn_to_receive(self.server(row), self.rank, bytes))),
        );
        let (began, mut has_waited) = (env.now(), false);
        for (row, mut turn) in turns {
            while (&mut turn).now_or_never().is_none() {
                has_waited = true;
                tokio::select! {
                    biased;
                    Some(reply) = self.replies.next() => { self.take(reply); }
                    () = &mut turn => break,
                }
                if self.missing().is_none() {
                    return Some(env.since(began));
                }
            }
            self.ask(row, blocks.clone());
        }
        has_waited.then(|| env.since(began))
    }

    /// A row is asked again only for more columns, and only while it has let nobody down.
    fn may_ask(&self, row: CodeRow, columns: &Range<usize>, avoids_slow: bool) -> bool {
        let mut earlier = self.asks.iter().filter(|ask| ask.row == row);
        earlier.all(|ask| ask.is_counted_on() && !ask.covers(columns))
            && self.is_worth_asking(row, avoids_slow)
    }

    fn ask(&mut self, row: CodeRow, blocks: Range<usize>) {
        let request = Request::Fragment {
            pack: self.extent.pack,
            start: blocks.start as u32,
            end: blocks.end as u32,
            priority: self.reader.context.peers.priority(self.rank),
        };
        let (server, lane, index) = (self.server(row), lane_of(self.rank), self.asks.len());
        let (call, reply) = self.reader.context.peers.begin_call(server, lane, None, request);
        let sent_at = self.reader.context.env.now();
        self.asks.push(Ask { row, blocks, call, sent_at, state: State::Coming });
        self.replies.push(reply.map(move |reply| (index, reply)).boxed());
    }

    /// Takes in a reply, and says whether it had the bytes.
    fn take(&mut self, (index, reply): (usize, Reply)) -> bool {
        self.late.retain(|it| it.0 != index);
        if self.rank.class == Class::Old {
            let (Ask { row, sent_at, .. }, context) = (&self.asks[index], &self.reader.context);
            let was_slow = context.env.since(*sent_at) > context.settings.queue_delay() / 2;
            self.reader.backlogged.note(self.server(*row), was_slow);
        }
        let state = self.open(&self.asks[index], reply).map_or(State::Failed, State::Came);
        let ask = &mut self.asks[index];
        ask.state = state;
        for ((row, piece), found) in self.stripe.pieces.iter().zip(&mut self.found) {
            if *row == ask.row && found.is_none() {
                *found = ask.bytes(piece);
            }
        }
        ask.is_counted_on()
    }

    fn open(&self, ask: &Ask, reply: Reply) -> Option<Bytes> {
        let Reply::Fragment(sealed) = reply else { return None };
        self.reader.verified_range(self.extent, self.server(ask.row), 0, &ask.blocks, &sealed)
    }

    fn finish(&mut self) -> Result<Vec<Bytes>, TooFew> {
        if let Some(columns) = self.missing() {
            let context = &self.reader.context;
            context.counters.column_decodes.inc();
            let rows = Vec::from_iter(self.missing_pieces().map(|it| it.0));
            let rebuilt = context.code.rebuild(&rows, &self.rows_with(&columns)).or(Err(TooFew))?;
            let gaps = self.stripe.pieces.iter().zip(&mut self.found).filter(|it| it.1.is_none());
            for (((_, piece), found), bytes) in gaps.zip(rebuilt) {
                *found = Some(bytes.slice(within(&columns, piece)));
            }
        }
        let pieces = self.found.iter_mut().map(Option::take).collect::<Option<_>>();
        Ok(self.stripe.in_order(pieces.ok_or(TooFew)?))
    }

    /// The rows that a finished read has taken its bytes from.
    pub(super) fn sources(&self) -> Vec<CodeRow> {
        let came = self.asks.iter().filter(|it| matches!(it.state, State::Came(_)));
        BTreeSet::from_iter(came.map(|it| it.row)).into_iter().take(self.threshold()).collect()
    }

    fn is_worth_asking(&self, row: CodeRow, avoids_slow: bool) -> bool {
        let (peers, server) = (&self.reader.context.peers, self.server(row));
        match avoids_slow {
            true => peers.is_quick(server) && !self.reader.overdue.has(server),
            false => peers.can_do(server, Work::Necessary),
        }
    }

    fn server(&self, row: CodeRow) -> ServerId {
        self.reader.holder_of(self.extent, row)
    }

    fn threshold(&self) -> usize {
        self.reader.context.identity.shape.threshold()
    }
}
