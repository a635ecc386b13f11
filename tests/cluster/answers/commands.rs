//! A command deletes only what its user meant.

use std::process::Command;

use futures::future::join_all;

use super::ask;
use crate::harness::{BUCKET, Cluster, fails, shardwright, succeeds};

fn command(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = shardwright(arguments);
    command.arg("--cluster").arg(cluster.site.dir());
    command
}

#[tokio::test]
async fn removing_a_directory_leaves_those_whose_names_start_like_it() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    for key in ["ch1", "ch1.m3u8", "ch1/a", "ch1/b/c", "ch10/a", "ch2/a"] {
        client.put(BUCKET, key, "frames").await.unwrap();
    }
    let left = async || {
        let listed = client.list_all(BUCKET, "").await.unwrap();
        Vec::from_iter(listed.into_iter().map(|object| object.key))
    };
    let remove = |flags| command(&cluster, &format!("rm {flags} {BUCKET}/ch1"));
    let said = succeeds(&mut remove("-r")).await;
    assert_eq!(left().await, ["ch1.m3u8", "ch10/a", "ch2/a"]);
    assert!(said.contains("deleted 3 objects"), "{said}");
    assert!(fails(&mut remove("-r")).await.contains("--prefix"));
    assert_eq!(left().await.len(), 3);
    succeeds(&mut remove("-r --prefix")).await;
    assert_eq!(left().await, ["ch2/a"]);
}

async fn prefixes_with_rules(cluster: &Cluster) -> Vec<String> {
    let rules = ask(cluster, "GET ?lifecycle", &[], "").await;
    let mut prefixes = Vec::from_iter(rules.texts("Prefix").into_iter().map(String::from));
    prefixes.sort();
    prefixes
}

#[tokio::test]
async fn no_expiry_rule_is_dropped_by_another_even_if_they_are_given_at_once() {
    let cluster = &Cluster::new(1).await;
    let run = async |arguments: String| {
        succeeds(&mut command(cluster, &format!("bucket {arguments}"))).await
    };
    let by_sdk = "<LifecycleConfiguration><Rule><ID>seconds:2</ID><Status>Enabled</Status><Prefix>a</Prefix>\
        <Expiration><Days>5</Days></Expiration><AbortIncompleteMultipartUpload>\
        <DaysAfterInitiation>7</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule>\
        <Rule><Status>Enabled</Status><Prefix> b </Prefix><Expiration><Days>1</Days></Expiration></Rule>\
        </LifecycleConfiguration>";
    ask(cluster, "PUT ?lifecycle", &[], by_sdk).await.expect(200);
    join_all(["b", "c", "d", "e"].map(|prefix| run(format!("expire {BUCKET} {prefix}=1h")))).await;
    assert_eq!(prefixes_with_rules(cluster).await, [" b ", "a", "b", "c", "d", "e"]);

    run(format!("keep {BUCKET} c")).await;
    let said = run(format!("expire {BUCKET} a=2h")).await;
    assert!(said.contains("/a* expires after 7200 s") && said.lines().count() == 5, "{said}");
    let rules = ask(cluster, "GET ?lifecycle", &[], "").await;
    assert_eq!(rules.texts("DaysAfterInitiation"), ["7"]);

    run(format!("expire {BUCKET} f=1h --replace")).await;
    let outdated = format!("if-match: {}", rules.header("etag").unwrap());
    for condition in [&outdated, "if-none-match: *"] {
        ask(cluster, "PUT ?lifecycle", &[condition], by_sdk).await.expect(412);
        ask(cluster, "DELETE ?lifecycle", &[condition], "").await.expect(412);
    }
    assert_eq!(prefixes_with_rules(cluster).await, ["f"]);
}

#[tokio::test]
async fn an_expiry_rule_that_would_not_do_what_it_says_is_refused() {
    let cluster = &Cluster::new(1).await;
    succeeds(&mut command(cluster, &format!("bucket expire {BUCKET} live/=1h"))).await;
    for (verb, rules, reason) in [
        ("expire", "*/seg-=2s", "no wildcards"),
        ("expire", "/clips/=2s", "follows BUCKET/"),
        ("expire", "=2s", "prefix is missing"),
        ("expire", "live/clips/=7d", "live/* expires after 3600 s"),
        ("expire", "1d clips/=7d", "/* expires after 86400 s"),
        ("expire", "2s", "cuts short the rule that"),
        ("keep", "/live/", "follows BUCKET/"),
        ("keep", "*", "no wildcards"),
        ("keep", "live/clips/", "live/* expires after 3600 s"),
        ("keep", "live", "live/* expires after 3600 s"),
    ] {
        let said = fails(&mut command(cluster, &format!("bucket {verb} {BUCKET} {rules}"))).await;
        assert!(said.contains(reason), "{rules}: {said}");
    }
    assert_eq!(prefixes_with_rules(cluster).await, ["live/"]);
}

#[tokio::test]
async fn an_age_is_refused_where_it_overlaps_a_rule_with_a_date() {
    let cluster = &Cluster::new(1).await;
    let dated = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Prefix>a/</Prefix>\
        <Expiration><Date>2099-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>";
    ask(cluster, "PUT ?lifecycle", &[], dated).await.expect(200);
    for rule in ["a/b/=1d", "1d"] {
        let said = fails(&mut command(cluster, &format!("bucket expire {BUCKET} {rule}"))).await;
        assert!(said.contains("a/* expires at 2099"), "{said}");
    }
}
