//! Talking to whoever ran a `cluster` command.

use std::fmt::Arguments;
use std::io::{self, Write};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// The work goes on even if nobody reads its output any more.
pub fn say(line: Arguments) {
    writeln!(io::stdout(), "{line}").ok();
}

/// This program, as it was called, so that commands can be pasted.
pub fn program() -> String {
    std::env::args_os().next().unwrap_or_default().to_string_lossy().into_owned()
}

/// Counts servers. Like every bar, it shows only on a terminal and leaves nothing behind.
pub fn server_bar(doing: &'static str, servers: usize) -> ProgressBar {
    bar("{pos} of {len} servers", servers as u64).with_prefix(doing)
}

pub fn bar(figures: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{{prefix}} [{{bar:30}}] {figures}"));
    let style = style.expect("the template is valid").progress_chars("=> ");
    ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear)
}
