//! Sending large layers in the background, in pieces that the receiver allows one by one.
//!
//! A frame cannot be split, so one of 5 MB would take a slow link from the clients for a long time, and
//! several at once would overflow the receiver's switch. Here the receiver puts a *ticket* in its request.
//! The sender then makes a call for each piece, whose reply comes when the receiver's link has time for
//! another. The checksums come last, in the reply to the request.
//!
//! The sender keeps the bytes for just as long as it works on that request.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::seal::Sealed;
use shardwright_env::{Lane, Transfer};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request};
use shardwright_runtime::rpc::peers::Responder;
use tokio::sync::{mpsc, oneshot};

const PIECES_IN_FLIGHT: usize = 4;
/// A piece takes 2 ms of the link, within limits.
const PIECES_PER_S: u64 = 500;
const MAX_PIECE_BYTES: usize = 1 << 20;
/// With a small `pack_bytes` pieces are smaller too, but a layer has no more than this many.
const MAX_PIECES: usize = 64;

/// A piece at its offset, and the means to say that it has been taken.
type Arrival = (usize, Bytes, oneshot::Sender<()>);

/// The transfers that this server is waiting for, by sender and ticket.
#[derive(Default)]
pub(crate) struct Tickets(Mutex<BTreeMap<(ServerId, u64), mpsc::UnboundedSender<Arrival>>>);

impl Tickets {
    /// Makes a request, and fills a buffer with the layers that it brings, end to end. Returns that with
    /// their checksums, which the caller must verify. The buffer is awaited only once the sender is ready.
    pub(crate) async fn receive<B: AsMut<[u8]>>(
        &self,
        context: &Context,
        from: ServerId,
        request: impl FnOnce(u64) -> Request,
        silence_limit: Duration,
        buffer: impl Future<Output = B>,
    ) -> Result<(B, Vec<Bytes>), Reply> {
        let (ticket, (sender, mut arrivals)) = (context.env.random(), mpsc::unbounded_channel());
        self.0.lock().retain(|_, sender| !sender.is_closed());
        self.0.lock().insert((from, ticket), sender);
        let reply =
            context.peers.call_patiently(from, Lane::Background, request(ticket), silence_limit);
        let mut filled = None;
        let fill = async {
            let mut arrival: Option<Arrival> = arrivals.recv().await;
            let buffer = filled.insert(buffer.await).as_mut();
            while let Some((offset, bytes, taken)) = arrival
                && let Some(place) = buffer.get_mut(offset..offset + bytes.len())
            {
                place.copy_from_slice(&bytes);
                drop((bytes, taken.send(())));
                arrival = arrivals.recv().await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = reply => reply,
            () = fill => Reply::Refused,
        };
        match (filled, reply) {
            (Some(buffer), Reply::Sums(sums)) => Ok((buffer, sums)),
            (_, refusal) => Err(refusal),
        }
    }

    pub(crate) fn take(
        &self,
        context: &Context,
        (ticket, offset, bytes): (u64, u32, Bytes),
        next_bytes: u32,
        responder: Responder,
    ) {
        let (peers, from, (taken, is_taken)) =
            (context.peers.clone(), responder.asker, oneshot::channel());
        if let Some(sender) = self.0.lock().get(&(from, ticket)) {
            _ = sender.send((offset as usize, bytes, taken));
        }
        context.env.spawn(responder.reply_after(async move {
            if next_bytes as usize > MAX_PIECE_BYTES || is_taken.await.is_err() {
                return Reply::Refused;
            }
            peers.turn_to_receive(from, peers.rank(Lane::Background, 0), next_bytes.into()).await;
            Reply::Piece
        }));
    }
}

/// Sends layers to the server that has asked for them, and returns the reply to its request.
pub(crate) async fn send(
    context: &Context,
    to: ServerId,
    ticket: u64,
    layers: Vec<Sealed>,
) -> Reply {
    let Context { peers, settings, .. } = context;
    let paced =
        peers.outbound.bytes_per_s().map_or(usize::MAX, |rate| (rate / PIECES_PER_S) as usize);
    let usual = paced.max(Transfer::PIECE_BYTES).min(settings.pack_bytes as usize / 4);
    let (mut pieces, mut offset) = (Vec::new(), 0);
    for Sealed { bytes, .. } in &layers {
        for piece in bytes.chunks(usual.max(bytes.len() / MAX_PIECES).clamp(1, MAX_PIECE_BYTES)) {
            pieces.push((offset, bytes.slice_ref(piece)));
            offset += piece.len() as u32;
        }
    }
    // Each run begins with an empty piece, which only asks for a turn.
    let send_run = |first| {
        let mut run = pieces.iter().skip(first).step_by(PIECES_IN_FLIGHT).cloned();
        async move {
            let mut next = Some((0, Bytes::new()));
            while let Some((offset, bytes)) = std::mem::replace(&mut next, run.next()) {
                let next_bytes = next.as_ref().map_or(0, |it| it.1.len() as u32);
                let piece = Request::Piece { ticket, offset, bytes, next_bytes };
                let reply =
                    peers.call_patiently(to, Lane::Background, piece, settings.request_timeout());
                let Reply::Piece = reply.await else { return Err(()) };
            }
            Ok(())
        }
    };
    match try_join_all((0..PIECES_IN_FLIGHT.min(pieces.len())).map(send_run)).await {
        Ok(_) => Reply::Sums(layers.iter().map(|it| Bytes::copy_from_slice(&it.sums)).collect()),
        Err(()) => Reply::Refused,
    }
}
