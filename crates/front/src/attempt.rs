//! One attempt at one server.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use http::header::EXPECT;
use http::request::Parts;
use http::{HeaderValue, StatusCode};
use shardwright_api::{Ask, CALL_OFF_HEADER, REPEATS_HEADER, Referral, Report, STEERING_HEADER};
use shardwright_client::{Error, Forwarded, routing};
use shardwright_steering::Trip;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep, timeout};

use crate::reply::Reply;
use crate::servers::Server;
use crate::tape::{Player, Tape};
use crate::{credentials, http1};

/// A body is sent after this long, even if its server has not asked for it.
const CONTINUE_WAIT: Duration = Duration::from_secs(1);

pub type Pieces = BoxStream<'static, std::io::Result<Bytes>>;

/// When a request may be sent again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Repeat {
    /// It is a write with an id, and is sent until a server has judged it.
    UntilJudged,
    /// It is a read.
    Freely,
    /// It might take effect twice.
    IfUnsent,
}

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
    Answered(Reply<Body>),
    Referred(Referral),
    Failed(Error),
}

pub struct Attempt {
    pub server: Arc<Server>,
    pub trip: Trip,
    pub began: Instant,
    pub player: Player,
    pub end: BoxFuture<'static, End>,
    pub calls_off: bool,
    /// It is a copy of a write that has made no progress.
    pub copy: Option<SemaphorePermit<'static>>,
}

/// What an attempt sends.
#[derive(Clone, Copy)]
pub struct Message<'a> {
    pub head: &'a Parts,
    pub tape: &'a Tape,
    pub repeat: Repeat,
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
        let (asked, _trip, _player) = (server.clone(), trip.clone(), player.clone());
        let end = async move {
            if repeat == Repeat::IfUnsent && !asked.is_alive().await {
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
            let body = match repeat == Repeat::UntilJudged || is_short {
                true => Body::Whole(answer.bytes().await?),
                false => Body::Arriving(Box::new(Source { answer, server: asked, _trip, _player })),
            };
            Ok(End::Answered(match calls_off && status == StatusCode::NO_CONTENT {
                true => Reply::called_off().map(Body::Whole),
                false => Reply { status, headers, body },
            }))
        };
        let end = end.map(|end| end.unwrap_or_else(End::Failed)).boxed();
        Attempt { server, trip, began: Instant::now(), player, end, calls_off, copy: None }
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
        let Message { head, tape, repeat, calls_off, asks_first } = self;
        let mut request = http::Request::from_parts(head.clone(), None);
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
            hyper::ext::on_informational(&mut request, move |interim| {
                if interim.status() == StatusCode::CONTINUE {
                    tape.prove();
                }
            });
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
            let message = Message { head, tape, repeat, calls_off: false, asks_first: false };
            let request = message.request(&Player::default(), Ask::Within(Duration::ZERO));
            routing::may_be_declined(request.headers())
        };
        assert_eq!([4 << 20, (4 << 20) + 1].map(may_be_declined), [true, false]);
    }
}
