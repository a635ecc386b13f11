//! Keeping a crowd's new connections from taking all the processors' time.
//!
//! To parse, authorise and refuse an upload costs a good part of what storing it does. Clients that give
//! up and connect again can therefore leave no time for any write, and then all of them give up for ever.
//!
//! An access key has a *crowd* while many of its uploads are being refused or abandoned. Each upload that is
//! served then earns two *passes*. A new connection that begins with an upload of that key, and finds no
//! pass, waits with nothing read. If the crowd outlasts the wait, it gets `SlowDown`. That costs little more
//! than its handshake, so the time that is wasted stays in proportion to the work that is done.
//!
//! Nothing else waits here. In particular an encoder does not, which hangs up on writes that must be stored.

use std::collections::HashMap;
use std::mem::MaybeUninit;
use std::task::{Context, Waker};
use std::time::Duration;

use futures::FutureExt;
use hyper::header::AUTHORIZATION;
use hyper::http::request::Parts;
use parking_lot::Mutex;
use s3s::{S3ErrorCode, S3Result};
use tokio::io::ReadBuf;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

use crate::request::head::{
    RESERVED, {self},
};
use crate::transport::socket::hang_up;

/// Each wasted upload is a debt of this much time, which the passing of time repays.
const DEBT: Duration = Duration::from_millis(40);
/// A key has a crowd while it owes more than this, which takes 50 uploads at least.
const CROWD_DEBT: Duration = Duration::from_secs(2);
const MAX_DEBT: Duration = Duration::from_secs(7);
const PASSES_PER_UPLOAD: u32 = 2;
const MAX_PASSES: u32 = 128;
/// Each such period earns a pass too.
const PASS_PERIOD: Duration = Duration::from_millis(20);
/// A refusal that came at once would bring the next connection at once.
const WAIT: Duration = Duration::from_secs(3);
pub const APPEND_PATH: &str = "/shardwright/log";
/// A request's signature is looked for in so many of its first bytes.
const PEEKED_BYTES: usize = 2048;

#[derive(Default)]
pub struct Porch {
    /// By access key. Only a request whose signature has been verified opens one.
    accounts: Mutex<HashMap<Box<[u8]>, Account>>,
    /// For the uploads whose clients had left before they were looked at. A server that is so far behind
    /// verifies no signature, and catches up only if it closes them unread.
    left_unread: Mutex<Debt>,
}

/// When the waste so far will have been repaid.
#[derive(Default)]
struct Debt(Option<Instant>);

struct Account {
    debt: Debt,
    passes: u32,
    /// Up to when time has earned its passes.
    earned_at: Instant,
}

/// What becomes of a new connection.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Serve,
    HasLeft,
    Refuse { is_append: bool },
}

/// A signed upload, which counts as wasted if this is dropped.
pub struct Visit<'a>(Option<(&'a Porch, &'a [u8])>);

impl Porch {
    /// Watches an authorised request.
    pub fn visit<'a>(&'a self, head: &'a Parts) -> Visit<'a> {
        let target = head.uri.path_and_query().map_or("", |it| it.as_str());
        let is_upload = is_upload(head.method.as_str(), target);
        let authorization = head.headers.get(AUTHORIZATION).filter(|_| is_upload);
        Visit(authorization.and_then(|it| Some((self, access_key(it.as_bytes())?))))
    }

    /// Keeps a new connection waiting, if it is one too many of a crowd. Its first bytes have come, and some
    /// may have been `read` already.
    pub async fn wait(&self, read: &[u8], stream: &TcpStream) -> Verdict {
        let began = Instant::now();
        if hang_up(stream).now_or_never().is_some()
            && peek_upload(read, stream).is_some()
            && self.left_unread.lock().add(began).end_of_crowd(began).is_some()
        {
            return Verdict::HasLeft;
        }
        if self.accounts.lock().is_empty() {
            return Verdict::Serve;
        }
        let upload = peek_upload(read, stream).filter(|(key, _)| !self.lets_in(key, began));
        let Some((key, is_append)) = upload else { return Verdict::Serve };
        let first_end = self.end_of_crowd(&key, began);
        while let Some(end) = self.end_of_crowd(&key, Instant::now()) {
            if began.elapsed() >= WAIT {
                // Waste that has not gone on, as from a client that was killed, gets nobody refused.
                let goes_on = Some(end) > first_end;
                return if goes_on { Verdict::Refuse { is_append } } else { Verdict::Serve };
            }
            if timeout_at(end.min(began + WAIT), hang_up(stream)).await.is_ok() {
                return Verdict::HasLeft;
            }
        }
        Verdict::Serve
    }

    fn lets_in(&self, key: &[u8], now: Instant) -> bool {
        let mut accounts = self.accounts.lock();
        accounts.retain(|_, account| Some(now) < account.debt.0);
        accounts
            .get_mut(key)
            .is_none_or(|it| it.debt.end_of_crowd(now).is_none() || it.take_pass(now))
    }

    fn end_of_crowd(&self, key: &[u8], now: Instant) -> Option<Instant> {
        self.accounts.lock().get(key)?.debt.end_of_crowd(now)
    }

    fn note_served(&self, key: &[u8]) {
        if let Some(account) = self.accounts.lock().get_mut(key) {
            account.passes = MAX_PASSES.min(account.passes + PASSES_PER_UPLOAD);
        }
    }

    fn note_wasted(&self, key: &[u8], now: Instant) {
        let mut accounts = self.accounts.lock();
        let new = Account { debt: Debt::default(), passes: MAX_PASSES, earned_at: now };
        accounts.entry(key.into()).or_insert(new).debt.add(now);
    }
}

impl Debt {
    fn add(&mut self, now: Instant) -> &Debt {
        let owed = self.0.map_or(Duration::ZERO, |at| at - now);
        self.0 = Some(now + MAX_DEBT.min(owed + DEBT));
        self
    }

    /// When the crowd ends if no more is wasted, unless there is none.
    fn end_of_crowd(&self, now: Instant) -> Option<Instant> {
        self.0?.checked_sub(CROWD_DEBT).filter(|&end| end > now)
    }
}

impl Account {
    fn take_pass(&mut self, now: Instant) -> bool {
        let earned = (now - self.earned_at).div_duration_f64(PASS_PERIOD) as u32;
        self.earned_at += earned * PASS_PERIOD;
        let passes = MAX_PASSES.min(self.passes.saturating_add(earned));
        self.passes = passes.saturating_sub(1);
        passes > 0
    }
}

impl Visit<'_> {
    pub fn end<T>(mut self, outcome: &S3Result<T>) {
        let waste = [S3ErrorCode::SlowDown, S3ErrorCode::IncompleteBody];
        let is_wasted = outcome.as_ref().is_err_and(|it| waste.contains(it.code()));
        if let Some((porch, key)) = self.0.take_if(|_| !is_wasted) {
            porch.note_served(key);
        }
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        if let Some((porch, key)) = self.0 {
            porch.note_wasted(key, Instant::now());
        }
    }
}

fn peek_upload(read: &[u8], stream: &TcpStream) -> Option<(Box<[u8]>, bool)> {
    let mut bytes = [MaybeUninit::uninit(); PEEKED_BYTES];
    let mut bytes = ReadBuf::uninit(&mut bytes);
    bytes.put_slice(&read[..read.len().min(PEEKED_BYTES)]);
    _ = stream.poll_peek(&mut Context::from_waker(Waker::noop()), &mut bytes);
    upload(bytes.filled()).map(|(key, is_append)| (key.into(), is_append))
}

/// If a request is an upload: the access key that its `Authorization` claims, and whether it is an append.
fn upload(request: &[u8]) -> Option<(&[u8], bool)> {
    let mut lines = request.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end);
    let mut words = str::from_utf8(lines.next()?).ok()?.split(' ');
    let (_, target) = words.next().zip(words.next()).filter(|it| is_upload(it.0, it.1))?;
    let authorization = lines.take_while(|line| !line.is_empty()).find_map(|line| {
        let (name, value) = line.split_at_checked("authorization:".len())?;
        name.eq_ignore_ascii_case(b"authorization:").then_some(value)
    });
    Some((access_key(authorization?)?, target == APPEND_PATH))
}

/// Settings and commands are left out, since an operator may need them to end the overload.
fn is_upload(method: &str, target: &str) -> bool {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let has_value = ["", "x-id=PutObject"].contains(&query) || query.contains("partNumber=");
    let (bucket, _) = head::split(path);
    method == "PUT" && has_value && bucket != RESERVED || method == "POST" && target == APPEND_PATH
}

fn access_key(authorization: &[u8]) -> Option<&[u8]> {
    let fields = authorization.trim_ascii_start().strip_prefix(b"AWS4-HMAC-SHA256")?;
    let credential = fields.trim_ascii_start().strip_prefix(b"Credential=")?;
    Some(&credential[..credential.iter().position(|&byte| byte == b'/')?])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn let_in(porch: &Porch, key: &[u8], now: Instant) -> u32 {
        (0..1000).map(|_| u32::from(porch.lets_in(key, now))).sum()
    }

    #[test]
    fn a_crowd_gets_in_as_fast_as_it_is_served_and_only_while_it_lasts() {
        let (porch, now) = (Porch::default(), Instant::now());
        (0..50).for_each(|_| porch.note_wasted(b"crowd", now));
        assert_eq!(let_in(&porch, b"crowd", now), 1000);
        (0..10_000).for_each(|_| porch.note_wasted(b"crowd", now));
        assert_eq!(let_in(&porch, b"crowd", now), MAX_PASSES);
        assert_eq!(let_in(&porch, b"other", now), 1000);
        (0..10).for_each(|_| porch.note_served(b"crowd"));
        assert_eq!(let_in(&porch, b"crowd", now), 20);
        assert_eq!(let_in(&porch, b"crowd", now + Duration::from_secs(1)), 50);
        assert_eq!(let_in(&porch, b"crowd", now + Duration::from_secs(5)), 1000);
        let_in(&porch, b"other", now + MAX_DEBT);
        assert!(porch.accounts.lock().is_empty());
    }

    #[test]
    fn only_signed_uploads_are_recognised() {
        let signed = "Host: h\r\nAuthorization: AWS4-HMAC-SHA256 Credential=KEY/20260101/r/s3";
        let key_of = |start: &str, headers: &str| {
            let request = format!("{start} HTTP/1.1\r\n{headers}");
            upload(request.as_bytes()).map(|(key, _)| key.to_vec())
        };
        for start in ["PUT /b/k", "PUT /b/k?partNumber=1&uploadId=u", "POST /shardwright/log"] {
            assert_eq!(key_of(start, signed).unwrap(), b"KEY");
            assert_eq!(key_of(start, "Authorization: Bearer token"), None);
            assert_eq!(key_of(start, &format!("Host: h\r\n\r\n{signed}")), None);
            assert_eq!(key_of(start, signed.split_once('/').unwrap().0), None);
        }
        for start in ["GET /b/k", "PUT /b?quota=1", "POST /b/k?uploadId=u", "PUT /shardwright/keys"]
        {
            assert_eq!(key_of(start, signed), None);
        }
    }
}
