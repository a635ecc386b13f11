//! Proposing through the relay, and learning a late outcome from a second voter.
//!
//! A relay knows an outcome only once it has applied the record. Each has a twenty-fifth of all writes, so
//! the slowest would set the whole cluster's 99th percentile. The second voter gets the record on another
//! lane than the ordering one, which tells it only to watch for the outcome. So the log does not grow.

use std::time::Duration;

use shardwright_core::model::effect::Effect;
use shardwright_core::model::record::Record;
use shardwright_core::model::session::Outcome;
use shardwright_env::{Env, Lane, MovingAverage};
use shardwright_runtime::rpc::message::{RelayReply, RelayRequest};
use tokio::sync::Semaphore;

use super::uplink::{MIN_HEDGE, Uplink};

/// A second voter is asked about no more records at once, and about no larger ones. That bounds what
/// is added to a cluster in which all are late.
const HEDGES: usize = 8;
const HEDGED_BYTES: usize = 64 << 10;

pub(super) struct Proposals {
    env: Env,
    /// How long the relay takes, when it is the first to answer.
    usual_wait: MovingAverage,
    hedges: Semaphore,
}

impl Proposals {
    pub(super) fn new(env: Env) -> Proposals {
        Proposals { env, usual_wait: MovingAverage::default(), hedges: Semaphore::new(HEDGES) }
    }

    pub(super) async fn send(&self, uplink: &Uplink, record: &Record) -> RelayReply {
        let (began, late) = (self.env.now(), MIN_HEDGE.max(self.usual_wait.get() * 3 / 2));
        // The relay repeats the proposal by itself, so this timeout only has to make up for a lost
        // message.
        let timeout = uplink.timeout() * 2;
        tokio::select! {
            biased;
            reply = uplink.send(|| RelayRequest::Propose(record.clone()), timeout) => {
                self.usual_wait.add(self.env.since(began).min(late * 2), 1.0 / 16.0);
                reply
            }
            Some(reply) = self.hedge(uplink, record, late) => reply,
        }
    }

    /// Only an applied batch is taken from the second voter, whose history has not been compared with ours.
    async fn hedge(&self, uplink: &Uplink, record: &Record, late: Duration) -> Option<RelayReply> {
        let Record::Batch(_) = record else { return None };
        self.env.sleep(late).await;
        let bytes = postcard::experimental::serialized_size(record).ok()?;
        let _turn = self.hedges.try_acquire().ok().filter(|_| bytes <= HEDGED_BYTES)?;
        let reply = uplink.ask_second(Lane::Read, RelayRequest::Propose(record.clone())).await;
        reply.filter(|it| {
            matches!(
                it,
                RelayReply::Propose(Effect::Decided(Outcome::Applied(_) | Outcome::Answered(_)), _)
            )
        })
    }
}
