//! Reading and writing an object together with its headers, as copying it to another store requires.

use std::collections::{BTreeMap, BTreeSet};

use hyper::{HeaderMap, Method};
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc2822;

use crate::objects::{conditional, describe};
use crate::request::{Request, Route};
use crate::{Client, Condition, Download, Error, Info, Payload, Result, Upload, Written};

const STANDARD: [&str; 7] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
    shardwright_api::TAGS_HEADER,
];

/// The headers that S3 keeps with an object: its media type, five others, its tags, and `x-amz-meta-*`.
/// Their values are bytes, in no particular encoding.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
#[serde(into = "Latin1", try_from = "Latin1")]
pub struct Metadata(Box<[Field]>);

/// A header's name and its values.
type Field = (String, Vec<Vec<u8>>);

impl Metadata {
    /// Of two fields with one name, the later counts. A map would take five times the memory, and a restore
    /// holds one of these for each version of a key.
    fn new(fields: impl Iterator<Item = Field>) -> Metadata {
        let mut sorted = BTreeMap::from_iter(fields);
        sorted.values_mut().for_each(Vec::shrink_to_fit);
        Metadata(sorted.into_iter().collect())
    }

    fn names(&self) -> impl Iterator<Item = &String> {
        self.0.iter().map(|(name, _)| name)
    }

    pub(crate) fn of(headers: &HeaderMap, prefixes: &[&str]) -> Metadata {
        let is_kept =
            |name: &&str| STANDARD.contains(name) || prefixes.iter().any(|it| name.starts_with(it));
        let field = |name: &str| {
            let values = headers.get_all(name).iter().map(|value| value.as_bytes().to_vec());
            (name.to_owned(), values.collect())
        };
        Metadata::new(headers.keys().map(|name| name.as_str()).filter(is_kept).map(field))
    }

    pub(crate) fn with_checksums(headers: &HeaderMap) -> Metadata {
        Metadata::of(headers, &["x-amz-meta-", "x-amz-checksum-"])
    }

    /// The first value of a header, if it is UTF-8. The name must be in lower case.
    pub fn get(&self, name: &str) -> Option<&str> {
        str::from_utf8(self.0.iter().find(|it| it.0 == name)?.1.first()?).ok()
    }

    /// Whether there is nothing but a type.
    pub fn is_bare(&self) -> bool {
        self.names().all(|name| name == "content-type")
    }

    /// The names of the headers that only one of the two has, or that have other values. The order of
    /// tags means nothing.
    pub fn differences<'a>(&'a self, other: &'a Metadata) -> impl Iterator<Item = &'a str> {
        let sorted = |(name, value): (&'a String, Vec<u8>)| {
            let is_tags = name == shardwright_api::TAGS_HEADER;
            let mut items = Vec::from_iter(value.split(|&it| is_tags && it == b'&').map(Vec::from));
            items.sort();
            (name, items)
        };
        let [own, others] = [self, other].map(|it| BTreeMap::from_iter(it.joined().map(sorted)));
        let names = BTreeSet::from_iter(self.names().chain(other.names()));
        names.into_iter().filter(move |name| own.get(name) != others.get(name)).map(|name| &**name)
    }

    /// The same headers, with this media type.
    pub fn with_type(self, media_type: &str) -> Metadata {
        self.with("content-type", media_type)
    }

    /// The same headers, with this one. Its name must be in lower case.
    pub fn with(self, name: &str, value: &str) -> Metadata {
        Metadata::new(self.0.into_iter().chain([(name.into(), vec![value.into()])]))
    }

    /// The same headers, but for the tags.
    pub fn without_tags(&self) -> Metadata {
        Metadata(self.0.iter().filter(|it| it.0 != shardwright_api::TAGS_HEADER).cloned().collect())
    }

    /// The same headers, with these tags as a server would send them.
    pub fn with_tags(&self, tags: &shardwright_api::Tags) -> Metadata {
        let rest = self.without_tags();
        match tags.is_empty() {
            true => rest,
            false => rest.with(shardwright_api::TAGS_HEADER, &shardwright_api::tags_header(tags)),
        }
    }

    /// The headers with which to begin an upload in parts. An object's checksum becomes a request for its
    /// algorithm.
    pub fn for_upload(&self) -> Metadata {
        let convert = |(name, values): &Field| match name.strip_prefix("x-amz-checksum-") {
            None | Some("type") => (name.clone(), values.clone()),
            Some(algorithm) => {
                ("x-amz-checksum-algorithm".into(), vec![algorithm.to_uppercase().into()])
            }
        };
        Metadata::new(self.0.iter().map(convert))
    }

    /// Each header gets one line, since a store may refuse a second.
    pub(crate) fn add_to(&self, mut request: Request) -> Request {
        request.headers.extend(self.joined().map(|(name, value)| (name.clone().into(), value)));
        request
    }

    fn joined(&self) -> impl Iterator<Item = (&String, Vec<u8>)> {
        self.0.iter().map(|(name, values)| (name, values.join(&b',')))
    }
}

/// Headers as text, with one character for each byte.
type Latin1 = BTreeMap<String, Vec<String>>;

impl From<Metadata> for Latin1 {
    fn from(Metadata(headers): Metadata) -> Latin1 {
        let text = |value: Vec<u8>| value.into_iter().map(char::from).collect();
        headers.into_iter().map(|(name, all)| (name, all.into_iter().map(text).collect())).collect()
    }
}

impl TryFrom<Latin1> for Metadata {
    type Error = std::char::TryFromCharError;

    fn try_from(headers: Latin1) -> Result<Metadata, Self::Error> {
        let bytes = |value: String| value.chars().map(u8::try_from).collect();
        let field = |(name, all): (String, Vec<String>)| {
            Ok((name, all.into_iter().map(bytes).collect::<Result<_, Self::Error>>()?))
        };
        let fields = headers.into_iter().map(field).collect::<Result<Vec<_>, Self::Error>>()?;
        Ok(Metadata::new(fields.into_iter()))
    }
}

/// A header that is repeated equals its values joined with commas, which is how S3 keeps it.
impl PartialEq for Metadata {
    fn eq(&self, other: &Metadata) -> bool {
        self.0 == other.0 || self.differences(other).next().is_none()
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
        let Some(mut answer) = answer else { return Ok(None) };
        self.add_tags(bucket, key, None, &mut answer).await?;
        Ok(Some((describe(&answer)?, answer.metadata())))
    }

    /// Like [`Client::head`], but it never waits, and says when a rule will expire the object, in seconds since 1970.
    pub async fn head_with_expiry(
        &self,
        bucket: &str,
        key: &str,
    ) -> Result<Option<(Info, Option<i64>)>> {
        let answer = self.find(&without_waiting(Method::HEAD, bucket, key)?).await?;
        let Some(answer) = answer else { return Ok(None) };
        let date = |text: String| OffsetDateTime::parse(text.split('"').nth(1)?, &Rfc2822).ok();
        let expiry = answer.header("x-amz-expiration").and_then(date);
        Ok(Some((describe(&answer)?, expiry.map(OffsetDateTime::unix_timestamp))))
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
            Ok(mut answer) if part.is_none() => {
                self.add_tags(bucket, key, None, &mut answer).await?;
                Download::new(answer).map(Some)
            }
            answer => Download::new(answer?).map(Some),
        }
    }

    /// The length of one of the parts that an object was uploaded in.
    pub async fn part_size(&self, bucket: &str, key: &str, part: u16) -> Result<u64> {
        self.size_of_part(without_waiting(Method::HEAD, bucket, key)?, part).await
    }

    pub(crate) async fn size_of_part(&self, head: Request, part: u16) -> Result<u64> {
        let size =
            self.route.exchange(&head.param("partNumber", part)).await?.header("content-length");
        size.ok_or_else(|| Error::malformed("it does not give the part's size"))
    }

    /// Writes a value with these headers. The store refuses it unless its bytes have this MD5.
    pub async fn put_with_metadata(
        &self,
        bucket: &str,
        key: &str,
        (value, md5): (Payload, [u8; 16]),
        metadata: &Metadata,
        condition: Condition,
    ) -> Result<Written> {
        let request = metadata
            .add_to(Request::object(Method::PUT, bucket, key)?)
            .header_if("content-md5", Some(base64_simd::STANDARD.encode_to_string(md5)));
        let answer = self.route.exchange(&conditional(request.payload(value), condition)).await?;
        match answer.etag().is_empty() {
            true => Err(Error::malformed("it has no ETag, so it is not from an S3 store")),
            false => Ok(Written {
                position: answer.position(),
                etag: answer.etag(),
                version_id: answer.version_id(),
            }),
        }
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
/// It gets no earlier version during a restore.
fn without_waiting(method: Method, bucket: &str, key: &str) -> Result<Request> {
    let request = Request::object(method, bucket, key)?.header_if("prefer", Some("wait=0"));
    Ok(request.header_if(shardwright_api::AS_STORED_HEADER, Some(true)))
}
