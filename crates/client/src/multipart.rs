//! Large files, in parts. Several are sent at once, and a server that fails costs only those.

use std::fs::File;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::SystemTime;

use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use serde::Deserialize;

use crate::error::{unreadable, unsent};
use crate::objects::conditional;
use crate::payload::OnSent;
use crate::request::{Effect, Request, Route};
use crate::{Client, Condition, Error, Payload, PutOptions, Result, Written};

/// A file of up to this size is put in one request, so its ETag is its MD5.
const MAX_SINGLE_PUT_BYTES: u64 = 128 << 20;
const MIN_PART_BYTES: u64 = 32 << 20;
const MAX_PARTS: u64 = 10_000;
const PARTS_IN_FLIGHT: usize = 4;

/// A multipart upload that has been begun.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Upload {
    pub(crate) bucket: String,
    /// The key that it is for.
    pub key: String,
    /// The id that the server gave it.
    pub upload_id: String,
}

/// A part that has been stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub(crate) number: u16,
    /// Its ETag.
    pub etag: String,
}

#[derive(Deserialize)]
struct Completed {
    #[serde(rename = "ETag")]
    etag: String,
}

impl Upload {
    /// A request for one step of the upload. Every step is idempotent: a part is replaced by the
    /// same bytes, and a second completion gets the first one's answer.
    pub(crate) fn request(&self, method: Method) -> Result<Request> {
        let request = Request::object(method, &self.bucket, &self.key)?;
        Ok(request.param("uploadId", &self.upload_id).effect(Effect::Idempotent))
    }
}

impl<R: Route> Client<R> {
    /// Writes a regular file of any size, in parts if it is large. `on_sent` is called with the
    /// number of newly sent bytes, which excludes retries.
    pub async fn put_file(
        &self,
        bucket: &str,
        key: &str,
        file: File,
        options: PutOptions,
        on_sent: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<Written> {
        self.put_file_until(bucket, key, file, options, on_sent, std::future::pending()).await
    }

    /// Like [`Client::put_file`], but once `stop` is ready it frees the parts that it has sent, and fails.
    pub async fn put_file_until(
        &self,
        bucket: &str,
        key: &str,
        file: File,
        options: PutOptions,
        on_sent: impl Fn(u64) + Send + Sync + 'static,
        stop: impl Future<Output = ()>,
    ) -> Result<Written> {
        let on_sent: OnSent = Arc::new(on_sent);
        let version @ (size, _) = version_of(&file)?;
        let file = Arc::new(file);
        if size <= MAX_SINGLE_PUT_BYTES {
            let payload = hashed(&file, 0, size, on_sent).await?;
            return until(stop, self.put_with(bucket, key, payload, options)).await;
        }
        let upload = self.begin_upload(bucket, key, options.content_type).await.map_err(unsent)?;
        let written = async {
            let parts = self.put_parts(&upload, &file, size, on_sent).await.map_err(unsent)?;
            if version_of(&file)? != version {
                return Err(Error::Invalid("the file changed while it was being sent".into()));
            }
            self.complete_upload(&upload, &parts, options.condition).await
        };
        let written = until(stop, written).await;
        if written.is_err() {
            // If this fails too, the parts stay until a lifecycle rule or an operator aborts them.
            let _ = self.abort_upload(&upload).await;
        }
        written
    }

    async fn put_parts(
        &self,
        upload: &Upload,
        file: &Arc<File>,
        size: u64,
        on_sent: OnSent,
    ) -> Result<Vec<Part>> {
        let part_bytes = size.div_ceil(MAX_PARTS).max(MIN_PART_BYTES);
        let put = async |(start, number): (u64, u16)| {
            let payload =
                hashed(file, start, part_bytes.min(size - start), on_sent.clone()).await?;
            self.put_part(upload, number, payload).await
        };
        let starts = (0..size).step_by(part_bytes as usize).zip(1..);
        stream::iter(starts).map(put).buffered(PARTS_IN_FLIGHT).try_collect().await
    }

    /// Begins a multipart upload. An attempt whose answer is lost may leave an empty one behind.
    pub async fn begin_upload(
        &self,
        bucket: &str,
        key: &str,
        content_type: Option<String>,
    ) -> Result<Upload> {
        let request = Request::object(Method::POST, bucket, key)?;
        self.begin(request.header_if("content-type", content_type), key).await
    }

    pub(crate) async fn begin(&self, request: Request, key: &str) -> Result<Upload> {
        let request = request.param("uploads", "").effect(Effect::Idempotent);
        let begun: Upload = self.route.exchange(&request).await?.xml()?;
        // XML cannot carry every key as it is.
        Ok(Upload { key: key.into(), ..begun })
    }

    /// Stores a part. All but the last must have at least 5 MiB.
    pub async fn put_part(
        &self,
        upload: &Upload,
        number: u16,
        value: impl Into<Payload>,
    ) -> Result<Part> {
        let request = upload.request(Method::PUT)?.param("partNumber", number);
        Ok(Part { number, etag: self.route.exchange(&request.payload(value.into())).await?.etag() })
    }

    /// Like [`Client::put_part`]. The store refuses the part unless its bytes have this MD5.
    pub async fn put_part_with_md5(
        &self,
        upload: &Upload,
        number: u16,
        (value, md5): (Payload, [u8; 16]),
    ) -> Result<Part> {
        let request = upload
            .request(Method::PUT)?
            .param("partNumber", number)
            .header_if("content-md5", Some(base64_simd::STANDARD.encode_to_string(md5)));
        Ok(Part { number, etag: self.route.exchange(&request.payload(value)).await?.etag() })
    }

    /// Writes the value that consists of these parts, in the order of their numbers.
    pub async fn complete_upload(
        &self,
        upload: &Upload,
        parts: &[Part],
        condition: Condition,
    ) -> Result<Written> {
        let element = |Part { number, etag }: &Part| {
            format!("<Part><PartNumber>{number}</PartNumber><ETag>\"{etag}\"</ETag></Part>")
        };
        let parts: String = parts.iter().map(element).collect();
        let document = format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>");
        let request = conditional(upload.request(Method::POST)?, condition);
        let request = request.effect(Effect::Idempotent).payload(document.into());
        let answer = self.route.exchange(&request).await?;
        let etag = answer.xml::<Completed>()?.etag.trim_matches('"').to_owned();
        Ok(Written { position: answer.position(), etag, version_id: answer.version_id() })
    }

    /// Ends an upload, and frees its parts.
    pub async fn abort_upload(&self, upload: &Upload) -> Result<()> {
        self.route.exchange(&upload.request(Method::DELETE)?).await.map(drop)
    }
}

async fn until(
    stop: impl Future<Output = ()>,
    put: impl Future<Output = Result<Written>>,
) -> Result<Written> {
    match select(pin!(stop), Box::pin(put)).await {
        Either::Left(_) => Err(Error::Unknown("it was interrupted".into())),
        Either::Right((written, _)) => written,
    }
}

async fn hashed(file: &Arc<File>, start: u64, size: u64, on_sent: OnSent) -> Result<Payload> {
    let file = file.clone();
    let payload =
        tokio::task::spawn_blocking(move || Payload::range(file, start, size, on_sent)).await;
    payload.map_err(io::Error::from).and_then(|payload| payload).map_err(unreadable)
}

fn version_of(file: &File) -> Result<(u64, SystemTime)> {
    file.metadata().and_then(|about| Ok((about.len(), about.modified()?))).map_err(unreadable)
}
