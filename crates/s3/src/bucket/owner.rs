//! The owner that S3's answers name.

use s3s::dto::Owner;

/// There is one account, and it owns everything.
pub const ACCOUNT: &str = "shardwright";

pub fn owner() -> Owner {
    Owner { id: Some(ACCOUNT.into()), display_name: Some(ACCOUNT.into()) }
}
