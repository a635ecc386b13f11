//! The requests on one of a server's connections, one after another.
//!
//! A connection keeps nothing of a request but what its answer still needs, so one that is idle, waits for a
//! put or sends a download has no buffers.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use futures::{FutureExt, StreamExt, stream};
use hyper::body::Body;
use hyper::header::{CONNECTION, CONTENT_LENGTH};
use hyper::http::request::Parts;
use hyper::{Method, Request, StatusCode, Version};
use shardwright_api::UNCOUNTED_PIECE_BYTES;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};

use super::connections::{CloseSignal, Connection};
use super::host::{Host, Link, Reception};
use super::line::Steward;
use super::server::ROUND_TRIP;
use super::socket::Latest;
use super::wire::{Incoming, Wire};
use crate::budget::Budgets;
use crate::budget::brake::{Attempt, Unread};
use crate::budget::porch::{APPEND_PATH, Verdict};
use crate::encoder;
use crate::encoder::agent::RefusedEncoder;
use crate::encoder::arrivals::Arrivals;
use crate::http1::{self, Framing, Head, Heading};
use crate::monitor::{Account, PendingLine};
use crate::reply::{self, Reply};
use crate::routing::router::{Answered, Router};

/// A connection lets other tasks run after so many requests, which may all have been ready.
const REQUESTS_IN_TURN: usize = 16;

impl Steward for Router {
    fn note_dropped_write(&self, _: &str) {
        self.refuse_unread("/");
    }

    fn refusal(&self, path: &str) -> Option<Vec<u8>> {
        Some(self.refuse_unread(if path == APPEND_PATH { APPEND_PATH } else { "/" }))
    }

    fn holds_bodies_back(&self) -> bool {
        self.service.holds_bodies_back()
    }
}

impl Host for Router {
    fn arrivals(&self) -> &Arc<Arrivals> {
        &self.encoders.arrivals
    }

    fn trusts(&self, peer: IpAddr) -> bool {
        self.trusted_proxies.contains(peer)
    }

    fn count_connection(&self) -> Box<dyn Send> {
        Box::new(self.requests.connected())
    }

    fn count_stall(&self, connection: &Arc<Connection>) -> Box<dyn Send> {
        Box::new(self.budgets.stalls.count(connection))
    }

    fn steward(&self) -> Option<&dyn Steward> {
        Some(self)
    }

    async fn receive(&self, read: &[u8], stream: &TcpStream) -> Reception {
        match self.budgets.porch.wait(read, stream).await {
            Verdict::Serve => Reception::Serve,
            Verdict::HasLeft => Reception::Close,
            Verdict::Refuse { is_append } => {
                Reception::Answer(self.refuse_unread(if is_append { APPEND_PATH } else { "/" }))
            }
        }
    }

    fn begin_closing(&self) {
        Router::begin_closing(self)
    }

    async fn converse<S>(
        &self,
        socket: S,
        link: Link<'_>,
        close_signal: &mut CloseSignal,
    ) -> io::Result<()>
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let sender = link.connection.client_address();
        let proxy = self.trusted_proxies.contains(sender).then_some(sender);
        let mut conversation =
            Conversation { router: self, wire: Wire::new(socket), link, proxy, close_signal };
        // Postponing a timer costs far less than setting a new one.
        let mut timer = pin!(sleep(self.limits.header_timeout));
        for count in 1.. {
            if !conversation.exchange(timer.as_mut()).await? {
                break;
            }
            if count % REQUESTS_IN_TURN == 0 {
                yield_now().await;
            }
        }
        conversation.wire.shutdown().await
    }
}

struct Conversation<'a, 'b> {
    router: &'a Router,
    wire: Wire,
    link: Link<'b>,
    /// The other end, if it is trusted to name each request's client.
    proxy: Option<IpAddr>,
    close_signal: &'a mut CloseSignal,
}

/// What an answer's form depends on.
struct Manner {
    method: Method,
    version: Version,
    is_last: bool,
    reason: Option<&'static str>,
}

impl<'a> Conversation<'a, '_> {
    /// Reads and answers one request. Says whether another may follow.
    async fn exchange(&mut self, timer: Pin<&mut Sleep>) -> io::Result<bool> {
        let head = match self.head(timer).await {
            Ok(Some(head)) => head,
            Ok(None) => return Ok(false),
            Err(error) => return Box::pin(self.refuse_head(error)).await,
        };
        let (router, Link { connection, arrival, latest }) = (self.router, self.link);
        connection.note_request();
        self.attribute(&head.parts);
        let (body, Head { parts, is_last, .. }) = (self.wire.body(&head), head);
        let manner =
            Manner { method: parts.method.clone(), version: parts.version, is_last, reason: None };
        if let Some(encoder) = RefusedEncoder::of(&parts) {
            *latest.lock() = encoder.latest();
            let manner = Manner { reason: Some(encoder.reason()), ..manner };
            return self.send(router.refuse_encoder(connection, encoder, parts), manner).await;
        }
        let address = connection.client_address();
        if let Some(challenge) = router.challenges.begin(&parts, address, arrival.first_number()) {
            self.send(router.challenge(connection, parts), manner).await?;
            let _stall = router.budgets.stalls.count(connection);
            let is_clean = Box::pin(timeout(router.limits.header_timeout, body.ends_unbegun()));
            tokio::select! {
                biased;
                is_clean = is_clean => if is_clean == Ok(true) { challenge.confirm() },
                () = self.close_signal.wait_until_due(connection) => {}
            }
            return Ok(false);
        }
        let request = Request::from_parts(parts, body);
        let reply = match encoder::is_writing(&request) {
            true => self.answer_encoder(request).await?,
            false => self.answer(request).await?,
        };
        let is_unread = reply.extensions().get::<Unread>().is_some();
        let goes_on = self.send(reply, manner).await?;
        if is_unread {
            // The reset could overtake the answer.
            sleep(ROUND_TRIP).await;
            *latest.lock() = Latest::Reset;
        }
        Ok(goes_on)
    }

    /// The next head, unless the connection should be closed in good order.
    async fn head(&mut self, mut timer: Pin<&mut Sleep>) -> io::Result<Option<Head>> {
        let (Conversation { router, wire, link, close_signal, .. }, mut stall) = (self, None);
        timer.as_mut().reset(Instant::now() + router.limits.header_timeout);
        let mut due = pin!(close_signal.wait_until_due(link.connection));
        poll_fn(|cx| {
            match wire.poll_bytes(cx) {
                Poll::Ready(Err(error)) if error.kind() == ErrorKind::UnexpectedEof => {
                    return Poll::Ready(Ok(None));
                }
                Poll::Ready(begun) => {
                    begun?;
                    if let Poll::Ready(head) = wire.poll_head(cx) {
                        return Poll::Ready(head.map(Some));
                    }
                    if stall.is_none() {
                        stall = Some(router.budgets.stalls.count(link.connection));
                        timer.as_mut().reset(Instant::now() + router.limits.header_timeout);
                    }
                }
                Poll::Pending => {}
            }
            match timer.as_mut().poll(cx) {
                Poll::Ready(()) => Poll::Ready(Err(ErrorKind::TimedOut.into())),
                // A stop does not cut a request that has begun.
                Poll::Pending if stall.is_some() => Poll::Pending,
                Poll::Pending => due.as_mut().poll(cx).map(|()| Ok(None)),
            }
        })
        .await
    }

    async fn refuse_head(&mut self, error: io::Error) -> io::Result<bool> {
        let status = match error.kind() {
            ErrorKind::InvalidData => StatusCode::BAD_REQUEST,
            ErrorKind::FileTooLarge => StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
            _ => return Err(error),
        };
        let manner =
            Manner { method: Method::GET, version: Version::HTTP_11, is_last: true, reason: None };
        self.send(reply::empty(status), manner).await
    }

    fn attribute(&self, head: &Parts) {
        let Some(proxy) = self.proxy else { return };
        let address = self.router.trusted_proxies.client_address(proxy, &head.headers);
        if address != self.link.connection.client_address() {
            self.link.connection.attribute_to_address(address);
        }
    }

    /// An [encoder's](crate::encoder) write is completed though its client has gone.
    async fn answer_encoder(&self, request: Request<Incoming>) -> io::Result<Reply> {
        let Link { connection, arrival, latest } = self.link;
        *latest.lock() = Latest::Unanswered;
        arrival.port.note_encoder();
        let mut write = Box::pin(self.router.answer_encoder(connection, arrival, request));
        match self.unless_hung_up(&mut write).await {
            Ok(reply) => {
                *latest.lock() = Latest::Answered;
                Ok(reply)
            }
            Err(error) => write.map(|_| Err(error)).await,
        }
    }

    /// Any other request ends with its client. The [brake](crate::budget::brake) may hold a refusal back.
    async fn answer(&self, request: Request<Incoming>) -> io::Result<Reply> {
        let (router, Link { connection, latest, .. }) = (self.router, self.link);
        *latest.lock() = Latest::Ordinary;
        let Budgets { brake, read_brake, .. } = &*router.budgets;
        let (brake, attempt) = match *request.method() {
            Method::GET => (read_brake, Some(Attempt::read())),
            _ => (brake, brake.begin(request.uri(), request.body().left_bytes().unwrap_or(0))),
        };
        let answered = self.unless_hung_up(Box::pin(router.answer(connection, request))).await?;
        let waiting = match answered {
            Answered::Now(reply) => match attempt.and_then(|attempt| brake.end(attempt, &reply)) {
                Some(due) => sleep_until(due).map(|()| reply).boxed(),
                None => return Ok(reply),
            },
            Answered::Later(reply) => reply,
        };
        let _stall = self.count_backlog();
        self.unless_hung_up(waiting).await
    }

    /// Counts a connection that may wait for long with much of its further requests in memory.
    fn count_backlog(&self) -> Option<impl Send + use<>> {
        let is_long = self.wire.buffered_bytes() > UNCOUNTED_PIECE_BYTES;
        is_long.then(|| self.router.budgets.stalls.count(self.link.connection))
    }

    async fn unless_hung_up<T>(&self, mut work: impl Future<Output = T> + Unpin) -> io::Result<T> {
        poll_fn(|cx| match work.poll_unpin(cx) {
            Poll::Ready(done) => Poll::Ready(Ok(done)),
            Poll::Pending => self.wire.poll_hang_up(cx).map(Err),
        })
        .await
    }

    /// Says whether another request may follow.
    async fn send(&mut self, reply: Reply, manner: Manner) -> io::Result<bool> {
        let (router, Link { connection, latest, .. }) = (self.router, self.link);
        let Manner { method, version, mut is_last, reason } = manner;
        let (mut head, mut body) = reply.into_parts();
        let whole_bytes = Body::size_hint(&body).exact();
        match (whole_bytes, head.status) {
            (None, _) => {}
            (Some(0), _) if method == Method::HEAD => {}
            (_, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED) => {
                _ = head.headers.remove(CONTENT_LENGTH)
            }
            (Some(bytes), _) => _ = head.headers.insert(CONTENT_LENGTH, bytes.into()),
        }
        let framing = Framing::of(head.status, &head.headers, &method, version);
        if framing == Framing::Unframed {
            *latest.lock() = Latest::Unframed;
        }
        is_last |= framing == Framing::Unframed
            || head.headers.contains_key(CONNECTION)
            || !self.wire.has_body_ended()
            || self.close_signal.wait_until_due(connection).now_or_never().is_some();
        let log_line =
            head.extensions.remove::<Arc<PendingLine>>().filter(|_| whole_bytes.is_none());
        let account = head.extensions.remove::<Arc<Account>>();
        let is_value = whole_bytes.is_none() && matches!(framing, Framing::Length(_));
        let count = |bytes| {
            is_value.then(|| router.requests.sent_bytes.inc_by(bytes));
            account.iter().for_each(|account| account.count_sent(bytes));
            log_line.iter().for_each(|line| line.count_sent(bytes));
        };
        let heading = Heading {
            status: head.status,
            reason,
            headers: head.headers,
            framing,
            version,
            is_last,
        };
        let (wire, mut output) = (&self.wire, self.wire.clone());
        let mut pieces = stream::poll_fn(|cx| match body.poll_next_unpin(cx) {
            Poll::Pending => wire.poll_hang_up(cx).map(|error| Some(Err(error))),
            piece => piece.map_err(io::Error::other),
        });
        let mut stall = None;
        let _backlog = whole_bytes.is_none().then(|| self.count_backlog());
        {
            let mut sending = pin!(http1::send(&mut output, heading, &mut pieces, count));
            poll_fn(|cx| {
                let polled = sending.as_mut().poll(cx);
                // The pieces of a download have budgets of their own.
                if polled.is_pending() && whole_bytes.is_some() {
                    stall.get_or_insert_with(|| router.budgets.stalls.count(connection));
                }
                polled
            })
            .await?;
        }
        connection.note_answered();
        output.flush().await?;
        Ok(!is_last)
    }
}
