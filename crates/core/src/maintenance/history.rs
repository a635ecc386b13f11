//! How much room the last hour of history takes, so that a reader of a busy log may pause for that long.
//!
//! The rows of history have their times, so the answer does not depend on how long this server has run.

use shardwright_api::{Op, Position};

use crate::model::index::Result;
use crate::model::rows::ByPosition;
use crate::model::{stamps, stored};
use crate::state::read::State;

const HOUR_MS: u64 = 3_600_000;
const SURVEY_INTERVAL_MS: u64 = 30_000;
/// A survey divides the lines into this many parts, and reads the last row of each.
const PARTS: u64 = 64;
/// This covers the survey's error, and the lines that are added between an estimate and its use.
const MARGIN: f64 = 1.05;

/// What the last survey of history has found.
#[derive(Default)]
pub struct LastHour {
    surveyed_ms: Option<u64>,
    /// The first position and the size of each part that was over an hour old.
    old_parts: Vec<(Position, f64)>,
}

impl LastHour {
    /// Estimates the size of the lines that are not known to be an hour older than `passed_ms`.
    pub fn bytes(&mut self, state: &State, passed_ms: u64) -> Result<u64> {
        if self.surveyed_ms.is_none_or(|ms| ms.abs_diff(passed_ms) >= SURVEY_INTERVAL_MS) {
            self.old_parts = parts_before(state, passed_ms.saturating_sub(HOUR_MS))?;
            self.surveyed_ms = Some(passed_ms);
        }
        let retained = &state.meta.retained;
        let left = self.old_parts.iter().filter(|(first, _)| *first >= retained.history_from);
        let old_bytes: f64 = left.map(|(_, bytes)| bytes).sum();
        Ok(((retained.history_bytes as f64 - old_bytes) * MARGIN) as u64)
    }
}

fn parts_before(state: &State, before_ms: u64) -> Result<Vec<(Position, f64)>> {
    let (retained, table) = (&state.meta.retained, ByPosition::History);
    let (from, end) = (retained.history_from.0, state.meta.position.0 + 1);
    let step = end.saturating_sub(from).div_ceil(PARTS).max(1);
    let (mut parts, mut old) = (Vec::new(), 0);
    for first in (from..end).step_by(step as usize) {
        let lines = step.min(end - first);
        let last = table.key(Position(first + lines - 1));
        let Some((_, row)) = state.view().scan(&last, &table.end()).next().transpose()? else {
            break;
        };
        let (ops, rest) = stored::take::<Vec<Op>>(&row)?;
        parts.push((Position(first), lines as f64 * row.len() as f64 / ops.len().max(1) as f64));
        // A date may lie ahead, but whatever precedes an old row is old.
        if stamps::read(rest, ops.len()).is_none_or(|(time, _)| time.latest_ms() < before_ms) {
            old = parts.len();
        }
    }
    let scale = retained.history_bytes as f64 / parts.iter().map(|(_, bytes)| bytes).sum::<f64>();
    Ok(parts[..old].iter().map(|&(first, bytes)| (first, bytes * scale)).collect())
}
