//! Copies of a write that share an id.

use std::time::Duration;

use shardwright_api::{Acl, BackupChange, BucketConfig};
use shardwright_client::Versioning;

use super::{ask, bearer, new_id, ok, tagging};
use crate::harness::{BUCKET, Clocks, Cluster, Request, SHARES, Shim, colliding, eventually};

fn one_part(etag: &str) -> String {
    format!(
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
    )
}

#[tokio::test]
async fn a_late_copy_of_any_kind_of_write_gets_the_first_answer_and_undoes_nothing() {
    let cluster = &Cluster::new(1).await;
    ok(cluster, "PUT held", &["x-amz-bucket-object-lock-enabled: true"], "").await;
    ok(cluster, "PUT held/k", &[], "value").await;
    let hold = |status| format!("<LegalHold><Status>{status}</Status></LegalHold>");
    let (scratch, keep) = (&*tagging("scratch"), &*tagging("keep"));
    let deletes = "<Delete><Object><Key>j</Key></Object><Object><Key>k</Key></Object></Delete>";
    for (line, body, later, later_body, read, kept) in [
        ("POST held?delete", deletes, "PUT held/k", "later", "GET held/k", "later"),
        ("PUT held/k?tagging", scratch, "PUT held/k?tagging", keep, "GET held/k?tagging", "keep"),
        (
            "PUT held/k?legal-hold",
            &hold("OFF"),
            "PUT held/k?legal-hold",
            &hold("ON"),
            "GET held/k?legal-hold",
            ">ON<",
        ),
        ("PUT B?tagging", scratch, "PUT B?tagging", keep, "GET B?tagging", "keep"),
        (
            "PUT B?quota&bytes=500&objects=500",
            "",
            "PUT B?quota&objects=777",
            "",
            "GET B?quota",
            "777",
        ),
        ("PUT other", "", "PUT B/k", "later", "GET other", "other"),
        ("DELETE other", "", "PUT other", "", "GET other", "other"),
        ("POST B/k?uploads", "", "PUT B/k", "later", "GET B/k", "later"),
        ("POST shardwright/log", "event", "PUT B/k", "later", "GET B/k", "later"),
        (
            "DELETE shardwright/log?before=999999",
            "",
            "POST shardwright/log",
            "later",
            "GET shardwright/log",
            "append",
        ),
    ] {
        let id = new_id();
        let first = ok(cluster, line, &[&id], body).await;
        ok(cluster, later, &[], later_body).await;
        assert_eq!(ok(cluster, line, &[&id], body).await.gist(), first.gist(), "{line}");
        assert!(ok(cluster, read, &[], "").await.text.contains(kept), "{line}");
    }
    let refused = ask(cluster, "DELETE shardwright/keys/any", &[&new_id()], "").await;
    assert!(refused.text.contains("cannot have a write id"), "{refused:?}");
}

#[tokio::test]
async fn presigned_copies_take_effect_once() {
    let cluster = &Cluster::new(1).await;
    let (id, url) = (new_id(), format!("http://{}/{BUCKET}/k", cluster.endpoint(0)));
    let put = async |lifetime_s| {
        let url = Request::new("PUT", &url)
            .presigned(&cluster.credentials(), Duration::from_secs(lifetime_s));
        eventually("the put", async || {
            let answer = Request::new("PUT", &url).header(&id).chunked("first").send().await;
            anyhow::ensure!(answer.0 == 200, "{answer:?}");
            Ok(())
        })
        .await;
    };
    put(600).await;
    ok(cluster, "PUT B/k", &[], "later").await;
    put(601).await;
    assert_eq!(ok(cluster, "GET B/k", &[], "").await.text, "later");
}

#[tokio::test]
async fn a_copy_tells_the_first_version_id_although_the_version_and_its_versioning_are_gone() {
    let cluster = &Cluster::new(1).await;
    let client = cluster.client();
    for then in [Versioning::Enabled, Versioning::Suspended, Versioning::Enabled] {
        let upload = client.begin_upload(BUCKET, "c", None).await.unwrap();
        let parts = one_part(&client.put_part(&upload, 1, "part").await.unwrap().etag);
        let (id, complete) = (new_id(), format!("POST B/c?uploadId={}", upload.upload_id));
        let write = async || {
            [
                ok(cluster, "PUT B/a", &[&id], "value").await,
                ok(cluster, "DELETE B/b", &[&id], "").await,
                ok(cluster, &complete, &[], &parts).await,
            ]
        };
        let firsts = write().await;
        client.set_versioning(BUCKET, then).await.unwrap();
        for it in client.list_all_versions(BUCKET, "").await.unwrap() {
            client.delete_version(BUCKET, &it.key, &it.version_id, false).await.unwrap();
        }
        for (copy, first) in write().await.iter().zip(&firsts) {
            assert_eq!(copy.gist().1, first.gist().1);
        }
    }
}

#[tokio::test]
async fn a_copy_of_a_conditional_change_of_rules_gets_the_first_answer() {
    let (cluster, line) = (&Cluster::new(1).await, "PUT B?lifecycle");
    let rules = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>\
                 <Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>";
    let (id, absent) = (new_id(), "if-none-match: *");
    for _ in 0..2 {
        ok(cluster, line, &[&id, absent], rules).await;
    }
    assert_eq!(ask(cluster, line, &[&new_id(), absent], rules).await.status, 412);
    let same =
        format!("if-match: {}", ok(cluster, "GET B?lifecycle", &[], "").await.header("etag"));
    let (id, line) = (new_id(), "DELETE B?lifecycle");
    for _ in 0..2 {
        ok(cluster, line, &[&id, &same], "").await;
    }
    assert_eq!(ask(cluster, line, &[&new_id(), &same], "").await.status, 412);
    assert_eq!(ask(cluster, "DELETE none?lifecycle", &[&id, &same], "").await.status, 404);
}

#[tokio::test]
async fn copies_of_a_part_and_a_completion_get_the_first_answers_although_the_bucket_is_gone() {
    let (cluster, id) = (&Cluster::new(1).await, new_id());
    let upload = cluster.client().begin_upload(BUCKET, "k", None).await.unwrap().upload_id;
    let (put, complete) =
        (format!("PUT B/k?partNumber=1&uploadId={upload}"), format!("POST B/k?uploadId={upload}"));
    let part = ok(cluster, &put, &[&id], "part").await;
    let parts = one_part(part.header("etag"));
    let whole = ok(cluster, &complete, &[&id], &parts).await;
    ok(cluster, "DELETE B/k", &[], "").await;
    ok(cluster, "DELETE B", &[], "").await;
    assert_eq!(ok(cluster, &put, &[&id], "part").await.gist(), part.gist());
    assert_eq!(ok(cluster, &complete, &[&id], &parts).await.gist().1, whole.gist().1);
    for (line, body) in [(&put, "part"), (&complete, &parts)] {
        assert_eq!(ask(cluster, line, &[&new_id()], body).await.status, 404, "{line}");
    }
}

#[tokio::test]
async fn another_acl_is_no_copy() {
    let (cluster, id) = (&Cluster::new(1).await, new_id());
    for _ in 0..2 {
        ok(cluster, "PUT B?acl", &[&id, "x-amz-acl: public-read"], "").await;
    }
    assert_eq!(ask(cluster, "PUT B?acl", &[&id, "x-amz-acl: private"], "").await.status, 409);
}

#[tokio::test]
async fn a_late_copy_of_an_acl_that_changed_nothing_does_not_open_the_bucket_again() {
    let (cluster, id) = (&Cluster::new(1).await, new_id());
    // As the ACL `public-read` of an earlier release left it.
    let config = BucketConfig { acl: Acl::Open, ..BucketConfig::default() };
    let open = BackupChange::Configure { bucket: BUCKET.into(), config, is_suspended: false };
    cluster.client().change_for_backup(&open).await.unwrap();
    let publish = async || ok(cluster, "PUT B?acl", &[&id, "x-amz-acl: public-read"], "").await;
    let url = format!("http://{}/{BUCKET}", cluster.endpoint(0));
    let list = async || Request::new("GET", &url).send().await.0;

    let first = publish().await;
    assert_eq!(list().await, 200);
    ok(cluster, "PUT B?acl", &["x-amz-acl: private"], "").await;
    assert_eq!(publish().await.gist(), first.gist());
    assert_eq!(list().await, 403, "the late copy has opened the bucket");
}

#[tokio::test]
async fn other_bytes_with_the_same_md5_are_no_copy() {
    let (cluster, id) = (&Cluster::new(1).await, new_id());
    ok(cluster, "PUT B/k", &[&id], colliding('A')).await;
    assert_eq!(ask(cluster, "PUT B/k", &[&id], colliding('E')).await.status, 409);
}

#[tokio::test]
async fn copies_get_one_answer_although_the_disks_fill_or_empty_between_them() {
    let (cluster, shim) = &Shim::cluster(1, &[]).await;
    let (id, value) = (new_id(), vec![7; 100_000]);
    let write = async || {
        [
            ok(cluster, "PUT B/k", &[&id], &value).await,
            ok(cluster, "POST shardwright/log", &["Idempotency-Key: a"], &value).await,
        ]
    };
    let firsts = write().await;
    shim.fill(0, SHARES);
    let refused = eventually("a refusal", async || {
        let id = new_id();
        anyhow::ensure!(ask(cluster, "PUT B/j", &[&id], &value).await.status == 507);
        Ok(id)
    })
    .await;
    for (copy, first) in write().await.iter().zip(&firsts) {
        assert_eq!(copy.gist(), first.gist());
    }
    shim.make_room(0);
    eventually("room", async || Ok(cluster.at(0).put(BUCKET, "j", "later").await?)).await;
    let late = ask(cluster, "PUT B/j", &[&refused], &value).await;
    assert_eq!((late.status, late.header("x-shardwright-settled")), (507, "true"));
}

#[tokio::test]
async fn a_late_copy_of_a_playlist_does_not_replace_a_newer_one() {
    let cluster = &Cluster::new(1).await;
    let (one, other) = (bearer(cluster).await, bearer(cluster).await);
    let playlist = |first, last, end: &str| {
        let segments =
            String::from_iter((first..=last).map(|n: u32| format!("#EXTINF:6.0,\n{n}.ts\n")));
        format!("#EXTM3U\n#EXT-X-TARGETDURATION:6\n#EXT-X-MEDIA-SEQUENCE:{first}\n{segments}{end}")
    };
    let (put, id) = ("PUT B/live/index.m3u8", new_id());
    ok(cluster, put, &[&other], playlist(11, 14, "")).await;
    let first = ok(cluster, put, &[&one, &id], playlist(10, 15, "")).await;
    let range = "#EXT-X-DATERANGE:ID=\"ad\",START-DATE=\"2027-01-01T00:00:00Z\"\n";
    ok(cluster, put, &[&one, &new_id()], playlist(11, 15, range)).await;
    assert_eq!(ok(cluster, put, &[&one, &id], playlist(10, 15, "")).await.gist(), first.gist());
    assert!(ok(cluster, "GET B/live/index.m3u8", &[], "").await.text.contains(range));
    ok(cluster, put, &[&other], playlist(12, 17, "")).await;
    assert_eq!(ok(cluster, put, &[&one, &id], playlist(10, 15, "")).await.gist(), first.gist());
    ok(cluster, "DELETE B/live/index.m3u8", &[], "").await;
    assert_eq!(ok(cluster, put, &[&one, &id], playlist(10, 15, "")).await.gist(), first.gist());
}

#[tokio::test]
async fn a_bulk_delete_with_a_used_id_and_other_keys_deletes_nothing() {
    let (cluster, id) = (&Cluster::new(1).await, new_id());
    let delete = async |keys: &str| {
        let objects = keys.chars().map(|key| format!("<Object><Key>{key}</Key></Object>"));
        let document = format!("<Delete>{}</Delete>", String::from_iter(objects));
        ask(cluster, "POST B?delete", &[&id], document).await
    };
    for put in ["PUT B/a", "PUT B/c"] {
        ok(cluster, put, &[], "value").await;
    }
    let first = delete("a").await;
    assert_eq!(ask(cluster, "GET B/a", &[], "").await.status, 404);
    for keys in ["bc", "ac", "c"] {
        assert_eq!(delete(keys).await.status, 409);
    }
    assert_eq!(delete("a").await.gist(), first.gist());
    ok(cluster, "GET B/c", &[], "").await;
}

#[tokio::test]
async fn a_bulk_delete_whose_id_is_forgotten_gets_503() {
    let mut cluster = Cluster::formatted(1).await;
    let (clocks, cluster, id) = (Clocks::open(&mut cluster).await, &cluster, new_id());
    let document = "<Delete><Object><Key>k</Key></Object></Delete>";
    ok(cluster, "POST B?delete", &[&id], document).await;
    ok(cluster, "PUT B/k", &[], "later").await;
    let url = format!("http://{}/{BUCKET}", cluster.endpoint(0));
    let (token, later_id) = (bearer(cluster).await, new_id());
    // Ids age by at most ten seconds from one write to the next.
    for step in 1.. {
        clocks.set(0, 10 * step);
        let tick = Request::new("DELETE", &format!("{url}/live/tick"));
        let (_, text) = tick.header(&token).header(&later_id).send().await;
        if text.contains(&shardwright_api::Refusal::TooLate.to_string()) {
            break;
        }
        assert!(step < 3000, "no id is forgotten");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    clocks.set(0, 0);
    let (status, text) = eventually("an answer by the right time", async || {
        let copy = Request::new("POST", &format!("{url}?delete")).header(&id).chunked(document);
        let (status, text) = copy.signed(&cluster.credentials()).send().await;
        anyhow::ensure!(status != 403, "{text}");
        Ok((status, text))
    })
    .await;
    assert_eq!(status, 503, "{text}");
    assert_eq!(ok(cluster, "GET B/k", &[], "").await.text, "later");
}

#[tokio::test]
async fn a_copy_of_a_change_of_tags_tells_no_version_if_versioning_began_in_between() {
    let (cluster, id) = (&Cluster::new(1).await, new_id());
    ok(cluster, "PUT B/k", &[], "").await;
    let tag = async || ok(cluster, "PUT B/k?tagging", &[&id], tagging("keep")).await;
    let first = tag().await;
    cluster.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    assert_eq!(tag().await.gist(), first.gist());
}
