//! A cluster's credentials, and keeping their secrets from whoever can read the backup.
//!
//! Sealed secrets are a salt, and then JSON under AES-256-GCM. The key comes from the passphrase and the
//! salt by PBKDF2. Each salt is used once, so the nonce can be zero.

use std::collections::BTreeSet;
use std::num::NonZero;

use anyhow::{Context, Result, bail};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::pbkdf2::{PBKDF2_HMAC_SHA256, derive};
use bytes::Bytes;
use shardwright_api::{Access, BackupAnswer, BackupQuery, Secret};
use shardwright_client::Client;

use crate::snapshot::UNEXPECTED;
use crate::store::json;

const SALT_BYTES: usize = 32;
const ITERATIONS: NonZero<u32> = NonZero::new(600_000).expect("it is not zero");

/// All the cluster's credentials and revocations.
pub async fn read(client: &Client, with_secrets: bool) -> Result<Access> {
    let (mut tokens, mut revoked_keys, mut from) = (Vec::new(), Vec::new(), Vec::new());
    loop {
        let page = client.ask_for_backup(&BackupQuery::Access { with_secrets, from }).await;
        let page = page.context("cannot read the cluster's keys and tokens")?;
        let BackupAnswer::Access(mut page, next) = page else { bail!(UNEXPECTED) };
        tokens.append(&mut page.tokens);
        revoked_keys.append(&mut page.revoked_keys);
        match next {
            Some(next) => from = next,
            None => return Ok(Access { tokens, revoked_keys, ..page }),
        }
    }
}

/// The same, without the credentials that are later than those `issued`. One of them may be for a new
/// bucket that has the name of one in the snapshot.
pub async fn reread(client: &Client, with_secrets: bool, issued: &Access) -> Result<Access> {
    let mut access = read(client, with_secrets).await?;
    let keys = BTreeSet::from_iter(issued.keys.iter().map(|key| key.identity()));
    access.keys.retain(|key| keys.contains(&key.identity()));
    access.tokens.retain(|&(serial, _)| serial <= issued.last_token);
    access.last_token = issued.last_token;
    Ok(access)
}

/// Encrypts the access keys, and the keys that sign tokens.
pub fn seal(Access { keys, token_keys, .. }: &Access, passphrase: &Secret) -> Bytes {
    let secrets =
        Access { keys: keys.clone(), token_keys: token_keys.clone(), ..Access::default() };
    let salt: [u8; SALT_BYTES] = rand::random();
    let (key, nonce) = cipher(passphrase, &salt);
    let mut text = Vec::from(json(&secrets));
    key.seal_in_place_append_tag(nonce, Aad::empty(), &mut text).expect("the text is short");
    [&salt[..], &text].concat().into()
}

/// The reverse of [`seal`].
pub fn open(sealed: &[u8], passphrase: &Secret) -> Result<Access> {
    let (salt, text) = sealed.split_at_checked(SALT_BYTES).context("the secrets have no salt")?;
    let (key, nonce) = cipher(passphrase, salt);
    let mut text = text.to_vec();
    let Ok(text) = key.open_in_place(nonce, Aad::empty(), &mut text) else {
        bail!("BACKUP_PASSPHRASE is not the one that this head was made with")
    };
    serde_json::from_slice(text).ok().context("only a later release can read the secrets")
}

fn cipher(passphrase: &Secret, salt: &[u8]) -> (LessSafeKey, Nonce) {
    let mut key = [0; 32];
    derive(PBKDF2_HMAC_SHA256, ITERATIONS, salt, passphrase.0.as_bytes(), &mut key);
    let key = UnboundKey::new(&AES_256_GCM, &key).expect("the key has 256 bits");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
}
