//! Directories of a bucket, and the URIs that lead from one of their files to another.
//!
//! A *name* is a key without its directory's prefix, so it is the same in a copy of that directory.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

const IN_PATH: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/');

const COPIES_SUFFIX: &str = ".copies/";
pub const MAX_KEY_BYTES: usize = 1024;

/// Gives the name that a URI leads to.
pub type Resolve<'a> = &'a dyn Fn(&str) -> Result<String>;

/// The keys of a bucket that have one prefix, which is empty or ends with a slash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Directory {
    /// The bucket.
    pub bucket: String,
    /// The prefix.
    pub prefix: String,
}

impl FromStr for Directory {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Directory> {
        let path = text.strip_prefix("s3://").unwrap_or(text);
        let words = Vec::from_iter(path.strip_suffix('/').unwrap_or(path).split('/'));
        let is_plain = |word: &&str| !["", ".", ".."].contains(word);
        ensure!(words.iter().all(is_plain), "a directory is like video/live/a/");
        ensure!(!is_playlist(path), "name the playlist's directory, and not the playlist");
        let prefix = words[1..].iter().map(|word| format!("{word}/")).join("");
        Ok(Directory { bucket: words[0].into(), prefix })
    }
}

impl fmt::Display for Directory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.bucket, self.prefix)
    }
}

impl Directory {
    pub fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    pub fn contains(&self, other: &Directory) -> bool {
        self.bucket == other.bucket && other.prefix.starts_with(&self.prefix)
    }

    /// The name that a URI in the file `base` leads to. It must stay in this directory, or an encoder could
    /// have any key published. Of a URL only the path counts: no host is ever asked for anything.
    pub fn resolve(&self, base: &str, uri: &str) -> Result<String> {
        ensure!(!uri.contains("{$"), "variables in URIs are not supported");
        let path = uri.split(['?', '#']).next().unwrap_or_default();
        let after_scheme = path.split_once("://").map(|it| it.1).or(path.strip_prefix("//"));
        let path = after_scheme.map_or(path, |rest| rest.find('/').map_or("/", |at| &rest[at..]));
        let path = percent_decode_str(path).decode_utf8().context("a URI is not UTF-8")?;
        let whole = match path.strip_prefix('/') {
            // A CDN's paths need not name the bucket.
            Some(path) if !path.starts_with(&self.to_string()) => format!("{}/{path}", self.bucket),
            Some(path) => path.into(),
            None => format!("{self}{}{path}", directory_of(base)),
        };
        let mut words = Vec::new();
        for word in whole.split('/') {
            match word {
                "." => {}
                ".." => drop(words.pop()),
                word => words.push(word),
            }
        }
        match words.join("/").strip_prefix(&self.to_string()) {
            Some(name) if name.len() > MAX_KEY_BYTES => bail!("a URI is longer than any key"),
            Some(name) if !name.is_empty() && !name.ends_with('/') => Ok(name.into()),
            _ => bail!("{path:?} is not a file under {self}"),
        }
    }
}

/// The directory of the copies that `join` makes for a playlist. None of its names ever gets other bytes.
pub fn copies_of(playlist: &str) -> String {
    format!("{playlist}{COPIES_SUFFIX}")
}

pub fn playlist_of_copy(name: &str) -> Option<&str> {
    let ends = name.match_indices(COPIES_SUFFIX).map(|it| &name[..it.0]);
    ends.into_iter().find(|it| is_playlist(it))
}

pub fn is_playlist(name: &str) -> bool {
    name.ends_with(".m3u8") || name.ends_with(".mpd")
}

/// ffmpeg does not date its subtitles, but cuts and numbers them with their variant, which has this name.
pub fn variant_of(subtitles: &str) -> Option<String> {
    subtitles.strip_suffix("_vtt.m3u8").map(|stem| format!("{stem}.m3u8"))
}

/// All of a name up to its last slash, with that.
pub fn directory_of(name: &str) -> &str {
    &name[..name.rfind('/').map_or(0, |at| at + 1)]
}

/// Whether a URI names its scheme, as those of key servers do.
pub fn has_scheme(uri: &str) -> bool {
    uri.split_once(':').is_some_and(|(scheme, _)| {
        scheme.chars().all(|it| it.is_ascii_alphanumeric() || "+-.".contains(it))
    })
}

/// Whether a text has a token in it, or the URL of a web server with a user or a password.
pub fn has_credential(text: &str) -> bool {
    let has_user = |(at, _): (usize, &str)| {
        let scheme = text[..at].strip_suffix(':').map(|it| it.trim_end_matches(['s', 'S']));
        let is_http =
            |it: &str| it.as_bytes()[it.len().saturating_sub(4)..].eq_ignore_ascii_case(b"http");
        let host = text[at + 2..].split(['/', '?', '#', '"', '<', ' ', '\n']).next();
        scheme.is_none_or(is_http) && host.is_some_and(|it| it.contains('@'))
    };
    text.contains("swt_TOKEN") || text.match_indices("//").any(has_user)
}

/// The end of a name by which players judge its file, with its dot, unless that is odd.
pub fn extension(name: &str) -> &str {
    let extension = name.rfind('.').map_or("", |at| &name[at..]);
    let is_plain =
        extension.len() <= 8 && extension.bytes().skip(1).all(|it| it.is_ascii_alphanumeric());
    if is_plain { extension } else { "" }
}

pub fn escaped(path: &str) -> String {
    utf8_percent_encode(path, IN_PATH).to_string()
}

/// The relative URI that leads from the file `base` to `target`.
pub fn relative_uri(base: &str, target: &str) -> String {
    let (mut base, mut up) = (directory_of(base), String::new());
    loop {
        if let Some(rest) = target.strip_prefix(base) {
            return up + &escaped(rest);
        }
        base = directory_of(&base[..base.len() - 1]);
        up += "../";
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_uri_leads_to_a_name_in_its_own_directory_or_to_an_error() {
        let input: Directory = "video/live/a".parse().unwrap();
        let resolve = |uri| input.resolve("low/index.m3u8", uri).ok();
        for (uri, name) in [
            ("1.ts", "low/1.ts"),
            ("./1.ts?token=x/y#z", "low/1.ts"),
            ("../b%20c+d%3F.ts", "b c+d?.ts"),
            ("../../a/1.ts", "1.ts"),
            ("/video/live/a/1.ts", "1.ts"),
            ("https://encoder:secret@cdn.example/live/a/1.ts", "1.ts"),
            ("//cdn.example/video/live/a/1.ts", "1.ts"),
        ] {
            assert_eq!(resolve(uri).as_deref(), Some(name), "{uri}");
            assert_eq!(resolve_own(&input, name), name);
        }
        for uri in ["../../b/1.ts", "%2e%2e/%2E%2E%2fab/1.ts", "/1.ts", "http://x", "?a", "{$v}.ts"]
        {
            assert_eq!(resolve(uri), None, "{uri}");
        }
    }

    fn resolve_own(directory: &Directory, name: &str) -> String {
        directory.resolve("x/y/index.m3u8", &relative_uri("x/y/index.m3u8", name)).unwrap()
    }
}
