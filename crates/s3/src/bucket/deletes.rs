//! DeleteObjects: many deletes that share one record, each with its own condition and result.

use s3s::dto::{self, DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, ObjectIdentifier};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{Command, Condition, Grantee, Key, Position, Refusal, Service};

use crate::object::conditions;
use crate::reply::error::from_service;
use crate::version::check_version;

const MAX_KEYS: usize = 1000;
const MAX_KEY_BYTES: usize = 1024;

/// The answer, and the position of the last delete that took effect.
pub async fn delete_objects(
    service: &dyn Service,
    by: Option<Grantee>,
    input: DeleteObjectsInput,
) -> S3Result<(DeleteObjectsOutput, Option<Position>)> {
    let DeleteObjectsInput { bucket, delete: dto::Delete { objects, quiet }, .. } = input;
    if !(1..=MAX_KEYS).contains(&objects.len()) {
        return Err(s3_error!(MalformedXML, "a request deletes 1 to {MAX_KEYS} keys"));
    }
    let (mut deleted, mut errors) = (Vec::new(), Vec::new());
    let (mut commands, mut asked) = (Vec::new(), Vec::new());
    for object in objects {
        match condition(&object) {
            Ok(condition) => {
                let key = Key { bucket: bucket.clone(), key: object.key.clone() };
                asked.push((object, conditions::allows_missing_key(&condition)));
                commands.push(Command::Delete { key, condition }.by(by.clone()));
            }
            Err(error) => errors.push(failed(object, &error)),
        }
    }

    let results = service.execute_all(commands).await.map_err(from_service)?;
    if !results.is_empty() && results.iter().all(|result| *result == Err(Refusal::NoSuchBucket)) {
        return Err(from_service(Refusal::NoSuchBucket.into()));
    }
    let last = results.iter().flatten().max().copied();
    for ((object, allows_missing_key), result) in asked.into_iter().zip(results) {
        match result {
            Err(refusal) if !(allows_missing_key && refusal == Refusal::NoSuchKey) => {
                errors.push(failed(object, &from_service(refusal.into())));
            }
            _ if quiet == Some(true) => {}
            _ => deleted.push(DeletedObject {
                key: Some(object.key),
                version_id: object.version_id,
                ..Default::default()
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
    check_version(object.version_id.as_deref())?;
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
