//! Notes: small files in the data directory that the server can run without.

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use shardwright_store::{StoreError, note};

use crate::context::{Context, on_disk};
use crate::stop::Stop;

/// Reads a note, or returns `None` if it is missing or damaged. It blocks on the disk.
pub fn recall<T: DeserializeOwned>(context: &Context, name: &str) -> Result<Option<T>, Stop> {
    match note::load(&*context.disk, context.identity.owner(), name) {
        Err(StoreError::Damaged(_)) => Ok(None),
        value => Ok(value?),
    }
}

/// Saves a note. Returns `false` if the disk is full, in which case the caller may try again later.
pub async fn save_note<T: Serialize + Send + 'static>(
    context: &Arc<Context>,
    name: &'static str,
    value: T,
) -> Result<bool, Stop> {
    let save =
        move |context: &Context| note::save(&*context.disk, context.identity.owner(), name, &value);
    match on_disk(context, save).await {
        Ok(()) => Ok(true),
        Err(StoreError::Full) => Ok(false),
        Err(error) => Err(error.into()),
    }
}
