//! An event as S3 writes it.

use bytes::Bytes;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use shardwright_client::{Notification, Position};

/// S3 encodes a key as a form does, but for its slashes.
const IN_KEY: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'*').remove(b'/').remove(b' ');

pub struct Event<'a> {
    pub notification: &'a Notification,
    pub position: Position,
    pub time: &'a str,
    pub author: Option<&'a str>,
    pub bucket: &'a str,
    pub key: &'a str,
    pub size: Option<u64>,
    pub etag: Option<&'a str>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Record<'a> {
    event_version: &'a str,
    event_source: &'a str,
    aws_region: &'a str,
    event_time: &'a str,
    event_name: &'a str,
    user_identity: Identity<'a>,
    request_parameters: Request<'a>,
    response_elements: Response<'a>,
    s3: Subject<'a>,
}

#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
struct Identity<'a> {
    principal_id: &'a str,
}

/// The log keeps nothing of a request, but libraries that read events need these fields.
#[derive(Serialize)]
struct Request<'a> {
    #[serde(rename = "sourceIPAddress")]
    address: &'a str,
}

#[derive(Default, Serialize)]
#[serde(rename_all = "kebab-case")]
struct Response<'a> {
    x_amz_request_id: &'a str,
    x_amz_id_2: &'a str,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Subject<'a> {
    s3_schema_version: &'a str,
    configuration_id: &'a str,
    bucket: Bucket<'a>,
    object: Object<'a>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Bucket<'a> {
    name: &'a str,
    owner_identity: Identity<'a>,
    arn: String,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Object<'a> {
    key: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    size: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    e_tag: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    version_id: Option<&'a str>,
    sequencer: String,
}

impl Event<'_> {
    /// Its element of `Records`.
    pub fn record(&self, region: &str) -> Bytes {
        let Notification { rule, event, version_id, .. } = self.notification;
        let object = Object {
            key: utf8_percent_encode(self.key, IN_KEY).to_string().replace(' ', "+"),
            size: self.size,
            e_tag: self.etag,
            version_id: version_id.as_deref(),
            sequencer: format!("{:016X}", self.position),
        };
        let arn = format!("arn:aws:s3:::{}", self.bucket);
        let bucket = Bucket { name: self.bucket, owner_identity: Identity::default(), arn };
        let record = Record {
            event_version: if event.starts_with("Lifecycle") { "2.3" } else { "2.1" },
            event_source: "aws:s3",
            aws_region: region,
            event_time: self.time,
            event_name: event,
            user_identity: Identity { principal_id: self.author.unwrap_or_default() },
            request_parameters: Request { address: "0.0.0.0" },
            response_elements: Response::default(),
            s3: Subject { s3_schema_version: "1.0", configuration_id: rule, bucket, object },
        };
        let mut bytes = Vec::with_capacity(640);
        serde_json::to_writer(&mut bytes, &record).expect("it has only texts and numbers");
        bytes.into()
    }
}
