//! Making an old version current again, whatever its size.

use hyper::Method;
use serde::Deserialize;

use crate::objects::describe;
use crate::request::Effect;
use crate::request::Route;
use crate::versions::version;
use crate::{Client, Condition, Info, Metadata, Part, Result};

const PART_BYTES: u64 = 1 << 30;

#[derive(Deserialize)]
struct CopiedXml {
    #[serde(rename = "ETag")]
    etag: String,
}

impl Client {
    /// Describes a version, with its headers and tags.
    pub async fn version_with_metadata(
        &self,
        bucket: &str,
        key: &str,
        id: &str,
    ) -> Result<(Info, Metadata)> {
        let mut answer = self.route.exchange(&version(Method::HEAD, bucket, key, id)?).await?;
        self.add_tags(bucket, key, Some(id), &mut answer).await?;
        Ok((describe(&answer)?, answer.metadata()))
    }

    /// Like [`Client::restore_version`], but one that is too large for that is copied in parts.
    pub async fn make_current(&self, bucket: &str, key: &str, id: &str) -> Result<()> {
        match self.restore_version(bucket, key, id).await {
            Err(error) if error.has_code("InvalidRequest") => {
                self.restore_version_in_parts(bucket, key, id, PART_BYTES).await
            }
            copied => copied.map(drop),
        }
    }

    /// Copies a version onto its key in parts of this size, within the store. The copy has another ETag.
    pub async fn restore_version_in_parts(
        &self,
        bucket: &str,
        key: &str,
        id: &str,
        part_bytes: u64,
    ) -> Result<()> {
        let (Info { size, .. }, metadata) = self.version_with_metadata(bucket, key, id).await?;
        let source = version(Method::GET, bucket, key, id)?.uri();
        let part_bytes = part_bytes.max(size / 10_000 + 1);
        let upload = self.begin_upload_with_metadata(bucket, key, &metadata).await?;
        let copied = async {
            let mut parts = Vec::new();
            for (start, number) in (0..size).step_by(part_bytes as usize).zip(1..) {
                let range =
                    format!("bytes={start}-{}", size.min(start.saturating_add(part_bytes)) - 1);
                let request = (upload.request(Method::PUT)?.param("partNumber", number))
                    .header_if("x-amz-copy-source", Some(&source))
                    .header_if("x-amz-copy-source-range", Some(range));
                let CopiedXml { etag } =
                    self.route.exchange(&request.effect(Effect::Idempotent)).await?.xml()?;
                parts.push(Part { number, etag: etag.trim_matches('"').into() });
            }
            self.complete_upload(&upload, &parts, Condition::Always).await.map(drop)
        };
        let copied = copied.await;
        if copied.is_err() {
            let _ = self.abort_upload(&upload).await;
        }
        copied
    }
}
