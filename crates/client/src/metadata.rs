//! Reading and writing an object together with its headers, as copying it to another store requires.

use std::collections::BTreeMap;

use hyper::{HeaderMap, Method};

use crate::objects::describe;
use crate::request::{Effect, Request, Route};
use crate::{Client, Download, Info, Payload, Result, Upload};

const STANDARD: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];

/// The headers that S3 keeps with an object: its media type, five others, and `x-amz-meta-*`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Metadata(BTreeMap<String, String>);

impl Metadata {
    /// A header that is repeated is joined with commas, as S3 does. A value that is not UTF-8 is
    /// read as Latin-1.
    pub(crate) fn of(headers: &HeaderMap) -> Metadata {
        let text = |bytes: &[u8]| {
            let latin = |_| bytes.iter().copied().map(char::from).collect();
            str::from_utf8(bytes).map_or_else(latin, str::to_owned)
        };
        let is_kept = |name: &&str| STANDARD.contains(name) || name.starts_with("x-amz-meta-");
        let field = |name: &str| {
            let values = headers.get_all(name).iter().map(|value| text(value.as_bytes()));
            (name.to_owned(), values.collect::<Vec<_>>().join(","))
        };
        Metadata(headers.keys().map(|name| name.as_str()).filter(is_kept).map(field).collect())
    }

    /// The value of a header, whose name must be in lower case.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    fn add_to(&self, mut request: Request) -> Request {
        request
            .headers
            .extend(self.0.iter().map(|(name, value)| (name.clone().into(), value.clone())));
        request
    }
}

impl<R: Route> Client<R> {
    /// Like [`Client::head`], with the object's headers.
    pub async fn head_with_metadata(
        &self,
        bucket: &str,
        key: &str,
    ) -> Result<Option<(Info, Metadata)>> {
        let answer = self.find(&without_waiting(Method::HEAD, bucket, key)?).await?;
        answer.map(|answer| Ok((describe(&answer)?, answer.metadata()))).transpose()
    }

    /// Begins to read an object, or one of the parts that it was uploaded in, counted from 1.
    /// Only the codes `NoSuchKey` and `NoSuchBucket` give `None`, and a proxy's own 404 does not.
    pub async fn download_part(
        &self,
        bucket: &str,
        key: &str,
        part: Option<u16>,
    ) -> Result<Option<Download>> {
        let request = without_waiting(Method::GET, bucket, key)?.param_if("partNumber", part);
        match self.route.exchange(&request.streamed()).await {
            Err(error) if error.has_code("NoSuchKey") || error.has_code("NoSuchBucket") => Ok(None),
            answer => Download::new(answer?).map(Some),
        }
    }

    /// Writes a value with these headers. The store refuses it unless its bytes have this MD5.
    pub async fn put_with_metadata(
        &self,
        bucket: &str,
        key: &str,
        (value, md5): (Payload, [u8; 16]),
        metadata: &Metadata,
    ) -> Result<()> {
        let request = metadata
            .add_to(Request::object(Method::PUT, bucket, key)?)
            .header_if("content-md5", Some(base64_simd::STANDARD.encode_to_string(md5)));
        self.route.exchange(&request.payload(value).effect(Effect::Overwrite)).await.map(drop)
    }

    /// Like [`Client::begin_upload`], for an object that will have these headers.
    pub async fn begin_upload_with_metadata(
        &self,
        bucket: &str,
        key: &str,
        metadata: &Metadata,
    ) -> Result<Upload> {
        self.begin(metadata.add_to(Request::object(Method::POST, bucket, key)?), key).await
    }
}

/// A read that never waits for its key, even if the bucket makes reads wait by default.
fn without_waiting(method: Method, bucket: &str, key: &str) -> Result<Request> {
    Ok(Request::object(method, bucket, key)?.header_if("prefer", Some("wait=0")))
}
