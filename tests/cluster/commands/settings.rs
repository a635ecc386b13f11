//! The commands act with the key and on the keys that they were given.

use super::{client, key_for, signing_with};
use crate::harness::{BUCKET, Cluster, Request, fails, succeeds};

fn request(cluster: &Cluster, method: &str, rest: &str) -> Request {
    Request::new(method, &format!("http://{}/{BUCKET}{rest}", cluster.endpoint(0)))
}

#[tokio::test]
async fn with_endpoints_a_given_key_goes_before_that_of_the_clusters_file() {
    let cluster = &Cluster::new(1).await;
    let key = key_for(cluster, "put").await;
    succeeds(&mut signing_with(cluster, &key, &format!("put {BUCKET}/film"))).await;
    let said = fails(&mut signing_with(cluster, &key, &format!("rm {BUCKET}/film"))).await;
    assert!(said.contains("403"), "{said}");
    assert!(cluster.client().head(BUCKET, "film").await.unwrap().is_some());
}

#[tokio::test]
async fn an_unset_variable_does_not_make_a_command_do_more() {
    let cluster = &Cluster::new(1).await;
    cluster.client().put(BUCKET, "film", "1").await.unwrap();
    let end = cluster.client().log_end().await.unwrap();
    for arguments in [
        "bucket open B --prefix",
        "bucket open B --prefix live/ --prefix",
        "rm B/film --version-id",
        "get B/film --version-id",
        "put B/film --if-match",
        "rm B/film --endpoints",
        "log read --bucket",
        "key create --right admin --bucket",
        "key revoke",
    ] {
        fails(client(cluster, &arguments.replace('B', BUCKET)).arg("")).await;
    }
    assert_eq!(cluster.client().log_end().await.unwrap(), end);
    assert_eq!(request(cluster, "GET", "/film").send().await.0, 403);
}

#[tokio::test]
async fn keep_removes_every_rule_of_its_prefix_and_tells_of_all_others() {
    let cluster = &Cluster::new(1).await;
    let days = "<Expiration><Days>1</Days></Expiration>";
    let old = "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>";
    let uploads = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>";
    let rules = [
        format!("<Prefix>a/</Prefix></Filter>{old}"),
        format!("<Prefix>b/</Prefix></Filter>{days}{old}{uploads}"),
        format!(
            "<And><Prefix>c/</Prefix><Tag><Key>k</Key><Value>v</Value></Tag></And></Filter>{days}"
        ),
    ];
    let rules = rules.map(|rest| format!("<Rule><Status>Enabled</Status><Filter>{rest}</Rule>"));
    let rules = format!("<LifecycleConfiguration>{}</LifecycleConfiguration>", rules.concat());
    let put = request(cluster, "PUT", "?lifecycle");
    assert_eq!(put.signed(&cluster.credentials()).chunked(rules).send().await.0, 200);

    let keep = |prefix| client(cluster, &format!("bucket keep {BUCKET} {prefix}"));
    assert!(fails(&mut keep("a/clips/")).await.contains("as an old version"));
    assert!(fails(&mut keep("c/clips/")).await.contains("tags"));
    for (prefix, lines) in [("a/", 3), ("c/", 2)] {
        let left = succeeds(&mut keep(prefix)).await;
        assert!(left.lines().count() == lines && !left.contains(prefix), "{left}");
    }
    assert!(succeeds(&mut keep("b/")).await.starts_with("nothing in"));
    let (_, left) =
        request(cluster, "GET", "?lifecycle").signed(&cluster.credentials()).send().await;
    assert!(left.contains(uploads) && !left.contains("Expiration>"), "{left}");
}

#[tokio::test]
async fn what_is_said_of_a_bucket_is_the_whole_truth() {
    let cluster = &Cluster::new(1).await;
    let run = async |arguments| succeeds(&mut client(cluster, arguments)).await;
    assert_eq!(run("bucket create films").await, "created films\n");
    assert_eq!(run("bucket create films").await, "films exists\n");
    assert_eq!(run("bucket wait films 5s --prefix live/").await.lines().count(), 1);
    assert!(
        run("bucket wait films 0s").await.contains("but reads of films/live/* wait for up to 5 s")
    );
}
