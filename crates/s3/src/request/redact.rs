//! Keeping secrets out of a client's text, before that is logged or quoted.

/// What every token begins with.
pub const TOKEN_PREFIX: &str = "swt_";
/// A client that escapes a whole URL, once or twice, puts its secrets in the path. It may also change
/// their case, and a signature is still good in lower case.
const SECRET_PREFIXES: [&str; 4] = ["signature=", "signature%", TOKEN_PREFIX, "swt%"];

/// Ends a text where a signature or a token would begin.
pub fn without_secrets(text: &str) -> &str {
    let end_of = |mark: &str| {
        let mut windows = text.as_bytes().windows(mark.len());
        Some(windows.position(|bytes| bytes.eq_ignore_ascii_case(mark.as_bytes()))? + mark.len())
    };
    &text[..SECRET_PREFIXES.into_iter().filter_map(end_of).min().unwrap_or(text.len())]
}

/// The XML of an error with its message cut in that way, if the message has a secret.
pub fn error_without_secrets(xml: &[u8]) -> Option<String> {
    let (start, rest) = str::from_utf8(xml).ok()?.split_once("</Message>")?;
    let kept = without_secrets(start);
    (kept != start).then(|| format!("{kept}…</Message>{rest}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_is_cut_off_in_either_case() {
        for start in ["/é?X-Amz-Signature=", "/é?x-amz-signature=", "/é%3fx-amz-signature%", "SWT_"]
        {
            assert_eq!(without_secrets(&format!("{start}3d0123abcd")), start);
        }
    }
}
