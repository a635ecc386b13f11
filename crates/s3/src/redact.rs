//! Keeping secrets out of a client's text, before that is logged or quoted.

/// What every token begins with.
pub const TOKEN_PREFIX: &str = "swt_";
/// A client that escapes a whole URL, once or twice, puts its secrets in the path.
const SECRET_PREFIXES: [&str; 4] = ["Signature=", "Signature%", TOKEN_PREFIX, "swt%"];

/// Ends a text where a signature or a token would begin.
pub fn without_secrets(text: &str) -> &str {
    let ends = SECRET_PREFIXES.iter().filter_map(|mark| Some(text.find(mark)? + mark.len()));
    &text[..ends.min().unwrap_or(text.len())]
}
