//! Holding a body back until its server has asked for it, with `Expect: 100-continue`.
//!
//! That costs a round trip. But a server's kernel takes a whole small body unasked, so under overload
//! the refused ones would fill the links that the others need.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyStream, Either, Full, StreamBody};
use hyper::header::{CONTENT_LENGTH, EXPECT, HeaderValue};
use hyper::{Request, StatusCode};
use shardwright_api::REPEATS_HEADER;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::payload::Body;

/// A shorter body costs less than the new connection that a refusal would then need.
const LEAST_BYTES: u64 = 16 << 10;
/// A proxy may never pass the invitation on, so the body is sent after this long, as by curl and boto3.
const WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Invitation {
    arrived: Notify,
    has_released_body: AtomicBool,
}

impl Invitation {
    /// Makes a request ask first, unless its body is short, or it asks already. One that `repeats` may be
    /// refused where it would wait.
    pub(crate) fn ask_for(request: &mut Request<Body>, repeats: bool) -> Option<Arc<Invitation>> {
        let declared = request.headers().get(CONTENT_LENGTH);
        let is_long = match declared.and_then(|it| it.to_str().ok()?.parse::<u64>().ok()) {
            Some(bytes) => bytes >= LEAST_BYTES,
            None => matches!(request.body(), Either::Right(_)),
        };
        if !is_long || request.method() != "PUT" || request.headers().contains_key(EXPECT) {
            return None;
        }
        request.headers_mut().insert(EXPECT, HeaderValue::from_static("100-continue"));
        if repeats {
            request.headers_mut().insert(REPEATS_HEADER, HeaderValue::from_static("true"));
        }
        let invitation = Arc::<Invitation>::default();
        let (heard, awaited) = (invitation.clone(), invitation.clone());
        hyper::ext::on_informational(request, move |interim| {
            if interim.status() == StatusCode::CONTINUE {
                heard.arrived.notify_one();
            }
        });
        let body = std::mem::replace(request.body_mut(), Either::Left(Full::default()));
        let frames = async move {
            _ = timeout(WAIT, awaited.arrived.notified()).await;
            awaited.has_released_body.store(true, Ordering::Relaxed);
            futures::TryStreamExt::map_err(BodyStream::new(body), std::io::Error::other)
        };
        let held = StreamBody::new(frames.flatten_stream());
        *request.body_mut() = Either::Right(UnsyncBoxBody::new(held));
        Some(invitation)
    }

    /// If an answer has come before this is so, its connection can carry no other request.
    pub(crate) fn has_released_body(&self) -> bool {
        self.has_released_body.load(Ordering::Relaxed)
    }
}
