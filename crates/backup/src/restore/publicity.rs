//! Comparing what two configurations of a bucket show to the public.

use std::collections::BTreeSet;

use shardwright_api::{Acl, BucketConfig, Policy, PrefixPattern};

/// The `wanted` settings, with just such public access as the bucket's `own` give too.
pub fn no_more_public(bucket: &str, wanted: &BucketConfig, own: &BucketConfig) -> BucketConfig {
    let acl = if own.acl.is_public() { wanted.acl } else { Acl::Private };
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
    let policy = Policy { prefixes: Vec::from_iter(prefixes), listings, ..Policy::default() };
    let policy = (policy != Policy::default()).then(|| policy.restated(bucket));
    BucketConfig { acl, policy, ..wanted.clone() }
}

/// Whether anyone may see a key in a listing.
pub fn lists(config: &BucketConfig, key: &str) -> bool {
    let mut patterns = config.policy.iter().flat_map(|policy| &policy.listings);
    config.acl.is_public()
        || patterns
            .any(|(PrefixPattern::Equals(it) | PrefixPattern::StartsWith(it))| key.starts_with(it))
}
