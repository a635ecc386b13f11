//! S3's two ways to list a bucket's objects. They differ only in the names of their fields.

use base64_simd::URL_SAFE_NO_PAD as TOKEN;
use percent_encoding::utf8_percent_encode;
use s3s::dto::*;
use s3s::{S3Result, s3_error};
use shardwright_api::{Error, Key, ListRequest, Listing, Name, Refusal, Service};

use super::owner::owner;
use crate::reply;
use crate::reply::document::xml_carries;
use crate::reply::error::from_service;
use crate::request::query::ESCAPED_IN_PATH;

const MAX_KEYS: i32 = 1000;

pub async fn v1(service: &dyn Service, input: ListObjectsInput) -> S3Result<ListObjectsOutput> {
    let ListObjectsInput { bucket, prefix, delimiter, marker, max_keys, encoding_type, .. } = input;
    let request = request(bucket, prefix, delimiter, marker, max_keys)?;
    let encode = encoder(encoding_type.as_ref().map(EncodingType::as_str))?;
    let page = Page::fetch(service, &request, encode, Some(owner())).await?;
    // Some clients decode this one field, and others do not. So it is left as it is wherever that
    // is right for both.
    let is_plain = request.prefix.chars().all(|c| !matches!(c, '%' | '+') && xml_carries(c));
    Ok(ListObjectsOutput {
        name: Some(request.bucket),
        prefix: Some(if is_plain { request.prefix } else { encode(request.prefix) }),
        delimiter: page.delimiter,
        marker: Some(encode(request.after)),
        encoding_type,
        max_keys: max_keys.or(Some(MAX_KEYS)),
        is_truncated: Some(page.next.is_some()),
        next_marker: page.next.map(encode),
        contents: Some(page.objects),
        common_prefixes: Some(page.prefixes),
        ..Default::default()
    })
}

pub async fn v2(service: &dyn Service, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
    let after = match input.continuation_token.as_deref() {
        None | Some("") => input.start_after.clone(),
        Some(token) => Some(from_token(token)?),
    };
    let request = request(input.bucket, input.prefix, input.delimiter, after, input.max_keys)?;
    let encode = encoder(input.encoding_type.as_ref().map(EncodingType::as_str))?;
    let owner = (input.fetch_owner == Some(true)).then(owner);
    let page = Page::fetch(service, &request, encode, owner).await?;
    Ok(ListObjectsV2Output {
        name: Some(request.bucket),
        prefix: Some(encode(request.prefix)),
        delimiter: page.delimiter,
        start_after: input.start_after.map(encode),
        encoding_type: input.encoding_type,
        max_keys: input.max_keys.or(Some(MAX_KEYS)),
        key_count: Some((page.objects.len() + page.prefixes.len()) as i32),
        continuation_token: input.continuation_token,
        is_truncated: Some(page.next.is_some()),
        next_continuation_token: page.next.as_deref().map(token),
        contents: Some(page.objects),
        common_prefixes: Some(page.prefixes),
        ..Default::default()
    })
}

/// Succeeds if the bucket exists now. It asks for a key that cannot exist, and so passes no others.
pub async fn check_bucket(service: &dyn Service, bucket: String) -> S3Result<()> {
    match service.head(&Name::Key(Key { bucket, key: String::new() })).await {
        Ok(_) | Err(Error::Refused(Refusal::NoSuchKey)) => Ok(()),
        Err(error) => Err(from_service(error)),
    }
}

pub fn request(
    bucket: String,
    prefix: Option<String>,
    delimiter: Option<String>,
    after: Option<String>,
    max_keys: Option<i32>,
) -> S3Result<ListRequest> {
    let [prefix, delimiter, after] = [prefix, delimiter, after].map(Option::unwrap_or_default);
    let limit = max_keys.unwrap_or(MAX_KEYS).min(MAX_KEYS).try_into();
    let limit = limit.map_err(|_| s3_error!(InvalidArgument, "max-keys cannot be negative"))?;
    Ok(ListRequest { bucket, prefix, delimiter, after, limit })
}

/// What the two answers have in common. All but `next` is encoded.
struct Page {
    objects: Vec<Object>,
    prefixes: Vec<CommonPrefix>,
    delimiter: Option<String>,
    next: Option<String>,
}

impl Page {
    async fn fetch(
        service: &dyn Service,
        request: &ListRequest,
        encode: Encoder,
        owner: Option<Owner>,
    ) -> S3Result<Page> {
        let Listing { objects, prefixes, next } = match request.limit {
            0 => {
                check_bucket(service, request.bucket.clone()).await.map(|()| Listing::default())?
            }
            _ => service.list(request).await.map_err(from_service)?,
        };
        let objects = objects.into_iter().map(|(key, info)| Object {
            key: Some(encode(key)),
            size: Some(info.size as i64),
            e_tag: Some(ETag::Strong(info.attributes.etag.to_string())),
            last_modified: Some(reply::exact_time(info.modified.earliest_ms()).into()),
            storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
            owner: owner.clone(),
            ..Default::default()
        });
        let prefixes = prefixes.into_iter().map(|name| CommonPrefix { prefix: Some(encode(name)) });
        let delimiter = (!request.delimiter.is_empty()).then(|| encode(request.delimiter.clone()));
        Ok(Page { objects: objects.collect(), prefixes: prefixes.collect(), delimiter, next })
    }
}

/// The continuation token for what comes after this name.
pub fn token(after: &str) -> String {
    TOKEN.encode_to_string(after)
}

pub fn from_token(token: &str) -> S3Result<String> {
    let after = TOKEN.decode_to_vec(token).ok().and_then(|bytes| String::from_utf8(bytes).ok());
    after.ok_or_else(|| s3_error!(InvalidArgument, "the continuation token is not valid"))
}

/// How to write keys, some of which XML cannot carry as they are.
pub type Encoder = fn(String) -> String;

pub fn encoder(encoding: Option<&str>) -> S3Result<Encoder> {
    match encoding {
        None => Ok(|key| key),
        Some("url") => Ok(|key| utf8_percent_encode(&key, ESCAPED_IN_PATH).to_string()),
        Some(_) => Err(s3_error!(InvalidArgument, "the only encoding-type is url")),
    }
}
