//! The one key that a recovery leaves in force: that in `cluster.json`, or else a new one.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use shardwright_api::{Credential, Grant, Right, Secret};
use shardwright_core::recovery::disaster::{Access, Admin, Admins};

use crate::server::cluster::configs;
use crate::server::cluster::directory::Directory;
use crate::server::cluster::terminal::say;
use crate::server::config::Config;
use crate::server::revocations;

/// Keeps the operator's key only if it was certainly never revoked, and the history has it.
pub fn choose(dir: &Directory, configs: &[Config], admins: &Admins, wants_new: bool) -> Access {
    let file = dir.known_to_clients(&configs[0]);
    let (id, secret) = (file.access_key, file.secret_key);
    let is_founding_key = configs.iter().any(|it| it.access_key == id && it.secret_key == secret);
    let is_in_force = admins.includes(&id, &secret, is_founding_key)
        && Config::load(&dir.config_path(configs[0].id))
            .is_ok_and(|first| revocations::rule_out(&first, &id));
    Access {
        founders: configs.iter().map(|config| config.access_key.clone()).collect(),
        admin: if is_in_force && !wants_new { Admin::Kept(id) } else { Admin::New(new_key()) },
    }
}

fn new_key() -> Arc<Credential> {
    let (id, secret) = configs::random_key();
    Arc::new(Credential {
        id,
        label: "the operator's key".into(),
        created_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        issuer: Some(Credential::RECOVERY.into()),
        grant: Grant::everywhere(Right::Admin),
        class: None,
        secret: Secret(secret),
    })
}

pub fn show(access: &Access) {
    say!(
        "Any key or token may have been revoked since then, any public bucket closed, and any lifecycle\n\
         rule removed. So all are suspended, and nothing expires, until `shardwright key confirm`."
    );
    match &access.admin {
        Admin::Kept(id) => say!(
            "Only the key in cluster.json, {id}, stays in force: no server was ever asked to revoke it.\n"
        ),
        Admin::New(_) => say!("That goes for the key in cluster.json too, which gets a new one.\n"),
    }
}

pub fn save(dir: &Directory, any: &Config, access: &Access) -> Result<()> {
    match &access.admin {
        Admin::Kept(_) => Ok(()),
        Admin::New(key) => dir.replace_key(any, key.id.clone(), key.secret.0.clone()),
    }
}
