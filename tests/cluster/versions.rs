//! Versions, locks, and the rights that go with them. A write that is repeated makes another version, so
//! these tests never count versions.

use shardwright_client::{
    Client, Config, CredentialKind, DefaultRetention, Grant, NewCredential, Period, RetentionMode,
    Right, Versioning, VersionsOptions,
};

use crate::harness::{BUCKET, Cluster, Request, eventually, refusal, succeeds};

const KEY: &str = "a b+c/\u{1}é";

async fn client_with(cluster: &Cluster, right: Right) -> Client {
    let wanted = NewCredential::new(CredentialKind::Key, Grant::everywhere(right));
    let made =
        eventually("a key", async || Ok(cluster.client().create_credential(&wanted).await?)).await;
    let key = Config { access_key: made.id, secret_key: made.secret.0, ..cluster.credentials() };
    Client::new(&[cluster.endpoint(0)], &key).unwrap()
}

async fn put(client: &Client, key: &str, value: &'static str) -> String {
    client.put(BUCKET, key, value).await.unwrap().version_id.unwrap()
}

#[tokio::test]
async fn deleted_and_overwritten_values_come_back_but_only_to_those_who_sign() {
    let cluster = Cluster::new(3).await;
    let client = cluster.client();
    client.put(BUCKET, KEY, "before").await.unwrap();
    client.open_bucket(BUCKET, &[String::new()]).await.unwrap();
    let file = cluster.site.path(shardwright_client::ClusterFile::NAME);
    let mut enable = crate::harness::shardwright(&format!("bucket versioning {BUCKET}"));
    succeeds(enable.arg("--cluster").arg(file)).await;
    assert_eq!(client.versioning(BUCKET).await.unwrap(), Versioning::Enabled);
    let (id, hidden) = (put(&client, KEY, "after").await, put(&client, "k", "secret").await);
    client.delete(BUCKET, KEY).await.unwrap();
    assert_eq!(client.get(BUCKET, KEY).await.unwrap(), None);
    for (id, value) in [("null", "before"), (&id, "after")] {
        assert_eq!(client.get_version(BUCKET, KEY, id).await.unwrap().unwrap().bytes, value);
    }
    let url = format!("http://{}/{BUCKET}/k?versionId={hidden}", cluster.endpoint(0));
    cluster.client_of(&[0]).delete(BUCKET, "k").await.unwrap();
    assert_eq!(Request::get(&url).send().await.0, 403);

    let all = client.list_all_versions(BUCKET, KEY).await.unwrap();
    assert!(
        all[0].is_marker && all[0].is_latest && all[all.len() - 1].version_id == "null",
        "{all:?}"
    );
    let mut options = VersionsOptions { limit: Some(1), ..VersionsOptions::default() };
    for version in &all {
        let page = client.list_versions(BUCKET, &options).await.unwrap();
        assert_eq!((&page.versions[0], &*version.key), (version, KEY));
        options.after = page.next;
    }
    for marker in all.iter().filter(|it| it.is_marker) {
        client.delete_version(BUCKET, KEY, &marker.version_id, false).await.unwrap();
    }
    assert_eq!(client.get(BUCKET, KEY).await.unwrap().unwrap().bytes, "after");
    client.restore_version(BUCKET, KEY, "null").await.unwrap();
    assert_eq!(client.get(BUCKET, KEY).await.unwrap().unwrap().bytes, "before");
}

#[tokio::test]
async fn a_value_from_before_versioning_is_copied_onto_its_key_by_its_id() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let states = [("suspended", Versioning::Suspended), ("enabled", Versioning::Enabled)];
    for (key, _) in states {
        client.put(BUCKET, key, "before").await.unwrap();
    }
    assert_eq!(refusal(client.restore_version(BUCKET, "enabled", "null").await), 400);
    for (key, state) in states {
        client.set_versioning(BUCKET, state).await.unwrap();
        client.restore_version(BUCKET, key, "null").await.unwrap();
        let all = client.list_all_versions(BUCKET, key).await.unwrap();
        assert_eq!((all.len() > 1, &*all[all.len() - 1].version_id), (state.is_enabled(), "null"));
        assert_eq!(client.get(BUCKET, key).await.unwrap().unwrap().bytes, "before");
    }
}

#[tokio::test]
async fn a_key_that_may_only_put_frees_nothing_and_only_an_admin_overrides_a_lock() {
    let cluster = Cluster::new(3).await;
    let (admin, putter) = (cluster.client(), client_with(&cluster, Right::Put).await);
    let writer = client_with(&cluster, Right::Write).await;
    admin.put(BUCKET, "k", "first").await.unwrap();
    assert_eq!(refusal(putter.put(BUCKET, "k", "second").await), 403);
    assert_eq!(refusal(putter.delete(BUCKET, "k").await), 403);

    let default = DefaultRetention { mode: RetentionMode::Governance, period: Period::Years(1) };
    admin.set_versioning(BUCKET, Versioning::Locked(Some(default))).await.unwrap();
    assert_eq!(admin.versioning(BUCKET).await.unwrap(), Versioning::Locked(Some(default)));
    let id = &put(&putter, "k", "second").await;
    assert_eq!(refusal(putter.delete_version(BUCKET, "k", "null", false).await), 403);
    assert_eq!(refusal(writer.delete_version(BUCKET, "k", id, true).await), 403);
    assert_eq!(refusal(writer.set_retention(BUCKET, "k", id, None, true).await), 403);

    putter.set_legal_hold(BUCKET, "k", id, true).await.unwrap();
    let lock = admin.describe_version(BUCKET, "k", id).await.unwrap().unwrap().lock;
    assert_eq!((lock.retention.unwrap().mode, lock.legal_hold), (default.mode, Some(true)));
    assert_eq!(refusal(writer.set_legal_hold(BUCKET, "k", id, false).await), 403);
    assert_eq!(refusal(admin.delete_version(BUCKET, "k", id, true).await), 403);
    admin.set_legal_hold(BUCKET, "k", id, false).await.unwrap();
    admin.delete_version(BUCKET, "k", id, true).await.unwrap();
    assert_eq!(admin.describe_version(BUCKET, "k", id).await.unwrap(), None);
}

#[tokio::test]
async fn a_token_neither_reads_nor_removes_a_deleted_version() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    let id = put(&client, "live/1", "withdrawn").await;
    client.delete(BUCKET, "live/1").await.unwrap();
    let (buckets, prefix) = (Some([BUCKET.into()].into()), Some("live/".into()));
    let wanted =
        NewCredential::new(CredentialKind::Token, Grant { right: Right::Write, buckets, prefix });
    let token = eventually("a token", async || Ok(client.create_credential(&wanted).await?)).await;
    let bearer = format!("Authorization: Bearer {}", token.secret.0);
    let url = |rest: &str| format!("http://{}/{BUCKET}/live/{rest}", cluster.endpoint(0));
    let old = format!("1?versionId={id}");
    let source = format!("x-amz-copy-source: {BUCKET}/live/{old}");
    for request in [
        Request::get(&url(&old)),
        Request::new("DELETE", &url(&old)),
        Request::new("PUT", &url("2")).header(&source),
    ] {
        let (status, body) = request.header(&bearer).send().await;
        assert!(status == 403 && body.contains("cannot name a version"), "{status} {body}");
    }
}
