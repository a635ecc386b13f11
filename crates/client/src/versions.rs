//! Versions and Object Lock, in plain S3. Ids are text, since every store has its own.

use hyper::Method;
use percent_encoding::percent_decode_str;
use quick_xml::escape::escape;
use serde::Deserialize;
use shardwright_api::{DefaultRetention, Lock, Period, Retention, RetentionMode, Versioning};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::answer::Answer;
use crate::objects::conditional;
use crate::objects::{describe, into_object, reading};
use crate::request::{Effect, Request, Route};
use crate::{Client, Condition, Download, Error, Info, Object, Position, Result, Span};

const BYPASS: &str = "x-amz-bypass-governance-retention";

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct ConfigurationXml {
    status: String,
    rule: RuleXml,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct RuleXml {
    default_retention: DefaultXml,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct DefaultXml {
    mode: String,
    days: Option<u16>,
    years: Option<u16>,
}

impl<R: Route> Client<R> {
    /// Whether a bucket keeps old versions, and can lock them.
    pub async fn versioning(&self, bucket: &str) -> Result<Versioning> {
        let about = |name| Ok::<_, Error>(Request::bucket(Method::GET, bucket)?.param(name, ""));
        let xml: ConfigurationXml = self.route.exchange(&about("versioning")?).await?.xml()?;
        Ok(match &*xml.status {
            "Enabled" if let Some(locks) = self.find(&about("object-lock")?).await? => {
                let DefaultXml { mode, days, years } =
                    locks.xml::<ConfigurationXml>()?.rule.default_retention;
                let period = days.map(Period::Days).or(years.map(Period::Years));
                let default = RetentionMode::named(&mode).zip(period);
                Versioning::Locked(default.map(|(mode, period)| DefaultRetention { mode, period }))
            }
            "Enabled" => Versioning::Enabled,
            "Suspended" => Versioning::Suspended,
            _ => Versioning::Off,
        })
    }

    /// Enables or suspends a bucket's versioning, or gives it Object Lock, which is for good.
    pub async fn set_versioning(&self, bucket: &str, versioning: Versioning) -> Result<()> {
        if versioning == Versioning::Off {
            return Err(Error::Invalid("versioning can be suspended, but not turned off".into()));
        }
        let about = |name| Ok::<_, Error>(Request::bucket(Method::PUT, bucket)?.param(name, ""));
        let status =
            element("Status", if versioning.is_enabled() { "Enabled" } else { "Suspended" });
        self.put_document(about("versioning")?, element("VersioningConfiguration", status)).await?;
        let Versioning::Locked(default) = versioning else { return Ok(()) };
        let rule = default.map(|DefaultRetention { mode, period }| {
            let period = match period {
                Period::Days(days) => element("Days", days),
                Period::Years(years) => element("Years", years),
            };
            element("Rule", element("DefaultRetention", element("Mode", mode.name()) + &period))
        });
        let content = element("ObjectLockEnabled", "Enabled") + &rule.unwrap_or_default();
        self.put_document(about("object-lock")?, element("ObjectLockConfiguration", content)).await
    }

    /// Describes a version. `None` means that the key has no such version. A marker is refused with 405.
    pub async fn describe_version(
        &self,
        bucket: &str,
        key: &str,
        id: &str,
    ) -> Result<Option<Info>> {
        let answer = self.find(&version(Method::HEAD, bucket, key, id)?).await?;
        answer.as_ref().map(describe).transpose()
    }

    /// Whether a key's latest version is a delete marker.
    pub async fn has_marker(&self, bucket: &str, key: &str) -> Result<bool> {
        match self.route.exchange(&Request::object(Method::HEAD, bucket, key)?).await {
            Err(Error::Refused(it)) if matches!(it.status, 400 | 404) => Ok(it.is_marker),
            found => found.map(|_| false),
        }
    }

    /// Reads a version into memory.
    pub async fn get_version(&self, bucket: &str, key: &str, id: &str) -> Result<Option<Object>> {
        self.find(&version(Method::GET, bucket, key, id)?).await?.map(into_object).transpose()
    }

    /// Begins to read a version of any size from one server.
    pub async fn download_version(
        &self,
        bucket: &str,
        key: &str,
        id: &str,
        span: Option<Span>,
    ) -> Result<Option<Download>> {
        let request = reading(bucket, key, span)?.param("versionId", id).streamed();
        self.find(&request).await?.map(Download::new).transpose()
    }

    /// Copies a version onto its key, as the new current value. Returns the copy's position, unless it
    /// took so long that the answer began before that was known.
    pub async fn restore_version(
        &self,
        bucket: &str,
        key: &str,
        id: &str,
    ) -> Result<Option<Position>> {
        self.restore_version_if(bucket, key, id, Condition::Always).await
    }

    pub(crate) async fn restore_version_if(
        &self,
        bucket: &str,
        key: &str,
        id: &str,
        condition: Condition,
    ) -> Result<Option<Position>> {
        let source = version(Method::GET, bucket, key, id)?.uri();
        let request = conditional(Request::object(Method::PUT, bucket, key)?, condition);
        self.copy_from(source, request).await
    }

    /// Has the store copy an object, if that still has this ETag, to a key that holds nothing.
    pub async fn copy_to_new_key(
        &self,
        (from_bucket, from_key, etag): (&str, &str, &str),
        (bucket, key): (&str, &str),
    ) -> Result<Option<Position>> {
        let source = Request::object(Method::GET, from_bucket, from_key)?.uri();
        let request = conditional(Request::object(Method::PUT, bucket, key)?, Condition::Absent)
            .header_if("x-amz-copy-source-if-match", Some(format!("\"{etag}\"")));
        self.copy_from(source, request).await
    }

    async fn copy_from(&self, source: String, request: Request) -> Result<Option<Position>> {
        let answer =
            self.route.exchange(&request.header_if("x-amz-copy-source", Some(source))).await?;
        match String::from_utf8_lossy(&answer.bytes) {
            body if body.contains("<CopyObjectResult") => Ok(answer.position()),
            body => Err(Error::malformed(format!("the copy failed: {}", body.trim()))),
        }
    }

    /// Removes a version or a marker for good. It succeeds even if there is none. With `bypass`, an
    /// administrator overrides a retention in governance mode.
    pub async fn delete_version(
        &self,
        bucket: &str,
        key: &str,
        id: &str,
        bypass: bool,
    ) -> Result<Option<Position>> {
        let request = version(Method::DELETE, bucket, key, id)?.effect(Effect::Overwrite);
        Ok(self
            .route
            .exchange(&request.header_if(BYPASS, bypass.then_some(true)))
            .await?
            .position())
    }

    /// Replaces or removes a version's retention. `bypass` is as in [`Client::delete_version`].
    pub async fn set_retention(
        &self,
        bucket: &str,
        key: &str,
        id: &str,
        retention: Option<Retention>,
        bypass: bool,
    ) -> Result<()> {
        let mut content = String::new();
        if let Some(Retention { mode, until_ms }) = retention {
            let until = OffsetDateTime::from_unix_timestamp_nanos(i128::from(until_ms) * 1_000_000);
            let until = until.ok().and_then(|until| until.format(&Rfc3339).ok());
            let until =
                until.ok_or_else(|| Error::Invalid("the retention ends too late".into()))?;
            content = element("Mode", mode.name()) + &element("RetainUntilDate", until);
        }
        let request = version(Method::PUT, bucket, key, id)?.param("retention", "");
        let request = request.header_if(BYPASS, bypass.then_some(true));
        self.put_document(request, element("Retention", content)).await
    }

    /// Places or lifts a version's legal hold.
    pub async fn set_legal_hold(
        &self,
        bucket: &str,
        key: &str,
        id: &str,
        is_on: bool,
    ) -> Result<()> {
        let request = version(Method::PUT, bucket, key, id)?.param("legal-hold", "");
        let status = element("Status", if is_on { "ON" } else { "OFF" });
        self.put_document(request, element("LegalHold", status)).await
    }

    /// Replaces a version's tags with these, which are written as in `x-amz-tagging`.
    pub async fn set_tags(&self, bucket: &str, key: &str, id: &str, tags: &str) -> Result<()> {
        let text = |name, text: &str| {
            let text = text.replace('+', " ");
            element(name, escape(percent_decode_str(&text).decode_utf8_lossy()))
        };
        let tag = |(key, value)| element("Tag", text("Key", key) + &text("Value", value));
        let tags = String::from_iter(tags.split('&').filter_map(|it| it.split_once('=')).map(tag));
        let request = version(Method::PUT, bucket, key, id)?.param("tagging", "");
        self.put_document(request, element("Tagging", element("TagSet", tags))).await
    }

    async fn put_document(&self, request: Request, document: String) -> Result<()> {
        self.route
            .exchange(&request.payload(document.into()).effect(Effect::Overwrite))
            .await
            .map(drop)
    }
}

pub(crate) fn version(method: Method, bucket: &str, key: &str, id: &str) -> Result<Request> {
    Ok(Request::object(method, bucket, key)?.param("versionId", id))
}

fn element(name: &str, content: impl std::fmt::Display) -> String {
    format!("<{name}>{content}</{name}>")
}

/// The lock that the answer to a read shows.
pub(crate) fn lock_in(answer: &Answer) -> Lock {
    let header = |name| answer.header::<String>(name);
    let retention = || {
        let mode = RetentionMode::named(&header("x-amz-object-lock-mode")?)?;
        let until =
            OffsetDateTime::parse(&header("x-amz-object-lock-retain-until-date")?, &Rfc3339);
        let until_ms = (until.ok()?.unix_timestamp_nanos() / 1_000_000).try_into().ok()?;
        Some(Retention { mode, until_ms })
    };
    let legal_hold = header("x-amz-object-lock-legal-hold").map(|status| status == "ON");
    Lock { retention: retention(), legal_hold }
}
