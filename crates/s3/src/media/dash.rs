//! Reading whether a DASH manifest is its stream's last.

use quick_xml::Reader;
use quick_xml::events::Event;

/// Whether this is a manifest that promises no update.
pub fn has_ended(text: &str) -> bool {
    let mut reader = Reader::from_str(text);
    let root = loop {
        match reader.read_event() {
            Ok(Event::Start(tag) | Event::Empty(tag)) => break tag,
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
    };
    let attribute = |name: &str| root.try_get_attribute(name).ok().flatten();
    // A dynamic one may end too, by stating its length and no period of updates.
    root.local_name().as_ref() == "MPD"
        && (attribute("type").is_none_or(|it| it.value.trim() != "dynamic")
            || attribute("mediaPresentationDuration").is_some()
                && attribute("minimumUpdatePeriod").is_none())
}

#[cfg(test)]
mod tests {
    use super::has_ended;

    #[test]
    fn a_manifest_has_ended_if_it_is_static_or_has_a_length_and_no_updates() {
        let length = "type='dynamic' mediaPresentationDuration='PT9S'";
        for (attributes, expected) in [
            ("", true),
            ("type='static'", true),
            ("type='dynamic'", false),
            (length, true),
            (&format!("{length} minimumUpdatePeriod='PT2S'"), false),
        ] {
            let text = format!("<?xml version='1.0'?><!-- a --><MPD {attributes}><Period/></MPD>");
            assert_eq!(has_ended(&text), expected, "{attributes}");
        }
        assert_eq!(["", "#EXTM3U", "<html/>", "<MPD"].map(has_ended), [false; 4]);
    }
}
