//! A client on raw sockets, which will sign anything and send anything.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};
use shardwright_s3::{Limits, Options, TrustedProxies, serve};
use time::OffsetDateTime;
use time::macros::format_description;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;

use crate::memory::Memory;

pub struct Server {
    pub memory: Memory,
    pub address: SocketAddr,
    pub stop: Arc<Notify>,
    _runtime: Runtime,
}

impl Server {
    /// A server whose first write made the bucket `pail`.
    pub fn start() -> Server {
        Server::within(Limits::default())
    }

    pub fn within(limits: Limits) -> Server {
        Server::behind(&[], limits)
    }

    pub fn behind(proxies: &[String], limits: Limits) -> Server {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let (address, memory) = (listener.local_addr().unwrap(), Memory::default());
        let [access_key, secret_key, region] = ["key", "secret", "us-east-1"].map(String::from);
        let options = Options {
            access_key,
            secret_key,
            before_revoking: Arc::new(|_| Ok(())),
            region,
            domains: vec!["localhost".into()],
            trusted_proxies: TrustedProxies::parse(proxies).unwrap(),
            monitor: Default::default(),
            https: None,
        };
        let stop = Arc::new(Notify::new());
        let stopped = stop.clone().notified_owned();
        runtime.spawn(serve(listener, Arc::new(memory.clone()), options, limits, stopped));
        let server = Server { memory, address, stop, _runtime: runtime };
        server.send(request("PUT /pail")).expect(200);
        server
    }

    pub fn connect(&self) -> Connection {
        let stream = TcpStream::connect(self.address).unwrap();
        // Only so that a hang fails the test instead of hanging it.
        stream.set_read_timeout(Some(Duration::from_secs(50))).unwrap();
        Connection(BufReader::new(stream))
    }

    pub fn send(&self, request: Request) -> Answer {
        let mut connection = self.connect();
        connection.write(&request.bytes());
        connection.answer(request.line.starts_with("HEAD"))
    }

    pub fn position(&self) -> usize {
        self.memory.state.lock().lines.len()
    }

    /// Checks that a request is refused in this way, and that it wrote nothing.
    #[track_caller]
    pub fn refuses(&self, request: Request, status: u16, code: &str) {
        let before = self.position();
        self.send(request).expect_error(status, code);
        assert_eq!(self.position(), before, "a refused request wrote something");
    }
}

pub struct Connection(pub BufReader<TcpStream>);

impl Connection {
    pub fn write(&mut self, bytes: &[u8]) {
        self.0.get_mut().write_all(bytes).unwrap();
    }

    pub fn stop_writing(&mut self) {
        // It fails if the server has closed already, which is as good.
        let _ = self.0.get_ref().shutdown(Shutdown::Write);
    }

    /// Everything up to the end of the connection.
    pub fn rest(&mut self) -> Vec<u8> {
        let mut rest = Vec::new();
        if let Err(error) = self.0.read_to_end(&mut rest) {
            assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
        }
        rest
    }

    fn line(&mut self) -> String {
        let mut line = String::new();
        assert_ne!(self.0.read_line(&mut line).unwrap(), 0, "the connection closed");
        line.trim_end().to_owned()
    }

    fn exactly(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).unwrap();
        bytes
    }

    pub fn chunk(&mut self) -> Vec<u8> {
        let length = usize::from_str_radix(&self.line(), 16).unwrap();
        let chunk = self.exactly(length);
        self.line();
        chunk
    }

    pub fn answer(&mut self, head_only: bool) -> Answer {
        let status = self.line()[9..12].parse().unwrap();
        let mut headers = BTreeMap::new();
        while let Some((name, value)) = self.line().split_once(':') {
            headers.insert(name.to_owned(), value.trim().to_owned());
        }
        let body = match headers.get("content-length") {
            _ if head_only || matches!(status, 100 | 204 | 304) => Vec::new(),
            Some(length) => self.exactly(length.parse().unwrap()),
            None => std::iter::repeat_with(|| self.chunk())
                .take_while(|c| !c.is_empty())
                .flatten()
                .collect(),
        };
        Answer { status, headers, body }
    }
}

pub struct Answer {
    pub status: u16,
    pub headers: BTreeMap<String, String>,
    pub body: Vec<u8>,
}

impl Answer {
    #[track_caller]
    pub fn expect(self, status: u16) -> Answer {
        assert_eq!(self.status, status, "{}", self.text());
        self
    }

    #[track_caller]
    pub fn expect_error(self, status: u16, code: &str) -> Answer {
        let (text, xml, json) = (self.text(), format!("<Code>{code}<"), format!(":\"{code}\""));
        assert!(text.contains(&xml) || text.contains(&json), "not {code}: {} {text}", self.status);
        self.expect(status)
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into_owned()
    }

    pub fn json(&self) -> serde_json::Value {
        serde_json::from_slice(&self.body).unwrap()
    }

    /// The text of every XML element of this name.
    pub fn elements(&self, name: &str) -> Vec<String> {
        let (text, open) = (self.text(), format!("<{name}>"));
        text.split(&open).skip(1).map(|rest| rest.split('<').next().unwrap().to_owned()).collect()
    }
}

/// A request. It is signed when it is sent, unless [`Request::signed`] was called before, after
/// which any change is tampering.
#[derive(Clone)]
pub struct Request {
    /// The method and the target, which is signed as it is written.
    pub line: String,
    pub headers: BTreeMap<String, String>,
    pub body: Vec<u8>,
    pub secret: &'static str,
    is_signed: bool,
}

pub fn request(line: &str) -> Request {
    let (line, headers) = (line.to_owned(), BTreeMap::new());
    let request = Request { line, headers, body: Vec::new(), secret: "secret", is_signed: false };
    request.header("host", "test").at(0).body("")
}

impl Request {
    pub fn header(mut self, name: &str, value: impl ToString) -> Request {
        self.headers.insert(name.to_owned(), value.to_string());
        self
    }

    pub fn without(mut self, name: &str) -> Request {
        self.headers.remove(name);
        self
    }

    pub fn at(self, minutes_from_now: i64) -> Request {
        let time = OffsetDateTime::now_utc() + time::Duration::minutes(minutes_from_now);
        let format = format_description!("[year][month][day]T[hour][minute][second]Z");
        self.header("x-amz-date", time.format(format).unwrap())
    }

    pub fn body(self, body: impl AsRef<[u8]>) -> Request {
        self.header("x-amz-content-sha256", sha256(&body)).swap_body(body)
    }

    /// Changes the body but not its declared hash. Content-Length is never signed here.
    pub fn swap_body(mut self, body: impl AsRef<[u8]>) -> Request {
        self.body = body.as_ref().to_vec();
        self.header("content-length", body.as_ref().len())
    }

    pub fn anonymous(self) -> Request {
        Request { is_signed: true, ..self }
    }

    pub fn signed(self) -> Request {
        let signed = self.headers.iter().filter(|(name, _)| *name != "content-length");
        let names = signed.clone().map(|(name, _)| &**name).collect::<Vec<_>>().join(";");
        let lines: String = signed.map(|(name, value)| format!("{name}:{value}\n")).collect();
        let payload = self.headers.get("x-amz-content-sha256").cloned();
        let signature = self.sign_head(&lines, &names, &payload.unwrap_or(sha256(&self.body)));
        let credential = format!("AWS4-HMAC-SHA256 Credential=key/{}", self.scope());
        let value = format!("{credential}, SignedHeaders={names}, Signature={signature}");
        self.header("authorization", value).anonymous()
    }

    pub fn presigned(self, seconds: u32) -> Request {
        self.presigned_with_hash(seconds, None)
    }

    pub fn presigned_with_hash(mut self, seconds: u32, hash: Option<&str>) -> Request {
        let (scope, time) = (self.scope().replace('/', "%2F"), &self.headers["x-amz-date"]);
        let hash = hash.map(|hash| format!("&X-Amz-Content-Sha256={hash}")).unwrap_or_default();
        self.line.push(if self.line.contains('?') { '&' } else { '?' });
        self.line += &format!(
            "X-Amz-Algorithm=AWS4-HMAC-SHA256{hash}&X-Amz-Credential=key%2F{scope}\
             &X-Amz-Date={time}&X-Amz-Expires={seconds}&X-Amz-SignedHeaders=host"
        );
        let signature = self.sign_head("host:test\n", "host", "UNSIGNED-PAYLOAD");
        self.line += &format!("&X-Amz-Signature={signature}");
        self.without("x-amz-date").without("x-amz-content-sha256").anonymous()
    }

    /// Signs the request and gives it an aws-chunked body.
    pub fn chunked(
        mut self,
        chunks: &[&str],
        sign: bool,
        trailer: Option<(&str, &str)>,
    ) -> Request {
        let kind = match (sign, trailer) {
            (false, _) => "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
            (true, None) => "STREAMING-AWS4-HMAC-SHA256-PAYLOAD",
            (true, Some(_)) => "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER",
        };
        self.headers.extend(trailer.map(|(name, _)| ("x-amz-trailer".into(), name.into())));
        self.headers
            .entry("x-amz-decoded-content-length".into())
            .or_insert(chunks.concat().len().to_string());
        self = self.header("x-amz-content-sha256", kind).header("content-encoding", "aws-chunked");
        self = self.signed();

        let mut previous = self.headers["authorization"].rsplit('=').next().unwrap().to_owned();
        let mut body = String::new();
        for chunk in chunks.iter().chain([&""]) {
            previous =
                self.sign("-PAYLOAD", &format!("{previous}\n{}\n{}", sha256(""), sha256(chunk)));
            let signature = if sign { format!(";chunk-signature={previous}") } else { "".into() };
            let end = if chunk.is_empty() { "" } else { "\r\n" };
            body += &format!("{:x}{signature}\r\n{chunk}{end}", chunk.len());
        }
        if let Some((name, value)) = trailer {
            body += &format!("{name}:{value}\r\n");
            if sign {
                let hashes = format!("{previous}\n{}", sha256(format!("{name}:{value}\n")));
                body += &format!("x-amz-trailer-signature:{}\r\n", self.sign("-TRAILER", &hashes));
            }
        }
        self.swap_body(body + "\r\n")
    }

    pub fn head_bytes(&self) -> Vec<u8> {
        if !self.is_signed {
            return self.clone().signed().head_bytes();
        }
        let headers: String = self.headers.iter().map(|(n, v)| format!("{n}: {v}\r\n")).collect();
        format!("{} HTTP/1.1\r\n{headers}\r\n", self.line).into_bytes()
    }

    pub fn bytes(&self) -> Vec<u8> {
        [self.head_bytes(), self.body.clone()].concat()
    }

    fn scope(&self) -> String {
        format!("{}/us-east-1/s3/aws4_request", &self.headers["x-amz-date"][..8])
    }

    fn sign_head(&self, lines: &str, names: &str, payload: &str) -> String {
        let (method, target) = self.line.split_once(' ').unwrap();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let mut parameters: Vec<_> = query.split('&').collect();
        parameters.sort_by_key(|parameter| parameter.split_once('='));
        let query = if query.contains("X-Amz-Algorithm") { &parameters.join("&") } else { query };
        self.sign("", &sha256([method, path, query, lines, names, payload].join("\n")))
    }

    fn sign(&self, kind: &str, hashes: &str) -> String {
        let (time, scope) = (&self.headers["x-amz-date"], self.scope());
        let text = format!("AWS4-HMAC-SHA256{kind}\n{time}\n{scope}\n{hashes}");
        let mut key = format!("AWS4{}", self.secret).into_bytes();
        for part in scope.split('/').chain([&*text]) {
            let mac = Hmac::<Sha256>::new_from_slice(&key).unwrap();
            key = mac.chain_update(part).finalize().into_bytes().to_vec();
        }
        hex_simd::encode_to_string(key, hex_simd::AsciiCase::Lower)
    }
}

fn sha256(bytes: impl AsRef<[u8]>) -> String {
    hex_simd::encode_to_string(Sha256::digest(bytes), hex_simd::AsciiCase::Lower)
}
