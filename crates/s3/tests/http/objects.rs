//! Putting, reading and deleting objects.

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use shardwright_api::Error;

use crate::client::{Server, request};

const DIGITS: &str = "123456789";
const TAG: &str = "\"25f9e794323b453885f5181f1b624d0b\"";
const OTHER_TAG: &str = "\"00000000000000000000000000000000\"";

fn with_digits() -> Server {
    let server = Server::start();
    server.send(request("PUT /pail/a").body(DIGITS)).expect(200);
    server
}

#[test]
fn an_object_comes_back_with_its_headers_and_position() {
    let server = Server::start();
    let kept = [("content-type", "a/b"), ("cache-control", "no-store"), ("x-amz-meta-by", "Zoë")];
    let put = kept.iter().fold(request("PUT /pail/a%20b//c+d"), |put, (n, v)| put.header(n, v));
    let put = server.send(put.body(DIGITS)).expect(200);
    assert_eq!([&put.headers["etag"], &put.headers["x-shardwright-position"]], [TAG, "2"]);

    for (method, body) in [("GET", DIGITS), ("HEAD", "")] {
        let read = server.send(request(&format!("{method} /pail/a%20b//c%2Bd"))).expect(200);
        let made = [("etag", TAG), ("content-length", "9"), ("x-shardwright-position", "2")];
        kept.iter().chain(&made).for_each(|(name, value)| assert_eq!(read.headers[*name], *value));
        assert_eq!(read.headers["last-modified"], "Fri, 01 Jan 2021 00:00:00 GMT");
        assert_eq!(read.text(), body);
    }
    let renamed = server.send(request("GET /pail/a%20b//c+d?response-content-type=x%2Fy"));
    assert_eq!(renamed.headers["content-type"], "x/y");

    let delete = server.send(request("DELETE /pail/a%20b//c+d")).expect(204);
    assert_eq!(delete.headers["x-shardwright-position"], "3");
    server.refuses(request("GET /pail/a%20b//c+d"), 404, "NoSuchKey");
    server.refuses(request("PUT /none/a"), 404, "NoSuchBucket");
}

#[test]
fn values_of_any_size_come_back_identical() {
    let server = Server::start();
    for size in [0, 1, 65_537, 20 << 20] {
        let mut value = vec![0u8; size];
        StdRng::seed_from_u64(size as u64).fill_bytes(&mut value);
        for put in [
            request("PUT /pail/a").body(&value),
            request("PUT /pail/b").body(&value).without("x-amz-content-sha256"),
        ] {
            let get = request(&put.line.replace("PUT", "GET"));
            server.send(put).expect(200);
            assert!(server.send(get).expect(200).body == value, "{size} bytes");
        }
    }
}

#[test]
fn ranges() {
    let server = with_digits();
    let get = |range| server.send(request("GET /pail/a").header("range", range));
    for (range, body, described) in [
        ("bytes=1-2", "23", "bytes 1-2/9"),
        ("bytes=7-", "89", "bytes 7-8/9"),
        ("bytes=-3", "789", "bytes 6-8/9"),
        ("bytes=0-18446744073709551615", DIGITS, "bytes 0-8/9"),
    ] {
        let part = get(range).expect(206);
        assert_eq!([&part.text(), &part.headers["content-range"]], [body, described]);
    }
    for senseless in ["bytes=3-1", "bytes=0-1,4-5", "lines=1-2"] {
        assert_eq!(get(senseless).expect(200).text(), DIGITS);
    }
    assert_eq!(
        get("bytes=9-").expect_error(416, "InvalidRange").headers["content-range"],
        "bytes */9"
    );
    let head = server.send(request("HEAD /pail/a").header("range", "bytes=1-2")).expect(206);
    assert_eq!(head.headers["content-length"], "2");
}

#[test]
fn conditional_reads() {
    let server = with_digits();
    let (before, then) = ("Thu, 31 Dec 2020 23:59:59 GMT", "Fri, 01 Jan 2021 00:00:00 GMT");
    let weak_list = format!("{OTHER_TAG}, W/{TAG}");
    let cases: [(&[(&str, &str)], u16); 14] = [
        (&[("if-match", TAG)], 200),
        (&[("if-match", &weak_list)], 412),
        (&[("if-none-match", &weak_list)], 304),
        (&[("if-none-match", "*")], 304),
        (&[("if-none-match", OTHER_TAG), ("if-modified-since", then)], 200),
        (&[("if-modified-since", then)], 304),
        (&[("if-modified-since", before)], 200),
        (&[("if-unmodified-since", then)], 200),
        (&[("if-unmodified-since", before)], 412),
        (&[("if-unmodified-since", before), ("if-match", TAG)], 200),
        (&[("if-match", OTHER_TAG), ("range", "bytes=99-")], 412),
        (&[("if-range", TAG), ("range", "bytes=1-")], 206),
        (&[("if-range", OTHER_TAG), ("range", "bytes=1-")], 200),
        (&[("if-range", then), ("range", "bytes=1-")], 200),
    ];
    for (headers, status) in cases {
        for line in ["GET /pail/a", "HEAD /pail/a"] {
            let read = headers.iter().fold(request(line), |read, (n, v)| read.header(n, v));
            assert_eq!(server.send(read).status, status, "{line} {headers:?}");
        }
    }
}

#[test]
fn conditional_writes() {
    let server = with_digits();
    let put = |name, value: &str| request("PUT /pail/a").body(DIGITS).header(name, value);
    let delete = |tag| request("DELETE /pail/a").header("if-match", tag);
    for refused in [
        put("if-none-match", "*"),
        put("if-match", OTHER_TAG),
        put("if-match", "junk"),
        delete(OTHER_TAG),
    ] {
        server.refuses(refused, 412, "PreconditionFailed");
    }
    server.send(put("if-match", &format!("{OTHER_TAG}, {TAG}"))).expect(200);
    server.send(delete(TAG)).expect(204);
    server.refuses(put("if-match", "*"), 412, "PreconditionFailed");
    server.send(put("if-none-match", "*")).expect(200);
}

#[test]
fn failures_of_the_service_are_never_a_4xx() {
    let server = with_digits();
    for (failure, status, code) in [
        (Error::Overloaded, 503, "SlowDown"),
        (Error::Unavailable("no leader".into()), 503, "ServiceUnavailable"),
        (Error::Full, 507, "InsufficientStorage"),
        (Error::IndexFull, 507, "InsufficientStorage"),
        (Error::LogFull, 507, "InsufficientStorage"),
        (Error::TooManyDeletes, 507, "InsufficientStorage"),
    ] {
        server.memory.state.lock().failure = Some(failure.clone());
        for line in ["PUT /pail/a", "GET /pail/a", "PUT /other", "POST /shardwright/log"] {
            let answer = server.send(request(line)).expect_error(status, code);
            assert!(answer.text().contains(&failure.to_string()));
        }
        server.send(request("GET /shardwright/health").anonymous()).expect(503);
    }
}

#[test]
fn a_failed_download_is_cut_short() {
    let server = with_digits();
    server.memory.state.lock().cut_downloads = true;
    let mut connection = server.connect();
    connection.write(&request("GET /pail/a").bytes());
    let received = String::from_utf8(connection.rest()).unwrap();
    assert!(received.is_empty() || received.contains("content-length: 9\r\n"), "{received}");
    assert!(!received.ends_with(DIGITS));
}
