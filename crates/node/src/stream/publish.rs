//! The gateway's side: recording an upload on its tape, and announcing it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use shardwright_api::{
    Checksummed, Client, Command, Name, Position, Receipt, Result, StreamedPut, Upload,
};
use shardwright_core::flaws::Flaw;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Flow, Notice, StreamEnd, StreamId, StreamKey};

use super::Streaming;
use super::directory::{self, RENEWAL};
use super::tape::Tape;

/// How long other servers can still learn an upload's outcome.
const OUTCOME_LINGER: Duration = Duration::from_secs(5);

struct Published {
    upload: Box<dyn Upload>,
    recording: Recording,
    size: u64,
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
    let Streaming { context, tapes, .. } = &**streaming;
    let id = StreamId { gateway: streaming.me(), random: context.env.random() };
    let Some(key) = streaming.stream_key(&put.key) else { return upload };
    let Some(tape) = streaming.new_tape(client, id) else { return upload };
    tape.set_headers(put.headers);
    tapes.lock().entry(key.clone()).or_default().push(tape.clone());
    context.counters.streamed_uploads.inc();

    let announcer = Announcer { streaming: streaming.clone(), key, tape: tape.clone() };
    context.env.spawn(announcer.run(put.needs_absence));
    Box::new(Published { upload, recording: Recording(tape), size: 0 })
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
        let Published { upload, recording, size } = *self;
        let tape = &recording.0;
        tape.set_whole();
        if Flaw::EndStreamBeforeCommit.is_planted() {
            tape.end(StreamEnd::Committed { position: Position(u64::MAX), size });
        }
        let outcome = upload.commit(command).await;
        tape.end(match outcome {
            Ok(Receipt { position, .. }) => StreamEnd::Committed { position, size },
            Err(_) => StreamEnd::Broken,
        });
        outcome
    }
}

impl Streaming {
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
                // Readers should not wait for a frozen encoder, once another put has made its condition fail.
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
            flow = if is_silent() { Flow::Stalled } else { Flow::Arriving };
        }
        streaming.announce(key, tape, Flow::Over);
        tape.wait(|state| state.end).await;
        streaming.retire(key, tape, OUTCOME_LINGER).await;
    }

    async fn key_exists(&self) -> bool {
        Box::pin(self.streaming.order.ask(Name::Key(self.key.key.clone()))).await.is_ok()
    }
}
