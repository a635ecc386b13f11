//! A seeded simulation of a front with the smallest spool. Its clients hang up, its servers fail, and it is then stopped.
//!
//! All of the front runs, from the reading of a body onwards. The clock is the runtime's, which stands still while anything
//! can run. A seed gives the same run each time.

pub mod network;

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use shardwright_client::Config;
use shardwright_s3::proxying::{GRACE, Input, Turn};
use tokio::io::{AsyncWriteExt, DuplexStream, duplex};
use tokio::time::{Instant, sleep, timeout};

use self::network::{Fault, NUMBER, Peer, World, rng, world};
use crate::flaws::{Flaw, PLANTED};
use crate::gateway::{Gateway, WRITE_BYTES};
use crate::order::Predecessors;
use crate::presence::Presence;
use crate::recording::{Terms, record};
use crate::servers::Servers;
use crate::spool::MIN_SPOOL_BYTES;
use crate::tape::Recorder;

const SEEDS: u64 = 300;
const WRITES: usize = 60;
const KIB: usize = 1 << 10;
/// A kernel takes so much from a client that nobody reads.
const KERNEL_BYTES: usize = 64 * KIB;
/// All faults and all clients have ended long before this.
const LONG: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    /// It hangs up at once.
    Encoder,
    /// It hangs up if it has no answer after this long.
    Signed(Duration),
    /// It has the encoders' token.
    Copy,
}

#[derive(Clone, Copy)]
struct Write {
    kind: Kind,
    key: usize,
    bytes: usize,
    /// Its client waits for this long before the body, and for a tenth of it after each piece.
    pause: Duration,
}

/// What became of a write.
struct Story {
    status: u16,
    /// It could be sent again until the end.
    was_kept: bool,
    peer: Peer,
}

fn up_to(ms: u64) -> Duration {
    Duration::from_millis(rng().random_range(0..=ms))
}

impl Write {
    /// In a tame run every body fits the spool's reserve, and comes promptly.
    fn draw(is_tame: bool) -> Write {
        let kind = match rng().random_range(0..10) {
            0..6 => Kind::Encoder,
            6..9 => Kind::Signed(up_to(*[0, 3000, 60_000].choose(&mut rng()).unwrap())),
            _ => Kind::Copy,
        };
        let sizes = [0, 1, 40, 200, 450, if is_tame { 300 } else { 900 }];
        let bytes = if kind == Kind::Copy { 0 } else { sizes.choose(&mut rng()).unwrap() * KIB };
        let is_slow = !is_tame && rng().random_bool(0.1);
        let pause = up_to(if is_slow { 15_000 } else { 200 });
        Write { kind, key: rng().random_range(0..4), bytes, pause }
    }

    fn has_token(&self) -> bool {
        !matches!(self.kind, Kind::Signed(_))
    }

    fn head(&self, number: usize) -> String {
        let credential = match self.kind {
            Kind::Encoder => "Bearer token",
            Kind::Copy => "Bearer token\r\nx-amz-copy-source: video/source",
            Kind::Signed(_) => {
                "AWS4-HMAC-SHA256 Credential=key/20270101/r/s3/aws4_request, SignedHeaders=host, \
                 Signature=0\r\nx-amz-date: 20270101T000000Z\r\nx-amz-content-sha256: UNSIGNED-PAYLOAD"
            }
        };
        let name = if self.key < 2 && self.bytes <= 40 * KIB { "m3u8" } else { "jpg" };
        format!(
            "PUT /video/{}.{name} HTTP/1.1\r\nhost: h\r\n{NUMBER}: {number}\r\ncontent-length: {}\r\n\
             authorization: {credential}\r\n\r\n",
            self.key, self.bytes
        )
    }

    fn path(&self) -> String {
        self.head(0).split(' ').nth(1).unwrap().into()
    }

    async fn send_body(self, mut stream: DuplexStream, peer: Peer) {
        let send = async {
            sleep(self.pause).await;
            for piece in vec![0; self.bytes].chunks(KERNEL_BYTES) {
                stream.write_all(piece).await?;
                peer.0.lock().0 = Some(Instant::now());
                sleep(self.pause / 10).await;
            }
            std::io::Result::Ok(())
        };
        match self.kind {
            Kind::Signed(patience) => {
                _ = tokio::join!(timeout(self.pause * 3 + patience, send), sleep(patience))
            }
            _ => _ = send.await,
        }
        peer.0.lock().1 = Some(Instant::now());
    }

    /// Has the front take it on a connection of its own.
    async fn play(self, number: usize, gateway: Arc<Gateway>) -> Story {
        let ((mut near, far), peer) = (duplex(KERNEL_BYTES), Peer::default());
        near.write_all(self.head(number).as_bytes()).await.unwrap();
        peer.0.lock().0 = Some(Instant::now());
        tokio::spawn(self.send_body(near, peer.clone()));
        let (mut input, presence) = (Input::new(far), Presence::of(peer.clone()));
        let mut head = input.head().await.unwrap().parts;
        let terms = Terms { signer: presence.attend(&mut head), ..Terms::default() };
        let turn = Turn { number: number as u64 + 1, before: number as u64 + 1 };
        let last = &mut Predecessors::default();
        let scope = (self.kind == Kind::Copy).then(|| gateway.scope_of(&head).unwrap());
        let write = gateway.write_in(&head).or_else(|| scope.as_ref()?.write()).unwrap();
        let (mut recorder, reply) = gateway.enter(head, (write, scope), turn, async { None }, last);
        let tape = Recorder::tape(&recorder).clone();
        recorder.charge(WRITE_BYTES);
        let (_, reply) = tokio::join!(biased; record(&mut input, recorder, &gateway, terms), reply);
        Story { status: reply.status.as_u16(), was_kept: tape.has_start(), peer }
    }
}

fn draw_faults(servers: &[String]) {
    use Fault::*;
    for _ in 0..rng().random_range(0..10) {
        let fault =
            *[Dead, Frozen, Unready, Overloaded, SlowLink, Breaking].choose(&mut rng()).unwrap();
        let from = Instant::now() + up_to(25_000);
        let (to, count) =
            (from + up_to(20_000), *[1, 1, 2, servers.len()].choose(&mut rng()).unwrap());
        for server in servers.choose_multiple(&mut rng(), count) {
            world(|world| world.faults.push((server.clone(), fault, from, to)));
        }
    }
}

/// Returns the log, or the promise that was broken.
async fn run() -> Result<Vec<usize>, String> {
    let addresses =
        Vec::from_iter((1..=rng().random_range(3..=5)).map(|it| format!("server-{it}:1")));
    let servers = Arc::new(Servers::new(Config::new("", "")));
    servers.set(&addresses, &[]).unwrap();
    draw_faults(&addresses);
    let gateway = Arc::new(Gateway::new("front".into(), Vec::new(), servers, MIN_SPOOL_BYTES));
    let (is_tame, gap_ms) = (rng().random_bool(0.5), *[20, 200, 1000].choose(&mut rng()).unwrap());
    let writes = Vec::from_iter((0..WRITES).map(|_| Write::draw(is_tame)));
    let mut clients = Vec::new();
    for (number, write) in writes.iter().enumerate() {
        clients.push(tokio::spawn(write.play(number, gateway.clone())));
        sleep(up_to(gap_ms) + Duration::from_millis(1)).await;
    }
    timeout(LONG, gateway.finish()).await.map_err(|_| "the stop never ends")?;
    if gateway.order.count_writes() > 0 {
        return Err("the stop has left writes behind".into());
    }
    // Whatever is on its way arrives.
    sleep(LONG).await;
    if gateway.spool.used_bytes() > 0 || !clients.iter().all(|it| it.is_finished()) {
        return Err("a write has kept its room or its connection".into());
    }
    let stories = futures::future::try_join_all(clients).await.unwrap();
    world(|world| check(world, &writes, &stories, is_tame).map(|()| world.log.clone()))
}

fn check(world: &World, writes: &[Write], stories: &[Story], is_tame: bool) -> Result<(), String> {
    let World { log, attempts, .. } = world;
    let share_key = |one: usize, other: usize| {
        let [one, other] = [writes[one], writes[other]];
        one.has_token() == other.has_token() && one.path() == other.path()
    };
    for (at, &number) in log.iter().enumerate() {
        if let Some(later) = log[..at].iter().find(|&&it| it >= number && share_key(it, number)) {
            return Err(format!("write {number} has undone write {later}"));
        }
    }
    for (number, (write, story)) in writes.iter().zip(stories).enumerate() {
        let (is_stored, status) = (log.contains(&number), story.status);
        let sent_at = Vec::from_iter(attempts.iter().filter(|it| it.0 == number).map(|it| it.1));
        let is_replaced =
            || status == 409 && log.iter().any(|&it| it > number && share_key(it, number));
        let left_at = story.peer.0.lock().1.unwrap();
        let broken = match write.kind {
            _ if status != 503 && is_stored != (status == 200) => "has a wrong answer",
            Kind::Signed(_) if sent_at.iter().any(|&at| at > left_at + GRACE) => {
                "was sent after its client had gone"
            }
            Kind::Encoder if !is_stored && (is_tame || story.was_kept && !is_replaced()) => {
                "is lost"
            }
            _ => continue,
        };
        return Err(format!("write {number} {broken}: {:?}, {status}", write.kind));
    }
    Ok(())
}

fn simulate(seed: u64, flaw: Option<Flaw>) -> Result<Vec<usize>, String> {
    PLANTED.set(flaw);
    world(|world| *world = World::new(seed));
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let outcome = runtime.enable_time().start_paused(true).build().unwrap().block_on(run());
    outcome.map_err(|broken| format!("seed {seed}: {broken}"))
}

/// `FRONT_SEEDS` sets how many are run.
#[test]
fn no_write_is_lost_undone_or_sent_after_its_client() {
    let seeds = std::env::var("FRONT_SEEDS").map_or(SEEDS, |it| it.parse().unwrap());
    let broken = Vec::from_iter((0..seeds).filter_map(|seed| simulate(seed, None).err()));
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn a_seed_gives_the_same_run() {
    (0..10).for_each(|seed| assert_eq!(simulate(seed, None), simulate(seed, None)));
}

#[test]
fn each_planted_flaw_is_caught() {
    for (flaw, symptom) in [
        (Flaw::FreeKeyInDoubt, "has undone"),
        (Flaw::MissHangUp, "after its client had gone"),
        (Flaw::ReserveBeforeTurn, "is lost"),
        (Flaw::StopBeforeTheWaiting, "left writes behind"),
    ] {
        let mut broken = (0..SEEDS).filter_map(|seed| simulate(seed, Some(flaw)).err());
        let caught = broken.find(|it| it.contains(symptom));
        println!("{flaw:?}: {}", caught.unwrap_or_else(|| panic!("{flaw:?} has passed")));
    }
}
