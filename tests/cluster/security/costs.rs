//! What a stranger, or one customer, can make a server keep or charge to another.

use aws_sigv4::sign::v4::calculate_signature;
use base64::prelude::*;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use shardwright_api::{CredentialKind, Grant, NewCredential, Right};
use shardwright_client::Config;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::forms;
use super::temporary_keys::{Temporary, at, parent};
use crate::exhaustion::{allow_many_sockets, peak_memory_bytes};
use crate::harness::{BUCKET, Cluster, KIB, MIB, PATIENCE, Request};

/// The same terms under another id, as a parent can derive them by itself.
fn renamed(model: &Temporary, parent: &Config, id: &str) -> Temporary {
    let terms = BASE64_URL_SAFE_NO_PAD.decode(&model.token["sws_".len()..]).unwrap();
    let length = match id.len() {
        short @ ..128 => vec![short as u8],
        long => vec![long as u8 | 128, (long >> 7) as u8],
    };
    let terms = [&length, id.as_bytes(), &terms[1 + usize::from(terms[0])..]].concat();
    let token = format!("sws_{}", BASE64_URL_SAFE_NO_PAD.encode(terms));
    let mac = calculate_signature(format!("temporary key {}", parent.secret_key), token.as_bytes());
    let byte = |at: usize| u8::from_str_radix(&mac[2 * at..][..2], 16).unwrap();
    let secret_key = BASE64_STANDARD.encode(Vec::from_iter((0..30).map(byte)));
    Temporary { key: Config { access_key: id.into(), secret_key, ..parent.clone() }, token }
}

/// A put that is shorter than it says.
fn cut_short(cluster: &Cluster) -> Request {
    Request::new("PUT", &at(cluster, 0, "cut"))
        .header("x-amz-decoded-content-length: 2")
        .chunked("x")
}

#[tokio::test]
async fn temporary_keys_whose_uploads_have_failed_are_not_kept() {
    let cluster = Cluster::new(1).await;
    let parent = parent(&cluster).await;
    let model = Temporary::new(&cluster, &parent, "s3:*", "").await;
    let mut socket = TcpStream::connect(cluster.endpoint(0)).await.unwrap();
    let mut fail = async |numbers: std::ops::Range<usize>| {
        for number in numbers {
            let Temporary { key, token } = renamed(&model, &parent, &format!("{number:012000}"));
            let put = cut_short(&cluster).header(&format!("x-amz-security-token: {token}"));
            let put = put.signed(&key).head(1).replace("connection: close\r\n", "") + "x";
            socket.write_all(put.as_bytes()).await.unwrap();
            let mut answer = Vec::new();
            while !answer.ends_with(b"</Error>") {
                assert!(socket.read_buf(&mut answer).await.unwrap() > 0);
            }
            assert!(String::from_utf8(answer).unwrap().contains("IncompleteBody"));
        }
        peak_memory_bytes(&cluster)
    };
    let before_bytes = fail(0..200).await;
    let grown_bytes = fail(200..5200).await - before_bytes;
    assert!(grown_bytes < 30 * MIB, "ids of 57 MiB have taken {} MiB", grown_bytes / MIB);
}

#[tokio::test]
async fn a_temporary_key_with_anothers_id_does_not_get_that_ones_uploads_refused() {
    let cluster = &Cluster::new(1).await;
    let (customer, victim) = (parent(cluster).await, parent(cluster).await);
    let model = Temporary::new(cluster, &customer, "s3:*", "").await;
    let borrower = renamed(&model, &customer, &victim.access_key);
    let answers = stream::repeat_with(|| borrower.send(cut_short(cluster))).buffer_unordered(200);
    let mut answers = answers.map(|(status, _)| assert!(matches!(status, 400 | 503)));
    // By then the borrower has a crowd, and has used up its passes.
    answers.by_ref().take(500).count().await;
    let put = |number: u32| {
        let put = Request::new("PUT", &at(cluster, 0, &number.to_string())).chunked("segment");
        put.signed(&victim).send()
    };
    tokio::select! {
        _ = answers.count() => {}
        stored = join_all((0..20).map(put)) => assert!(stored.iter().all(|it| it.0 == 200), "{stored:?}"),
    }
}

#[tokio::test]
async fn thousands_of_writes_of_one_key_with_a_forged_token_hold_up_no_encoder() {
    allow_many_sockets();
    let mut cluster = Cluster::new(1).await;
    let mut sockets = Vec::new();
    for _ in 0..6000 {
        sockets.push(TcpStream::connect(cluster.endpoint(0)).await.unwrap());
    }
    let forged = Request::new("PUT", &at(&cluster, 0, "k")).header("authorization: Bearer swt_x");
    let forged = forged.head(1) + "x";
    cluster.pause(&[0]);
    for socket in &mut sockets {
        socket.write_all(forged.as_bytes()).await.unwrap();
    }
    cluster.resume(&[0]);
    let grant = Grant {
        right: Right::Write,
        buckets: Some([BUCKET.into()].into()),
        prefix: Some("".into()),
    };
    let token = NewCredential::new(CredentialKind::Token, grant);
    let token = cluster.client().create_credential(&token).await.unwrap().secret.0;
    let put = Request::new("PUT", &at(&cluster, 0, "1.ts")).chunked("segment");
    let put = put.header(&format!("authorization: Bearer {token}"));
    let stored = timeout(PATIENCE, put.send()).await.expect("the encoder is held up");
    assert_eq!(stored.0, 200, "{}", stored.1);
}

#[tokio::test]
async fn forged_playlists_that_wait_for_forged_segments_cost_little() {
    allow_many_sockets();
    // The same bytes cost this much if nothing waits: the playlists then have another token.
    let mut user_ticks = Vec::new();
    for playlists_token in ["other", "forged"] {
        let (cluster, mut sockets) = (Cluster::new(1).await, Vec::new());
        for (name, token) in [("a.ts", "forged"), ("a.m3u8", playlists_token)] {
            for number in 0..500 {
                let url = at(&cluster, 0, &format!("{}{number:03}/{name}", "d".repeat(30_000)));
                let put =
                    Request::new("PUT", &url).header(&format!("authorization: Bearer {token}"));
                let mut socket = TcpStream::connect(cluster.endpoint(0)).await.unwrap();
                socket.write_all(put.head(1).as_bytes()).await.unwrap();
                sockets.push(socket);
            }
        }
        for socket in &mut sockets {
            _ = socket.read(&mut [0]).await;
        }
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", cluster.pid(0))).unwrap();
        user_ticks.push(stat.split(' ').nth(13).unwrap().parse::<u64>().unwrap());
    }
    assert!(user_ticks[1] < 200 + 3 * user_ticks[0], "{user_ticks:?} hundredths of a second");
}

#[tokio::test]
async fn long_heads_count_against_their_own_credential_once_they_are_authorised() {
    allow_many_sockets();
    let cluster = Cluster::new(1).await;
    let (customer, padding) = (parent(&cluster).await, format!("x-pad: {}", "p".repeat(29_000)));
    let put = Request::new("PUT", &at(&cluster, 0, "k")).header(&padding).signed(&customer);
    let head = put.header("expect: 100-continue").head(1);
    let mut taken = Vec::new();
    loop {
        let (mut socket, mut status) =
            (TcpStream::connect(cluster.endpoint(0)).await.unwrap(), [0; 12]);
        socket.write_all(head.as_bytes()).await.unwrap();
        socket.read_exact(&mut status).await.unwrap();
        match &status {
            b"HTTP/1.1 100" => taken.push(socket),
            _ => break assert_eq!(&status, b"HTTP/1.1 503"),
        }
    }
    assert!((100..800).contains(&taken.len()), "{} heads are kept", taken.len());
    let others = Request::new("PUT", &at(&cluster, 0, "k")).header(&padding).chunked("x");
    assert_eq!(others.signed(&cluster.credentials()).send().await.0, 200);
}

#[tokio::test]
async fn a_filter_or_a_list_of_signed_headers_that_nothing_could_match_is_refused() {
    let cluster = Cluster::new(1).await;
    let url = format!("http://{}/shardwright/log?bucket={BUCKET}&prefix=", cluster.endpoint(0));
    for (bytes, status) in [(1024, 200), (1025, 400)] {
        let read = Request::get(&(url.clone() + &"p".repeat(bytes))).signed(&cluster.credentials());
        assert_eq!(read.send().await.0, status);
    }
    let head = Request::get(&at(&cluster, 0, "k")).signed(&cluster.credentials()).head(0);
    let names: String = (0..100).map(|number| format!("{number};")).collect();
    let head = head.replace("SignedHeaders=", &format!("SignedHeaders={names}"));
    let (mut socket, mut answer) =
        (TcpStream::connect(cluster.endpoint(0)).await.unwrap(), String::new());
    socket.write_all(head.as_bytes()).await.unwrap();
    socket.read_to_string(&mut answer).await.unwrap();
    assert!(answer.contains("lists more headers than"), "{answer}");
}

#[tokio::test]
async fn large_requests_that_name_an_unknown_key_wait_in_bounded_memory() {
    allow_many_sockets();
    let mut cluster = Cluster::new(3).await;
    // Without a majority, nobody can say that there is no such key.
    cluster.kill(&[1, 2]);
    let (cluster, long) = (&cluster, &"v".repeat(19_000));
    let fields = [
        ("key", "a"),
        ("AWSAccessKeyId", "NONE"),
        ("policy", "e30="),
        ("signature", "x"),
        ("x-amz-meta-a", long),
    ];
    let body = forms::body(&fields, "filename=a", &"x".repeat(44 * KIB));
    let post = Request::new("POST", &format!("http://{}/{BUCKET}", cluster.endpoint(0)));
    let unknown = Config { access_key: "NONE".into(), ..cluster.credentials() };
    let put = |query: &str| Request::new("PUT", &at(cluster, 0, &format!("a?{query}")));
    let requests = [
        post.header(forms::CONTENT_TYPE).head(body.len()) + &body,
        put("").header(&format!("cookie: {long}{}", &long[..11_000])).signed(&unknown).head(1)
            + "x",
        put(&"a=b&".repeat(1000)).signed(&unknown).head(1) + "x",
    ];
    let before_bytes = peak_memory_bytes(cluster);
    for request in requests {
        let mut sockets = Vec::new();
        for _ in 0..3000 {
            let mut socket = TcpStream::connect(cluster.endpoint(0)).await.unwrap();
            socket.write_all(request.as_bytes()).await.unwrap();
            sockets.push(socket);
        }
        // Those that may not wait are refused first.
        let answers = sockets.iter_mut().map(|socket| socket.read_u8());
        FuturesUnordered::from_iter(answers).take(2000).count().await;
        let grown_bytes = peak_memory_bytes(cluster) - before_bytes;
        assert!(grown_bytes < 170 * MIB, "{request:.40} took {} MiB", grown_bytes / MIB);
        println!("{request:.20} took {} MiB", grown_bytes / MIB);
    }
}

#[tokio::test]
async fn forms_of_many_fields_that_stop_before_their_file_take_no_more_memory_than_those_of_one() {
    allow_many_sockets();
    let names = Vec::from_iter((0..330).map(|number| number.to_string()));
    let (many, long) = (Vec::from_iter(names.iter().map(|it| (&**it, "v"))), "v".repeat(18_000));
    let mut grown_bytes = Vec::new();
    for fields in [&[("key", &*long)][..], &many] {
        let cluster = &Cluster::new(1).await;
        let (body, before_bytes) =
            (forms::body(fields, "filename=a", ""), peak_memory_bytes(cluster));
        let post = Request::new("POST", &format!("http://{}/{BUCKET}", cluster.endpoint(0)));
        let start = post.header(forms::CONTENT_TYPE).head(body.len()) + &body[..18_000];
        let mut sockets = Vec::new();
        for count in 1..=2000 {
            let mut socket = TcpStream::connect(cluster.endpoint(0)).await.unwrap();
            socket.write_all(start.as_bytes()).await.unwrap();
            sockets.push(socket);
            if count % 100 == 0 {
                cluster.client().put(BUCKET, "key", "").await.unwrap();
            }
        }
        grown_bytes.push(peak_memory_bytes(cluster) - before_bytes);
    }
    assert!(grown_bytes[1] < grown_bytes[0] + 25 * MIB, "{grown_bytes:?}");
}

#[tokio::test]
async fn forms_with_large_heads_wait_for_their_fields_only_while_there_is_room() {
    allow_many_sockets();
    let cluster = &Cluster::new(1).await;
    let post = Request::new("POST", &format!("http://{}/{BUCKET}", cluster.endpoint(0)));
    let post = post.header(forms::CONTENT_TYPE).header(&format!("cookie: {}", "v".repeat(28_000)));
    let (start, mut sockets) = (post.head(1000) + "--", Vec::new());
    for _ in 0..1500 {
        let mut socket = TcpStream::connect(cluster.endpoint(0)).await.unwrap();
        socket.write_all(start.as_bytes()).await.unwrap();
        sockets.push(socket);
    }
    let is_refused = async |socket: &mut TcpStream| {
        let mut status = [0; 12];
        socket.read_exact(&mut status).await.is_ok() && &status == b"HTTP/1.1 503"
    };
    let answers = FuturesUnordered::from_iter(sockets.iter_mut().map(is_refused));
    assert!(answers.take(500).all(async |it| it).await);
    cluster.client().put(BUCKET, "key", "").await.unwrap();
}

#[tokio::test]
async fn a_query_and_a_signatures_scope_have_limits() {
    let cluster = &Cluster::new(1).await;
    for (parameters, region_bytes, status) in [(256, 200, 404), (257, 200, 400), (256, 300, 400)] {
        let query = String::from_iter((0..parameters).map(|number| format!("&p{number}=v")));
        let key = Config { region: "r".repeat(region_bytes), ..cluster.credentials() };
        let get = Request::get(&at(cluster, 0, &format!("missing?{}", &query[1..])));
        assert_eq!(get.signed(&key).send().await.0, status, "{parameters} {region_bytes}");
    }
}
