//! When certificates expire, and what that means between servers.
//!
//! Every promise of the cluster needs its servers to accept each other, so that must not depend on
//! their clocks. A server therefore judges a peer's certificate as of the day when its *own* was
//! issued. Neither a wrong clock nor a forgotten renewal can then part the servers, and a
//! certificate that was left out of the renewals is refused once they have passed its date.

use std::fmt;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::time_provider::TimeProvider;
use time::{Duration, OffsetDateTime};

/// How long a server's certificate lasts. Apple's clients refuse more than 825 days.
const LIFETIME: Duration = Duration::days(730);

const AUTHORITY_LIFETIME: Duration = Duration::days(3650);

/// The end of a certificate's validity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Expiry(pub OffsetDateTime);

impl Expiry {
    /// That of a certificate in DER, or `None` if it is malformed.
    pub fn of_der(cert: &[u8]) -> Option<Expiry> {
        let (_, cert) = x509_parser::parse_x509_certificate(cert).ok()?;
        Some(Expiry(cert.validity().not_after.to_datetime()))
    }

    /// That of the first certificate in a PEM file.
    pub fn of_pem(pem: &str) -> Option<Expiry> {
        Expiry::of_der(&CertificateDer::from_pem_slice(pem.as_bytes()).ok()?)
    }

    /// The date for certificates that are issued at `now`, and must work with those `in_use`.
    ///
    /// Two servers accept each other if their dates are at most a lifetime apart. The result keeps
    /// to that even if the renewal is overdue, or this machine's clock is wrong.
    pub fn next(now: OffsetDateTime, in_use: &[Expiry]) -> Expiry {
        let usual = Expiry(now + LIFETIME);
        match (in_use.iter().min(), in_use.iter().max()) {
            (Some(first), Some(&last)) => usual.max(last).min(Expiry(first.0 + LIFETIME)),
            _ => usual,
        }
    }

    /// When a cluster's authority that expires then was made.
    pub fn start_of_authority(self) -> OffsetDateTime {
        self.0 - AUTHORITY_LIFETIME
    }

    pub(crate) fn of_new_authority() -> Expiry {
        Expiry(OffsetDateTime::now_utc() + AUTHORITY_LIFETIME)
    }
}

impl fmt::Display for Expiry {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.date().fmt(formatter)
    }
}

/// A clock that stands at the time when a certificate was issued.
#[derive(Debug)]
pub(crate) struct IssueTime(pub UnixTime);

impl From<Expiry> for IssueTime {
    fn from(expiry: Expiry) -> IssueTime {
        let unix_s = (expiry.0 - LIFETIME).unix_timestamp().try_into().unwrap_or(0);
        IssueTime(UnixTime::since_unix_epoch(std::time::Duration::from_secs(unix_s)))
    }
}

impl TimeProvider for IssueTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_certificates_work_with_those_in_use_whatever_the_clock_says() {
        let day = |day| OffsetDateTime::UNIX_EPOCH + Duration::days(day);
        let in_use = [20_000, 20_100].map(|expiry| Expiry(day(expiry)));
        for (now, expected) in [(19_900, 20_630), (25_000, 20_730), (0, 20_100)] {
            assert_eq!(Expiry::next(day(now), &in_use), Expiry(day(expected)));
        }
    }
}
