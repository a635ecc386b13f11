//! The gateway's side: recording an upload on its tape, and announcing it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use shardwright_api::{
    Checksummed, Client, Command, Error, Name, Position, Receipt, Refusal, Result, StreamedPut,
    Upload,
};
use shardwright_core::flaws::Flaw;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Flow, Notice, StreamEnd, StreamId, StreamKey};

use super::Streaming;
use super::directory::{self, RENEWAL};
use super::search::Search;
use super::tape::Tape;
use crate::stubs;

/// How long other servers can still learn an upload's outcome.
const OUTCOME_LINGER: Duration = Duration::from_secs(5);
/// Redundant encoders end a segment at nearly the same moment, and readers follow the one that began
/// first. Another waits this long for that to commit, or half of all segments would break their readers.
const RIGHT_OF_WAY: Duration = Duration::from_millis(500);
/// A segment that may be a stub waits this long for the others that are still arriving.
const STUB_WAIT: Duration = Duration::from_secs(6);
/// An announcement shows in a search after this long, beyond two round trips.
const ECHO: Duration = Duration::from_millis(100);

struct Published {
    upload: Box<dyn Upload>,
    streaming: Arc<Streaming>,
    recording: Recording,
    size: u64,
    /// The other uploads to its key, if that has redundant encoders.
    rivals: Option<Arc<Search>>,
}

/// Breaks a tape that is dropped without an outcome.
struct Recording(Arc<Tape>);

impl Drop for Recording {
    fn drop(&mut self) {
        self.0.end(StreamEnd::Broken);
    }
}

pub(super) fn begin(
    streaming: &Arc<Streaming>,
    client: Client,
    put: StreamedPut,
    upload: Box<dyn Upload>,
) -> Box<dyn Upload> {
    let Streaming { context, order, tapes, .. } = &**streaming;
    let id = StreamId { gateway: streaming.me(), random: context.env.random() };
    let Some(key) = streaming.stream_key(&put.key) else { return upload };
    let Some(tape) = streaming.new_tape(client, id) else { return upload };
    tape.set_headers(put.headers);
    tapes.lock().entry(key.clone()).or_default().push(tape.clone());
    context.counters.streamed_uploads.inc();

    let config = order.config_of(&put.key.bucket);
    let is_redundant = config.is_some_and(|config| config.modes.is_redundant(&put.key.key));
    let rivals = is_redundant.then(|| Search::join(streaming, &key));
    let needs_absence = put.needs_absence || is_redundant;
    let announcer = Announcer { streaming: streaming.clone(), key, tape: tape.clone() };
    context.env.spawn(announcer.run(needs_absence));
    let (streaming, recording) = (streaming.clone(), Recording(tape));
    Box::new(Published { upload, streaming, recording, size: 0, rivals })
}

#[async_trait]
impl Upload for Published {
    async fn push_checksummed(&mut self, bytes: Checksummed) -> Result<()> {
        self.recording.0.record(&bytes);
        self.size += bytes.bytes.len() as u64;
        self.upload.push_checksummed(bytes).await
    }

    fn verify(&self, checksum: u32) -> Result<()> {
        self.upload.verify(checksum)
    }

    async fn on_stall(&mut self) -> Result<usize> {
        self.upload.on_stall().await
    }

    async fn commit(self: Box<Self>, command: Command) -> Result<Receipt> {
        let Published { upload, streaming, recording, size, rivals } = *self;
        let tape = &recording.0;
        tape.set_whole();
        if Flaw::EndStreamBeforeCommit.is_planted() {
            tape.end(StreamEnd::Committed { position: Position(u64::MAX), size });
        }
        if let Some(rivals) = rivals {
            Box::pin(streaming.give_way(tape, &rivals, &command)).await;
        }
        let own_etag = match command.plain() {
            Command::Put { attributes, .. } => Some(attributes.etag),
            _ => None,
        };
        let outcome = upload.commit(command).await;
        tape.end(match outcome {
            Ok(Receipt { position, .. }) => StreamEnd::Committed { position, size },
            Err(Error::Refused(Refusal::Duplicate { position, etag }))
                if Some(etag) == own_etag =>
            {
                StreamEnd::Committed { position, size }
            }
            Err(_) => StreamEnd::Broken,
        });
        outcome
    }
}

impl Streaming {
    /// Waits until it is the turn of a redundant encoder's upload to commit.
    async fn give_way(&self, tape: &Tape, rivals: &Search, command: &Command) {
        let Context { env, peers, .. } = &*self.context;
        let is_first = || rivals.until(|ids| ids.first().is_none_or(|&first| first == tape.id));
        let is_short = async {
            rivals.until(|_| true).await.iter().any(|&id| id != tape.id)
                && stubs::is_short(&self.order, command).await
        };
        let is_short = env.timeout(STUB_WAIT, is_short).await == Some(true);
        if is_short {
            // It falls behind those that are arriving. If they end short too, it is in its place again.
            tape.set_short();
            self.announce(&rivals.key, tape, Flow::Stalled);
            env.sleep(ECHO + 2 * peers.round_trip()).await;
        }
        if env.timeout(RIGHT_OF_WAY, is_first()).await.is_none() && is_short {
            // Its readers can then follow the rival.
            tape.end(StreamEnd::Broken);
            env.timeout(STUB_WAIT, is_first()).await;
        }
    }

    fn announce(&self, key: &StreamKey, tape: &Tape, flow: Flow) {
        let Context { peers, .. } = &*self.context;
        for voter in directory::keepers(peers, key) {
            let notice = Notice::Stream { key: key.clone(), random: tape.id.random, flow };
            peers.notify_on(directory::lane(peers), voter, notice);
        }
    }
}

struct Announcer {
    streaming: Arc<Streaming>,
    key: StreamKey,
    tape: Arc<Tape>,
}

impl Announcer {
    /// Keeps an upload in the directory while it can be followed, and frees its tape at the end.
    async fn run(self, needs_absence: bool) {
        let Announcer { streaming, key, tape } = &self;
        let Context { env, isolation, .. } = &*streaming.context;
        let mut flow = Flow::Arriving;
        while tape.is_open() {
            streaming.announce(key, tape, flow);
            let len = tape.peek(|state| state.len);
            // One that is whole may be waiting for its own commit.
            let is_silent = || tape.peek(|state| state.len == len && !state.is_whole);
            let closed = async {
                // Readers should not wait for a frozen encoder, once its rival has won.
                if flow == Flow::Stalled && needs_absence && self.key_exists().await && is_silent()
                {
                    tape.end(StreamEnd::Broken);
                }
                tape.wait(|state| (!state.is_open()).then_some(())).await
            };
            isolation.timeout(env, RENEWAL, closed).await;
            if isolation.is_cut_off() {
                tape.end(StreamEnd::Broken);
            }
            let is_short = tape.peek(|state| state.is_short);
            flow = if is_short || is_silent() { Flow::Stalled } else { Flow::Arriving };
        }
        streaming.announce(key, tape, Flow::Over);
        tape.wait(|state| state.end).await;
        streaming.retire(key, tape, OUTCOME_LINGER).await;
    }

    async fn key_exists(&self) -> bool {
        Box::pin(self.streaming.order.ask(Name::Key(self.key.key.clone()))).await.is_ok()
    }
}
