//! Reading multipart uploads, and the objects that they have become.

use shardwright_api::{
    Info, ListRequest, Name, PartListing, PartsRequest, Pending, Pieces, PiecesRequest, Refusal,
    UploadId, UploadListing, UploadsRequest,
};

use crate::index::{IndexError, Result};
use crate::query::{Answer, State, common_prefix};
use crate::rows::{self, Value};

/// An answer with parts in it ends once it has this many extents: about 100 KB.
const PAGE_EXTENTS: usize = 4096;

impl State {
    /// One page of a pending upload's parts.
    pub fn parts(&self, request: &PartsRequest) -> Answer<PartListing> {
        let &PartsRequest { ref key, upload, after, limit } = request;
        if !self.head.catalog.buckets.contains_key(&key.bucket) {
            return Ok(Err(Refusal::NoSuchBucket));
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
    pub fn pieces(&self, request: &PiecesRequest) -> Answer<Pieces> {
        let Value { info, layout, .. } = match self.value(&Name::Key(request.key.clone()))? {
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
        Ok(Ok(Pieces { info, parts }))
    }

    /// These parts of an upload, or as many of the first as fit in one answer.
    pub fn part_values(&self, upload: UploadId, numbers: &[u16]) -> Answer<Vec<Value>> {
        let (mut values, mut extents) = (Vec::new(), 0);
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

    /// One page of a bucket's pending uploads.
    pub fn uploads(&self, request: &UploadsRequest) -> Answer<UploadListing> {
        let ListRequest { bucket, prefix, delimiter, after, limit } = &request.keys;
        if !self.head.catalog.buckets.contains_key(bucket) {
            return Ok(Err(Refusal::NoSuchBucket));
        }
        let (first, key_start) = (rows::uploads(bucket, prefix), rows::uploads(bucket, "").len());
        let end = rows::after_all(&first);
        let last_seen = request.after_upload.unwrap_or(UploadId::MAX).to_be_bytes();
        let mut from =
            first.max([&rows::uploads(bucket, after), &[0][..], &last_seen, &[0]].concat());
        let (mut listing, mut last) = (UploadListing::default(), None);
        'scans: while from < end {
            for row in self.view.scan(&from, &end) {
                let (key, row) = row?;
                let key = key_in(&key[key_start..])?;
                let common = common_prefix(&key, prefix, delimiter);
                let is_wanted = common.is_none_or(|common| common > after.as_str());
                if is_wanted && listing.uploads.len() + listing.prefixes.len() == *limit {
                    listing.next = last;
                    break 'scans;
                }
                if let Some(common) = common {
                    if is_wanted {
                        last = Some((common.to_owned(), None));
                        listing.prefixes.push(common.to_owned());
                    }
                    from = rows::after_all(&rows::uploads(bucket, common));
                    continue 'scans;
                }
                // A prefix that ends in a zero byte can match past the end of a key.
                if key.starts_with(prefix) {
                    let pending: Pending = rows::decode(&row)?;
                    last = Some((key.clone(), Some(pending.upload)));
                    listing.uploads.push((key, pending));
                }
            }
            break;
        }
        Ok(Ok(listing))
    }
}

/// A key, without the zero and the id that follow it in an upload's row.
pub(crate) fn key_in(row: &[u8]) -> Result<String> {
    let short = || IndexError::Invalid("a key is too short".into());
    let (key, _) = row.split_last_chunk::<9>().ok_or_else(short)?;
    Ok(String::from_utf8_lossy(key).into_owned())
}
