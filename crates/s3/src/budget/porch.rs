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
use std::hash::{BuildHasher, RandomState};
use std::mem::MaybeUninit;
use std::sync::LazyLock;
use std::task::{Context, Waker};
use std::time::Duration;

use futures::FutureExt;
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::http::request::Parts;
use parking_lot::Mutex;
use s3s::{S3ErrorCode, S3Result};
use tokio::io::ReadBuf;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

use crate::request::head::{
    RESERVED, SESSION_TOKEN, SESSION_TOKEN_PREFIX, {self},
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
    /// Only a request whose signature has been verified opens one, and it lasts only as long as its debt.
    accounts: Mutex<HashMap<Signer, Account>>,
    /// For the uploads whose clients had left before they were looked at. A server that is so far behind
    /// verifies no signature, and catches up only if it closes them unread.
    left_unread: Mutex<Debt>,
}

/// A hash of a key's id and its session token, if it has one. A parent may give a temporary key any id, but the
/// token names that parent, and only it can sign for that token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Signer(u64);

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
pub struct Visit<'a>(Option<(&'a Porch, Signer)>);

impl Porch {
    /// Watches an authorised request.
    pub fn visit(&self, head: &Parts) -> Visit<'_> {
        let target = head.uri.path_and_query().map_or("", |it| it.as_str());
        let is_upload = is_upload(head.method.as_str(), target);
        let authorization = head.headers.get(AUTHORIZATION).filter(|_| is_upload);
        let token = head.headers.get(SESSION_TOKEN).map(HeaderValue::as_bytes);
        Visit(authorization.and_then(|it| Some((self, Signer::of(it.as_bytes(), token)?))))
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
        let upload = peek_upload(read, stream).filter(|&(key, _)| !self.lets_in(key, began));
        let Some((key, is_append)) = upload else { return Verdict::Serve };
        let first_end = self.end_of_crowd(key, began);
        while let Some(end) = self.end_of_crowd(key, Instant::now()) {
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

    fn lets_in(&self, key: Signer, now: Instant) -> bool {
        let mut accounts = self.accounts.lock();
        accounts.retain(|_, account| Some(now) < account.debt.0);
        accounts
            .get_mut(&key)
            .is_none_or(|it| it.debt.end_of_crowd(now).is_none() || it.take_pass(now))
    }

    fn end_of_crowd(&self, key: Signer, now: Instant) -> Option<Instant> {
        self.accounts.lock().get(&key)?.debt.end_of_crowd(now)
    }

    fn note_served(&self, key: Signer) {
        if let Some(account) = self.accounts.lock().get_mut(&key) {
            account.passes = MAX_PASSES.min(account.passes + PASSES_PER_UPLOAD);
        }
    }

    fn note_wasted(&self, key: Signer, now: Instant) {
        let mut accounts = self.accounts.lock();
        if !accounts.contains_key(&key) {
            accounts.retain(|_, account| Some(now) < account.debt.0);
        }
        let new = Account { debt: Debt::default(), passes: MAX_PASSES, earned_at: now };
        accounts.entry(key).or_insert(new).debt.add(now);
    }
}

impl Signer {
    fn of(authorization: &[u8], session_token: Option<&[u8]>) -> Option<Signer> {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let token = session_token.filter(|it| it.starts_with(SESSION_TOKEN_PREFIX.as_bytes()));
        Some(Signer(HASHER.hash_one((access_key(authorization)?, token))))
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

fn peek_upload(read: &[u8], stream: &TcpStream) -> Option<(Signer, bool)> {
    let mut bytes = [MaybeUninit::uninit(); PEEKED_BYTES];
    let mut bytes = ReadBuf::uninit(&mut bytes);
    bytes.put_slice(&read[..read.len().min(PEEKED_BYTES)]);
    _ = stream.poll_peek(&mut Context::from_waker(Waker::noop()), &mut bytes);
    upload(bytes.filled())
}

/// If a request is an upload: who claims to have signed it, and whether it is an append.
fn upload(request: &[u8]) -> Option<(Signer, bool)> {
    let mut lines = request.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end);
    let mut words = str::from_utf8(lines.next()?).ok()?.split(' ');
    let (_, target) = words.next().zip(words.next()).filter(|it| is_upload(it.0, it.1))?;
    let header = |wanted: &str| {
        lines.clone().take_while(|line| !line.is_empty()).find_map(|line| {
            let (name, rest) = line.split_at_checked(wanted.len())?;
            let value = rest.strip_prefix(b":")?.trim_ascii_start();
            name.eq_ignore_ascii_case(wanted.as_bytes()).then_some(value)
        })
    };
    Some((Signer::of(header("authorization")?, header(SESSION_TOKEN))?, target == APPEND_PATH))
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

    const CROWD: Signer = Signer(0);
    const OTHER: Signer = Signer(1);

    fn let_in(porch: &Porch, key: Signer, now: Instant) -> u32 {
        (0..1000).map(|_| u32::from(porch.lets_in(key, now))).sum()
    }

    #[test]
    fn a_crowd_gets_in_as_fast_as_it_is_served_and_only_while_it_lasts() {
        let (porch, now) = (Porch::default(), Instant::now());
        (0..50).for_each(|_| porch.note_wasted(CROWD, now));
        assert_eq!(let_in(&porch, CROWD, now), 1000);
        (0..10_000).for_each(|_| porch.note_wasted(CROWD, now));
        assert_eq!(let_in(&porch, CROWD, now), MAX_PASSES);
        assert_eq!(let_in(&porch, OTHER, now), 1000);
        (0..10).for_each(|_| porch.note_served(CROWD));
        assert_eq!(let_in(&porch, CROWD, now), 20);
        assert_eq!(let_in(&porch, CROWD, now + Duration::from_secs(1)), 50);
        assert_eq!(let_in(&porch, CROWD, now + Duration::from_secs(5)), 1000);
        let_in(&porch, OTHER, now + MAX_DEBT);
        assert!(porch.accounts.lock().is_empty());
    }

    #[test]
    fn accounts_end_with_their_debts_though_no_connection_waits() {
        let (porch, began) = (Porch::default(), Instant::now());
        for number in 0..10_000 {
            porch.note_wasted(Signer(number), began + Duration::from_millis(number));
        }
        assert_eq!(porch.accounts.lock().len() as u128, DEBT.as_millis());
    }

    #[test]
    fn only_signed_uploads_are_recognised() {
        let signed = "Host: h\r\nAuthorization: AWS4-HMAC-SHA256 Credential=KEY/20260101/r/s3";
        let key_of = |start: &str, headers: &str| {
            let request = format!("{start} HTTP/1.1\r\n{headers}");
            upload(request.as_bytes()).map(|(key, _)| key)
        };
        for start in ["PUT /b/k", "PUT /b/k?partNumber=1&uploadId=u", "POST /shardwright/log"] {
            let of = |token| Signer::of(b"AWS4-HMAC-SHA256 Credential=KEY/", token).unwrap();
            assert_eq!(key_of(start, signed), Some(of(None)));
            let with = |token| key_of(start, &format!("{signed}\r\nX-Amz-Security-Token: {token}"));
            assert_eq!([with("sws_a"), with("")], [Some(of(Some(b"sws_a"))), Some(of(None))]);
            assert_ne!(with("sws_a"), with(""));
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
