//! The requests on one connection, one after another.
//!
//! `hyper` has the connection only from a request's first byte until its answer has been made. While
//! the connection is idle, a read waits or a download is sent, it is [suspended](crate::transport::suspension).

use std::convert::Infallible;
use std::error::Error;
use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, ok};
use hyper::Version;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::header::CONTENT_LENGTH;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until};

use super::connections::{CloseSignal, Connection};
use super::host::{Host, Link, Reception};
use super::socket::Latest;
use super::suspension::{Pause, Suspension, WaitingRead, stand_in_of};
use crate::auth::challenges::Challenge;
use crate::budget::porch::{APPEND_PATH, Verdict};
use crate::encoder;
use crate::encoder::agent::RefusedEncoder;
use crate::encoder::arrivals::Arrivals;
use crate::encoder::detached::DetachedWrite;
use crate::reply::Reply;
use crate::routing::router::{Answered, Router};

/// The largest single read, which also bounds a request's headers. A connection keeps about twice
/// this while a request arrives.
pub const BUFFER_BYTES: usize = 32 << 10;
/// `hyper` yields after each piece of a body, and a segment would then queue behind all other tasks
/// dozens of times. This many pieces take about 0.3 ms.
const PIECES_IN_TURN: usize = 5;
/// Room for all that a value may keep, and for the headers that write it and sign for that.
pub const MAX_HEADERS: usize = shardwright_api::MAX_STORED_HEADERS + 28;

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
        S: AsyncRead + AsyncWrite + Send + Unpin,
    {
        let router = self;
        let header_timeout = router.limits.header_timeout;
        let Link { connection, arrival, latest } = link;
        let detached = &DetachedWrite::default();
        let suspension = &Suspension::default();
        let challenged = &Mutex::new(None);
        let send = |mut reply: Reply| {
            let is_download = suspension.note_reply(&mut reply);
            reply.map(|body| Answer((!is_download).then(|| (body, connection.clone()))))
        };
        let sender = connection.client_address();
        let is_from_proxy = router.trusted_proxies.contains(sender);
        let answer = |request: hyper::Request<Incoming>| {
            connection.note_request();
            if is_from_proxy {
                let address = router.trusted_proxies.client_address(sender, request.headers());
                if address != connection.client_address() {
                    connection.attribute_to_address(address);
                }
            }
            let (head, body) = request.into_parts();
            // This cannot wait for the first poll, which never comes if the encoder has hung up.
            if let Some(encoder) = RefusedEncoder::of(&head) {
                *latest.lock() = encoder.latest();
                return Either::Left(ok(send(router.refuse_encoder(connection, encoder, head))));
            }
            let (address, number) = (connection.client_address(), arrival.first_number());
            if let Some(challenge) = router.challenges.begin(&head, address, number) {
                *challenged.lock() = Some(Box::new((challenge, body)));
                return Either::Left(ok(send(router.challenge(connection, head))));
            }
            let request = hyper::Request::from_parts(head, body);
            let lacks_chunks = request.version() == Version::HTTP_10;
            let is_encoder = encoder::is_writing(&request);
            *latest.lock() = if is_encoder { Latest::Unanswered } else { Latest::Ordinary };
            let ordinary = if is_encoder {
                detached.hold(Box::pin(router.answer_encoder(connection, arrival, request)));
                None
            } else {
                Some(request)
            };
            Either::Right(async move {
                let reply = match ordinary {
                    Some(request) => {
                        let brake = brake(router, &request);
                        match brake(router.answer(connection, request).await) {
                            Answered::Now(reply) => reply,
                            Answered::Later(read) => suspension.hand_over(read).await,
                        }
                    }
                    None => {
                        let reply = detached.drive().await;
                        *latest.lock() = Latest::Answered;
                        reply
                    }
                };
                if lacks_chunks && !has_length(&reply) {
                    *latest.lock() = Latest::Unframed;
                }
                Ok::<_, Infallible>(send(reply))
            })
        };
        let answer_or_resume = |request| match suspension.note_request() {
            Some(reply) => Either::Left(ok(send(reply))),
            None => answer(request),
        };
        let mut socket = suspension.wrap(socket);
        // Postponing a timer costs far less than setting a new one.
        let mut timer = pin!(sleep(header_timeout));
        let outcome = loop {
            timer.as_mut().reset(Instant::now() + header_timeout);
            let has_request = tokio::select! {
                biased;
                read = socket.await_bytes() => match read {
                    Ok(has_bytes) => has_bytes,
                    Err(error) => break Err(error),
                },
                () = &mut timer => break Err(io::ErrorKind::TimedOut.into()),
                () = close_signal.wait_until_due(connection) => false,
            };
            if !has_request {
                break socket.shutdown().await;
            }
            // Boxed, so that the future of a suspended connection does not include `hyper`'s state.
            let mut serving = Box::new(
                http1::Builder::new()
                    .header_read_timeout(None)
                    .max_buf_size(BUFFER_BYTES)
                    .max_headers(MAX_HEADERS)
                    .serve_connection(TokioIo::new(&mut socket), service_fn(answer_or_resume)),
            );
            let pause = {
                let mut due = pin!(close_signal.wait_until_due(connection).fuse());
                let (mut stall, mut awaited_head) = (None, false);
                let mut poll_pause = |cx: &mut Context| {
                    let awaits_head = suspension.awaits_head(connection);
                    if !std::mem::replace(&mut awaited_head, awaits_head) && awaits_head {
                        timer.as_mut().reset(Instant::now() + header_timeout);
                    }
                    if awaits_head && timer.as_mut().poll(cx).is_ready() {
                        return Poll::Ready(Pause::LateHead);
                    }
                    let count = || router.budgets.stalls.count(connection);
                    stall = suspension.is_stalled().then(|| stall.take().unwrap_or_else(count));
                    suspension.poll_pause(connection)
                };
                loop {
                    let serve = poll_fn(|cx| {
                        let mut polled = serving.poll_unpin(cx);
                        for _ in 1..PIECES_IN_TURN {
                            if polled.is_ready() || !suspension.take_more_input() {
                                break;
                            }
                            polled = serving.poll_unpin(cx);
                        }
                        poll_challenged(&mut challenged.lock(), cx);
                        polled
                    });
                    tokio::select! {
                        biased;
                        outcome = serve => break Err(outcome),
                        pause = poll_fn(&mut poll_pause) => break Ok(pause),
                        () = &mut due => Pin::new(&mut *serving).graceful_shutdown(),
                    }
                }
            };
            let buffered = { serving }.into_parts().read_buf;
            socket.put_back(buffered);
            match pause {
                Ok(Pause::Idle) => {}
                Ok(Pause::LateHead) => break Err(io::ErrorKind::TimedOut.into()),
                Ok(Pause::Read(read)) => {
                    if !suspension.wait(read, &mut socket).await {
                        break Ok(());
                    }
                }
                Ok(Pause::Download(head, download)) => {
                    match download
                        .send(head, &mut socket, connection, &router.requests.sent_bytes)
                        .await
                    {
                        Ok(true) => {}
                        Ok(false) => break socket.shutdown().await,
                        Err(error) => break Err(error),
                    }
                }
                // `hyper` has answered a request that it could not parse.
                Err(Err(error)) if error.is_parse() => break Ok(()),
                Err(outcome) => break outcome.map_err(io::Error::other),
            }
        };
        challenged.lock().take();
        detached.finish().await;
        outcome
    }
}

/// Looks for the body of a request that has been challenged. `hyper` keeps the connection open while that
/// exists. This must follow `hyper`'s poll, which has sent the 401, or it would send `100 Continue`.
fn poll_challenged(challenged: &mut Option<Box<(Challenge, Incoming)>>, cx: &mut Context) {
    let polled = challenged.as_mut().map(|it| Pin::new(&mut it.1).poll_frame(cx));
    if let Some(Poll::Ready(frame)) = polled
        && let Some(challenged) = challenged.take()
        && let Some(Err(error)) = frame
        && let Some(cause) = error.source().and_then(|it| it.downcast_ref::<io::Error>())
        && cause.kind() == io::ErrorKind::UnexpectedEof
    {
        challenged.0.confirm();
    }
}

/// What the [brake](crate::budget::brake) makes of a request's answer. A refusal that is held waits as
/// a read does, without the connection's buffers.
fn brake<'a>(
    router: &'a Router,
    request: &hyper::Request<Incoming>,
) -> impl FnOnce(Answered<'a>) -> Answered<'a> + use<'a> {
    let brake = &router.budgets.brake;
    let attempt = brake.begin(request.uri(), request.body().size_hint().lower()).map(|attempt| {
        Box::new((attempt, stand_in_of(request.method(), request.version(), request.headers())))
    });
    move |answered| match (answered, attempt.map(|attempt| *attempt)) {
        (Answered::Now(reply), Some((attempt, stand_in))) => match brake.end(attempt, &reply) {
            Some(due) => {
                let reply = Box::pin(sleep_until(due).map(|()| reply));
                Answered::Later(WaitingRead { stand_in, reply })
            }
            None => Answered::Now(reply),
        },
        (answered, _) => answered,
    }
}

fn has_length(reply: &Reply) -> bool {
    reply.body().size_hint().exact().is_some() || reply.headers().contains_key(CONTENT_LENGTH)
}

/// The body of a reply, which tells its connection when it has ended. In place of a download's,
/// `hyper` gets one that never yields.
struct Answer(Option<(s3s::Body, Arc<Connection>)>);

impl Body for Answer {
    type Data = Bytes;
    type Error = <s3s::Body as Body>::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        self.0.as_mut().map_or(Poll::Pending, |(body, _)| Pin::new(body).poll_frame(cx))
    }

    fn is_end_stream(&self) -> bool {
        self.0.as_ref().is_some_and(|(body, _)| body.is_end_stream())
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map(|(body, _)| body.size_hint()).unwrap_or_default()
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.0.iter().for_each(|(_, connection)| connection.note_answered());
    }
}
