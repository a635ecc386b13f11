//! Tokens whose key may have outlasted elections, as keys did below level 12.
//!
//! Such a key may also have signed tokens that old disks have forgotten, and which the deletion of their bucket would
//! not revoke. So the signature is not enough: the voters must list the token, with the same terms.

use std::collections::HashMap;

use parking_lot::RwLock;
use shardwright_api::{Result, Service, Terms, TokenSerial};

use super::token::Token;

/// Reaching this ends the key that was in use.
const NEW_KEY_LEVEL: u8 = 13;

/// The terms that the voters have been seen to list, which never change.
#[derive(Default)]
pub struct Listed(RwLock<HashMap<TokenSerial, Terms>>);

impl Listed {
    /// Whether this history has issued the token.
    pub async fn vouches_for(&self, token: &Token, service: &dyn Service) -> Result<bool> {
        if token.key.is_for_one_term() && service.has_level(NEW_KEY_LEVEL).await? {
            return Ok(true);
        }
        if !self.0.read().contains_key(&token.serial) {
            let page = service.tokens_after(token.serial.saturating_sub(1)).await?;
            self.0.write().extend(page.into_iter().map(|(serial, it)| (serial, it.terms)));
        }
        Ok(self.0.read().get(&token.serial) == Some(&token.terms))
    }
}
