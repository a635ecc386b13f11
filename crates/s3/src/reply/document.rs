//! XML answers that are written here, and not by `s3s`.

use std::fmt::Display;

use s3s::dto::{Timestamp, TimestampFormat};
use s3s::xml::Serializer;

use super::Reply;
use crate::body::checksum::Checksum;
use crate::reply::{self};

pub const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;
pub const CONTENT_TYPE: &str = "application/xml";
const NAMESPACE: &str = "http://s3.amazonaws.com/doc/2006-03-01/";
pub const STS_NAMESPACE: &str = "https://sts.amazonaws.com/doc/2011-06-15/";

/// The content of an element.
#[derive(Default)]
pub struct Document(Vec<u8>);

impl Document {
    pub fn text(mut self, name: &str, text: impl Display) -> Document {
        let written = Serializer::new(&mut self.0).content(name, text.to_string().as_str());
        written.expect("a vector has room");
        self
    }

    pub fn text_if(self, name: &str, text: Option<impl Display>) -> Document {
        text.into_iter().fold(self, |document, text| document.text(name, text))
    }

    pub fn time(mut self, name: &str, time: impl Into<Timestamp>) -> Document {
        let mut serializer = Serializer::new(&mut self.0);
        serializer.timestamp(name, &time.into(), TimestampFormat::DateTime).expect("a valid time");
        self
    }

    pub fn checksums(self, sums: &[Checksum]) -> Document {
        let name = |sum: &Checksum| format!("Checksum{}", sum.algorithm.name());
        sums.iter().fold(self, |document, sum| document.text(&name(sum), sum))
    }

    /// Adds an element of this name for each of `children`.
    pub fn each(mut self, name: &str, children: impl IntoIterator<Item = Document>) -> Document {
        for Document(child) in children {
            self.0.extend(
                [b"<", name.as_bytes(), b">", &child, b"</", name.as_bytes(), b">"].concat(),
            );
        }
        self
    }

    /// The root element, without a declaration.
    pub fn root(self, name: &str) -> Vec<u8> {
        self.root_in(NAMESPACE, name)
    }

    fn root_in(self, namespace: &str, name: &str) -> Vec<u8> {
        let start = format!("<{name} xmlns=\"{namespace}\">");
        let end = format!("</{name}>");
        let root = [start.as_bytes(), &self.0, end.as_bytes()].concat();
        with_controls_escaped(&root).unwrap_or(root)
    }

    /// The body of a failure. Its root has no namespace, or some clients would not find its fields.
    pub fn error(self) -> Reply {
        reply::typed(CONTENT_TYPE, self.plain("Error").into())
    }

    /// A whole document without a namespace.
    pub fn plain(self, root: &str) -> Vec<u8> {
        let xml = [DECLARATION.as_bytes(), &Document::default().each(root, [self]).0].concat();
        with_controls_escaped(&xml).unwrap_or(xml)
    }

    pub fn reply(self, root: &str) -> Reply {
        self.reply_in(NAMESPACE, root)
    }

    pub fn reply_in(self, namespace: &str, root: &str) -> Reply {
        let root = self.root_in(namespace, root);
        reply::typed(CONTENT_TYPE, [DECLARATION.as_bytes(), &root].concat().into())
    }
}

/// Whether a parser reads this character back if it is written as it is. It would take a carriage
/// return for a line feed, and refuse the others.
pub fn xml_carries(character: char) -> bool {
    matches!(character, '\t' | '\n' | ' '..='\u{fffd}' | '\u{10000}'..)
}

/// The same XML with a reference for each character that it cannot carry, as S3 writes them, or `None`
/// if it has none. `s3s` writes them as they are.
pub fn with_controls_escaped(xml: &[u8]) -> Option<Vec<u8>> {
    let xml = str::from_utf8(xml).ok().filter(|xml| !xml.chars().all(xml_carries))?;
    let mut escaped = String::with_capacity(xml.len());
    for character in xml.chars() {
        match xml_carries(character) {
            true => escaped.push(character),
            false => escaped += &format!("&#{};", u32::from(character)),
        }
    }
    Some(escaped.into())
}
