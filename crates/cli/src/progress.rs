//! Progress bars. They show only on a terminal, on standard error, and leave nothing behind.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// A bar followed by `figures`, which is one of `indicatif`'s templates.
pub fn bar(figures: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{{prefix}} [{{bar:30}}] {figures}"));
    let style = style.expect("the template is valid").progress_chars("=> ");
    ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear)
}

/// A bar for the bytes of one value. One that is small enough to take no time gets none.
pub fn byte_bar(doing: &'static str, bytes: u64) -> ProgressBar {
    const MIN_BYTES: u64 = 4 << 20;
    let figures = "{decimal_bytes} of {decimal_total_bytes}, {decimal_bytes_per_sec}, {eta} left";
    if bytes < MIN_BYTES { ProgressBar::hidden() } else { bar(figures, bytes).with_prefix(doing) }
}
