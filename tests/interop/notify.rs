//! `?notification` from boto3 and the AWS CLI, and `notify` with a receiver of Python's.

use crate::aws::{configured, require, url};
use crate::harness::{Cluster, binary, succeeds};

#[tokio::test]
async fn rules_from_boto3_and_the_aws_cli_bring_events_to_a_python_server() {
    require("boto3", "python3", &["-c", "import boto3"]);
    require("the AWS CLI", "aws", &["--version"]);
    let mut cluster = Cluster::new(1).await;
    cluster.serving().await;
    let mut script = configured(&cluster, "python3");
    script.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interop/notify_client.py"));
    succeeds(script.arg(binary()).arg(url(&cluster, 0))).await;
}
