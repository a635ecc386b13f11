//! Every command in the manual's shell blocks can be parsed.

use std::fs;
use std::path::Path;

use clap::Parser;
use walkdir::WalkDir;

use crate::Cli;

/// The words of each `shardwright` in a block. Those with a variable or an ellipsis cannot be judged.
fn commands(block: &str) -> Vec<Vec<String>> {
    let is_operator = |it: &String| {
        it.trim_start_matches(char::is_numeric).starts_with(['|', '&', ';', '<', '>'])
    };
    let block = block.replace("\\\n", " ");
    let lines = Vec::from_iter(block.lines().filter_map(shlex::split));
    let commands = lines.iter().flat_map(|words| words.split(is_operator));
    let ours = commands.filter_map(|words| {
        let start = words.iter().position(|it| it != "sudo" && !it.contains('='))?;
        (words[start].rsplit('/').next() == Some("shardwright")).then(|| words[start..].to_vec())
    });
    ours.filter(|words| !words.iter().any(|it| it.contains(['$', '…']))).collect()
}

#[test]
fn every_command_in_the_manual_can_be_parsed() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let docs = WalkDir::new(root.join("docs")).into_iter().map(|it| it.unwrap().into_path());
    let pages =
        docs.filter(|it| it.extension() == Some("md".as_ref())).chain([root.join("README.md")]);
    let (mut count, mut refused) = (0, Vec::new());
    for page in pages {
        let text = fs::read_to_string(&page).unwrap();
        let blocks = text.split("```sh\n").skip(1).filter_map(|it| it.split("```").next());
        for words in blocks.flat_map(commands) {
            count += 1;
            let error = Cli::try_parse_from(&words).err().filter(clap::Error::use_stderr);
            refused
                .extend(error.map(|it| format!("{}: {}\n{it}", page.display(), words.join(" "))));
        }
    }
    assert!(count > 50 && refused.is_empty(), "of {count}:\n{}", refused.join("\n"));
}
