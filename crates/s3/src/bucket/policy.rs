//! The two ways in which S3 opens a bucket to anyone: a policy, and an ACL.
//!
//! Both can express far more than we support. Skipping a condition or a denial would expose objects
//! that the author meant to protect, so a document is either supported in full or refused.

use std::collections::BTreeSet;
use std::fmt;

use s3s::dto::{Grant, Grantee, Owner, Permission, Type};
use s3s::{S3Error, S3Result, s3_error};
use serde::de::{
    Deserialize, Deserializer, MapAccess, SeqAccess, Visitor, {self},
};
use serde_json::{Map, Value, json};
use shardwright_api::{Policy, PrefixPattern};

const MAX_POLICY_BYTES: usize = 20 << 10;
const EVERYONE: &str = "http://acs.amazonaws.com/groups/global/AllUsers";

pub fn parse(bucket: &str, document: String) -> S3Result<Policy> {
    if document.len() > MAX_POLICY_BYTES {
        return Err(s3_error!(MalformedPolicy, "the limit is {MAX_POLICY_BYTES} bytes"));
    }
    let statements = statements(&document)?;
    let mut policy = Policy { document, ..Policy::default() };
    for statement in &statements {
        add_statement(&mut policy, bucket, statement)?;
    }
    Ok(policy)
}

pub fn statements(document: &str) -> S3Result<Vec<Value>> {
    let json = serde_json::from_str(document)
        .and_then(|DistinctFields| serde_json::from_str(document))
        .map_err(|error| s3_error!(MalformedPolicy, "it is not valid JSON: {error}"))?;
    Ok(list(fields(&json, &["Version", "Id", "Statement"])?, "Statement")?.to_vec())
}

fn add_statement(policy: &mut Policy, bucket: &str, statement: &Value) -> S3Result<()> {
    let known = ["Sid", "Effect", "Principal", "Action", "Resource", "Condition"];
    let statement = fields(statement, &known)?;
    let everyone = [json!("*"), json!({ "AWS": "*" }), json!({ "AWS": ["*"] })];
    if list(statement, "Effect")? != ["Allow"]
        || !list(statement, "Principal")?.iter().all(|who| everyone.contains(who))
    {
        return Err(unsupported());
    }

    let bucket_arn = format!("arn:aws:s3:::{bucket}");
    let (of_bucket, of_objects): (Vec<_>, Vec<_>) =
        list(statement, "Resource")?.iter().partition(|resource| **resource == bucket_arn);
    let prefixes = of_objects.iter().map(|resource| prefix_of(&bucket_arn, resource));
    let prefixes: Vec<_> = prefixes.collect::<S3Result<_>>()?;

    // An action that is named twice must not add its prefixes twice.
    let actions: BTreeSet<_> = list(statement, "Action")?.iter().map(Value::as_str).collect();
    for action in actions {
        let has_resource = match (action, statement.get("Condition")) {
            (Some("s3:GetObject"), None) => {
                policy.prefixes.extend_from_slice(&prefixes);
                !of_objects.is_empty()
            }
            (Some("s3:ListBucket"), condition) => {
                policy.listings.extend(listings_of(condition)?);
                !of_bucket.is_empty()
            }
            (Some("s3:GetBucketLocation"), None) => {
                policy.shows_location = true;
                !of_bucket.is_empty()
            }
            _ => return Err(unsupported()),
        };
        if !has_resource {
            return Err(s3_error!(MalformedPolicy, "an Action applies to none of its Resources"));
        }
    }
    Ok(())
}

/// The listings that a statement allows. Its condition, if any, must be one test of `s3:prefix`.
pub fn listings_of(condition: Option<&Value>) -> S3Result<Vec<PrefixPattern>> {
    let Some(condition) = condition else {
        return Ok(vec![PrefixPattern::StartsWith(String::new())]);
    };
    let operators = Vec::from_iter(fields(condition, &["StringEquals", "StringLike"])?);
    let [(operator, test)] = operators[..] else { return Err(unsupported()) };
    let pattern = |value: &Value| match value.as_str()? {
        text if is_literal(text) => Some(PrefixPattern::Equals(text.into())),
        text if operator == "StringLike" => before_wildcard(text).map(PrefixPattern::StartsWith),
        _ => None,
    };
    let values = list(fields(test, &["s3:prefix"])?, "s3:prefix")?;
    values.iter().map(|value| pattern(value).ok_or_else(unsupported)).collect()
}

/// Deserializes from JSON in which no object has a field twice. A [`Value`] silently keeps the last
/// one, which could turn a denial into a permission.
struct DistinctFields;

impl<'de> Deserialize<'de> for DistinctFields {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_any(DistinctFields)
    }
}

impl<'de> Visitor<'de> for DistinctFields {
    type Value = DistinctFields;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object, a list, a string, an integer or a boolean")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Self, A::Error> {
        let mut names = BTreeSet::<String>::new();
        while let Some((name, DistinctFields)) = fields.next_entry()? {
            if let Some(name) = names.replace(name) {
                return Err(de::Error::custom(format!("the field {name:?} is given twice")));
            }
        }
        Ok(self)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self, A::Error> {
        while let Some(DistinctFields) = items.next_element()? {}
        Ok(self)
    }

    fn visit_str<E>(self, _: &str) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_u64<E>(self, _: u64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_bool<E>(self, _: bool) -> Result<Self, E> {
        Ok(self)
    }
}

pub fn fields<'a>(value: &'a Value, known: &[&str]) -> S3Result<&'a Map<String, Value>> {
    let fields = value.as_object().ok_or_else(|| s3_error!(MalformedPolicy, "expected {{…}}"))?;
    let is_known = fields.keys().all(|name| known.contains(&name.as_str()));
    if is_known { Ok(fields) } else { Err(unsupported()) }
}

/// A field that holds one value, or a list of them.
pub fn list<'a>(fields: &'a Map<String, Value>, name: &str) -> S3Result<&'a [Value]> {
    match fields.get(name) {
        Some(Value::Array(values)) if !values.is_empty() => Ok(values),
        None | Some(Value::Array(_)) => Err(s3_error!(MalformedPolicy, "{name} is missing")),
        Some(value) => Ok(std::slice::from_ref(value)),
    }
}

fn prefix_of(bucket_arn: &str, resource: &Value) -> S3Result<String> {
    let pattern = resource.as_str().and_then(|arn| arn.strip_prefix(bucket_arn)?.strip_prefix('/'));
    let Some(pattern) = pattern else {
        return Err(s3_error!(MalformedPolicy, "{resource} names nothing in this bucket"));
    };
    before_wildcard(pattern).ok_or_else(unsupported)
}

/// The `PREFIX` of a pattern of the form `PREFIX*`.
pub fn before_wildcard(pattern: &str) -> Option<String> {
    pattern.strip_suffix('*').filter(|prefix| is_literal(prefix)).map(str::to_owned)
}

/// Whether a pattern has neither wildcards nor variables.
fn is_literal(pattern: &str) -> bool {
    !pattern.contains(['*', '?']) && !pattern.contains("${")
}

fn unsupported() -> S3Error {
    s3_error!(
        NotImplemented,
        "a policy can only Allow the Principal * to s3:GetObject on arn:aws:s3:::BUCKET/PREFIX*, \
         to s3:ListBucket (with at most a condition on s3:prefix), and to s3:GetBucketLocation"
    )
}

/// The ACL of a bucket that is public, or is not.
pub fn grants(owner: Owner, is_public: bool) -> Vec<Grant> {
    let grant = |kind, uri, Owner { id, display_name }, permission| Grant {
        grantee: Some(Grantee {
            type_: Type::from_static(kind),
            uri,
            id,
            display_name,
            email_address: None,
        }),
        permission: Some(Permission::from_static(permission)),
    };
    let public = grant(Type::GROUP, Some(EVERYONE.into()), Owner::default(), Permission::READ);
    let own = grant(Type::CANONICAL_USER, None, owner, Permission::FULL_CONTROL);
    is_public.then_some(public).into_iter().chain([own]).collect()
}

/// Whether an ACL makes its bucket public. It must be one of the two that [`grants`] gives.
pub fn is_public(owner: Owner, asked: &[Grant]) -> S3Result<bool> {
    let gist = |grants: &[Grant]| {
        let gist = |grant: &Grant| {
            let who = grant.grantee.as_ref().map(|who| (who.id.clone(), who.uri.clone()));
            (who, grant.permission.as_ref().map(|permission| permission.as_str().to_owned()))
        };
        grants.iter().map(gist).collect::<BTreeSet<_>>()
    };
    let found =
        [false, true].into_iter().find(|&is| gist(&grants(owner.clone(), is)) == gist(asked));
    found.ok_or_else(|| s3_error!(NotImplemented, "an ACL can only be private or public-read"))
}
