//! The operations that speak XML: buckets and listings. `s3s` routes, parses and answers them, and
//! says NotImplemented for each method that is not written here. Requests reach it already
//! authenticated, with their bodies verified.

use std::sync::Arc;

use async_trait::async_trait;
use base64_simd::URL_SAFE_NO_PAD as TOKEN;
use percent_encoding::utf8_percent_encode;
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};
use shardwright_api::{
    BucketSetting, Change, Command, Error, Info, ListRequest, Listing, Position, Refusal, Service,
};

use crate::caller::Caller;
use crate::error::from_service;
use crate::query::ESCAPED_IN_PATH;
use crate::reply;

const MAX_KEYS: i32 = 1000;
/// S3's first region, whose old habits clients rely on.
const CLASSIC_REGION: &str = "us-east-1";

pub struct Buckets {
    pub service: Arc<dyn Service>,
    pub region: String,
}

#[async_trait]
impl S3 for Buckets {
    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> S3Result<S3Response<CreateBucketOutput>> {
        let CreateBucketInput { bucket, create_bucket_configuration, acl, .. } = request.input;
        self.check_configuration(create_bucket_configuration.unwrap_or_default())?;
        let output = CreateBucketOutput { location: Some(format!("/{bucket}")) };
        let create = Command::CreateBucket { bucket: bucket.clone() };
        let response = match self.service.execute(create).await {
            Ok(position) => at(position, output),
            Err(Error::Refused(Refusal::BucketExists)) if self.region == CLASSIC_REGION => {
                S3Response::new(output)
            }
            Err(error) => return Err(from_service(error)),
        };
        if acl.is_some_and(|acl| acl.as_str() == BucketCannedACL::PUBLIC_READ) {
            let open = Change::Configure { bucket, setting: BucketSetting::Public(true) };
            // The bucket has been made, so this is no longer a refusal.
            let failed = |why| s3_error!(ServiceUnavailable, "the bucket may not be open: {why}");
            self.service.change(open).await.map_err(failed)?;
        }
        Ok(response)
    }

    async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> S3Result<S3Response<DeleteBucketOutput>> {
        let command = Command::DeleteBucket { bucket: request.input.bucket };
        Ok(at(self.service.execute(command).await.map_err(from_service)?, DeleteBucketOutput {}))
    }

    async fn head_bucket(
        &self,
        request: S3Request<HeadBucketInput>,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        self.list(ListRequest { bucket: request.input.bucket, ..Default::default() }).await?;
        let bucket_region = Some(self.region.clone());
        Ok(S3Response::new(HeadBucketOutput { bucket_region, ..Default::default() }))
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> S3Result<S3Response<GetBucketLocationOutput>> {
        self.list(ListRequest { bucket: request.input.bucket, ..Default::default() }).await?;
        let location_constraint =
            (self.region != CLASSIC_REGION).then(|| self.region.clone().into());
        Ok(S3Response::new(GetBucketLocationOutput { location_constraint }))
    }

    async fn list_buckets(
        &self,
        request: S3Request<ListBucketsInput>,
    ) -> S3Result<S3Response<ListBucketsOutput>> {
        let ListBucketsInput { prefix, continuation_token, max_buckets, .. } = request.input;
        let after = continuation_token.as_deref().map(from_token).transpose()?.unwrap_or_default();
        let limit = match max_buckets.unwrap_or(i32::MAX) {
            limit @ 1.. => limit as usize,
            _ => return Err(s3_error!(InvalidArgument, "max-buckets must be at least 1")),
        };
        let mut buckets = self.service.buckets().await.map_err(from_service)?;
        let caller = request.extensions.get::<Caller>().unwrap_or(&Caller::Anyone);
        buckets.retain(|bucket| caller.may_read(&bucket.name));
        buckets.retain(|b| b.name > after && b.name.starts_with(prefix.as_deref().unwrap_or("")));
        let next =
            (buckets.len() > limit).then(|| TOKEN.encode_to_string(&buckets[limit - 1].name));
        let buckets = buckets.into_iter().take(limit).map(|bucket| Bucket {
            name: Some(bucket.name),
            creation_date: Some(reply::time(bucket.created_ms).into()),
            bucket_region: Some(self.region.clone()),
        });
        Ok(S3Response::new(ListBucketsOutput {
            buckets: Some(buckets.collect()),
            continuation_token: next,
            owner: Some(owner()),
            prefix,
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let input = request.input;
        let encode = encoder(input.encoding_type.as_ref())?;
        let listing = self.list(page_wanted(&input)?).await?;
        let owner = (input.fetch_owner == Some(true)).then(owner);
        let key_count = (listing.objects.len() + listing.prefixes.len()) as i32;
        let objects = listing.objects.into_iter();
        let objects = objects.map(|(key, info)| listed(encode(key), &info, owner.clone()));
        let prefixes = listing.prefixes.into_iter();
        let prefixes = prefixes.map(|prefix| CommonPrefix { prefix: Some(encode(prefix)) });
        Ok(S3Response::new(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: Some(encode(input.prefix.unwrap_or_default())),
            delimiter: input.delimiter.filter(|delimiter| !delimiter.is_empty()).map(encode),
            start_after: input.start_after.map(encode),
            encoding_type: input.encoding_type,
            max_keys: Some(input.max_keys.unwrap_or(MAX_KEYS)),
            key_count: Some(key_count),
            continuation_token: input.continuation_token,
            is_truncated: Some(listing.next.is_some()),
            next_continuation_token: listing.next.map(|next| TOKEN.encode_to_string(next)),
            contents: Some(objects.collect()),
            common_prefixes: Some(prefixes.collect()),
            ..Default::default()
        }))
    }
}

impl Buckets {
    /// With a limit of zero, this only checks that the bucket exists.
    async fn list(&self, mut request: ListRequest) -> S3Result<Listing> {
        let wanted = request.limit > 0;
        request.limit = request.limit.max(1);
        let listing = self.service.list(&request).await.map_err(from_service)?;
        Ok(if wanted { listing } else { Listing::default() })
    }

    fn check_configuration(&self, configuration: CreateBucketConfiguration) -> S3Result<()> {
        if configuration.bucket.is_some() || configuration.location.is_some() {
            return Err(s3_error!(NotImplemented, "directory buckets are not supported"));
        }
        match configuration.location_constraint {
            Some(region) if !["", &self.region].contains(&region.as_str()) => {
                Err(s3_error!(InvalidLocationConstraint, "this cluster is in {}", self.region))
            }
            _ => Ok(()),
        }
    }
}

fn page_wanted(input: &ListObjectsV2Input) -> S3Result<ListRequest> {
    let limit = input.max_keys.unwrap_or(MAX_KEYS).min(MAX_KEYS).try_into();
    Ok(ListRequest {
        bucket: input.bucket.clone(),
        prefix: input.prefix.clone().unwrap_or_default(),
        delimiter: input.delimiter.clone().unwrap_or_default(),
        after: match input.continuation_token.as_deref() {
            None | Some("") => input.start_after.clone().unwrap_or_default(),
            Some(token) => from_token(token)?,
        },
        limit: limit.map_err(|_| s3_error!(InvalidArgument, "max-keys cannot be negative"))?,
    })
}

fn from_token(token: &str) -> S3Result<String> {
    let after = TOKEN.decode_to_vec(token).ok().and_then(|bytes| String::from_utf8(bytes).ok());
    after.ok_or_else(|| s3_error!(InvalidArgument, "the continuation token is not valid"))
}

/// How to write keys, some of which XML cannot carry as they are.
fn encoder(encoding: Option<&EncodingType>) -> S3Result<fn(String) -> String> {
    match encoding.map(EncodingType::as_str) {
        None => Ok(|key| key),
        Some("url") => Ok(|key| utf8_percent_encode(&key, ESCAPED_IN_PATH).to_string()),
        Some(_) => Err(s3_error!(InvalidArgument, "the only encoding-type is url")),
    }
}

fn listed(key: String, info: &Info, owner: Option<Owner>) -> Object {
    Object {
        key: Some(key),
        size: Some(info.size as i64),
        e_tag: Some(ETag::Strong(info.attributes.etag.to_string())),
        last_modified: Some(reply::time(info.modified_ms).into()),
        storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
        owner,
        ..Default::default()
    }
}

/// There is one account, and it owns everything.
pub fn owner() -> Owner {
    Owner { id: Some("shardwright".into()), display_name: Some("shardwright".into()) }
}

fn at<T>(position: Position, output: T) -> S3Response<T> {
    let mut response = S3Response::new(output);
    response.headers.insert(reply::POSITION, position.into());
    response
}
