//! The AWS CLI and rclone, in a bucket with versions.

use std::fs;

use crate::aws::{configured, require, url};
use crate::harness::{BUCKET, Cluster, eventually, fails, succeeds};
use crate::sync::rclone;

#[tokio::test]
async fn the_aws_cli_and_rclone_bring_back_lock_expire_and_purge_versions() {
    require("the AWS CLI", "aws", &["--version"]);
    require("rclone", "rclone", &["version"]);
    let cluster = Cluster::new(3).await;
    let aws = |arguments: &str| {
        let mut command = configured(&cluster, "aws");
        command.args(["--endpoint-url", &url(&cluster, 0), "--output", "text", "s3api"]);
        command.args(arguments.split(' ')).args(["--bucket", "archive"]);
        command
    };
    let rclone = async |arguments: &str| succeeds(&mut rclone(&cluster, 1, arguments)).await;
    succeeds(&mut aws("create-bucket --object-lock-enabled-for-bucket")).await;
    fs::write(cluster.site.path("film"), "first cut").unwrap();
    let put = "put-object --key film --body film --query VersionId";
    let first = format!("--key film --version-id {}", succeeds(&mut aws(put)).await.trim());
    succeeds(&mut aws(&format!("put-object-legal-hold {first} --legal-hold Status=ON"))).await;
    fs::write(cluster.site.path("film"), "the second cut").unwrap();
    rclone("copy film it:archive").await;
    rclone("deletefile it:archive/film").await;
    assert_eq!(rclone("lsf it:archive").await, "");
    let old = rclone("cat --s3-versions it:archive").await;
    assert!(old.contains("first cut") && old.contains("the second cut"), "{old}");

    assert!(fails(&mut aws(&format!("delete-object {first}"))).await.contains("AccessDenied"));
    let rules = "Rules=[{ID=seconds:old,Status=Enabled,Filter={Prefix=f},\
        NoncurrentVersionExpiration={NoncurrentDays=1},Expiration={ExpiredObjectDeleteMarker=true}}]";
    succeeds(aws("put-bucket-lifecycle-configuration").args(["--lifecycle-configuration", rules]))
        .await;
    let shown = "Rules[0].[NoncurrentVersionExpiration.NoncurrentDays,Expiration.ExpiredObjectDeleteMarker]";
    let shown = succeeds(aws("get-bucket-lifecycle-configuration").args(["--query", shown])).await;
    assert_eq!(shown.trim(), "1\tTrue");
    eventually("the second cut to expire", async || {
        let left = cluster.client().list_all_versions("archive", "").await?;
        anyhow::ensure!(left.iter().all(|it| it.size != "the second cut".len() as u64), "{left:?}");
        Ok(())
    })
    .await;
    succeeds(&mut aws(&format!("get-object {first} film"))).await;
    assert_eq!(fs::read(cluster.site.path("film")).unwrap(), b"first cut");

    // Otherwise the rule would race with rclone for the last version and its marker.
    succeeds(&mut aws("delete-bucket-lifecycle")).await;
    succeeds(&mut aws(&format!("put-object-legal-hold {first} --legal-hold Status=OFF"))).await;
    rclone("purge it:archive").await;
    assert_eq!(cluster.client().buckets().await.unwrap(), [BUCKET]);
}
