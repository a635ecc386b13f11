//! The end of a row of history, which says when its lines were written and by whom.
//!
//! It has the row's one time, and then each run of lines with the same writer: that writer, and their
//! number. Rows from before format 11 end with their lines. A trim removes a row's first lines and
//! leaves this as it is, so runs are matched to lines from the last one back.
//!
//! If rules announce any of its lines, [`NOTICES`] follows, then the row's different notices, and then for each
//! line the number of its own, or 0.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::mem::{replace, take};

use serde::Serialize;
use shardwright_api::{Date, Notice, Op, Writer};

use crate::model::catalog::Catalog;
use crate::model::record::Action;

/// No writer begins with this byte.
const NOTICES: u8 = 0x7f;

/// Those bytes, as they are being written.
#[derive(Default)]
pub struct Stamps {
    bytes: Vec<u8>,
    /// Where the last writer is in them. Its number of lines is yet to follow.
    writer_at: usize,
    /// How many lines there are before that writer's.
    lines_before: usize,
    is_expiry: bool,
    /// How many lines have been held against the rules.
    lines_judged: usize,
    /// Each different notice, with its number.
    notices: BTreeMap<Notice, usize>,
    /// The number of each line's notice, from the first line that has one.
    numbers: Vec<usize>,
}

impl Stamps {
    /// Begins those of a row with this time.
    pub fn at(time: impl Into<Date>) -> Stamps {
        let mut stamps = Stamps { bytes: Vec::with_capacity(64), ..Stamps::default() };
        stamps.push(&time.into());
        Stamps { writer_at: stamps.bytes.len(), ..stamps }
    }

    /// Those of a row with one writer.
    pub fn of(writer: Writer<&str>, time: impl Into<Date>) -> Stamps {
        let mut stamps = Stamps::at(time);
        stamps.attribute_from(0, writer);
        Stamps { is_expiry: writer == Writer::Expiry, ..stamps }
    }

    /// Says who writes any lines that follow the first `lines`.
    pub fn attribute_from(&mut self, lines: usize, writer: Writer<&str>) {
        if postcard::from_bytes(&self.bytes[self.writer_at..]) != Ok(writer) {
            self.end_run(lines);
            self.push(&writer);
        }
    }

    /// Gives the lines that are new since the last call the notices that the present rules call for.
    pub fn judge(&mut self, lines: &[Op], catalog: &Catalog) {
        for op in &lines[replace(&mut self.lines_judged, lines.len())..] {
            let config = op.key().and_then(|key| catalog.configs.get(&key.bucket));
            match config.and_then(|it| it.notice(op, self.is_expiry)) {
                Some(notice) => {
                    let next = self.notices.len() + 1;
                    self.numbers.push(*self.notices.entry(notice.to_owned()).or_insert(next));
                }
                None if self.numbers.is_empty() => {}
                None => self.numbers.push(0),
            }
        }
    }

    /// The bytes, for a row of this many lines.
    pub fn finish(mut self, lines: usize) -> Vec<u8> {
        self.end_run(lines);
        if !self.numbers.is_empty() {
            let mut notices = Vec::from_iter(take(&mut self.notices));
            notices.sort_by_key(|it| it.1);
            let (notices, numbers) =
                (Vec::from_iter(notices.iter().map(|it| &it.0)), take(&mut self.numbers));
            self.push(&(NOTICES, notices, numbers));
        }
        self.bytes
    }

    fn end_run(&mut self, lines: usize) {
        match lines - self.lines_before {
            0 => self.bytes.truncate(self.writer_at),
            run => self.push(&run),
        }
        (self.writer_at, self.lines_before) = (self.bytes.len(), lines);
    }

    fn push(&mut self, value: &impl Serialize) {
        self.bytes = postcard::to_extend(value, take(&mut self.bytes)).expect("it serializes");
    }
}

/// Who has written a line, and the rule that announces it.
pub type Origin<'a> = (Writer<&'a str>, Option<Notice<&'a str>>);

/// The time of a row of this many lines, and each one's origin, unless these bytes do not say.
pub fn read(bytes: &[u8], lines: usize) -> Option<(Date, Vec<Origin<'_>>)> {
    let (time, mut rest) = postcard::take_from_bytes(bytes).ok()?;
    let mut runs: Vec<(Writer<&str>, usize)> = Vec::new();
    while rest.first().is_some_and(|&it| it != NOTICES) {
        let run;
        (run, rest) = postcard::take_from_bytes(rest).ok()?;
        runs.push(run);
    }
    let (notices, mut numbers): (Vec<Notice<&str>>, Vec<usize>) = match rest {
        [] => Default::default(),
        [_, rest @ ..] => postcard::from_bytes(rest).ok()?,
    };
    let backwards = runs.into_iter().rev().flat_map(|(writer, run)| repeat_n(writer, run));
    let with_notice = |writer| match numbers.pop().and_then(|it| it.checked_sub(1)) {
        Some(index) => Some((writer, Some(notices.get(index)?.clone()))),
        None => Some((writer, None)),
    };
    let mut origins: Vec<_> = backwards.take(lines).map(with_notice).collect::<Option<_>>()?;
    origins.reverse();
    (origins.len() == lines).then_some((time, origins))
}

impl Action {
    /// Who has asked for it.
    pub fn writer(&self) -> Writer<&str> {
        match self {
            Action::Client(command) => command.writer(),
            Action::Administer(author, _) | Action::Change(author, _) => Writer::Key(author.id()),
            _ => Writer::Unknown,
        }
    }
}
