//! Keeping caches from holding on to a redundant encoder's segment that may yet be replaced.

use hyper::HeaderMap;
use hyper::header::{CACHE_CONTROL, EXPIRES};
use shardwright_api::Standing;

use crate::reply;

/// Shortens the time for which an answer may be cached. It keeps every directive that restricts.
pub fn limit(standing: Standing, headers: &mut HeaderMap) {
    let limit = match standing {
        Standing::Settled => return,
        // This still shields the origin, which matters most when only one encoder is left.
        Standing::Unconfirmed => "max-age=1",
        Standing::Stub => "no-cache",
    };
    let prolongs = |directive: &str| {
        let names = ["max-age", "s-maxage", "immutable", "stale-"];
        let directive = directive.to_ascii_lowercase();
        names.iter().any(|name| directive.starts_with(name)) && !directive.ends_with("=0")
    };
    let stated = headers.get_all(CACHE_CONTROL).iter().filter_map(|value| value.to_str().ok());
    let stated = stated.flat_map(|value| value.split(',')).map(str::trim);
    let mut kept: Vec<&str> = stated.filter(|it| !prolongs(it)).collect();
    if !kept.iter().any(|it| ["no-cache", "max-age=0"].contains(it)) {
        kept.push(limit);
    }
    headers.insert(CACHE_CONTROL, reply::text(kept.join(", ")));
    headers.remove(EXPIRES);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_never_lets_a_cache_do_more_than_the_encoder_did() {
        for (stated, standing, sent) in [
            ("public,S-MaxAge=9, immutable", Standing::Unconfirmed, "public, max-age=1"),
            ("max-age=0", Standing::Unconfirmed, "max-age=0"),
            ("private, max-age=60", Standing::Stub, "private, no-cache"),
            ("max-age=60", Standing::Settled, "max-age=60"),
        ] {
            let mut headers = HeaderMap::from_iter([(CACHE_CONTROL, stated.parse().unwrap())]);
            limit(standing, &mut headers);
            assert_eq!(headers[CACHE_CONTROL], sent);
        }
    }
}
