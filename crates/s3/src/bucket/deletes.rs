//! DeleteObjects: many deletes that share one record, each with its own condition and result.

use futures::future::try_join_all;
use s3s::dto::{
    DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, ObjectIdentifier, {self},
};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{Condition, Key, Position, Refusal, Service};

use crate::auth::access;
use crate::auth::caller::Caller;
use crate::limits::{MAX_KEY_BYTES, MAX_KEYS};
use crate::object::deletion::Deletion;
use crate::object::{conditions, version};
use crate::reply::error::from_service;
use crate::write::writer::Writer;

/// The answer, and the position of the last delete that took effect.
pub async fn delete_objects(
    service: &dyn Service,
    (caller, writer): (&Caller, Writer),
    may_bypass: bool,
    input: DeleteObjectsInput,
) -> S3Result<(DeleteObjectsOutput, Option<Position>)> {
    let DeleteObjectsInput { bucket, delete: dto::Delete { objects, quiet }, .. } = input;
    if !(1..=MAX_KEYS).contains(&objects.len()) {
        return Err(s3_error!(MalformedXML, "a request deletes 1 to {MAX_KEYS} keys"));
    }
    let (mut deleted, mut errors) = (Vec::new(), Vec::new());
    let (mut prepared, mut asked) = (Vec::new(), Vec::new());
    for object in objects {
        match condition(&object)
            .and_then(|it| {
                access::authorise_delete(caller, &bucket, &object.key, object.e_tag.is_some())?;
                Ok(it)
            })
            .and_then(|it| Ok((it, version::parse(object.version_id.as_deref())?)))
        {
            Ok((condition, id)) => {
                let key = Key { bucket: bucket.clone(), key: object.key.clone() };
                prepared.push(Deletion::prepare((key, id), condition, may_bypass));
                asked.push(object);
            }
            Err(error) => errors.push(failed(object, &error)),
        }
    }

    let (deletions, commands): (Vec<_>, _) = prepared.into_iter().unzip();
    writer.claim(service, &bucket).await.map_err(from_service)?;
    let results = writer.commit_all(service, commands).await.map_err(from_service)?;
    if !results.is_empty() && results.iter().all(|result| *result == Err(Refusal::NoSuchBucket)) {
        return Err(from_service(Refusal::NoSuchBucket.into()));
    }
    if results.contains(&Err(Refusal::TooLate)) {
        return Err(from_service(Refusal::TooLate.into()));
    }
    let last = results.iter().flatten().map(|receipt| receipt.position).max();
    let markers =
        deletions.iter().zip(&results).map(|(it, result)| it.marker(service, result.ok()));
    let markers = try_join_all(Vec::from_iter(markers)).await?;
    let outcomes = results.into_iter().zip(markers);
    for ((object, deletion), (result, marker)) in asked.into_iter().zip(deletions).zip(outcomes) {
        match result {
            Err(refusal) if !deletion.forgives(refusal) => {
                errors.push(failed(object, &from_service(refusal.into())));
            }
            _ if quiet == Some(true) => {}
            _ => deleted.push(DeletedObject {
                key: Some(object.key),
                version_id: object.version_id,
                delete_marker: marker.map(|_| true),
                delete_marker_version_id: marker.map(|id| id.to_string()),
            }),
        }
    }
    let (deleted, errors) = (Some(deleted), Some(errors));
    Ok((DeleteObjectsOutput { deleted, errors, request_charged: None }, last))
}

fn condition(object: &ObjectIdentifier) -> S3Result<Condition> {
    if !(1..=MAX_KEY_BYTES).contains(&object.key.len()) {
        return Err(s3_error!(InvalidArgument, "a key has 1 to {MAX_KEY_BYTES} bytes"));
    }
    let tag = object.e_tag.as_ref().map(|tag| tag.as_strong().unwrap_or_default());
    let modified = object.last_modified_time.clone().map(time::OffsetDateTime::from);
    let size = object.size.map(u64::try_from).transpose();
    let size = size.map_err(|_| s3_error!(InvalidArgument, "a size cannot be negative"))?;
    conditions::narrowed(conditions::of_tags(tag, None)?, size, modified.map(Into::into))
}

fn failed(object: ObjectIdentifier, error: &S3Error) -> dto::Error {
    dto::Error {
        key: Some(object.key),
        version_id: object.version_id,
        code: Some(error.code().as_str().into()),
        message: error.message().map(Into::into),
    }
}
