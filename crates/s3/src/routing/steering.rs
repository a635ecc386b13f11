//! A server's part in [steering](shardwright_api::STEERING_HEADER): it reports its load, and refers a request
//! that is better made elsewhere, or in another way. A request without the header meets none of this.

use std::time::Duration;

use hyper::header::{CONTENT_LENGTH, EXPECT};
use hyper::http::request::Parts;
use parking_lot::Mutex;
use s3s::S3Result;
use shardwright_api::{Ask, Referral, Report, SMALL_VALUE_BYTES, STEERING_HEADER, Service};
use tokio::time::Instant;

use crate::object::conditions::Read;
use crate::reply::referral::{ask_of, refer, wish_for_keeper};
use crate::reply::{self, Reply};
use crate::request::operation::Operation;

/// A gateway sends this many bytes for each that it takes: 2.3 as shares, and 3 to its readers.
const SENT_PER_BYTE: f64 = 5.3;
/// The rate of a link that is too fast to be paced. Processors then set about the same limit.
const UNPACED_BYTES_PER_S: u64 = 1_250_000_000;
/// A larger value is bulk, which gives way to others.
const LARGEST_COUNTED_BYTES: u64 = 16 << 20;
/// Values that nobody reads cost less than they are counted at, and must not add up without end.
const LONGEST_BACKLOG: Duration = Duration::from_secs(2);
/// To ask whether the server is slow costs too much for every answer.
const SLOWNESS_PERIOD: Duration = Duration::from_millis(100);

/// When this server's link will have sent all that its new values bring, from whichever client.
pub struct Backlog {
    until: Mutex<Instant>,
    /// Whether the server was slow when it was last asked, and when that was.
    slowness: Mutex<(bool, Instant)>,
}

impl Backlog {
    pub fn new() -> Backlog {
        Backlog { until: Instant::now().into(), slowness: (false, Instant::now()).into() }
    }

    /// Lets a request that has been authorised begin, unless it is referred.
    pub fn admit(
        &self,
        service: &dyn Service,
        head: &Parts,
        operation: &Operation,
    ) -> S3Result<()> {
        match operation {
            Operation::Put(key) => {
                match ask_of(&head.headers) {
                    Some(ask)
                        if ask.is_prompt() && service.streams(&key.bucket, &key.key).is_some() =>
                    {
                        return Err(refer(Referral::NotPrompt));
                    }
                    Some(Ask::Within(most))
                        if head.headers.contains_key(EXPECT) && self.length() > most =>
                    {
                        return Err(refer(Referral::Busy));
                    }
                    _ => {}
                }
                declared_bytes(head).inspect(|&bytes| self.add(service, bytes));
            }
            // A voter can tell without a round. Any other server refers the request once it has looked it up.
            Operation::Read(name)
                if head.headers.contains_key(STEERING_HEADER)
                    && let Ok(read) = Read::of(&head.headers)
                    && let Some(is_wanted) =
                        wish_for_keeper(head, name, &|info| read.select(info))
                    && let Some(keeper) = service.keeper_of(name, &is_wanted) =>
            {
                return Err(refer(Referral::Keeper(keeper)));
            }
            _ => {}
        }
        Ok(())
    }

    /// Counts an upload that declared no length, and adds the report to the answer if that was asked for.
    pub fn conclude(
        &self,
        service: &dyn Service,
        head: &Parts,
        body_bytes: u64,
        reply: &mut Reply,
    ) {
        if reply.status().is_success() && body_bytes > 0 && declared_bytes(head).is_none() {
            self.add(service, body_bytes);
        }
        if head.headers.contains_key(STEERING_HEADER) {
            let backlog = self.length();
            let report = Report { backlog, is_slow: self.is_slow(service), ..idle_report(service) };
            reply.headers_mut().insert(STEERING_HEADER, reply::text(report.to_string()));
        }
    }

    fn length(&self) -> Duration {
        self.until.lock().saturating_duration_since(Instant::now())
    }

    fn is_slow(&self, service: &dyn Service) -> bool {
        let mut slowness = self.slowness.lock();
        if slowness.1.elapsed() >= SLOWNESS_PERIOD {
            *slowness = (service.is_slow(), Instant::now());
        }
        slowness.0
    }

    fn add(&self, service: &dyn Service, bytes: u64) {
        if (SMALL_VALUE_BYTES..=LARGEST_COUNTED_BYTES).contains(&bytes) {
            let (now, cost) = (Instant::now(), idle_report(service).cost_of(bytes));
            let mut until = self.until.lock();
            *until = (now.max(*until) + cost).min(now + LONGEST_BACKLOG);
        }
    }
}

fn declared_bytes(head: &Parts) -> Option<u64> {
    head.headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
}

fn idle_report(service: &dyn Service) -> Report {
    let station = service.station();
    let bytes_per_s = station.link_bytes_per_s.unwrap_or(UNPACED_BYTES_PER_S).max(1);
    let per_mib = Duration::from_secs_f64(SENT_PER_BYTE * f64::from(1 << 20) / bytes_per_s as f64);
    Report { server: station.id, per_mib, refers: true, leads: station.leads, ..Report::default() }
}
