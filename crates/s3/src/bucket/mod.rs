//! The operations whose requests or answers are XML: buckets and listings. `s3s` routes, parses and
//! answers them, and says NotImplemented for each method that is not written here. Requests reach
//! it already authenticated, with their bodies verified.

pub mod config;
mod cors;
mod deletes;
mod lifecycle;
pub mod listing;
pub mod modes;
pub mod notification;
pub mod object_acl;
pub mod owner;
pub mod policy;
pub mod quota;
pub mod version_listing;
mod versioning;

use std::sync::Arc;

use async_trait::async_trait;
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};
use shardwright_api::{Command, Error, Key, Name, Position, Refusal, Service};

use self::listing::{check_bucket, from_token, token};
use self::owner::owner;
use crate::auth::caller::Caller;
use crate::auth::tenure;
use crate::object::lock::{
    Subject, {self},
};
use crate::object::tags::OfNewBucket;
use crate::object::{tags, version};
use crate::reply;
use crate::reply::error::from_service;
use crate::write::writer::{Admin, Writer};

/// S3's first region. Clients rely on its special cases, such as an empty location constraint.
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
        let admin = Admin::of(&request)?;
        let tags =
            request.extensions.get().map(|OfNewBucket(tags)| tags.clone()).unwrap_or_default();
        let CreateBucketInput {
            bucket,
            create_bucket_configuration,
            acl,
            object_lock_enabled_for_bucket,
            ..
        } = request.input;
        self.check_configuration(create_bucket_configuration.unwrap_or_default())?;
        if bucket.contains(".-") || bucket.contains("-.") {
            return Err(s3_error!(InvalidBucketName, "a hyphen cannot be next to a dot"));
        }
        let output = CreateBucketOutput { location: Some(format!("/{bucket}")) };
        let is_public =
            acl.as_ref().is_some_and(|acl| acl.as_str() == BucketCannedACL::PUBLIC_READ);
        let create = match object_lock_enabled_for_bucket {
            has_locks if !tags.is_empty() => Command::CreateTaggedBucket {
                bucket: bucket.clone(),
                is_public,
                has_locks: has_locks == Some(true),
                tags: tags.clone(),
            },
            Some(true) => Command::CreateLockedBucket { bucket: bucket.clone(), is_public },
            _ => Command::CreateBucket { bucket: bucket.clone(), is_public },
        };
        // Clients routinely create a bucket that exists, and S3 answers success in `us-east-1`.
        // Such a request changes nothing, so it must fail if it names an ACL or tags that the bucket lacks.
        let is_repeat = |refusal| match refusal {
            Refusal::BucketExists => true,
            Refusal::BucketHasOtherAcl => acl.is_none(),
            _ => false,
        };
        match admin.administer(&*self.service, create).await {
            Ok(position) => Ok(at(position, output)),
            Err(Error::Refused(refusal)) if self.region == CLASSIC_REGION && is_repeat(refusal) => {
                if !tags.is_empty() && config::current(&*self.service, &bucket).await?.tags != tags
                {
                    let hint =
                        "the bucket exists without these tags; put them with PutBucketTagging";
                    return Err(s3_error!(BucketAlreadyOwnedByYou, "{hint}"));
                }
                Ok(S3Response::new(output))
            }
            Err(error) => Err(from_service(error)),
        }
    }

    async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> S3Result<S3Response<DeleteBucketOutput>> {
        let admin = Admin::of(&request)?;
        let command = Command::DeleteBucket { bucket: request.input.bucket };
        let position = admin.administer(&*self.service, command).await.map_err(from_service)?;
        Ok(at(position, DeleteBucketOutput {}))
    }

    async fn head_bucket(
        &self,
        request: S3Request<HeadBucketInput>,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        let buckets = self.service.buckets().await.map_err(from_service)?;
        let bucket = buckets.iter().find(|it| it.name == request.input.bucket);
        let bucket = bucket.ok_or_else(|| from_service(Refusal::NoSuchBucket.into()))?;
        let bucket_region = Some(self.region.clone());
        let mut answer = S3Response::new(HeadBucketOutput { bucket_region, ..Default::default() });
        answer.headers.insert(reply::POSITION, bucket.created_at.0.into());
        Ok(answer)
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> S3Result<S3Response<GetBucketLocationOutput>> {
        check_bucket(&*self.service, request.input.bucket).await?;
        let location_constraint =
            (self.region != CLASSIC_REGION).then(|| self.region.clone().into());
        Ok(S3Response::new(GetBucketLocationOutput { location_constraint }))
    }

    async fn list_buckets(
        &self,
        request: S3Request<ListBucketsInput>,
    ) -> S3Result<S3Response<ListBucketsOutput>> {
        let caller = Caller::of(&request).clone();
        let ListBucketsInput { prefix, continuation_token, max_buckets, .. } = request.input;
        let after = continuation_token.as_deref().map(from_token).transpose()?.unwrap_or_default();
        let limit = match max_buckets.unwrap_or(i32::MAX) {
            limit @ 1.. => limit as usize,
            _ => return Err(s3_error!(InvalidArgument, "max-buckets must be at least 1")),
        };
        let mut buckets = tenure::readable(&*self.service, &caller).await?;
        buckets.retain(|b| b.name > after && b.name.starts_with(prefix.as_deref().unwrap_or("")));
        let next = (buckets.len() > limit).then(|| token(&buckets[limit - 1].name));
        let now = self.service.known_time().await.map_err(from_service)?;
        let buckets = buckets.into_iter().take(limit).map(|bucket| Bucket {
            name: Some(bucket.name),
            creation_date: Some(reply::time(now.at_most(bucket.created_ms)).into()),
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
        listing::v2(&*self.service, request.input).await.map(S3Response::new)
    }

    async fn list_objects(
        &self,
        request: S3Request<ListObjectsInput>,
    ) -> S3Result<S3Response<ListObjectsOutput>> {
        listing::v1(&*self.service, request.input).await.map(S3Response::new)
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        Ok(
            match deletes::delete_objects(
                &*self.service,
                (&Caller::of(&request).clone(), Writer::of(&request)),
                lock::may_bypass(Caller::of(&request), &request.input.bucket, &request.headers),
                request.input,
            )
            .await?
            {
                (output, Some(position)) => at(position, output),
                (output, None) => S3Response::new(output),
            },
        )
    }

    async fn get_object_retention(
        &self,
        request: S3Request<GetObjectRetentionInput>,
    ) -> S3Result<S3Response<GetObjectRetentionOutput>> {
        let writer = Writer::of(&request);
        let GetObjectRetentionInput { bucket, key, version_id, .. } = request.input;
        let retention = Some(self.subject(writer, bucket, key, version_id).retention().await?);
        Ok(S3Response::new(GetObjectRetentionOutput { retention }))
    }

    async fn put_object_retention(
        &self,
        request: S3Request<PutObjectRetentionInput>,
    ) -> S3Result<S3Response<PutObjectRetentionOutput>> {
        let caller = Caller::of(&request).clone();
        let writer = Writer::of(&request);
        let PutObjectRetentionInput { bucket, key, version_id, retention, .. } = request.input;
        let subject = self.subject(writer, bucket, key, version_id);
        Ok(at(subject.retain(&caller, &request.headers, retention).await?, Default::default()))
    }

    async fn get_object_legal_hold(
        &self,
        request: S3Request<GetObjectLegalHoldInput>,
    ) -> S3Result<S3Response<GetObjectLegalHoldOutput>> {
        let writer = Writer::of(&request);
        let GetObjectLegalHoldInput { bucket, key, version_id, .. } = request.input;
        let legal_hold = Some(self.subject(writer, bucket, key, version_id).legal_hold().await?);
        Ok(S3Response::new(GetObjectLegalHoldOutput { legal_hold }))
    }

    async fn put_object_legal_hold(
        &self,
        request: S3Request<PutObjectLegalHoldInput>,
    ) -> S3Result<S3Response<PutObjectLegalHoldOutput>> {
        let caller = Caller::of(&request).clone();
        let writer = Writer::of(&request);
        let PutObjectLegalHoldInput { bucket, key, version_id, legal_hold, .. } = request.input;
        let position =
            self.subject(writer, bucket, key, version_id).hold(&caller, legal_hold).await?;
        Ok(at(position, Default::default()))
    }

    async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> S3Result<S3Response<GetObjectTaggingOutput>> {
        let GetObjectTaggingInput { bucket, key, version_id, .. } = request.input;
        let name = Name::of(Key { bucket, key }, version::parse(version_id.as_deref())?);
        let info = self.service.head(&name).await.map_err(from_service)?;
        let version_id = info.version.map(|version| version.id.to_string());
        Ok(S3Response::new(GetObjectTaggingOutput {
            tag_set: tags::to_xml(&info.attributes.tags),
            version_id,
        }))
    }

    async fn put_object_tagging(
        &self,
        request: S3Request<PutObjectTaggingInput>,
    ) -> S3Result<S3Response<PutObjectTaggingOutput>> {
        let writer = Writer::of(&request);
        let PutObjectTaggingInput { bucket, key, version_id, tagging, .. } = request.input;
        let tags = tags::from_xml(tagging.tag_set, tags::MOST_ON_OBJECT)?;
        let (position, version_id) =
            self.subject(writer, bucket, key, version_id).tag(tags).await?;
        Ok(at(position, PutObjectTaggingOutput { version_id }))
    }

    async fn delete_object_tagging(
        &self,
        request: S3Request<DeleteObjectTaggingInput>,
    ) -> S3Result<S3Response<DeleteObjectTaggingOutput>> {
        let writer = Writer::of(&request);
        let DeleteObjectTaggingInput { bucket, key, version_id, .. } = request.input;
        let (position, version_id) =
            self.subject(writer, bucket, key, version_id).tag(Default::default()).await?;
        Ok(at(position, DeleteObjectTaggingOutput { version_id }))
    }

    async fn get_object_acl(
        &self,
        request: S3Request<GetObjectAclInput>,
    ) -> S3Result<S3Response<GetObjectAclOutput>> {
        let key = self
            .existing(request.input.bucket, request.input.key, request.input.version_id)
            .await?;
        let owner = Some(owner());
        let grants = Some(object_acl::grants(&*self.service, &key).await?);
        Ok(S3Response::new(GetObjectAclOutput { owner, grants, request_charged: None }))
    }

    async fn put_object_acl(
        &self,
        request: S3Request<PutObjectAclInput>,
    ) -> S3Result<S3Response<PutObjectAclOutput>> {
        let key = self
            .existing(request.input.bucket, request.input.key, request.input.version_id)
            .await?;
        if let Some(asked) = request.input.access_control_policy {
            object_acl::check_document(&*self.service, &key, asked).await?;
        }
        Ok(S3Response::new(Default::default()))
    }
}

impl Buckets {
    fn subject(
        &self,
        writer: Writer,
        bucket: String,
        key: String,
        version_id: Option<String>,
    ) -> Subject<'_> {
        Subject { service: &*self.service, writer, key: Key { bucket, key }, version_id }
    }

    async fn existing(&self, bucket: String, key: String, id: Option<String>) -> S3Result<Key> {
        let key = Key { bucket, key };
        let name = Name::of(key.clone(), version::parse(id.as_deref())?);
        self.service.head(&name).await.map_err(from_service)?;
        Ok(key)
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

fn at<T>(position: Position, output: T) -> S3Response<T> {
    let mut response = S3Response::new(output);
    response.headers.insert(reply::POSITION, position.0.into());
    response
}
