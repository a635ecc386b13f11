//! Carrying out a write that has a place in the order, whether or not anybody waits for its answer.

use std::panic::AssertUnwindSafe;
use std::path::Path;
use std::pin::pin;

use futures::future::OptionFuture;
use shardwright_loops::hosted;

use super::*;
use crate::course::{Settled, TICK};
use crate::facts::Fate;
use crate::order::Place;
use crate::presence::Signer;
use crate::reply::Teller;
use crate::shelf::Shelved;
use crate::spool::Standing;
use crate::tape::Tape;
use crate::watched::Watched;
use crate::writer::Write;

impl Gateway {
    /// Begins a write that has a place, and keeps that until it is settled. One that is not spooled has a `scope`.
    pub(super) fn carry_out(
        self: &Arc<Self>,
        (head, tape, place): (Parts, Tape, Place),
        scope: Option<Scope>,
        refusal: impl Future<Output = Option<Reply>> + Send + 'static,
    ) -> Awaited {
        let (gateway, began, (teller, told)) = (self.clone(), Instant::now(), Teller::new());
        let storing = async move {
            let (writer, head, tape, teller) = (&gateway.writer, &head, &tape, &teller);
            let write =
                Write { writer, head, tape, place: &place, teller, id: &Watched::new(None) };
            let mut file = head.extensions.get::<Shelved>().cloned();
            let written = async {
                if let Some(refusal) = refusal.await {
                    place.await_connection().await;
                    return (Fate::Refused, refusal);
                } else if let Some(scope) = &scope {
                    Box::pin(place.await_earlier_in(scope)).await;
                    return Box::pin(gateway.run_once(&write)).await;
                }
                let stored = async {
                    place.await_backlog().await;
                    gateway.run(&write, Repeat::UntilJudged, place.await_turn()).await
                };
                tokio::select! {
                    biased;
                    settled = Box::pin(stored) => settled,
                    never = gateway.shelve(&write, &mut file) => never,
                }
            };
            // No attempt can have played a tape to its end that is cut.
            let (fate, reply) = tokio::select! {
                biased;
                settled = written => settled,
                reply = tape.cut() => (Fate::Refused, reply),
            };
            if let Some(Err(error)) = OptionFuture::from(file.map(Shelved::remove)).await {
                tracing::error!(%error, "a settled write's file stays, and the next front will send it again");
            }
            if scope.is_none() || !reply.status.is_success() {
                gateway.count(place.path(), &reply);
            }
            gateway.metrics.count(&head.method, reply.status, began.elapsed());
            place.settle(fate);
            teller.tell(reply.map(download::whole));
        };
        // The loops' threads must outlast a panic, which drops the teller.
        tokio::spawn(hosted(AssertUnwindSafe(storing).catch_unwind().map(drop)));
        let panicked = |_| Reply::unavailable("the front has failed").map(download::whole);
        told.map(move |reply| reply.unwrap_or_else(panicked)).boxed()
    }

    /// From now on, encoders' writes that have to wait are kept in this directory too. Those that it has are begun.
    pub fn open_shelf(self: &Arc<Self>, directory: &Path) -> io::Result<()> {
        let (shelf, found) = Shelf::open(directory)?;
        self.shelf.get_or_init(|| shelf);
        tracing::info!(directory = %directory.display(), found_writes = found.len(), "keeping the spool in files too");
        for (number, (head, body)) in found.into_iter().enumerate() {
            let Some(write) = self.write_in(&head) else { continue };
            let (mut last, turn) = Predecessors::of_found(number);
            let (mut recorder, _) = self.spool(head, write, turn, async { None }, &mut last);
            recorder.charge(WRITE_BYTES);
            recorder.push(body, true);
            tokio::spawn(async move { recorder.await_room().await });
        }
        Ok(())
    }

    /// Keeps an encoder's write in a file, unless it is stored promptly. This never ends.
    async fn shelve<T>(&self, write: &Write<'_>, file: &mut Option<Shelved>) -> T {
        let Write { head, tape, place, id, .. } = *write;
        if let Some(shelf) = self.shelf.get().filter(|_| head.extensions.get::<Signer>().is_none())
        {
            tape.whole().await;
            if file.is_none() && !self.servers.are_all_unhealthy() {
                sleep(TICK).await;
            }
            if let Err(error) = Box::pin(shelf.keep((head, tape, place.count()), id, file)).await
                && self.may_warn()
            {
                tracing::warn!(%error, "a write that has to wait is only in memory");
            }
        }
        future::pending().await
    }

    /// A call-off may have to outlast an outage. The client need not wait for it, if the spool has room for the write.
    async fn run_once(&self, write: &Write<'_>) -> (Fate, Reply) {
        let dismiss = async {
            write.tape.doubted().await;
            let room = self.spool.room(false);
            room.grow_to(WRITE_BYTES + write.tape.held_bytes(), Standing::Unproven).await;
            write
                .teller
                .tell(Reply::unavailable("no server has completed it").map(download::whole));
            future::pending().await
        };
        tokio::select! {
            biased;
            settled = self.run(write, Repeat::Once, async {}) => settled,
            never = dismiss => never,
        }
    }

    /// Has it settled, and learns from that of its token. It may take effect once `turn` has ended.
    async fn run(
        &self,
        write: &Write<'_>,
        repeat: Repeat,
        turn: impl Future<Output = ()>,
    ) -> (Fate, Reply) {
        let (Write { head, tape, place, .. }, tokens) = (*write, &self.writer.tokens);
        let has_token = credentials::has_token(head);
        let mut delivery = Delivery::new(&self.servers, (head, tape), repeat, Some(write));
        let mut written = pin!(delivery.run(turn));
        let Settled { fate, reply } = tokio::select! {
            biased;
            settled = &mut written => settled,
            () = tape.proven(), if has_token && !tape.is_proven() => {
                tokens.add(place.sender());
                written.await
            }
        };
        if has_token && reply.status.is_success() {
            tokens.add(place.sender());
        } else if reply.status == StatusCode::FORBIDDEN {
            tokens.remove(place.sender());
        }
        let whole = |body| match body {
            Body::Whole(bytes) => bytes,
            Body::Arriving(_) => unreachable!("the answer to a write is read whole"),
        };
        (fate, reply.map(whole))
    }
}
