//! Signed headers that a proxy consumes. Some clients sign whatever they send, even `Transfer-Encoding`.
//!
//! A front or a printed balancer file repeats such a header as `Shardwright-Sent-NAME`, and the signature
//! is checked against that. The copy has no other effect, so it does no harm if a client forges it.

use hyper::HeaderMap;
use hyper::header::{CONNECTION, HeaderName};

/// The headers that a proxy removes or changes, and the names of their copies.
pub const COPIES: [(&str, &str); 8] = [
    ("connection", "shardwright-sent-connection"),
    ("expect", "shardwright-sent-expect"),
    ("keep-alive", "shardwright-sent-keep-alive"),
    ("proxy-connection", "shardwright-sent-proxy-connection"),
    ("te", "shardwright-sent-te"),
    ("transfer-encoding", "shardwright-sent-transfer-encoding"),
    ("upgrade", "shardwright-sent-upgrade"),
    ("x-forwarded-for", "shardwright-sent-x-forwarded-for"),
];

/// What is tried for a header that is missing and has no copy. Other proxies make none, and HAProxy drops an
/// offer of HTTP/2 at once.
const USUAL_VALUES: [(&str, &str); 3] =
    [("expect", "100-continue"), ("transfer-encoding", "chunked"), ("upgrade", "h2c")];
/// HAProxy takes these out of `Connection` before any rule can copy them.
const CONNECTIONS: [&str; 5] = ["keep-alive", "close", "Keep-Alive", "Close", "Upgrade"];

/// Whether a signature `holds` for the headers as their client may have sent them.
pub fn holds_as_sent(
    headers: &HeaderMap,
    signed_names: &str,
    holds: impl Fn(&HeaderMap) -> bool,
) -> bool {
    let is_signed = |name: &str| signed_names.split(';').any(|signed| signed == name);
    if holds(headers) {
        return true;
    } else if !COPIES.iter().any(|(name, _)| is_signed(name)) {
        return false;
    }
    let mut sent = headers.clone();
    for (name, copy) in COPIES.into_iter().filter(|(_, copy)| headers.contains_key(*copy)) {
        sent.remove(name);
        for value in headers.get_all(copy) {
            sent.append(HeaderName::from_static(name), value.clone());
        }
    }
    for (name, value) in USUAL_VALUES {
        sent.entry(name).or_insert(value.try_into().expect("it is ASCII"));
    }
    let left = sent.get(CONNECTION).and_then(|it| it.to_str().ok()).unwrap_or_default().to_owned();
    holds(&sent)
        || is_signed(CONNECTION.as_str())
            && CONNECTIONS
                .into_iter()
                .flat_map(|word| {
                    [word.into(), format!("{word}, {left}"), format!("{left}, {word}")]
                })
                .any(|value| {
                    sent.insert(CONNECTION, value.try_into().expect("it is ASCII"));
                    holds(&sent)
                })
}
