//! An exact test of linearizability that needs no search, because the log claims an order.
//!
//! Each answer must be right at some position that is no earlier than the furthest one that any
//! client had been shown when the request was made. The code calls that bound the answer's *floor*.
//! Taking the earliest position that fits leaves the most room for later requests. Also, each line
//! of the log must come from a different request.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use shardwright_client::{Condition, LogLine, LogOp, Position};

use super::{Answer, Digest, Name, Operation, Request, holds};

/// What a name holds from a position on.
type Version<'a> = (Position, Option<&'a Digest>);

struct Order<'a> {
    log: &'a [LogLine],
    versions: HashMap<Name, Vec<Version<'a>>>,
}

/// Returns, for each operation, whether it is a write that took effect.
pub fn check(history: &[Operation], log: &[LogLine]) -> Result<Vec<bool>> {
    let order = Order::new(log)?;
    let floors = floors(history, &order)?;
    let mut effective = vec![false; history.len()];
    let mut claimed = vec![false; log.len() + 1];
    let mut doubtful = HashMap::<&str, Vec<usize>>::new();
    for (number, operation) in history.iter().enumerate() {
        match (&operation.request, &operation.answer) {
            (_, &Answer::Written(position)) => {
                ensure!(!claimed[position as usize], "two writes were given position {position}");
                (claimed[position as usize], effective[number]) = (true, true);
            }
            (
                Request::Put { value: subject, .. }
                | Request::Append { value: subject }
                | Request::Delete { key: subject },
                Answer::Unknown,
            ) => doubtful.entry(subject).or_default().push(number),
            _ => {}
        }
    }
    for line in log.iter().filter(|line| !claimed[line.position as usize]) {
        let Some(subject) = line.etag.as_deref().or(line.key.as_deref()) else { continue };
        let could_write = |&&number: &&usize| {
            !effective[number]
                && floors[number] < line.position
                && order.wrote(line.position, &history[number].request)
        };
        let writer = doubtful.get(subject).and_then(|writers| writers.iter().find(could_write));
        effective[*writer.with_context(|| format!("no request accounts for {line:?}"))?] = true;
    }
    Ok(effective)
}

/// Finds a position for every answer, and returns each operation's floor.
fn floors(history: &[Operation], order: &Order) -> Result<Vec<Position>> {
    let moments = history.iter().enumerate().flat_map(|(number, operation)| {
        [(operation.called, false, number), (operation.returned, true, number)]
    });
    let mut moments: Vec<_> = moments.collect();
    moments.sort_unstable();
    let (mut floors, mut shown) = (vec![0; history.len()], 0);
    for (_, is_return, number) in moments {
        if is_return {
            let (operation, floor) = (&history[number], floors[number]);
            let Some(place) = order.place(operation, floor) else {
                let server = operation.server;
                bail!("no position from {floor} on explains server {server}: {operation:?}");
            };
            shown = shown.max(place);
        } else {
            floors[number] = shown;
        }
    }
    Ok(floors)
}

impl<'a> Order<'a> {
    fn new(log: &'a [LogLine]) -> Result<Order<'a>> {
        let mut versions = HashMap::<Name, Vec<Version>>::new();
        for (line, position) in log.iter().zip(1..) {
            ensure!(line.position == position, "line {position} of the log is {line:?}");
            let name = match (line.op, &line.key) {
                (LogOp::Put | LogOp::Delete, Some(key)) => Name::Key(key.clone()),
                (LogOp::Append, _) => Name::Position(position),
                (LogOp::CreateBucket, _) if position == 1 => continue,
                _ => bail!("nobody asked for {line:?}"),
            };
            versions.entry(name).or_insert(vec![(0, None)]).push((position, line.etag.as_ref()));
        }
        Ok(Order { log, versions })
    }

    /// The earliest position from `floor` on at which an operation's answer is right.
    fn place(&self, operation: &Operation, floor: Position) -> Option<Position> {
        let earliest = |name: &Name, is_right: &dyn Fn(Version) -> bool| {
            let version = self.since(name, floor).iter().find(|version| is_right(**version))?;
            Some(version.0.max(floor))
        };
        match (&operation.request, &operation.answer) {
            (_, Answer::Declined | Answer::Unknown) => Some(floor),
            (request, &Answer::Written(position)) => {
                (position > floor && self.wrote(position, request)).then_some(position)
            }
            (Request::Put { key, condition, .. }, Answer::ConditionFailed) => {
                earliest(&Name::Key(key.clone()), &|(_, held)| !holds(condition, held))
            }
            (Request::Get(name), Answer::Found(position, value)) => {
                earliest(name, &|version| version == (*position, Some(value)))
            }
            (Request::Get(name), Answer::Missing) => earliest(name, &|(_, held)| held.is_none()),
            _ => None,
        }
    }

    /// Whether the line at `position` is what this request would have written there.
    fn wrote(&self, position: Position, request: &Request) -> bool {
        let Some(line) = self.log.get((position as usize).wrapping_sub(1)) else { return false };
        let (op, key, value, condition) = match request {
            Request::Put { key, value, condition } => {
                (LogOp::Put, Some(key), Some(value), condition)
            }
            Request::Delete { key } => (LogOp::Delete, Some(key), None, &Condition::Always),
            Request::Append { value } => (LogOp::Append, None, Some(value), &Condition::Always),
            Request::Get(_) => return false,
        };
        let held = key.and_then(|key| self.since(&Name::Key(key.clone()), position - 1)[0].1);
        (line.op, line.key.as_ref(), line.etag.as_ref()) == (op, key, value)
            && holds(condition, held)
    }

    /// What a name holds at `position`, and every version after that.
    fn since(&self, name: &Name, position: Position) -> &[Version<'a>] {
        let versions = self.versions.get(name).map_or(&[(0, None)][..], Vec::as_slice);
        &versions[versions.partition_point(|&(from, _)| from <= position) - 1..]
    }
}
