//! Joining HLS.
//!
//! `splice` and `locked` choose what comes next, `append` copies it,
//! `ranges` adds the date ranges, `window` drops what is old, and `successor` checks the result.

mod append;
mod locked;
mod multivariant;
mod ranges;
mod splice;
mod successor;
mod window;

use std::time::Duration;

use anyhow::Result;
use itertools::Itertools;
use shardwright_playlist::media::Media;
use shardwright_playlist::place::Resolve;
use shardwright_playlist::tag::Tag;

pub use self::append::{Cursor, parts_of};
pub use self::successor::check;
use crate::board::Head;
use crate::content::{Content, Copies, Draft, Note};
use crate::step::Step;

const MIN_PATIENCE: Duration = Duration::from_millis(500);

/// The next version, if there is anything new.
pub async fn draft(step: &mut Step<'_>, last: Option<(&Content, &Note)>) -> Result<Option<Draft>> {
    let first = step.inputs.iter().flatten().next().map(|it| &it.content);
    match (last, first) {
        (Some((Content::Media(last), note)), _) => splice::draft(step, Some((last, note))).await,
        (Some((Content::Multivariant(last), _)), _) => multivariant::draft(step, Some(last)).await,
        (None, Some(Content::Multivariant(_))) => multivariant::draft(step, None).await,
        (None, Some(_)) => splice::draft(step, None).await,
        _ => Ok(None),
    }
}

pub fn edge(media: &Media) -> String {
    let last = media.segments.last().and_then(|it| it.whole.as_ref().or(it.parts.last()));
    format!("{} {:?}", media.end(), last.map(|it| &it.file))
}

/// A new segment is due within one and a half target durations. Players hold back three parts.
pub fn patience(media: &Media) -> Duration {
    let last = media.segments.last();
    let seconds = match media.part_target_s() {
        Some(part_s) if last.is_some_and(|it| !it.parts.is_empty()) => 2.5 * part_s,
        _ => 1.5 * last.map_or(0.0, |it| it.seconds()).max(media.target_s as f64),
    };
    Duration::from_secs_f64(seconds).max(MIN_PATIENCE)
}

/// RFC 8216, 6.2.2: a segment stays for its own duration and its playlist's, and a part for three targets.
pub fn retention(media: &Media, copy: Option<&str>) -> Duration {
    let target_s = media.target_s as f64;
    let is_part = copy.is_some_and(append::is_part);
    Duration::from_secs_f64(if is_part { 3.0 * target_s } else { media.seconds() + 2.0 * target_s })
}

pub fn copies(media: &Media, resolve: Resolve) -> Copies {
    let mut copies = Copies::default();
    for segment in &media.segments {
        let pieces = segment.parts.iter().chain(&segment.whole);
        copies.segments.extend(pieces.map(|it| it.file.name.clone()));
        copies.lasting.extend(segment.map.iter().map(|it| it.file.name.clone()));
    }
    let keys = media.segments.iter().flat_map(|it| it.all_keys()).dedup();
    copies.lasting.extend(keys.filter_map(Tag::local_uri).filter_map(|uri| resolve(&uri).ok()));
    copies
}

pub fn head(media: &Media) -> Head {
    let last = media.segments.last();
    Head {
        period: last.map_or(0, |it| it.period),
        sequence: media.end().saturating_sub(1),
        part: last.and_then(|it| it.parts.len().checked_sub(1)),
        ..Head::default()
    }
}
