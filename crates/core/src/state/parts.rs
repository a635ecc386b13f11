//! Reading the parts of a pending upload, or of the object that it has become.

use shardwright_api::{
    Info, Name, ObjectParts, ObjectPartsRequest, PartListing, PartsRequest, Refusal, UploadId,
};

use crate::model::rows::{self, Value};
use crate::state::read::{Answer, State};

/// An answer with parts in it ends once it has this many extents: about 100 KB.
const PAGE_EXTENTS: usize = 4096;

impl State {
    /// One page of a pending upload's parts.
    pub fn parts(&self, request: &PartsRequest) -> Answer<PartListing> {
        let &PartsRequest { ref key, upload, after, limit } = request;
        if !self.meta.catalog.buckets.contains_key(&key.bucket) {
            return Ok(Err(Refusal::NoSuchBucket));
        }
        if self.is_undecided(key, |replay| replay.step().is_some_and(|(of, _)| of == upload))? {
            return Ok(Err(Refusal::InDoubt));
        }
        let Some(pending) = self.view.get(&rows::upload(key, upload))? else {
            return Ok(Err(Refusal::NoSuchUpload));
        };
        let from = [rows::part(upload, after), vec![0]].concat();
        let mut scan = self.view.scan(&from, &rows::after_parts(upload));
        let mut parts = Vec::new();
        for row in scan.by_ref().take(limit) {
            let (key, row) = row?;
            parts.push((rows::number_in(&key)?, rows::info_in(&row)?));
        }
        let is_truncated = parts.len() == limit && scan.next().transpose()?.is_some();
        Ok(Ok(PartListing { pending: rows::decode(&pending)?, parts, is_truncated }))
    }

    /// An object, and one page of the parts that it consists of.
    pub fn object_parts(&self, request: &ObjectPartsRequest) -> Answer<ObjectParts> {
        let Value { info, layout, .. } =
            match self.value(&Name::of(request.key.clone(), request.version))? {
                Ok(value) => value,
                Err(refusal) => return Ok(Err(refusal)),
            };
        let mut parts = Vec::new();
        if let Some(layout) = layout {
            for (number, range) in layout.parts().skip(request.after.into()).take(request.limit) {
                let Some(row) = self.view.get(&rows::part(layout.upload, number))? else {
                    return Ok(Err(Refusal::Gone));
                };
                let Info { attributes, .. } = rows::info_in(&row)?;
                parts.push((range, attributes));
            }
        }
        Ok(Ok(ObjectParts { info, parts }))
    }

    /// These parts of an upload, or as many of the first as fit in one answer.
    pub fn part_values(&self, upload: UploadId, numbers: &[u16]) -> Answer<Vec<Value>> {
        let mut values = Vec::new();
        let mut extents = 0;
        for &number in numbers {
            let Some(value) = self.get(&rows::part(upload, number))? else {
                return Ok(Err(Refusal::Gone));
            };
            extents += value.extents.len();
            values.push(value);
            if extents >= PAGE_EXTENTS {
                break;
            }
        }
        Ok(Ok(values))
    }
}
