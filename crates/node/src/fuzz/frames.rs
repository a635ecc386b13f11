//! A working cluster, in which mutated copies arrive ahead of every frame.
//!
//! Peers are authenticated, and are trusted not to lie about Raft or about anyone's disk. So a copy
//! that is such a lie is dropped, or made to come from [`UNTRUSTED`], a server that nobody relies
//! on. Requests, replies and pings may say anything.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shardwright_api::{Attributes, Command, Name, Position, Result, Service};
use shardwright_core::model::ids::{Generation, Incarnation, Serial, ServerId, SetId};
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::membership::server_of;
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::record::Rejoin;
use shardwright_core::model::rows::Pack;
use shardwright_core::model::stored::Format;
use shardwright_core::policy::room::Purpose;
use shardwright_core::recovery::continuity::Greeting;
use shardwright_core::state::query::{LiveExtentsIn, SearchFor};
use shardwright_env::{Env, Frame, Inbox, Lane, MemoryDisk, Network, TokioRuntime};
use shardwright_erasure::Shape;
use shardwright_runtime::identity::Identity;
use shardwright_runtime::rpc::message::{
    Body, Envelope, FanOutPlan, Follow, HeldPages, Notice, Rebuild, RelayRequest, Request,
    SnapshotRequest, StaleRows,
};
use shardwright_runtime::rpc::peers::Handler;
use shardwright_runtime::settings::Settings;
use shardwright_runtime::surroundings::{LsmDir, Surroundings};
use tokio::sync::mpsc;

use super::{assert_no_wild_allocation, mutate, scaled};
use crate::node::Node;
use crate::startup::format;

const SERVERS: u16 = 5;
const UNTRUSTED: ServerId = ServerId(SERVERS - 1);
/// A server of another set. Any voter can halt the cluster with a made-up history, even
/// [`UNTRUSTED`], but this server must not be able to.
const OUTSIDER: ServerId = ServerId(SERVERS);
const MUTANTS_PER_FRAME: usize = 8;
pub(super) const TIMEOUT: Duration = Duration::from_secs(120);

static PANICKED: AtomicBool = AtomicBool::new(false);

pub(super) struct Sent {
    pub(super) from: ServerId,
    pub(super) to: ServerId,
    pub(super) lane: Lane,
    pub(super) frame: Bytes,
}

struct Port(ServerId, mpsc::UnboundedSender<Sent>);

impl Network for Port {
    fn send(&self, to: ServerId, lane: Lane, frame: Frame) -> bool {
        let frame = frame.concat().into();
        to < UNTRUSTED && self.1.send(Sent { from: self.0, to, lane, frame }).is_ok()
    }

    fn locate(&self, _: ServerId, _: &str) {}
}

pub(super) fn start(
    me: ServerId,
    settings: Settings,
    wire: &mpsc::UnboundedSender<Sent>,
) -> Arc<Node> {
    let identity = Identity::new(1, me, &sizes());
    let disk = MemoryDisk::new(1).shared();
    let index = Arc::new(LsmDir::new(disk.clone(), identity.owner()));
    format(identity, Generation(0), &disk, &*index).unwrap();
    let bookmark = Arc::new(parking_lot::Mutex::new(None));
    crate::vouch_for_log(identity.owner(), &disk, &*bookmark).unwrap();
    let env = Env::new(TokioRuntime::current());
    let network = Arc::new(Port(me, wire.clone()));
    let settings = Settings { segment_bytes: 1 << 20, ..settings };
    Node::start(
        identity,
        settings,
        Surroundings {
            voting_set: SetId::FIRST,
            numbering: sizes(),
            highest_level: Format::CURRENT,
            drives: None,
            bookmark,
            resignation: Arc::new(parking_lot::Mutex::new(None)),
            env,
            disk,
            index,
            network,
            address: me.to_string(),
            endpoint: String::new(),
            locations: Vec::new(),
            generation: Generation(0),
        },
    )
}

/// The end of a frame that has all its bytes inside the envelope: an empty list of lengths.
const NO_BULK: [u8; 1] = [0];

#[derive(Default)]
struct Mutator {
    is_paused: AtomicBool,
    /// The mutated frames that were delivered, and decoded.
    well_formed: AtomicU64,
}

impl Mutator {
    async fn carry(
        self: Arc<Self>,
        nodes: Vec<Arc<Node>>,
        mut wire: mpsc::UnboundedReceiver<Sent>,
    ) {
        let mut random = StdRng::seed_from_u64(1);
        while let Some(sent) = wire.recv().await {
            let node = &nodes[usize::from(sent.to.0)];
            if !self.is_paused.load(Ordering::Relaxed) {
                self.meddle(node, &sent, &mut random);
            }
            node.receive(sent.from, sent.lane, sent.frame);
        }
    }

    fn meddle(&self, node: &Node, sent: &Sent, random: &mut StdRng) {
        let Envelope { level, generation, origin, mut body } =
            Envelope::decode(&sent.frame).unwrap();
        if let Body::Request(id, _) = &mut body {
            // Clear the id, or the refusal of a copy would be taken for the answer, and no write
            // would succeed.
            *id = 0;
        }
        // Answering the answers to mutants with more mutants would never end.
        let count = if let Body::Reply(..) = body { 1 } else { MUTANTS_PER_FRAME };
        let mut examples = vec![postcard::to_stdvec(&body).unwrap(); count];
        examples.extend(rare_requests(&body).map(|body| postcard::to_stdvec(&body).unwrap()));
        for example in examples {
            let head = postcard::to_stdvec(&(level, generation, origin)).unwrap();
            let frame = Bytes::from(match random.random_range(0..8) {
                0 => mutate(random, &[head, example, NO_BULK.into()].concat()),
                _ => [head, mutate(random, &example), NO_BULK.into()].concat(),
            });
            let envelope = Envelope::decode(&frame);
            let is_same_run = envelope.as_ref().is_some_and(|envelope| envelope.origin == origin);
            let mutant = envelope.map(|envelope| envelope.body);
            let from = match &mutant {
                // A server that makes up what it has heard is lying, and rightly restarts another.
                Some(Body::Ping { clock, .. })
                    if !is_same_run || greeting_of(&body) != Some(clock.greeting) =>
                {
                    continue;
                }
                Some(Body::Notice(Notice::Propose(_) | Notice::ProposeOnce(_))) => continue,
                Some(Body::Request(_, Request::Relay(RelayRequest::Propose(_)))) => continue,
                Some(Body::Notice(Notice::Raft(message))) => {
                    if server_of(message.from) == UNTRUSTED {
                        continue;
                    }
                    // A server that has never pinged is not listened to, so this goes past that.
                    let copy = Envelope::decode(&frame).map(|envelope| envelope.body);
                    if let (Some(server), Some(Body::Notice(notice))) = (node.server.get(), copy) {
                        server.notice(UNTRUSTED, notice);
                    }
                    UNTRUSTED
                }
                // A server that shows a made-up history is lying, and rightly halts a voter.
                Some(Body::Request(_, Request::Relay(request)))
                    if request.followed().is_some_and(|it| *it != Lineage::default()) =>
                {
                    continue;
                }
                Some(
                    Body::Halted(_)
                    | Body::Dissents(_)
                    | Body::Disputed(_)
                    | Body::Agreed { .. }
                    | Body::Notice(Notice::History { .. } | Notice::Recovery(..)),
                ) => OUTSIDER,
                Some(Body::Request(_, Request::Rejoin(..))) => UNTRUSTED,
                _ => sent.from,
            };
            self.well_formed.fetch_add(mutant.is_some().into(), Ordering::Relaxed);
            node.receive(from, sent.lane, frame);
        }
    }
}

fn greeting_of(body: &Body) -> Option<Greeting> {
    if let Body::Ping { clock, .. } = body { Some(clock.greeting) } else { None }
}

/// The requests that a healthy cluster never makes, about the pack that is being dispersed.
fn rare_requests(body: &Body) -> impl Iterator<Item = Body> + use<> {
    let mut requests = Vec::new();
    if let Body::Request(_, Request::Store { pack: id, layers, .. }) = body {
        let bytes = &layers[0].bytes;
        let len = bytes.len() as u32;
        let checksum = shardwright_core::model::seal::checksum(bytes);
        let live_bytes = len;
        let value_bytes = len;
        let born_s = 0;
        let is_volume = false;
        let pack = Pack {
            serial: Serial(1),
            len,
            checksum,
            level: 1,
            live_bytes,
            value_bytes,
            born_s,
            is_volume,
        };
        requests = vec![
            Request::Share { pack: *id, pack_len: len, start: 0, end: 1 },
            Request::FanOutPart { pack: *id, start: 0, bytes: bytes.clone() },
            Request::FanOutGather {
                to: Incarnation::FIRST,
                purpose: Purpose::Write,
                pack: *id,
                plan: FanOutPlan {
                    len,
                    checksum: pack.checksum,
                    level: 1,
                    sources: vec![ServerId(0); 3],
                },
            },
            Request::Checksums { pack: *id, start: 0, steps: vec![1, len] },
            Request::Lease(vec![(*id, len)]),
            Request::Miscoded(*id),
            Request::SetReport,
            Request::Probe,
            Request::Relay(RelayRequest::Ask(
                vec![
                    Name::Position(Position(1)).into(),
                    LiveExtentsIn {
                        set: SetId::FIRST,
                        tables: vec![(*id, vec![(Name::Position(Position(1)), 0)])],
                    }
                    .into(),
                    SearchFor { packs: [*id].into(), from: vec![b'm'] }.into(),
                ],
                Lineage::default(),
            )),
            Request::Relay(RelayRequest::PackTable { from: *id, followed: Lineage::default() }),
            Request::Relay(RelayRequest::Follow(Follow {
                sizes: sizes(),
                held_pages: Some(HeldPages { inventory: Default::default(), replies: 0 }),
                since: 1,
                followed: Lineage::default(),
                is_urgent: true,
                stale: Some(StaleRows { from: *id, as_of: 1, again: Some(1) }),
            })),
            Request::Extent {
                extent: pack.extent(Default::default(), *id),
                start: 0,
                end: len,
                priority: Default::default(),
            },
            Request::Rebuild(Rebuild {
                id: *id,
                pack,
                first_layer: 0,
                level: 1,
                ticket: Some(1),
                is_invited: false,
            }),
            Request::WholeFragment { pack: *id, len: 100, ticket: 1 },
            Request::Piece { ticket: 1, offset: 0, bytes: vec![7; 100].into(), next_bytes: 100 },
            Request::Snapshot { pass: 1, request: SnapshotRequest::Tables { from: 0 } },
            Request::Snapshot {
                pass: 1,
                request: SnapshotRequest::Chunk { table: 0, offset: 0, len },
            },
            Request::Rejoin(
                Rejoin { server: UNTRUSTED, nonce: 1, replaces: Default::default() },
                sizes(),
            ),
        ];
    }
    requests.into_iter().map(|request| Body::Request(0, request))
}

/// Appends a value at one server, and reads it at another.
pub(super) async fn round_trip(nodes: &[Arc<Node>], turn: usize) -> Result<bool> {
    let value = Bytes::from(vec![turn as u8; 1 + turn * 131 % 10_000]);
    let mut upload = nodes[turn % nodes.len()].upload(Default::default(), None).await?;
    upload.push(value.clone()).await?;
    let append = Command::Append { attributes: Attributes::default(), idempotency_key: None };
    let name = Name::Position(upload.finish(append).await?);
    let download = nodes[(turn + 1) % nodes.len()].get(Default::default(), &name, None).await?;
    Ok(download.body.try_collect::<Vec<_>>().await?.concat() == value)
}

#[tokio::test]
async fn mutated_frames_crash_nothing_and_allocate_nothing_wild() {
    // Tokio would keep a task's panic to itself.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        PANICKED.store(true, Ordering::Relaxed);
        report(panic);
    }));
    let (wire, sent) = mpsc::unbounded_channel();
    let nodes: Vec<_> =
        (0..UNTRUSTED.0).map(|id| start(ServerId(id), Settings::default(), &wire)).collect();
    let mutator = Arc::new(Mutator::default());
    tokio::spawn(mutator.clone().carry(nodes.clone(), sent));

    let (mut turn, mut completed) = (0, 0);
    while completed < scaled(300) || mutator.well_formed.load(Ordering::Relaxed) < scaled(50_000) {
        // A lie can make a request fail or hang, but never make it return the wrong bytes.
        let attempts = (turn..turn + 16)
            .map(|turn| tokio::time::timeout(Duration::from_millis(200), round_trip(&nodes, turn)));
        for is_right in futures::future::join_all(attempts).await.into_iter().flatten().flatten() {
            assert!(is_right, "a value was altered");
            completed += 1;
        }
        turn += 16;
        assert!(!PANICKED.load(Ordering::Relaxed), "a task has panicked");
        assert_eq!(nodes.iter().find_map(|node| node.stopped().now_or_never()), None);
        assert!(
            turn as u64 <= 10_000 + 100 * completed,
            "the cluster has stalled after {completed} round trips: {:#?}",
            Vec::from_iter(nodes.iter().map(|node| node.status().problem))
        );
    }

    mutator.is_paused.store(true, Ordering::Relaxed);
    let recovery = async { while round_trip(&nodes, turn).await != Ok(true) {} };
    tokio::time::timeout(TIMEOUT, recovery).await.expect("the cluster does not recover");
    let well_formed = mutator.well_formed.load(Ordering::Relaxed);
    println!("{well_formed} mutated frames decoded; {completed} of {turn} round trips completed");
    assert!(!PANICKED.load(Ordering::Relaxed), "a task has panicked");
    assert_no_wild_allocation();
}

/// The voters, and one other set.
fn sizes() -> Numbering {
    Numbering::uniform(Shape::new(SERVERS.into()).unwrap()).through(SetId(1))
}
