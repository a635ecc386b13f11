//! Reading a value while it is being put.

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

use crate::{Client, Key, Position, Result, Upload};

/// The puts that are arriving anywhere in the cluster, under prefixes that are streamed.
#[async_trait]
pub trait Streams: Send + Sync {
    /// Lets readers follow an upload, which must not have been pushed any bytes yet. They never
    /// make it fail.
    fn publish(&self, client: Client, put: StreamedPut, upload: Box<dyn Upload>)
    -> Box<dyn Upload>;

    /// Whether this server happens to know of an upload to a key. It asks nobody.
    fn is_arriving(&self, key: &Key) -> bool;

    /// Whether this server is the gateway of an upload to a key that readers can follow, and whose
    /// last byte has yet to come.
    fn is_growing(&self, key: &Key) -> bool;

    /// Begins to read an upload, once the bytes that are `wanted` have come. Returns `None` if the key
    /// exists, or if no upload gets that far before it ends.
    async fn follow(
        &self,
        client: Client,
        key: &Key,
        wanted: Wanted,
    ) -> Result<Option<Provisional>>;
}

/// What is known of a put before its value has arrived.
#[derive(Clone, Debug)]
pub struct StreamedPut {
    /// The key that it puts.
    pub key: Key,
    /// The headers of its [`Attributes`](crate::Attributes).
    pub headers: Vec<u8>,
    /// Whether its condition is that the key does not exist.
    pub needs_absence: bool,
}

/// Which bytes of an upload to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wanted {
    /// The offset of the first.
    pub start: u64,
    /// The offset after the last, unless the value ends sooner.
    pub end: u64,
    /// Whether the read begins only when they have all arrived, and not with the first.
    pub is_closed: bool,
}

impl Wanted {
    /// The whole value.
    pub const ALL: Wanted = Wanted { start: 0, end: u64::MAX, is_closed: false };
    /// Bytes that never arrive. So the read waits for the upload to end, and gets nothing provisional.
    pub const NOTHING: Wanted = Wanted { start: u64::MAX, end: u64::MAX, is_closed: true };
}

/// Bytes of one upload, which may never commit.
pub struct Provisional {
    /// The headers of its [`Attributes`](crate::Attributes).
    pub headers: Vec<u8>,
    /// A position that this server had reached by a linearizable read, after the upload began.
    pub confirmed_at: Position,
    /// Unless the range is closed, it ends without an error only once the upload has committed. It is
    /// then a linearizable read.
    pub body: BoxStream<'static, Result<Bytes>>,
}
