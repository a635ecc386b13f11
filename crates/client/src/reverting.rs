//! Making an old version current again, whatever its size.

use hyper::Method;
use serde::Deserialize;

use crate::error::unsent;
use crate::objects::describe;
use crate::request::Effect;
use crate::request::Route;
use crate::versions::version;
use crate::{Client, Condition, Info, Metadata, Part, Result};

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

    /// Like [`Client::restore_version`], but one that was uploaded in parts is copied in those. So it may
    /// have any size, and keeps its ETag.
    pub async fn make_current(
        &self,
        bucket: &str,
        key: &str,
        id: &str,
        condition: Condition,
    ) -> Result<()> {
        let head = version(Method::HEAD, bucket, key, id)?;
        let head = head.header_if("x-amz-checksum-mode", Some("ENABLED"));
        let mut answer = self.route.exchange(&head).await?;
        let Some(count) = answer.etag().split_once('-').and_then(|(_, count)| count.parse().ok())
        else {
            return self.restore_version_if(bucket, key, id, condition).await.map(drop);
        };
        self.add_tags(bucket, key, Some(id), &mut answer).await?;
        let metadata = answer.metadata_with_checksums().for_upload();
        let source = version(Method::GET, bucket, key, id)?.uri();
        let upload = self.begin_upload_with_metadata(bucket, key, &metadata).await?;
        let copied = async {
            let (mut parts, mut start) = (Vec::new(), 0);
            for number in 1..=count {
                let part = version(Method::HEAD, bucket, key, id)?;
                let end = start + self.size_of_part(part, number).await?;
                if end == start {
                    parts.push(self.put_part(&upload, number, "").await?);
                    continue;
                }
                let request = (upload.request(Method::PUT)?.param("partNumber", number))
                    .header_if("x-amz-copy-source", Some(&source))
                    .header_if(
                        "x-amz-copy-source-range",
                        Some(format!("bytes={start}-{}", end - 1)),
                    );
                let CopiedXml { etag } = self
                    .route
                    .exchange(&request.effect(Effect::Idempotent))
                    .await
                    .map_err(unsent)?
                    .xml()?;
                parts.push(Part { number, etag: etag.trim_matches('"').into() });
                start = end;
            }
            self.complete_upload(&upload, &parts, condition).await.map(drop)
        };
        let copied = copied.await;
        if copied.is_err() {
            let _ = self.abort_upload(&upload).await;
        }
        copied
    }
}
