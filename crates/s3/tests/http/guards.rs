//! Requests that are forged, damaged or ask for what is not here. None may write anything.

use shardwright_s3::Limits;

use crate::client::{Request, Server, request};

const DIGITS: &str = "123456789";
const CHUNKS: &[&str] = &["1234", "56789"];
const CRC32: (&str, &str) = ("x-amz-checksum-crc32", "y/Q5Jg==");
/// The published check values of each algorithm for [`DIGITS`].
const CHECKSUMS: [(&str, &str); 5] = [
    CRC32,
    ("x-amz-checksum-crc32c", "4waSgw=="),
    ("x-amz-checksum-crc64nvme", "rosUhgp5mIg="),
    ("x-amz-checksum-sha1", "98O8HYCOBHMq32eZZczDTKeuNEE="),
    ("x-amz-checksum-sha256", "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU="),
];

fn put() -> Request {
    request("PUT /pail/a").body(DIGITS)
}

fn edit_body(request: Request, edit: impl FnOnce(&str) -> String) -> Request {
    let body = edit(str::from_utf8(&request.body).unwrap());
    request.swap_body(body)
}

#[test]
fn a_signature_binds_the_whole_head() {
    let server = Server::start();
    let (mut wrong_secret, mut moved) = (put(), put().signed());
    wrong_secret.secret = "guess";
    moved.line = "PUT /pail/b".into();
    let retyped = put().header("content-type", "a/b").signed().header("content-type", "c/d");
    let unsigned = put().signed().header("x-amz-content-sha256", "UNSIGNED-PAYLOAD");
    let stripped = put().header("if-none-match", "*").signed().without("if-none-match");
    for forged in [wrong_secret, moved, retyped, unsigned, stripped] {
        server.refuses(forged, 403, "SignatureDoesNotMatch");
    }
    let stranger = put().signed().headers["authorization"].replace("=key/", "=who/");
    server.refuses(put().signed().header("authorization", stranger), 403, "InvalidAccessKeyId");
    server.refuses(put().anonymous(), 403, "AccessDenied");
    for minutes in [-16, 16] {
        server.refuses(put().at(minutes), 403, "RequestTimeTooSkewed");
    }
    assert_eq!(server.memory.state.lock().uploads_begun, 0);
}

#[test]
fn unsigned_amz_headers_are_refused() {
    let server = Server::start();
    server.refuses(put().signed().header("x-amz-meta-added", "1"), 403, "AccessDenied");
    server.refuses(put().presigned(60).header("x-amz-meta-added", "1"), 403, "AccessDenied");
    server.refuses(put().without("host").signed().header("host", "test"), 403, "AccessDenied");
}

#[test]
fn signature_version_2_is_refused() {
    let server = Server::start();
    server.refuses(
        put().header("authorization", "AWS key:c2ln").anonymous(),
        400,
        "InvalidRequest",
    );
    let url = request("PUT /pail/a?AWSAccessKeyId=key&Expires=9999999999&Signature=c2ln");
    server.refuses(url.anonymous(), 400, "InvalidRequest");
}

#[test]
fn presigned_urls_work_until_they_expire() {
    let server = Server::start();
    server.send(put().at(-60).presigned(7200)).expect(200);
    server.send(request("GET /").presigned(60)).expect(200);
    server.refuses(put().at(-2).presigned(60), 403, "AccessDenied");
    server.refuses(put().presigned(700_000), 403, "AccessDenied");
    let mut extended = put().presigned(60);
    extended.line = extended.line.replace("Expires=60", "Expires=61");
    server.refuses(extended, 403, "SignatureDoesNotMatch");
}

#[test]
fn a_presigned_url_binds_the_body_whose_hash_it_names() {
    let server = Server::start();
    let hash = &put().headers["x-amz-content-sha256"];
    let url = put().presigned_with_hash(60, Some(hash));
    server.refuses(url.clone().swap_body("123456780"), 400, "XAmzContentSHA256Mismatch");
    server.send(url.swap_body(DIGITS)).expect(200);
}

#[test]
fn a_body_must_have_its_signed_hash() {
    let server = Server::start();
    for line in ["PUT /pail/a", "POST /shardwright/log", "PUT /tub", "DELETE /pail/a"] {
        for other in ["", "123456780"] {
            let swapped = request(line).body(DIGITS).signed().swap_body(other);
            server.refuses(swapped, 400, "XAmzContentSHA256Mismatch");
        }
    }
}

#[test]
fn an_undeclared_hash_is_checked_before_the_service_hears_anything() {
    let server = Server::within(Limits { held_body_bytes: 9, ..Limits::default() });
    let undeclared = |body| put().body(body).without("x-amz-content-sha256").signed();
    server.refuses(undeclared(DIGITS).swap_body("123456780"), 403, "SignatureDoesNotMatch");
    server.refuses(undeclared("").swap_body(DIGITS), 403, "SignatureDoesNotMatch");
    server.refuses(undeclared("1234567890"), 400, "EntityTooLarge");
    assert_eq!(server.memory.state.lock().uploads_begun, 0);
    // More often than the budget would allow, had it not been given back.
    for _ in 0..10 {
        server.send(undeclared(DIGITS)).expect(200);
    }
}

#[test]
fn checksums_are_verified_in_headers_and_trailers() {
    let server = Server::start();
    for (name, value) in CHECKSUMS {
        let variants = |chunks: &[&str]| {
            let plain = put().body(chunks.concat()).header(name, value);
            let chunked = |sign| put().chunked(chunks, sign, Some((name, value)));
            [plain, chunked(false), chunked(true)]
        };
        for right in variants(CHUNKS) {
            assert_eq!(server.send(right).expect(200).headers[name], value);
            let read = server.send(request("GET /pail/a"));
            assert_eq!((&*read.text(), read.headers.get("content-encoding")), (DIGITS, None));
        }
        for wrong in variants(&["1234", "56780"]) {
            server.refuses(wrong, 400, "BadDigest");
        }
    }
    let with_md5 = put().header("content-md5", "JfnnlDI7RTiF9RgfG2JNCw==");
    server.send(with_md5.clone()).expect(200);
    server.refuses(with_md5.body("other"), 400, "BadDigest");
    server.refuses(put().header("content-md5", "c2hvcnQ="), 400, "InvalidDigest");
}

#[test]
fn a_chunked_body_cannot_be_removed_or_cut() {
    let server = Server::start();
    for (sign, trailer) in [(true, None), (true, Some(CRC32)), (false, Some(CRC32))] {
        let whole = put().chunked(CHUNKS, sign, trailer);
        server.refuses(whole.clone().swap_body(""), 400, "IncompleteBody");
        // Only the final line ends are dispensable.
        for length in 0..whole.body.trim_ascii_end().len() {
            let answer = server.send(whole.clone().swap_body(&whole.body[..length]));
            assert!(matches!(answer.status, 400 | 403), "cut to {length}: {}", answer.status);
        }
    }
    assert_eq!(server.position(), 1);
}

#[test]
fn signed_chunks_cannot_be_altered() {
    let server = Server::start();
    let signed = put().chunked(CHUNKS, true, Some(CRC32));
    let edits: [fn(&str) -> String; 4] = [
        |body| body.replace("\n1234\r", "\n1235\r"),
        |body| body.split_once("\n1234\r\n").unwrap().1.to_owned(),
        |_| "9\r\n123456789\r\n0\r\n\r\n".to_owned(),
        |body| body.split_once("x-amz-trailer-signature").unwrap().0.to_owned(),
    ];
    for edit in edits {
        server.refuses(edit_body(signed.clone(), edit), 403, "SignatureDoesNotMatch");
    }
    server.send(put().chunked(CHUNKS, true, None)).expect(200);
}

#[test]
fn declared_lengths_are_enforced() {
    let server = Server::start();
    let declared = |length| put().header("x-amz-decoded-content-length", length);
    server.refuses(declared(10u64).chunked(CHUNKS, true, None), 400, "IncompleteBody");
    server.refuses(declared(8).chunked(CHUNKS, false, None), 400, "InvalidRequest");
    server.refuses(declared((5 << 30) + 1).chunked(CHUNKS, false, None), 400, "EntityTooLarge");
    server.refuses(put().body("").without("content-length"), 411, "MissingContentLength");
}

#[test]
fn a_part_or_an_append_that_states_no_length_is_not_stored_as_empty() {
    let server = Server::start();
    for line in ["POST /shardwright/log", "PUT /pail/a?partNumber=1&uploadId=0000000000000001"] {
        let unsized_write = request(line).body("").without("content-length");
        server.refuses(unsized_write, 411, "MissingContentLength");
    }
}

#[test]
fn a_body_of_unknown_length_is_limited_as_it_arrives() {
    let server = Server::within(Limits { value_bytes: 9, ..Limits::default() });
    for header in ["x-amz-content-sha256", "none"] {
        let streamed = |value: &str| {
            let signed = put().body(value).without(header).signed();
            let framed = signed.swap_body(format!("{:x}\r\n{value}\r\n0\r\n\r\n", value.len()));
            framed.without("content-length").header("transfer-encoding", "chunked")
        };
        server.send(streamed(DIGITS)).expect(200);
        assert_eq!(server.send(request("GET /pail/a")).text(), DIGITS);
        server.refuses(streamed("1234567890"), 400, "EntityTooLarge");
    }
}

#[test]
fn keys_and_metadata_are_limited() {
    let server = Server::start();
    let keyed = |length| request(&format!("PUT /pail/{}", "k".repeat(length)));
    let described = |length| put().header("x-amz-meta-m", "v".repeat(length));
    server.send(keyed(1024)).expect(200);
    server.send(described(2047)).expect(200);
    server.refuses(keyed(1025), 400, "KeyTooLongError");
    server.refuses(described(2048), 400, "MetadataTooLarge");
    server.refuses(put().header("cache-control", "c".repeat(9000)), 400, "MetadataTooLarge");
    server.refuses(request("PUT /pail/%FF"), 400, "InvalidURI");
}

#[test]
fn what_is_unsupported_is_never_ignored() {
    let server = Server::start();
    for line in [
        "POST /pail/a?tagging",
        "PUT /pail/a?encryption",
        "PUT /pail/a?partNumber=1",
        "POST /pail/a?restore",
        "DELETE /pail?website",
        "DELETE /pail?inventedNextYear",
        "PUT /tub?replication",
        "GET /pail?versions&list-type=2",
        "GET /shardwright/log?op=put",
    ] {
        server.refuses(request(line), 501, "NotImplemented");
    }
    for (name, value) in [
        ("x-amz-copy-source-range", "bytes=0-1"),
        ("x-amz-server-side-encryption", "AES256"),
        ("x-amz-website-redirect-location", "/b"),
        ("x-amz-object-lock-next-year", "ON"),
        ("x-amz-acl", "public-read"),
        ("x-amz-storage-class", "GLACIER"),
        ("x-amz-write-offset-bytes", "9"),
        ("x-amz-checksum-blake9", "AAAAAAAAAAA="),
        ("x-amz-trailer", "x-amz-checksum-blake9"),
        ("x-amz-if-match-size", "9"),
        ("if-unmodified-since", "Fri, 01 Jan 2021 00:00:00 GMT"),
        ("content-range", "bytes 0-8/99"),
    ] {
        for line in ["PUT /pail/a", "POST /shardwright/log"] {
            server.refuses(request(line).header(name, value), 501, "NotImplemented");
        }
    }
    let tagged_append = request("POST /shardwright/log").header("x-amz-tagging", "a=b");
    server.refuses(tagged_append, 501, "NotImplemented");
}

#[test]
fn a_transfer_coding_that_is_not_undone_is_refused() {
    let coded =
        put().header("x-amz-content-sha256", "UNSIGNED-PAYLOAD").swap_body("1\r\nz\r\n0\r\n\r\n");
    let coded = coded.without("content-length").header("transfer-encoding", "gzip, chunked");
    Server::start().refuses(coded, 501, "NotImplemented");
}

#[test]
fn a_write_that_cannot_keep_to_a_lease_is_refused() {
    let server = Server::start();
    server.send(request("PUT /pail/a").body("value")).expect(200);
    server.send(request("PUT /tub")).expect(200);
    let leased = |line| request(line).header("x-shardwright-lease", "0000000000000001");
    let part = "PUT /pail/b?partNumber=1&uploadId=0000000000000002";
    for write in [
        leased("POST /pail?delete").body("<Delete><Object><Key>a</Key></Object></Delete>"),
        leased("DELETE /tub"),
        leased("PUT /pail?acl").header("x-amz-acl", "public-read"),
        leased("POST /shardwright/log").body("value"),
        leased("DELETE /shardwright/log?before=2"),
        leased("DELETE /pail/b?uploadId=0000000000000002"),
        leased(part).body("value"),
        leased(part).header("x-amz-copy-source", "pail/a"),
    ] {
        server.refuses(write, 501, "NotImplemented");
    }
    for honoured in [
        leased("GET /pail/a"),
        leased("PUT /pail/b"),
        leased("PUT /pail/b").header("x-amz-copy-source", "pail/a"),
    ] {
        server.send(honoured).expect(200);
    }
}
