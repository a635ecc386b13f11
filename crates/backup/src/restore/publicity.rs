//! Comparing what two configurations of a bucket show to the public.

use std::collections::BTreeSet;

use serde_json::json;
use shardwright_api::{Acl, BucketConfig, Policy, PrefixPattern};

/// The `wanted` settings, with just such public access as the bucket's `own` give too.
pub fn no_more_public(bucket: &str, wanted: &BucketConfig, own: &BucketConfig) -> BucketConfig {
    let acl = match (wanted.acl, own.acl) {
        (Acl::Open, acl) | (_, acl @ Acl::Private) | (acl, _) => acl,
    };
    let (mut prefixes, mut listings) = (BTreeSet::new(), Vec::new());
    for (one, other) in [(wanted, own), (own, wanted)] {
        let Some(policy) = &one.policy else { continue };
        let is_listed = |pattern: &&PrefixPattern| {
            other.acl.is_public() || other.policy.iter().any(|it| it.listings.contains(pattern))
        };
        let open = Vec::from_iter(policy.prefixes.iter().filter(|it| other.is_open(it)).cloned());
        let listed = Vec::from_iter(policy.listings.iter().filter(is_listed).cloned());
        if open == policy.prefixes && listed == policy.listings {
            return BucketConfig { acl, policy: Some(policy.clone()), ..wanted.clone() };
        }
        prefixes.extend(open);
        listings.retain(|it| !listed.contains(it));
        listings.extend(listed);
    }
    BucketConfig {
        acl,
        policy: policy(bucket, Vec::from_iter(prefixes), listings),
        ..wanted.clone()
    }
}

fn policy(bucket: &str, prefixes: Vec<String>, listings: Vec<PrefixPattern>) -> Option<Policy> {
    let allow = |action, path: &str| {
        let resource = format!("arn:aws:s3:::{bucket}{path}");
        json!({ "Effect": "Allow", "Principal": "*", "Action": action, "Resource": resource })
    };
    let mut statements =
        Vec::from_iter(prefixes.iter().map(|it| allow("s3:GetObject", &format!("/{it}*"))));
    for pattern in &listings {
        let mut statement = allow("s3:ListBucket", "");
        statement["Condition"] = match pattern {
            PrefixPattern::Equals(it) => json!({ "StringEquals": { "s3:prefix": it } }),
            PrefixPattern::StartsWith(it) => {
                json!({ "StringLike": { "s3:prefix": format!("{it}*") } })
            }
        };
        statements.push(statement);
    }
    let document = json!({ "Version": "2012-10-17", "Statement": statements }).to_string();
    (!statements.is_empty()).then_some(Policy {
        document,
        prefixes,
        listings,
        shows_location: false,
    })
}

/// Whether anyone may see a key in a listing.
pub fn lists(config: &BucketConfig, key: &str) -> bool {
    let mut patterns = config.policy.iter().flat_map(|policy| &policy.listings);
    config.acl.is_public()
        || patterns
            .any(|(PrefixPattern::Equals(it) | PrefixPattern::StartsWith(it))| key.starts_with(it))
}
