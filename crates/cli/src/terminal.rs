//! Printing text that somebody else has chosen, such as a key.

use std::fmt::Write;

/// The text with an escape for each character that could end its line, steer a terminal or reorder
/// what follows. The escapes are JSON's, so a line of JSON keeps its meaning.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        let moves_text = matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        match character {
            '\n' => shown.push_str("\\n"),
            _ if character.is_control() || moves_text => {
                write!(shown, "\\u{:04x}", u32::from(character)).expect("a string takes anything");
            }
            _ => shown.push(character),
        }
    }
    shown
}

/// The same for a text whose line breaks are our own.
pub fn printable_lines(text: &str) -> String {
    Vec::from_iter(text.split('\n').map(printable)).join("\n")
}
