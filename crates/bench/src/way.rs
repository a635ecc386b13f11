//! What carries one of a worker's attempts.

use bytes::Bytes;
use shardwright_client::{Client, Position, Result, SingleClient};

/// A larger value is never hedged, and is checked as it comes.
const LARGEST_BUFFERED_BYTES: usize = 16 << 20;

pub enum Way<'a> {
    /// It makes one attempt at one server.
    Direct(&'a SingleClient),
    /// It chooses among all servers, and may try several.
    Steered(Client),
}

impl Way<'_> {
    pub async fn put(&self, bucket: &str, key: &str, value: Bytes) -> Result<Option<Position>> {
        let written = match self {
            Way::Direct(client) => client.put(bucket, key, value).await,
            Way::Steered(client) => Box::pin(client.put(bucket, key, value)).await,
        };
        Ok(written?.position)
    }

    pub async fn delete(&self, bucket: &str, key: &str) -> Result<Option<Position>> {
        match self {
            Way::Direct(client) => client.delete(bucket, key).await,
            Way::Steered(client) => Box::pin(client.delete(bucket, key)).await,
        }
    }

    /// Gives a value of about this size to `take`, for as long as that wants more. Says whether there is one.
    pub async fn read(
        &self,
        bucket: &str,
        key: &str,
        bytes: usize,
        mut take: impl FnMut(&[u8]) -> bool,
    ) -> Result<bool> {
        let download = match self {
            Way::Direct(client) => client.download(bucket, key, None).await?,
            Way::Steered(client) if bytes <= LARGEST_BUFFERED_BYTES => {
                let object = Box::pin(client.get(bucket, key)).await?;
                return Ok(object.map(|object| take(&object.bytes)).is_some());
            }
            Way::Steered(client) => Box::pin(client.download(bucket, key, None)).await?,
        };
        let Some(mut download) = download else { return Ok(false) };
        while download.chunk().await?.is_some_and(|chunk| take(&chunk)) {}
        Ok(true)
    }
}
