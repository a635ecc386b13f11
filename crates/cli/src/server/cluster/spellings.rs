//! Finds a zone, rack or host that is spelled in two ways. It would count as two failure domains, so a
//! layout that its loss would stop could pass as safe.

use std::collections::BTreeMap;
use std::net::IpAddr;

use anyhow::{Result, ensure};
use shardwright_api::{DomainKind, Location};

/// Any spelling that the cluster has already is accepted, so that its machines can always be replaced.
pub fn check(new: &[Location], existing: &[Location]) -> Result<()> {
    for kind in DomainKind::ALL {
        let mut spellings = BTreeMap::<String, Vec<String>>::new();
        for name in existing.iter().filter_map(|it| it.domain(kind)) {
            spellings.entry(folded(&name)).or_default().push(name);
        }
        for name in new.iter().filter_map(|it| it.domain(kind)) {
            let known = spellings.entry(folded(&name)).or_insert_with(|| vec![name.clone()]);
            ensure!(
                known.contains(&name),
                "{kind} {name} is also spelled {}. If they are one {kind}, spell it the same each \
                 time, and otherwise give them different names",
                known[0]
            );
        }
    }
    Ok(())
}

fn folded(name: &str) -> String {
    match name.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) => address.to_canonical().to_string(),
        Err(_) => name.trim_end_matches('.').to_ascii_lowercase(),
    }
}
