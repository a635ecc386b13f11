//! PostObject: an upload from an HTML form. It becomes the PUT that its fields describe, which is then
//! authorised and carried out like any other.

use hyper::header::{
    CONTENT_LENGTH, CONTENT_TYPE, ETAG, HOST, HeaderName, HeaderValue, LOCATION, TRANSFER_ENCODING,
};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use percent_encoding::utf8_percent_encode as escape;
use s3s::{S3Result, s3_error};
use shardwright_api::{CALL_OFF_HEADER, ONCE_HEADER, STEERING_HEADER, TAGS_HEADER, tags_header};

use super::{stored, tags};
use crate::body::form::{Fields, FileName, MAX_FIELDS_BYTES};
use crate::reply::Reply;
use crate::reply::document::{self, Document};
use crate::request::query::{ESCAPED, ESCAPED_IN_PATH};
use crate::request::virtual_hosts::as_sent;
use crate::write::id;

const FILE_NAME: &str = "${filename}";
/// An answer repeats the request's `Origin` beside it, and a balancer takes too long a head for a dead server.
const MAX_REDIRECT_BYTES: usize = 8 << 10;
const REDIRECTS: [&str; 2] = ["success_action_redirect", "redirect"];
/// The only headers of the POST that count, which a proxy may have added. The policy covers none.
const PASSED_ON: [&str; 4] = [id::HEADER, ONCE_HEADER, CALL_OFF_HEADER, STEERING_HEADER];
/// The fields that stand for headers, besides the standard ones that are stored. Those of a feature that
/// we lack are here so that they are refused. Others, such as a copy's source, mean nothing in a form.
const HEADER_PREFIXES: [&str; 10] = [
    stored::METADATA_PREFIX,
    "content-md5",
    "x-amz-acl",
    "x-amz-checksum-",
    "x-amz-grant-",
    "x-amz-object-lock-",
    "x-amz-server-side-encryption",
    "x-amz-storage-class",
    "x-amz-tagging",
    "x-amz-website-redirect-location",
];

/// Fills in the bucket and the file's name, so that the policy judges what will be written.
pub fn complete(fields: &mut Fields, bucket: &str, file_name: &FileName) -> S3Result<()> {
    let values = fields.iter_mut().filter(|(name, _)| *name == "key" || is_header(name));
    fill_in(values.map(|(_, value)| value), file_name)?;
    if fields.get("key").is_none_or(String::is_empty) {
        return Err(s3_error!(InvalidArgument, "the form needs a key before its file"));
    }
    match fields.insert("bucket".into(), bucket.into()) {
        Some(other) if other != bucket => Err(s3_error!(AccessDenied, "the form is for {other:?}")),
        _ => Ok(()),
    }
}

fn fill_in<'a>(values: impl Iterator<Item = &'a mut String>, file_name: &FileName) -> S3Result<()> {
    let mut added_bytes = 0;
    for value in values.filter(|value| value.contains(FILE_NAME)) {
        let file_name = file_name.as_ref().ok_or_else(|| {
            s3_error!(
                InvalidArgument,
                "the file's name is empty or malformed, and {FILE_NAME} needs it"
            )
        })?;
        added_bytes += value.matches(FILE_NAME).count() * file_name.len();
        if added_bytes > MAX_FIELDS_BYTES {
            return Err(s3_error!(InvalidArgument, "{FILE_NAME} makes the fields too long"));
        }
        *value = value.replace(FILE_NAME, file_name);
    }
    Ok(())
}

/// The head of the PUT, and its decoded path.
pub fn as_put(post: &Parts, fields: &Fields) -> S3Result<(Parts, String)> {
    let path = format!("/{}/{}", fields["bucket"], fields["key"]);
    let (mut put, ()) = hyper::Request::new(()).into_parts();
    put.method = Method::PUT;
    let uri = escape(&path, ESCAPED_IN_PATH).to_string().parse();
    put.uri = uri.map_err(|_| s3_error!(KeyTooLongError, "the limit is 1024 bytes"))?;
    put.headers.insert(TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
    for (name, value) in post.headers.iter().filter(|it| PASSED_ON.contains(&it.0.as_str())) {
        put.headers.append(name, value.clone());
    }
    for (name, value) in fields {
        let (name, value) = match name.as_str() {
            "acl" => ("x-amz-acl", value.clone()),
            "tagging" => {
                (TAGS_HEADER, tags_header(&tags::of_document(value, tags::MOST_ON_OBJECT)?))
            }
            name if is_header(name) => (name, value.clone()),
            _ => continue,
        };
        // As in a PUT, it may be UTF-8, and blanks around it are no part of it.
        let value = HeaderValue::from_bytes(value.trim_matches([' ', '\t']).as_bytes());
        let (Ok(header), Ok(value)) = (HeaderName::try_from(name), value) else {
            return Err(s3_error!(InvalidArgument, "the field {name:?} is not valid as a header"));
        };
        put.headers.append(header, value);
    }
    Ok((put, path))
}

fn is_header(field: &str) -> bool {
    stored::STANDARD.iter().any(|name| name == field)
        || HEADER_PREFIXES.iter().any(|prefix| field.starts_with(prefix))
}

/// About how much memory a form takes besides its head: its fields, their copy as headers, and a block of its file.
pub fn held_bytes(fields: &Fields) -> usize {
    (96 << 10)
        + fields.iter().map(|(name, value)| 2 * (name.len() + value.len() + 128)).sum::<usize>()
}

/// The fields that [`answer`] needs, which are all that is kept while the file arrives. The policy has judged the
/// redirect as it was signed, since the file's name is escaped there and can change nothing around it.
pub fn for_answer(mut fields: Fields, file_name: &FileName) -> S3Result<Fields> {
    let is_redirect = |name: &String| REDIRECTS.contains(&&**name);
    fields.retain(|name, _| {
        is_redirect(name) || matches!(&**name, "bucket" | "key" | "success_action_status")
    });
    let redirects = fields.iter_mut().filter(|(name, _)| is_redirect(name));
    let escaped = file_name.as_ref().map(|name| escape(name, ESCAPED).to_string());
    fill_in(redirects.map(|(_, url)| url), &escaped)?;
    if fields.iter().any(|(name, url)| is_redirect(name) && url.len() > MAX_REDIRECT_BYTES) {
        return Err(s3_error!(InvalidArgument, "a redirect may have {MAX_REDIRECT_BYTES} bytes"));
    }
    Ok(fields)
}

/// Turns the PUT's answer into the one that the form asks for.
pub fn answer(post: &Parts, fields: &Fields, is_https: bool, mut reply: Reply) -> Reply {
    let text = |value: Option<&HeaderValue>| value?.to_str().ok().map(String::from);
    let (bucket, key) = (&fields["bucket"], &fields["key"]);
    let etag = text(reply.headers().get(ETAG)).unwrap_or_default();
    let is_https =
        is_https || post.headers.get("x-forwarded-proto").is_some_and(|it| it == "https");
    let location = format!(
        "{}://{}{}/{}",
        if is_https { "https" } else { "http" },
        text(post.headers.get(HOST)).unwrap_or_default(),
        as_sent(post, post.uri.path()).trim_end_matches('/'),
        escape(key, ESCAPED_IN_PATH)
    );
    let redirect = REDIRECTS.into_iter().find_map(|name| fields.get(name));
    let redirect = redirect.and_then(|url| redirection(url, [bucket, key, &etag]));
    *reply.status_mut() = match fields.get("success_action_status").map(String::as_str) {
        _ if redirect.is_some() => StatusCode::SEE_OTHER,
        Some("200") => StatusCode::OK,
        Some("201") => StatusCode::CREATED,
        _ => StatusCode::NO_CONTENT,
    };
    if reply.status() == StatusCode::CREATED {
        let about = Document::default().text("Location", &location).text("Bucket", bucket);
        // Clients look its fields up without a namespace.
        *reply.body_mut() = about.text("Key", key).text("ETag", &etag).plain("PostResponse").into();
        reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(document::CONTENT_TYPE));
        reply.headers_mut().remove(CONTENT_LENGTH);
    }
    reply.headers_mut().extend(redirect.or(location.try_into().ok()).map(|url| (LOCATION, url)));
    reply
}

/// As in S3, an address that cannot be used is ignored.
fn redirection(url: &str, [bucket, key, etag]: [&str; 3]) -> Option<HeaderValue> {
    url.strip_prefix("https://").or(url.strip_prefix("http://"))?;
    let (url, fragment) = url.split_at(url.find('#').unwrap_or(url.len()));
    let separator = if url.contains('?') { '&' } else { '?' };
    let [key, etag] = [key, etag].map(|text| escape(text, ESCAPED));
    format!("{url}{separator}bucket={bucket}&key={key}&etag={etag}{fragment}").try_into().ok()
}
