//! The handle by which a program starts a server, passes it its peers' frames, and sees it stop.

use std::sync::Arc;

use bytes::Bytes;
use prometheus::proto::MetricFamily;
use shardwright_api::NodeState;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::recovery::continuity::Verdict;
use shardwright_env::{Inbox, Lane};
use shardwright_runtime::context::Context;
use shardwright_runtime::identity::Identity;
use shardwright_runtime::settings::Settings;
use shardwright_runtime::stop::Stop;
use shardwright_runtime::surroundings::Surroundings;
use shardwright_runtime::watch::Watch;

use crate::keyring::KeyringCache;
use crate::maintenance::replays;
use crate::server::Server;
use crate::startup;
use crate::telemetry::metrics;

/// A running server. Clients reach it as a `shardwright_api::Service`, and peers as an [`Inbox`].
pub struct Node {
    pub(crate) context: Arc<Context>,
    /// The running server. It is `None` until the data directory has been loaded and checked.
    pub(crate) server: Watch<Option<Arc<Server>>>,
    pub(crate) keyring_cache: Arc<KeyringCache>,
    /// The same server, once it serves clients. After a recovery that waits for the replays.
    pub(crate) serving: Watch<Option<Arc<Server>>>,
}

impl Node {
    /// Starts a server. It loads its disk, or rejoins without one, in the background.
    pub fn start(identity: Identity, settings: Settings, surroundings: Surroundings) -> Arc<Node> {
        let context = Arc::new(Context::new(identity, settings, surroundings));
        let keyring_cache = KeyringCache::new(context.env.clone());
        let node = Arc::new(Node {
            context: context.clone(),
            server: Watch::new(None),
            serving: Watch::new(None),
            keyring_cache,
        });
        context.spawn_vital(startup::await_recovery(context.clone()));
        context.spawn_vital(stop_when_ousted(context.clone()));
        context.spawn_vital(startup::stop_when_outdated(context.clone()));
        let starting = node.clone();
        context.spawn_vital(async move {
            let context = &starting.context;
            let start = async {
                startup::launch(context, &starting.keyring_cache, startup::load(context).await?)
                    .await
            };
            let server = tokio::select! {
                biased;
                server = start => server?,
                never = startup::announce(context) => match never {},
            };
            starting.keyring_cache.start(&server.order);
            starting.server.set(Some(server.clone()));
            startup::level_reached(&server.order).await;
            starting.keyring_cache.start_renewing(&server.order);
            if context.peers.generation().0 > 0 {
                replays::awaited(context, &server.order).await;
            }
            starting.serving.set(Some(server));
            Ok(())
        });
        node
    }

    /// Returns when the server cannot go on. The process must then end.
    pub async fn stopped(&self) -> Stop {
        startup::note_stop(&self.context, self.context.stopped().await).await
    }

    /// Whether all the other servers of its set seem to be `up`, so that they could do without it.
    pub fn can_be_spared(&self) -> bool {
        self.context.identity.peers().all(|peer| {
            let (report, is_alive) = self.context.peers.report_of(peer);
            is_alive && report.status.state == NodeState::Up
        })
    }

    /// Gives the caches as much of `memory_bytes` as a process of this size has to spare.
    /// `unclaimed_bytes` says how much more memory its machine or container can spare.
    /// Returns the part of the process that counts against `memory_bytes`.
    pub fn fit_memory(&self, resident_bytes: u64, unclaimed_bytes: impl FnOnce() -> u64) -> u64 {
        let Some(server) = self.server.get() else { return resident_bytes };
        server.reader.fit_memory(resident_bytes, unclaimed_bytes)
    }

    /// This server's metrics, read from memory without contacting any peer.
    pub fn metrics(&self) -> Vec<MetricFamily> {
        metrics::of_server(&self.context, self.server.get().as_deref())
    }

    /// The metrics of what each bucket holds. Only the leader has any.
    pub async fn bucket_metrics(&self) -> Vec<MetricFamily> {
        metrics::of_buckets(&self.context, self.server.get().as_deref()).await
    }

    /// The cluster metadata of the replicated state as far as it is applied here, if this is a running voter.
    pub fn applied_meta(&self) -> Option<Arc<ClusterMeta>> {
        Some(self.server.get()?.order.voter()?.state().meta)
    }
}

/// Stops the server once a peer has shown that it has gone back in time, or has a twin.
async fn stop_when_ousted(context: Arc<Context>) -> Result<(), Stop> {
    Err(match context.peers.ousted().await {
        (peer, Verdict::WentBack) => Stop::went_back(peer),
        (_, Verdict::HasTwin) => Stop::Twin,
    })
}

impl Inbox for Node {
    fn receive(&self, from: ServerId, lane: Lane, frame: Bytes) {
        self.context.peers.receive(from, lane, frame);
    }

    fn broken(&self, peer: ServerId, lane: Lane) {
        self.context.peers.broken(peer, lane);
    }

    fn refused(&self, peer: ServerId) {
        self.context.peers.refused(peer);
        if let Some(server) = self.server.get() {
            server.lessees.forget(peer);
        }
    }
}
