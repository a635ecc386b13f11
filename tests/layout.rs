//! Rules for the source that the compiler cannot check: no import cycles, no old formats outside the
//! migration, and no unseeded tests.
//!
//! The compiler forbids a cycle between crates, but not one between the modules of a crate. The files
//! of one subdirectory may import each other, as those of `node/src/read` do. No other cycle is allowed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use syn::{Item, UseTree};
use walkdir::WalkDir;

const CRATES: [&str; 7] = ["core", "runtime", "consensus", "node", "s3", "front", "cli"];

/// The path of a module or an item, from its crate's root.
type ItemPath = Vec<String>;

#[test]
fn no_cycle_of_imports_leaves_its_directory() {
    for name in CRATES {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("crates").join(name).join("src");
        let imports = imports_by_file(&source);
        assert!(imports.values().any(|files| !files.is_empty()), "{name} seems to have no imports");
        for (file, imported) in &imports {
            for other in imported.iter().filter(|&other| other != file) {
                let are_one_component =
                    file.parent() == other.parent() && file.parent() != Some(&source);
                assert!(
                    are_one_component || !reachable(&imports, other).contains(file),
                    "{file:?} imports {other:?}, whose imports lead back to it"
                );
            }
        }
    }
}

/// The servers run only at levels 12 and 13, so a test for 12 would be about an older one too.
#[test]
fn only_the_migration_names_a_format_before_13() {
    let (crates, mut naming) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("crates"), 0);
    for path in WalkDir::new(crates).into_iter().map(|entry| entry.unwrap().into_path()) {
        let is_in = |name: &str| path.with_extension("").iter().any(|it| it == name);
        if path.extension() != Some("rs".as_ref()) || !is_in("src") {
            continue;
        }
        let source = fs::read_to_string(&path).unwrap();
        let code = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
        let names = (7..=12).map(|number| format!("::V{number}"));
        let numbers = (7..=11).map(|number| format!("Format({number})"));
        let found = names.chain(numbers).find(|it| code.contains(it));
        naming += usize::from(found.is_some());
        assert!(found.is_none() || is_in("migration"), "{path:?} has {found:?}");
    }
    assert!(naming > 0, "not even the migration seems to name one");
}

#[test]
fn tests_draw_their_randomness_from_the_printed_seed() {
    let tests = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    for path in WalkDir::new(tests).into_iter().map(|entry| entry.unwrap().into_path()) {
        let is_exempt = path.ends_with("harness/random.rs") || path.ends_with(file!());
        if path.extension() == Some("rs".as_ref()) && !is_exempt {
            let source = fs::read_to_string(&path).unwrap();
            for unseeded in ["rand::random", "rand::rng(", "rand::fill", "from_os_rng"] {
                assert!(!source.contains(unseeded), "{path:?} has {unseeded}: use harness::random");
            }
        }
    }
}

/// For each file of a crate, the files of that crate which its top-level `use` items name.
fn imports_by_file(source: &Path) -> BTreeMap<PathBuf, BTreeSet<PathBuf>> {
    let paths = WalkDir::new(source).into_iter().map(|entry| entry.unwrap().into_path());
    let files: BTreeMap<ItemPath, PathBuf> = paths
        .filter(|path| path.extension() == Some("rs".as_ref()))
        .map(|path| (module_of(path.strip_prefix(source).unwrap()), path))
        .collect();
    let file_of =
        |item: ItemPath| (0..=item.len()).rev().find_map(|len| files.get(&item[..len]).cloned());
    let imports_of = |(module, file): (&ItemPath, &PathBuf)| {
        let mut named = Vec::new();
        for item in syn::parse_file(&fs::read_to_string(file).unwrap()).unwrap().items {
            if let Item::Use(item) = item {
                resolve(&item.tree, module.clone(), &mut named);
            }
        }
        // The name of another crate resolves to the importing file itself, which is no cycle.
        (file.clone(), named.into_iter().filter_map(file_of).collect())
    };
    files.iter().map(imports_of).collect()
}

fn module_of(file: &Path) -> ItemPath {
    let path = file.with_extension("");
    let names = path.iter().map(|name| name.to_string_lossy().into_owned());
    names.filter(|name| name != "mod" && name != "lib").collect()
}

/// Adds the items that a `use` tree names, starting from the module `at`.
fn resolve(tree: &UseTree, mut at: ItemPath, named: &mut Vec<ItemPath>) {
    let name = match tree {
        UseTree::Group(group) => {
            return group.items.iter().for_each(|tree| resolve(tree, at.clone(), named));
        }
        UseTree::Glob(_) => return named.push(at),
        UseTree::Path(path) => &path.ident,
        UseTree::Name(name) => &name.ident,
        UseTree::Rename(rename) => &rename.ident,
    };
    match name.to_string().as_str() {
        "crate" => at.clear(),
        "super" => drop(at.pop()),
        "self" => {}
        name => at.push(name.to_owned()),
    }
    match tree {
        UseTree::Path(path) => resolve(&path.tree, at, named),
        _ => named.push(at),
    }
}

fn reachable<'a>(
    imports: &'a BTreeMap<PathBuf, BTreeSet<PathBuf>>,
    start: &'a PathBuf,
) -> BTreeSet<&'a PathBuf> {
    let (mut found, mut unvisited) = (BTreeSet::new(), vec![start]);
    while let Some(file) = unvisited.pop() {
        unvisited.extend(imports[file].iter().filter(|&other| found.insert(other)));
    }
    found
}
