//! Getting one share from a helper, and storing it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::seal::Sealed;
use shardwright_core::prune::planner::RepairTask;
use shardwright_env::Lane;
use shardwright_runtime::budget::Reservation;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Rebuild, Reply, Request};
use shardwright_store::Delivery;

use super::Repairer;

/// There is memory for this many large shares, until they are on disk. Helpers keep the others meanwhile.
pub(super) const RECEIVING_SHARES: u64 = 6;
/// A share comes in pieces if it is larger than this part of `pack_bytes`.
const WHOLE_DIVISOR: u64 = 8;
/// A helper may be silent for one request timeout, and one more for every 32 MiB of the pack.
const BYTES_PER_TIMEOUT: u32 = 32 << 20;
/// After that time, one that says that it is at work is given up only if it takes this many times as
/// long for each byte as another has meanwhile.
const LAGGARD_FACTOR: f64 = 16.0;
const BUSY_WAIT: Duration = Duration::from_millis(30);
const BUSY_HELPERS: usize = 32;

/// Some layers, and the memory that they take.
type Fetched = Result<(Vec<Sealed>, Option<Reservation>), Reply>;

impl Repairer {
    /// Repairs a pack in a task of its own, unless that is being done already.
    pub(super) fn launch(self: &Arc<Self>, want: RepairTask, helper: ServerId, is_invited: bool) {
        let (repairer, flight) = (self.clone(), self.flight(&want));
        if !self.flights.lock().begin(want.id, helper, flight, self.context.env.now()) {
            return;
        }
        self.charge(&want, is_invited);
        self.context.env.spawn(async move {
            let Repairer { context, holder, flights, landed, .. } = &*repairer;
            let outcome = repairer.repair(&want, flight.bytes, helper, is_invited).await;
            let has_failed = outcome.is_none() && !is_invited;
            if has_failed && holder.has_room_to_repair(0, flight.bytes) {
                holder.postpone(&want);
            }
            flights.lock().end(want.id, has_failed, context.env.now());
            landed.notify_one();
        });
    }

    /// Returns `None` if that has failed. It is no failure of the pack's if every helper is busy,
    /// or if the disk hangs.
    async fn repair(
        &self,
        want: &RepairTask,
        bytes: u64,
        mut helper: ServerId,
        is_invited: bool,
    ) -> Option<()> {
        let (env, &RepairTask { id, pack, held, level, .. }) = (&self.context.env, want);
        assert!(held < Some(level) && level <= pack.level, "a repair adds layers, up to the floor");
        let first_layer = self.holder.first_layer_of(want, bytes);
        let asked = Rebuild { id, pack, first_layer, level, ticket: None, is_invited };
        for _ in 0..BUSY_HELPERS {
            let fetched = tokio::select! {
                biased;
                fetched = self.unless_lagging(helper, asked) => fetched,
                // Hanging up frees the memory in which the helper keeps the share.
                () = self.until_disk_hangs() => break,
            };
            match fetched {
                Ok((layers, _memory)) => {
                    let delivery = Delivery { pack: id, first_layer, layers };
                    return (self.holder.store_repaired(delivery, bytes).await > held)
                        .then_some(());
                }
                Err(Reply::Busy) if is_invited => break,
                Err(Reply::Busy) => env.sleep(BUSY_WAIT).await,
                Err(_) => return None,
            }
            let helpers = self.helpers();
            helper = self.flights.lock().divert(id, &helpers, env.now());
        }
        Some(())
    }

    async fn until_disk_hangs(&self) {
        while !self.disk_hangs() {
            self.context.env.sleep(super::INTERVAL).await;
        }
    }

    /// On slow links a helper may take any time, so it is judged against the others.
    async fn unless_lagging(&self, helper: ServerId, asked: Rebuild) -> Fetched {
        let (env, len) = (&self.context.env, asked.pack.len);
        let limit = self.context.settings.request_timeout() * (1 + len / BYTES_PER_TIMEOUT);
        let started = env.now();
        let s_per_byte = || env.since(started).as_secs_f64() / f64::from(len);
        let mut fetch = pin!(self.fetch(helper, asked, limit));
        loop {
            let fetched = env.timeout(limit, &mut fetch).await;
            let mut pace = self.latest_pace.lock();
            match fetched {
                Some(fetched) => return fetched.inspect(|_| *pace = (env.now(), s_per_byte())),
                None if pace.0 + limit > started && s_per_byte() > pace.1 * LAGGARD_FACTOR => {
                    return Err(Reply::Refused);
                }
                None => {}
            }
        }
    }

    async fn fetch(&self, helper: ServerId, asked: Rebuild, limit: Duration) -> Fetched {
        let context @ Context { code, peers, settings, .. } = &*self.context;
        let layers = asked.first_layer..=asked.level;
        let lens =
            Vec::from_iter(layers.map(|layer| code.layer_len(asked.pack.len as usize, layer)));
        let len: usize = lens.iter().sum();
        if len as u64 <= settings.pack_bytes / WHOLE_DIVISOR {
            return match peers
                .call_patiently(helper, Lane::Background, Request::Rebuild(asked), limit)
                .await
            {
                Reply::Rebuild(layers) => Ok((layers, None)),
                refusal => Err(refusal),
            };
        }
        let request = |ticket| Request::Rebuild(Rebuild { ticket: Some(ticket), ..asked });
        let mut memory = None;
        let buffer = async {
            memory = Some(self.receiving.wait_for(len as u64).await);
            vec![0; len]
        };
        let (bytes, sums) =
            self.reader.tickets.receive(context, helper, request, limit, buffer).await?;
        let mut bytes = Bytes::from(bytes);
        let layer = |(len, sums)| Sealed { bytes: bytes.split_to(len), sums };
        Ok((lens.into_iter().zip(sums).map(layer).collect(), memory))
    }
}
