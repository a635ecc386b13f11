//! A server's answer, which holds its connection until the body has been read.

use std::str::FromStr;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{HeaderMap, Response};
use serde::de::DeserializeOwned;
use shardwright_steering::Trip;
use tokio::time::timeout;

use crate::endpoint::{Connection, Endpoint};
use crate::{ClusterIdentity, Error, Metadata, Position, Result};

pub struct Answer {
    pub(crate) status: u16,
    pub(crate) headers: HeaderMap,
    /// The whole body, after [`Answer::buffer`].
    pub(crate) bytes: Bytes,
    body: Incoming,
    connection: Option<Connection>,
    endpoint: Endpoint,
    /// A download counts towards its server's load for as long as it lasts.
    pub(crate) trip: Option<Trip>,
}

impl Answer {
    pub(crate) fn new(response: Response<Incoming>, on: Connection, from: Endpoint) -> Answer {
        let (head, body) = response.into_parts();
        Answer {
            status: head.status.as_u16(),
            headers: head.headers,
            bytes: Bytes::new(),
            body,
            connection: Some(on),
            endpoint: from,
            trip: None,
        }
    }

    /// The next bytes of the body. At its end, the connection goes back to the pool.
    pub(crate) async fn chunk(&mut self) -> Result<Option<Bytes>> {
        while let Some(connection) = &self.connection {
            let frame = connection.driver.fetch(self.body.frame());
            let frame = timeout(self.endpoint.timeout(), frame).await;
            let Some(frame) = frame.map_err(|_| self.endpoint.stalled())? else {
                break;
            };
            if let Ok(bytes) = frame.map_err(|error| self.endpoint.broke(&error))?.into_data() {
                return Ok(Some(bytes));
            }
        }
        if let Some(connection) = self.connection.take() {
            self.endpoint.release(connection);
        }
        Ok(None)
    }

    pub(crate) async fn buffer(&mut self) -> Result<()> {
        let mut chunks = Vec::new();
        while let Some(chunk) = self.chunk().await? {
            chunks.push(chunk);
        }
        self.bytes = if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() };
        Ok(())
    }

    pub(crate) fn header<T: FromStr>(&self, name: &str) -> Option<T> {
        self.headers.get(name)?.to_str().ok()?.parse().ok()
    }

    pub(crate) fn set_tags(&mut self, tags: &str) -> Result<()> {
        self.headers.insert(shardwright_api::TAGS_HEADER, tags.parse().map_err(Error::malformed)?);
        Ok(())
    }

    pub(crate) fn metadata(&self) -> Metadata {
        Metadata::of(&self.headers, &["x-amz-meta-"])
    }

    pub(crate) fn metadata_with_checksums(&self) -> Metadata {
        Metadata::with_checksums(&self.headers)
    }

    pub(crate) fn position(&self) -> Option<Position> {
        self.header("x-shardwright-position")
    }

    pub(crate) fn version_id(&self) -> Option<String> {
        self.header("x-amz-version-id")
    }

    pub(crate) fn cluster(&self) -> Option<ClusterIdentity> {
        self.header(ClusterIdentity::HEADER)
    }

    pub(crate) fn etag(&self) -> String {
        self.header::<String>("etag").unwrap_or_default().trim_matches('"').to_owned()
    }

    pub(crate) fn json<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_slice(&self.bytes).map_err(Error::malformed)
    }

    pub(crate) fn xml<T: DeserializeOwned>(&self) -> Result<T> {
        quick_xml::de::from_reader(&self.bytes[..]).map_err(Error::malformed)
    }
}
