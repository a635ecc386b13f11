//! Checks that the documents' links lead somewhere, and that the tests which they name exist.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use walkdir::{DirEntry, WalkDir};

const ROOT: &str = env!("CARGO_MANIFEST_DIR");
/// Tests are named by sentences. Nothing else has so many words in its name.
const WORDS_IN_A_TEST: usize = 5;

#[derive(Default)]
struct Document {
    links: Vec<String>,
    anchors: Vec<String>,
    code: Vec<String>,
}

impl Document {
    fn read(path: &Path) -> Document {
        let (text, mut document) = (fs::read_to_string(path).unwrap(), Document::default());
        let mut words = String::new();
        for event in Parser::new_ext(&text, Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    document.links.push(dest_url.to_string());
                }
                Event::Start(Tag::Heading { .. }) => words.clear(),
                Event::End(TagEnd::Heading(_)) => document.anchors.push(anchor(&words)),
                Event::Text(text) => words += &text,
                Event::Code(code) => {
                    words += &code;
                    document.code.push(code.to_string());
                }
                _ => {}
            }
        }
        document
    }
}

/// The anchor that GitHub gives a heading.
fn anchor(heading: &str) -> String {
    let is_kept = |c: &char| c.is_alphanumeric() || "-_".contains(*c);
    heading.to_lowercase().replace(' ', "-").chars().filter(is_kept).collect()
}

fn files(extension: &str) -> Vec<PathBuf> {
    let is_ours = |entry: &DirEntry| {
        let name = entry.file_name().to_string_lossy();
        let is_made = ["target", "dist", "shardwright-data"].contains(&&*name);
        entry.depth() == 0 || !(is_made || name.starts_with('.'))
    };
    let all = WalkDir::new(ROOT).into_iter().filter_entry(is_ours);
    let paths = all.map(|entry| entry.unwrap().into_path());
    let found = Vec::from_iter(paths.filter(|path| path.extension() == Some(extension.as_ref())));
    assert!(!found.is_empty(), "there are no .{extension} files");
    found
}

#[test]
fn every_relative_link_leads_to_a_file_and_its_heading() {
    let mut broken = Vec::new();
    for path in files("md") {
        for link in Document::read(&path).links.iter().filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { path.clone() } else { path.with_file_name(file) };
            let has_anchor = || Document::read(&target).anchors.iter().any(|it| it == anchor);
            if !(target.exists() && (anchor.is_empty() || has_anchor())) {
                broken.push(format!("{}: {link}", path.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_test_that_a_document_names_exists() {
    let sources: String = [files("rs"), files("py")]
        .concat()
        .iter()
        .map(|path| fs::read_to_string(path).unwrap())
        .collect();
    // Not only functions, since macros make some tests, and tests/blackbox names its faults in Python.
    let words: BTreeSet<_> = sources.split(|c: char| !c.is_alphanumeric() && c != '_').collect();
    let mut missing = Vec::new();
    // The tests that this entry names are ceph's.
    for path in files("md").iter().filter(|path| !path.ends_with("journal/runs/ceph-s3-tests.md")) {
        for name in Document::read(path).code {
            let is_test = name.split('_').count() >= WORDS_IN_A_TEST
                && name.chars().all(|c| c.is_ascii_lowercase() || c == '_')
                && !name.starts_with("shardwright_");
            if is_test && !words.contains(&*name) {
                missing.push(format!("{}: {name}", path.display()));
            }
        }
    }
    assert!(missing.is_empty(), "{missing:#?}");
}

#[test]
fn every_page_that_the_code_names_exists() {
    let mut missing = Vec::new();
    for path in files("rs") {
        let text = fs::read_to_string(&path).unwrap();
        let words = text.split(|c: char| !c.is_alphanumeric() && !"/.-".contains(c));
        for word in words.map(|word| word.trim_end_matches('.')) {
            let is_ours = word.starts_with("docs/") || word.starts_with("journal/");
            let is_page = is_ours && word.ends_with(".md");
            if is_page && !Path::new(ROOT).join(word).exists() {
                missing.push(format!("{}: {word}", path.display()));
            }
        }
    }
    assert!(missing.is_empty(), "{missing:#?}");
}

#[test]
fn the_journal_lists_each_entry_once() {
    let journal = Path::new(ROOT).join("journal");
    let index = journal.join("README.md");
    let links = Document::read(&index).links;
    for entry in files("md").iter().filter(|&path| path.starts_with(&journal) && *path != index) {
        let mentions = links.iter().filter(|link| entry.ends_with(link)).count();
        assert_eq!(mentions, 1, "{}", entry.display());
    }
}

#[test]
fn the_known_issues_are_the_expected_failures() {
    let names_after = |text: &str, opening: &str, closing: &str| -> BTreeSet<String> {
        let rests = text.split(opening).skip(1);
        rests.filter_map(|rest| Some(rest.split_once(closing)?.0.to_string())).collect()
    };
    let page = fs::read_to_string(Path::new(ROOT).join("docs/known-issues.md")).unwrap();
    let tests = files("rs").into_iter().filter(|path| !path.ends_with(file!()));
    let mut sources: String = tests.map(|path| fs::read_to_string(path).unwrap()).collect();
    sources.retain(|c| !c.is_whitespace());
    let sources = sources.replace("expect_failure_at_times(", "expect_failure(");
    let entries = names_after(&page, "journal/bugs/", ".md");
    let listed = entries.iter().filter_map(|it| Some(it.split_once('/')?.1.to_string()));
    assert_eq!(BTreeSet::from_iter(listed), names_after(&sources, "expect_failure(\"", "\""));
}
