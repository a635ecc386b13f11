//! What a request's head says of how it may be sent, and what its answers say.

use http::request::Parts;
use http::{Method, StatusCode};
use rand::Rng;
use shardwright_api::{Ask, Refusal, STEERING_HEADER};
use shardwright_s3::proxying::asks_to_wait;
use shardwright_steering::{Errand, Job, Kind, Outcome, Steering};

use crate::facts::Repeat;
use crate::outside::rng;
use crate::presence::Signer;
use crate::reply::Reply;
use crate::{credentials, http1, ids};

pub struct Terms {
    job: Job,
    pub repeat: Repeat,
    /// Its client is timing it, and may send it to another front too.
    pub must_be_prompt: bool,
    pub is_playlist: bool,
    pub has_body: bool,
    pub may_be_long: bool,
    pub can_be_proven: bool,
    /// It is signed, and its client has given it its id. Such a client calls it off itself.
    pub has_own_id: bool,
    pub may_renew_id: bool,
    /// A call-off's answer lacks that.
    pub awaits_etag: bool,
    pub is_s3_clients: bool,
    /// Its pauses are so much of the usual ones, so that requests that have failed together part.
    pub jitter: f64,
}

impl Terms {
    pub fn of(head: &Parts, repeat: Repeat, is_playlist: bool) -> Terms {
        let (signer, has) = (head.extensions.get::<Signer>(), |it| head.headers.contains_key(it));
        let has_body = http1::has_body(&head.headers);
        let ask = head.headers.get(STEERING_HEADER).map(|it| Ask::parse(it.as_bytes()));
        let has_own_id = repeat.has_id() && ids::has_own_id(head);
        let is_spooled = repeat == Repeat::UntilJudged;
        Terms {
            job: job_of(head, repeat),
            repeat,
            must_be_prompt: ask.is_some_and(Ask::is_prompt),
            is_playlist,
            has_body,
            may_be_long: has_body && !is_playlist,
            can_be_proven: has_body && credentials::can_be_proven(head),
            has_own_id: signer.is_some() && has_own_id,
            may_renew_id: is_spooled && !is_playlist && !has_own_id,
            awaits_etag: signer.is_some() || !is_spooled,
            is_s3_clients: is_spooled && has("x-amz-content-sha256"),
            jitter: rng().random_range(0.5..1.0),
        }
    }

    pub fn errand(&self, steering: &Steering) -> Errand {
        let mut errand = Errand::new(steering, self.job);
        if self.must_be_prompt {
            errand.insist_on_prompt();
        }
        errand
    }
}

fn job_of(head: &Parts, repeat: Repeat) -> Job {
    let (path, query) = (head.uri.path(), head.uri.query());
    let declared = || http1::declared_bytes(&head.headers);
    // A path of one name is a bucket's, or a key's if the host names the bucket.
    let is_object = || {
        let has_two_names = path.trim_matches('/').contains('/');
        (has_two_names || query.is_none() && path != "/") && !path.starts_with("/shardwright/")
    };
    let kind = match repeat {
        Repeat::UntilJudged if head.method == Method::DELETE => Kind::Delete,
        Repeat::UntilJudged if !query.is_some_and(|it| it.contains("uploadId=")) => {
            Kind::Put(declared())
        }
        Repeat::Freely if is_object() && !asks_to_wait(head) => Kind::Read,
        _ => Kind::Other,
    };
    Job::new(path, kind)
}

/// What an answer says of its request.
pub fn outcome_of(reply: &Reply, repeat: Repeat) -> Outcome {
    match is_transient(reply) {
        _ if repeat == Repeat::IfUnsent => Outcome::Final,
        true if reply.status.is_server_error() && !is_slow_down(reply) => Outcome::Unknown,
        true => Outcome::Declined,
        false if repeat == Repeat::Freely || reply.status.is_success() || reply.is_settled() => {
            Outcome::Final
        }
        false => Outcome::Refused,
    }
}

/// Whether a 503 stands for this refusal.
pub fn is_refusal(reply: &Reply, refusal: Refusal) -> bool {
    reply.field("Message") == refusal.to_string()
}

pub fn is_slow_down(reply: &Reply) -> bool {
    reply.status.is_server_error() && reply.field("Code") == "SlowDown"
}

/// Whether a repeat is likely to have this refusal settled by the log.
pub fn lacks_room(reply: &Reply) -> bool {
    reply.status == StatusCode::INSUFFICIENT_STORAGE || reply.field("Code") == "QuotaExceeded"
}

/// Whether the same request could get another answer later, or from another server.
fn is_transient(reply: &Reply) -> bool {
    match reply.status {
        StatusCode::BAD_REQUEST => reply.field("Code") == "RequestTimeout",
        StatusCode::NOT_IMPLEMENTED | StatusCode::INSUFFICIENT_STORAGE => false,
        status => {
            status.is_server_error()
                && reply.field("Code") != "PlaylistStalled"
                && !is_refusal(reply, Refusal::TooLate)
                && !is_refusal(reply, Refusal::InDoubt)
                && !is_refusal(reply, Refusal::CalledOff)
        }
    }
}
