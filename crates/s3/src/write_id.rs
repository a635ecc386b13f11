//! The id that a load balancer gives to an encoder's write, so that it can send the write to a second
//! server and still have it take effect only once (`core/src/state/machine/repeats.rs`).

use s3s::{S3Result, s3_error};
use sha2::{Digest, Sha256};
use shardwright_api::{Sent, WriteId};

use crate::auth::caller::Caller;
use crate::head::header;
use crate::request::Request;

/// Its value is `TIME BALANCER UNIQUE [PROCESS COUNT]`. The time is in milliseconds since 1970, or in
/// seconds with three decimals, since each balancer can write only one of those.
const HEADER: &str = "shardwright-write-id";

/// The id of a request that is made with a token. Balancers repeat no other writes.
pub fn of(request: &Request, caller: &Caller) -> S3Result<Option<WriteId>> {
    let head = request.head;
    let Caller::Token(token) = caller else { return Ok(None) };
    let Some(text) = header(&head.headers, HEADER)? else { return Ok(None) };
    let (sent, balancer) = parse(text).ok_or_else(|| {
        s3_error!(InvalidArgument, "{HEADER} must be TIME BALANCER UNIQUE [PROCESS COUNT]")
    })?;
    let hash = |parts: &[&str]| {
        let mut hash = Sha256::new_with_prefix(token.serial.to_be_bytes());
        for part in [request.bucket, request.key].iter().chain(parts) {
            hash.update((part.len() as u64).to_be_bytes());
            hash.update(part);
        }
        *hash.finalize().first_chunk().expect("SHA-256 has 32 bytes")
    };
    let is_playlist = [".m3u8", ".mpd"].iter().any(|end| request.key.ends_with(end));
    Ok(Some(WriteId {
        token: token.serial,
        sent,
        digest: hash(&[head.method.as_str(), head.uri.query().unwrap_or_default(), text]),
        series: (is_playlist && !request.query.has("uploadId")).then(|| hash(&[balancer])),
    }))
}

fn parse(text: &str) -> Option<(Sent, &str)> {
    let (time, balancer, process, count) = match Vec::from_iter(text.split_whitespace())[..] {
        [time, balancer, _] => (time, balancer, "", 0),
        [time, balancer, _, process, count] => (time, balancer, process, count.parse().ok()?),
        _ => return None,
    };
    let sender = Sha256::digest([balancer, process].join(" "));
    let sender = u64::from_be_bytes(*sender.first_chunk()?);
    let ms = match time.split_once('.') {
        Some((seconds, ms)) if ms.len() == 3 => [seconds, ms].concat().parse(),
        _ => time.parse(),
    };
    Some((Sent { ms: ms.ok()?, sender, count }, balancer))
}
