//! Leases, by which a client can call off writes that got no answer.
//!
//! A write under [`Condition::Leased`](crate::Condition::Leased) takes effect only while its lease
//! lasts. So once the lease has been ended, the write has either happened or never will. A lease is
//! a multipart upload to a reserved key, and has no time limit but the bucket's lifecycle rules.

use hyper::Method;
use serde::Deserialize;
use shardwright_api::LEASE_KEY;

use crate::request::{Effect, Request, Route};
use crate::{Client, Result};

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
        let request = Request::bucket(Method::GET, bucket)?.param("uploads", "");
        let request = request.param("prefix", LEASE_KEY).param("encoding-type", "url");
        let listed: UploadsXml = self.route.exchange(&request).await?.xml()?;
        let leases = listed.upload.into_iter().filter(|upload| upload.key == LEASE_KEY);
        Ok(leases.map(|upload| Lease { id: upload.upload_id }).collect())
    }
}
