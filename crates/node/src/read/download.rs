//! The stream of a download's bytes, fetched at the client's pace.
//!
//! The first `pack_bytes` are fetched at once, even if they lie in several packs. The client is
//! assumed to be fast, and whole chunks are read ahead for it, until some of its unread bytes are
//! evicted. From then on each fetch is half as large as what the client has read since that
//! eviction. So a slow client holds little memory, and at most a third of what is then fetched for
//! it is wasted.
//!
//! Each fetch is a task of its own. A future that is polled only when the client reads would stop
//! with a paused video player: it would time out, and meanwhile keep its admission permit.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use shardwright_api::{Client, Error, Name, Refusal, Result};
use shardwright_core::model::ids::PackId;
use shardwright_env::{Rank, Transfer};
use shardwright_runtime::rpc::peers::SMALL_BYTES;
use shardwright_runtime::settings::PACKS_IN_SEGMENT;
use tokio::sync::oneshot;

use super::Reader;
use super::chunks::{Chunk, Remaining};
use super::read_ahead::{BufferHandle, Taken};

/// How long a retry waits to learn whether its extent has moved. It is short, because a download
/// that has begun must be able to go on without a majority.
const MOVED_WAIT: Duration = Duration::from_secs(1);
/// How many reads of a dead value may find too few fragments. One may only have been unlucky.
const DEAD_ATTEMPTS: usize = 3;
const CHUNKS_IN_FLIGHT: usize = 2;
/// Each time that a fast client has to wait, one more chunk is read ahead, up to this many.
const MAX_CHUNKS_IN_FLIGHT: u64 = 8;
/// But they take no more than this part of a second on the link, since other clients queue behind them.
const LINK_DIVISOR: u64 = 16;
/// A client that has taken less may only have filled its connection's buffers, and gets no more.
const PROVEN_BYTES: u64 = 16 << 20;
/// How many chunks are looked through for those of one volume.
const HORIZON_CHUNKS: usize = 64;

/// The unread range of a chunk, and the buffer that holds the start of that range.
type Fetched = (Chunk, BufferHandle);

pub(super) struct DownloadStream {
    reader: Arc<Reader>,
    client: Client,
    current: Option<Fetched>,
    ahead: VecDeque<BoxFuture<'static, Result<Fetched>>>,
    /// How many chunks a fast client has in flight.
    depth: usize,
    /// The last volumes that have been decoded whole for it.
    decoded: [Option<PackId>; 4],
    remaining: Remaining,
    /// The bytes that the client has read since its last eviction.
    streak_bytes: u64,
    /// The bytes of the response that the client has not read yet.
    owed_bytes: u64,
    /// The length of the response.
    bytes: u64,
    rank: Rank,
}

impl DownloadStream {
    /// Fetches the first chunk of a download of `bytes`, or returns `None` if that fails. If the
    /// first chunks are small, the next few are fetched at the same time, up to `pack_bytes` in
    /// all.
    pub(super) async fn open(
        reader: Arc<Reader>,
        client: Client,
        mut remaining: Remaining,
        bytes: u64,
        rank: Rank,
    ) -> Result<Option<DownloadStream>> {
        if reader.context.peers.outbound.is_paced() && bytes >= SMALL_BYTES {
            let piece_bytes = bytes.min(Transfer::PIECE_BYTES as u64) as usize;
            reader.answers_for(rank).admit(reader.by_size(client, rank), piece_bytes).await?;
        }
        if bytes > reader.context.settings.pack_bytes {
            reader.ask_at_once(&remaining.lease);
        }
        let first = remaining.next_within(usize::MAX);
        let mut download = DownloadStream {
            reader: reader.clone(),
            client,
            current: None,
            ahead: VecDeque::new(),
            depth: CHUNKS_IN_FLIGHT,
            decoded: [None; 4],
            remaining,
            streak_bytes: u64::MAX,
            owed_bytes: bytes,
            bytes,
            rank,
        };
        let Some(first) = first else { return Ok(Some(download)) };
        let read = first.read(&reader, client, first.range.clone(), rank);
        // The read is polled first, so it comes first in every queue.
        let (handle, ()) = join(read, async { download.fetch_ahead_of(&first) }).await;
        Ok(handle?.map(|handle| DownloadStream { current: Some((first, handle)), ..download }))
    }

    fn fetch_ahead_of(&mut self, first: &Chunk) {
        let pack_bytes = self.reader.context.settings.pack_bytes as usize;
        let mut room_bytes = pack_bytes.saturating_sub(first.range.len());
        for _ in 1..PACKS_IN_SEGMENT {
            let Some(chunk) = self.remaining.next_within(room_bytes) else { break };
            tracing::debug!("a download fetched its first packs together");
            room_bytes -= chunk.range.len();
            self.ahead.push_back(self.spawn_fetch(chunk));
        }
    }

    /// The response's body, paced by the outbound link queue.
    pub(super) fn into_body(self) -> BoxStream<'static, Result<Bytes>> {
        let batches = stream::try_unfold(self, async |mut download| -> Result<_> {
            let rank = download.rank();
            let Some(pieces) = download.next().await? else { return Ok(None) };
            Ok(Some((download.paced(pieces, rank).map(Ok), download)))
        });
        batches.try_flatten().boxed()
    }

    /// Yields some bytes as the link has time for them. Each piece has a permit while it waits for the link, and
    /// none while it waits for the client.
    fn paced(&self, pieces: Vec<Bytes>, rank: Rank) -> impl Stream<Item = Bytes> + use<> {
        let link = &self.reader.context.peers.outbound;
        let bytes = pieces.iter().map(|piece| piece.len() as u64).sum();
        if !link.is_paced() || bytes < SMALL_BYTES {
            link.charge(bytes);
            return stream::iter(pieces).left_stream();
        }
        let (reader, client) = (self.reader.clone(), self.reader.by_size(self.client, rank));
        let weight = (bytes + self.owed_bytes).min(Transfer::PIECE_BYTES as u64) as usize;
        // A long download takes turns with new reads, or it would keep them out until its end.
        let start_bytes = self.reader.context.settings.pack_bytes / PACKS_IN_SEGMENT;
        let goes_first = self.bytes - self.owed_bytes <= start_bytes;
        let state = (VecDeque::from(pieces), link.transfer(rank, bytes));
        let next = move |(mut pieces, mut transfer): (VecDeque<Bytes>, Transfer)| {
            let (limiter, env) = (reader.answers_for(rank).clone(), reader.context.env.clone());
            async move {
                let first = pieces.front_mut()?;
                let piece = match first.len() > Transfer::PIECE_BYTES {
                    true => first.split_to(Transfer::PIECE_BYTES),
                    false => pieces.pop_front()?,
                };
                let bytes = piece.len() as u64;
                let mut turn = Box::pin(async move {
                    let _permit = match goes_first {
                        true => limiter.resume(client, weight).await,
                        false => limiter.wait_for(client, weight).await,
                    };
                    transfer.take(bytes).await;
                    transfer
                });
                if let Some(transfer) = turn.as_mut().now_or_never() {
                    return Some((piece, (pieces, transfer)));
                }
                // This future is not polled while its client does not read.
                let (mut done, is_done) = oneshot::channel();
                env.spawn(async move {
                    tokio::select! {
                        biased;
                        () = done.closed() => {}
                        transfer = turn => drop(done.send(transfer)),
                    }
                });
                Some((piece, (pieces, is_done.await.ok()?)))
            }
        };
        stream::unfold(state, next).right_stream()
    }

    /// The link queue serves the oldest first. Only the first `pack_bytes` are as old as the
    /// request, or a long download would always go first.
    fn rank(&self) -> Rank {
        let context = &self.reader.context;
        let is_start = self.bytes - self.owed_bytes < context.settings.pack_bytes;
        if is_start { self.rank } else { Rank { began: context.env.now(), ..self.rank } }
    }

    async fn next(&mut self) -> Result<Option<Vec<Bytes>>> {
        while let Some((mut chunk, mut handle)) = self.current.take() {
            match handle.take(self.is_fast()) {
                Taken::Pieces(pieces) => {
                    let bytes: usize = pieces.iter().map(Bytes::len).sum();
                    assert!(bytes as u64 <= self.owed_bytes, "a download stays inside its range");
                    self.owed_bytes -= bytes as u64;
                    chunk.range.start += bytes;
                    let sent_bytes = self.bytes - self.owed_bytes;
                    self.remaining.lease.note_progress(self.reader.context.env.now(), sent_bytes);
                    self.streak_bytes = self.streak_bytes.saturating_add(bytes as u64);
                    self.current = Some((chunk, handle));
                    return Ok(Some(pieces));
                }
                Taken::Evicted => {
                    tracing::debug!("a slow download's bytes were evicted");
                    self.streak_bytes = 0;
                }
                Taken::Exhausted => {}
            }
            if chunk.range.is_empty() {
                self.remaining.lease.pop();
            } else {
                self.ahead.push_front(self.spawn_fetch(chunk));
            }
            self.current = self.fetch_on().await?;
        }
        assert_eq!(self.owed_bytes, 0, "a download ends well only with its last byte");
        Ok(None)
    }

    /// Starts several fetches for a fast client or one for a slow client, and waits for the
    /// first.
    async fn fetch_on(&mut self) -> Result<Option<Fetched>> {
        if self.remaining.follow_drain(&self.reader, self.owed_bytes).await? {
            self.ahead.clear();
        }
        let in_flight = if self.is_fast() { self.depth } else { 1 };
        if self.is_fast() {
            self.decode_ahead();
        }
        while self.ahead.len() < in_flight
            && let Some(chunk) = self.remaining.next(&self.reader).await?
        {
            self.ahead.push_back(self.spawn_fetch(chunk));
        }
        let Some(mut first) = self.ahead.pop_front() else { return Ok(None) };
        let ready = (&mut first).now_or_never();
        let needs_more = ready.is_none() && self.bytes - self.owed_bytes >= PROVEN_BYTES;
        self.depth = self.deepest().min(self.depth + usize::from(needs_more));
        match ready {
            Some(fetched) => fetched.map(Some),
            None => first.await.map(Some),
        }
    }

    /// The most chunks in flight for which the link has time, and memory is plentiful.
    fn deepest(&self) -> usize {
        let (context, memory) = (&self.reader.context, &self.reader.read_ahead.memory);
        let of_link = context.peers.inbound.bytes_per_s().unwrap_or(u64::MAX) / LINK_DIVISOR;
        let of_memory = if memory.is_over(40) { 0 } else { memory.total_bytes() / 4 };
        let chunks = of_link.min(of_memory) / context.settings.pack_bytes;
        CHUNKS_IN_FLIGHT.max(chunks.min(MAX_CHUNKS_IN_FLIGHT) as usize)
    }

    /// Has a volume [decoded whole](super::sequential) if half of it is about to be read.
    fn decode_ahead(&mut self) {
        let coming = self.remaining.listed().take(HORIZON_CHUNKS);
        for Chunk { extent, .. } in coming.clone().step_by(self.depth).take(2) {
            let in_volume = coming.clone().skip_while(|it| it.extent.pack != extent.pack);
            let in_volume = in_volume.take_while(|it| it.extent.pack == extent.pack);
            if !self.decoded.contains(&Some(extent.pack))
                && self.reader.is_worth_decoding(extent)
                && in_volume.map(|it| it.range.len()).sum::<usize>() * 2 >= extent.pack_len as usize
                && self.reader.decode_ahead(extent)
            {
                self.decoded.rotate_right(1);
                self.decoded[0] = Some(extent.pack);
            }
        }
    }

    fn is_fast(&self) -> bool {
        self.streak_bytes / 2 >= CHUNKS_IN_FLIGHT as u64 * self.reader.context.settings.pack_bytes
    }

    fn spawn_fetch(&self, chunk: Chunk) -> BoxFuture<'static, Result<Fetched>> {
        let earned_bytes = (self.streak_bytes / 2).min(chunk.range.len() as u64) as usize;
        let bytes = earned_bytes.max(self.reader.read_ahead.copy_bytes());
        let fetch = fetch_with_retries(self.reader.clone(), self.client, chunk, bytes, self.rank());
        self.reader.spawn_for_request(fetch).boxed()
    }
}

/// Fetches the start of a chunk. The response has begun and cannot be refused any more, so this
/// retries until the request times out, and follows the extent if compaction has moved it. If the
/// value has died and its shares have not been kept, it fails at once.
async fn fetch_with_retries(
    reader: Arc<Reader>,
    client: Client,
    mut chunk: Chunk,
    max_bytes: usize,
    rank: Rank,
) -> Result<Fetched> {
    // A step is a leaf of a hash tree, so a fetch that stops at the end of one can be verified without fetching more.
    let step_bytes = reader.read_ahead.copy_bytes();
    let end = match chunk.range.start + max_bytes {
        end if end >= chunk.range.end => chunk.range.end,
        end => end / step_bytes * step_bytes,
    };
    let range = chunk.range.start..end;
    let mut misses = 0;
    loop {
        let is_miss = match chunk.read(&reader, client, range.clone(), rank).await {
            Ok(Some(handle)) => return Ok((chunk, handle)),
            outcome => outcome.is_ok(),
        };
        reader.back_off().await;
        let found = reader.order.ask(Name::clone(&chunk.name));
        let found = reader.context.env.timeout(MOVED_WAIT, found).await;
        let has_died = match &found {
            Some(Ok(value)) => value.info.position != chunk.position,
            found => matches!(found, Some(Err(Error::Refused(_)))),
        };
        misses += usize::from(is_miss && has_died);
        if misses == DEAD_ATTEMPTS {
            return Err(Refusal::Gone.into());
        }
        if let Some(Ok(value)) = found
            && !has_died
            && let Some(&extent) = value.extents.get(chunk.number)
            && (extent.len, extent.checksum) == (chunk.extent.len, chunk.extent.checksum)
            && value.is_valid()
        {
            if extent.set != chunk.extent.set {
                tracing::debug!("a download followed its value to another set");
            }
            chunk.extent = extent;
            chunk.unhashed = extent.hash.is_none().then(|| Arc::new(value));
        }
    }
}
