//! Reading only the lines of one bucket, or of some of its keys.

use s3s::{S3Result, s3_error};
use shardwright_api::{Keyring, Op};

use crate::auth::caller::Caller;
use crate::auth::tenure;
use crate::limits::MAX_KEY_BYTES;
use crate::request::query::Query;

pub struct Scope {
    pub bucket: String,
    prefix: String,
}

impl Scope {
    /// The bucket need not exist: the log outlasts it, and a follower may wait for it.
    pub fn of(query: &Query, caller: &Caller, keyring: &Keyring) -> S3Result<Option<Scope>> {
        let (bucket, prefix) = match (query.get("bucket"), query.get("prefix")) {
            (None, None) => return Ok(None),
            (None | Some(""), _) => {
                return Err(s3_error!(InvalidArgument, "a filter needs bucket=NAME"));
            }
            (Some(bucket), prefix) => (bucket.to_owned(), prefix.unwrap_or_default().to_owned()),
        };
        if query.get("op").is_some() {
            Err(s3_error!(InvalidArgument, "appends are in no bucket: give either op or bucket"))
        } else if bucket.len().max(prefix.len()) > MAX_KEY_BYTES {
            Err(s3_error!(InvalidArgument, "a filter may have {MAX_KEY_BYTES} bytes, as a key may"))
        } else if bucket.contains('/') {
            Err(s3_error!(InvalidArgument, "a bucket's name has no slash: give the rest as prefix"))
        } else if tenure::shown_buckets(caller, keyring).is_some_and(|it| !it.contains(&bucket)) {
            Err(s3_error!(AccessDenied, "this key may not read that bucket"))
        } else {
            Ok(Some(Scope { bucket, prefix }))
        }
    }

    pub fn shows(&self, op: &Op) -> bool {
        let key = op.key().map_or("", |it| &it.key);
        matches!(op, Op::Recover { .. } | Op::RecoverInDoubt { .. })
            || op.bucket() == Some(&self.bucket) && key.starts_with(&self.prefix)
    }
}
