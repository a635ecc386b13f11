//! Suspending the credentials that may have outlived their bucket before format 11.
//!
//! Until then a right went by the bucket's name alone. Nothing says whether the next bucket of that name was
//! the same customer's, so only an operator can let an older credential keep it.

use std::collections::BTreeMap;

use shardwright_api::{Credential, Grant, Op, TokenRecord, TokenSerial};

use super::{Machine, SEARCHED_LINES};
use crate::model::index::Result;
use crate::model::rows::{self, ByPosition};
use crate::state::read::written;

impl Machine {
    pub(super) fn suspend_former_owners(&mut self) -> Result<()> {
        let names = self.names_freed_before_format_11()?;
        if names.is_empty() {
            return Ok(());
        }
        let is_doubtful = |grant: &Grant, created_ms: u64| {
            grant.buckets.iter().flatten().any(|it| names.get(it) > Some(&created_ms))
        };
        let catalog = self.meta.catalog.clone();
        for key in
            catalog.keyring.credentials.values().filter(|it| is_doubtful(&it.grant, it.created_ms))
        {
            // A key that is in use elsewhere only loses a name that is still free, as it would today.
            let (mut rest, exists) =
                (Credential::clone(key), |it: &String| catalog.buckets.contains_key(it));
            if let Some(buckets) = rest.grant.buckets.as_mut().filter(|it| it.iter().any(exists)) {
                buckets.retain(|it| exists(it) || names.get(it) <= Some(&key.created_ms));
            }
            let keyring = self.keyring();
            keyring
                .suspended
                .keys
                .extend(is_doubtful(&rest.grant, key.created_ms).then(|| key.id.clone()));
            keyring.credentials.insert(key.id.clone(), rest.into());
        }
        for row in self.view().scan(&rows::token(0), &rows::token(TokenSerial::MAX)) {
            let (key, row) = row?;
            let (serial, token) = (rows::token_in(&key)?, rows::decode::<TokenRecord>(&row)?);
            if is_doubtful(&token.terms.grant, token.created_ms) {
                self.keyring().suspended.tokens.insert(serial..serial + 1);
            }
        }
        Ok(())
    }

    /// Each with the time when it was taken again, or else when format 11 began. Earlier lines have no stamps.
    fn names_freed_before_format_11(&mut self) -> Result<BTreeMap<String, u64>> {
        let (table, mut names, mut seen) = (ByPosition::History, BTreeMap::new(), 0);
        for row in self.view().scan(&table.key(self.meta.retained.history_from), &table.end()) {
            for (op, stamp) in written(&row?.1)? {
                if let Some(stamp) = stamp {
                    names
                        .values_mut()
                        .for_each(|it: &mut u64| *it = stamp.time.latest_ms().min(*it));
                    return Ok(names);
                }
                if let Op::DeleteBucket { bucket } = op {
                    let next = self.meta.catalog.buckets.get(&bucket);
                    names.insert(bucket, next.map_or(u64::MAX, |it| it.created_ms));
                }
                seen += 1;
            }
            if seen >= SEARCHED_LINES {
                break;
            }
        }
        Ok(names)
    }
}
