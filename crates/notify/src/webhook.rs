//! A receiver's URL, and one connection to it.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST, USER_AGENT};
use hyper::{Request, StatusCode, Uri};
use hyper_util::rt::TokioIo;
use percent_encoding::percent_decode_str;
use shardwright_client::Trust;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// An answer's body is read only to keep its connection.
const BODY_TIMEOUT: Duration = Duration::from_secs(1);
const MOST_BODY_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub struct Webhook {
    is_https: bool,
    /// Its host, with any port.
    authority: String,
    host: String,
    port: u16,
    target: String,
    authorization: Option<String>,
}

impl FromStr for Webhook {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Webhook> {
        let like = "a URL is like https://worker.example/events";
        let uri: Uri = text.parse().context(like)?;
        let is_https = uri.scheme_str() == Some("https");
        let host = uri.host().filter(|it| !it.is_empty()).context(like)?;
        ensure!(is_https || uri.scheme_str() == Some("http"), like);
        let authority = uri.authority().context(like)?.as_str();
        let (user, authority) = authority.rsplit_once('@').unwrap_or(("", authority));
        ensure!(
            authority == host || uri.port_u16().is_some_and(|it| it > 0),
            "a port is from 1 to 65535"
        );
        let user =
            if user.is_empty() || user.contains(':') { user.into() } else { format!("{user}:") };
        let basic =
            base64_simd::STANDARD.encode_to_string(Vec::from_iter(percent_decode_str(&user)));
        Ok(Webhook {
            is_https,
            authority: authority.into(),
            host: host.trim_matches(['[', ']']).into(),
            port: uri.port_u16().unwrap_or(if is_https { 443 } else { 80 }),
            target: uri
                .query()
                .map_or(uri.path().into(), |query| format!("{}?{query}", uri.path())),
            authorization: (!user.is_empty()).then(|| format!("Basic {basic}")),
        })
    }
}

/// Its password, its path and its query may be secrets, so it shows none of them.
impl fmt::Display for Webhook {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}://{}", if self.is_https { "https" } else { "http" }, self.authority)
    }
}

struct Connection {
    sender: SendRequest<Full<Bytes>>,
    /// Dropping it closes the connection.
    _driver: JoinSet<hyper::Result<()>>,
}

impl Connection {
    async fn over(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> Result<Connection> {
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        Ok(Connection { sender, _driver: JoinSet::from_iter([driver]) })
    }
}

/// A status that is no 2xx.
#[derive(Debug)]
pub struct Answer(StatusCode);

impl Answer {
    /// Whether it may be about the events. The other statuses ask for a pause.
    pub fn is_refusal(&self) -> bool {
        !matches!(self.0.as_u16(), 408 | 429 | 502..=504)
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "it answers {}", self.0)
    }
}

/// Posts one body at a time.
pub struct Poster {
    webhook: Webhook,
    trust: Trust,
    kept: Option<Connection>,
}

impl Poster {
    pub fn new(webhook: Webhook, trust: Trust) -> Poster {
        Poster { webhook, trust, kept: None }
    }

    /// Succeeds if the answer is a 2xx.
    pub async fn post(&mut self, body: Bytes) -> Result<()> {
        let Webhook { authority, target, authorization, .. } = &self.webhook;
        let mut request = Request::post(target)
            .header(HOST, authority)
            .header(CONTENT_TYPE, "application/json")
            .header(USER_AGENT, "shardwright-notify");
        if let Some(authorization) = authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        let request = request.body(Full::new(body))?;
        let mut kept = self.kept.take();
        if let Some(connection) = &mut kept
            && !matches!(timeout(BODY_TIMEOUT, connection.sender.ready()).await, Ok(Ok(())))
        {
            kept = None;
        }
        let mut connection = match kept {
            Some(kept) => kept,
            None => timeout(CONNECT_TIMEOUT, self.connect())
                .await
                .context("it takes no connection")??,
        };
        let answer = timeout(ANSWER_TIMEOUT, connection.sender.send_request(request)).await;
        let (head, body) = answer.context("it has not answered in 30 s")??.into_parts();
        if let Ok(Ok(_)) =
            timeout(BODY_TIMEOUT, Limited::new(body, MOST_BODY_BYTES).collect()).await
        {
            self.kept = Some(connection);
        }
        ensure!(head.status.is_success(), Answer(head.status));
        Ok(())
    }

    async fn connect(&self) -> Result<Connection> {
        let Webhook { is_https, host, port, .. } = &self.webhook;
        let stream = TcpStream::connect((host.as_str(), *port)).await?;
        stream.set_nodelay(true)?;
        match is_https {
            true => {
                Connection::over(
                    self.trust.connector()?.connect(host.clone().try_into()?, stream).await?,
                )
                .await
            }
            false => Connection::over(stream).await,
        }
    }
}
