//! A request's query string, decoded once.
//!
//! Players and CDNs add parameters of their own, such as tokens and CMCD, and S3 ignores them. So
//! only the signature check sees them. A parameter that S3 does know is never ignored if it changes
//! what the request means.

use std::borrow::Cow;
use std::str::FromStr;

use hyper::Method;
use hyper::http::request::Parts;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str};
use s3s::{S3Result, s3_error};

use super::head::{
    RESERVED, {self},
};

/// What S3 escapes in a parameter.
pub const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
/// What S3 escapes in a path or a listed key.
pub const ESCAPED_IN_PATH: &AsciiSet = &ESCAPED.remove(b'/');

/// The query parameters that make up a presigned URL's signature.
pub const SIGNATURE_PARAMETERS: &[&str] = &[
    "X-Amz-Algorithm",
    "X-Amz-Credential",
    "X-Amz-Date",
    "X-Amz-Expires",
    "X-Amz-Signature",
    "X-Amz-SignedHeaders",
    "X-Amz-Content-Sha256",
];
/// The parameters by which S3 selects an operation on an object, or a part or version of it.
const OBJECT_SUBRESOURCES: &[&str] = &[
    "acl",
    "attributes",
    "encryption",
    "legal-hold",
    "partNumber",
    "renameObject",
    "restore",
    "retention",
    "select",
    "tagging",
    "torrent",
    "uploadId",
    "uploads",
    "versionId",
];
/// The same for a bucket, or for the list of buckets. `events` is MinIO's, and `modes`, `quota`, `redundant`,
/// `stream` and `wait` are ours.
const BUCKET_SUBRESOURCES: &[&str] = &[
    "abac",
    "accelerate",
    "acl",
    "analytics",
    "bucket-region",
    "cors",
    "delete",
    "encryption",
    "events",
    "intelligent-tiering",
    "inventory",
    "lifecycle",
    "list-type",
    "location",
    "logging",
    "metadataConfiguration",
    "metadataInventoryTable",
    "metadataJournalTable",
    "metadataTable",
    "metrics",
    "modes",
    "notification",
    "object-lock",
    "ownershipControls",
    "policy",
    "policyStatus",
    "publicAccessBlock",
    "quota",
    "redundant",
    "replication",
    "requestPayment",
    "session",
    "stream",
    "tagging",
    "uploads",
    "versioning",
    "versions",
    "wait",
    "website",
];
/// These choose a page of the listing of an upload's parts. Other operations ignore them.
const PART_LISTING: &[&str] = &["max-parts", "part-number-marker"];
/// These choose a page of a listing of buckets, objects or uploads. Other operations ignore them.
const LISTING: &[&str] = &[
    "continuation-token",
    "delimiter",
    "encoding-type",
    "fetch-owner",
    "key-marker",
    "marker",
    "max-buckets",
    "max-keys",
    "max-uploads",
    "prefix",
    "start-after",
    "upload-id-marker",
    "version-id-marker",
];

/// Each takes far more memory than its text, before anyone knows who has sent it.
const MAX_PARAMETERS: usize = 256;

/// These are headers. A write that had one in its query would lose its condition.
const CONDITIONS: &[&str] = &["if-match", "if-none-match"];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// The parameter changes what the request means, so an operation that does not know it is
    /// refused.
    Selector,
    /// An operation may use it or ignore it.
    Argument,
    /// The parameter means nothing to S3.
    Foreign,
}

impl Role {
    fn of(name: &str, value: &str, (bucket, key): (&str, &str), head: &Parts) -> Role {
        let reads = head::reads(head);
        let (subresources, arguments) = match key {
            "" => (BUCKET_SUBRESOURCES, LISTING),
            _ => (OBJECT_SUBRESOURCES, PART_LISTING),
        };
        match name {
            _ if SIGNATURE_PARAMETERS.contains(&name) => Role::Argument,
            // Some SDKs repeat the operation's name in `x-id`. `hoisted` has turned `x-amz-*` into
            // headers.
            _ if name == "x-id" || is_header(name) => Role::Foreign,
            // Our own routes are not S3's, and a misspelt parameter there is better reported.
            _ if bucket == RESERVED && !key.starts_with("log/") => Role::Selector,
            "bytes" | "objects" if key.is_empty() && head.method == Method::PUT => Role::Selector,
            _ if subresources.contains(&name) => Role::Selector,
            // Without its key, the abort of an upload would otherwise delete the bucket.
            _ if OBJECT_SUBRESOURCES.contains(&name) => Role::Selector,
            // `DELETE /bucket?prefix=live/` does not mean the bucket itself.
            _ if head.method == Method::DELETE && LISTING.contains(&name) => Role::Selector,
            _ if arguments.contains(&name) => Role::Argument,
            _ if reads && !key.is_empty() && name.starts_with("response-") => Role::Selector,
            // S3 names each new operation by a parameter without a value. If that were ignored,
            // `DELETE /bucket?newSetting` would delete the bucket.
            _ if !reads && value.is_empty() => Role::Selector,
            // With `uploadid` ignored, an abort would delete the object, and a part would replace it.
            _ if !reads && resembles(name, &[subresources, OBJECT_SUBRESOURCES, CONDITIONS]) => {
                Role::Selector
            }
            _ => Role::Foreign,
        }
    }
}

/// Whether a name differs from one in these lists only in case and punctuation.
fn resembles(name: &str, lists: &[&[&str]]) -> bool {
    fn letters(name: &str) -> impl Iterator<Item = u8> {
        name.bytes().filter(u8::is_ascii_alphanumeric).map(|byte| byte.to_ascii_lowercase())
    }
    lists.iter().copied().flatten().any(|known| letters(known).eq(letters(name)))
}

struct Parameter<'a> {
    name: Cow<'a, str>,
    value: Cow<'a, str>,
    role: Role,
}

/// The parameters, sorted by name. Only a foreign one may be given twice, or not be UTF-8.
pub struct Query<'a>(Vec<Parameter<'a>>);

impl<'a> Query<'a> {
    /// `target` is the request's bucket and key.
    pub fn parse(head: &'a Parts, target: (&str, &str)) -> S3Result<Query<'a>> {
        let mut parameters = Vec::new();
        for raw in head.uri.query().unwrap_or_default().split('&') {
            let Some((name, value)) = form_urlencoded::parse(raw.as_bytes()).next() else {
                continue;
            };
            if parameters.len() == MAX_PARAMETERS {
                return Err(s3_error!(
                    InvalidArgument,
                    "a query has {MAX_PARAMETERS} parameters at most"
                ));
            }
            let role = Role::of(&name, &value, target, head);
            if role != Role::Foreign || is_header(&name) {
                decode(raw)?;
            }
            parameters.push(Parameter { name, value, role });
        }
        parameters.sort_by(|a, b| a.name.cmp(&b.name));
        let query = Query(parameters);
        let names = || query.iter().map(|(name, _)| name);
        if let Some((name, _)) = names().zip(names().skip(1)).find(|(a, b)| a == b) {
            return Err(s3_error!(InvalidArgument, "{name:?} is given twice"));
        }
        Ok(query)
    }

    /// The names and values that mean something here.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().filter(|p| p.role != Role::Foreign).map(|p| (&*p.name, &*p.value))
    }

    /// All the names and values, which is what a signature covers.
    pub fn as_sent(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|p| (&*p.name, &*p.value))
    }

    /// What it asks for, however it is spelled, ordered and signed.
    pub fn canonical(&self) -> String {
        let mut parameters = Vec::from_iter(self.iter());
        parameters.retain(|(name, _)| {
            !SIGNATURE_PARAMETERS.contains(name) && !is_header(name) && *name != "x-id"
        });
        form_urlencoded::Serializer::new(String::new()).extend_pairs(parameters).finish()
    }

    pub fn get(&self, wanted: &str) -> Option<&str> {
        self.iter().find(|(name, _)| *name == wanted).map(|(_, value)| value)
    }

    pub fn has(&self, name: &str) -> bool {
        self.get(name).is_some()
    }

    /// The names of the parameters that change what the request means.
    pub fn selectors(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter(|p| p.role == Role::Selector).map(|p| &*p.name)
    }

    /// One of those that is not `known`.
    pub fn beyond(&self, known: &[&str]) -> Option<&str> {
        self.selectors().find(|name| !known.contains(name))
    }

    pub fn parsed<T: FromStr>(&self, name: &str) -> S3Result<Option<T>> {
        let invalid = |value| s3_error!(InvalidArgument, "{value:?} is not a valid {name}");
        self.get(name).map(|value| value.parse().map_err(|_| invalid(value))).transpose()
    }
}

/// Whether a parameter stands for a header. See [`crate::request::hoisted`].
pub fn is_header(name: &str) -> bool {
    name.get(..6).is_some_and(|start| start.eq_ignore_ascii_case("x-amz-"))
        && !SIGNATURE_PARAMETERS.contains(&name)
}

/// Undoes percent-encoding.
pub fn decode(raw: &str) -> S3Result<Cow<'_, str>> {
    percent_decode_str(raw).decode_utf8().map_err(|_| s3_error!(InvalidURI, "the URI is not UTF-8"))
}
