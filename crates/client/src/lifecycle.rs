//! Changing some of a bucket's lifecycle rules, and leaving the others as their authors wrote them.

use hyper::Method;
use serde::Deserialize;
use serde::de::IgnoredAny;
use shardwright_api::LifecycleRule;

use crate::request::{Effect, Request, Route};
use crate::{Client, Error, Result};

const MINIMUM_SIZE: &str = "x-amz-transition-default-minimum-object-size";
const IN_SECONDS: &str = "seconds:";

/// How long the objects under a prefix last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expiry {
    /// The prefix of the keys. It may be empty.
    pub prefix: String,
    /// The age in seconds at which an object expires.
    pub after_s: u32,
}

/// The keys that a rule concerns. Either part may be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyFilter<'a> {
    /// What they start with.
    pub prefix: &'a str,
    /// What they end with.
    pub suffix: &'a str,
}

impl KeyFilter<'_> {
    /// Whether every key of `other` is one of these.
    pub fn includes(self, other: KeyFilter) -> bool {
        other.prefix.starts_with(self.prefix) && other.suffix.ends_with(self.suffix)
    }

    /// Whether a key can match both.
    pub fn overlaps(self, KeyFilter { prefix, suffix }: KeyFilter) -> bool {
        (prefix.starts_with(self.prefix) || self.prefix.starts_with(prefix))
            && (suffix.ends_with(self.suffix) || self.suffix.ends_with(suffix))
    }
}

/// When a rule deletes an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Deadline {
    /// At this age in seconds.
    Age(u64),
    /// At this time, in RFC 3339.
    Date(String),
}

/// One way in which a rule deletes values.
#[derive(Clone, Copy, Debug)]
pub struct Deletion<'a> {
    /// Their keys.
    pub keys: KeyFilter<'a>,
    /// When it deletes them.
    pub deadline: &'a Deadline,
    /// Whether they are noncurrent versions, whose age counts from when they were replaced.
    pub is_of_old_versions: bool,
    /// Whether they must have certain tags.
    pub needs_tags: bool,
}

/// A bucket's lifecycle rules.
#[derive(Clone, Debug, Default)]
pub struct Lifecycle(Vec<Rule>);

#[derive(Clone, Debug)]
struct Rule {
    id: String,
    prefix: String,
    needs_tags: bool,
    /// When objects expire. It is `None` if the rule is disabled.
    deadline: Option<Deadline>,
    /// The same for noncurrent versions.
    noncurrent: Option<Deadline>,
    /// The content of its element.
    xml: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct RuleXml {
    #[serde(rename = "ID")]
    id: String,
    status: String,
    prefix: Option<String>,
    filter: FieldsXml,
    expiration: FieldsXml,
    noncurrent_version_expiration: FieldsXml,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct FieldsXml {
    prefix: String,
    tag: Vec<IgnoredAny>,
    and: Option<Box<FieldsXml>>,
    noncurrent_days: Option<u64>,
    days: Option<u64>,
    date: Option<String>,
}

impl Rule {
    fn keys(&self) -> KeyFilter<'_> {
        KeyFilter { prefix: &self.prefix, suffix: LifecycleRule::suffix_in(&self.id) }
    }

    fn parse(xml: &str) -> Result<Rule> {
        let RuleXml { id, status, prefix, filter, expiration, noncurrent_version_expiration } =
            quick_xml::de::from_str(&format!("<Rule>{xml}</Rule>")).map_err(Error::malformed)?;
        let unit_s = if id.starts_with(IN_SECONDS) { 1 } else { 86_400 };
        let age = |count: u64| Deadline::Age(count.saturating_mul(unit_s));
        let [deadline, noncurrent] = [
            expiration.days.map(age).or(expiration.date.map(Deadline::Date)),
            noncurrent_version_expiration.noncurrent_days.map(age),
        ]
        .map(|deadline| deadline.filter(|_| status == "Enabled"));
        let filter = filter.and.as_deref().unwrap_or(&filter);
        let prefix = prefix.unwrap_or_else(|| filter.prefix.clone());
        Ok(Rule {
            id,
            prefix,
            needs_tags: !filter.tag.is_empty(),
            deadline,
            noncurrent,
            xml: xml.into(),
        })
    }

    /// Removes an action. Returns whether it has others.
    fn cut(&mut self, action: &str) -> bool {
        if let Some((before, rest)) = self.xml.split_once(&format!("<{action}>"))
            && let Some((_, after)) = rest.split_once(&format!("</{action}>"))
        {
            self.xml = [before, after].concat();
        }
        ["<AbortIncompleteMultipartUpload>", "Expiration>", "Transition>"]
            .iter()
            .any(|other| self.xml.contains(other))
    }
}

impl Lifecycle {
    /// Every way in which these rules delete values.
    pub fn deletions(&self) -> impl Iterator<Item = Deletion<'_>> {
        self.0.iter().flat_map(|rule| {
            let (keys, needs_tags) = (rule.keys(), rule.needs_tags);
            let both = [(&rule.deadline, false), (&rule.noncurrent, true)];
            both.into_iter().filter_map(move |(deadline, is_of_old_versions)| {
                Some(Deletion {
                    keys,
                    deadline: deadline.as_ref()?,
                    is_of_old_versions,
                    needs_tags,
                })
            })
        })
    }

    /// The keys and the deadline of each rule that deletes current objects, whatever their tags.
    pub fn deadlines(&self) -> impl Iterator<Item = (KeyFilter<'_>, &Deadline)> {
        let plain = self.deletions().filter(|it| !it.is_of_old_versions && !it.needs_tags);
        plain.map(|it| (it.keys, it.deadline))
    }

    /// Adds a rule. Only Shardwright counts it in seconds, and heeds its suffix.
    pub fn add(&mut self, KeyFilter { prefix, suffix }: KeyFilter, after_s: u32) {
        let mark = if suffix.is_empty() { "" } else { LifecycleRule::SUFFIX_MARK };
        let mut ids =
            (self.0.len() + 1..).map(|number| format!("{IN_SECONDS}{number}{mark}{suffix}"));
        let id = ids.find(|id| self.0.iter().all(|rule| rule.id != *id)).expect("they never end");
        let [name, escaped] =
            [&id, prefix].map(|it| quick_xml::escape::escape(it).replace('\r', "&#13;"));
        let xml = format!(
            "<ID>{name}</ID><Status>Enabled</Status><Filter><Prefix>{escaped}</Prefix></Filter>\
             <Expiration><Days>{after_s}</Days></Expiration>"
        );
        let deadline = Some(Deadline::Age(after_s.into()));
        self.0.push(Rule {
            id,
            prefix: prefix.into(),
            needs_tags: false,
            deadline,
            noncurrent: None,
            xml,
        });
    }

    /// Removes the deadlines of exactly these keys. A rule that also aborts uploads goes on doing so.
    pub fn remove(&mut self, keys: KeyFilter) {
        self.0.retain_mut(|rule| {
            rule.keys() != keys
                || rule.needs_tags
                || rule.deadline.take().is_none()
                || rule.cut("Expiration")
        });
    }

    /// Removes all the deletions of exactly these keys, also by tags and of old versions.
    pub fn keep(&mut self, keys: KeyFilter) {
        self.0.retain_mut(|rule| {
            rule.keys() != keys
                || (rule.deadline.take().is_none() || rule.cut("Expiration"))
                    && (rule.noncurrent.take().is_none() || rule.cut("NoncurrentVersionExpiration"))
        });
    }

    fn request(&self, bucket: &str) -> Result<Request> {
        let about =
            |method| Ok::<_, Error>(Request::bucket(method, bucket)?.param("lifecycle", ""));
        if self.0.is_empty() {
            return about(Method::DELETE);
        }
        let rules = String::from_iter(self.0.iter().flat_map(|it| ["<Rule>", &it.xml, "</Rule>"]));
        let document = format!("<LifecycleConfiguration>{rules}</LifecycleConfiguration>");
        Ok(about(Method::PUT)?.payload(document.into()))
    }
}

impl<R: Route> Client<R> {
    /// Replaces all of a bucket's lifecycle rules.
    pub async fn set_expiries(&self, bucket: &str, expiries: &[Expiry]) -> Result<()> {
        let mut lifecycle = Lifecycle::default();
        for Expiry { prefix, after_s } in expiries {
            lifecycle.add(KeyFilter { prefix, suffix: "" }, *after_s);
        }
        self.route.exchange(&lifecycle.request(bucket)?.effect(Effect::Overwrite)).await.map(drop)
    }

    /// Changes a bucket's lifecycle rules, and returns them. If somebody else changes them meanwhile,
    /// `edit` is called again with those. Any change ends the pause that a recovery has put on them, so
    /// it fails if it would keep a paused rule.
    pub async fn edit_lifecycle(
        &self,
        bucket: &str,
        mut edit: impl FnMut(&mut Lifecycle) -> Result<()>,
    ) -> Result<Lifecycle> {
        let read = Request::bucket(Method::GET, bucket)?.param("lifecycle", "");
        loop {
            let (xml, etag, minimum_size, is_paused) = match self.route.exchange(&read).await {
                Ok(it) => (
                    it.bytes.clone(),
                    it.header::<String>("etag"),
                    it.header::<String>(MINIMUM_SIZE),
                    it.header("x-shardwright-paused") == Some(true),
                ),
                Err(error) if error.has_code("NoSuchLifecycleConfiguration") => Default::default(),
                Err(error) => return Err(error),
            };
            let pieces = str::from_utf8(&xml).map_err(Error::malformed)?.split("<Rule>");
            let rules = pieces.filter_map(|rest| Some(Rule::parse(rest.split_once("</Rule>")?.0)));
            let mut lifecycle = Lifecycle(rules.collect::<Result<_>>()?);
            edit(&mut lifecycle)?;
            if is_paused {
                let mut stated = Lifecycle::default();
                edit(&mut stated)?;
                if lifecycle.0.len() > stated.0.len() {
                    return Err(Error::Invalid(format!(
                        "the rules of {bucket} are paused, and this would put its other rules in \
                         force. Nothing was changed. Give all that you want to `bucket expire \
                         --replace`, or remove all with `bucket keep {bucket}`"
                    )));
                }
            }
            let write = lifecycle
                .request(bucket)?
                .header_if("if-none-match", xml.is_empty().then_some("*"))
                .header_if("if-match", etag)
                .header_if(MINIMUM_SIZE, minimum_size);
            match self.route.exchange(&write).await {
                Err(error) if error.status() == Some(412) => {}
                outcome => return outcome.map(|_| lifecycle),
            }
        }
    }
}
