//! Listing buckets and keys.

use hyper::Method;
use percent_encoding::percent_decode_str;
use serde::Deserialize;

use crate::request::{Request, Route};
use crate::{Client, Error, Result};

/// Which keys to list.
#[derive(Clone, Debug, Default)]
pub struct ListOptions {
    /// Only keys that start with this.
    pub prefix: String,
    /// Roll keys that have this after the prefix up into common prefixes.
    pub delimiter: Option<String>,
    /// Only keys that come after this one.
    pub start_after: Option<String>,
    /// The [`Listing::next`] of the previous page.
    pub page: Option<String>,
    /// At most this many keys and prefixes in the page.
    pub limit: Option<usize>,
}

/// One page of keys. A cluster gives them in byte order, but not every other store does.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    /// The keys.
    pub objects: Vec<Listed>,
    /// The common prefixes.
    pub prefixes: Vec<String>,
    /// If there is more: the [`ListOptions::page`] that gets it.
    pub next: Option<String>,
}

/// One key in a listing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub struct Listed {
    /// The key.
    pub key: String,
    /// Its value's length in bytes.
    pub size: u64,
    /// Its value's entity tag, without quotes.
    #[serde(rename = "ETag")]
    pub etag: String,
    /// When it was written, in RFC 3339.
    pub last_modified: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct KeysXml {
    contents: Vec<Listed>,
    common_prefixes: Vec<NameXml>,
    next_continuation_token: Option<String>,
    is_truncated: Option<bool>,
    /// Only an error has this, which a store may send with status 200.
    code: Option<String>,
    encoding_type: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct AccountXml {
    buckets: BucketsXml,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct BucketsXml {
    bucket: Vec<BucketXml>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct BucketXml {
    name: String,
    creation_date: Option<String>,
}

#[derive(Deserialize)]
pub(crate) struct NameXml {
    #[serde(rename = "Name", alias = "Prefix")]
    pub(crate) name: String,
}

impl<R: Route> Client<R> {
    /// The names of all buckets.
    pub async fn buckets(&self) -> Result<Vec<String>> {
        Ok(self.dated_buckets().await?.into_iter().map(|(name, _)| name).collect())
    }

    /// Each bucket's name, and when it was created.
    pub async fn dated_buckets(&self) -> Result<Vec<(String, Option<String>)>> {
        let xml: AccountXml = self.route.exchange(&Request::new(Method::GET, "/")).await?.xml()?;
        Ok(xml.buckets.bucket.into_iter().map(|it| (it.name, it.creation_date)).collect())
    }

    /// One page of a bucket's keys.
    pub async fn list(&self, bucket: &str, options: &ListOptions) -> Result<Listing> {
        let request = Request::bucket(Method::GET, bucket)?
            .param("list-type", 2)
            // XML cannot carry every key as it is.
            .param("encoding-type", "url")
            .param("prefix", &options.prefix)
            .param_if("delimiter", options.delimiter.as_ref())
            .param_if("start-after", options.start_after.as_ref())
            .param_if("continuation-token", options.page.as_ref())
            .param_if("max-keys", options.limit);
        let xml: KeysXml = self.route.exchange(&request).await?.xml()?;
        if let Some(code) = xml.code {
            return Err(Error::malformed(format!("the listing is the error {code}")));
        }
        let next = xml.next_continuation_token.filter(|token| !token.is_empty());
        match xml.is_truncated {
            None => return Err(Error::Invalid("the answer is not a listing of keys".into())),
            Some(true) if next.is_none() || next == options.page => {
                let why = "the store cuts its listing short, and gives no way to go on";
                return Err(Error::Invalid(format!("{why}. It must support ListObjectsV2")));
            }
            Some(_) => {}
        }
        let decode = |name: String| match xml.encoding_type {
            Some(_) => url_decoded(&name),
            None => name,
        };
        let decoded = |listed: Listed| Listed {
            key: decode(listed.key),
            etag: listed.etag.trim_matches('"').to_owned(),
            ..listed
        };
        Ok(Listing {
            objects: xml.contents.into_iter().map(decoded).collect(),
            prefixes: xml.common_prefixes.into_iter().map(|prefix| decode(prefix.name)).collect(),
            next,
        })
    }

    /// Every key that starts with `prefix`, however many pages that takes.
    pub async fn list_all(&self, bucket: &str, prefix: &str) -> Result<Vec<Listed>> {
        let mut options = ListOptions { prefix: prefix.into(), ..ListOptions::default() };
        let mut objects = Vec::new();
        loop {
            let listing = self.list(bucket, &options).await?;
            objects.extend(listing.objects);
            options.page = listing.next;
            if options.page.is_none() {
                return Ok(objects);
            }
        }
    }
}

pub(crate) fn url_decoded(name: &str) -> String {
    percent_decode_str(&name.replace('+', " ")).decode_utf8_lossy().into_owned()
}
