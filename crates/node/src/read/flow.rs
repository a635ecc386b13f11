//! A download's bytes, at its client's pace.
//!
//! The first pack's worth is fetched at once, though it may lie in several packs.
//! A client is taken to be brisk, and whole portions are fetched ahead of it, until bytes that it
//! left lying are reclaimed. From then on a fetch is for half of what it has taken since. So a slow
//! client holds little, and at most a third of what is fetched for it again is wasted.
//!
//! Fetches are tasks of their own. A future that is polled only when the client reads would stand
//! still with a paused player: its time would run out, and it would keep its place in the backlog.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use shardwright_api::{Client, Error, Result};
use shardwright_env::{LinkQueue, Rank, Transfer};
use shardwright_runtime::rpc::peers::SMALL_BYTES;
use shardwright_runtime::settings::PACKS_IN_SEGMENT;

use super::Reader;
use super::portions::{Portion, Rest};
use super::shelf::{Claim, Taken};

/// A download needs no majority to go on with a value, so it waits only this long for one.
const MOVED_WAIT: Duration = Duration::from_secs(1);
const PORTIONS_IN_FLIGHT: usize = 2;

/// What the client has yet to take of a portion, and a claim on the first of those bytes.
type Fetched = (Portion, Claim);

pub(super) struct Flow {
    reader: Arc<Reader>,
    client: Client,
    current: Option<Fetched>,
    ahead: VecDeque<BoxFuture<'static, Result<Fetched>>>,
    rest: Rest,
    /// What the client has taken since it last lost any.
    streak_bytes: u64,
    /// What it has been promised, and has not taken.
    owed_bytes: u64,
    /// What it has been promised in all.
    bytes: u64,
    /// The request's place in the link's queues.
    rank: Rank,
}

impl Flow {
    /// Fetches the first of a download's `bytes`, or returns `None` if those cannot be had. If its first
    /// portions are small, the next few are fetched meanwhile, up to a pack's worth in all.
    pub(super) async fn begin(
        reader: Arc<Reader>,
        client: Client,
        mut rest: Rest,
        bytes: u64,
        rank: Rank,
    ) -> Result<Option<Flow>> {
        let first = match rest.next(&reader).await {
            Err(Error::Refused(_)) => return Ok(None),
            first => first?,
        };
        let mut flow = Flow {
            reader: reader.clone(),
            client,
            current: None,
            ahead: VecDeque::new(),
            rest,
            streak_bytes: u64::MAX,
            owed_bytes: bytes,
            bytes,
            rank,
        };
        let Some(first) = first else { return Ok(Some(flow)) };
        let (range, source) = (first.range.clone(), first.source(&first.range));
        let read = reader.read(client, &first.extent, range, source, rank);
        // The read is polled first, so it comes first in every queue.
        let (claim, ()) = join(read, async { flow.fetch_ahead_of(&first) }).await;
        Ok(claim?.map(|claim| Flow { current: Some((first, claim)), ..flow }))
    }

    fn fetch_ahead_of(&mut self, first: &Portion) {
        let pack_bytes = self.reader.context.settings.pack_bytes as usize;
        let mut room_bytes = pack_bytes.saturating_sub(first.range.len());
        for _ in 1..PACKS_IN_SEGMENT {
            let Some(portion) = self.rest.next_within(room_bytes) else { break };
            tracing::debug!("a download fetched its first packs together");
            room_bytes -= portion.range.len();
            self.ahead.push_back(self.start(portion));
        }
    }

    /// The bytes, each piece when it has had its turn on the link.
    pub(super) fn into_body(self) -> BoxStream<'static, Result<Bytes>> {
        let batches = stream::try_unfold(self, async |mut flow| -> Result<_> {
            let rank = flow.rank();
            let Some(pieces) = flow.next().await? else { return Ok(None) };
            Ok(Some((paced(&flow.reader.context.peers.outbound, pieces, rank).map(Ok), flow)))
        });
        batches.try_flatten().boxed()
    }

    /// Only the first `pack_bytes` are as old as the request, or a long download would always go first.
    fn rank(&self) -> Rank {
        let context = &self.reader.context;
        let is_start = self.bytes - self.owed_bytes < context.settings.pack_bytes;
        if is_start { self.rank } else { Rank { began: context.env.now(), ..self.rank } }
    }

    async fn next(&mut self) -> Result<Option<Vec<Bytes>>> {
        while let Some((mut portion, mut claim)) = self.current.take() {
            match claim.take(self.is_brisk()) {
                Taken::Pieces(pieces) => {
                    let bytes: usize = pieces.iter().map(Bytes::len).sum();
                    assert!(bytes as u64 <= self.owed_bytes, "a download stays inside its range");
                    self.owed_bytes -= bytes as u64;
                    portion.range.start += bytes;
                    self.streak_bytes = self.streak_bytes.saturating_add(bytes as u64);
                    self.current = Some((portion, claim));
                    return Ok(Some(pieces));
                }
                Taken::Reclaimed => {
                    tracing::debug!("a slow download's bytes were reclaimed");
                    self.streak_bytes = 0;
                }
                Taken::Spent => {}
            }
            if !portion.range.is_empty() {
                self.ahead.push_front(self.start(portion));
            }
            self.current = self.fetch_on().await?;
        }
        assert_eq!(self.owed_bytes, 0, "a download ends well only with its last byte");
        Ok(None)
    }

    /// Starts the fetches that the client has earned, and waits for the first.
    async fn fetch_on(&mut self) -> Result<Option<Fetched>> {
        let in_flight = if self.is_brisk() { PORTIONS_IN_FLIGHT } else { 1 };
        while self.ahead.len() < in_flight
            && let Some(portion) = self.rest.next(&self.reader).await?
        {
            self.ahead.push_back(self.start(portion));
        }
        let Some(first) = self.ahead.pop_front() else { return Ok(None) };
        first.await.map(Some)
    }

    fn is_brisk(&self) -> bool {
        self.streak_bytes / 2 >= PORTIONS_IN_FLIGHT as u64 * self.reader.context.settings.pack_bytes
    }

    fn start(&self, portion: Portion) -> BoxFuture<'static, Result<Fetched>> {
        let earned_bytes = (self.streak_bytes / 2).min(portion.range.len() as u64) as usize;
        let bytes = earned_bytes.max(self.reader.shelf.copy_bytes());
        let fetch = fetch(self.reader.clone(), self.client, portion, bytes, self.rank());
        self.reader.apart(fetch.map(Ok)).boxed()
    }
}

/// Yields some bytes as the link has time for them.
fn paced(
    link: &Arc<LinkQueue>,
    pieces: Vec<Bytes>,
    rank: Rank,
) -> impl Stream<Item = Bytes> + use<> {
    let bytes = pieces.iter().map(|piece| piece.len() as u64).sum();
    if !link.is_paced() || bytes < SMALL_BYTES {
        link.charge(bytes);
        return stream::iter(pieces).left_stream();
    }
    let transfer = link.transfer(rank, bytes);
    let next = async |(mut pieces, mut transfer): (VecDeque<Bytes>, Transfer)| {
        let first = pieces.front_mut()?;
        let piece = match first.len() > Transfer::PIECE_BYTES {
            true => first.split_to(Transfer::PIECE_BYTES),
            false => pieces.pop_front()?,
        };
        transfer.take(piece.len() as u64).await;
        Some((piece, (pieces, transfer)))
    };
    stream::unfold((pieces.into(), transfer), next).right_stream()
}

/// Fetches the start of a portion. The response has begun, so there is nothing to do but keep
/// trying, wherever the extent has been moved meanwhile.
async fn fetch(
    reader: Arc<Reader>,
    client: Client,
    mut portion: Portion,
    most_bytes: usize,
    rank: Rank,
) -> Fetched {
    let range = portion.range.start..portion.range.end.min(portion.range.start + most_bytes);
    loop {
        let source = portion.source(&range);
        let read = reader.read(client, &portion.extent, range.clone(), source, rank);
        if let Ok(Some(claim)) = read.await {
            return (portion, claim);
        }
        reader.back_off().await;
        let found = reader.order.ask(portion.name.clone());
        if let Some(Ok(value)) = reader.context.env.timeout(MOVED_WAIT, found).await
            && value.info.position == portion.position
            && let Some(&extent) = value.extents.get(portion.number)
            && (extent.len, extent.checksum) == (portion.extent.len, portion.extent.checksum)
            && extent.is_valid(reader.context.identity.shape)
        {
            if extent.set != portion.extent.set {
                tracing::debug!("a download followed its value to another set");
            }
            portion.extent = extent;
        }
    }
}
