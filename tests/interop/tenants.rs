//! What a platform's customers do by themselves, with boto3, the AWS CLI and curl.

use std::fs;

use crate::aws::{configured, require, url};
use crate::harness::front::Front;
use crate::harness::{BUCKET, Cluster, MIB, Value, fails, random, succeeds};

/// Runs one of the scripts here with a seed, against a front, a voter and a subscriber.
async fn run_with_boto3(script: &str) {
    require("boto3", "python3", &["-c", "import boto3"]);
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.open().await;
    let front = Front::start(&cluster.site, "").await;
    let script = format!("{}/tests/interop/{script}", env!("CARGO_MANIFEST_DIR"));
    let seed = random::any::<u32>().to_string();
    let arguments = [script, seed, front.url(""), url(&cluster, 0), url(&cluster, 4)];
    succeeds(configured(&cluster, "python3").args(arguments)).await;
}

#[tokio::test]
async fn temporary_keys_and_a_buckets_admin_reach_only_what_they_were_given() {
    run_with_boto3("delegation.py").await;
}

#[tokio::test]
async fn the_metrics_bill_each_bucket_for_exactly_its_requests_and_bytes() {
    run_with_boto3("usage.py").await;
}

#[tokio::test]
async fn a_form_stores_just_what_its_policy_and_its_key_allow() {
    run_with_boto3("forms.py").await;
}

#[tokio::test]
async fn the_aws_cli_assumes_a_role_and_syncs_its_prefix() {
    require("the AWS CLI", "aws", &["--version"]);
    let cluster = Cluster::new(3).await;
    let policy = serde_json::json!({ "Statement": [
        { "Effect": "Allow", "Action": "s3:*", "Resource": format!("arn:aws:s3:::{BUCKET}/ch1/*") },
        { "Effect": "Allow", "Action": "s3:ListBucket", "Resource": format!("arn:aws:s3:::{BUCKET}"),
          "Condition": { "StringLike": { "s3:prefix": "ch1/*" } } },
    ]});
    let mut assume = configured(&cluster, "aws");
    assume.args(["--endpoint-url", &url(&cluster, 0), "sts", "assume-role", "--output", "text"]);
    assume.args(["--role-arn", "arn:aws:iam::0:role/any", "--role-session-name", "ch1"]);
    assume.args(["--query", "Credentials.[AccessKeyId,SecretAccessKey,SessionToken]"]);
    let key = succeeds(assume.args(["--policy", &policy.to_string()])).await;
    let aws = |arguments: String| {
        let mut command = configured(&cluster, "aws");
        let names = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];
        command.envs(names.into_iter().zip(key.split_whitespace()));
        command.args(["--endpoint-url", &url(&cluster, 1), "s3"]).args(arguments.split(' '));
        command
    };
    let film = Value::fresh(9 * MIB).bytes();
    fs::create_dir(cluster.site.path("up")).unwrap();
    fs::write(cluster.site.path("up/film"), &film).unwrap();
    succeeds(&mut aws(format!("sync up s3://{BUCKET}/ch1/"))).await;
    succeeds(&mut aws(format!("sync s3://{BUCKET}/ch1/ down"))).await;
    assert!(fs::read(cluster.site.path("down/film")).unwrap() == film);
    assert!(fails(&mut aws(format!("ls s3://{BUCKET}/"))).await.contains("AccessDenied"));
}
