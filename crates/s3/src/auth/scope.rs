//! The policy that narrows a temporary key to one prefix, and the actions that requests take.
//!
//! A policy means what it does in IAM. One that says anything we cannot enforce is refused whole, since
//! skipping a denial or a condition would give more than its author meant.

use hyper::Method;
use hyper::StatusCode;
use hyper::header::{IF_MATCH, IF_NONE_MATCH};
use s3s::{S3Error, S3ErrorCode, S3Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use shardwright_api::{Position, PrefixPattern, Service, TAGS_HEADER};

use crate::bucket::policy::{before_wildcard, fields, list, listings_of, statements};
use crate::reply::error::custom;
use crate::request::Request;

/// As at AWS. It bounds the session token, which every request carries.
const MAX_POLICY_CHARACTERS: usize = 2048;
const SUPPORTED: &str = "a policy can only Allow actions on one arn:aws:s3:::BUCKET/PREFIX* and on \
     that bucket, with at most a condition on s3:prefix";

/// What IAM calls an action. Session tokens hold these by number, so add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    GetObject,
    PutObject,
    DeleteObject,
    AbortMultipartUpload,
    ListMultipartUploadParts,
    GetObjectAttributes,
    GetObjectTagging,
    PutObjectTagging,
    DeleteObjectTagging,
    GetObjectAcl,
    PutObjectAcl,
    ListBucket,
    ListBucketMultipartUploads,
    GetBucketLocation,
}

use Action::*;

const ON_OBJECTS: [Action; 11] = [
    GetObject,
    PutObject,
    DeleteObject,
    AbortMultipartUpload,
    ListMultipartUploadParts,
    GetObjectAttributes,
    GetObjectTagging,
    PutObjectTagging,
    DeleteObjectTagging,
    GetObjectAcl,
    PutObjectAcl,
];
const ON_BUCKETS: [Action; 3] = [ListBucket, ListBucketMultipartUploads, GetBucketLocation];

impl Action {
    /// Those that a policy means by a name, which may end in a wildcard.
    fn named(name: &Value) -> S3Result<Vec<Action>> {
        let wanted = name.as_str().unwrap_or_default().to_ascii_lowercase();
        let is_meant = |action: &Action| {
            let own = format!("s3:{action:?}").to_ascii_lowercase();
            own == wanted || wanted.strip_suffix('*').is_some_and(|start| own.starts_with(start))
        };
        let meant = Vec::from_iter(ON_OBJECTS.into_iter().chain(ON_BUCKETS).filter(is_meant));
        if meant.is_empty() {
            return Err(malformed(format!("a temporary key cannot have the action {name}")));
        }
        Ok(meant)
    }

    /// The one that a request for an object takes. No policy allows a request that has none.
    fn on_object(Request { head, query, .. }: &Request) -> Option<Action> {
        let is_plain = |name: &&str| {
            matches!(*name, "partNumber" | "versionId") || name.starts_with("response-")
        };
        let subresources = Vec::from_iter(query.selectors().filter(|name| !is_plain(name)));
        Some(match (head.method.as_str(), &subresources[..]) {
            ("GET" | "HEAD", []) => GetObject,
            ("PUT" | "POST", [] | ["uploadId"]) | ("POST", ["uploads"]) => PutObject,
            ("DELETE", []) => DeleteObject,
            ("DELETE", ["uploadId"]) => AbortMultipartUpload,
            ("GET", ["uploadId"]) => ListMultipartUploadParts,
            ("GET", ["attributes"]) => GetObjectAttributes,
            ("GET", ["tagging"]) => GetObjectTagging,
            ("PUT", ["tagging"]) => PutObjectTagging,
            ("DELETE", ["tagging"]) => DeleteObjectTagging,
            ("GET", ["acl"]) => GetObjectAcl,
            ("PUT", ["acl"]) => PutObjectAcl,
            _ => return None,
        })
    }
}

/// What a policy allows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scope {
    pub bucket: String,
    /// Where that bucket was created. No later one of its name is in the scope.
    pub created_at: Position,
    /// And when, since another history may have created one at that position. It follows the rest of a session
    /// token, where earlier releases neither wrote nor read it.
    #[serde(skip)]
    pub created_ms: Option<u64>,
    /// The objects that the actions are for.
    pub prefix: Option<String>,
    actions: Vec<Action>,
    listings: Vec<PrefixPattern>,
}

impl Scope {
    /// Reads a policy. The caller sets `created_at` and `created_ms`.
    pub fn parse(policy: &str) -> S3Result<Scope> {
        if policy.chars().count() > MAX_POLICY_CHARACTERS {
            return Err(malformed(format!("the limit is {MAX_POLICY_CHARACTERS} characters")));
        }
        let mut scope = Scope::default();
        let policy = policy.strip_prefix('\u{feff}').unwrap_or(policy);
        let read = statements(policy).and_then(|all| all.iter().try_for_each(|it| scope.add(it)));
        read.map_err(|error| match error.code() {
            S3ErrorCode::NotImplemented => malformed(SUPPORTED),
            _ => malformed(error.message().unwrap_or(SUPPORTED)),
        })?;
        if scope.actions.is_empty() {
            return Err(malformed("no Action applies to any of its Resources"));
        }
        Ok(scope)
    }

    /// Whether a policy can have said so much. Each pattern takes four of its characters.
    pub fn fits_a_policy(&self) -> bool {
        self.listings.len() <= MAX_POLICY_CHARACTERS / 4
    }

    fn add(&mut self, statement: &Value) -> S3Result<()> {
        let statement = fields(statement, &["Sid", "Effect", "Action", "Resource", "Condition"])?;
        if list(statement, "Effect")? != ["Allow"] {
            return Err(malformed(SUPPORTED));
        }
        let condition = statement.get("Condition");
        let listings = listings_of(condition)?;
        let actions = list(statement, "Action")?.iter().map(Action::named);
        let actions = actions.collect::<S3Result<Vec<_>>>()?.concat();
        for resource in list(statement, "Resource")? {
            let is_objects = self.add_resource(resource).ok_or_else(|| malformed(SUPPORTED))?;
            // Only a listing has an `s3:prefix`, so a condition fails for any other action.
            let applies = |it: &&Action| {
                ON_OBJECTS.contains(it) == is_objects && (condition.is_none() || **it == ListBucket)
            };
            for &action in actions.iter().filter(applies) {
                add_once(&mut self.actions, &[action]);
                if action == ListBucket {
                    add_once(&mut self.listings, &listings);
                }
            }
        }
        Ok(())
    }

    /// Says whether it names objects. It fails for a second bucket or prefix.
    fn add_resource(&mut self, resource: &Value) -> Option<bool> {
        let path = resource.as_str()?.strip_prefix("arn:aws:s3:::")?;
        let (bucket, pattern) = path.split_once('/').map_or((path, None), |it| (it.0, Some(it.1)));
        if !s3s::path::check_bucket_name(bucket) || !["", bucket].contains(&&*self.bucket) {
            return None;
        }
        self.bucket = bucket.into();
        let Some(pattern) = pattern else { return Some(false) };
        let prefix = before_wildcard(pattern)?;
        (*self.prefix.get_or_insert(prefix.clone()) == prefix).then_some(true)
    }

    /// Whether this server knows that another bucket has its name. It may not have heard of its own yet.
    pub fn is_replaced(&self, service: &dyn Service) -> bool {
        service.bucket_created_at(&self.bucket).is_some_and(|known| {
            match known == self.created_at {
                true => self
                    .created_ms
                    .is_some_and(|own| service.bucket_created_ms(&self.bucket) != Some(own)),
                false => known > self.created_at,
            }
        })
    }

    pub fn allows_object(&self, action: Action, bucket: &str, key: &str) -> bool {
        bucket == self.bucket
            && self.prefix.as_ref().is_some_and(|prefix| key.starts_with(prefix))
            && self.actions.contains(&action)
    }

    /// Whether it allows a request. A copy's source, and each key of DeleteObjects, are judged apart.
    pub fn allows(&self, request: &Request) -> bool {
        let &Request { head, bucket, key, ref query, .. } = request;
        if bucket != self.bucket {
            return false;
        }
        if key.is_empty() {
            let may_list = |prefix| self.listings.iter().any(|it| it.matches(prefix));
            return match (head.method.as_str(), &Vec::from_iter(query.selectors())[..]) {
                ("GET", [] | ["list-type"]) => may_list(query.get("prefix").unwrap_or_default()),
                ("HEAD", []) => may_list(""),
                ("GET", ["uploads"]) => self.actions.contains(&ListBucketMultipartUploads),
                ("GET", ["location"]) => self.actions.contains(&GetBucketLocation),
                ("POST", ["delete"]) => self.actions.contains(&DeleteObject),
                _ => false,
            };
        }
        let Some(action) = Action::on_object(request) else { return false };
        let has_tags = head.headers.get_all(TAGS_HEADER).iter().any(|it| !it.is_empty());
        // A write's condition would let its sender test guesses at a value.
        let names_etag = head.headers.contains_key(IF_MATCH)
            || head.headers.get_all(IF_NONE_MATCH).iter().any(|it| it != "*");
        let reads_too = action == GetObjectAttributes || head.method != Method::GET && names_etag;
        let further = [has_tags.then_some(PutObjectTagging), reads_too.then_some(GetObject)];
        further.into_iter().flatten().chain([action]).all(|it| self.allows_object(it, bucket, key))
    }
}

fn add_once<T: PartialEq + Clone>(all: &mut Vec<T>, new: &[T]) {
    for item in new {
        if !all.contains(item) {
            all.push(item.clone());
        }
    }
}

pub fn malformed(why: impl Into<String>) -> S3Error {
    custom(StatusCode::BAD_REQUEST, "MalformedPolicyDocument", why)
}
