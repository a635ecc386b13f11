//! What steering is told of a request, and of its answers.

use http::request::Parts;
use http::{Method, StatusCode};
use shardwright_api::{Ask, Refusal, STEERING_HEADER};
use shardwright_s3::proxying::asks_to_wait;
use shardwright_steering::{Errand, Job, Kind, Outcome, Steering};

use crate::attempt::Repeat;
use crate::reply::Reply;

pub fn errand_of(steering: &Steering, head: &Parts, repeat: Repeat) -> Errand {
    let mut errand = Errand::new(steering, job_of(head, repeat));
    // Its client is timing it, and may send it to another front too.
    if head.headers.get(STEERING_HEADER).is_some_and(|it| Ask::parse(it.as_bytes()).is_prompt()) {
        errand.insist_on_prompt();
    }
    errand
}

fn job_of(head: &Parts, repeat: Repeat) -> Job {
    let (path, query) = (head.uri.path(), head.uri.query());
    let declared = || crate::http1::declared_bytes(&head.headers);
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

/// What an answer says of a request that may be repeated.
pub fn outcome_of(reply: &Reply, repeat: Repeat) -> Outcome {
    match is_transient(reply) {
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
