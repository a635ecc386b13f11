//! A manifest in which each representation has a template of its own, so that a period can be moved to another.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use shardwright_playlist::dates;
use shardwright_playlist::place::{Directory, copies_of, directory_of, has_scheme};

use super::track::{Track, is_trick_mode};
use super::xml::Element;
use crate::content::Copies;

/// These would lead a player back to the input.
const DROPPED: [&str; 2] = ["Location", "PatchLocation"];
/// The children of the root that the schema puts before the periods.
const BEFORE_PERIODS: [&str; 3] = ["ProgramInformation", "ServiceDescription", "InitializationSet"];
/// Its value is the time at which it is read, which a stored manifest cannot tell.
const DIRECT_CLOCK: &str = "urn:mpeg:dash:utc:direct:";
const LEAST_TARGET_MS: i64 = 500;
/// Templates are inherited and timelines repeat, so a small file may stand for a great deal.
const MAX_EXPANDED_BYTES: usize = 128 << 20;
/// What stays in memory is bounded by the file's size too, or a few small files would do what one cannot.
const MAX_GROWTH: usize = 256;

#[derive(Clone)]
pub struct Manifest {
    /// Without its periods.
    pub root: Element,
    /// Its `availabilityStartTime`.
    pub start_ms: Option<i64>,
    /// Its `timeShiftBufferDepth`.
    pub depth_ms: Option<i64>,
    pub periods: Vec<Period>,
}

#[derive(Clone, PartialEq)]
pub struct Period {
    pub id: String,
    pub start_ms: i64,
    pub bases: Vec<Element>,
    /// Without those, and without templates.
    pub element: Element,
    /// One for each representation.
    pub tracks: Vec<Track>,
}

/// Reads a duration such as `PT1M2.5S`.
pub fn duration_ms(element: &Element, name: &str) -> Result<Option<i64>> {
    let Some(text) = element.get(name) else { return Ok(None) };
    let parse = || {
        let (days, time) =
            text.strip_prefix('P').map(|it| it.split_once('T').unwrap_or((it, "")))?;
        let mut seconds = 0.0;
        for (mut rest, units) in [
            (days, [('Y', 31_536_000.0), ('M', 2_592_000.0), ('D', 86_400.0)]),
            (time, [('H', 3600.0), ('M', 60.0), ('S', 1.0)]),
        ] {
            for (letter, unit_s) in units {
                if let Some((count, after)) = rest.split_once(letter) {
                    (seconds, rest) = (seconds + count.parse::<f64>().ok()? * unit_s, after);
                }
            }
            rest.is_empty().then_some(())?;
        }
        (0.0..1e10).contains(&seconds).then(|| (seconds * 1e3).round() as i64)
    };
    parse().map(Some).with_context(|| format!("{name}={text:?} is not a duration"))
}

pub fn duration_text(ms: i64) -> String {
    format!("PT{}.{:03}S", ms / 1000, ms % 1000)
}

/// How many bytes a manifest has expanded to.
struct Budget(usize);

impl Budget {
    fn spend(&mut self, bytes: usize) -> Result<()> {
        self.0 += bytes;
        let most = MAX_EXPANDED_BYTES >> 20;
        ensure!(self.0 <= MAX_EXPANDED_BYTES, "its tracks and segments come to over {most} MiB");
        Ok(())
    }
}

/// What a level of the manifest hands down to those below.
#[derive(Clone, Default)]
struct Inherited {
    base: String,
    template: Option<Element>,
}

impl Inherited {
    fn take_from(&self, element: &mut Element, budget: &mut Budget) -> Result<Inherited> {
        budget.spend(self.base.len() + self.template.as_ref().map_or(0, Element::bytes))?;
        if element.children.iter().any(|it| it.name == "SegmentList" || it.name == "SegmentBase") {
            bail!("only SegmentTemplate is supported, and neither SegmentList nor SegmentBase");
        }
        let mut next = self.clone();
        element.take("BaseURL").first().into_iter().for_each(|it| next.base = self.uri(&it.text));
        if let Some(own) = element.take("SegmentTemplate").pop() {
            let template = next.template.get_or_insert_with(|| Element::new(&own.name));
            own.attributes.iter().for_each(|(name, value)| template.set(name, value));
            template.children.extend(own.children);
        }
        Ok(next)
    }

    fn uri(&self, uri: &str) -> String {
        let is_absolute = has_scheme(uri) || uri.starts_with('/');
        if is_absolute { uri.into() } else { format!("{}{uri}", directory_of(&self.base)) }
    }
}

impl Manifest {
    /// The names of an input's tracks are within the manifest's directory, and those of the output's within
    /// their base URLs.
    pub fn parse(
        text: &str,
        directory: &Directory,
        name: &str,
        is_output: bool,
    ) -> Result<Manifest> {
        let mut root = Element::parse(text)?;
        ensure!(root.name == "MPD", "its root is {}, and not MPD", root.name);
        root.children.retain(|it| {
            let is_direct = it.get("schemeIdUri").is_some_and(|it| it.starts_with(DIRECT_CLOCK));
            !is_direct && !DROPPED.contains(&&*it.name)
        });
        let (budget, mut kept_bytes) = (&mut Budget(0), 0);
        let inherited = Inherited::default().take_from(&mut root, budget)?;
        let resolve = |uri: &str| {
            let whole = directory.resolve(name, uri)?;
            let within = whole.strip_prefix(directory_of(name)).map(String::from);
            within.with_context(|| format!("{whole:?} is outside the manifest's own directory"))
        };
        let (mut periods, mut next_ms) = (Vec::new(), Some(0));
        for mut element in root.take("Period") {
            let start_ms =
                duration_ms(&element, "start")?.or(next_ms).context("a period has no start")?;
            next_ms = duration_ms(&element, "duration")?.map(|it| start_ms + it);
            let id = element.get("id").unwrap_or_default().into();
            element.unset(&["id", "start", "duration"]);
            let bases = if is_output { element.take("BaseURL") } else { Vec::new() };
            let (inherited, mut tracks) = (inherited.take_from(&mut element, budget)?, Vec::new());
            for set in element.all("AdaptationSet") {
                let inherited = inherited.take_from(set, budget)?;
                let common = Element { attributes: set.attributes.clone(), ..Element::default() };
                let trick_mode = set.children.iter().find(|it| is_trick_mode(it)).cloned();
                for representation in set.all("Representation") {
                    let own = inherited.take_from(representation, budget)?;
                    let mut described = common.clone();
                    let own_mode = representation.children.iter().find(|it| is_trick_mode(it));
                    described.children.extend(own_mode.or(trick_mode.as_ref()).cloned());
                    representation
                        .attributes
                        .iter()
                        .for_each(|(name, value)| described.set(name, value));
                    let template =
                        own.template.clone().context("a representation has no SegmentTemplate")?;
                    let track = Track::parse(&described, template, |uri| resolve(&own.uri(uri)));
                    let track = track.context("a SegmentTemplate")?;
                    let names =
                        track.slots.len() * (size_of::<String>() + name.len() + track.media.len());
                    budget.spend(described.bytes() + names + track.bytes())?;
                    kept_bytes += track.bytes();
                    ensure!(
                        kept_bytes <= MAX_GROWTH * text.len(),
                        "its tracks come to over {MAX_GROWTH} times its own size"
                    );
                    tracks.push(track);
                }
            }
            let period = Period { id, start_ms, bases, element, tracks };
            periods.extend(Some(period).filter(|it| !it.tracks.is_empty()));
        }
        let start_ms = root.get("availabilityStartTime").map(dates::parse).transpose()?;
        Ok(Manifest {
            start_ms,
            depth_ms: duration_ms(&root, "timeShiftBufferDepth")?,
            root,
            periods,
        })
    }

    pub fn text(&self) -> String {
        let mut root = self.root.clone();
        let before = root.children.iter().rposition(|it| BEFORE_PERIODS.contains(&&*it.name));
        let at = before.map_or(0, |it| it + 1);
        let element = |(index, period): (usize, &Period)| {
            let mut element = period.element();
            // A player that seeks into a gap must know that it belongs to no period.
            let next = self.periods.get(index + 1);
            if next.is_some_and(|it| it.start_ms > period.end_ms()) {
                element.set("duration", duration_text(period.end_ms() - period.start_ms));
            }
            element
        };
        root.children.splice(at..at, self.periods.iter().enumerate().map(element));
        root.to_string()
    }

    /// A dynamic one may end too, by stating its length and no period of updates.
    pub fn has_ended(&self) -> bool {
        let has = |name| self.root.get(name).is_some();
        self.root.get("type") != Some("dynamic")
            || has("mediaPresentationDuration") && !has("minimumUpdatePeriod")
    }

    pub fn edge(&self) -> Option<String> {
        let last = self.periods.last()?;
        Some(format!("{:?} {} {}", self.start_ms, last.id, last.reach_ms()))
    }

    /// The length of the longest segment that a player needs.
    pub fn target_ms(&self) -> i64 {
        let tracks = self.periods.iter().flat_map(Period::leading);
        tracks.map(Track::longest_ms).fold(LEAST_TARGET_MS, i64::max)
    }

    pub fn patience(&self) -> Duration {
        Duration::from_millis(self.target_ms() as u64 * 3 / 2)
    }

    pub fn retention(&self) -> Duration {
        let listed = |track: &Track| {
            track.slots.iter().map(|it| track.ms(it.end()) - track.ms(it.time)).sum::<i64>()
        };
        let periods = self.periods.iter().filter_map(|it| it.tracks.iter().map(listed).max());
        Duration::from_millis((periods.sum::<i64>() + 3 * self.target_ms()) as u64)
    }

    pub fn copies(&self, name: &str) -> Copies {
        let mut copies = Copies::default();
        for period in &self.periods {
            for track in &period.tracks {
                copies.lasting.extend(track.init.iter().map(|it| period.copy(name, it)));
                copies
                    .segments
                    .extend(track.slots.iter().map(|it| period.copy(name, &track.name(it))));
            }
        }
        copies
    }

    /// Whether a copy is of a later segment of the last period. Every process gives it that same name.
    pub fn may_come(&self, name: &str, copy: &str) -> bool {
        let Some(period) = self.periods.last().filter(|_| !self.has_ended()) else { return false };
        let within = copy.strip_prefix(&period.copy(name, ""));
        within.is_some_and(|it| period.tracks.iter().any(|track| track.is_later(it)))
    }
}

impl Period {
    /// The name of the copy of one of its files.
    pub fn copy(&self, manifest: &str, file: &str) -> String {
        format!("{}{}/{file}", copies_of(manifest), self.id)
    }

    /// The tracks that a player needs to go on. Subtitles and previews may be far slower, and hold nothing up.
    pub fn leading(&self) -> impl Iterator<Item = &Track> + Clone {
        let leads = self.leads();
        self.tracks.iter().filter(move |it| leads(it))
    }

    pub fn leads(&self) -> impl Fn(&Track) -> bool + Copy + use<> {
        let lowest = self.tracks.iter().map(Track::rank).min();
        move |it| Some(it.rank()) == lowest
    }

    /// How far it can be played, from the manifest's start. Players keep time by audio, and stall at a hole in it.
    pub fn end_ms(&self) -> i64 {
        let end =
            |track: &Track| (track.is_audio, track.slots.last().map_or(0, |it| track.ms(it.end())));
        self.start_ms + self.leading().map(end).max().map_or(0, |it| it.1.max(0))
    }

    /// How far all its leading tracks have got, from its own start.
    pub fn reach_ms(&self) -> i64 {
        let end = |track: &Track| track.slots.last().map_or(0, |it| track.ms(it.end()));
        self.leading().map(end).min().unwrap_or(0)
    }

    /// Whether the same names hold the same kind of media in both.
    pub fn is_like(&self, other: &Period) -> bool {
        let kind =
            |it: &Track| (it.signature.clone(), it.init.clone(), it.media.clone(), it.timescale);
        self.tracks.iter().map(kind).eq(other.tracks.iter().map(kind))
    }

    fn element(&self) -> Element {
        let mut element = self.element.clone();
        element.set("id", &self.id);
        element.set("start", duration_text(self.start_ms));
        let representations = element.all("AdaptationSet").flat_map(|it| it.all("Representation"));
        for (representation, track) in representations.zip(&self.tracks) {
            representation.children.push(track.template());
        }
        element.children.splice(..0, self.bases.iter().cloned());
        element
    }
}

/// Fails unless a viewer who has read `last` may be given `next`.
pub fn check(last: &Manifest, next: &Manifest) -> Result<()> {
    ensure!(!last.has_ended(), "it has ended");
    ensure!(last.start_ms == next.start_ms, "its start changes");
    ensure!(
        next.periods.is_sorted_by(|one, other| one.start_ms < other.start_ms),
        "its periods are out of order"
    );
    let first = next.periods.first().context("it has no period")?;
    let kept = Vec::from_iter(last.periods.iter().filter(|it| it.start_ms >= first.start_ms));
    ensure!(kept.len() <= next.periods.len(), "it loses its last period");
    for (index, (&old, new)) in kept.iter().zip(&next.periods).enumerate() {
        let (mut expected, is_last) = (old.clone(), index + 1 == kept.len());
        if is_last {
            expected.element.clone_from(&new.element);
        }
        for (track, grown) in expected.tracks.iter_mut().zip(&new.tracks) {
            let first = grown.slots.get(0);
            track
                .slots
                .drop_first(track.slots.count(|it| first.is_none_or(|first| it.time < first.time)));
            if is_last {
                track.slots.append(&grown.slots, track.slots.len()..grown.slots.len());
            }
        }
        ensure!(expected == *new, "period {} changes", old.id);
    }
    Ok(())
}
