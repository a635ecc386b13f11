//! The head of a part of a form, which names its field and its file.

use std::iter;

use percent_encoding::percent_decode_str;

/// The name that a file has on its sender's machine, without its directory. It is empty if none was sent, and
/// `None` if one was sent that cannot be read or that names no file.
pub type FileName = Option<String>;

/// The name of a part, in lower case, and of its file. The head begins with the end of the delimiter's line.
pub fn names_in(head: &[u8]) -> Option<(String, FileName)> {
    let head = str::from_utf8(head).ok()?.trim_start_matches([' ', '\t']).strip_prefix("\r\n")?;
    let head = head.replace("\r\n ", " ").replace("\r\n\t", "\t");
    let mut lines = head.split("\r\n").filter_map(|line| line.split_once(':'));
    let (_, value) = lines.find(|(name, _)| name.eq_ignore_ascii_case("content-disposition"))?;
    Some((parameter(value, "name")?.to_ascii_lowercase(), file_name(value)))
}

/// One of the parameters of a header.
pub fn parameter(header: &str, wanted: &str) -> Option<String> {
    parameters(header).flatten().find(|(name, _)| name == wanted).map(|(_, value)| value)
}

fn file_name(header: &str) -> FileName {
    let (mut plain, mut extended) = (None, None);
    for parameter in parameters(header) {
        let (name, value) = parameter?;
        let is_doubtful = match &*name {
            "filename" => plain.replace(value).is_some(),
            "filename*" => extended.replace(value).is_some(),
            _ => name.starts_with("filename*"),
        };
        if is_doubtful {
            return None;
        }
    }
    let path = match (extended, plain) {
        (Some(extended), _) => decode_extended(&extended)?,
        (None, Some(plain)) => plain,
        (None, None) => return Some(String::new()),
    };
    path.rsplit(['/', '\\']).next().filter(|name| !name.is_empty()).map(String::from)
}

/// RFC 8187's `CHARSET'LANGUAGE'TEXT`.
fn decode_extended(value: &str) -> Option<String> {
    let (charset, rest) = value.split_once('\'')?;
    let bytes = percent_decode_str(rest.split_once('\'')?.1);
    match &*charset.to_ascii_lowercase() {
        "utf-8" => bytes.decode_utf8().ok().map(String::from),
        "iso-8859-1" => Some(bytes.map(char::from).collect()),
        _ => None,
    }
}

/// A header's parameters, with their names in lower case. If one cannot be read, the last item is `None`.
fn parameters(header: &str) -> impl Iterator<Item = Option<(String, String)>> {
    let mut rest = header.split_once(';').map_or("", |(_, rest)| rest);
    iter::from_fn(move || {
        let text = std::mem::take(&mut rest).trim_start_matches([';', ' ', '\t']);
        (!text.is_empty()).then(|| {
            let (name, text) = text.split_once('=').filter(|it| !it.0.contains(['"', ';']))?;
            let value;
            (value, rest) = match text.trim_start().strip_prefix('"') {
                Some(quoted) => unquote(quoted)?,
                None => {
                    let (token, after) = text.split_once(';').unwrap_or((text, ""));
                    (token.trim().into(), after)
                }
            };
            Some((name.trim().to_ascii_lowercase(), value))
        })
    })
}

/// The text up to the closing quote, and what follows that.
///
/// Libraries escape quotes and backslashes with a backslash. Browsers leave a path's backslashes bare, and some
/// programs their quotes, so a quote closes only at the end of a parameter.
fn unquote(text: &str) -> Option<(String, &str)> {
    let (mut value, mut rest) = (String::new(), text.chars());
    loop {
        let (character, after) = (rest.next()?, rest.as_str());
        match character {
            '\\' if after.starts_with(['"', '\\']) => value.extend(rest.next()),
            '"' if after.trim_start().chars().next().is_none_or(|next| next == ';') => {
                return Some((value, after));
            }
            _ => value.push(character),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_has_the_name_that_was_meant_or_none() {
        for (parameters, meant) in [
            (r#"filename="The \"final\" cut.mp4""#, Some(r#"The "final" cut.mp4"#)),
            (r#"filename="12" single.mp4""#, Some(r#"12" single.mp4"#)),
            (r#"filename="a\"; b=\"c""#, Some(r#"a"; b="c"#)),
            (r#"filename="C:\films\a; b.mp4""#, Some("a; b.mp4")),
            (r#"filename = "C:\\films\\a.mp4" ; size=1;"#, Some("a.mp4")),
            ("filename=a.mp4 ", Some("a.mp4")),
            ("\r\n filename=\"a%22.mp4\"", Some("a%22.mp4")),
            ("filename*=UTF-8''Caf%C3%A9.mp4", Some("Café.mp4")),
            ("filename*=iso-8859-1'fr'Caf%E9.mp4; filename=Cafe.mp4", Some("Café.mp4")),
            ("", Some("")),
            (r#"filename="""#, None),
            (r#"filename="films/""#, None),
            (r#"filename="films\""#, None),
            (r#"filename="a"; b.mp4""#, None),
            ("filename=a; filename=b", None),
            ("filename*0=a; filename*1=b", None),
            ("filename*=UTF-8''%E9", None),
        ] {
            let head = format!("\r\nContent-Disposition: form-data; name=\"File\"; {parameters}");
            let names = ("file".into(), meant.map(String::from));
            assert_eq!(names_in(head.as_bytes()), Some(names), "{parameters}");
        }
    }
}
