//! Single HTTP requests of any shape, for what our own client will not send.
//!
//! Signatures come from Amazon's library, so that they do not share a mistake with the server.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SignatureLocation,
    SigningSettings, sign,
};
use aws_sigv4::sign::v4::SigningParams;
use bytes::Bytes;
use http_body_util::combinators::BoxBody;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::client::conn::http1;
use hyper::header::{HOST, HeaderName};
use hyper_util::rt::TokioIo;
use shardwright_client::Config;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use super::{PATIENCE, tls};

type Body = BoxBody<Bytes, Infallible>;

pub struct Request {
    message: hyper::Request<Body>,
    /// The authority to trust, if the URL is for HTTPS.
    ca: Option<PathBuf>,
}

impl Request {
    pub fn new(method: &str, url: &str) -> Request {
        let message = hyper::Request::builder().method(method).uri(url).body(Body::default());
        let request = Request { message: message.unwrap(), ca: None };
        let host = format!("{HOST}: {}", request.address());
        request.header(&host)
    }

    pub fn get(url: &str) -> Request {
        Request::new("GET", url)
    }

    /// Sets a header, given as `Name: value`.
    pub fn header(mut self, line: &str) -> Request {
        let (name, value) = line.split_once(": ").unwrap();
        let name: HeaderName = name.parse().unwrap();
        self.message.headers_mut().insert(name, value.parse().unwrap());
        self
    }

    /// Sends a body without declaring its length, as an encoder does.
    pub fn chunked(self, body: impl Into<Bytes>) -> Request {
        self.with_chunks(vec![body.into()])
    }

    /// The same, cut at random places.
    pub fn in_pieces(self, body: impl Into<Bytes>) -> Request {
        let (mut body, mut chunks) = (body.into(), Vec::new());
        let most = super::random::within(1..10) + body.len() / 1000;
        while !body.is_empty() {
            chunks.push(body.split_to(super::random::within(1..=most.min(body.len()))));
        }
        self.with_chunks(chunks)
    }

    fn with_chunks(mut self, chunks: Vec<Bytes>) -> Request {
        let frames = futures::stream::iter(chunks.into_iter().map(|it| Ok(Frame::data(it))));
        *self.message.body_mut() = StreamBody::new(frames).boxed();
        self
    }

    pub fn trusting(self, ca: Option<&Path>) -> Request {
        Request { ca: ca.map(Path::to_owned), ..self }
    }

    /// Signs the headers that have been set so far.
    pub fn signed(self, key: &Config) -> Request {
        let mut settings = SigningSettings::default();
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        self.sign(key, settings, SignableBody::UnsignedPayload)
    }

    /// Signs even the headers that SDKs usually leave out.
    pub fn signed_with_all_headers(self, key: &Config) -> Request {
        let mut settings = SigningSettings::default();
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        settings.excluded_headers = None;
        self.sign(key, settings, SignableBody::UnsignedPayload)
    }

    /// Signs the hash of a body without declaring it, as generic signers do.
    pub fn signed_with_body(self, key: &Config, body: &[u8]) -> Request {
        self.sign(key, SigningSettings::default(), SignableBody::Bytes(body))
    }

    /// A URL with which anybody can make this request for a while.
    pub fn presigned(self, key: &Config, lifetime: Duration) -> String {
        let mut settings = SigningSettings::default();
        settings.signature_location = SignatureLocation::QueryParams;
        settings.expires_in = Some(lifetime);
        self.sign(key, settings, SignableBody::UnsignedPayload).message.uri().to_string()
    }

    fn sign(mut self, key: &Config, mut settings: SigningSettings, body: SignableBody) -> Request {
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        let identity = Credentials::new(&key.access_key, &key.secret_key, None, None, "").into();
        let params = SigningParams::builder().identity(&identity).region(&key.region).name("s3");
        let params = params.time(SystemTime::now()).settings(settings).build().unwrap();
        let message = &self.message;
        let headers =
            message.headers().iter().map(|(name, value)| (name.as_str(), value.to_str().unwrap()));
        let (method, url) = (message.method().as_str(), message.uri().to_string());
        let signable = SignableRequest::new(method, url, headers, body);
        let (additions, _) = sign(signable.unwrap(), &params.into()).unwrap().into_parts();
        additions.apply_to_request_http1x(&mut self.message);
        self
    }

    /// The head as it would be sent, for a request that is the last on its connection.
    pub fn head(&self, body_bytes: usize) -> String {
        let (method, target) =
            (self.message.method(), self.message.uri().path_and_query().unwrap());
        let mut head = format!("{method} {target} HTTP/1.1\r\n");
        for (name, value) in self.message.headers() {
            head += &format!("{name}: {}\r\n", value.to_str().unwrap());
        }
        head + &format!("connection: close\r\ncontent-length: {body_bytes}\r\n\r\n")
    }

    fn address(&self) -> String {
        self.message.uri().authority().unwrap().to_string()
    }

    /// The status and the body of the answer.
    pub async fn send(self) -> (u16, String) {
        let answer = self.begin().await;
        let status = answer.status().as_u16();
        let body = tokio::time::timeout(PATIENCE / 2, answer.collect()).await;
        let body = body.expect("the body does not end").unwrap().to_bytes();
        (status, String::from_utf8_lossy(&body).into_owned())
    }

    /// The answer, once its head has come.
    pub async fn begin(self) -> hyper::Response<Incoming> {
        let url = self.message.uri().clone();
        let stream = TcpStream::connect(self.address()).await.unwrap();
        let answer = async {
            if url.scheme_str() == Some("https") {
                let ca = self.ca.as_ref().expect("HTTPS needs an authority to trust");
                let secured = tls::handshake(stream, tls::trusting(ca), url.host().unwrap());
                exchange(secured.await.unwrap(), self.message).await
            } else {
                exchange(stream, self.message).await
            }
        };
        let answer = tokio::time::timeout(PATIENCE / 2, answer).await;
        answer.unwrap_or_else(|_| panic!("{url} does not answer"))
    }
}

async fn exchange<S>(stream: S, mut message: hyper::Request<Body>) -> hyper::Response<Incoming>
where
    S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
{
    // Only a proxy is sent the whole URL.
    *message.uri_mut() = message.uri().path_and_query().unwrap().clone().into();
    let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await.unwrap();
    tokio::spawn(connection);
    sender.send_request(message).await.unwrap()
}
