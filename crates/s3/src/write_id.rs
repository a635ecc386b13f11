//! The id that a front or a load balancer gives to a write, so that it can send the write to a second
//! server and still have it take effect only once (`core/src/state/machine/repeats.rs`).

use s3s::{S3Result, s3_error};
use sha2::{Digest, Sha256};
pub use shardwright_api::is_playlist;
use shardwright_api::{FIRST_KEY_SERIAL, Sent, Service, WriteId};

use crate::auth::caller::Caller;
use crate::head::header;
use crate::request::Request;

/// Its value is `TIME BALANCER UNIQUE [PROCESS COUNT]`. The time is in milliseconds since 1970, or in
/// seconds with three decimals, since each balancer can write only one of those.
pub const HEADER: &str = "shardwright-write-id";
/// How far the id of a signed write may be dated ahead. Ids are remembered for longer than this. So
/// whoever holds a presigned URL cannot make its key's later writes look older than forgotten ones.
const MAX_LEAD_MS: u64 = 5 * 60_000;

/// The id of a request, if it has one.
pub fn of(request: &Request, caller: &Caller, service: &dyn Service) -> S3Result<Option<WriteId>> {
    let head = request.head;
    let Some(text) = header(&head.headers, HEADER)? else { return Ok(None) };
    let serial = match caller {
        Caller::Anonymous => return Ok(None),
        Caller::Token(token) => token.serial,
        Caller::FoundingKey(key) | Caller::Key(key) => FIRST_KEY_SERIAL | short_hash(&key.id),
    };
    let (sent, balancer) = parse(text).ok_or_else(|| {
        s3_error!(InvalidArgument, "{HEADER} must be TIME BALANCER UNIQUE [PROCESS COUNT]")
    })?;
    if serial >= FIRST_KEY_SERIAL && sent.ms > service.time().latest_ms.saturating_add(MAX_LEAD_MS)
    {
        return Err(s3_error!(InvalidArgument, "the clock of whoever set {HEADER} is ahead"));
    }
    let hash = |parts: &[&str]| {
        let mut hash = Sha256::new_with_prefix(serial.to_be_bytes());
        for part in [request.bucket, request.key].iter().chain(parts) {
            hash.update((part.len() as u64).to_be_bytes());
            hash.update(part);
        }
        *hash.finalize().first_chunk().expect("SHA-256 has 32 bytes")
    };
    let is_playlist = is_playlist(request.key);
    Ok(Some(WriteId {
        token: serial,
        sent,
        digest: hash(&[head.method.as_str(), head.uri.query().unwrap_or_default(), text]),
        series: (is_playlist && !request.query.has("uploadId")).then(|| hash(&[balancer])),
    }))
}

fn short_hash(text: &str) -> u64 {
    u64::from_be_bytes(*Sha256::digest(text).first_chunk().expect("SHA-256 has 32 bytes"))
}

fn parse(text: &str) -> Option<(Sent, &str)> {
    let (time, balancer, process, count) = match Vec::from_iter(text.split_whitespace())[..] {
        [time, balancer, _] => (time, balancer, "", 0),
        [time, balancer, _, process, count] => (time, balancer, process, count.parse().ok()?),
        _ => return None,
    };
    let sender = short_hash(&[balancer, process].join(" "));
    let ms = match time.split_once('.') {
        Some((seconds, ms)) if ms.len() == 3 => [seconds, ms].concat().parse(),
        _ => time.parse(),
    };
    Some((Sent { ms: ms.ok()?, sender, count }, balancer))
}
