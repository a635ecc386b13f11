//! Beginning new connections no faster than the process finishes requests.
//!
//! One that is short of time must not take on more: each request then waits behind all others, until all time out.
//! To refuse one costs a third of serving it, and it comes again. So only a few connections begin for each *turn* of
//! the runtime's queue, which is no time if that is short. The others wait here, unknown to the runtime, where one
//! whose client gives up has cost a few system calls.
//!
//! Even that adds up, since each comes several times. Only a full queue in the kernel turns clients away for nothing, so
//! only a few are accepted for each turn. But that would turn encoders away too. So while there are any, all
//! connections are accepted at once, and theirs do not wait here. A large enough crowd still keeps them out, so
//! they are safe only on a port of their own, which has no line.
//!
//! A client that gives up on a large write cannot be seen to, since its close waits behind its body. So a signed write
//! is refused once its path has been sent again, or it has long been passed over. Otherwise the line would fill with
//! the dead, and their bodies would take all the memory that the kernel has for sockets.

use std::collections::VecDeque;
use std::io::Write;
use std::net::{IpAddr, TcpStream};
use std::os::fd::AsFd;
use std::time::Duration;

use memchr::memmem;
use shardwright_loops::hosted;
use shardwright_sys::{has_hung_up, time_since_data};
use tokio::task::{JoinHandle, yield_now};
use tokio::time::Instant;

use crate::encoder::door::{Port, Round};

/// So many connections may begin after a turn that was prompt, and only one after any other.
const BATCH: u32 = 16;
/// So many may join the line after a slow turn, and after a prompt one.
const INTAKE: [u32; 2] = [16, 64];
const PROMPT_TURN: Duration = Duration::from_millis(25);
/// Once the oldest has waited this long, the newest goes first. In their own order, all would begin just as their
/// clients give up.
const BEHIND: Duration = Duration::from_millis(250);
/// But one in so many is still the oldest, which may be an encoder behind TLS.
const OLDEST_EVERY: u32 = 4;
/// A signed write whose client has hung up is still carried out within this time.
pub const GRACE: Duration = Duration::from_secs(1);
/// It is refused after so many sweeps. Those are that far apart, and a process that stands still makes none.
const MOST_SWEEPS: u32 = 3;
const PEEKED_BYTES: usize = 2048;
const TLS_HANDSHAKE: u8 = 22;

/// A connection that has been accepted.
pub struct Visitor {
    pub stream: TcpStream,
    pub peer: IpAddr,
    pub round: Round,
}

/// How a connection begins, if its client tries again after a failure or may be kept waiting.
#[derive(PartialEq)]
enum Start {
    Handshake,
    Read,
    /// It has the path.
    SignedWrite(Box<str>),
}

struct Waiting {
    visitor: Visitor,
    start: Start,
    since: Instant,
    sweeps: u32,
}

/// Whoever has a line.
pub trait Steward: Sync {
    /// Notes that a signed write to this path has been closed unread.
    fn note_dropped_write(&self, path: &str);

    /// The whole answer with which such a write is refused, if any is to be.
    fn refusal(&self, _path: &str) -> Option<Vec<u8>> {
        None
    }

    /// Whether new connections are to begin with [narrow windows](crate::budget::windows).
    fn holds_bodies_back(&self) -> bool {
        false
    }
}

pub struct Line<'a> {
    port: &'a Port,
    steward: Option<&'a dyn Steward>,
    waiting: VecDeque<Waiting>,
    capacity: usize,
    /// How many more may begin before the next turn has ended.
    credit: u32,
    /// How many more may join the line until then.
    intake: u32,
    turn: Option<JoinHandle<Duration>>,
    is_strained: bool,
    begun: u32,
    swept_at: Instant,
}

impl<'a> Line<'a> {
    /// With no steward, nobody waits.
    pub fn new(capacity: usize, port: &'a Port, steward: Option<&'a dyn Steward>) -> Self {
        Line {
            port,
            steward,
            waiting: VecDeque::new(),
            capacity,
            credit: BATCH,
            intake: INTAKE[1],
            turn: None,
            is_strained: false,
            begun: 0,
            swept_at: Instant::now(),
        }
    }

    /// Each that waits takes a descriptor, as an open one does.
    pub fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
    }

    /// Whether no connection can be accepted.
    pub fn is_full(&self) -> bool {
        self.intake == 0 || self.waiting.len() >= self.capacity
    }

    /// Keeps a connection, unless it may begin now.
    pub async fn enter(&mut self, visitor: Visitor) -> Option<Visitor> {
        if self.steward.is_none() {
            return Some(visitor);
        }
        if self.waiting.is_empty() && self.credit > 0 {
            self.credit -= 1;
            return Some(visitor);
        }
        let mut bytes = [0; PEEKED_BYTES];
        let age = time_since_data(visitor.stream.as_fd()).unwrap_or_default();
        let mut peeked = visitor.stream.peek(&mut bytes);
        // It has only just connected. Those that come meanwhile will have their bytes too.
        if peeked.is_err() && self.is_strained && age < PROMPT_TURN {
            _ = tokio::spawn(hosted(yield_now())).await;
            peeked = visitor.stream.peek(&mut bytes);
        }
        let Some(start) = Start::of(&bytes[..peeked.unwrap_or(0)]) else { return Some(visitor) };
        self.waiting.push_back(Waiting { visitor, start, since: Instant::now() - age, sweeps: 0 });
        self.intake -= u32::from(!self.port.has_encoders());
        if self.waiting.len() >= self.capacity
            && self.is_strained
            && let Some(oldest) = self.waiting.pop_front_if(|it| it.start != Start::Handshake)
        {
            oldest.close(self.steward);
        }
        None
    }

    /// Waits until one may begin, or there may be room for more. It loses none if it is cancelled.
    pub async fn next(&mut self) -> Option<Visitor> {
        let had_any = !self.waiting.is_empty();
        while self.credit > 0 {
            let Some(waiting) = self.choose() else { break };
            if waiting.is_abandoned() {
                waiting.close(self.steward);
            } else {
                self.credit -= 1;
                return Some(waiting.visitor);
            }
        }
        if self.credit > 0 && self.intake > 0 {
            return if had_any { None } else { std::future::pending().await };
        }
        self.await_turn().await;
        if self.swept_at.elapsed() >= GRACE {
            self.sweep();
        }
        None
    }

    /// All that wait, oldest first.
    pub fn disband(self) -> impl Iterator<Item = Visitor> {
        self.waiting.into_iter().map(|it| it.visitor)
    }

    async fn await_turn(&mut self) {
        let began = Instant::now();
        let turn = self.turn.get_or_insert_with(|| {
            tokio::spawn(hosted(async move {
                yield_now().await;
                began.elapsed()
            }))
        });
        self.is_strained = turn.await.is_ok_and(|took| took > PROMPT_TURN);
        (self.turn, self.credit) = (None, if self.is_strained { 1 } else { BATCH });
        self.intake = INTAKE[usize::from(!self.is_strained)];
    }

    fn choose(&mut self) -> Option<Waiting> {
        self.begun = (self.begun + 1) % OLDEST_EVERY;
        if self.waiting.front()?.since.elapsed() < BEHIND || self.begun == 0 {
            return self.waiting.pop_front();
        }
        // All that came during a pause are old too, but their line is soon gone.
        let stands = self.waiting.front()?.sweeps > 1;
        // No write passes an earlier one of its key.
        loop {
            let at = match &self.waiting.back()?.start {
                write @ Start::SignedWrite(_) => {
                    self.waiting.iter().position(|it| it.start == *write)?
                }
                _ => self.waiting.len() - 1,
            };
            let first = self.waiting.remove(at)?;
            let is_repeated = at < self.waiting.len() && first.since.elapsed() > GRACE;
            if !stands || !is_repeated || !first.refuse(self.steward) {
                return Some(first);
            }
        }
    }

    fn sweep(&mut self) {
        for mut waiting in std::mem::take(&mut self.waiting) {
            waiting.sweeps += 1;
            if waiting.is_abandoned() {
                waiting.close(self.steward);
            } else if waiting.sweeps <= MOST_SWEEPS || !waiting.refuse(self.steward) {
                self.waiting.push_back(waiting);
            }
        }
        self.swept_at = Instant::now();
    }
}

impl Waiting {
    fn is_abandoned(&self) -> bool {
        self.since.elapsed() > GRACE && has_hung_up(self.visitor.stream.as_fd())
    }

    /// Says whether it has been refused, and so is to be dropped.
    fn refuse(&self, steward: Option<&dyn Steward>) -> bool {
        let Start::SignedWrite(path) = &self.start else { return false };
        let answer = steward.and_then(|it| it.refusal(path));
        answer.inspect(|answer| _ = (&self.visitor.stream).write(answer)).is_some()
    }

    fn close(self, steward: Option<&dyn Steward>) {
        if let (Start::SignedWrite(path), Some(steward)) = (&self.start, steward) {
            steward.note_dropped_write(path);
        }
    }
}

impl Start {
    fn of(bytes: &[u8]) -> Option<Start> {
        if *bytes.first()? == TLS_HANDSHAKE {
            return Some(Start::Handshake);
        }
        let head = &bytes[..memmem::find(bytes, b"\r\n\r\n").unwrap_or(bytes.len())];
        let has = |text: &str| memmem::find(head, text.as_bytes()).is_some();
        let mut words = head.split(|byte| b" ?".contains(byte));
        let (method, path) = (words.next()?, str::from_utf8(words.next()?).ok()?);
        match method {
            _ if path == "/shardwright/health" || path.starts_with("/shardwright/front") => None,
            b"GET" | b"HEAD" => Some(Start::Read),
            _ if has("Lavf") || has("Icy-MetaData") => None,
            _ => has("AWS4-HMAC-SHA256").then(|| Start::SignedWrite(path.into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpListener;

    use parking_lot::Mutex;

    use super::*;

    impl Steward for Mutex<Vec<String>> {
        fn note_dropped_write(&self, path: &str) {
            self.lock().push(path.into());
        }
    }

    struct Refuser;

    impl Steward for Refuser {
        fn note_dropped_write(&self, _: &str) {}

        fn refusal(&self, path: &str) -> Option<Vec<u8>> {
            Some(path.into())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_is_refused_once_it_has_been_repeated_or_long_passed_over() {
        let (listener, port) = (TcpListener::bind("127.0.0.1:0").unwrap(), Port::default());
        let mut line = Line::new(100, &port, Some(&Refuser));
        line.credit = 0;
        let mut clients = Vec::new();
        for path in ["/b/passed", "/b/repeated", "/b/repeated"] {
            tokio::time::advance(2 * GRACE).await;
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.write_all(signed(path).as_bytes()).unwrap();
            clients.push(client);
            let (stream, peer) = listener.accept().unwrap();
            line.enter(Visitor { stream, peer: peer.ip(), round: Round::default() }).await;
        }
        (0..2).for_each(|_| line.sweep());
        assert!(line.next().await.is_none());
        let next = line.next().await.unwrap().stream.peer_addr().unwrap();
        assert_eq!(next, clients[2].local_addr().unwrap());
        // The process has stood still.
        tokio::time::advance(60 * GRACE).await;
        line.sweep();
        assert_eq!(line.waiting.len(), 1);
        line.sweep();
        assert!(line.waiting.is_empty());
        for (client, refusal) in clients.iter_mut().zip(["/b/passed", "/b/repeated"]) {
            let mut answer = vec![0; refusal.len()];
            client.read_exact(&mut answer).unwrap();
            assert_eq!(answer, refusal.as_bytes());
        }
    }

    fn signed(path: &str) -> String {
        format!("PUT {path} HTTP/1.1\r\nAuthorization: AWS4-HMAC-SHA256 x\r\n\r\n")
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_line_whose_clients_have_all_left_lets_the_port_accept_again() {
        let (listener, dropped) = (TcpListener::bind("127.0.0.1:0").unwrap(), Mutex::new(vec![]));
        let port = Port::default();
        let mut line = Line::new(1, &port, Some(&dropped));
        line.credit = 0;
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.write_all(signed("/b/abandoned").as_bytes()).unwrap();
        drop(client);
        let (stream, peer) = listener.accept().unwrap();
        while !has_hung_up(stream.as_fd()) {}
        line.enter(Visitor { stream, peer: peer.ip(), round: Round::default() }).await;
        assert!(line.is_full());
        tokio::time::advance(2 * GRACE).await;
        line.credit = BATCH;
        let next = tokio::time::timeout(GRACE, line.next()).await.expect("the port hangs");
        assert!(next.is_none() && !line.is_full());
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_that_is_behind_passes_encoders_serves_the_newest_and_drops_the_abandoned() {
        let (listener, dropped) = (TcpListener::bind("127.0.0.1:0").unwrap(), Mutex::new(vec![]));
        let port = Port::default();
        port.note_encoder();
        let mut line = Line::new(100, &port, Some(&dropped));
        line.credit = 0;
        let mut clients = Vec::new();
        for (head, waits) in [
            (signed("/b/abandoned"), true),
            ("GET /b/old HTTP/1.1\r\n\r\n".into(), true),
            (signed("/b/key?first"), true),
            ("\x16\x03\x01".into(), true),
            (signed("/b/key?second"), true),
            (
                "PUT /b/1.ts HTTP/1.1\r\nAuthorization: Bearer t\r\n\r\nAWS4-HMAC-SHA256".into(),
                false,
            ),
            (signed("/b/2.ts HTTP/1.1\r\nUser-Agent: Lavf/59"), false),
        ] {
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.write_all(head.as_bytes()).unwrap();
            clients.push(client);
            let (stream, peer) = listener.accept().unwrap();
            let visitor = Visitor { stream, peer: peer.ip(), round: Round::default() };
            assert_eq!(line.enter(visitor).await.is_none(), waits, "{head}");
        }
        clients[0].shutdown(std::net::Shutdown::Write).unwrap();
        while !has_hung_up(line.waiting[0].visitor.stream.as_fd()) {}
        tokio::time::advance(2 * GRACE).await;
        assert!(line.next().await.is_none());
        for number in [2, 4, 3, 1] {
            let next = line.next().await.unwrap().stream.peer_addr().unwrap();
            assert_eq!(next, clients[number].local_addr().unwrap());
        }
        assert_eq!(*dropped.lock(), ["/b/abandoned"]);
    }
}
