//! Reading as much of a head's index as is sound.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use shardwright_api::Position;

use crate::catalog::Catalog;
use crate::format::{Entry, HeadName, Record, Slot};
use crate::store::{Store, sound};

/// A head's values, or else those that are sure to be its values.
#[derive(Clone)]
pub struct Index {
    pub entries: BTreeMap<Slot, Entry>,
    /// The damage that hides the rest.
    pub damage: Option<String>,
    /// No write that it hides is after this position.
    pub hidden_until: Option<Position>,
}

/// A damaged page may have replaced or deleted anything that was listed before it. So only what is
/// listed after the last damage is sure.
pub async fn read(
    store: &Store,
    catalog: &mut Catalog,
    name: HeadName,
    allows_missing: bool,
) -> Result<Index> {
    let trimmed_before = catalog.manifest(name).await?.trimmed_before;
    let damage = match sound(catalog.values(name).await)? {
        Ok(entries) => return Ok(Index { entries, damage: None, hidden_until: None }),
        Err(damage) if !allows_missing => {
            let hint =
                "with --allow-missing, what the index lists after its damaged part is restored";
            return Err(damage).context(hint);
        }
        Err(damage) => format!("all that the index lists up to its damaged part: {damage}"),
    };
    let (mut values, mut next) = (BTreeMap::new(), Some(name));
    'heads: while let Some(name) = next
        && let Ok(manifest) = sound(catalog.manifest_going_back(name).await)?
    {
        for page in manifest.pages.iter().rev() {
            let Ok(page) = sound(store.read_json::<Vec<Record>>(&page.object).await)? else {
                break 'heads;
            };
            for record in page.into_iter().rev() {
                let (slot, entry) = match record {
                    Record::Value(entry) => (Slot::of(&entry.version), Some(entry)),
                    Record::Removed(key, id) => (Slot::Version(key, id), None),
                    Record::Deleted(key) => (Slot::Object(key), None),
                };
                values.entry(slot).or_insert(entry);
            }
        }
        next = manifest.parent.filter(|_| !manifest.is_base);
    }
    let values = values.split_off(&Slot::Append(trimmed_before)).into_iter();
    let entries = values.filter_map(|(slot, entry)| Some((slot, entry?))).collect();
    Ok(Index { entries, damage: Some(damage), hidden_until: next.map(|it| it.position) })
}
