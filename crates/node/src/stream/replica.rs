//! Copying a tape from its gateway as it grows.
//!
//! One request is always waiting at the gateway, so new bytes take half a round trip. It names its
//! offset, so the gateway keeps no state for a replica, and a lost or repeated message does no harm.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Checksummed, Client};
use shardwright_core::model::ids::ServerId;
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{
    Reply, Request, STREAM_HOLD, StreamEnd, StreamId, StreamKey, StreamPart,
};
use shardwright_runtime::rpc::peers::Responder;

use super::Streaming;
use super::tape::Tape;

/// The gateway answers from its memory, so an answer that is this late has probably been lost.
const ANSWER_WAIT: Duration = Duration::from_secs(1);
/// A replica breaks after this many requests in a row have failed.
const ATTEMPTS: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A replica that has broken keeps new readers from trying its gateway for this long.
const LINGER: Duration = Duration::from_millis(500);

impl Streaming {
    /// This server's tape of an upload. If it has none, it begins to fetch one.
    pub(super) fn tape(self: &Arc<Self>, key: &StreamKey, id: StreamId) -> Option<Arc<Tape>> {
        let mut tapes = self.tapes.lock();
        if let Some(tape) = tapes.get(key).into_iter().flatten().find(|tape| tape.id == id) {
            return Some(tape.clone());
        } else if id.gateway == self.me() {
            return None;
        }
        // A replica serves many readers, so its bucket answers for the memory.
        let tape = self.new_tape(Client::default().with(Some(&key.key.bucket), None), id)?;
        tapes.entry(key.clone()).or_default().push(tape.clone());
        self.context.env.spawn(self.clone().replicate(key.clone(), tape.clone()));
        Some(tape)
    }

    async fn replicate(self: Arc<Self>, key: StreamKey, tape: Arc<Tape>) {
        let source = self.source(tape.id);
        let mut offset = 0;
        let end = loop {
            let from = tape.is_open().then_some(offset);
            let request = || Request::Stream { key: key.clone(), id: tape.id, from };
            let Some(part) = self.fetch(source, request).await else { break StreamEnd::Broken };
            let StreamPart { headers, bytes, checksum, is_evicted, end } = part;
            if from == Some(0) {
                tape.set_headers(headers);
            }
            offset += bytes.len() as u64;
            tape.record(&Checksummed { bytes, checksum });
            if is_evicted {
                tape.evict();
            }
            if let Some(end) = end {
                break end;
            }
        };
        tape.end(end);
        self.retire(&key, &tape, LINGER).await;
    }

    /// The gateway, unless that is in another set and this server has no connection to spare. Its
    /// counterpart there then keeps a replica too, and passes the bytes on.
    fn source(&self, StreamId { gateway, .. }: StreamId) -> ServerId {
        let Context { peers, identity, .. } = &*self.context;
        match identity.is_foreign(gateway) && !peers.reserve_for_optional_work(gateway) {
            true => peers.contacts(peers.set_of(gateway), None, None)[0],
            false => gateway,
        }
    }

    async fn fetch(&self, source: ServerId, request: impl Fn() -> Request) -> Option<StreamPart> {
        let Context { env, peers, isolation, .. } = &*self.context;
        for _ in 0..ATTEMPTS {
            let limit = STREAM_HOLD + ANSWER_WAIT + 2 * peers.round_trip();
            match isolation.timeout(env, limit, peers.call(source, Lane::Read, request())).await {
                _ if isolation.is_cut_off() => break,
                Some(Reply::Stream(part)) => return Some(part),
                _ => env.sleep(RETRY_DELAY).await,
            }
        }
        None
    }

    /// Answers another server with the bytes `from` an offset, once there are any. Without an offset,
    /// it answers with the outcome alone.
    pub(crate) fn serve(
        self: &Arc<Self>,
        key: &StreamKey,
        id: StreamId,
        from: Option<u64>,
        responder: Responder,
    ) {
        let context = self.context.clone();
        let is_own_set = !context.identity.is_foreign(id.gateway);
        let Some(tape) = is_own_set.then(|| self.tape(key, id)).flatten() else {
            return responder.reply(Reply::Refused);
        };
        self.context.env.spawn(async move {
            let has_news = tape.wait(|state| {
                let has_more = from.is_some_and(|offset| state.len > offset || state.is_evicted);
                (has_more || state.end.is_some()).then_some(())
            });
            context.env.timeout(STREAM_HOLD, has_news).await;
            let part = match from {
                Some(offset) => tape.part(offset),
                None => Some(StreamPart { end: tape.peek(|it| it.end), ..StreamPart::default() }),
            };
            let sent_bytes = part.as_ref().map_or(0, |part| part.bytes.len());
            context.counters.stream_sent_bytes.inc_by(sent_bytes as u64);
            responder.reply(part.map_or(Reply::Refused, Reply::Stream));
        });
    }
}
