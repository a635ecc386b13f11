//! The requests on one connection. One half reads them, and goes on to the next as soon as a write is
//! in the spool. The other half sends the answers, in order.
//!
//! Any other request takes its turn as it would at a server: after the writes before it have been
//! stored, and before the next request is read.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use http::request::Parts;
use http::{Method, Version};
use shardwright_s3::proxying::{
    self, Arrivals, Challenge, CloseSignal, Crossed, Framing, HOP_HEADER_COPIES, Head, Heading,
    Host, Input, LATE_CHALLENGE, Latest, Link, MustBeLast, ObjectWrite, RefusedEncoder, Scope,
    Steward, send,
};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use tokio::task::unconstrained;
use tokio::time::{Instant, timeout};

use crate::credentials;
use crate::gateway::{self, Awaited, Gateway, WRITE_BYTES, invalid, ready};
use crate::http1;
use crate::order::{CameAt, Predecessors};
use crate::presence::Presence;
use crate::recording::{Terms, record};
use crate::reply::Reply;
use crate::tape::{Recorder, Tape};

/// The most requests that are read ahead of their answers.
const MAX_UNANSWERED: usize = 4096;
/// The same, beyond a write whose credential no server has accepted. Answers take memory outside the spool.
const MAX_UNPROVEN: usize = 32;
/// After a stop, an encoder that keeps its connection busy may begin further writes for this long.
const STOP_GRACE: Duration = Duration::from_secs(5);
/// After a stop, a download has this long to end, as at a server.
const LAST_DOWNLOAD: Duration = Duration::from_secs(10);

/// Whom a port is for.
#[derive(PartialEq)]
pub enum Audience {
    Anybody,
    /// Its connections never wait in a line.
    Encoders,
}

pub struct Conversations(pub Arc<Gateway>, pub Audience);

/// A connection, above TLS.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin + 'static> Duplex for S {}

impl Host for Conversations {
    fn arrivals(&self) -> &Arc<Arrivals> {
        &self.0.order.arrivals
    }

    fn spares_unread(&self) -> bool {
        true
    }

    fn steward(&self) -> Option<&dyn Steward> {
        (self.1 == Audience::Anybody).then_some(&*self.0)
    }

    fn begin_closing(&self) {
        self.0.stopped_at.get_or_init(Instant::now);
    }

    async fn converse<S: Duplex>(
        &self,
        stream: S,
        link: Link<'_>,
        close: &mut CloseSignal,
    ) -> io::Result<()> {
        let (input, mut output) = tokio::io::split(stream);
        let (owe, owed) = mpsc::channel(MAX_UNANSWERED);
        let conversation = Conversation {
            gateway: &self.0,
            link,
            began: Instant::now(),
            unanswered: AtomicUsize::new(0),
            presence: Presence::of(link.peer()),
            is_strangers: AtomicBool::new(false),
            is_in_body: AtomicBool::new(false),
            is_sending: AtomicBool::new(false),
        };
        let (mut input, mut challenge) = (Input::new(input), None);
        let read = async {
            challenge = conversation.read(&mut input, owe, close).await?;
            if challenge.is_none() && !input.await_bytes().await {
                conversation.presence.note_leaving();
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            abandoned = read => return abandoned,
            answered = conversation.answer(&mut output, owed) => answered?,
        }
        if let Some(challenge) = challenge {
            conversation.challenge(challenge, &mut input, &mut output, close).await?;
        }
        output.shutdown().await
    }
}

struct Conversation<'a> {
    gateway: &'a Arc<Gateway>,
    link: Link<'a>,
    began: Instant,
    unanswered: AtomicUsize,
    presence: Presence,
    /// It has had a write refused whose credential no server had accepted.
    is_strangers: AtomicBool,
    /// The latest request's body has not been read to its end.
    is_in_body: AtomicBool,
    /// An answer has begun, and not ended.
    is_sending: AtomicBool,
}

/// An answer that the client is owed.
struct Owed {
    reply: Awaited,
    method: Method,
    version: Version,
    is_spooled: bool,
    is_last: bool,
    awaits_continue: bool,
    refused: Option<RefusedEncoder>,
    /// The body, which is of no more use once the answer has been sent.
    tape: Tape,
    /// It is dropped then.
    _sent: oneshot::Sender<()>,
}

impl Conversation<'_> {
    /// Reads requests until there are no more, or one is to be challenged. It fails if the last needs no answer any more.
    async fn read(
        &self,
        input: &mut Input<impl AsyncRead + Unpin>,
        owe: mpsc::Sender<Owed>,
        close: &mut CloseSignal,
    ) -> io::Result<Option<Challenge>> {
        let mut predecessors = Predecessors::default();
        while self.await_request(input, close).await {
            let head = match self.gateway.patiently(input.head()).await.and_then(fit_to_pass) {
                Ok(head) => head,
                Err(error) => {
                    if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::FileTooLarge) {
                        self.unanswered.fetch_add(1, Ordering::Relaxed);
                        let _ = owe.send(last_answer(invalid(&error.to_string()), None)).await;
                    }
                    break;
                }
            };
            if let Some(encoder) = RefusedEncoder::of(&head.parts) {
                let reply = self.gateway.refuse(&head.parts, invalid(encoder.message()));
                self.unanswered.fetch_add(1, Ordering::Relaxed);
                let _ = owe.send(last_answer(reply, Some(encoder))).await;
                break;
            }
            let (address, number) = (self.link.client_address(), self.link.number());
            if let Some(challenge) = self.gateway.challenges.begin(&head.parts, address, number) {
                return Ok(Some(challenge));
            }
            let head_bytes = head.bytes;
            let follows_log = proxying::follows_log(&head.parts);
            let mut terms = Terms::default();
            let (mut recorder, owed, mut sent) =
                self.begin(head, &mut predecessors, &mut terms).await;
            let (is_spooled, is_last, is_read) =
                (owed.is_spooled, owed.is_last, owed.method.is_safe());
            // Yielding here would let a later connection's write be taken before this one's next.
            if unconstrained(owe.send(owed)).await.is_err() {
                break;
            }
            let tape = recorder.tape().clone();
            recorder.charge(2 * head_bytes + WRITE_BYTES);
            self.is_in_body.store(true, Ordering::Relaxed);
            if record(input, recorder, self.gateway, terms).await.is_err() {
                break;
            }
            self.is_in_body.store(false, Ordering::Relaxed);
            if is_spooled
                && !tape.is_proven()
                && self.unanswered.load(Ordering::Relaxed) > MAX_UNPROVEN
            {
                tokio::select! {
                    _ = &mut sent => {}
                    () = tape.proven() => {}
                }
            }
            if !is_spooled {
                // A read may wait for minutes, and ends with its client, or with the front.
                tokio::select! {
                    biased;
                    _ = sent => {}
                    false = input.await_bytes(), if is_read => return Err(ErrorKind::BrokenPipe.into()),
                    () = self.end_of_read(follows_log, close), if is_read => return Err(ErrorKind::Interrupted.into()),
                }
            }
            if is_last {
                break;
            }
        }
        Ok(None)
    }

    /// Waits until a read must end because its connection does. Only a download is worth waiting for.
    async fn end_of_read(&self, follows_log: bool, close: &mut CloseSignal) {
        close.wait().await;
        if !follows_log {
            let unanswered = async {
                self.link.until_due(close).await;
                if self.is_sending.load(Ordering::Relaxed) {
                    std::future::pending().await
                }
            };
            _ = Box::pin(timeout(LAST_DOWNLOAD, unanswered)).await;
        }
    }

    /// Sends a challenge, and sees whether its client leaves without having begun its body.
    async fn challenge(
        &self,
        challenge: Challenge,
        input: &mut Input<impl AsyncRead + Unpin>,
        output: &mut (impl AsyncWrite + Unpin),
        close: &mut CloseSignal,
    ) -> io::Result<()> {
        let Reply { status, headers, mut body } = ready(gateway::challenge()).await;
        let version = Version::HTTP_11;
        let framing = Framing::of(status, &headers, &Method::PUT, version);
        send(
            output,
            Heading { status, reason: None, headers, framing, version, is_last: true },
            &mut body,
            drop,
        )
        .await?;
        tokio::select! {
            biased;
            piece = self.gateway.patiently(input.piece()) => {
                if piece.is_err_and(|error| error.kind() == ErrorKind::UnexpectedEof) {
                    challenge.confirm();
                }
            }
            () = self.link.until_due(close) => {}
        }
        Ok(())
    }

    async fn await_request(
        &self,
        input: &mut Input<impl AsyncRead + Unpin>,
        close: &mut CloseSignal,
    ) -> bool {
        let is_over = |&at: &Instant| input.caught_up_at > at.max(self.began) + STOP_GRACE;
        if self.gateway.stopped_at.get().is_some_and(is_over) && !self.link.peer().has_hung_up() {
            return false;
        }
        let idle = async {
            self.gateway.lose_patience().await;
            while self.unanswered.load(Ordering::Relaxed) > 0 {
                self.gateway.lose_patience().await;
            }
        };
        tokio::select! {
            biased;
            has_bytes = input.await_bytes() => has_bytes,
            () = self.link.until_due(close) => false,
            () = idle => false,
        }
    }

    /// Sets a request going, before its body has come.
    async fn begin(
        &self,
        Head { mut parts, mut is_last, mut awaits_continue, .. }: Head,
        predecessors: &mut Predecessors,
        terms: &mut Terms,
    ) -> (Recorder, Owed, oneshot::Receiver<()>) {
        let Conversation { gateway, link, unanswered, presence, is_strangers, .. } = self;
        let write = gateway.write_in(&parts);
        let is_spooled = write.is_some();
        let turn = link.note_request(write.as_ref());
        let follows_unanswered = unanswered.fetch_add(1, Ordering::Relaxed) > 0;
        let method = parts.method.clone();
        let version = std::mem::replace(&mut parts.version, Version::HTTP_11);
        self.prepare(&mut parts);
        if !follows_unanswered {
            predecessors.forget();
        }
        let scope = if is_spooled { None } else { gateway.scope_of(&parts) };
        let (recorder, reply) = if let Some(write) = write.or_else(|| scope.as_ref()?.write()) {
            terms.signer = presence.attend(&mut parts);
            if terms.signer.is_some() {
                gateway.order.passings.note_write(&write.sender, &write.path);
                terms.signed = Some((write.clone(), Instant::now()));
            }
            // It may be a stranger's, so it must not hold its key's place while it waits.
            if !is_spooled || !credentials::is_checkable(&parts) {
                predecessors.settled().await;
            } else if credentials::is_encoders(&parts) && !is_strangers.load(Ordering::Relaxed) {
                link.note_encoders_write(true);
            }
            // Batches need no order among themselves, but must wait as any write does for what has reached the kernel.
            let claimed = matches!(scope, Some(Scope::Bucket { .. }))
                .then(|| ObjectWrite { path: link.number().to_string(), ..write.clone() });
            let placed = link
                .place(
                    claimed.as_ref().unwrap_or(&write),
                    (&parts.headers, is_last),
                    turn,
                    follows_unanswered,
                )
                .await;
            let (turn, must_be_last) = (placed.turn, placed.must_be_last.is_some());
            if let Some(at) = placed.age.and_then(|age| Instant::now().checked_sub(age)) {
                parts.extensions.insert(CameAt(at));
            }
            terms.is_overtaken = placed.is_overtaken;
            let was_in_time = gateway.challenges.was_in_time(&parts, link.client_address());
            let refusal = async move {
                if let Some(Crossed(why)) = placed.refusal().await {
                    return Some(Reply::conflict(why));
                }
                (!was_in_time.await).then(|| invalid(LATE_CHALLENGE))
            };
            let (recorder, mut reply) =
                gateway.enter(parts, (write, scope), turn, refusal, predecessors);
            if must_be_last {
                let (cross, mut crossed) = oneshot::channel();
                terms.crossing = Some(cross);
                let explain = move |reply| match crossed.try_recv() {
                    Ok(()) => Reply::conflict(MustBeLast::REFUSAL).map(crate::download::whole),
                    Err(_) => reply,
                };
                reply = reply.map(explain).boxed();
            }
            (recorder, reply)
        } else if let Some(reply) = gateway.own_answer(&parts) {
            // Whether the client sends its body all the same cannot be known.
            is_last |= std::mem::take(&mut awaits_continue);
            (Recorder::new(None), ready(reply))
        } else {
            predecessors.settled().await;
            if !method.is_safe() {
                terms.signer = presence.attend(&mut parts);
            }
            if let Some(scope) = scope {
                gateway.order.await_earlier_in(&scope, turn, None).await;
            }
            gateway.pass(parts)
        };
        let (_sent, sent) = oneshot::channel();
        let tape = recorder.tape().clone();
        let owed = Owed {
            reply,
            method,
            version,
            is_spooled,
            is_last,
            awaits_continue,
            refused: None,
            tape,
            _sent,
        };
        (recorder, owed, sent)
    }

    /// Makes a head fit to be passed on. A signature covers the rest, so that stays as it is.
    fn prepare(&self, head: &mut Parts) {
        for (name, copy) in HOP_HEADER_COPIES {
            if head.headers.contains_key(name)
                && !head.headers.contains_key(copy)
                && credentials::signs_header(head, name)
            {
                let values = Vec::from_iter(head.headers.get_all(name).iter().cloned());
                values.into_iter().for_each(|value| _ = head.headers.append(copy, value));
            }
        }
        http1::remove_hop_headers(&mut head.headers);
        let address = self.link.client_address().to_canonical().to_string();
        head.headers.append("x-forwarded-for", address.try_into().expect("an address is ASCII"));
    }

    async fn answer(
        &self,
        output: &mut (impl AsyncWrite + Unpin),
        mut all_owed: mpsc::Receiver<Owed>,
    ) -> io::Result<()> {
        let Conversation { gateway, link, unanswered, .. } = self;
        while let Some(owed) = all_owed.recv().await {
            if owed.awaits_continue {
                link.set_latest(Latest::Unanswered);
                output.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await?;
                output.flush().await?;
            }
            let Reply { status, mut headers, mut body } = owed.reply.await;
            let is_followed = unanswered.fetch_sub(1, Ordering::Relaxed) > 1;
            let is_strangers = owed.is_spooled && !owed.tape.is_proven() && !status.is_success();
            self.is_strangers.fetch_or(is_strangers, Ordering::Relaxed);
            if is_strangers {
                link.note_stranger();
            } else if !is_followed || !owed.is_spooled {
                link.note_encoders_write(false);
            }
            let framing = Framing::of(status, &headers, &owed.method, owed.version);
            let latest = match (owed.is_spooled, framing) {
                (true, _) if is_followed => Latest::Followed,
                (true, _) if self.is_in_body.load(Ordering::Relaxed) => Latest::Interrupted,
                (true, _) => Latest::Answered,
                (false, Framing::Unframed) => Latest::Unframed,
                (false, _) => Latest::Ordinary,
            };
            link.set_latest(owed.refused.map_or(latest, RefusedEncoder::latest));
            // An encoder would not see that it should close, and may have sent its next write.
            let is_last = owed.is_last
                || framing == Framing::Unframed
                || !owed.is_spooled && gateway.stopped_at.get().is_some();
            http1::remove_hop_headers(&mut headers);
            let (reason, version) = (owed.refused.map(RefusedEncoder::reason), owed.version);
            self.is_sending.store(true, Ordering::Relaxed);
            send(
                output,
                Heading { status, reason, headers, framing, version, is_last },
                &mut body,
                drop,
            )
            .await?;
            // Only at its end does the server's connection become free for another request.
            while body.try_next().await?.is_some() {}
            self.is_sending.store(false, Ordering::Relaxed);
            owed.tape.note_answered();
            if is_last {
                break;
            }
            if unanswered.load(Ordering::Relaxed) == 0 {
                link.note_idle();
                output.flush().await?;
            }
        }
        Ok(())
    }
}

/// Refuses a head that a server might understand otherwise.
fn fit_to_pass(head: Head) -> io::Result<Head> {
    let why = match head.parts.method {
        Method::CONNECT => "this is not a forward proxy",
        _ if head.is_doubtful => {
            "a body needs either one Content-Length or Transfer-Encoding: chunked"
        }
        _ => return Ok(head),
    };
    Err(io::Error::new(ErrorKind::InvalidData, why))
}

/// An answer after which the connection ends, with the request's body unread.
fn last_answer(reply: Reply, refused: Option<RefusedEncoder>) -> Owed {
    Owed {
        reply: ready(reply),
        method: Method::GET,
        version: Version::HTTP_11,
        is_spooled: false,
        is_last: true,
        awaits_continue: false,
        refused,
        tape: Recorder::new(None).tape().clone(),
        _sent: oneshot::channel().0,
    }
}
