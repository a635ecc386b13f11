//! A small object that is read whole, and replaced only by whoever has read its latest version.
//!
//! A note travels in its headers. So a client can publish a file and record how far it has got in one write,
//! and a backup or a mirror keeps the two together.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use md5::{Digest, Md5};
use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shardwright_client::{Client, Condition, Error, Metadata, Position};

const NOTE_HEADER: &str = "x-amz-meta-shardwright-note";
const IN_NOTE: &AsciiSet = &CONTROLS.add(b' ').add(b'%');
/// S3 allows 2 KB of metadata.
const MAX_NOTE_BYTES: usize = 2048 - "shardwright-note".len();
const MAX_BYTES: u64 = 8 << 20;

/// Which write a document is from. Its ETag covers only its bytes, so those must change with its note.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    /// That write's place in the log.
    pub position: Position,
    /// The entity tag of its bytes.
    pub etag: String,
}

/// What a key held when it was read.
pub struct Document {
    /// Which write it is from.
    pub version: Version,
    /// When that was, by the cluster's clock, in seconds since 1970.
    pub modified_s: i64,
    /// It is `None` if the object is over 8 MiB.
    pub bytes: Option<Bytes>,
    metadata: Metadata,
}

impl Document {
    /// Reads a key, without waiting for it to be put.
    pub async fn read(client: &Client, bucket: &str, key: &str) -> Result<Option<Document>> {
        let Some(mut download) = client.download_part(bucket, key, None).await? else {
            return Ok(None);
        };
        let mut bytes = (download.info.size <= MAX_BYTES).then(Vec::new);
        while let Some(bytes) = &mut bytes
            && let Some(chunk) = download.chunk().await?
        {
            bytes.extend_from_slice(&chunk);
        }
        let metadata = download.metadata();
        let info = download.info;
        Ok(Some(Document {
            version: version(info.position, info.etag)?,
            modified_s: info.modified_s.unwrap_or_default(),
            bytes: bytes.map(Bytes::from),
            metadata,
        }))
    }

    /// Its bytes, as text.
    pub fn text(&self) -> Result<&str> {
        str::from_utf8(self.bytes.as_ref().context("it is over 8 MiB")?).context("it is not UTF-8")
    }

    /// Its note, if it has one of this kind.
    pub fn note<Note: DeserializeOwned>(&self) -> Option<Note> {
        serde_json::from_slice(&Vec::from_iter(percent_decode_str(self.metadata.get(NOTE_HEADER)?)))
            .ok()
    }

    /// Whether a note is small enough to be stored.
    pub fn has_room_for(note: &impl Serialize) -> bool {
        encoded(note).is_ok_and(|it| it.len() <= MAX_NOTE_BYTES)
    }

    /// Writes a key if it still holds `base`, or without one if it holds nothing. Otherwise the error
    /// [is a conflict](is_conflict).
    pub async fn replace(
        client: &Client,
        (bucket, key): (&str, &str),
        base: Option<&Version>,
        bytes: Bytes,
        note: &impl Serialize,
    ) -> Result<Version> {
        ensure!(bytes.len() as u64 <= MAX_BYTES, "{key} would be over 8 MiB");
        let metadata = Metadata::default().with(NOTE_HEADER, &encoded(note)?);
        let condition = base.map_or(Condition::Absent, |it| Condition::Matches(it.etag.clone()));
        let md5 = Md5::digest(&bytes).into();
        let value = (bytes.into(), md5);
        let written = client.put_with_metadata(bucket, key, value, &metadata, condition).await?;
        version(written.position, written.etag)
    }
}

/// Whether a conditional write was refused because somebody else had changed its key.
pub fn is_conflict(error: &anyhow::Error) -> bool {
    error
        .downcast_ref()
        .is_some_and(|error: &Error| error.status() == Some(412) || error.has_code("NoSuchKey"))
}

fn encoded(note: &impl Serialize) -> Result<String> {
    Ok(utf8_percent_encode(&serde_json::to_string(note)?, IN_NOTE).to_string())
}

fn version(position: Option<Position>, etag: String) -> Result<Version> {
    let other_store = || Error::Invalid("this store has no log, so it is not a cluster".into());
    Ok(Version { position: position.ok_or_else(other_store)?, etag })
}
