//! The two ways in which S3 opens a bucket to anyone: a policy, and an ACL.
//!
//! Both can say far more than is understood here. To skip a condition or a denial would give away
//! what its author meant to keep, so a document is either understood in full or refused.

use std::collections::BTreeSet;
use std::fmt;

use s3s::dto::{Grant, Grantee, Owner, Permission, Type};
use s3s::{S3Error, S3Result, s3_error};
use serde::de::{self, Deserialize, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value, json};
use shardwright_api::Policy;

const MAX_POLICY_BYTES: usize = 20 << 10;
const EVERYONE: &str = "http://acs.amazonaws.com/groups/global/AllUsers";

pub fn parse(bucket: &str, document: String) -> S3Result<Policy> {
    if document.len() > MAX_POLICY_BYTES {
        return Err(s3_error!(MalformedPolicy, "the limit is {MAX_POLICY_BYTES} bytes"));
    }
    let policy = serde_json::from_str(&document)
        .and_then(|DistinctFields| serde_json::from_str(&document))
        .map_err(|error| s3_error!(MalformedPolicy, "it is not valid JSON: {error}"))?;
    let mut prefixes = Vec::new();
    for statement in list(fields(&policy, &["Version", "Id", "Statement"])?, "Statement")? {
        let statement = fields(statement, &["Sid", "Effect", "Principal", "Action", "Resource"])?;
        let everyone = [json!("*"), json!({ "AWS": "*" }), json!({ "AWS": ["*"] })];
        if list(statement, "Effect")? != ["Allow"]
            || !list(statement, "Principal")?.iter().all(|who| everyone.contains(who))
            || !list(statement, "Action")?.iter().all(|action| action == "s3:GetObject")
        {
            return Err(unsupported());
        }
        for resource in list(statement, "Resource")? {
            prefixes.push(prefix_of(bucket, resource.as_str().unwrap_or_default())?);
        }
    }
    Ok(Policy { document, prefixes })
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

fn fields<'a>(value: &'a Value, known: &[&str]) -> S3Result<&'a Map<String, Value>> {
    let fields = value.as_object().ok_or_else(|| s3_error!(MalformedPolicy, "expected {{…}}"))?;
    let is_known = fields.keys().all(|name| known.contains(&name.as_str()));
    if is_known { Ok(fields) } else { Err(unsupported()) }
}

/// A field that holds one value, or a list of them.
fn list<'a>(fields: &'a Map<String, Value>, name: &str) -> S3Result<&'a [Value]> {
    match fields.get(name) {
        Some(Value::Array(values)) if !values.is_empty() => Ok(values),
        None | Some(Value::Array(_)) => Err(s3_error!(MalformedPolicy, "{name} is missing")),
        Some(value) => Ok(std::slice::from_ref(value)),
    }
}

fn prefix_of(bucket: &str, resource: &str) -> S3Result<String> {
    let Some(pattern) = resource.strip_prefix(&format!("arn:aws:s3:::{bucket}/")) else {
        return Err(s3_error!(MalformedPolicy, "{resource:?} names no objects of this bucket"));
    };
    let prefix = pattern.strip_suffix('*').filter(|p| !p.contains(['*', '?']) && !p.contains("${"));
    prefix.map(str::to_owned).ok_or_else(unsupported)
}

fn unsupported() -> S3Error {
    s3_error!(
        NotImplemented,
        "a policy can only Allow the Principal * to s3:GetObject on arn:aws:s3:::BUCKET/PREFIX*"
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
