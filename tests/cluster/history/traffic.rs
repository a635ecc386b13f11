//! Recorded clients in the background, which contend for the same keys through every server.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use shardwright_client::Condition;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Answer, Name, Recorder};
use crate::harness::random;

const SMALLEST_BYTES: usize = 32;
const SMALL_BYTES: usize = 2048;
const CONTENDED_KEYS: u64 = 4;
/// The contended keys are replaced after this many uses, which bounds porcupine's search.
const USES_PER_GENERATION: u64 = 400;
const NOT_SENT_PAUSE: Duration = Duration::from_millis(2);

/// What the clients do.
#[derive(Clone, Copy)]
pub struct Mix {
    pub clients: usize,
    /// Each client's pause between turns.
    pub pause: Duration,
    /// The largest value written under a new key.
    pub segment_bytes: usize,
    /// How many of those a client keeps, before it deletes its oldest.
    pub segments_kept: usize,
    /// The share of turns that write a new key. The rest read, append and contend.
    pub segment_share: f64,
}

pub struct Traffic {
    shared: Arc<Shared>,
    clients: JoinSet<()>,
}

struct Shared {
    recorder: Recorder,
    mix: Mix,
    uses: AtomicU64,
    finishing: AtomicBool,
}

impl Traffic {
    pub fn start(recorder: &Recorder, mix: Mix) -> Traffic {
        let (uses, finishing) = Default::default();
        let shared = Arc::new(Shared { recorder: recorder.clone(), mix, uses, finishing });
        let clients = (0..mix.clients).map(|_| run(shared.clone())).collect();
        Traffic { shared, clients }
    }

    /// Returns when every request has been answered or given up.
    pub async fn finish(self) {
        self.shared.finishing.store(true, Ordering::Relaxed);
        self.clients.join_all().await;
    }
}

async fn run(shared: Arc<Shared>) {
    let (mix, mut segments) = (shared.mix, VecDeque::new());
    while !shared.finishing.load(Ordering::Relaxed) {
        let answer = match random::chance(mix.segment_share) {
            true => shared.write_segment(&mut segments).await,
            false => shared.do_something_else(&segments).await,
        };
        let pause =
            if answer == Answer::Declined { NOT_SENT_PAUSE.max(mix.pause) } else { mix.pause };
        if !pause.is_zero() {
            sleep(pause).await;
        }
    }
}

impl Shared {
    async fn write_segment(&self, segments: &mut VecDeque<String>) -> Answer {
        let recorder = &self.recorder;
        if segments.len() > self.mix.segments_kept {
            let answer = recorder.delete(recorder.any_server(), &segments[0]).await;
            segments.pop_front_if(|_| matches!(answer, Answer::Written(_)));
            return answer;
        }
        let key = format!("segment/{:016x}", random::any::<u64>());
        let len = random::within(SMALLEST_BYTES..=self.mix.segment_bytes);
        let answer = recorder.put(recorder.any_server(), &key, len, Condition::Always).await;
        segments.extend((answer != Answer::Declined).then_some(key));
        answer
    }

    async fn do_something_else(&self, segments: &VecDeque<String>) -> Answer {
        let (recorder, server) = (&self.recorder, self.recorder.any_server());
        let generation = self.uses.fetch_add(1, Ordering::Relaxed) / USES_PER_GENERATION;
        let key = format!("playlist/{generation}/{}", random::within(0..CONTENDED_KEYS));
        let len = random::within(SMALLEST_BYTES..=SMALL_BYTES);
        match random::within(0..10) {
            0 => recorder.append(server, len).await,
            1 => recorder.delete(server, &key).await,
            2 => recorder.put(server, &key, len, Condition::Always).await,
            3 | 4 => {
                let condition = match recorder.get(server, &Name::Key(key.clone())).await {
                    Answer::Found(_, held) => Condition::Matches(held),
                    _ => Condition::Absent,
                };
                recorder.put(recorder.any_server(), &key, len, condition).await
            }
            5 | 6 if !segments.is_empty() => {
                let segment = segments[random::within(0..segments.len())].clone();
                recorder.get(server, &Name::Key(segment)).await
            }
            _ => recorder.get(server, &Name::Key(key)).await,
        }
    }
}
