//! The ids in the answers to writes that race with changes of versioning.

use std::cell::Cell;
use std::collections::BTreeSet;

use futures::future::join_all;
use shardwright_client::Versioning;

use crate::harness::{BUCKET, Cluster};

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
