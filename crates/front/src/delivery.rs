//! Carrying out what a request's [course](crate::course) asks for, and telling it what happens.

use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, FusedFuture};
use http::HeaderValue;
use http::request::Parts;
use shardwright_client::{Error, Ticket, routing};
use tokio::time::timeout;

use crate::attempt::{Attempt, End, Message};
use crate::course::{Action, Cargo, Course, Event, Price, Reason, Settled};
use crate::facts::{Client, Facts, Health, Repeat};
use crate::ids::Slot;
use crate::jobs::{Terms, is_slow_down};
use crate::presence::Signer;
use crate::servers::{Server, Servers};
use crate::tape::Tape;
use crate::writer::Write;

/// A read that has lost to another attempt is heard out for this long at most.
const HEARING: Duration = Duration::from_millis(500);

pub struct Delivery<'a> {
    servers: &'a Servers,
    head: &'a Parts,
    tape: &'a Tape,
    /// It has this if it has a place in the order, and an id.
    write: Option<&'a Write<'a>>,
    repeat: Repeat,
    course: Course<'a>,
    attempts: Vec<Attempt>,
    id: Option<(Slot<'a>, HeaderValue)>,
    /// The servers that have failed, and are not tried again until all have.
    failed: Vec<Arc<Server>>,
    ended_at: Option<Arc<Server>>,
    /// Its place in the line for a ticket, and then the ticket for its next attempt.
    line: Option<BoxFuture<'a, Ticket>>,
    ticket: Option<Ticket>,
    /// Asking costs a system call, so this is kept from one wait to the next.
    client: Client,
}

impl<'a> Delivery<'a> {
    pub fn new(
        servers: &'a Servers,
        (head, tape): (&'a Parts, &'a Tape),
        repeat: Repeat,
        write: Option<&'a Write<'a>>,
    ) -> Self {
        let terms = Terms::of(head, repeat, write.is_some_and(Write::is_playlist));
        Delivery {
            servers,
            head,
            tape,
            write,
            repeat,
            course: Course::new(&servers.steering, terms),
            attempts: Vec::new(),
            id: None,
            failed: Vec::new(),
            ended_at: None,
            line: None,
            ticket: None,
            client: Client::Waits,
        }
    }

    /// The request may take effect once `turn` has ended.
    pub async fn run(&mut self, turn: impl Future<Output = ()>) -> Settled {
        let mut turn = pin!(turn.fuse());
        let mut event = (&mut turn).now_or_never().map(|()| Event::Turn);
        let mut has_waited = true;
        let settled = loop {
            if let Some(settled) = event.take().and_then(|it| self.course.hear(it)) {
                break settled;
            }
            if std::mem::take(&mut has_waited) {
                self.client = self.head.extensions.get().map_or(Client::Waits, Signer::client);
            }
            let facts = self.facts();
            match self.course.next(&facts) {
                Action::Send(cargo, reason) => {
                    event = (!self.send(cargo, reason)).then_some(Event::NotSent(reason));
                }
                Action::Drop(at) => drop(self.attempts.remove(at)),
                Action::Fail(at) => {
                    let stuck = Error::Unknown("it has made no progress".into());
                    event = Some(self.note_end(at, End::Failed(stuck)));
                }
                Action::Avoid => self.failed.extend(self.ended_at.take().inspect(Server::watch)),
                Action::Leave(at) => {
                    event =
                        self.tape.leave_to(&self.attempts[at].player).then_some(Event::Left(at));
                }
                Action::GiveTurn => self.tape.give_turn(),
                Action::Forget => (self.id, self.failed, self.ticket) = Default::default(),
                Action::Settle(settled) => break settled,
                Action::Wait { tick_at, until, for_ticket } => {
                    let Delivery { servers, tape, attempts, line, ticket, .. } = self;
                    let wants_ticket = for_ticket && ticket.is_none();
                    let kept = line.take().filter(|_| wants_ticket);
                    *line = kept.or_else(|| wants_ticket.then(|| servers.budget.ticket().boxed()));
                    let wake_at = tick_at.into_iter().chain(until).min();
                    let timer = async {
                        let Some(at) = wake_at else { return pending().await };
                        routing::sleep_until(&servers.steering, at).await
                    };
                    has_waited = true;
                    event = tokio::select! {
                        biased;
                        (at, end) = first_end(attempts) => Some(self.note_end(at, end)),
                        () = &mut turn, if !turn.is_terminated() => Some(Event::Turn),
                        () = tape.ready(), if !facts.can_end => {
                            has_waited = self.attempts.is_empty();
                            None
                        }
                        paid = async { line.as_mut().expect("it is in line").await }, if wants_ticket => {
                            (self.line, self.ticket) = (None, Some(paid));
                            Some(Event::Paid)
                        }
                        () = timer => (wake_at == tick_at).then(|| self.tick()),
                    };
                }
            }
        };
        if self.course.hears_losers_out() {
            for loser in self.attempts.drain(..) {
                tokio::spawn(async { drop(timeout(HEARING, loser.end).await) });
            }
        }
        self.attempts.clear();
        settled
    }

    fn facts(&self) -> Facts {
        let mut facts = self.tape.facts(self.servers.steering.now(), self.client);
        facts.usual_stall = self.servers.usual_stall();
        if let Some(write) = self.write.filter(|_| !facts.can_end && !self.tape.has_turn()) {
            facts.is_proven = write.recognise();
            facts.follows_slow_client = !facts.is_whole && write.place.follows_slow_client();
        }
        facts
    }

    fn tick(&self) -> Event {
        let servers = self.attempts.iter().map(|it| it.server.look(it.began)).collect();
        Event::Tick { servers, lacks_room: self.tape.lacks_room() }
    }

    fn note_end(&mut self, at: usize, end: End) -> Event {
        let Attempt { server, began, ticket, .. } = self.attempts.remove(at);
        let is_served = match &end {
            End::Answered(reply) => {
                if is_slow_down(reply) {
                    self.servers.note_slow_down();
                }
                if reply.status.is_success() || reply.is_settled() {
                    self.id.iter().for_each(|(slot, _)| slot.note_accepted());
                }
                reply.status.is_success()
            }
            End::Streams(reply) => reply.status.is_success(),
            End::Referred(_) => {
                // Nothing has been done for its ticket, so that pays for the next attempt.
                self.ticket = ticket.inspect(|_| _ = self.course.hear(Event::Paid));
                return Event::Ended(at, end);
            }
            End::Failed(error) => {
                tracing::debug!(%error, "an attempt has failed");
                false
            }
        };
        if is_served {
            // A front's backlog must all be stored, so it drains as fast as the servers take it.
            ticket.into_iter().for_each(|ticket| ticket.give_back(true));
            if self.repeat == Repeat::UntilJudged && self.course.may_be_long() {
                self.servers.note_stall(began.max(self.tape.moved_at()).elapsed());
            }
        } else {
            (self.ended_at, self.ticket) = (Some(server), None);
        }
        Event::Ended(at, end)
    }

    /// Finds a server for an attempt, and says whether that has begun.
    fn send(&mut self, cargo: Cargo, reason: Reason) -> bool {
        if cargo == Cargo::CallOff {
            self.tape.note_doubt();
        }
        let order = (cargo, reason);
        match reason {
            Reason::Early if !self.servers.has_sound_one() => false,
            Reason::Early | Reason::Alone => {
                self.begin(order, Health::Unready) || {
                    self.failed.retain(|server| server.health() == Health::Silent);
                    self.begin(order, Health::Silent) || {
                        self.failed.clear();
                        self.begin(order, Health::Silent)
                    }
                }
            }
            Reason::Late => self.begin(order, Health::Good),
            _ => {
                let worst = if reason == Reason::Silent { Health::Silent } else { Health::Good };
                self.begin(order, worst) || {
                    // One that failed in an election may be the only one to have recovered.
                    self.failed.clear();
                    false
                }
            }
        }
    }

    /// The only place where an attempt begins.
    fn begin(&mut self, order: (Cargo, Reason), worst: Health) -> bool {
        let Delivery { servers, head, tape, repeat, course, attempts, failed, ticket, .. } = self;
        let is_untried = |server: &Arc<Server>| {
            let busy = attempts.iter().map(|attempt| &attempt.server);
            !busy.chain(&*failed).any(|tried| Arc::ptr_eq(tried, server))
        };
        let pay = |price| match price {
            Price::Free => true,
            Price::Hedge => servers.budget.try_hedge(),
            Price::Tickets(count) => {
                *ticket = ticket.take().or_else(|| servers.budget.try_tickets(count));
                ticket.is_some()
            }
        };
        let Some((server, trip)) =
            servers.choose(worst, is_untried, |offers| course.begin(order, offers, pay))
        else {
            return false;
        };
        if self.id.is_none() {
            self.id = self.write.and_then(|write| write.new_id(*repeat));
        }
        let message = Message {
            head,
            tape,
            repeat: *repeat,
            id: self.id.as_ref().map(|(_, id)| id),
            calls_off: order.0 == Cargo::CallOff,
            asks_first: servers.budget.asks_first(),
            teller: self.write.map(|write| write.teller),
        };
        attempts.push(Attempt { ticket: ticket.take(), ..Attempt::begin(message, server, trip) });
        true
    }
}

async fn first_end(attempts: &mut [Attempt]) -> (usize, End) {
    poll_fn(|cx| {
        let polls = attempts.iter_mut().map(|it| it.end.poll_unpin(cx)).enumerate();
        let mut numbered = polls.map(|(at, poll)| poll.map(|end| (at, end)));
        numbered.find(Poll::is_ready).unwrap_or(Poll::Pending)
    })
    .await
}
