//! What a form stores, and under which name.

use aws_sigv4::sign::v4::{calculate_signature, generate_signing_key};
use base64::prelude::*;
use serde_json::json;

use crate::harness::{BUCKET, Cluster, Request};

pub const CONTENT_TYPE: &str = "content-type: multipart/form-data; boundary=edge";

/// A whole body. `file_name` is the last parameter of the file's head.
pub fn body(fields: &[(&str, &str)], file_name: &str, file: &str) -> String {
    let head = "--edge\r\nContent-Disposition: form-data; name=";
    let fields = fields.iter().map(|(name, value)| format!("{head}\"{name}\"\r\n\r\n{value}\r\n"));
    String::from_iter(fields) + &format!("{head}\"file\"; {file_name}\r\n\r\n{file}\r\n--edge--")
}

/// A form for `uploads/${filename}`, whose policy allows just these further fields. The file holds its own name.
fn form(cluster: &Cluster, further: &[(&str, &str)], file_name: &str) -> Request {
    let key = cluster.credentials();
    let credential = format!("{}/19700101/{}/s3/aws4_request", key.access_key, key.region);
    let mut fields =
        vec![("x-amz-algorithm", "AWS4-HMAC-SHA256"), ("x-amz-credential", &credential)];
    fields.extend(further);
    let mut conditions = Vec::from_iter(fields.iter().map(|&(name, value)| json!({ name: value })));
    conditions.extend([json!({ "bucket": BUCKET }), json!(["starts-with", "$key", "uploads/"])]);
    let policy = json!({ "expiration": "2999-01-01T00:00:00Z", "conditions": conditions });
    let policy = BASE64_STANDARD.encode(policy.to_string());
    let signing_key =
        generate_signing_key(&key.secret_key, std::time::UNIX_EPOCH, &key.region, "s3");
    let signature = calculate_signature(signing_key, policy.as_bytes());
    fields.extend([
        ("key", "uploads/${filename}"),
        ("policy", &policy),
        ("x-amz-signature", &signature),
    ]);
    let post = Request::new("POST", &format!("http://{}/{BUCKET}", cluster.endpoint(0)));
    post.header(CONTENT_TYPE).chunked(body(&fields, file_name, file_name))
}

#[tokio::test]
async fn a_file_is_stored_under_the_name_that_was_meant_or_is_refused() {
    let cluster = &Cluster::new(1).await;
    let names = [
        (r#"filename="12\" single.mp4""#, r#"12" single.mp4"#),
        ("filename*=UTF-8''Caf%C3%A9.mp4", "Café.mp4"),
        (r#"filename="The \"final\" cut.mp4""#, r#"The "final" cut.mp4"#),
    ];
    for (sent, meant) in names {
        assert_eq!(form(cluster, &[], sent).send().await, (204, String::new()));
        let stored = cluster.client().get(BUCKET, &format!("uploads/{meant}")).await.unwrap();
        assert_eq!(stored.expect(meant).bytes, sent);
    }
    for sent in [r#"filename="films/""#, r#"filename="a"; b.mp4""#] {
        assert_eq!(form(cluster, &[], sent).send().await.0, 400, "{sent}");
    }
    assert_eq!(cluster.client().list_all(BUCKET, "").await.unwrap().len(), names.len());
}

#[tokio::test]
async fn a_header_of_the_post_is_not_stored() {
    let cluster = &Cluster::new(1).await;
    let post = form(cluster, &[("x-amz-meta-signed", "yes")], "filename=a");
    assert_eq!(post.header("x-amz-meta-shardwright-note: unsigned").send().await.0, 204);
    let get = Request::get(&format!("http://{}/{BUCKET}/uploads/a", cluster.endpoint(0)));
    let answer = get.signed(&cluster.credentials()).begin().await;
    let names = answer.headers().keys().filter(|name| name.as_str().starts_with("x-amz-meta-"));
    assert_eq!(Vec::from_iter(names), ["x-amz-meta-signed"]);
}

#[tokio::test]
async fn a_redirect_has_the_files_name() {
    let cluster = &Cluster::new(1).await;
    let redirect = [("success_action_redirect", "http://127.0.0.1/done?name=${filename}")];
    let answer = form(cluster, &redirect, r#"filename="a&b #1.mp4""#).begin().await;
    let location = answer.headers()["location"].to_str().unwrap();
    assert!(
        location.starts_with("http://127.0.0.1/done?name=a%26b%20%231.mp4&bucket="),
        "{location}"
    );
    let long = format!("http://127.0.0.1/{}", "${filename}".repeat(100));
    let name = format!(r#"filename="{}""#, "n".repeat(100));
    let answer = form(cluster, &[("success_action_redirect", &long)], &name).begin().await;
    assert_eq!(answer.status(), 400);
}
