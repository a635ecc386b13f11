//! The checksums that S3 has added since CRC64NVME. `tests/interop/checksums` has them with an SDK.

use super::ask;
use crate::harness::backup::{self, empty_cluster};
use crate::harness::mirror::assert_same;
use crate::harness::{BUCKET, Cluster, fails, succeeds};

/// Each algorithm's published digest of `abc`.
const OF_ABC: [(&str, &str); 5] = [
    (
        "sha512",
        "3a81oZNherrMQXNJriBBMRLm+k6JqX6iCp7u5ktV05ohkpkqJ0/BqDa6PCOj/uu9RU1EI2Q86A4qmslPpUyknw==",
    ),
    ("md5", "kAFQmDzST7DWlj99KOF/cg=="),
    ("xxhash64", "RLws9a13CZk="),
    ("xxhash3", "eK9flIkvOVA="),
    ("xxhash128", "BrBatnM6YYV4r1+UiS85UA=="),
];

#[tokio::test]
async fn the_newer_checksums_are_verified_and_come_back_from_a_backup() {
    let cluster = &Cluster::new(1).await;
    let mut kept = Vec::new();
    for (name, digest) in OF_ABC {
        let header = format!("x-amz-checksum-{name}: {digest}");
        let wrong = ask(cluster, &format!("PUT /{name}"), &[&header], "abd").await.expect(400);
        assert_eq!(wrong.texts("Code"), ["BadDigest"]);
        ask(cluster, &format!("PUT /{name}"), &[&header], "abc").await.expect(200);

        let (algorithm, key) = (name.to_uppercase(), format!("{name}-in-parts"));
        let asked = format!("x-amz-checksum-algorithm: {algorithm}");
        let line = format!("POST /{key}?uploads");
        ask(cluster, &line, &[&asked, "x-amz-checksum-type: FULL_OBJECT"], "").await.expect(400);
        let begun = ask(cluster, &line, &[&asked], "").await.expect(200);
        let upload = format!("/{key}?uploadId={}", begun.texts("UploadId")[0]);
        ask(cluster, &format!("PUT {upload}&partNumber=1"), &[], "abc").await.expect(200);
        let (element, complete) = (format!("Checksum{algorithm}"), format!("POST {upload}"));
        let list = |digest| {
            format!(
                "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>\
                 <ETag>900150983cd24fb0d6963f7d28e17f72</ETag><{element}>{digest}</{element}>\
                 </Part></CompleteMultipartUpload>"
            )
        };
        ask(cluster, &complete, &[], &list("AAAA")).await.expect(400);
        let whole = ask(cluster, &complete, &[], &list(digest)).await.expect(200);
        let composite = format!("x-amz-checksum-{name}: {}", whole.texts(&element)[0]);
        kept.extend([(name.to_owned(), header), (key, composite)]);
    }

    let (store, restored) = (empty_cluster().await, &empty_cluster().await);
    let place = (store.endpoint(0), &store.credentials());
    succeeds(&mut backup::command(cluster, place, "run")).await;
    succeeds(&mut backup::command(restored, place, "restore")).await;
    assert_same((&cluster.client(), BUCKET), (&restored.client(), BUCKET)).await;
    for (key, header) in kept {
        let line = format!("HEAD /{key}");
        let answer = ask(restored, &line, &["x-amz-checksum-mode: ENABLED"], "").await.expect(200);
        assert!(answer.0.contains(&header), "no {header} in {}", answer.0);
    }
}

#[tokio::test]
async fn the_newer_checksums_wait_until_every_server_can_read_them() {
    let mut cluster = Cluster::formatted(1).await;
    let mut previous = cluster.command("node", 0);
    cluster.start_with(0, previous.env("SHARDWRIGHT_TEST_AS_PREVIOUS_RELEASE", "1"));
    cluster.open().await;
    cluster.kill(&[0]);
    cluster.start(&[0]);
    cluster.serving().await;
    ask(&cluster, "PUT /old", &["x-amz-checksum-crc32: NSRBwg=="], "abc").await.expect(200);

    let source = format!("x-amz-copy-source: {BUCKET}/old");
    for (name, digest) in OF_ABC {
        let asked = format!("x-amz-checksum-algorithm: {name}");
        for (line, headers) in [
            ("PUT /new", &[&*format!("x-amz-checksum-{name}: {digest}")][..]),
            ("PUT /new", &[&*format!("x-amz-trailer: x-amz-checksum-{name}")]),
            ("PUT /new", &[&*source, &*asked]),
            ("POST /new?uploads", &[&*asked]),
        ] {
            let answer = ask(&cluster, line, headers, "").await.expect(501);
            assert!(answer.body().contains("cluster upgrade"), "{}", answer.0);
        }
    }
    cluster.client().raise_level(13, false).await.unwrap();
    cluster.until(0, "level 13", |status| status.nodes[0].level == 13).await;
    ask(&cluster, "POST /new?uploads", &["x-amz-checksum-algorithm: SHA512"], "").await.expect(200);
}

#[tokio::test]
async fn a_head_with_a_newer_checksum_is_refused_below_level_13_before_anything_is_changed() {
    let (source, store, mut new) =
        (&Cluster::new(1).await, Cluster::new(1).await, Cluster::formatted(1).await);
    let mut previous = new.command("node", 0);
    new.start_with(0, previous.env("SHARDWRIGHT_TEST_AS_PREVIOUS_RELEASE", "1"));
    new.serving().await;
    let place = (store.endpoint(0), &store.credentials());
    ask(source, "PUT /old", &["x-amz-checksum-crc32: NSRBwg=="], "abc").await.expect(200);
    for (name, digest) in OF_ABC {
        let header = format!("x-amz-checksum-{name}: {digest}");
        ask(source, "PUT /new", &[&header], "abc").await.expect(200);
        succeeds(&mut backup::command(source, place, "run")).await;
        let said = fails(&mut backup::command(&new, place, "restore")).await;
        assert!(said.contains(name) && said.contains("cluster upgrade"), "{said}");
        assert_eq!(new.client().log_end().await.unwrap(), 0);
    }
    source.client().delete(BUCKET, "new").await.unwrap();
    succeeds(&mut backup::command(source, place, "run")).await;
    succeeds(&mut backup::command(&new, place, "restore")).await;
}
