//! A bucket's `?versioning` and `?object-lock`, as S3 writes them.

use hyper::StatusCode;
use s3s::dto::{
    BucketVersioningStatus as Status, MFADelete, ObjectLockConfiguration, ObjectLockEnabled,
    ObjectLockRule, VersioningConfiguration, {self},
};
use s3s::{S3Result, s3_error};
use shardwright_api::{DefaultRetention, Period, RetentionMode, Versioning};

use crate::reply::error::custom;

pub fn from_xml(document: VersioningConfiguration) -> S3Result<Versioning> {
    if document.mfa_delete.is_some_and(|it| it.as_str() != MFADelete::DISABLED) {
        return Err(s3_error!(NotImplemented, "MFA delete is not supported"));
    }
    match document.status.as_ref().map(Status::as_str) {
        Some(Status::ENABLED) => Ok(Versioning::Enabled),
        Some(Status::SUSPENDED) => Ok(Versioning::Suspended),
        _ => Err(s3_error!(MalformedXML, "the Status is Enabled or Suspended")),
    }
}

/// A bucket that has never had versioning has no status.
pub fn status(versioning: Versioning) -> Option<Status> {
    let status = if versioning.is_enabled() { Status::ENABLED } else { Status::SUSPENDED };
    (versioning != Versioning::Off).then(|| Status::from_static(status))
}

pub fn locks_from_xml(document: ObjectLockConfiguration) -> S3Result<Versioning> {
    if document.object_lock_enabled.is_none_or(|it| it.as_str() != ObjectLockEnabled::ENABLED) {
        return Err(s3_error!(MalformedXML, "ObjectLockEnabled must be Enabled"));
    }
    let default = document.rule.map(|rule| rule.default_retention.unwrap_or_default());
    default.map(default_from_xml).transpose().map(Versioning::Locked)
}

fn default_from_xml(default: dto::DefaultRetention) -> S3Result<DefaultRetention> {
    let mode = default.mode.and_then(|mode| RetentionMode::named(mode.as_str()));
    let mode =
        mode.ok_or_else(|| s3_error!(MalformedXML, "the Mode is GOVERNANCE or COMPLIANCE"))?;
    let period = match (default.days, default.years) {
        (Some(days @ 1..=36_500), None) => Period::Days(days as u16),
        (None, Some(years @ 1..=100)) => Period::Years(years as u16),
        (Some(_), None) | (None, Some(_)) => {
            let hint = "a retention lasts from one day to 100 years";
            return Err(custom(StatusCode::BAD_REQUEST, "InvalidRetentionPeriod", hint));
        }
        _ => return Err(s3_error!(MalformedXML, "a retention has either Days or Years")),
    };
    Ok(DefaultRetention { mode, period })
}

pub fn locks_to_xml(versioning: Versioning) -> S3Result<ObjectLockConfiguration> {
    let Versioning::Locked(default) = versioning else {
        let code = "ObjectLockConfigurationNotFoundError";
        return Err(custom(StatusCode::NOT_FOUND, code, "the bucket does not have Object Lock"));
    };
    let rule = default.map(|DefaultRetention { mode, period }| {
        let (days, years) = match period {
            Period::Days(days) => (Some(days.into()), None),
            Period::Years(years) => (None, Some(years.into())),
        };
        let mode = Some(mode.name().to_owned().into());
        ObjectLockRule { default_retention: Some(dto::DefaultRetention { days, mode, years }) }
    });
    let object_lock_enabled = Some(ObjectLockEnabled::from_static(ObjectLockEnabled::ENABLED));
    Ok(ObjectLockConfiguration { object_lock_enabled, rule })
}
