//! Reading a value while it is being put.
//!
//! 1. The gateway copies an upload's bytes onto a [`tape`] as they arrive ([`publish`]). The write
//!    itself goes on as any other does.
//! 2. It announces the upload to the key's [`directory`], which F+1 voters keep.
//! 3. A server whose client has missed the key asks one of those voters for its uploads ([`search`]).
//! 4. That server fetches a [`replica`] of the tape, once for all its readers.
//! 5. Each reader plays one tape at its own pace, and ends cleanly only when the tape says that the
//!    upload has committed ([`follow`]).
//!
//! All this is soft state, outside the order. If any of it is lost, a reader finds no upload or gets
//! an error. If a tape's bytes are evicted, its readers take the rest from the committed value.

mod directory;
mod follow;
mod publish;
mod replica;
mod search;
mod tape;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use shardwright_api::fair::{Semaphore, Sharing};
use shardwright_api::{
    Client, Key, Provisional, Result, StreamedPut, Streams, Upload, Wanted, is_playlist,
};
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::ServerId;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{StreamId, StreamKey};

use self::directory::Directory;
use self::search::Search;
use self::tape::Tape;
use crate::keyring::KeyringCache;
use crate::read::Reader;

/// A tape keeps its bytes for this long after its upload has ended, for readers that are just behind.
const BYTES_LINGER: Duration = Duration::from_millis(250);
/// One tape may take this fraction of the memory.
const TAPE_DIVISOR: u64 = 4;

/// One server's part in all streamed uploads.
pub(crate) struct Streaming {
    context: Arc<Context>,
    order: Order,
    reader: Arc<Reader>,
    keyring_cache: Arc<KeyringCache>,
    memory: Arc<Semaphore>,
    /// The tapes of this gateway's uploads, and the replicas of others'.
    tapes: Mutex<BTreeMap<StreamKey, Vec<Arc<Tape>>>>,
    searches: Mutex<BTreeMap<StreamKey, Weak<Search>>>,
    pub(crate) directory: Arc<Directory>,
}

impl Streaming {
    pub(crate) fn start(
        context: &Arc<Context>,
        order: &Order,
        reader: &Arc<Reader>,
        keyring_cache: &Arc<KeyringCache>,
    ) -> Arc<Streaming> {
        Arc::new(Streaming {
            context: context.clone(),
            order: order.clone(),
            reader: reader.clone(),
            keyring_cache: keyring_cache.clone(),
            // A principal may take three quarters of what the others have left.
            memory: Semaphore::new(context.settings.stream_memory_bytes, Sharing::Threshold(3.0)),
            tapes: Mutex::default(),
            searches: Mutex::default(),
            directory: Directory::start(&context.env),
        })
    }

    /// See [`Service::streams`](shardwright_api::Service::streams).
    pub(crate) fn of(self: &Arc<Self>, bucket: &str, key: &str) -> Option<Box<dyn Streams>> {
        self.is_streamed(bucket, key).then(|| Box::new(Handle(self.clone())) as Box<dyn Streams>)
    }

    /// Part of a playlist is of no use, so that is never streamed.
    fn is_streamed(&self, bucket: &str, key: &str) -> bool {
        self.order.config_of(bucket).is_some_and(|it| it.modes.is_streamed(key))
            && !is_playlist(key)
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.memory.used_bytes()
    }

    fn me(&self) -> ServerId {
        self.context.identity.me
    }

    fn stream_key(&self, key: &Key) -> Option<StreamKey> {
        let bucket = *self.order.set_view().catalog.buckets.get(&key.bucket)?;
        Some(StreamKey { key: key.clone(), bucket_created_at: bucket.created_at })
    }

    /// An empty tape, unless the memory is spent.
    fn new_tape(&self, client: Client, id: StreamId) -> Option<Arc<Tape>> {
        let most_bytes = self.context.settings.stream_memory_bytes / TAPE_DIVISOR;
        let overflows = self.context.counters.stream_overflows.clone();
        Tape::new(id, self.memory.permit(client), most_bytes, overflows).map(Arc::new)
    }

    /// The uploads to a key that new readers can follow from this server's own tapes.
    fn open_tapes(&self, key: &StreamKey) -> Vec<StreamId> {
        let tapes = self.tapes.lock();
        let open = tapes.get(key).into_iter().flatten().filter(|tape| tape.is_open());
        open.map(|tape| tape.id).collect()
    }

    /// Frees a tape that has ended. Its outcome can still be looked up for `linger`.
    async fn retire(&self, key: &StreamKey, tape: &Tape, linger: Duration) {
        self.context.env.sleep(BYTES_LINGER).await;
        tape.evict();
        self.context.env.sleep(linger).await;
        tape.release();
        let mut tapes = self.tapes.lock();
        let of_key = tapes.get_mut(key).expect("only this removes a tape");
        of_key.retain(|other| other.id != tape.id);
        if of_key.is_empty() {
            tapes.remove(key);
        }
    }
}

/// What the HTTP front end is given.
struct Handle(Arc<Streaming>);

#[async_trait]
impl Streams for Handle {
    fn publish(
        &self,
        client: Client,
        put: StreamedPut,
        upload: Box<dyn Upload>,
    ) -> Box<dyn Upload> {
        publish::begin(&self.0, client, put, upload)
    }

    fn is_arriving(&self, key: &Key) -> bool {
        self.0.stream_key(key).is_some_and(|key| {
            !self.0.open_tapes(&key).is_empty()
                || Search::under_way(&self.0, &key).is_some_and(|it| !it.found().is_empty())
        })
    }

    fn is_growing(&self, key: &Key) -> bool {
        let grows = |tape: &Arc<Tape>| {
            tape.id.gateway == self.0.me() && tape.peek(|it| it.is_open() && !it.is_whole)
        };
        let Some(key) = self.0.stream_key(key) else { return false };
        self.0.tapes.lock().get(&key).is_some_and(|tapes| tapes.iter().any(grows))
    }

    async fn follow(
        &self,
        client: Client,
        key: &Key,
        wanted: Wanted,
    ) -> Result<Option<Provisional>> {
        follow::begin(&self.0, client, key, wanted).await
    }
}
