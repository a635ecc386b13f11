//! What the client concludes, and what it sends next, when servers follow a script.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_client::{Client, Condition, Config, Error, ListOptions, Payload, Retries, Status};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

/// Nothing listens on this port, and no test can be given it.
const DEAD: &str = "127.0.0.1:1";

enum Step {
    Answer(String),
    /// Sends this much, then hangs up.
    Break(String),
    Stall,
    /// Answers after this long.
    Late(Duration, String),
}

fn answer(status: u16, body: &str) -> Step {
    Step::Answer(response(status, "", body))
}

fn response(status: u16, headers: &str, body: &str) -> String {
    format!("HTTP/1.1 {status} -\r\ncontent-length: {}\r\n{headers}\r\n{body}", body.len())
}

fn hang_up() -> Step {
    Step::Break(String::new())
}

fn slow_down() -> Step {
    answer(503, "<?xml version=\"1.0\"?><Error><Code>SlowDown</Code></Error>")
}

struct Seen {
    server: usize,
    client_port: u16,
    head: String,
    body: Vec<u8>,
}

/// Two servers that take their steps from one script, whichever is asked. Health checks succeed.
#[derive(Clone, Default)]
struct Servers {
    addresses: Vec<String>,
    script: Arc<Mutex<VecDeque<Step>>>,
    seen: Arc<Mutex<Vec<Seen>>>,
}

impl Servers {
    async fn start(script: impl IntoIterator<Item = Step>) -> Servers {
        let mut servers = Servers::default();
        servers.script.lock().extend(script);
        servers.add(2).await;
        servers
    }

    async fn add(&mut self, count: usize) {
        for server in (self.addresses.len()..).take(count) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            self.addresses.push(listener.local_addr().unwrap().to_string());
            let servers = self.clone();
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(servers.clone().converse(server, stream));
                }
            });
        }
    }

    async fn converse(self, server: usize, stream: TcpStream) -> Option<()> {
        let client_port = stream.peer_addr().ok()?.port();
        let mut stream = BufReader::new(stream);
        loop {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                stream.read_line(&mut head).await.ok().filter(|&read| read > 0)?;
            }
            let mut body =
                vec![0; header(&head, "content-length").map_or(0, |n| n.parse().unwrap())];
            stream.read_exact(&mut body).await.ok()?;
            let step = if head.contains("/shardwright/health") {
                answer(200, "")
            } else {
                self.seen.lock().push(Seen { server, client_port, head, body });
                self.script.lock().pop_front()?
            };
            match step {
                Step::Answer(text) => stream.write_all(text.as_bytes()).await.ok()?,
                Step::Break(text) => return stream.write_all(text.as_bytes()).await.ok(),
                Step::Late(wait, text) => {
                    tokio::time::sleep(wait).await;
                    stream.write_all(text.as_bytes()).await.ok()?;
                }
                Step::Stall => std::future::pending().await,
            }
        }
    }

    fn client(&self) -> Client {
        Client::new(&self.addresses, &config()).unwrap()
    }

    fn requests(&self) -> usize {
        self.seen.lock().len()
    }
}

fn header<'a>(head: &'a str, name: &str) -> Option<&'a str> {
    head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
}

fn config() -> Config {
    Config::new("access", "secret").with_timeout(Duration::from_secs(2))
}

#[tokio::test]
async fn one_attempt_says_whether_a_write_may_have_happened() {
    let refusal = "<Error><Code>PreconditionFailed</Code><Message>no</Message></Error>";
    let cases = [
        (answer(412, refusal), false),
        (answer(507, ""), false),
        (slow_down(), false),
        (answer(503, "<Error><Code>ServiceUnavailable</Code></Error>"), true),
        (answer(500, "oops"), true),
        (hang_up(), true),
        (Step::Stall, true),
    ];
    for (step, may_have_happened) in cases {
        let acknowledgement = response(200, "etag: \"abc\"\r\nx-shardwright-position: 7\r\n", "");
        let servers = Servers::start([Step::Answer(acknowledgement), step]).await;
        let client = Client::single(&servers.addresses[0], &config()).unwrap();
        let written = client.put("b", "k", "first").await.unwrap();
        assert_eq!((written.position, written.etag.as_str()), (Some(7), "abc"));
        let error = client.put("b", "k", "second").await.unwrap_err();
        assert_eq!(error.may_have_happened(), may_have_happened, "{error}");
        let seen = servers.seen.lock();
        assert_eq!((seen.len(), seen[0].client_port), (2, seen[1].client_port));
    }
    let dead = Client::single(DEAD, &config()).unwrap();
    assert!(matches!(dead.put("b", "k", "v").await, Err(Error::NotSent(_))));
}

#[tokio::test]
async fn a_write_that_did_not_happen_is_tried_elsewhere() {
    let servers = Servers::start([slow_down(), slow_down(), answer(200, "")]).await;
    let client = Client::new(&[DEAD, &servers.addresses[0]], &config()).unwrap();
    client.put_if("b", "k", "v", Condition::Absent).await.unwrap();
    assert_eq!(servers.requests(), 3);
}

#[tokio::test]
async fn a_put_that_may_have_happened_is_repeated_only_on_request() {
    let servers = Servers::start([hang_up(), hang_up(), hang_up(), answer(200, "")]).await;
    assert!(servers.client().put("b", "k", "v").await.unwrap_err().may_have_happened());
    assert_eq!(servers.requests(), 1);

    let retries = Retries { repeat_overwrites: true, ..Retries::default() };
    let eager = Client::with_retries(&servers.addresses, &config(), retries).unwrap();
    assert!(eager.put_if("b", "k", "v", Condition::Absent).await.unwrap_err().may_have_happened());
    assert_eq!(servers.requests(), 2);
    eager.put("b", "k", "v").await.unwrap();
}

#[tokio::test]
async fn no_write_is_spent_on_a_paused_server() {
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let servers = Servers::start((0..16).map(|_| answer(200, ""))).await;
    let addresses = [paused.local_addr().unwrap().to_string(), servers.addresses[0].clone()];
    // Each client begins at a random server.
    let put = async |_| Client::new(&addresses, &config())?.put("b", "k", "v").await;
    futures::future::try_join_all((0..16).map(put)).await.unwrap();
}

#[tokio::test]
async fn a_file_whose_size_says_nothing_is_not_sent_as_empty() {
    let servers = Servers::start([answer(200, "")]).await;
    let client = servers.client();
    let put = async |file| client.put_file("b", "k", file, Default::default(), drop).await;
    let endless = || std::fs::File::open("/dev/zero").unwrap();
    let (pipe, _writer) = std::io::pipe().unwrap();
    for file in [endless(), std::os::fd::OwnedFd::from(pipe).into()] {
        assert!(matches!(put(file).await, Err(Error::Invalid(_))));
    }
    assert!(Payload::file(endless()).is_err());
    put(tempfile::tempfile().unwrap()).await.unwrap();
}

#[tokio::test]
async fn an_append_is_repeated_elsewhere_with_the_same_key_and_the_whole_file() {
    let contents: Vec<u8> = (0..700_000u32).map(|index| (index % 251) as u8).collect();
    let mut file = tempfile::tempfile().unwrap();
    std::io::Write::write_all(&mut file, &contents).unwrap();
    let servers = Servers::start([Step::Stall, answer(200, r#"{"position": 9}"#)]).await;
    assert_eq!(servers.client().append(Payload::file(file).unwrap()).await, Ok(9));

    let seen = servers.seen.lock();
    let key = |attempt: usize| header(&seen[attempt].head, "idempotency-key").unwrap();
    assert_eq!(key(0), key(1));
    assert_ne!(seen[0].server, seen[1].server);
    assert!(seen.iter().all(|request| request.body == contents));
}

#[tokio::test]
async fn a_refusal_after_an_unknown_outcome_is_still_unknown() {
    let servers = Servers::start([hang_up(), answer(507, "")]).await;
    assert!(servers.client().append("v").await.unwrap_err().may_have_happened());
}

#[tokio::test]
async fn a_tail_resumes_after_its_last_whole_line_and_reports_a_gap() {
    let line = |position| format!("{{\"position\":{position},\"op\":\"append\"}}\n");
    let cut = response(200, "", &(line(5) + &line(6)));
    let servers = Servers::start([
        Step::Break(cut[..cut.len() - 4].into()),
        answer(200, &line(6)),
        answer(410, r#"{"code": "Gone", "message": "trimmed", "oldest": 40}"#),
    ])
    .await;
    let mut tail = servers.client().tail(5, false);
    assert_eq!(tail.next().await.unwrap().position, 5);
    assert_eq!(tail.next().await.unwrap().position, 6);
    assert!(matches!(tail.next().await, Err(Error::Refused(gap)) if gap.oldest == Some(40)));
    let seen = servers.seen.lock();
    assert!(seen[1].head.contains("from=6&heartbeat=2 ") && seen[1].server != seen[0].server);
}

#[tokio::test]
async fn a_tail_goes_on_through_a_kind_of_line_that_it_does_not_know() {
    let lines = "{\"position\":5,\"op\":\"rename\",\"key\":\"k\",\"to\":1}\n{\"position\":6,\"op\":\"append\"}\n";
    let servers = Servers::start([answer(200, lines), answer(403, "")]).await;
    let mut tail = servers.client().tail(5, false);
    assert_eq!(tail.next().await.unwrap().key.unwrap(), "k");
    assert_eq!(tail.next().await.unwrap().position, 6);
}

#[tokio::test]
async fn a_reader_resumes_the_same_value_but_never_another() {
    for (second_etag, expected) in [("a", Some("0123456789")), ("b", None)] {
        let whole = response(200, "etag: a\r\n", "0123456789");
        let headers = format!("etag: {second_etag}\r\ncontent-range: bytes 4-9/10\r\n");
        let rest = Step::Answer(response(206, &headers, "456789"));
        let servers = Servers::start([Step::Break(whole[..whole.len() - 6].into()), rest]).await;
        let mut reader = servers.client().reader("b", "k", None).await.unwrap().unwrap();
        let read = async {
            let mut bytes = Vec::new();
            while let Some(chunk) = reader.chunk().await.ok()? {
                bytes.extend(chunk);
            }
            String::from_utf8(bytes).ok()
        };
        assert_eq!(read.await.as_deref(), expected);
        assert_eq!(header(&servers.seen.lock()[1].head, "range"), Some("bytes=4-9"));
    }
}

#[tokio::test]
async fn awkward_keys_are_escaped_on_the_way_out_and_restored_on_the_way_back() {
    let xml = "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>false</IsTruncated>\
        <Contents><Key>a+b%2B%C3%A9</Key><Size>3</Size><ETag>&quot;e&quot;</ETag></Contents>\
        <CommonPrefixes><Prefix>c%20/</Prefix></CommonPrefixes></ListBucketResult>";
    let missing = answer(404, "<Error><Code>NoSuchKey</Code></Error>");
    let servers = Servers::start([missing, answer(200, xml)]).await;
    assert_eq!(servers.client().get("b", "../a b+é?").await, Ok(None));
    assert!(servers.seen.lock()[0].head.starts_with("GET /b/../a%20b%2B%C3%A9%3F "));
    let listing = servers.client().list("b", &ListOptions::default()).await.unwrap();
    assert_eq!((listing.objects[0].key.as_str(), listing.objects[0].etag.as_str()), ("a b+é", "e"));
    assert_eq!(listing.prefixes, ["c /"]);
    assert!(matches!(servers.client().delete("b", "").await, Err(Error::Invalid(_))));
}

#[tokio::test]
async fn a_range_that_ends_before_it_begins_does_not_get_the_whole_value() {
    let servers = Servers::start([answer(200, "the whole value")]).await;
    let span = shardwright_client::Span::From { first: 5, last: Some(4) };
    let outcome = servers.client().get_range("b", "k", span).await;
    assert!(matches!(outcome, Err(Error::Invalid(_))), "{outcome:?}");
}

#[tokio::test]
async fn a_key_has_one_server_for_all_clients_and_another_while_that_one_fails() {
    let servers = Servers::start([]).await;
    let server_of = async |client: &Client, key: &str| {
        servers.script.lock().push_back(answer(200, ""));
        client.get("b", key).await.unwrap();
        servers.seen.lock().last().unwrap().server
    };
    let [writer, reader] = [(); 2].map(|()| servers.client().routing_by_key());
    let mut used = [false; 2];
    for key in (0..40).map(|number| number.to_string()) {
        servers.script.lock().push_back(answer(200, ""));
        writer.put("b", &key, "value").await.unwrap();
        let written_at = servers.seen.lock().last().unwrap().server;
        assert_eq!(server_of(&reader, &key).await, written_at);
        used[written_at] = true;
    }
    assert_eq!(used, [true; 2]);

    let usual = server_of(&reader, "k").await;
    servers.script.lock().push_back(hang_up());
    assert_eq!(server_of(&reader, "k").await, 1 - usual);
    let returns = async {
        while server_of(&reader, "k").await != usual {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), returns).await.unwrap();
}

#[tokio::test]
async fn no_attempt_at_a_trim_reaches_beyond_the_end_of_the_log() {
    let lagging = Status { position: 4, ..Status::default() };
    let servers = Servers::start([
        answer(200, ""),
        answer(200, &serde_json::to_string(&lagging).unwrap()),
        answer(200, r#"{"position": 5, "op": "append"}"#),
        hang_up(),
        answer(200, ""),
    ])
    .await;
    servers.client().trim(1_000_000).await.unwrap();
    let seen = servers.seen.lock();
    let trims = seen.iter().filter_map(|seen| seen.head.strip_prefix("DELETE ")?.split(' ').next());
    assert_eq!(Vec::from_iter(trims), ["/shardwright/log?before=6"; 2]);
}

#[tokio::test]
async fn neither_a_drain_nor_its_cancellation_is_repeated_if_it_may_have_happened() {
    let servers = Servers::start([hang_up(), hang_up(), answer(204, "")]).await;
    assert!(servers.client().drain_set(1).await.unwrap_err().may_have_happened());
    assert!(servers.client().keep_set(1).await.unwrap_err().may_have_happened());
    assert_eq!(servers.requests(), 2);
}

#[tokio::test]
async fn a_part_waits_for_its_turn_at_a_healthy_server_but_not_for_ever() {
    let begun = "<R><Bucket>b</Bucket><Key>k</Key><UploadId>1</UploadId></R>";
    let late = Step::Late(config().timeout * 3 / 2, response(200, "etag: \"abc\"\r\n", ""));
    let servers = Servers::start([answer(200, begun), Step::Stall, late]).await;
    let retries = Retries { give_up_after: config().timeout * 2, ..Retries::default() };
    let client = Client::with_retries(&servers.addresses, &config(), retries).unwrap();
    let upload = client.begin_upload("b", "k", None).await.unwrap();
    assert_eq!(client.put_part(&upload, 1, "part").await.unwrap().etag, "abc");
    assert_eq!(servers.requests(), 3);
}

#[tokio::test]
async fn a_crowd_of_refused_requests_is_repeated_within_the_budget_and_a_failover_needs_none() {
    let servers = Servers::start((0..10_000).map(|_| slow_down())).await;
    let client = servers.client().giving_up_after(Duration::from_secs(1));
    let began = std::time::Instant::now();
    let refusals = futures::future::join_all((0..200).map(|_| client.get("b", "k"))).await;
    assert!(refusals.iter().all(|it| matches!(it, Err(Error::Overloaded(_)))));
    let allowed = 200 + 100 + began.elapsed().as_millis() as usize / 100;
    assert!(servers.requests() <= allowed, "{} attempts were made", servers.requests());

    // Time would earn only 20 tickets.
    let client = client.giving_up_after(Duration::from_secs(2));
    let failures = (0..50).map(|_| answer(503, "")).chain((0..50).map(|_| answer(200, "")));
    *servers.script.lock() = failures.collect();
    futures::future::try_join_all((0..50).map(|_| client.get("b", "k"))).await.unwrap();
}

#[tokio::test]
async fn a_strained_client_waits_longer_for_a_healthy_server() {
    let late = || Step::Late(config().timeout * 3 / 2, response(200, "", "value"));
    let servers = Servers::start([late(), late()]).await;
    let client = servers.client().giving_up_after(config().timeout * 3 / 2);
    assert_eq!(client.get("b", "k").await.unwrap().unwrap().bytes, "value");
    assert_eq!(servers.requests(), 2, "only the first attempt is given up");
}

#[tokio::test]
async fn after_a_slow_down_a_body_is_sent_only_once_it_is_asked_for() {
    const BYTES: usize = 100_000;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let retries = Retries { repeat_overwrites: true, ..Retries::default() };
    let address = listener.local_addr().unwrap().to_string();
    let client = Client::with_retries(&[address], &config(), retries).unwrap();
    let level = "x-shardwright-level: 13\r\n";
    let refusal = response(503, level, "<Error><Code>SlowDown</Code></Error>");
    let next_head = async |stream: &mut BufReader<TcpStream>| {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            assert!(stream.read_line(&mut head).await.unwrap() > 0);
        }
        head
    };
    let serve = async {
        let mut stream = BufReader::new(listener.accept().await.unwrap().0);
        assert!(next_head(&mut stream).await.contains("/shardwright/health"));
        stream.write_all(response(200, level, "").as_bytes()).await.unwrap();
        assert_eq!(header(&next_head(&mut stream).await, "expect"), None);
        stream.read_exact(&mut [0; BYTES]).await.unwrap();
        stream.write_all(refusal.as_bytes()).await.unwrap();

        assert_eq!(header(&next_head(&mut stream).await, "expect"), Some("100-continue"));
        stream.write_all(refusal.as_bytes()).await.unwrap();
        assert_eq!(stream.read_to_end(&mut Vec::new()).await.unwrap(), 0, "no body was sent");

        let (mut stream, mut body) =
            (BufReader::new(listener.accept().await.unwrap().0), [0; BYTES]);
        next_head(&mut stream).await;
        stream.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await.unwrap();
        stream.read_exact(&mut body).await.unwrap();
        assert!(body == [7; BYTES]);
        stream.write_all(response(200, level, "").as_bytes()).await.unwrap();
    };
    tokio::join!(client.put("b", "k", vec![7; BYTES]), serve).0.unwrap();
}

#[tokio::test]
async fn a_steering_client_asks_first_though_only_one_server_of_many_has_refused() {
    let level = "x-shardwright-level: 13\r\n";
    let refusal = response(503, level, "<Error><Code>SlowDown</Code></Error>");
    let mut servers = Servers::start([Step::Answer(refusal), answer(200, "")]).await;
    servers.add(7).await;
    let retries = Retries { repeat_overwrites: true, ..Retries::default() };
    let client = Client::with_retries(&servers.addresses, &config(), retries).unwrap();
    client.routing_by_key().put("b", "k", vec![7; 100_000]).await.unwrap();
    let asked =
        Vec::from_iter(servers.seen.lock().iter().map(|it| header(&it.head, "expect").is_some()));
    assert_eq!(asked, [false, true]);
}
