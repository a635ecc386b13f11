//! One representation's segments: their names and times, from its `SegmentTemplate`.

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use shardwright_playlist::place::escaped;

use super::timeline::{Slot, Timeline};
use super::xml::Element;

const MAX_SLOTS: u64 = 200_000;
/// These bounds keep all sums far from overflowing.
const MAX_NUMBER: u64 = 1 << 62;
const MAX_DURATION_S: u64 = 86_400;
const MAX_WIDTH: usize = 32;
/// Of a template, and of each value that may be put into it many times.
const MAX_URI_BYTES: usize = 8192;

/// What two representations must share for one to continue the other.
const SIGNATURE: [&str; 6] = ["id", "codecs", "mimeType", "width", "height", "audioSamplingRate"];

#[derive(Clone, Debug, PartialEq)]
pub struct Track {
    pub signature: Vec<Option<String>>,
    pub is_video: bool,
    pub is_audio: bool,
    pub is_text: bool,
    /// It has pictures only for seeking: trick play, or thumbnails.
    pub is_preview: bool,
    /// The template's other attributes.
    rest: Element,
    /// Names within the manifest's directory. `media` still has `$Number$` or `$Time$`.
    pub init: Option<String>,
    pub media: String,
    pub timescale: u64,
    /// The media time at which the period begins.
    pub offset: u64,
    pub slots: Timeline,
}

fn number(element: &Element, name: &str) -> Result<Option<u64>> {
    let parse = |text: &str| {
        let number = text.parse().ok().filter(|&it| it < MAX_NUMBER);
        number.with_context(|| format!("{name}={text:?} is not a whole number"))
    };
    element.get(name).map(parse).transpose()
}

pub fn is_trick_mode(property: &Element) -> bool {
    property.get("schemeIdUri") == Some("http://dashif.org/guidelines/trickmode")
}

/// Gives each identifier of a template, with its width, to `value`. Those that get `None` stay.
fn expand(template: &str, value: impl Fn(&str) -> Option<String>) -> String {
    let piece = |(index, text): (usize, &str)| {
        let (name, format) = text.split_once("%0").unwrap_or((text, ""));
        let width = format.trim_end_matches('d').parse().unwrap_or(0).min(MAX_WIDTH);
        match index % 2 {
            0 => text.into(),
            _ => value(name).map_or(format!("${text}$"), |it| format!("{it:0>width$}")),
        }
    };
    template.split('$').enumerate().map(piece).join("")
}

impl Track {
    /// `resolve` gives the name that a URI leads to.
    pub fn parse(
        representation: &Element,
        mut template: Element,
        resolve: impl Fn(&str) -> Result<String>,
    ) -> Result<Track> {
        let name = |attribute| {
            let known = |name: &str| match name {
                "RepresentationID" => representation.get("id").map(String::from),
                "Bandwidth" => representation.get("bandwidth").map(String::from),
                _ => None,
            };
            // The `%` of a width is no escape.
            let uri = |text| {
                expand(text, known)
                    .split('$')
                    .enumerate()
                    .map(
                        |(index, text)| {
                            if index % 2 == 0 { text.into() } else { text.replace('%', "%25") }
                        },
                    )
                    .join("$")
            };
            let checked = |text| {
                let longest = ["id", "bandwidth"].iter().filter_map(|it| representation.get(it));
                let is_short = longest.chain([text]).all(|it| it.len() <= MAX_URI_BYTES);
                ensure!(is_short, "a URI is longer than any key");
                resolve(&uri(text))
            };
            template.get(attribute).map(checked).transpose()
        };
        let (init, media) = (name("initialization")?, name("media")?.context("it has no media")?);
        let variables = Vec::from_iter(media.split('$').skip(1).step_by(2));
        let is_known =
            |it: &str| ["Number", "Time"].contains(&it.split('%').next().unwrap_or_default());
        ensure!(
            matches!(variables[..], [it] if is_known(it)) && media.matches('$').count() == 2,
            "{media:?} must have either $Number$ or $Time$"
        );
        let timescale = number(&template, "timescale")?.unwrap_or(1);
        ensure!((1..=u32::MAX.into()).contains(&timescale), "its timescale is {timescale}");
        let durations = 1..=MAX_DURATION_S * timescale;
        let first = number(&template, "startNumber")?.unwrap_or(1);
        let timeline = template.take("SegmentTimeline").pop();
        // Shaka Packager writes neither until it has a segment.
        ensure!(
            timeline.is_some() || template.get("duration").is_none(),
            "it has no SegmentTimeline, so players would ask for segments before they can be copied; \
             give it one, as ffmpeg's -use_timeline 1 does"
        );
        let mut slots = Timeline::default();
        for run in timeline.unwrap_or_else(|| Element::new("SegmentTimeline")).all("S") {
            let end = slots.last().map_or(0, |it| it.end());
            let duration = number(run, "d")?.filter(|it| durations.contains(it));
            let duration = duration.context("a segment has no usable duration")?;
            let time = number(run, "t")?.unwrap_or(end);
            ensure!(slots.last().is_none_or(|it| it.time < time), "its timeline goes back");
            let (count, before) = (number(run, "r")?.unwrap_or(0) + 1, slots.len() as u64);
            let end = duration.saturating_mul(count).saturating_add(time);
            ensure!(before + count <= MAX_SLOTS && end <= MAX_NUMBER, "its timeline is too long");
            slots.push(Slot { number: first + before, time, duration }, count as usize);
        }
        let offset = number(&template, "presentationTimeOffset")?.unwrap_or(0);
        template.unset(&[
            "initialization",
            "media",
            "timescale",
            "startNumber",
            "duration",
            "presentationTimeOffset",
        ]);
        // A copy is listed only once it is whole.
        template.unset(&["availabilityTimeOffset", "availabilityTimeComplete"]);
        let signature =
            SIGNATURE.iter().map(|it| representation.get(it).map(String::from)).collect();
        let is = |kind: &str| {
            let mut types =
                ["contentType", "mimeType"].iter().filter_map(|it| representation.get(it));
            types.any(|it| it.split('/').next() == Some(kind))
        };
        let is_preview = is("image") || representation.children.iter().any(is_trick_mode);
        let has_picture =
            representation.get("height").is_some() && !is("text") && !is("application");
        let is_video = (has_picture || is("video")) && !is_preview;
        let is_audio = representation.get("audioSamplingRate").is_some() || is("audio");
        Ok(Track {
            signature,
            is_video,
            is_audio,
            is_text: (is("text") || is("application")) && !is_video && !is_audio,
            is_preview,
            rest: template,
            init,
            media,
            timescale,
            offset,
            slots,
        })
    }

    /// Its `SegmentTemplate`.
    pub fn template(&self) -> Element {
        let uri = |name: &str| {
            let piece = |(index, text): (usize, &str)| {
                if index % 2 == 0 { escaped(text) } else { text.into() }
            };
            name.split('$').enumerate().map(piece).join("$")
        };
        let mut template = self.rest.clone();
        template.set("timescale", self.timescale);
        template.set("presentationTimeOffset", self.offset);
        self.init.iter().for_each(|it| template.set("initialization", uri(it)));
        template.set("media", uri(&self.media));
        template.set("startNumber", self.slots.get(0).map_or(1, |it| it.number));
        let run = |(first, count): (Slot, usize)| {
            let mut run = Element::new("S");
            run.set("t", first.time);
            run.set("d", first.duration);
            run.set("r", count - 1);
            run
        };
        let children = self.slots.runs().map(run).collect();
        template.children.insert(0, Element { children, ..Element::new("SegmentTimeline") });
        template
    }

    /// A player goes on without tracks of a higher rank than its period's lowest.
    pub fn rank(&self) -> (bool, bool) {
        (!self.is_video && !self.is_audio, self.is_preview)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let texts = self.signature.iter().flatten().chain(&self.init).chain([&self.media]);
        let runs = self.slots.runs().count() * 2 * size_of::<Slot>();
        size_of::<Track>() + self.rest.bytes() + runs + texts.map(String::len).sum::<usize>()
    }

    pub fn is_numbered(&self) -> bool {
        self.media.contains("$Number")
    }

    fn value(&self, slot: Slot) -> u64 {
        if self.is_numbered() { slot.number } else { slot.time }
    }

    pub fn name(&self, slot: Slot) -> String {
        expand(&self.media, |_| Some(self.value(slot).to_string()))
    }

    /// Whether this is the name of a segment after those that it lists.
    pub fn is_later(&self, name: &str) -> bool {
        let Some((before, _, after)) = self.media.split('$').collect_tuple() else { return false };
        let value = name.strip_prefix(before).and_then(|it| it.strip_suffix(after)?.parse().ok());
        value > self.slots.last().map(|it| self.value(it))
    }

    /// A media time, in milliseconds from the period's start.
    pub fn ms(&self, time: u64) -> i64 {
        let ms = (i128::from(time) - i128::from(self.offset)) * 1000 / i128::from(self.timescale);
        ms.clamp(-1 << 50, 1 << 50) as i64
    }

    pub fn longest_ms(&self) -> i64 {
        let longest = self.slots.runs().map(|it| it.0.duration).max().unwrap_or(0);
        (longest * 1000 / self.timescale) as i64
    }

    /// Makes the period begin so much later.
    pub fn skip(&mut self, ms: i64) {
        let ticks = (i128::from(ms.max(0)) * i128::from(self.timescale) / 1000)
            .min(MAX_NUMBER.into()) as u64;
        self.offset += ticks;
    }
}
