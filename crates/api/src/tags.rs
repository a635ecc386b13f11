//! S3's tags, which objects and buckets can have.

use std::collections::BTreeMap;

/// Each tag's key and value.
pub type Tags = BTreeMap<String, String>;

/// The header that gives a new object its tags, written like a URL's query.
pub const TAGS_HEADER: &str = "x-amz-tagging";
/// The header in which a read tells how many tags an object has, if it has any.
pub const TAG_COUNT_HEADER: &str = "x-amz-tagging-count";

/// The value of [`TAGS_HEADER`] for these tags.
pub fn tags_header(tags: &Tags) -> String {
    form_urlencoded::Serializer::new(String::new()).extend_pairs(tags).finish()
}
