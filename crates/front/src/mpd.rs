//! Which files a DASH manifest can name. In doubt it can name any, since it must not pass its segments.

use percent_encoding::percent_decode_str;
use quick_xml::Reader;
use quick_xml::events::Event;

/// Whether the last part of a path may be that of one of the manifest's segments.
pub fn may_name(mpd: &str, file: &str) -> bool {
    urls(mpd).is_none_or(|urls| urls.iter().any(|url| may_match(url, file)))
}

/// The segments' URLs and templates, if those alone decide the files' names.
fn urls(mpd: &str) -> Option<Vec<String>> {
    let mut reader = Reader::from_str(mpd);
    let mut urls = Vec::new();
    loop {
        let before = mpd.get(..reader.buffer_position() as usize)?;
        match reader.read_event().ok()? {
            Event::Start(tag) | Event::Empty(tag) => {
                for name in ["media", "initialization", "index", "sourceURL"] {
                    urls.extend(tag.try_get_attribute(name).ok()?.map(|it| it.value.to_string()));
                }
                // In a template, such an id would begin the file's name anew.
                if tag.try_get_attribute("id").ok()?.is_some_and(|it| it.value.contains('/')) {
                    return None;
                }
            }
            Event::End(tag) if tag.local_name().as_ref() == "BaseURL" && !before.ends_with('/') => {
                return None;
            }
            Event::Eof => return (!urls.is_empty()).then_some(urls),
            _ => {}
        }
    }
}

/// Compares what comes before a template's first identifier, and after its last.
fn may_match(url: &str, file: &str) -> bool {
    let path = url.split(['?', '#']).next().unwrap_or_default();
    let has_entity = path.contains('&');
    let mut literals = Vec::from_iter(
        path.split('$').step_by(2).map(|it| percent_decode_str(it).decode_utf8_lossy()),
    );
    let last_directory = literals.iter().rposition(|it| it.contains('/')).unwrap_or(0);
    literals.drain(..last_directory);
    let [start, end] = [literals.first(), literals.last()]
        .map(|it| it.and_then(|it| it.rsplit('/').next()).unwrap_or_default());
    has_entity || file.starts_with(start) && file.ends_with(end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_names_what_fits_its_urls_and_in_doubt_anything() {
        for (content, is_named) in [
            ("<SegmentTemplate media='v%20$RepresentationID$-$Number%05d$.mp4'/>", true),
            ("<SegmentTemplate media='a$RepresentationID$/v $Time$.mp4?k=/1&amp;l'/>", true),
            ("<SegmentTemplate media='$Number$.m4s' initialization='$RepresentationID$'/>", true),
            ("<SegmentTemplate media='v&#32;$Number$.mp4'/>", true),
            ("<SegmentTemplate media='$Number$.m4s' initialization='init.mp4'/>", false),
            ("<SegmentTemplate media='chunk$RepresentationID$.mp4'/>", false),
            ("<SegmentTemplate media='a$RepresentationID$.mp4'/><Representation id='b/v'/>", true),
            ("<SegmentURL media='http://cdn/v%200-00007.mp4'/>", true),
            ("<SegmentURL media='1.mp4'/><Initialization sourceURL='v 0-00007.mp4'/>", true),
            ("<SegmentURL media='1.mp4'/><BaseURL>http://cdn/</BaseURL>", false),
            ("<SegmentURL media='1.mp4'/><BaseURL>v 0-00007.mp4</BaseURL>", true),
            ("<SegmentURL media='1.mp4'/></broken>", true),
            ("", true),
        ] {
            let mpd = format!("<MPD>{content}</MPD>");
            assert_eq!(may_name(&mpd, "v 0-00007.mp4"), is_named, "{content}");
        }
    }
}
