//! One client's read of an upload.
//!
//! Until its first bytes are in hand, a read may turn to another upload. From then on it plays one
//! tape, so it never mixes two.
//!
//! A read that ends cleanly is linearizable, because it takes effect right after its upload's commit.
//! That commit must therefore not precede the read. It could: a paused gateway has an open tape of a
//! value that has committed, and may since have been deleted.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use shardwright_api::{
    Checksummed, Client, Error, Key, Name, Position, Provisional, Refusal, Result, Wanted,
};
use shardwright_consensus::unavailable;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::rows::Value;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{StreamEnd, StreamId, StreamKey};

use super::Streaming;
use super::search::Search;
use super::tape::Tape;

pub(super) async fn begin(
    streaming: &Arc<Streaming>,
    client: Client,
    key: &Key,
    wanted: Wanted,
) -> Result<Option<Provisional>> {
    let Some(key) = streaming.stream_key(key) else { return Ok(None) };
    let search = Search::join(streaming, &key);
    streaming.in_time(search.until(|_| true)).await?;
    let needed_bytes = if wanted.is_closed { wanted.end } else { wanted.start.saturating_add(1) };
    let mut failed: Vec<StreamId> = Vec::new();
    loop {
        let best = |ids: &[StreamId]| ids.iter().copied().find(|id| !failed.contains(id));
        let Some(id) = best(&search.found()).or_else(|| best(&streaming.open_tapes(&key))) else {
            return Ok(None);
        };
        // A replica is being fetched while the key is looked up.
        let tape = streaming.tape(&key, id);
        let Some(confirmed_at) = Box::pin(streaming.confirm_absence(&key)).await? else {
            return Ok(None);
        };
        if let Some(tape) = tape {
            let arrived = tape.wait(|state| match state.is_open() {
                true => (state.len >= needed_bytes).then(|| Some(state.headers.clone())),
                false => Some(None),
            });
            let headers = tokio::select! {
                biased;
                headers = arrived => headers,
                _ = search.until(|ids| best(ids).is_some_and(|better| better != id)) => continue,
            };
            if let Some(headers) = headers {
                streaming.context.counters.provisional_reads.inc();
                let player = Player {
                    streaming: streaming.clone(),
                    client,
                    key: key.key,
                    tape,
                    rest: wanted,
                    confirmed_at,
                    stored: None,
                };
                return Ok(Some(Provisional { headers, confirmed_at, body: player.into_body() }));
            }
        }
        failed.push(id);
    }
}

impl Streaming {
    async fn in_time<F: Future>(&self, work: F) -> Result<F::Output> {
        let Context { env, isolation, settings, .. } = &*self.context;
        let done = isolation.timeout(env, settings.request_timeout(), work).await;
        done.ok_or_else(|| unavailable::timed_out(&self.context, Some(&self.order)))
    }

    /// The current position, unless the key exists. This server then knows of every right that had
    /// been withdrawn when the uploads that it has found began.
    async fn confirm_absence(&self, key: &StreamKey) -> Result<Option<Position>> {
        let lookup = self.order.ask(Name::Key(key.key.clone()));
        let (found, view) =
            self.in_time(futures::future::join(lookup, self.order.current())).await?;
        self.keyring_cache.adopt(&view.catalog.keyring);
        let bucket = view.catalog.buckets.get(&key.key.bucket);
        let is_same_bucket = bucket.is_some_and(|it| it.created_at == key.bucket_created_at);
        let is_absent = matches!(found, Err(Error::Refused(Refusal::NoSuchKey)));
        Ok((is_absent && is_same_bucket).then_some(view.position))
    }
}

struct Player {
    streaming: Arc<Streaming>,
    client: Client,
    key: Key,
    tape: Arc<Tape>,
    /// What is left to be taken from the tape.
    rest: Wanted,
    confirmed_at: Position,
    /// Once the upload has committed, the bytes that the tape did not have.
    stored: Option<BoxStream<'static, Result<Bytes>>>,
}

enum Next {
    Block(u64, Checksummed),
    End(StreamEnd),
}

impl Player {
    fn into_body(self) -> BoxStream<'static, Result<Bytes>> {
        let next = async |mut player: Player| match player.next().await {
            Ok(piece) => Ok(piece.map(|piece| (piece, player))),
            Err(error) => {
                player.streaming.context.counters.broken_provisional_reads.inc();
                Err(error)
            }
        };
        stream::try_unfold(self, next).boxed()
    }

    async fn next(&mut self) -> Result<Option<Bytes>> {
        let Wanted { start, end, is_closed } = self.rest;
        loop {
            if let Some(stored) = &mut self.stored {
                return stored.try_next().await;
            } else if start == end && is_closed {
                return Ok(None);
            }
            let next = self.tape.wait(|state| match state.blocks_from(start).first() {
                Some((at, block)) if start < end && state.end != Some(StreamEnd::Broken) => {
                    Some(Next::Block(*at, block.clone()))
                }
                _ => state.end.map(Next::End),
            });
            match next.await {
                Next::Block(at, block) if block.is_intact() => {
                    return Ok(Some(self.take(at, block)));
                }
                Next::Block(..) => {
                    self.streaming.context.report_memory_error("a streamed upload");
                    self.tape.evict();
                }
                Next::End(StreamEnd::Broken) => return Err(broken()),
                Next::End(StreamEnd::Committed { position, size }) => {
                    self.stored = Some(Box::pin(self.conclude(position, size)).await?);
                }
            }
        }
    }

    /// The wanted bytes of the block at this offset.
    fn take(&mut self, at: u64, Checksummed { bytes, .. }: Checksummed) -> Bytes {
        let Streaming { context, reader, .. } = &*self.streaming;
        let end = (self.rest.end - at).min(bytes.len() as u64);
        let piece = reader.read_ahead.lend(bytes, (self.rest.start - at) as usize..end as usize);
        self.rest.start += piece.len() as u64;
        context.counters.provisional_bytes.inc_by(piece.len() as u64);
        piece
    }

    /// Checks that the committed value is one that this read may return, and begins to read whatever
    /// is left of it.
    async fn conclude(
        &mut self,
        position: Position,
        size: u64,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        let streaming = &self.streaming;
        if position <= self.confirmed_at && !Flaw::StreamDeletedValue.is_planted() {
            let current = streaming.in_time(streaming.order.ask(Name::Key(self.key.clone())));
            if !current.await?.is_ok_and(|value| value.info.position == position) {
                return Err(broken());
            }
        }
        let Wanted { start, end, .. } = self.rest;
        if start >= end.min(size) {
            return Ok(stream::empty().boxed());
        }
        let select = |it: &Value| start.min(it.info.size)..end.min(it.info.size);
        let (name, fell_short) = (Name::Position(position), AtomicBool::new(false));
        let download = streaming.reader.clone().download(self.client, &name, &select, &fell_short);
        Ok(streaming.in_time(download).await??.body)
    }
}

fn broken() -> Error {
    Error::Unavailable("the upload that was being read has failed, or cannot be reached".into())
}
