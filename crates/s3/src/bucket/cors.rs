//! Cross-origin requests: a bucket's rules, the preflight, and the headers on real answers.
//!
//! CORS grants nothing. It tells a browser which answers a page may see.

use hyper::header::{
    HeaderValue, {self},
};
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use s3s::dto::CORSRule;
use s3s::{S3Result, s3_error};
use shardwright_api::CorsRule;

use crate::reply::error::custom;
use crate::reply::{
    Reply, {self},
};
use crate::request::head::header;

const MAX_RULES: usize = 100;
/// A preflight needs no credential, and compares each requested header with each pattern, so both
/// counts are bounded. S3 allows 64 KB of XML, which holds about this many entries.
const MAX_ENTRIES: usize = 2000;
const MAX_WANTED_HEADERS: usize = 64;
/// What a rule may add to the head of an answer. A proxy counts a head that overflows its buffer as a
/// failure of the server, and then sends that server nobody's requests.
const MAX_EXPOSED_BYTES: usize = 4 << 10;
const METHODS: [&str; 5] = ["GET", "HEAD", "PUT", "POST", "DELETE"];
const VARY: &str = "Origin, Access-Control-Request-Headers, Access-Control-Request-Method";

/// Answers OPTIONS, which a browser never signs.
pub fn preflight(rules: &[CorsRule], request: &HeaderMap) -> S3Result<Reply> {
    let (Some(origin), Some(method)) =
        (header(request, "origin")?, header(request, "access-control-request-method")?)
    else {
        let message = "a preflight needs Origin and Access-Control-Request-Method";
        return Err(custom(StatusCode::BAD_REQUEST, "BadRequest", message));
    };
    let wanted = header(request, "access-control-request-headers")?.unwrap_or_default();
    let wanted = wanted.to_ascii_lowercase();
    let names = wanted.split(',').map(str::trim).filter(|name| !name.is_empty());
    let names: Vec<_> = names.take(MAX_WANTED_HEADERS + 1).collect();
    if names.len() > MAX_WANTED_HEADERS {
        let message = format!("a preflight may ask for {MAX_WANTED_HEADERS} headers at most");
        return Err(custom(StatusCode::BAD_REQUEST, "BadRequest", message));
    }
    let allows_headers = |rule: &CorsRule| {
        let patterns: Vec<_> = rule.headers.iter().map(|name| name.to_ascii_lowercase()).collect();
        names.iter().all(|name| matches_any(&patterns, name))
    };
    let allows = |rule: &&CorsRule| admits(rule, origin, method) && allows_headers(rule);
    let Some(rule) = rules.iter().find(allows) else {
        let message = "no CORS rule of this bucket allows that origin, method and headers";
        return Err(custom(StatusCode::FORBIDDEN, "AccessForbidden", message));
    };
    let mut reply = reply::empty(StatusCode::OK);
    grant(rule, origin, reply.headers_mut());
    put(reply.headers_mut(), header::ACCESS_CONTROL_ALLOW_HEADERS, &wanted);
    Ok(reply)
}

/// Adds the CORS headers for the request's origin to any answer, including an error.
pub fn decorate(rules: &[CorsRule], request: &Parts, answer: &mut HeaderMap) {
    if rules.is_empty() {
        return;
    }
    // Set `Vary` even without an `Origin`, so that a cache does not serve this answer to a page
    // that sends one.
    // It goes in one line, since some caches read only the last.
    let vary = match answer.get(header::VARY).and_then(|more| more.to_str().ok()) {
        Some(more) => reply::text(format!("{VARY}, {more}")),
        None => HeaderValue::from_static(VARY),
    };
    answer.insert(header::VARY, vary);
    let Ok(Some(origin)) = header(&request.headers, "origin") else { return };
    if let Some(rule) = rules.iter().find(|rule| admits(rule, origin, request.method.as_str())) {
        grant(rule, origin, answer);
    }
}

fn admits(rule: &CorsRule, origin: &str, method: &str) -> bool {
    rule.methods.iter().any(|allowed| allowed == method) && matches_any(&rule.origins, origin)
}

fn matches_any(patterns: &[String], text: &str) -> bool {
    patterns.iter().any(|pattern| match pattern.split_once('*') {
        Some((start, end)) => text.strip_prefix(start).is_some_and(|rest| rest.ends_with(end)),
        None => pattern == text,
    })
}

fn grant(rule: &CorsRule, origin: &str, answer: &mut HeaderMap) {
    if rule.origins.iter().any(|pattern| pattern == "*") {
        put(answer, header::ACCESS_CONTROL_ALLOW_ORIGIN, "*");
    } else {
        put(answer, header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        put(answer, header::ACCESS_CONTROL_ALLOW_CREDENTIALS, "true");
    }
    let mut methods = Vec::new();
    for method in &rule.methods {
        if !methods.contains(&method.as_str()) {
            methods.push(method.as_str());
        }
    }
    put(answer, header::ACCESS_CONTROL_ALLOW_METHODS, &methods.join(", "));
    // An older release may have stored a rule that would now be refused.
    put(answer, header::ACCESS_CONTROL_EXPOSE_HEADERS, &exposed_that_fit(rule).join(", "));
    if let Some(seconds) = rule.max_age_s {
        answer.insert(header::ACCESS_CONTROL_MAX_AGE, seconds.into());
    }
}

fn exposed_that_fit(rule: &CorsRule) -> &[String] {
    let mut bytes = 0;
    let fits = |name: &&String| {
        bytes += name.len() + ", ".len();
        bytes <= MAX_EXPOSED_BYTES
    };
    &rule.exposed[..rule.exposed.iter().take_while(fits).count()]
}

fn put(answer: &mut HeaderMap, name: header::HeaderName, value: &str) {
    if let (false, Ok(value)) = (value.is_empty(), value.parse()) {
        answer.insert(name, value);
    }
}

pub fn from_xml(rules: Vec<CORSRule>) -> S3Result<Vec<CorsRule>> {
    if !(1..=MAX_RULES).contains(&rules.len()) {
        return Err(s3_error!(MalformedXML, "there must be 1 to {MAX_RULES} rules"));
    }
    let rules: Vec<_> = rules.into_iter().map(rule_from_xml).collect::<S3Result<_>>()?;
    let lists = rules.iter().flat_map(|r| [&r.origins, &r.methods, &r.headers, &r.exposed]);
    if lists.map(Vec::len).sum::<usize>() > MAX_ENTRIES {
        let message = "origins, methods and headers in all";
        return Err(s3_error!(InvalidRequest, "the rules may have {MAX_ENTRIES} {message}"));
    }
    Ok(rules)
}

fn rule_from_xml(rule: CORSRule) -> S3Result<CorsRule> {
    let max_age_s = rule.max_age_seconds.map(u32::try_from).transpose();
    let rule = CorsRule {
        id: rule.id,
        origins: rule.allowed_origins,
        methods: rule.allowed_methods,
        headers: rule.allowed_headers.unwrap_or_default(),
        exposed: rule.expose_headers.unwrap_or_default(),
        max_age_s: max_age_s.map_err(|_| s3_error!(InvalidRequest, "MaxAgeSeconds is negative"))?,
    };
    if let Some(method) = rule.methods.iter().find(|method| !METHODS.contains(&method.as_str())) {
        return Err(s3_error!(InvalidRequest, "CORS cannot allow the method {method:?}"));
    }
    let mut patterns = rule.origins.iter().chain(&rule.headers);
    if let Some(pattern) = patterns.find(|pattern| pattern.matches('*').count() > 1) {
        return Err(s3_error!(InvalidRequest, "{pattern:?} has more than one *"));
    }
    if let Some(name) = rule.exposed.iter().find(|n| n.parse::<header::HeaderName>().is_err()) {
        return Err(s3_error!(InvalidRequest, "{name:?} is not a header's name"));
    }
    if exposed_that_fit(&rule).len() < rule.exposed.len() {
        let most = MAX_EXPOSED_BYTES;
        return Err(s3_error!(InvalidRequest, "a rule's exposed headers may total {most} bytes"));
    }
    Ok(rule)
}

pub fn to_xml(rule: &CorsRule) -> CORSRule {
    let rule = rule.clone();
    CORSRule {
        id: rule.id,
        allowed_origins: rule.origins,
        allowed_methods: rule.methods,
        allowed_headers: Some(rule.headers),
        expose_headers: Some(rule.exposed),
        max_age_seconds: rule.max_age_s.and_then(|seconds| seconds.try_into().ok()),
    }
}
