//! One attempt at one server.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use http::header::{CONTENT_LENGTH, EXPECT};
use http::request::Parts;
use http::{HeaderValue, StatusCode};
use shardwright_api::{
    Ask, CALL_OFF_HEADER, ONCE_HEADER, REPEATS_HEADER, Referral, Report, STEERING_HEADER,
};
use shardwright_client::{Error, Ticket, routing};
use shardwright_s3::proxying::{EARLY, ORDERED_HEADER, WRITE_ID_HEADER};
use shardwright_steering::Trip;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::facts::Repeat;
use crate::outside::{Forwarded, on_continue};
use crate::reply::{Pieces, Reply, Teller};
use crate::servers::Server;
use crate::tape::{Player, Tape};
use crate::{credentials, http1};

/// A body is sent after this long, even if its server has not asked for it.
const CONTINUE_WAIT: Duration = Duration::from_secs(1);

/// The body of a server's answer.
pub enum Body {
    Whole(Bytes),
    Arriving(Box<Source>),
}

pub struct Source {
    pub answer: Forwarded,
    pub server: Arc<Server>,
    _trip: Trip,
    _player: Player,
}

/// How an attempt ends.
pub enum End {
    Answered(Reply),
    /// The head of an answer has come, which stands.
    Streams(Reply<Box<Source>>),
    Referred(Referral),
    Failed(Error),
}

pub struct Attempt {
    pub server: Arc<Server>,
    pub began: Instant,
    pub player: Player,
    pub end: BoxFuture<'static, End>,
    /// What has been paid for it.
    pub ticket: Option<Ticket>,
}

/// What an attempt sends.
#[derive(Clone, Copy)]
pub struct Message<'a> {
    pub head: &'a Parts,
    pub tape: &'a Tape,
    pub repeat: Repeat,
    pub id: Option<&'a HeaderValue>,
    pub teller: Option<&'a Teller>,
    /// It asks that the write never take effect, unless it has.
    pub calls_off: bool,
    pub asks_first: bool,
}

impl Attempt {
    pub fn begin(message: Message, server: Arc<Server>, trip: Trip) -> Attempt {
        let player = Player::default();
        let request = message.request(&player, trip.ask());
        let Message { repeat, calls_off, head, .. } = message;
        let wants_report = head.headers.contains_key(STEERING_HEADER);
        let (asked, _trip, _player) = (server.clone(), trip, player.clone());
        let teller = message.teller.filter(|_| repeat == Repeat::Once && !calls_off).cloned();
        let end = async move {
            if !repeat.allows_copies() && !calls_off && !asked.is_alive().await {
                return Err(Error::NotSent(format!("{} is silent", asked.endpoint.address())));
            }
            let mut answer = asked.endpoint.forward(request).await?;
            asked.note_answer();
            let (status, mut headers) = (answer.status(), answer.take_headers());
            // A server that gives none would not say when a request cannot be prompt.
            let has_report = headers.contains_key(STEERING_HEADER);
            if let Some(referral) = routing::hear(&_trip, status.as_u16(), &mut headers) {
                _ = answer.bytes().await;
                return Ok(End::Referred(referral));
            }
            if wants_report && has_report {
                headers.insert(STEERING_HEADER, own_report());
            }
            let is_refused_write = repeat == Repeat::IfUnsent && status.is_client_error();
            let is_short = is_refused_write || status.is_server_error();
            let is_long = status == StatusCode::OK && !headers.contains_key(CONTENT_LENGTH);
            let head = Reply { status, headers, body: () };
            if let Some(teller) = teller.filter(|_| is_long) {
                return relay(head, answer, &teller).await;
            } else if !repeat.has_id() && !is_short {
                let source = Box::new(Source { answer, server: asked, _trip, _player });
                return Ok(End::Streams(head.map(|()| source)));
            }
            let body = answer.bytes().await?;
            let is_called_off = calls_off && status == StatusCode::NO_CONTENT;
            Ok(End::Answered(if is_called_off { Reply::called_off() } else { head.map(|()| body) }))
        };
        let end = end.map(|end| end.unwrap_or_else(End::Failed)).boxed();
        Attempt { server, began: Instant::now(), player, end, ticket: None }
    }
}

/// A long copy gets its 200 at once, and its result, which may be a failure, at the end of the body. Its client is passed
/// that as it comes, or it would time out.
async fn relay(head: Reply<()>, mut answer: Forwarded, teller: &Teller) -> Result<End, Error> {
    let (pieces, rest) = mpsc::unbounded_channel::<Option<Bytes>>();
    let body = stream::try_unfold(rest, async |mut rest| {
        let piece = rest.recv().await.ok_or(std::io::ErrorKind::UnexpectedEof)?;
        Ok(piece.map(|piece| (piece, rest)))
    });
    teller.tell(Reply { status: head.status, headers: head.headers.clone(), body: body.boxed() });
    let mut text = String::new();
    while let Some(piece) = answer.piece().await? {
        text += &String::from_utf8_lossy(&piece);
        pieces.send(Some(piece)).map_err(|_| Error::Unknown("its client has left".into()))?;
    }
    _ = pieces.send(None);
    // The result of a batch may list errors.
    let root = text.split('<').skip(1).find(|tag| !tag.starts_with('?'));
    match root.is_some_and(|tag| tag.starts_with("Error>")) {
        true => Err(Error::Unknown(text)),
        false => Ok(End::Answered(head.map(|()| text.into()))),
    }
}

/// What a front says of itself to a client that steers among several. No referral has its id.
pub fn own_report() -> HeaderValue {
    let report = Report { server: u16::MAX, ..Report::default() };
    report.to_string().try_into().expect("it has only numbers")
}

impl Message<'_> {
    /// An unproven write asks before it sends its body. The server's `100 Continue` then shows that it
    /// accepts the credential, and a refusal does not wait for the body's end.
    fn request(self, player: &Player, ask: Ask) -> http::Request<Option<Pieces>> {
        let Message { head, tape, repeat, id, calls_off, asks_first, .. } = self;
        let mut request = http::Request::from_parts(head.clone(), None);
        if repeat == Repeat::UntilJudged {
            let word = if tape.has_turn() { "true" } else { EARLY };
            request.headers_mut().insert(ORDERED_HEADER, HeaderValue::from_static(word));
        }
        if let Some(id) = id {
            // The servers refuse a proxy's id on a copy, since they expect a proxy to repeat it.
            let name = if repeat == Repeat::Once { ONCE_HEADER } else { WRITE_ID_HEADER };
            request.headers_mut().insert(name, id.clone());
        }
        // A server may decline late, when the body has begun to go unasked.
        let can_resend = http1::declared_bytes(&head.headers).is_some_and(|it| tape.can_keep(it));
        let ask = if matches!(ask, Ask::Within(_)) && !can_resend { Ask::Plain } else { ask };
        routing::tell(ask, request.headers_mut());
        let holds_body = asks_first || routing::may_be_declined(request.headers());
        if calls_off {
            request.headers_mut().insert(CALL_OFF_HEADER, HeaderValue::from_static("true"));
        }
        if !http1::has_body(&head.headers) {
            return request;
        }
        let (tape, body) = (tape.clone(), tape.play(player));
        let asks = repeat == Repeat::UntilJudged
            && !tape.is_proven()
            && !tape.can_end()
            && credentials::can_be_proven(head);
        // The body of a write that is not spooled is a short document, and is sent along.
        let calls_off = calls_off && (repeat == Repeat::UntilJudged || !tape.has_start());
        if asks || calls_off {
            request.headers_mut().entry(EXPECT).or_insert(HeaderValue::from_static("100-continue"));
        } else if holds_body {
            // The endpoint then asks by itself, and holds the body back.
            request.headers_mut().remove(EXPECT);
        }
        if asks && asks_first {
            request.headers_mut().insert(REPEATS_HEADER, HeaderValue::from_static("true"));
        }
        if asks {
            let tape = tape.clone();
            on_continue(&mut request, move || tape.prove());
        }
        let can_be_proven = credentials::can_be_proven(head);
        let invited = async move {
            if asks && holds_body {
                let _ = timeout(CONTINUE_WAIT, tape.proven()).await;
            } else if asks {
                let _ = timeout(CONTINUE_WAIT, tape.proven_or_ready()).await;
            } else if calls_off {
                // The body is needed only if a signature covers it without declaring its hash.
                sleep(if can_be_proven { Duration::MAX } else { CONTINUE_WAIT }).await;
            }
            body
        };
        request.map(|_| Some(invited.flatten_stream().boxed()))
    }
}

#[cfg(test)]
mod tests {
    use http::header::CONTENT_LENGTH;

    use super::*;
    use crate::spool::Spool;
    use crate::tape::Recorder;

    #[tokio::test]
    async fn only_a_body_that_can_be_sent_again_may_be_declined() {
        let recorder = Recorder::new(Some(Spool::new(8 << 20).room(false)));
        let may_be_declined = |bytes: u64| {
            let put = http::Request::put("/video/1.ts").header(CONTENT_LENGTH, bytes).body(());
            let (head, tape) = (&put.unwrap().into_parts().0, recorder.tape());
            let repeat = Repeat::UntilJudged;
            let (id, teller, calls_off, asks_first) = Default::default();
            let message = Message { head, tape, repeat, id, teller, calls_off, asks_first };
            let request = message.request(&Player::default(), Ask::Within(Duration::ZERO));
            routing::may_be_declined(request.headers())
        };
        assert_eq!([4 << 20, (4 << 20) + 1].map(may_be_declined), [true, false]);
    }
}
