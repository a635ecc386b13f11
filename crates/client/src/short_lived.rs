//! Writes that another kind of store refuses if they reach it late.
//!
//! S3 has no way to call off a request. But a store takes a signature only for 15 minutes after its date, so
//! one that is dated almost that long ago soon ends. The date goes by the store's own clock.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc2822;

use crate::request::Request;

const SIGNATURE_LIFETIME: Duration = Duration::from_secs(15 * 60);

/// The last `Date` from a store, and when that arrived. Going by it is never ahead of the store.
#[derive(Default)]
pub(crate) struct StoreClock(Mutex<Option<(OffsetDateTime, Instant)>>);

impl StoreClock {
    pub fn note(&self, date: Option<String>) {
        if let Some(date) = date.and_then(|it| OffsetDateTime::parse(&it, &Rfc2822).ok()) {
            *self.0.lock() = date.checked_to_offset(time::UtcOffset::UTC).zip(Some(Instant::now()));
        }
    }

    /// The date with which to sign a request.
    pub fn date_for(&self, request: &Request) -> OffsetDateTime {
        let Some(lifetime) = request.lifetime else { return OffsetDateTime::now_utc() };
        let now =
            self.0.lock().and_then(|(date, at)| date.checked_add(at.elapsed().try_into().ok()?));
        now.unwrap_or_else(OffsetDateTime::now_utc) - SIGNATURE_LIFETIME.saturating_sub(lifetime)
    }
}
