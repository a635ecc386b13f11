//! The one key that a recovery leaves in force: that in `cluster.json`, or else a new one.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use futures::future::join_all;
use shardwright_api::{Credential, Grant, Right, Secret};
use shardwright_client::{ClusterNode, SingleClient};
use shardwright_core::recovery::disaster::{Access, Admin, Admins};

use crate::client::block_on;
use crate::server::cluster::configs;
use crate::server::cluster::directory::Directory;
use crate::server::cluster::terminal::say;
use crate::server::config::Config;

/// A refusal comes at once. Any other answer waits for the voters.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);
const MOST_ASKED: usize = 25;

/// Keeps the operator's key, unless there is any sign that it was revoked, or the history lacks it.
pub fn choose(dir: &Directory, configs: &[Config], admins: &Admins, wants_new: bool) -> Access {
    let file = dir.known_to_clients(&configs[0]);
    let (id, secret) = (file.access_key, file.secret_key);
    let is_founding_key = configs.iter().any(|it| it.access_key == id && it.secret_key == secret);
    let is_in_force = admins.includes(&id, &secret, is_founding_key)
        && file.revoked_key.as_ref() != Some(&id)
        && !is_refused(dir, &configs[0]);
    Access {
        founders: configs.iter().map(|config| config.access_key.clone()).collect(),
        admin: if is_in_force && !wants_new { Admin::Kept(id) } else { Admin::New(new_key()) },
    }
}

/// Whether a server of another set, which has been running since the lost history, refuses the key. It
/// can tell that without the voters only of a founding key.
fn is_refused(dir: &Directory, any: &Config) -> bool {
    let config = dir.client_config(any).with_timeout(REFUSAL_TIMEOUT);
    let refuses = async |node: ClusterNode| {
        let answer =
            async { SingleClient::single(&node.endpoint, &config)?.credentials_page(None).await };
        answer.await.is_err_and(|error| error.has_code("InvalidAccessKeyId"))
    };
    let others = dir.known_to_clients(any).nodes.into_iter().filter(|node| node.set > 0);
    let answers = block_on(async { Ok(join_all(others.take(MOST_ASKED).map(refuses)).await) });
    answers.is_ok_and(|answers| answers.contains(&true))
}

fn new_key() -> Arc<Credential> {
    let (id, secret) = configs::random_key();
    Arc::new(Credential {
        id,
        label: "the operator's key".into(),
        created_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        issuer: Some("cluster recover".into()),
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
            "Only the key in cluster.json, {id}, stays in force. If that may have been revoked, add \
             --new-key.\n"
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
