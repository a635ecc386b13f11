//! Deleting many keys or versions with one request.

use std::fmt::Write;

use hyper::Method;
use quick_xml::escape::escape;
use serde::Deserialize;
use sha2::{Digest, Sha256};

use crate::request::{Effect, Request, Route};
use crate::{Client, Result};

/// A key or a version that a store has refused to delete.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub struct Undeleted {
    /// Its key.
    pub key: String,
    /// The store's reason.
    pub message: String,
}

#[derive(Deserialize)]
struct ResultXml {
    #[serde(default, rename = "Error")]
    errors: Vec<Undeleted>,
}

impl<R: Route> Client<R> {
    /// Deletes up to 1,000 keys, each perhaps with the id of a version, and returns those that stay.
    pub async fn delete_many(
        &self,
        bucket: &str,
        names: &[(&str, Option<&str>)],
    ) -> Result<Vec<Undeleted>> {
        let (mut objects, mut undeleted) = (String::new(), Vec::new());
        for &(key, id) in names {
            // XML cannot carry such a key, or a parser may trim it.
            let is_odd = |it: char| it.is_control() || matches!(it, '\u{fffe}' | '\u{ffff}');
            if !key.contains(is_odd) && key.trim() == key {
                let id = id.map(|id| format!("<VersionId>{}</VersionId>", escape(id)));
                let (key, id) = (escape(key), id.unwrap_or_default());
                _ = write!(objects, "<Object><Key>{key}</Key>{id}</Object>");
                continue;
            }
            let deleted = match id {
                Some(id) => self.delete_version(bucket, key, id, false).await,
                None => self.delete(bucket, key).await,
            };
            match deleted {
                Err(error) if error.status() == Some(403) => {
                    undeleted.push(Undeleted { key: key.into(), message: error.to_string() })
                }
                deleted => _ = deleted?,
            }
        }
        if !objects.is_empty() {
            let document = format!("<Delete><Quiet>true</Quiet>{objects}</Delete>");
            let sum = base64_simd::STANDARD.encode_to_string(Sha256::digest(&document));
            let request = Request::bucket(Method::POST, bucket)?.param("delete", "");
            let request =
                request.header_if("x-amz-checksum-sha256", Some(sum)).payload(document.into());
            let answer = self.route.exchange(&request.effect(Effect::Overwrite)).await?;
            undeleted.extend(answer.xml::<ResultXml>()?.errors);
        }
        Ok(undeleted)
    }
}
