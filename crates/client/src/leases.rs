//! Leases, by which a client can call off writes that got no answer.
//!
//! A write under [`Condition::Leased`](crate::Condition::Leased) takes effect only while its lease
//! lasts. So once the lease has been ended, the write has either happened or never will. A lease is
//! a multipart upload to a reserved key, and has no time limit but the bucket's lifecycle rules.

use hyper::Method;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use shardwright_api::LEASE_KEY;

use crate::request::{Effect, Request, Route};
use crate::{Client, Result, Upload};

/// A lease for writes to one bucket.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Lease {
    #[serde(rename = "UploadId")]
    pub(crate) id: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct UploadsXml {
    upload: Vec<UploadXml>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct UploadXml {
    key: String,
    upload_id: String,
    #[serde(default)]
    initiated: String,
}

/// An upload that has been neither completed nor aborted.
#[derive(Clone, Debug)]
pub struct Unfinished {
    /// The upload.
    pub upload: Upload,
    /// When it was begun, written as dates are in a listing.
    pub initiated: String,
}

impl<R: Route> Client<R> {
    /// Begins a lease. An attempt whose answer is lost may leave an unused one behind.
    pub async fn begin_lease(&self, bucket: &str) -> Result<Lease> {
        let request = Request::object(Method::POST, bucket, LEASE_KEY)?.param("uploads", "");
        self.route.exchange(&request.effect(Effect::Idempotent)).await?.xml()
    }

    /// Ends a lease, unless it has ended already.
    pub async fn end_lease(&self, bucket: &str, lease: &Lease) -> Result<()> {
        let request = Request::object(Method::DELETE, bucket, LEASE_KEY)?;
        let request = request.param("uploadId", &lease.id).effect(Effect::Idempotent);
        match self.route.exchange(&request).await {
            Err(error) if error.has_code("NoSuchUpload") || error.has_code("NoSuchBucket") => {
                Ok(())
            }
            ended => ended.map(drop),
        }
    }

    /// Up to 1,000 of a bucket's leases.
    pub async fn leases(&self, bucket: &str) -> Result<Vec<Lease>> {
        let uploads = self.unfinished(bucket, LEASE_KEY).await?.into_iter().map(|it| it.upload);
        Ok(uploads.filter(|it| it.key == LEASE_KEY).map(|it| Lease { id: it.upload_id }).collect())
    }

    /// Up to 1,000 of a bucket's unfinished uploads, whose keys start with `prefix`.
    pub async fn unfinished(&self, bucket: &str, prefix: &str) -> Result<Vec<Unfinished>> {
        let request = Request::bucket(Method::GET, bucket)?.param("uploads", "");
        let request = request.param("prefix", prefix).param("encoding-type", "url");
        let listed: UploadsXml = self.route.exchange(&request).await?.xml()?;
        let describe = |UploadXml { key, upload_id, initiated }| {
            let key = percent_decode_str(&key.replace('+', " ")).decode_utf8_lossy().into_owned();
            Unfinished { upload: Upload { bucket: bucket.into(), key, upload_id }, initiated }
        };
        Ok(listed
            .upload
            .into_iter()
            .map(describe)
            .filter(|it| it.upload.key.starts_with(prefix))
            .collect())
    }
}
