//! The lines of a playlist. `quick_m3u8` splits them, and is told of no tag, so each keeps its own text.

use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use itertools::Itertools;
use quick_m3u8::config::ParsingOptionsBuilder;
use quick_m3u8::tag::{AttributeValue, TagValue};
use quick_m3u8::{HlsLine, Reader};
use serde::{Deserialize, Serialize};

use crate::place::{has_credential, has_scheme};

#[derive(Clone, Debug, PartialEq)]
pub enum Line {
    Tag(Tag),
    Uri(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag {
    /// What follows `#EXT`, such as `-X-MAP`.
    pub name: String,
    /// It is shared, since each segment has the keys that are in force.
    pub value: Arc<str>,
}

/// The lines after `#EXTM3U`, but for comments. It allows what editors add: a BOM, spaces and CRs.
pub fn lines(text: &str) -> Result<Vec<Line>> {
    let text = text.trim_start_matches('\u{feff}').split(['\r', '\n']).map(str::trim).join("\n");
    let mut reader = Reader::from_str(&text, ParsingOptionsBuilder::new().build());
    let mut lines = Vec::new();
    while let Some(line) = reader.read_line().map_err(|error| anyhow!("{}", error.error))? {
        match line {
            HlsLine::UnknownTag(tag) => {
                let value = str::from_utf8(tag.value().map_or(&[], |it| it.0))?;
                lines.push(Line::Tag(Tag::new(tag.name(), value.trim())));
            }
            HlsLine::Uri(uri) => lines.push(Line::Uri(uri.into())),
            HlsLine::KnownTag(_) => bail!("no tag was to be parsed"),
            HlsLine::Comment(_) | HlsLine::Blank => {}
        }
    }
    ensure!(
        lines.first() == Some(&Line::Tag(Tag::new("M3U", ""))),
        "it does not begin with #EXTM3U"
    );
    Ok(lines.split_off(1))
}

impl Tag {
    pub fn new(name: &str, value: impl ToString) -> Tag {
        Tag { name: name.into(), value: value.to_string().into() }
    }

    /// Each attribute's name and value, with any quotes.
    pub fn attributes(&self) -> Result<Vec<(&str, String)>> {
        if self.value.is_empty() {
            return Ok(Vec::new());
        }
        let list = TagValue(self.value.as_bytes()).try_as_ordered_attribute_list();
        let list = list.with_context(|| format!("#EXT{} has malformed attributes", self.name))?;
        let text = |value| match value {
            AttributeValue::Quoted(text) => format!("\"{text}\""),
            AttributeValue::Unquoted(text) => String::from_utf8_lossy(text.0).trim().into(),
        };
        Ok(list.into_iter().map(|(name, value)| (name.trim(), text(value))).collect())
    }

    /// An attribute's value, without quotes.
    pub fn get(&self, name: &str) -> Option<String> {
        let (_, value) = self.attributes().ok()?.into_iter().find(|it| it.0 == name)?;
        Some(value.trim_matches('"').into())
    }

    pub fn require(&self, name: &str) -> Result<String> {
        self.attributes()?;
        self.get(name).with_context(|| format!("#EXT{} has no {name}", self.name))
    }

    pub fn without(&self, names: &[&str]) -> Tag {
        let kept = self.attributes().into_iter().flatten().filter(|it| !names.contains(&it.0));
        Tag::new(&self.name, kept.map(|(name, value)| format!("{name}={value}")).join(","))
    }

    /// The same tag, with this attribute at its end. The value brings its own quotes.
    pub fn with(&self, name: &str, value: impl fmt::Display) -> Tag {
        let rest = self.without(&[name]).value;
        let comma = if rest.is_empty() { "" } else { "," };
        Tag::new(&self.name, format!("{rest}{comma}{name}={value}"))
    }

    /// Its URI, unless that is of another service. ffmpeg names its key by the URL that it writes to, with its token.
    pub fn local_uri(&self) -> Option<String> {
        self.get("URI")
            .filter(|uri| !has_scheme(uri) && !uri.starts_with('/') || has_credential(uri))
    }

    pub fn with_uri(&self, uri: &str) -> Tag {
        self.with("URI", format!("\"{uri}\""))
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let colon = if self.value.is_empty() { "" } else { ":" };
        write!(f, "#EXT{}{colon}{}", self.name, self.value)
    }
}
