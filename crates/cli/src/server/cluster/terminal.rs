//! Talking to whoever ran a `cluster` command.

use indicatif::ProgressBar;

use crate::progress::bar;

/// Like `println!`, but the work goes on even if nobody reads its output any more.
macro_rules! say {
    ($($line:tt)*) => {{
        use std::io::Write;
        writeln!(std::io::stdout(), $($line)*).ok();
    }};
}
pub(super) use say;

/// This program, as it was called, so that commands can be pasted.
pub fn program() -> String {
    std::env::args_os().next().unwrap_or_default().to_string_lossy().into_owned()
}

/// Counts servers.
pub fn server_bar(doing: &'static str, servers: usize) -> ProgressBar {
    bar("{pos} of {len} servers", servers as u64).with_prefix(doing)
}
