//! Learning of a key's uploads from its [directory], by one long poll for all who want to know here.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use shardwright_api::{Key, KeyWatch, Result};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request, STREAM_HOLD, StreamId, StreamKey};
use shardwright_runtime::watch::Watch;
use tokio::sync::oneshot;

use super::{Streaming, directory};

/// Another voter is asked too if an answer is this late, beyond two round trips.
const HEDGE: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The uploads to a key, with the one to follow first. It is `None` until the first attempt to learn
/// them has ended.
type Found = Watch<Option<Vec<StreamId>>>;

/// A search goes on until it is dropped.
pub(super) struct Search {
    streaming: Arc<Streaming>,
    key: StreamKey,
    found: Arc<Found>,
    _stop: oneshot::Sender<()>,
}

impl Search {
    pub(super) fn under_way(streaming: &Streaming, key: &StreamKey) -> Option<Arc<Search>> {
        streaming.searches.lock().get(key)?.upgrade()
    }

    /// Joins the search for a key, or begins it.
    pub(super) fn join(streaming: &Arc<Streaming>, key: &StreamKey) -> Arc<Search> {
        let mut searches = streaming.searches.lock();
        if let Some(search) = searches.get(key).and_then(|search| search.upgrade()) {
            return search;
        }
        let (_stop, stopped) = oneshot::channel();
        let found = Arc::new(Found::new(None));
        let polling = poll(streaming.context.clone(), key.clone(), found.clone());
        streaming.context.env.spawn(async move {
            tokio::select! {
                biased;
                _ = stopped => {}
                () = polling => {}
            }
        });
        let search =
            Arc::new(Search { streaming: streaming.clone(), key: key.clone(), found, _stop });
        searches.insert(key.clone(), Arc::downgrade(&search));
        search
    }

    pub(super) fn found(&self) -> Vec<StreamId> {
        self.found.get().unwrap_or_default()
    }

    /// Waits until the uploads are known and pass a test, and returns them.
    pub(super) async fn until(&self, passes: impl Fn(&[StreamId]) -> bool) -> Vec<StreamId> {
        self.found.wait(|found| found.as_ref().filter(|ids| passes(ids)).cloned()).await
    }
}

impl Drop for Search {
    fn drop(&mut self) {
        let mut searches = self.streaming.searches.lock();
        // Another search for the key may have begun already.
        if searches.get(&self.key).is_some_and(|search| search.strong_count() == 0) {
            searches.remove(&self.key);
        }
    }
}

async fn poll(context: Arc<Context>, key: StreamKey, found: Arc<Found>) {
    let Context { env, peers, .. } = &*context;
    let mut known = None;
    loop {
        let mut voters = directory::keepers(peers, &key);
        voters.sort_by_cached_key(|&voter| !peers.is_likely_to_answer(voter));
        let hold = if known.is_some() { STREAM_HOLD } else { Duration::ZERO };
        let hedge = hold + HEDGE + 2 * peers.round_trip();
        let request = || Request::FindStreams { key: key.clone(), known: known.clone() };
        let take = |reply| if let Reply::FindStreams(ids) = reply { Some(ids) } else { None };
        known = peers.ask_any(voters, (directory::lane(peers), request), hedge, take).await;
        found.update(|found| *found = Some(known.clone().unwrap_or_default()));
        if known.is_none() {
            env.sleep(RETRY_DELAY).await;
        }
    }
}

/// Wakes a waiting read when an upload begins, as well as when one commits.
struct UploadWatch {
    puts: Box<dyn KeyWatch>,
    search: Arc<Search>,
    seen: Vec<StreamId>,
}

impl Streaming {
    /// Extends a watch for puts to the uploads that begin, if its key is streamed.
    pub(crate) fn watch(self: &Arc<Self>, key: &Key, puts: Box<dyn KeyWatch>) -> Box<dyn KeyWatch> {
        let streamed = self.is_streamed(&key.bucket, &key.key).then(|| self.stream_key(key));
        let Some(key) = streamed.flatten() else { return puts };
        Box::new(UploadWatch { puts, search: Search::join(self, &key), seen: Vec::new() })
    }
}

#[async_trait]
impl KeyWatch for UploadWatch {
    async fn changed(&mut self, limit: Duration) -> Result<()> {
        let seen = &self.seen;
        self.seen = tokio::select! {
            biased;
            ids = self.search.until(|ids| ids.iter().any(|id| !seen.contains(id))) => ids,
            put = self.puts.changed(limit) => return put,
        };
        Ok(())
    }
}
