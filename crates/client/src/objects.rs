//! Buckets and objects, in plain S3.

use bytes::Bytes;
use hyper::Method;
use shardwright_api::LEASE_HEADER;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc2822;

use crate::answer::Answer;
use crate::request::{Effect, Request, Route};
use crate::versions::lock_in;
use crate::{Client, Error, Lease, Lock, Metadata, Payload, Position, Result, Span};

/// What must be true of a key for a write to take effect. Otherwise it is refused with 412, or
/// with 404 if it needed a value and there is none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Condition {
    /// Nothing.
    #[default]
    Always,
    /// The key holds no value.
    Absent,
    /// The key holds a value.
    Present,
    /// The key holds a value with this entity tag, given without quotes.
    Matches(String),
    /// This lease has not been ended. Only Shardwright has leases, and other stores ignore this.
    Leased(Lease),
}

/// The optional parts of a put.
#[derive(Clone, Debug, Default)]
pub struct PutOptions {
    /// When the put may take effect.
    pub condition: Condition,
    /// The media type that readers will be told.
    pub content_type: Option<String>,
}

/// An acknowledged put.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Written {
    /// Its place in the log. Other stores do not give one.
    pub position: Option<Position>,
    /// The value's entity tag, without quotes.
    pub etag: String,
    /// Its id, if its bucket's versioning is enabled.
    pub version_id: Option<String>,
}

/// A value's metadata.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Info {
    /// The position of the write that made it. Other stores do not give one.
    pub position: Option<Position>,
    /// Its entity tag, without quotes.
    pub etag: String,
    /// The length of the whole value in bytes, even if only a range was asked for.
    pub size: u64,
    /// Its media type.
    pub content_type: Option<String>,
    /// When it was written, by the store's clock, in seconds since 1970.
    pub modified_s: Option<i64>,
    /// Its id, if its bucket has versions.
    pub version_id: Option<String>,
    /// What keeps it from being deleted.
    pub lock: Lock,
}

/// A value, or a range of it, in memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    /// The whole value.
    pub info: Info,
    /// The bytes asked for.
    pub bytes: Bytes,
}

/// A value that is being read from one server.
pub struct Download {
    /// The whole value.
    pub info: Info,
    answer: Answer,
}

impl Download {
    pub(crate) fn new(answer: Answer) -> Result<Download> {
        Ok(Download { info: describe(&answer)?, answer })
    }

    /// The headers that are kept with the value.
    pub fn metadata(&self) -> Metadata {
        self.answer.metadata()
    }

    /// How many bytes it brings, which for a range or a part is less than the value's size.
    pub fn body_bytes(&self) -> Option<u64> {
        self.answer.header("content-length")
    }

    /// The next bytes, or `None` at the end. A body that is cut short is an error.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>> {
        self.answer.chunk().await
    }
}

impl<R: Route> Client<R> {
    /// Creates a bucket, and returns the position of that write if the server gives one.
    pub async fn create_bucket(&self, bucket: &str) -> Result<Option<Position>> {
        Ok(self.route.exchange(&Request::bucket(Method::PUT, bucket)?).await?.position())
    }

    /// Deletes an empty bucket.
    pub async fn delete_bucket(&self, bucket: &str) -> Result<Option<Position>> {
        Ok(self.route.exchange(&Request::bucket(Method::DELETE, bucket)?).await?.position())
    }

    /// Whether a bucket exists.
    pub async fn has_bucket(&self, bucket: &str) -> Result<bool> {
        Ok(self.find(&Request::bucket(Method::HEAD, bucket)?).await?.is_some())
    }

    /// The position at which a bucket was created, if it exists and the store says so.
    pub async fn bucket_created_at(&self, bucket: &str) -> Result<Option<Position>> {
        Ok(self.find(&Request::bucket(Method::HEAD, bucket)?).await?.and_then(|it| it.position()))
    }

    /// Writes a value.
    pub async fn put(&self, bucket: &str, key: &str, value: impl Into<Payload>) -> Result<Written> {
        self.put_with(bucket, key, value, PutOptions::default()).await
    }

    /// Writes a value if `condition` holds.
    pub async fn put_if(
        &self,
        bucket: &str,
        key: &str,
        value: impl Into<Payload>,
        condition: Condition,
    ) -> Result<Written> {
        self.put_with(bucket, key, value, PutOptions { condition, ..PutOptions::default() }).await
    }

    /// Writes a value, with all the options.
    pub async fn put_with(
        &self,
        bucket: &str,
        key: &str,
        value: impl Into<Payload>,
        options: PutOptions,
    ) -> Result<Written> {
        let request = Request::object(Method::PUT, bucket, key)?
            .header_if("content-type", options.content_type)
            .payload(value.into());
        let answer = self.route.exchange(&conditional(request, options.condition)).await?;
        Ok(Written {
            position: answer.position(),
            etag: answer.etag(),
            version_id: answer.version_id(),
        })
    }

    /// Removes a key. It succeeds even if the key holds nothing.
    pub async fn delete(&self, bucket: &str, key: &str) -> Result<Option<Position>> {
        self.delete_if(bucket, key, Condition::Always).await
    }

    /// Removes a key if `condition` holds.
    pub async fn delete_if(
        &self,
        bucket: &str,
        key: &str,
        condition: Condition,
    ) -> Result<Option<Position>> {
        let request = conditional(Request::object(Method::DELETE, bucket, key)?, condition);
        Ok(self.route.exchange(&request).await?.position())
    }

    /// Describes a value. `None` means that the key, or its bucket, does not exist.
    pub async fn head(&self, bucket: &str, key: &str) -> Result<Option<Info>> {
        let answer = self.find(&Request::object(Method::HEAD, bucket, key)?).await?;
        answer.as_ref().map(describe).transpose()
    }

    /// Reads a value into memory. `None` means that the key does not exist; a missing bucket is
    /// an error.
    pub async fn get(&self, bucket: &str, key: &str) -> Result<Option<Object>> {
        self.find(&reading(bucket, key, None)?).await?.map(into_object).transpose()
    }

    /// Reads part of a value into memory.
    pub async fn get_range(&self, bucket: &str, key: &str, span: Span) -> Result<Option<Object>> {
        self.find(&reading(bucket, key, Some(span))?).await?.map(into_object).transpose()
    }

    /// Begins to read a value of any size from one server. [`Client::reader`] also survives
    /// losing that server halfway.
    pub async fn download(
        &self,
        bucket: &str,
        key: &str,
        span: Option<Span>,
    ) -> Result<Option<Download>> {
        let answer = self.find(&reading(bucket, key, span)?.streamed()).await?;
        answer.map(Download::new).transpose()
    }

    pub(crate) async fn find(&self, request: &Request) -> Result<Option<Answer>> {
        match self.route.exchange(request).await {
            Err(error) if error.status() == Some(404) && !error.has_code("NoSuchBucket") => {
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

pub(crate) fn conditional(request: Request, condition: Condition) -> Request {
    match condition {
        Condition::Always => request.effect(Effect::Overwrite),
        Condition::Leased(lease) => {
            request.header_if(LEASE_HEADER, Some(lease.id)).effect(Effect::Overwrite)
        }
        Condition::Absent => request.header_if("if-none-match", Some("*")),
        Condition::Present => request.header_if("if-match", Some("*")),
        Condition::Matches(etag) => request.header_if("if-match", Some(format!("\"{etag}\""))),
    }
}

pub(crate) fn reading(bucket: &str, key: &str, span: Option<Span>) -> Result<Request> {
    if matches!(span, Some(Span::From { first, last: Some(last) }) if last < first) {
        // A server must ignore such a range, and would send the whole value.
        return Err(Error::Invalid("the range ends before it begins".into()));
    }
    let range = span.map(|span| match span {
        Span::From { first, last: Some(last) } => format!("bytes={first}-{last}"),
        Span::From { first, last: None } => format!("bytes={first}-"),
        Span::Suffix { length } => format!("bytes=-{length}"),
    });
    Ok(Request::object(Method::GET, bucket, key)?.header_if("range", range))
}

pub(crate) fn describe(answer: &Answer) -> Result<Info> {
    let size = match answer.header::<String>("content-range") {
        Some(range) => range.rsplit('/').next().and_then(|size| size.parse().ok()),
        None => answer.header("content-length"),
    };
    Ok(Info {
        position: answer.position(),
        etag: answer.etag(),
        size: size.ok_or_else(|| Error::malformed("it does not give the value's size"))?,
        content_type: answer.header("content-type"),
        modified_s: (answer.header::<String>("last-modified"))
            .and_then(|date| OffsetDateTime::parse(&date, &Rfc2822).ok())
            .map(OffsetDateTime::unix_timestamp),
        version_id: answer.version_id(),
        lock: lock_in(answer),
    })
}

pub(crate) fn into_object(answer: Answer) -> Result<Object> {
    Ok(Object { info: describe(&answer)?, bytes: answer.bytes })
}
