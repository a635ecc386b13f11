//! The two routes for watching a cluster: metrics, and the status page.
//!
//! The monitor token opens them. It is in the configuration file, so it works even without a
//! majority. The configuration may also open them to loopback. Any other caller needs the same
//! right as for the status.

mod access_log;
mod disclosure;
mod last_writes;
mod request_log;
mod requests;
pub(crate) mod usage;

use std::net::IpAddr;
use std::sync::Arc;

use futures::future::BoxFuture;
use hyper::header::{
    AUTHORIZATION, CACHE_CONTROL, CONTENT_SECURITY_POLICY, FORWARDED, HOST, HeaderValue,
    WWW_AUTHENTICATE,
};
use hyper::http::uri::Authority;
use hyper::{HeaderMap, StatusCode};
use prometheus::TextEncoder;
use prometheus::proto::MetricFamily;
use s3s::S3Result;
use shardwright_api::{Service, Status};
use subtle::ConstantTimeEq;

pub use self::access_log::AccessLog;
pub use self::disclosure::disclose;
pub use self::request_log::{Entry, PendingLine, RequestLog, put_at};
pub use self::requests::BUCKETS_S;
pub use self::requests::{Counted, Kind, Requests};
pub use self::usage::{Account, Charge, OfBucket};
use crate::auth::caller::Caller;
use crate::auth::token;
use crate::reply::{
    Reply, {self},
};
use crate::request::Request;
use crate::request::head::RESERVED;

const PAGE: &str = concat!(
    include_str!("page.html"),
    "<style>",
    include_str!("page.css"),
    "</style><script>",
    include_str!("page.js"),
    "</script>"
);
const POLICY: &str = "default-src 'none'; connect-src 'self'; img-src data:; \
    script-src 'unsafe-inline'; style-src 'unsafe-inline'; frame-ancestors 'none'";

/// The source of the metrics, who may see them, and the access log.
#[derive(Clone)]
pub struct Monitor {
    /// The monitor token. It opens the metrics and the status page, and nothing else.
    pub token: Option<String>,
    /// Whether requests from this machine need no token.
    pub is_open_on_loopback: bool,
    /// All the metrics that are not about HTTP.
    pub metrics: Arc<dyn Fn() -> BoxFuture<'static, Vec<MetricFamily>> + Send + Sync>,
    /// If given, every request gets a line in it.
    pub access_log: Option<AccessLog>,
}

impl Default for Monitor {
    fn default() -> Monitor {
        Monitor {
            token: None,
            is_open_on_loopback: false,
            access_log: None,
            metrics: Arc::new(|| Box::pin(async { Vec::new() })),
        }
    }
}

#[derive(Clone, Copy)]
pub enum View {
    Metrics,
    Page,
    /// The JSON that the status page polls.
    Figures,
}

impl View {
    pub fn of(request: &Request) -> Option<View> {
        match request.path.strip_prefix("/shardwright/")? {
            _ if !request.reads() => None,
            "metrics" => Some(View::Metrics),
            "" if request.query.has("json") => Some(View::Figures),
            "" => Some(View::Page),
            _ => None,
        }
    }
}

impl Monitor {
    /// Whether a request may see these routes without a key. `peer` is `None` behind a trusted
    /// proxy.
    pub(crate) fn admits(&self, peer: Option<IpAddr>, headers: &HeaderMap) -> bool {
        let shown = self.token.as_ref().zip(token::presented(headers));
        (self.is_open_on_loopback && peer.is_some_and(|peer| is_local(peer, headers)))
            || shown.is_some_and(|(ours, theirs)| ours.as_bytes().ct_eq(theirs.as_bytes()).into())
    }

    pub(crate) async fn show(
        &self,
        view: View,
        service: &dyn Service,
        caller: Option<&Caller>,
        http: &Requests,
    ) -> S3Result<Reply> {
        let status = || disclose(service, caller, service.cluster_status());
        let mut reply = match view {
            View::Metrics => {
                let gather = async {
                    (self.metrics(http).await, http.usage.render(&|name| is_billed(service, name)))
                };
                let (families, mut text) = disclose(service, caller, gather).await?;
                TextEncoder::new().encode_utf8(&families, &mut text).expect("no family is empty");
                reply::typed(prometheus::TEXT_FORMAT, text.into())
            }
            View::Page => page(&status().await?),
            View::Figures => reply::json(&status().await?),
        };
        reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        Ok(reply)
    }

    async fn metrics(&self, http: &Requests) -> Vec<MetricFamily> {
        let mut families = (self.metrics)().await;
        families.extend(http.gather());
        families.extend(AccessLog::metrics(self.access_log.as_ref()));
        families.sort_by(|a, b| a.name().cmp(b.name()));
        families
    }
}

/// Whether a name is that of a bucket, or the one under which our own routes count.
pub fn is_billed(service: &dyn Service, name: &str) -> bool {
    name == RESERVED || service.bucket_created_at(name).is_some()
}

/// A 401 that makes a browser ask for the monitor token, unless the request has another kind of
/// credential.
pub fn challenge(request: &Request) -> Option<Reply> {
    let headers = &request.head.headers;
    let has_none = !headers.contains_key(AUTHORIZATION) && !request.query.has("X-Amz-Signature");
    (has_none || token::password(headers).is_some()).then(|| {
        let text =
            "Give the cluster's monitor token, as a bearer token or as any user's password.\n";
        let mut reply = reply::typed("text/plain", text.to_owned().into());
        *reply.status_mut() = StatusCode::UNAUTHORIZED;
        let scheme = HeaderValue::from_static("Basic realm=\"Shardwright monitor token\"");
        reply.headers_mut().insert(WWW_AUTHENTICATE, scheme);
        reply
    })
}

/// The page comes with its first figures, so that it is never seen empty.
fn page(status: &Status) -> Reply {
    let json = serde_json::to_string(status).expect("our JSON has only strings for keys");
    let html = format!("{PAGE}<script>start({})</script>\n", json.replace('<', "\\u003c"));
    let mut reply = reply::typed("text/html; charset=utf-8", html.into());
    reply.headers_mut().insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY));
    reply
}

/// Whether a request comes from this machine. Its source address is not enough: a local proxy makes
/// every client look local, and DNS rebinding lets a hostile site reach loopback. So `Host` must
/// name loopback too, and the request must not have been forwarded.
fn is_local(peer: IpAddr, headers: &HeaderMap) -> bool {
    let is_loopback = |address: IpAddr| address.to_canonical().is_loopback();
    let host = headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let names_loopback = host.is_some_and(|host| {
        let name = host.host().trim_matches(['[', ']']);
        name == "localhost" || name.parse().is_ok_and(is_loopback)
    });
    let is_forwarded = [FORWARDED.as_str(), "x-forwarded-for", "x-real-ip", "via"]
        .iter()
        .any(|&name| headers.contains_key(name));
    is_loopback(peer) && names_loopback && !is_forwarded
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admits(token: Option<&str>, peer: &str, headers: &[(&'static str, &str)]) -> bool {
        let headers =
            headers.iter().map(|&(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        let monitor = Monitor {
            token: token.map(Into::into),
            is_open_on_loopback: true,
            ..Monitor::default()
        };
        monitor.admits(Some(peer.parse().unwrap()), &headers.collect())
    }

    #[test]
    fn only_loopback_needs_no_token() {
        for (peer, host, is_open) in [
            ("127.0.0.1", "127.0.0.1:9000", true),
            ("::1", "[::1]:9000", true),
            ("::ffff:127.0.0.1", "localhost", true),
            ("10.0.0.7", "127.0.0.1:9000", false),
            ("127.0.0.1", "localhost.example.com", false),
        ] {
            assert_eq!(admits(Some("t"), peer, &[("host", host)]), is_open, "{peer} to {host}");
        }
        assert!(!admits(None, "127.0.0.1", &[("host", "localhost"), ("x-forwarded-for", "::1")]));
    }

    #[test]
    fn the_token_is_a_bearer_token_or_a_password() {
        let gives = |token, header| admits(token, "10.0.0.7", &[("authorization", header)]);
        assert!(gives(Some("open"), "Bearer open"));
        assert!(gives(Some("open"), "Basic bWU6b3Blbg=="));
        assert!(!gives(Some("open"), "Bearer ope"));
        assert!(!gives(Some("me"), "Basic bWU6b3Blbg=="));
        assert!(!gives(None, "Bearer "));
    }
}
