//! A tree of XML elements, which keeps whatever it does not understand.

use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use quick_xml::escape::{escape, unescape};
use quick_xml::events::{BytesStart, Event};
use quick_xml::{Reader, XmlVersion};

const MAX_DEPTH: usize = 32;
const MAX_ATTRIBUTES: usize = 128;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Element {
    pub name: String,
    pub attributes: Vec<(String, String)>,
    pub text: String,
    pub children: Vec<Element>,
}

impl Element {
    pub fn new(name: &str) -> Element {
        Element { name: name.into(), ..Element::default() }
    }

    pub fn parse(text: &str) -> Result<Element> {
        let mut reader = Reader::from_str(text.trim_start_matches('\u{feff}'));
        reader.config_mut().expand_empty_elements = true;
        let mut open: Vec<Element> = Vec::new();
        loop {
            let text = match reader.read_event()? {
                Event::Start(tag) => {
                    ensure!(open.len() < MAX_DEPTH, "it is nested too deeply");
                    open.push(Element::of(&tag)?);
                    continue;
                }
                Event::End(_) => {
                    let mut done = open.pop().context("it has no element")?;
                    done.text = done.text.trim().into();
                    match open.last_mut() {
                        Some(parent) => parent.children.push(done),
                        None => return Ok(done),
                    }
                    continue;
                }
                Event::Text(text) => text.into_inner(),
                Event::CData(text) => text.into_inner(),
                Event::GeneralRef(name) => {
                    unescape(&format!("&{};", name.into_inner()))?.into_owned().into()
                }
                Event::Eof => bail!("it is not XML, or is cut short"),
                _ => continue,
            };
            open.last_mut().into_iter().for_each(|it| it.text += &text);
        }
    }

    fn of(tag: &BytesStart) -> Result<Element> {
        let mut element = Element::new(tag.name().0);
        for attribute in tag.attributes() {
            let attribute = attribute?;
            let count = element.attributes.len();
            ensure!(count < MAX_ATTRIBUTES, "an element has over {MAX_ATTRIBUTES} attributes");
            let value = attribute.normalized_value(XmlVersion::Implicit1_0)?;
            element.attributes.push((attribute.key.0.into(), value.into()));
        }
        Ok(element)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let attributes = self.attributes.iter().map(|it| size_of_val(it) + it.0.len() + it.1.len());
        let own = size_of::<Element>() + self.name.len() + self.text.len();
        own + attributes.chain(self.children.iter().map(Element::bytes)).sum::<usize>()
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.attributes.iter().find(|it| it.0 == name).map(|it| it.1.trim())
    }

    pub fn set(&mut self, name: &str, value: impl ToString) {
        match self.attributes.iter_mut().find(|it| it.0 == name) {
            Some(attribute) => attribute.1 = value.to_string(),
            None => self.attributes.push((name.into(), value.to_string())),
        }
    }

    pub fn unset(&mut self, names: &[&str]) {
        self.attributes.retain(|it| !names.contains(&&*it.0));
    }

    pub fn all(&mut self, name: &str) -> impl Iterator<Item = &mut Element> {
        self.children.iter_mut().filter(move |it| it.name == name)
    }

    /// Removes the children of this name, and returns them.
    pub fn take(&mut self, name: &str) -> Vec<Element> {
        self.children.extract_if(.., |it| it.name == name).collect()
    }

    fn write(&self, f: &mut fmt::Formatter<'_>, indent: usize) -> fmt::Result {
        write!(f, "{:indent$}<{}", "", self.name)?;
        for (name, value) in &self.attributes {
            write!(f, " {name}=\"{}\"", escape(value))?;
        }
        match (self.text.is_empty(), self.children.is_empty()) {
            (true, true) => writeln!(f, "/>"),
            (false, true) => writeln!(f, ">{}</{}>", escape(&self.text), self.name),
            (_, false) => {
                writeln!(f, ">{}", escape(&self.text))?;
                self.children.iter().try_for_each(|it| it.write(f, indent + 1))?;
                writeln!(f, "{:indent$}</{}>", "", self.name)
            }
        }
    }
}

impl fmt::Display for Element {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "<?xml version=\"1.0\" encoding=\"utf-8\"?>")?;
        self.write(f, 0)
    }
}
