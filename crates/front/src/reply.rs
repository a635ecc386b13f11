//! An answer on its way to a client: a server's, or the front's own.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use http::header::{CACHE_CONTROL, CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderMap, HeaderValue, StatusCode};
use parking_lot::Mutex;
use quick_xml::escape::escape;
use shardwright_api::{REFERRAL_HEADER, Referral, Refusal, SETTLED_HEADER, STEERING_HEADER};
use tokio::sync::oneshot;

pub type Pieces = BoxStream<'static, std::io::Result<Bytes>>;

/// The way to the client of a write that goes on without it. The first answer counts.
#[derive(Clone)]
pub struct Teller(Arc<Mutex<Option<oneshot::Sender<Reply<Pieces>>>>>);

impl Teller {
    pub fn new() -> (Teller, oneshot::Receiver<Reply<Pieces>>) {
        let (sender, told) = oneshot::channel();
        (Teller(Arc::new(Some(sender).into())), told)
    }

    pub fn tell(&self, reply: Reply<Pieces>) {
        _ = self.0.lock().take().map(|sender| sender.send(reply));
    }
}

pub struct Reply<B = Bytes> {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: B,
}

impl<B> Reply<B> {
    pub fn map<C>(self, change: impl FnOnce(B) -> C) -> Reply<C> {
        Reply { status: self.status, headers: self.headers, body: change(self.body) }
    }
}

impl Reply {
    pub fn new(status: StatusCode, media_type: &'static str, body: String) -> Reply {
        let headers = HeaderMap::from_iter([
            (CONTENT_TYPE, HeaderValue::from_static(media_type)),
            (CONTENT_LENGTH, body.len().into()),
            (CACHE_CONTROL, HeaderValue::from_static("no-store")),
        ]);
        Reply { status, headers, body: body.into() }
    }

    /// A failure, in S3's form.
    pub fn error(status: StatusCode, code: &str, message: &str) -> Reply {
        let message = escape(message);
        let body = format!("<Error><Code>{code}</Code><Message>{message}</Message></Error>");
        Reply::new(status, "application/xml", body)
    }

    pub fn unavailable(why: &str) -> Reply {
        Reply::error(StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable", why)
    }

    pub fn cut_short() -> Reply {
        let why = "the body was cut short, or is malformed";
        Reply::error(StatusCode::BAD_REQUEST, "IncompleteBody", why)
    }

    /// A signed write has not been sent.
    pub fn forsaken() -> Reply {
        Reply::unavailable("its client left before its turn")
    }

    pub fn conflict(why: &str) -> Reply {
        Reply::error(StatusCode::CONFLICT, "OperationAborted", why)
    }

    /// A write has been called off, and will never take effect.
    pub fn called_off() -> Reply {
        let mut reply = Reply::unavailable(&Refusal::CalledOff.to_string());
        reply.headers.insert(SETTLED_HEADER, HeaderValue::from_static("true"));
        reply
    }

    /// A server has not begun a request that its client wanted to be prompt.
    pub fn not_prompt(report: HeaderValue) -> Reply {
        let why = "ask again as the header Shardwright-Referral says";
        let mut reply = Reply::error(StatusCode::MISDIRECTED_REQUEST, "Referred", why);
        let referral = Referral::NotPrompt.to_string().try_into().expect("it is one word");
        reply.headers.insert(REFERRAL_HEADER, referral);
        reply.headers.insert(STEERING_HEADER, report);
        reply
    }

    /// Whether the log has decided it, so that every copy of the write gets the same.
    pub fn is_settled(&self) -> bool {
        self.headers.contains_key(SETTLED_HEADER)
    }

    /// The text of an element of a failure, such as its `Code`, or nothing.
    pub fn field(&self, name: &str) -> &str {
        let text = str::from_utf8(&self.body).unwrap_or_default();
        let rest = text.split_once(&format!("<{name}>")).unwrap_or_default().1;
        rest.split('<').next().unwrap_or_default()
    }
}
