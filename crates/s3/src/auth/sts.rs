//! STS's `AssumeRole`, which gives a [temporary key](super::temporary). It is a `POST /` with a form.
//!
//! There are no roles: the new key has the rights of the key that asks, less what its `Policy` leaves out.

use std::collections::BTreeMap;

use hyper::StatusCode;
use hyper::header::{CACHE_CONTROL, HeaderValue};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{Credential, Right, Service};

use super::caller::Caller;
use super::expiry;
use super::keys::random_text;
use super::scope::{Scope, malformed};
use super::temporary::{self, DELEGATION_LEVEL, Terms};
use crate::reply::document::{Document, STS_NAMESPACE};
use crate::reply::error::{custom, from_service};
use crate::reply::{self, Reply};
use crate::request::Request;

const DEFAULT_LIFETIME_S: u32 = 3600;
const MAX_LIFETIME_S: u32 = 12 * 3600;
/// Any other parameter might be meant to narrow the key, as `PolicyArns` is.
const PARAMETERS: [&str; 7] =
    ["Action", "Version", "RoleArn", "RoleSessionName", "ExternalId", "DurationSeconds", "Policy"];

pub async fn answer(
    service: &dyn Service,
    caller: &Caller,
    request: &Request<'_>,
    form: &[u8],
) -> S3Result<Reply> {
    let (Caller::FoundingKey(parent) | Caller::Key(parent)) = caller else {
        return Err(s3_error!(InvalidRequest, "AssumeRole cannot be a part of a restore"));
    };
    let parameters = parameters(request, form)?;
    if !service.has_level(DELEGATION_LEVEL).await.map_err(from_service)? {
        return Err(temporary::needs_upgrade("AssumeRole"));
    }
    let lifetime_s = match parameters.get("DurationSeconds").map(|text| text.parse()) {
        None => DEFAULT_LIFETIME_S,
        Some(Ok(seconds @ 1..=MAX_LIFETIME_S)) => seconds,
        Some(_) => return Err(invalid(format!("DurationSeconds is from 1 to {MAX_LIFETIME_S}"))),
    };
    let scope = match parameters.get("Policy") {
        Some(policy) => Some(scope(service, parent, policy).await?),
        None => None,
    };
    let terms = Terms {
        id: format!("ASIA{}", random_text(16).to_uppercase()),
        parent: caller.author()?,
        expires_ms: expiry::after(lifetime_s, service.known_time().await.map_err(from_service)?)?,
        scope,
    };

    let token = terms.session_token();
    let credentials = Document::default()
        .text("AccessKeyId", &terms.id)
        .text("SecretAccessKey", temporary::secret(&parent.secret, &token).0)
        .text("SessionToken", token)
        .time("Expiration", reply::exact_time(terms.expires_ms));
    let user = Document::default()
        .text("AssumedRoleId", format!("{}:{}", parent.id, terms.id))
        .text("Arn", format!("arn:aws:sts:::assumed-role/{}/{}", parent.id, terms.id));
    let result = Document::default().each("Credentials", [credentials]);
    let mut reply = Document::default()
        .each("AssumeRoleResult", [result.each("AssumedRoleUser", [user])])
        .reply_in(STS_NAMESPACE, "AssumeRoleResponse");
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(reply)
}

/// Those of the form and of the query together.
fn parameters(request: &Request, form: &[u8]) -> S3Result<BTreeMap<String, String>> {
    let query = request.head.uri.query().unwrap_or_default().as_bytes();
    let mut parameters = BTreeMap::new();
    for text in [query, form] {
        if percent_encoding::percent_decode(text).decode_utf8().is_err() {
            return Err(invalid("the parameters are not UTF-8".into()));
        }
        for (name, value) in form_urlencoded::parse(text).into_owned() {
            if parameters.insert(name.clone(), value).is_some() {
                return Err(invalid(format!("{name:?} is given twice")));
            }
        }
    }
    if parameters.get("Action").is_none_or(|action| action != "AssumeRole") {
        let why = "a POST to / is for STS, whose only Action here is AssumeRole";
        return Err(custom(StatusCode::BAD_REQUEST, "InvalidAction", why));
    }
    match parameters.keys().find(|name| !PARAMETERS.contains(&name.as_str())) {
        Some(name) => Err(s3_error!(NotImplemented, "the parameter {name:?} is not supported")),
        None => Ok(parameters),
    }
}

/// Ties a policy to the bucket that now has its name. The parent learns nothing of others' buckets.
async fn scope(service: &dyn Service, parent: &Credential, policy: &str) -> S3Result<Scope> {
    let mut scope = Scope::parse(policy)?;
    if parent.grant.allows_bucket(Right::Read, &scope.bucket) {
        service.current_bucket(&scope.bucket).await.map_err(from_service)?;
        let missing = || malformed(format!("the bucket {} does not exist", scope.bucket));
        scope.created_at = service.bucket_created_at(&scope.bucket).ok_or_else(missing)?;
        scope.created_ms = Some(service.bucket_created_ms(&scope.bucket).ok_or_else(missing)?);
    }
    Ok(scope)
}

fn invalid(why: String) -> S3Error {
    custom(StatusCode::BAD_REQUEST, "ValidationError", why)
}
