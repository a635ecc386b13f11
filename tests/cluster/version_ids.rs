//! The ids in the answers to writes whose outcome does not tell them.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use futures::future::join_all;
use shardwright_client::{Condition, Versioning};

use crate::harness::{BUCKET, Cluster, Request, eventually};

/// The id in the answer to a write under this write id.
async fn id_told(
    cluster: &Cluster,
    method: &str,
    target: &str,
    write_id: Option<&str>,
) -> Option<String> {
    let url = format!("http://{}/{BUCKET}/{target}", cluster.endpoint(0));
    eventually("an answer", async || {
        let mut request = Request::new(method, &url).header("Content-Length: 0");
        if let Some(id) = write_id {
            request = request.header(&format!("Shardwright-Write-Id: {id}"));
        }
        let answer = request.signed(&cluster.credentials()).begin().await;
        anyhow::ensure!(answer.status().is_success(), "{answer:?}");
        Ok(answer.headers().get("x-amz-version-id").map(|id| id.to_str().unwrap().into()))
    })
    .await
}

#[tokio::test]
async fn a_put_is_listed_under_the_id_in_its_answer_although_versioning_changes() {
    let cluster = Cluster::new(3).await;
    let (client, is_done) = (cluster.client(), Cell::new(false));
    let toggle = async {
        for versioning in [Versioning::Enabled, Versioning::Suspended].repeat(10) {
            client.set_versioning(BUCKET, versioning).await.unwrap();
        }
        is_done.set(true);
    };
    let write = async |writer: usize| {
        let (client, mut answers) = (cluster.client_of(&[writer % 3]), Vec::new());
        while !is_done.get() {
            let key = format!("{writer}-{}", answers.len());
            let id = client.put(BUCKET, &key, "").await.unwrap().version_id;
            answers.push((key, id.unwrap_or("null".into())));
        }
        answers
    };
    let ((), answers) = tokio::join!(toggle, join_all((0..9).map(write)));

    let listed = client.list_all_versions(BUCKET, "").await.unwrap();
    let listed = BTreeSet::from_iter(listed.into_iter().map(|it| (it.key, it.version_id)));
    for answer in answers.concat() {
        assert!(listed.contains(&answer), "{answer:?} is not listed");
    }
}

#[tokio::test]
async fn a_write_that_is_repeated_after_a_change_of_versioning_tells_the_same_id() {
    let cluster = &Cluster::new(1).await;
    let client = cluster.client();
    let (on, off) = (Versioning::Enabled, Versioning::Suspended);
    for (key, first, then) in [("kept", on, off), ("null", off, on)] {
        client.set_versioning(BUCKET, first).await.unwrap();
        let write_id = format!("{} proxy {key}", UNIX_EPOCH.elapsed().unwrap().as_millis());
        let write = async |method| {
            id_told(cluster, method, &format!("{key}-{method}"), Some(&write_id)).await
        };
        let upload = client.begin_upload(BUCKET, key, None).await.unwrap();
        let parts = [client.put_part(&upload, 1, "part").await.unwrap()];
        let write_all = async || {
            let completed = client.complete_upload(&upload, &parts, Condition::Always).await;
            [write("PUT").await, write("DELETE").await, completed.unwrap().version_id]
                .map(|id| id.unwrap_or("null".into()))
        };
        let ids = write_all().await;
        assert!(ids.iter().all(|id| (id == "null") == (first == off)), "{ids:?}");
        client.set_versioning(BUCKET, then).await.unwrap();
        assert_eq!(write_all().await, ids);

        // The id is remembered, and so outlasts its version.
        client.delete_version(BUCKET, &format!("{key}-DELETE"), &ids[1], false).await.unwrap();
        assert_eq!(write("DELETE").await.as_ref(), Some(&ids[1]));
    }
}

#[tokio::test]
async fn a_change_of_tags_that_names_no_version_tells_which_it_has_changed() {
    let cluster = &Cluster::new(1).await;
    let client = cluster.client();
    let untag = async || id_told(cluster, "DELETE", "k?tagging", None).await;
    client.put(BUCKET, "k", "").await.unwrap();
    assert_eq!(untag().await, None);
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    assert_eq!(untag().await.as_deref(), Some("null"));
    let id = client.put(BUCKET, "k", "").await.unwrap().version_id.unwrap();
    assert_eq!(untag().await, Some(id));
}
