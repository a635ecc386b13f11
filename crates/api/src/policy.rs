//! Writing a bucket policy from what it is to allow.

use serde_json::json;

use crate::{Acl, BucketConfig, Policy, PrefixPattern};

impl Policy {
    /// The same rights, with a document that states just those. The state machine uses this, so its text
    /// must not change. Fields are written in alphabetical order, which no feature of `serde_json` alters.
    pub fn restated(self, bucket: &str) -> Policy {
        let arn = format!("arn:aws:s3:::{bucket}");
        let allow = |action: &str, resource| json!({ "Action": action, "Effect": "Allow", "Principal": "*", "Resource": resource });
        let objects = Vec::from_iter(self.prefixes.iter().map(|it| format!("{arn}/{it}*")));
        let reading = (!objects.is_empty()).then(|| allow("s3:GetObject", json!(objects)));
        let listing = self.listings.iter().map(|pattern| {
            let condition = match pattern {
                PrefixPattern::Equals(it) => json!({ "StringEquals": { "s3:prefix": it } }),
                PrefixPattern::StartsWith(it) => {
                    json!({ "StringLike": { "s3:prefix": format!("{it}*") } })
                }
            };
            json!({
                "Action": "s3:ListBucket",
                "Condition": condition,
                "Effect": "Allow",
                "Principal": "*",
                "Resource": arn,
            })
        });
        let locating = self.shows_location.then(|| allow("s3:GetBucketLocation", json!(arn)));
        let statements = Vec::from_iter(reading.into_iter().chain(listing).chain(locating));
        let document = json!({ "Statement": statements, "Version": "2012-10-17" }).to_string();
        Policy { document, ..self }
    }

    /// A policy that allows what `policy` does, and lets anyone read every object.
    pub fn opening_all(bucket: &str, policy: Option<Policy>) -> Policy {
        let mut policy = policy.unwrap_or_default();
        if policy.prefixes.iter().any(String::is_empty) {
            return policy;
        }
        policy.prefixes.push(String::new());
        policy.restated(bucket)
    }
}

impl BucketConfig {
    /// Turns an [`Acl::Open`] into S3's `public-read` and a policy, which give the same access.
    pub fn show_open_acl(&mut self, bucket: &str) {
        if self.acl == Acl::Open {
            self.acl = Acl::Listable;
            self.policy = Some(Policy::opening_all(bucket, self.policy.take()));
        }
    }
}
