//! The requests of backups and restores. All need an admin key that is not limited to buckets.

use std::ops::Range;

use bytes::Bytes;
use hyper::Method;
use hyper::header::{HeaderName, HeaderValue};
use shardwright_api::{
    BackupAnswer, BackupChange, BackupQuery, Fence, Key, RESTORE_HEADER, Version,
};

use crate::request::{Effect, Request, Route};
use crate::{Client, Error, Metadata, Payload, Position, Result};

const VALUE: &str = "/shardwright/backup/value";

impl Client {
    /// A client whose writes take effect only while a restore's fence holds.
    pub fn within_restore(&self, fence: Fence) -> Client {
        let mut client = self.clone();
        client.route.restore = Some(fence);
        client
    }
}

impl Request {
    /// This request as part of an attempt at a restore, if it is a write.
    pub(crate) fn within(&self, fence: Fence) -> Option<Request> {
        (self.effect != Effect::Read).then(|| self.clone().header_if(RESTORE_HEADER, Some(fence)))
    }
}

impl<R: Route> Client<R> {
    /// Asks about the cluster's history, a snapshot, or the credentials.
    pub async fn ask_for_backup(&self, query: &BackupQuery) -> Result<BackupAnswer> {
        let request = posting("/shardwright/backup/query", query).effect(Effect::Read);
        self.route.exchange(&request).await?.json()
    }

    /// Takes or ends a snapshot, or takes a step of a restore.
    pub async fn change_for_backup(&self, change: &BackupChange) -> Result<()> {
        let request = posting("/shardwright/backup/change", change).effect(Effect::Idempotent);
        self.route.exchange(&request).await.map(drop)
    }

    /// A range of a value that lives or is in a snapshot, with its headers. Those include its
    /// checksums if the range is all of it.
    pub async fn read_version(
        &self,
        version: &Version,
        range: Range<u64>,
    ) -> Result<(Bytes, Metadata)> {
        let is_part = range != (0..version.size);
        let range = is_part.then(|| format!("bytes={}-{}", range.start, range.end - 1));
        let request = reading(Method::GET, version).header_if("range", range);
        let answer = self.route.exchange(&request).await?;
        let metadata = answer.metadata_with_checksums();
        Ok((answer.bytes, metadata))
    }

    /// The headers of such a value, with its checksums.
    pub async fn head_version(&self, version: &Version) -> Result<Metadata> {
        Ok(self.route.exchange(&reading(Method::HEAD, version)).await?.metadata_with_checksums())
    }

    /// The same for up to [`MAX_HEADS_AT_ONCE`](shardwright_api::MAX_HEADS_AT_ONCE) values. Earlier releases
    /// refuse it.
    pub async fn head_versions(&self, versions: &[&Version]) -> Result<Vec<Metadata>> {
        let names = Vec::from_iter(versions.iter().map(|it| (&it.key, it.position)));
        let request = posting("/shardwright/backup/headers", &names).effect(Effect::Read);
        let answers: Vec<Vec<(String, String)>> = self.route.exchange(&request).await?.json()?;
        let field = |(name, text): (String, String)| {
            let bytes = text.chars().map(u8::try_from).collect::<Result<Vec<_>, _>>().ok()?;
            Some((HeaderName::try_from(name).ok()?, HeaderValue::try_from(bytes).ok()?))
        };
        let metadata = |fields: Vec<_>| {
            Some(Metadata::with_checksums(&fields.into_iter().map(field).collect::<Option<_>>()?))
        };
        let all = answers.into_iter().map(metadata).collect::<Option<Vec<_>>>();
        let all = all.filter(|all| all.len() == versions.len());
        all.ok_or_else(|| Error::malformed("these are not the values' headers"))
    }

    /// Stores an append at a position that a restore has skipped, or mends the one that is there.
    pub async fn place(
        &self,
        position: Position,
        value: Payload,
        headers: &Metadata,
    ) -> Result<()> {
        let request = headers.add_to(Request::new(Method::PUT, &format!("{VALUE}/{position}")));
        self.route.exchange(&request.payload(value).effect(Effect::Idempotent)).await.map(drop)
    }

    /// Gives a key's version its own bytes again, or those of one of its parts, which count from 1.
    /// Any other bytes get 412.
    pub async fn mend(
        &self,
        key: &Key,
        position: Position,
        part: usize,
        value: Payload,
    ) -> Result<()> {
        let request = Request::new(Method::PUT, &format!("{VALUE}/{position}"))
            .param("bucket", &key.bucket)
            .param("key", &key.key)
            .param("part", part);
        self.route.exchange(&request.payload(value).effect(Effect::Idempotent)).await.map(drop)
    }
}

fn posting(path: &str, body: &impl serde::Serialize) -> Request {
    let body = serde_json::to_vec(body).expect("it has only strings for keys");
    Request::new(Method::POST, path).payload(body.into())
}

fn reading(method: Method, Version { key, position, .. }: &Version) -> Request {
    let mut request = Request::new(method, &format!("{VALUE}/{position}"));
    // So that a client which routes by key spreads these over the servers.
    request.is_for_object = true;
    request
        .param_if("bucket", key.as_ref().map(|key| &key.bucket))
        .param_if("key", key.as_ref().map(|key| &key.key))
        .header_if("x-amz-checksum-mode", Some("ENABLED"))
}
