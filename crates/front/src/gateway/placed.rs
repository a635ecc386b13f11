//! Carrying out a write that has a place in the order, whether or not anybody waits for its answer.

use std::panic::AssertUnwindSafe;
use std::pin::pin;

use shardwright_loops::hosted;

use super::*;
use crate::course::Settled;
use crate::facts::Fate;
use crate::order::Place;
use crate::reply::Teller;
use crate::spool::Standing;
use crate::tape::Tape;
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
            let write = Write { writer, head, tape, place: &place, teller };
            let written = async {
                if let Some(refusal) = refusal.await {
                    place.await_connection().await;
                    return (Fate::Refused, refusal);
                } else if let Some(scope) = &scope {
                    Box::pin(place.await_earlier_in(scope)).await;
                    return Box::pin(gateway.run_once(&write)).await;
                }
                place.await_backlog().await;
                Box::pin(gateway.run(&write, Repeat::UntilJudged, place.await_turn())).await
            };
            // No attempt can have played a tape to its end that is cut.
            let (fate, reply) = tokio::select! {
                biased;
                settled = written => settled,
                reply = tape.cut() => (Fate::Refused, reply),
            };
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
