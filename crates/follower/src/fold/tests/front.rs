//! What a front's backlog does to the order of an encoder's writes.

use std::collections::VecDeque;

use rand::Rng;
use rand::rngs::SmallRng;
use shardwright_client::Position;

use super::encoder::{Line, PLAYLIST};
use crate::fold::writes::{Put, Write};

/// Spools a span of the writes. Its files are then stored two at a time, and most pass all the versions that wait.
pub fn drain(log: Vec<Line>, random: &mut SmallRng) -> Vec<Line> {
    let start = random.random_range(0..log.len());
    let outage = start..start + random.random_range(4..40);
    let (mut stored, mut files, mut versions) = (Vec::new(), Vec::new(), VecDeque::new());
    let mut rest = Vec::new();
    for (index, line) in log.into_iter().enumerate() {
        match index {
            _ if index < outage.start => stored.push(line),
            _ if index >= outage.end => rest.push(line),
            _ if line.name == PLAYLIST => versions.push_back((index, line)),
            _ => files.push((index, line)),
        }
    }
    for pair in files.chunks_exact_mut(2).filter(|it| it[0].1.name != it[1].1.name) {
        if random.random_bool(0.2) {
            pair.swap(0, 1);
        }
    }
    let mut files = VecDeque::from(files);
    while !files.is_empty() || !versions.is_empty() {
        let may_go = versions.front().is_some_and(|it| files.iter().all(|file| file.0 > it.0));
        let is_version = may_go && (files.is_empty() || random.random_bool(0.2));
        stored
            .extend(if is_version { &mut versions } else { &mut files }.pop_front().map(|it| it.1));
    }
    stored.extend(rest);
    for (line, at) in stored.iter_mut().zip(1 as Position..) {
        let (Write::Put(Put { position, .. }) | Write::Delete(position) | Write::Other(position)) =
            &mut line.write;
        *position = at;
    }
    stored
}
