//! Each bucket's requests and bytes at this server, for billing.
//!
//! Only authorised requests count, so a stranger can neither run up a bill nor make a series. A bucket
//! that exists never loses its counts while the server runs.

use std::collections::HashMap;
use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use hyper::StatusCode;
use parking_lot::RwLock;
use tokio::time::Instant;

use super::requests::{ABANDONED, KINDS, Kind};
use crate::reply::Reply;

/// Twice as many as there can be buckets. The rest are deleted ones, and names that never were one.
const MAX_ACCOUNTS: usize = 20_000;
/// So many are dropped at once, so that few requests pay for finding them.
const DROPPED_ACCOUNTS: usize = 2_000;
/// A deleted bucket's last counts stay for this long, so that they are scraped.
const AFTERLIFE: Duration = Duration::from_secs(3600);
const STATUSES: [&str; 4] = ["2xx", "3xx", "4xx", "5xx"];

/// Says whether a bucket exists, as far as this server has heard.
pub type Exists<'a> = &'a (dyn Fn(&str) -> bool + Sync);

pub struct Usage {
    accounts: RwLock<HashMap<Box<str>, Arc<Account>>>,
    began: Instant,
}

#[derive(Default)]
pub struct Account {
    requests: [[AtomicU64; STATUSES.len()]; KINDS.len()],
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
    /// Whether it is known to be of a bucket. This server may hear of a new one only after its first requests.
    is_real: AtomicBool,
    /// When it was last seen to be, in seconds since the counting began.
    seen_s: AtomicU64,
}

impl Account {
    pub fn count_sent(&self, bytes: u64) {
        self.sent_bytes.fetch_add(bytes, Relaxed);
    }
}

impl Usage {
    pub fn new() -> Usage {
        Usage { accounts: RwLock::default(), began: Instant::now() }
    }

    /// The name must be a valid one, since it becomes a label as it is.
    pub fn account(&self, bucket: &str, exists: Exists) -> Arc<Account> {
        if let Some(account) = self.accounts.read().get(bucket) {
            return account.clone();
        }
        let mut accounts = self.accounts.write();
        if accounts.len() >= MAX_ACCOUNTS {
            let gone = accounts.iter().filter(|(name, _)| !exists(name));
            let worth = |it: &Account| (it.is_real.load(Relaxed), it.seen_s.load(Relaxed));
            let mut gone = Vec::from_iter(gone.map(|(name, it)| (worth(it), name.clone())));
            gone.sort_unstable();
            gone.iter().take(DROPPED_ACCOUNTS).for_each(|(_, name)| _ = accounts.remove(name));
        }
        let seen_s = self.began.elapsed().as_secs().into();
        let new = || Account { is_real: exists(bucket).into(), seen_s, ..Account::default() };
        accounts.entry(bucket.into()).or_insert_with(|| new().into()).clone()
    }

    /// The counts, in Prometheus's format. The library's would take ten times the memory.
    pub fn render(&self, exists: Exists) -> String {
        let now_s = self.began.elapsed().as_secs();
        let mut accounts =
            Vec::from_iter(self.accounts.read().iter().map(|it| (it.0.clone(), it.1.clone())));
        for (_, account) in accounts.iter().filter(|(name, _)| exists(name)) {
            account.is_real.store(true, Relaxed);
            account.seen_s.store(now_s, Relaxed);
        }
        let lives = |it: &Account| it.seen_s.load(Relaxed) + AFTERLIFE.as_secs() > now_s;
        self.accounts.write().retain(|_, account| lives(account));
        accounts.retain(|(_, account)| lives(account) && account.is_real.load(Relaxed));
        accounts.sort_unstable_by(|a, b| a.0.cmp(&b.0));

        let mut text = String::new();
        let name = describe(&mut text, "requests", "Authorised requests for a bucket.");
        for (bucket, account) in &accounts {
            for (operation, counts) in KINDS.iter().zip(&account.requests) {
                let counts = STATUSES.iter().zip(counts.iter().map(|count| count.load(Relaxed)));
                for (status, count) in counts.filter(|(_, count)| *count > 0) {
                    let labels = format_args!(r#"operation="{operation}",status="{status}""#);
                    _ = writeln!(text, r#"{name}{{bucket="{bucket}",{labels}}} {count}"#);
                }
            }
        }
        let mut bytes = |what, help, count: fn(&Account) -> &AtomicU64| {
            let name = describe(&mut text, what, help);
            for (bucket, account) in &accounts {
                _ = writeln!(
                    text,
                    r#"{name}{{bucket="{bucket}"}} {}"#,
                    count(account).load(Relaxed)
                );
            }
        };
        bytes("sent_bytes", "The bytes of their answers' bodies.", |it| &it.sent_bytes);
        bytes("received_bytes", "The bytes of their own bodies.", |it| &it.received_bytes);
        text
    }
}

fn describe(text: &mut String, what: &str, help: &str) -> String {
    let name = format!("shardwright_bucket_{what}_total");
    _ = writeln!(text, "# HELP {name} {help}\n# TYPE {name} counter");
    name
}

/// On the answer to a read by position: the bucket that the value is in.
#[derive(Clone)]
pub struct OfBucket(pub String);

/// An authorised request. It is counted when this is dropped, so also if its client hangs up.
pub struct Charge {
    pub account: Arc<Account>,
    kind: Kind,
    status: u16,
}

impl Charge {
    pub fn new(account: Arc<Account>, kind: Kind) -> Charge {
        Charge { account, kind, status: ABANDONED }
    }

    pub fn count_received(&self, bytes: u64) {
        self.account.received_bytes.fetch_add(bytes, Relaxed);
    }

    /// Gives the answer its account, so that whoever sends the body counts it.
    pub fn answered(&mut self, reply: &mut Reply) {
        self.status = reply.status().as_u16();
        if reply.status().is_success() && !self.account.is_real.load(Relaxed) {
            self.account.is_real.store(true, Relaxed);
        }
        if hyper::body::Body::size_hint(reply.body()).exact() != Some(0) && !self.is_referral() {
            reply.extensions_mut().insert(self.account.clone());
        }
    }

    /// The server that it is referred to counts it.
    fn is_referral(&self) -> bool {
        self.status == StatusCode::MISDIRECTED_REQUEST
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if !self.is_referral() {
            let class = usize::from(self.status / 100).clamp(2, 5) - 2;
            self.account.requests[self.kind as usize][class].fetch_add(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flood_of_names_takes_a_buckets_counts_or_more_than_its_bound() {
        let (usage, exists) = (Usage::new(), |name: &str| name.starts_with("real"));
        let request = |name: String| drop(Charge::new(usage.account(&name, &exists), Kind::Get));
        usage.account("deleted", &|_| true).count_sent(7);
        for number in 0..10_000 {
            request(format!("real{number}"));
            (0..5).for_each(|other| request(format!("none{number}-{other}")));
        }
        assert!(usage.accounts.read().len() <= MAX_ACCOUNTS);
        let text = usage.render(&exists);
        assert_eq!(text.matches(r#"operation="get",status="4xx"} 1"#).count(), 10_000);
        assert!(text.contains(r#"sent_bytes_total{bucket="deleted"} 7"#) && !text.contains("none"));
    }
}
