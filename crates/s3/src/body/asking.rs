//! Telling from an upload's headers whether an early `SlowDown` would do its client any harm.

use hyper::HeaderMap;
use hyper::header::EXPECT;
use shardwright_api::{Asking, REPEATS_HEADER};

/// Every S3 client that signs in a header sends this. An encoder with a token does not.
const SIGNED: &str = "x-amz-content-sha256";
/// AWS's SDKs number their attempts in this, as in `attempt=2; max=5`.
const ATTEMPTS: &str = "amz-sdk-request";
/// Most make only so many.
const LAST_ATTEMPT: u32 = 3;

pub fn of(headers: &HeaderMap) -> Asking {
    let attempt = || {
        let mut fields = headers.get(ATTEMPTS)?.to_str().ok()?.split(';');
        fields.find_map(|it| it.trim().strip_prefix("attempt="))?.parse::<u32>().ok()
    };
    match () {
        () if !headers.contains_key(EXPECT) => Asking::Never,
        () if headers.contains_key(REPEATS_HEADER) => Asking::UntilServed,
        () if !headers.contains_key(SIGNED) => Asking::Never,
        () if attempt() >= Some(LAST_ATTEMPT) => Asking::LastTimes,
        () => Asking::FewTimes,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_client_that_waits_to_be_asked_and_repeats_is_refused_early() {
        let (asks, signs) = (("expect", "100-continue"), (SIGNED, "UNSIGNED-PAYLOAD"));
        let cases = [
            (&[signs, (REPEATS_HEADER, "true")][..], Asking::Never),
            (&[asks, ("authorization", "Bearer token")], Asking::Never),
            (&[asks, (REPEATS_HEADER, "true")], Asking::UntilServed),
            (&[asks, signs], Asking::FewTimes),
            (&[asks, signs, (ATTEMPTS, "attempt=2; max=5")], Asking::FewTimes),
            (&[asks, signs, (ATTEMPTS, "attempt=many")], Asking::FewTimes),
            (&[asks, signs, (ATTEMPTS, "ttl=20270101T000000Z; attempt=3")], Asking::LastTimes),
        ];
        for (lines, asking) in cases {
            let parse =
                |(name, value): &(&str, &str)| (name.parse().unwrap(), value.parse().unwrap());
            assert_eq!(of(&lines.iter().map(parse).collect()), asking, "{lines:?}");
        }
    }
}
