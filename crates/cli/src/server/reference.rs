//! Checks that `docs/configuration.md` matches the code.

use std::collections::BTreeMap;

use shardwright_node::Settings;
use toml::{Table, Value};

use super::config::Config;
use super::config::tests::SHORTEST;
use super::tuning;

#[derive(Debug, PartialEq)]
enum Preset {
    Required,
    None,
    Value(Value),
}

/// The keys that a table of the file may have, by asking the parser what it expected instead of a
/// wrong one. There are none if `name` is not a table.
fn keys(name: Option<&str>) -> Vec<String> {
    let wrong = format!("{}wrong = 0", name.map(|name| format!("{name}.")).unwrap_or_default());
    let error = toml::from_str::<Config>(&wrong).err().unwrap();
    let list = error.message().strip_prefix("unknown field `wrong`").unwrap_or_default();
    list.split('`').skip(1).step_by(2).map(String::from).collect()
}

fn in_the_code() -> BTreeMap<String, Preset> {
    let given: Table = SHORTEST.parse().unwrap();
    let parsed = Table::try_from(toml::from_str::<Config>(SHORTEST).unwrap()).unwrap();
    let preset = |given: Option<&Value>, parsed: Option<&Value>| match (given, parsed) {
        (Some(_), _) => Preset::Required,
        (None, parsed) => parsed.cloned().map_or(Preset::None, Preset::Value),
    };
    let defaults = Table::try_from(Settings::default()).unwrap();
    let setting = |&key: &&str| (key.to_owned(), Preset::Value(defaults[key].clone()));
    let mut all: BTreeMap<_, _> = Settings::OPERATOR_KEYS.iter().map(setting).collect();
    for name in keys(None).into_iter().filter(|name| name != "tuning") {
        let given = given.get(&name);
        let parsed = parsed.get(&name);
        let inner = keys(Some(&name));
        for key in &inner {
            let [given, parsed] = [given, parsed].map(|table| table?.get(key));
            all.insert(format!("{name}.{key}"), preset(given, parsed));
        }
        if inner.is_empty() {
            all.insert(name, preset(given, parsed));
        }
    }
    all
}

fn documented() -> BTreeMap<String, Preset> {
    let row = |line: &str| {
        let (key, rest) = line.strip_prefix("| `")?.split_once("` | ")?;
        let preset = match rest.split_once(" | ")?.0 {
            "required" => Preset::Required,
            "none" => Preset::None,
            text => Preset::Value(
                tuning::plain(key, &text.trim_matches('`').parse().expect(key)).unwrap(),
            ),
        };
        Some((key.to_owned(), preset))
    };
    include_str!("../../../../docs/configuration.md").lines().filter_map(row).collect()
}

#[test]
fn the_reference_has_every_key_for_operators_with_its_default() {
    let mut documented = documented();
    for (key, preset) in in_the_code() {
        assert_eq!(documented.remove(&key), Some(preset), "`{key}` in docs/configuration.md");
    }
    assert!(documented.is_empty(), "these are internal or do not exist: {:?}", documented.keys());
}
