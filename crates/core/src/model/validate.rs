//! Checks the form of rows that come from another server, before they enter the index.

use serde::de::DeserializeOwned;
use shardwright_api::{Etag, Op, Pending, Position, Refusal, Sent, TokenRecord, UploadId, WriteId};

use crate::model::forgotten::Forgotten;
use crate::model::ids::SetId;
use crate::model::losses::Fallback;
use crate::model::rows::{self, Pack, PartGc, Unlisted, Usage, Value};
use crate::model::schedule;

/// Whether a row has the key and the value that its table calls for. The cluster metadata is
/// checked separately.
pub(crate) fn is_well_formed(key: &[u8], row: &[u8]) -> bool {
    fn exactly<T: DeserializeOwned>(row: &[u8]) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(row).ok()?;
        rest.is_empty().then_some(value)
    }
    let Some((&table, name)) = key.split_first() else { return false };
    let is_number = name.len() == size_of::<u64>();
    match table {
        b'a' => is_number && exactly::<Value>(row).is_some(),
        b'b' => is_number && exactly::<Fallback>(row).is_some(),
        b'c' => exactly::<Usage>(row).is_some(),
        b'd' => exactly::<u64>(row).is_some(),
        b'e' | b'f' => schedule::is_well_formed(key, row),
        b'g' => name.len() > size_of::<u64>() && row.is_empty(),
        b'h' => is_number && exactly::<Vec<Op>>(row).is_some(),
        b'i' => exactly::<(Position, Etag)>(row).is_some(),
        b'j' => is_number && exactly::<String>(row).is_some(),
        b'k' => is_number && exactly::<Forgotten>(row).is_some(),
        b'l' => exactly::<Sent>(row).is_some(),
        b'm' => {
            name.len() == size_of::<UploadId>() + size_of::<u16>()
                && exactly::<Value>(row).is_some()
        }
        b'n' => is_number && exactly::<u64>(row).is_some(),
        b'o' => name.contains(&0) && exactly::<Value>(row).is_some(),
        b'p' => {
            let is_named =
                rows::pack_in(key).is_ok_and(|id| rows::pack(SetId::FIRST, id).len() == key.len());
            let adds_up = |pack: Pack| [pack.live_bytes, pack.value_bytes, pack.len].is_sorted();
            is_named && exactly::<(Pack, Unlisted)>(row).is_some_and(|(pack, _)| adds_up(pack))
        }
        b'q' => is_number && exactly::<(WriteId, u64)>(row).is_some(),
        b'r' => exactly::<(Result<Position, Refusal>, Option<Etag>)>(row).is_some(),
        b's' => is_number && exactly::<PartGc>(row).is_some(),
        b't' => is_number && exactly::<TokenRecord>(row).is_some(),
        b'w' => name.len() == size_of::<u16>() && row.is_empty(),
        b'x' => name.len() == 2 * size_of::<u64>() && row.is_empty(),
        b'u' => name.len() >= 2 + size_of::<UploadId>() && exactly::<Pending>(row).is_some(),
        _ => false,
    }
}
