//! The end of a row of history, which says when its lines were written and by whom.
//!
//! It has the row's one time, and then each run of lines with the same writer: that writer, and their
//! number. Rows from before format 11 end with their lines. A trim removes a row's first lines and
//! leaves this as it is, so runs are matched to lines from the last one back.

use std::iter::repeat_n;
use std::mem::take;

use serde::Serialize;
use shardwright_api::{Date, Writer};

use crate::model::record::Action;

/// Those bytes, as they are being written.
pub struct Stamps {
    bytes: Vec<u8>,
    /// Where the last writer is in them. Its number of lines is yet to follow.
    writer_at: usize,
    /// How many lines there are before that writer's.
    lines_before: usize,
}

impl Stamps {
    /// Begins those of a row with this time.
    pub fn at(time: impl Into<Date>) -> Stamps {
        let mut stamps = Stamps { bytes: Vec::with_capacity(64), writer_at: 0, lines_before: 0 };
        stamps.push(&time.into());
        Stamps { writer_at: stamps.bytes.len(), ..stamps }
    }

    /// Those of a row with one writer.
    pub fn of(writer: Writer<&str>, time: impl Into<Date>) -> Stamps {
        let mut stamps = Stamps::at(time);
        stamps.attribute_from(0, writer);
        stamps
    }

    /// Says who writes any lines that follow the first `lines`.
    pub fn attribute_from(&mut self, lines: usize, writer: Writer<&str>) {
        if postcard::from_bytes(&self.bytes[self.writer_at..]) != Ok(writer) {
            self.end_run(lines);
            self.push(&writer);
        }
    }

    /// The bytes, for a row of this many lines.
    pub fn finish(mut self, lines: usize) -> Vec<u8> {
        self.end_run(lines);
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

/// The time of a row of this many lines, and each one's writer, unless these bytes do not say.
pub fn read(bytes: &[u8], lines: usize) -> Option<(Date, Vec<Writer<&str>>)> {
    let (time, mut rest) = postcard::take_from_bytes(bytes).ok()?;
    let mut runs: Vec<(Writer<&str>, usize)> = Vec::new();
    while !rest.is_empty() {
        let run;
        (run, rest) = postcard::take_from_bytes(rest).ok()?;
        runs.push(run);
    }
    let backwards = runs.into_iter().rev().flat_map(|(writer, run)| repeat_n(writer, run));
    let mut writers: Vec<_> = backwards.take(lines).collect();
    writers.reverse();
    (writers.len() == lines).then_some((time, writers))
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
