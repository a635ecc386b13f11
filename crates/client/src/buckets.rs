//! Opening a bucket for anonymous reading, having its reads wait, its quota, and the modes of its prefixes.

use hyper::Method;
use serde::Deserialize;
use serde_json::json;

use crate::request::{Effect, Request, Route};
use crate::{BucketUsage, Client, Mode, Modes, NotificationRule, Result};

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct NotificationXml {
    queue_configuration: Vec<QueueXml>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct QueueXml {
    id: String,
    queue: String,
    event: Vec<String>,
    filter: FilterXml,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct FilterXml {
    s3_key: KeyXml,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct KeyXml {
    filter_rule: Vec<EndXml>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct EndXml {
    name: String,
    value: String,
}

impl<R: Route> Client<R> {
    /// Lets anyone read the keys under these prefixes, and nothing else. That replaces the bucket's
    /// policy, and makes its ACL private.
    pub async fn open_bucket(&self, bucket: &str, prefixes: &[String]) -> Result<()> {
        let resources = prefixes.iter().map(|prefix| format!("arn:aws:s3:::{bucket}/{prefix}*"));
        let statement = json!({
            "Effect": "Allow",
            "Principal": "*",
            "Action": "s3:GetObject",
            "Resource": Vec::from_iter(resources),
        });
        let policy = json!({ "Version": "2012-10-17", "Statement": [statement] });
        let policy = about(Method::PUT, bucket, "policy")?.payload(policy.to_string().into());
        self.replace_access(bucket, policy).await
    }

    /// Undoes both ways of opening a bucket: its policy, and its ACL.
    pub async fn close_bucket(&self, bucket: &str) -> Result<()> {
        self.replace_access(bucket, about(Method::DELETE, bucket, "policy")?).await
    }

    /// The policy is changed first, so that what stays open is never closed in between. It is changed again after
    /// the ACL, since an upgrade turns an old ACL into a policy.
    async fn replace_access(&self, bucket: &str, policy: Request) -> Result<()> {
        let private = about(Method::PUT, bucket, "acl")?.header_if("x-amz-acl", Some("private"));
        self.configure(policy.clone()).await?;
        let rest = async {
            self.configure(private).await?;
            self.configure(policy).await
        };
        rest.await.map_err(|error| {
            crate::Error::Unknown(format!(
                "the policy has been changed, but perhaps not the ACL: {error}"
            ))
        })
    }

    /// Makes a bucket's reads wait this long for a put before they get 404 or 304. 0 turns that
    /// off.
    pub async fn set_wait(&self, bucket: &str, seconds: u32) -> Result<()> {
        self.configure(Request::bucket(Method::PUT, bucket)?.param("wait", seconds)).await
    }

    /// What [`Client::set_wait`] has set.
    pub async fn wait(&self, bucket: &str) -> Result<u32> {
        #[derive(Deserialize)]
        struct Wait {
            seconds: u32,
        }
        let answer = self.route.exchange(&about(Method::GET, bucket, "wait")?).await?;
        Ok(answer.json::<Wait>()?.seconds)
    }

    /// Changes one mode of exactly this prefix.
    pub async fn set_mode(&self, bucket: &str, prefix: &str, mode: Mode) -> Result<()> {
        let request = Request::bucket(Method::PUT, bucket)?.param("prefix", prefix);
        self.configure(match mode {
            Mode::Streamed(is_on) => request.param("stream", is_on),
            Mode::Redundant(is_on) => request.param("redundant", is_on),
            Mode::Wait(Some(seconds)) => request.param("wait", seconds),
            Mode::Wait(None) => request.param("wait", "default"),
        })
        .await
    }

    /// The modes of a bucket's prefixes.
    pub async fn modes(&self, bucket: &str) -> Result<Modes> {
        self.route.exchange(&about(Method::GET, bucket, "modes")?).await?.json()
    }

    /// Changes those of a bucket's limits that are given. `Some(None)` lifts one.
    pub async fn set_quota(
        &self,
        bucket: &str,
        bytes: Option<Option<u64>>,
        objects: Option<Option<u64>>,
    ) -> Result<()> {
        let text = |most: Option<u64>| most.map_or("none".into(), |most| most.to_string());
        let request = about(Method::PUT, bucket, "quota")?;
        self.configure(
            request.param_if("bytes", bytes.map(text)).param_if("objects", objects.map(text)),
        )
        .await
    }

    /// What a bucket holds, and its quota.
    pub async fn usage(&self, bucket: &str) -> Result<BucketUsage> {
        self.route.exchange(&about(Method::GET, bucket, "quota")?).await?.json()
    }

    /// The rules of a bucket's `?notification`.
    pub async fn notification_rules(&self, bucket: &str) -> Result<Vec<NotificationRule>> {
        let answer = self.route.exchange(&about(Method::GET, bucket, "notification")?).await?;
        let rule = |xml: QueueXml| {
            let end = |name| xml.filter.s3_key.filter_rule.iter().find(|it| it.name == name);
            let [prefix, suffix] = ["Prefix", "Suffix"].map(|it| Some(end(it)?.value.clone()));
            let queue = xml.queue.trim_start_matches(NotificationRule::ARN_PREFIX).into();
            NotificationRule { id: xml.id, queue, events: xml.event, prefix, suffix }
        };
        Ok(answer.xml::<NotificationXml>()?.queue_configuration.into_iter().map(rule).collect())
    }

    async fn configure(&self, request: Request) -> Result<()> {
        self.route.exchange(&request.effect(Effect::Overwrite)).await.map(drop)
    }
}

fn about(method: Method, bucket: &str, part: &'static str) -> Result<Request> {
    Ok(Request::bucket(method, bucket)?.param(part, ""))
}
