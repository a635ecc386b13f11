//! The text of a write's id.

use hyper::HeaderMap;
use sha2::{Digest, Sha256};
use shardwright_api::{CALL_OFF_HEADER, ONCE_HEADER, Present, Sent, Time};

use super::Request;
use super::head::{RESERVED, header};

/// Its value is `TIME BALANCER UNIQUE [PROCESS COUNT]`. The time is in milliseconds since 1970, or in
/// seconds with three decimals, since each balancer can write only one of those.
pub const HEADER: &str = "shardwright-write-id";
/// How far the id of a signed write may be dated ahead. So whoever holds a presigned URL cannot make
/// its key's later playlists look older for long.
pub const MAX_LEAD_MS: u64 = 5 * 60_000;
/// A write can be called off for this long, though its signature has run out.
const LATEST_CALL_OFF_MS: u64 = 24 * 3_600_000;

/// If a request calls a write off, the earliest time at which that can have begun. Its signature is judged as of then, since the write may have outlasted
/// it. So whoever holds a URL that has expired can only refuse ids that it could have used before.
pub fn called_off_began(request: &Request, now: Present) -> Option<Present> {
    let headers = &request.head.headers;
    let calls_off = headers.contains_key(CALL_OFF_HEADER)
        && !request.reads()
        && !["", RESERVED].contains(&request.bucket);
    let (name, is_own) = calls_off.then(|| header_in(headers))?;
    let ms = parse(header(headers, name).ok()??, is_own)?.0.ms.checked_sub(MAX_LEAD_MS)?;
    let age_ms = now.known().ok()?.latest_ms.checked_sub(ms)?;
    (age_ms < LATEST_CALL_OFF_MS).then(|| Time { earliest_ms: ms, latest_ms: ms }.into())
}

/// The name of the header that has it, and whether it is the client's own.
pub fn header_in(headers: &HeaderMap) -> (&'static str, bool) {
    if headers.contains_key(ONCE_HEADER) { (ONCE_HEADER, true) } else { (HEADER, false) }
}

pub fn short_hash(text: &str) -> u64 {
    u64::from_be_bytes(*Sha256::digest(text).first_chunk().expect("SHA-256 has 32 bytes"))
}

/// When and by whom it was sent, and that one's name.
pub fn parse(text: &str, is_own: bool) -> Option<(Sent, &str)> {
    let (time, balancer, process, count) = match Vec::from_iter(text.split_whitespace())[..] {
        [time, balancer, _] => (time, balancer, "", 0),
        [time, balancer, _, process, count] => (time, balancer, process, count.parse().ok()?),
        _ => return None,
    };
    // A client's date is not limited, so it must not count for a proxy of the same name.
    let sender = short_hash(&[balancer, process].join(if is_own { " itself " } else { " " }));
    let ms = match time.split_once('.') {
        Some((seconds, ms)) if ms.len() == 3 => [seconds, ms].concat().parse(),
        _ => time.parse(),
    };
    Some((Sent { ms: ms.ok()?, sender, count }, balancer))
}

#[cfg(test)]
mod tests {
    use super::parse;

    #[test]
    fn a_clients_own_id_cannot_name_a_proxy_as_its_sender() {
        let sender = |text, is_own| parse(text, is_own).unwrap().0.sender;
        assert_eq!(sender("1 proxy a 7 1", false), sender("2 proxy b 7 2", false));
        assert_ne!(sender("1 proxy a 7 1", false), sender("2 proxy b 7 2", true));
    }
}
