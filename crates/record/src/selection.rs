//! Finding a playlist's segments for a span of time.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_client::Client;
use shardwright_playlist::dates;
use shardwright_playlist::media::Media;
use shardwright_playlist::ranges::Ranges;
use shardwright_playlist::tag::Tag;
use tokio::time::sleep;
use tracing::info;

use crate::entry::{Entry, Moment, Source};
use crate::files::refusal;
use crate::live::{Added, Live};
use crate::pages::{Page, PageName};

pub const LOOK_INTERVAL: Duration = Duration::from_millis(200);
const PAGES_AT_ONCE: usize = 32;
/// So many of the last recorded segments are looked for in the playlist.
const RECENT: usize = 256;
/// Some encoders give dates in whole seconds.
const LEAST_STEP_BACK_MS: i64 = 1000;

#[derive(Clone, Copy)]
pub struct Wanted {
    pub from_ms: i64,
    pub to_ms: i64,
    /// A segment that has no more than this in the span is left out, unless that is much of it.
    pub slack_ms: i64,
    /// The last segment that the caller already has.
    pub after: Option<Moment>,
}

impl Wanted {
    fn has(&self, moment: Moment) -> bool {
        let shorter_ms =
            (moment.end_ms - moment.start_ms).min(self.to_ms.saturating_sub(self.from_ms));
        moment.overlap_ms(self.from_ms, self.to_ms) > self.slack_ms.min(shorter_ms / 4)
    }
}

pub struct Selection {
    /// The header of their playlist.
    pub head: Media,
    pub entries: Vec<Entry>,
    /// The end of the last segment that there is.
    pub edge_ms: Option<i64>,
    /// No more will come in the span.
    pub is_complete: bool,
}

/// The pages that may have segments of the span, and the one after them, which says whether any are missing. The
/// one before them may have some too, if the dates went back after it.
fn pages_for(names: &[PageName], from_ms: i64, to_ms: i64) -> Vec<usize> {
    let start = |index: usize| names.get(index).map(|it| it.start_ms);
    let has_some = |index: usize| {
        let PageName { number, start_ms } = names[index];
        let goes_back = |next: &PageName| next.start_ms <= start_ms || next.number > number + 1;
        start_ms < to_ms
            && names.get(index + 1).is_none_or(|it| it.start_ms > from_ms || goes_back(it))
    };
    (0..names.len())
        .filter(|&it| {
            let is_before = start(it) < Some(to_ms) && it + 1 < names.len() && has_some(it + 1);
            it == 0 && start(0) >= Some(to_ms)
                || has_some(it)
                || is_before
                || it > 0 && has_some(it - 1)
        })
        .collect()
}

async fn recorded(client: &Client, source: &Source, wanted: Wanted) -> Result<(Media, Vec<Entry>)> {
    let names = PageName::list(client, source).await?;
    let from_ms = wanted.after.map_or(wanted.from_ms, |it| it.start_ms);
    let read = |index: usize| Page::read(client, source, names[index]);
    let pages =
        stream::iter(pages_for(&names, from_ms, wanted.to_ms)).map(read).buffered(PAGES_AT_ONCE);
    let pages: Vec<_> = pages.try_collect().await?;
    let (mut head, mut entries, mut seen) =
        (Media::default(), Vec::new(), HashMap::<_, Vec<Moment>>::new());
    let mut next_number = 0;
    for mut page in pages.into_iter().flatten() {
        // The pages before it are of other times, or have been deleted with their segments.
        if let Some(first) = page.entries.first_mut().filter(|_| page.name.number > next_number) {
            first.follows_unseen = true;
        }
        next_number = page.name.number + 1;
        head = Media { target_s: head.target_s.max(page.head.target_s), ..page.head };
        // Two recorders may each have begun a page.
        entries.extend(page.entries.into_iter().filter(|entry| {
            let namesakes = seen.entry(entry.moment.sequence).or_default();
            let is_new = !namesakes.iter().any(|it| it.is(entry.moment));
            namesakes.push(entry.moment);
            is_new
        }));
    }
    Ok((head, entries))
}

/// Reads the record, and then what the playlist has added since. It fails if the record lacks some of the span.
pub async fn select(
    client: &Client,
    source: &Source,
    live: Option<&Live>,
    wanted: Wanted,
) -> Result<Selection> {
    let mut has_waited = false;
    loop {
        if let Some(selection) = look(client, source, live, wanted).await? {
            return Ok(selection);
        }
        if !std::mem::replace(&mut has_waited, true) {
            info!("{source} has jumped; waiting for `record` to say whether segments are missing");
        }
        sleep(LOOK_INTERVAL).await;
    }
}

/// It returns nothing while the playlist has a jump that the record has yet to reach. Only `record` can tell a
/// restart from segments that nobody has seen.
async fn look(
    client: &Client,
    source: &Source,
    live: Option<&Live>,
    wanted: Wanted,
) -> Result<Option<Selection>> {
    let is_listed = wanted.after.zip(live).is_some_and(|(last, live)| live.lists(last));
    let (mut head, mut entries) = match is_listed {
        true => Default::default(),
        false => recorded(client, source, wanted).await?,
    };
    let reaches = |moment: Moment| moment.end_ms.saturating_add(wanted.slack_ms) >= wanted.to_ms;
    let (mut is_over, mut beyond) = (live.is_none_or(|it| it.media.has_ended), None);
    if let Some(live) = live.filter(|_| !entries.last().is_some_and(|it| reaches(it.moment))) {
        let recent = &entries[entries.len().saturating_sub(RECENT)..];
        let known =
            Vec::from_iter(wanted.after.into_iter().chain(recent.iter().map(|it| it.moment)));
        let mut new = live.after(&known, false);
        if let (Some(&last), Some(next)) = (known.last(), new.first())
            && live.is_fresh()
            && is_after_hole(Some(last), next, wanted)
        {
            return Ok(None);
        }
        // Those before the span show where the run stands, and the one after it where a hole is.
        let first =
            new.iter().position(|it| it.moment.end_ms > wanted.from_ms).unwrap_or(new.len());
        let end =
            new.iter().rposition(|it| wanted.has(it.moment)).map_or(first, |it| it + 1).max(first);
        beyond = new.split_off(end).into_iter().next();
        let added = if is_listed {
            let mut published = live.after(&[], true);
            let last = published.iter().rposition(|it| it.moment.is(known[0]));
            published.truncate(last.map_or(0, |it| it + 1));
            published.retain(|it| wanted.has(it.moment));
            live.describe(client, source, &published, new).await?
        } else if first < end {
            live.describe(client, source, recent, new).await?
        } else {
            Added { entries: new, is_waiting: false }
        };
        entries.extend(added.entries);
        is_over &= !added.is_waiting;
        beyond.take_if(|_| added.is_waiting);
        head = Media {
            header: live.media.header.clone(),
            target_s: head.target_s.max(live.media.target_s),
            ..head
        };
    }
    entries.extend(beyond);
    let recorded_ranges = entries.iter().flat_map(|it| &it.segment.date_ranges);
    let listed_ranges = live.iter().flat_map(|it| it.media.date_ranges());
    let ranges = Vec::from_iter(recorded_ranges.chain(listed_ranges).cloned());
    if let Some(last) = wanted.after {
        match entries.iter().position(|it| it.moment.is(last)) {
            Some(at) => drop(entries.drain(..=at)),
            None if is_listed => {}
            None => entries.retain(|it| it.moment.start_ms + it.moment.half_ms() >= last.end_ms),
        }
    }
    check_holes(source, &entries, wanted)?;
    check_order(source, &entries, wanted)?;
    let edge = entries.last().map(|it| it.moment).or(wanted.after);
    // Where the dates go back, segments that are left out may lie between two that are not.
    let mut is_broken = false;
    entries.retain_mut(|entry| {
        let is_wanted = wanted.has(entry.moment);
        entry.segment.breaks = entry.segment.breaks.max(is_broken.into());
        is_broken = !is_wanted;
        is_wanted
    });
    place_ranges(&mut entries, ranges, wanted);
    Ok(Some(Selection {
        head,
        entries,
        edge_ms: edge.map(|it| it.end_ms),
        is_complete: is_over || edge.is_some_and(reaches),
    }))
}

/// Gives each date range that reaches into the clip to the entry in which it begins, or to the first.
fn place_ranges(entries: &mut [Entry], tags: Vec<Tag>, wanted: Wanted) {
    let Some((first, last)) = entries.first().zip(entries.last()) else { return };
    // A growing clip may hear of a range, or of its end, when it already has all of its segments.
    let from_ms = first.moment.start_ms.min(wanted.after.map_or(i64::MAX, |_| wanted.from_ms));
    let to_ms = last.moment.end_ms;

    // An ID may be used again once it has left the playlist, so here a range is known by its start too.
    let id = |tag: &Tag| tag.get("ID").unwrap_or_default();
    let start = |tag: &Tag| dates::parse(&tag.get("START-DATE")?).ok();
    let mut starts = HashMap::<_, BTreeSet<i64>>::new();
    for (tag, start_ms) in tags.iter().filter_map(|it| Some((it, start(it)?))) {
        starts.entry(id(tag)).or_default().insert(start_ms);
    }
    let mut last_starts = HashMap::new();
    let dated = Vec::from_iter(tags.iter().filter_map(|tag| {
        let all = starts.get(&id(tag))?;
        let start_ms = last_starts.entry(id(tag)).or_insert(*all.first()?);
        *start_ms = start(tag).unwrap_or(*start_ms);
        let is_replaced = all.range(*start_ms + 1..).next().is_some_and(|&it| it < to_ms);
        Some((tag, tag.with("ID", format!("\"{start_ms} {}\"", id(tag))), is_replaced))
    }));
    let ranges = Ranges::from_iter(dated.iter().map(|it| &it.1));

    // One without a date has only its place.
    for entry in entries.iter_mut() {
        entry.segment.date_ranges.retain(|it| !starts.contains_key(&id(it)));
    }
    for (tag, unique, is_replaced) in dated {
        if let Some(span) = ranges.span(&unique)
            && (span.is_stated_in(from_ms, to_ms) || !is_replaced && span.is_in(from_ms, to_ms))
        {
            let at = entries.partition_point(|it| Some(it.moment.end_ms) <= span.start_ms);
            entries[at.min(entries.len() - 1)].segment.date_ranges.push(tag.clone());
        }
    }
}

/// Fails if the span has segments on both sides of a place where the dates go back by more than a segment.
fn check_order(source: &Source, entries: &[Entry], wanted: Wanted) -> Result<()> {
    let all = Vec::from_iter(wanted.after.into_iter().chain(entries.iter().map(|it| it.moment)));
    let first = all.iter().position(|&it| wanted.has(it)).unwrap_or_default();
    let end = all.iter().rposition(|&it| wanted.has(it)).map_or(0, |it| it + 1);
    for pair in all[first..end].windows(2) {
        let (last, next) = (pair[0], pair[1]);
        let longest_ms = 2 * last.half_ms().max(next.half_ms());
        if last.end_ms - next.start_ms > longest_ms.max(LEAST_STEP_BACK_MS) {
            let (from, to) = (dates::format(last.end_ms), dates::format(next.start_ms));
            return Err(refusal(format!(
                "the dates of {source} go back from {from} to {to}, so that time is ambiguous: an encoder's clock was wrong"
            )));
        }
    }
    Ok(())
}

/// Whether segments of the span may be missing between these two.
fn is_after_hole(last: Option<Moment>, next: &Entry, wanted: Wanted) -> bool {
    let hole = Moment {
        sequence: 0,
        start_ms: last.map_or(i64::MIN / 2, |it| it.end_ms),
        end_ms: next.moment.start_ms,
    };
    next.follows_unseen && hole.end_ms - hole.start_ms > next.moment.half_ms() && wanted.has(hole)
}

fn check_holes(source: &Source, entries: &[Entry], wanted: Wanted) -> Result<()> {
    let mut last = wanted.after;
    for entry @ Entry { moment, .. } in entries {
        if is_after_hole(last, entry, wanted) {
            let (until, number) = (dates::format(moment.start_ms), moment.sequence);
            let which = match last {
                Some(last) => format!(
                    "between its segments {} and {number}, from {} to {until}",
                    last.sequence,
                    dates::format(last.end_ms)
                ),
                None => format!("before its segment {number}, at {until}"),
            };
            return Err(refusal(format!(
                "{source} has segments missing {which}: they are gone, or `record` did not see them"
            )));
        }
        last = Some(*moment);
    }
    Ok(())
}
