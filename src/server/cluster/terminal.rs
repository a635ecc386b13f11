//! Talking to whoever ran a `cluster` command.

use std::fmt::Arguments;
use std::io::{self, Write};

use indicatif::ProgressBar;

use crate::progress::bar;

/// The work goes on even if nobody reads its output any more.
pub fn say(line: Arguments) {
    writeln!(io::stdout(), "{line}").ok();
}

/// This program, as it was called, so that commands can be pasted.
pub fn program() -> String {
    std::env::args_os().next().unwrap_or_default().to_string_lossy().into_owned()
}

/// Counts servers.
pub fn server_bar(doing: &'static str, servers: usize) -> ProgressBar {
    bar("{pos} of {len} servers", servers as u64).with_prefix(doing)
}
