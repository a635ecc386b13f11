//! The tags of objects and buckets, as headers and as documents, within S3's limits.

use hyper::HeaderMap;
use s3s::dto::{Tag, Tagging};
use s3s::xml::{Deserialize, Deserializer};
use s3s::{S3Result, s3_error};
use shardwright_api::{TAG_COUNT_HEADER, TAGS_HEADER, Tags};

use crate::reply::{
    Reply, {self},
};
use crate::request::query;

pub const MOST_ON_OBJECT: usize = 10;
pub const MOST_ON_BUCKET: usize = 50;
/// As in S3, these count units of UTF-16.
const MAX_KEY_LEN: usize = 128;
const MAX_VALUE_LEN: usize = 256;
/// Tags may have this many bytes for each that is allowed, so that an object's fit in the head of the request
/// that copies or restores it, even if every byte is escaped.
const MEAN_BYTES: usize = 600;

/// The tags of the object that an answer is about, which its expiry may depend on.
#[derive(Clone)]
struct OfObject(Tags);

/// The tags that CreateBucket asks for. `s3s` passes over them, so they go beside the request.
#[derive(Clone)]
pub struct OfNewBucket(pub Tags);

impl OfNewBucket {
    /// Those of a [canonical](crate::request::xml::canonical) document.
    pub fn asked_by(document: &[u8]) -> S3Result<OfNewBucket> {
        let text = str::from_utf8(document).unwrap_or_default();
        let inside = text.split_once("<Tags>").and_then(|(_, rest)| rest.rsplit_once("</Tags>"));
        let Some((tags, _)) = inside else { return Ok(OfNewBucket(Tags::new())) };
        let document = format!("<Tagging><TagSet>{tags}</TagSet></Tagging>");
        of_document(&document, MOST_ON_BUCKET).map(OfNewBucket)
    }
}

/// The tags in the XML of a `Tagging`.
pub fn of_document(document: &str, most: usize) -> S3Result<Tags> {
    let document = crate::request::xml::canonical(document.as_bytes())?;
    let tagging = Tagging::deserialize(&mut Deserializer::new(&document));
    let tagging = tagging.map_err(|_| s3_error!(MalformedXML, "expected one list of tags"))?;
    from_xml(tagging.tag_set, most)
}

/// The tags that a new object is to have from its start.
pub fn asked_by(request: &HeaderMap) -> S3Result<Tags> {
    let mut values = request.get_all(TAGS_HEADER).iter();
    let Some(value) = values.next() else { return Ok(Tags::new()) };
    let (Ok(text), None) = (str::from_utf8(value.as_bytes()), values.next()) else {
        return Err(s3_error!(InvalidArgument, "{TAGS_HEADER} must be given once, in UTF-8"));
    };
    let decode = |text: &str| query::decode(&text.replace('+', " ")).map(String::from);
    let tags = text.split('&').filter(|tag| !tag.is_empty()).map(|tag| {
        let (key, value) = tag.split_once('=').unwrap_or((tag, ""));
        Ok((decode(key)?, decode(value)?))
    });
    checked(tags, MOST_ON_OBJECT)
}

/// The tags that a copy is to have, unless it keeps its source's.
pub fn asked_by_copy(request: &HeaderMap) -> S3Result<Option<Tags>> {
    match crate::request::head::header(request, "x-amz-tagging-directive")?.unwrap_or("COPY") {
        "COPY" => Ok(None),
        "REPLACE" => asked_by(request).map(Some),
        other => Err(s3_error!(InvalidArgument, "{other:?} is not a directive")),
    }
}

pub fn from_xml(tags: Vec<Tag>, most: usize) -> S3Result<Tags> {
    let missing = || s3_error!(MalformedXML, "a Tag has a Key and a Value");
    checked(tags.into_iter().map(|tag| tag.key.zip(tag.value).ok_or_else(missing)), most)
}

pub fn to_xml(tags: &Tags) -> Vec<Tag> {
    let tags = tags.clone().into_iter();
    tags.map(|(key, value)| Tag { key: Some(key), value: Some(value) }).collect()
}

fn checked(given: impl Iterator<Item = S3Result<(String, String)>>, most: usize) -> S3Result<Tags> {
    let is_allowed = |it: char| match it.is_ascii() {
        true => it.is_ascii_alphanumeric() || " +-=._:/@".contains(it),
        false => !it.is_control() && !matches!(it, '\u{fffe}' | '\u{ffff}'),
    };
    let mut tags = Tags::new();
    let mut bytes = 0;
    for tag in given {
        let (key, value) = tag?;
        let [key_len, value_len] = [&key, &value].map(|text| text.encode_utf16().count());
        bytes += key.len() + value.len();
        let problem = if !(1..=MAX_KEY_LEN).contains(&key_len) || value_len > MAX_VALUE_LEN {
            format!(
                "a tag's key has 1 to {MAX_KEY_LEN} characters, and its value up to {MAX_VALUE_LEN}"
            )
        } else if !key.chars().chain(value.chars()).all(is_allowed) {
            format!("the tag {key:?} may have only letters, digits, spaces and + - = . _ : / @")
        } else if key.starts_with("aws:") {
            format!("the key {key:?} is reserved")
        } else if tags.contains_key(&key) {
            format!("the key {key:?} is given twice")
        } else if tags.len() == most {
            format!("there may be {most} tags at most")
        } else if bytes > most * MEAN_BYTES {
            format!("the tags may total {} bytes", most * MEAN_BYTES)
        } else {
            tags.insert(key, value);
            continue;
        };
        return Err(s3_error!(InvalidTag, "{problem}"));
    }
    Ok(tags)
}

/// Tells a reader how many tags an object has.
pub fn announce(tags: &Tags, reply: &mut Reply) {
    if !tags.is_empty() {
        reply.headers_mut().insert(TAG_COUNT_HEADER, tags.len().into());
        attach(tags.clone(), reply);
    }
}

/// Notes the tags of the object that an answer is about. They are not sent.
pub fn attach(tags: Tags, reply: &mut Reply) {
    if !tags.is_empty() {
        reply.extensions_mut().insert(OfObject(tags));
    }
}

pub fn detach(reply: &mut Reply) -> Tags {
    reply.extensions_mut().remove().map(|OfObject(tags)| tags).unwrap_or_default()
}

/// Sends them after all, as the header that would put them.
pub fn reveal(reply: &mut Reply) {
    let text = shardwright_api::tags_header(&detach(reply));
    if !text.is_empty() {
        reply.headers_mut().insert(TAGS_HEADER, reply::text(text));
    }
}
