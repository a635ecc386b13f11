//! Listing a bucket's versions and delete markers.

use hyper::Method;
use serde::Deserialize;

use crate::listing::{NameXml, url_decoded};
use crate::request::{Request, Route};
use crate::{Client, Result};

/// Which versions to list.
#[derive(Clone, Debug, Default)]
pub struct VersionsOptions {
    /// Only those of keys that start with this.
    pub prefix: String,
    /// Roll keys that have this after the prefix up into common prefixes.
    pub delimiter: Option<String>,
    /// The [`VersionListing::next`] of the previous page: a key, and perhaps one of its versions.
    pub after: Option<(String, Option<String>)>,
    /// At most this many versions and prefixes in the page.
    pub limit: Option<usize>,
}

/// One page of versions, by key and then from the newest to the oldest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VersionListing {
    /// The values and the markers.
    pub versions: Vec<ListedVersion>,
    /// The common prefixes.
    pub prefixes: Vec<String>,
    /// If there is more: the [`VersionsOptions::after`] that gets it.
    pub next: Option<(String, Option<String>)>,
}

/// A value or a delete marker in a listing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub struct ListedVersion {
    /// Its key.
    pub key: String,
    /// Its id.
    pub version_id: String,
    /// Whether its key has no newer version.
    pub is_latest: bool,
    /// Whether it is a delete marker, which has no size and no tag.
    #[serde(skip)]
    pub is_marker: bool,
    /// Its length in bytes.
    pub size: u64,
    /// Its entity tag, without quotes.
    #[serde(rename = "ETag")]
    pub etag: String,
    /// When it was written, in RFC 3339.
    pub last_modified: String,
}

/// Values and markers are different elements, and their order matters.
#[derive(Deserialize)]
struct VersionsXml {
    #[serde(rename = "$value")]
    elements: Vec<ElementXml>,
}

#[derive(Deserialize)]
enum ElementXml {
    Version(ListedVersion),
    DeleteMarker(ListedVersion),
    CommonPrefixes(NameXml),
    NextKeyMarker(String),
    NextVersionIdMarker(String),
    EncodingType,
    #[serde(other)]
    Other,
}

impl<R: Route> Client<R> {
    /// One page of a bucket's versions.
    pub async fn list_versions(
        &self,
        bucket: &str,
        options: &VersionsOptions,
    ) -> Result<VersionListing> {
        let (key, id) = options.after.clone().unzip();
        let request = Request::bucket(Method::GET, bucket)?
            .param("versions", "")
            .param("encoding-type", "url")
            .param("prefix", &options.prefix)
            .param_if("delimiter", options.delimiter.as_ref())
            .param_if("key-marker", key)
            .param_if("version-id-marker", id.flatten())
            .param_if("max-keys", options.limit);
        let VersionsXml { elements } = self.route.exchange(&request).await?.xml()?;
        let is_encoded = elements.iter().any(|it| matches!(it, ElementXml::EncodingType));
        let decode = |name: String| if is_encoded { url_decoded(&name) } else { name };
        let decoded = |listed: ListedVersion, is_marker| ListedVersion {
            key: decode(listed.key),
            etag: listed.etag.trim_matches('"').to_owned(),
            is_marker,
            ..listed
        };
        let (mut page, mut next_key, mut next_id) = (VersionListing::default(), None, None);
        for element in elements {
            match element {
                ElementXml::Version(it) => page.versions.push(decoded(it, false)),
                ElementXml::DeleteMarker(it) => page.versions.push(decoded(it, true)),
                ElementXml::CommonPrefixes(it) => page.prefixes.push(decode(it.name)),
                ElementXml::NextKeyMarker(key) if !key.is_empty() => next_key = Some(decode(key)),
                ElementXml::NextVersionIdMarker(id) if !id.is_empty() => next_id = Some(id),
                _ => {}
            }
        }
        Ok(VersionListing { next: next_key.map(|key| (key, next_id)), ..page })
    }

    /// Every version of the keys that start with `prefix`, however many pages that takes.
    pub async fn list_all_versions(
        &self,
        bucket: &str,
        prefix: &str,
    ) -> Result<Vec<ListedVersion>> {
        let mut options = VersionsOptions { prefix: prefix.into(), ..VersionsOptions::default() };
        let mut page = self.list_versions(bucket, &options).await?;
        let mut versions = page.versions;
        while page.next.is_some() {
            options.after = page.next;
            page = self.list_versions(bucket, &options).await?;
            versions.append(&mut page.versions);
        }
        Ok(versions)
    }
}
