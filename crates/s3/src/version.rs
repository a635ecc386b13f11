//! Object versions. Versioning is never on, so every object has exactly one.

use s3s::{S3Result, s3_error};

/// What S3 calls the one version of an object in a bucket without versioning.
pub const ONLY_VERSION: &str = "null";

pub fn check_version(id: Option<&str>) -> S3Result<()> {
    match id {
        None | Some(ONLY_VERSION) => Ok(()),
        Some(_) => Err(s3_error!(InvalidArgument, "an object's only version is {ONLY_VERSION}")),
    }
}
