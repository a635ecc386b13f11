//! Tokens and anonymous clients at the edges of what they may do.

use std::net::Shutdown;
use std::sync::Arc;
use std::time::Duration;

use hmac::{Hmac, KeyInit, Mac};
use serde_json::json;
use sha2::Sha256;
use shardwright_api::{Acl, Grant, Right, Secret, Terms, token_id};
use socket2::SockRef;

use crate::client::{Request, Server, request};

/// Makes `pail` a bucket that got the ACL `public-read` from an earlier release.
pub fn open_by_acl(server: &Server) {
    let mut state = server.memory.state.lock();
    Arc::make_mut(state.configs.entry("pail".into()).or_default()).acl = Acl::Open;
}

pub fn set_acl(server: &Server, acl: &str) {
    server.send(request("PUT /pail?acl").header("x-amz-acl", acl)).expect(200);
}

/// Makes requests with a token that may write under `live/` in `pail`.
pub fn encoder(server: &Server) -> impl Fn(&str) -> Request + use<> {
    let grant = json!({ "right": "write", "buckets": ["pail"], "prefix": "live/" });
    let wanted = json!({ "kind": "token", "grant": grant }).to_string();
    let made = server.send(request("POST /shardwright/keys").body(wanted)).expect(200).json();
    let bearer = format!("Bearer {}", made["secret"].as_str().unwrap());
    move |line| {
        request(line).without("x-amz-content-sha256").header("authorization", &bearer).anonymous()
    }
}

#[test]
fn no_spelling_takes_a_token_out_of_its_prefix() {
    let server = Server::start();
    server.send(request("PUT /tub")).expect(200);
    server.send(request("PUT /pail/secret").body("secret")).expect(200);
    let with_token = encoder(&server);
    for line in [
        "GET /pail/secret",
        "GET /pail%2Fsecret",
        "GET /pail/live",
        "GET /pail//live/a",
        "GET /pail?prefix=live/",
        "GET /pail?uploads&prefix=live/",
        "GET /shardwright/log",
        "GET /shardwright/log/3",
        "GET /",
        "POST /pail?delete",
        "PUT /pail%2F?acl",
        "PUT /pail%2F%2F?acl",
        "PUT /tub/live/a",
    ] {
        server.refuses(with_token(line), 403, "AccessDenied");
    }
    let elsewhere = with_token("PUT /pail/live/a").header("host", "tub.localhost");
    server.refuses(elsewhere, 403, "AccessDenied");
    let copy = |source| with_token("PUT /pail/live/a").header("x-amz-copy-source", source);
    server.refuses(copy("pail/secret"), 403, "AccessDenied");
    let hoisted = with_token("PUT /pail/live/a?x-amz-copy-source=pail%2Fsecret");
    server.refuses(hoisted, 403, "AccessDenied");
    // Dots mean nothing in a key.
    server.refuses(copy("pail/live/../secret"), 404, "NoSuchKey");
    server.refuses(with_token("GET /pail/live/%2E%2E/secret"), 404, "NoSuchKey");
    server.refuses(with_token("GET /pail/live/../secret?acl"), 404, "NoSuchKey");
}

#[test]
fn a_token_may_be_a_password_and_only_a_client_like_ffmpeg_is_asked_for_one() {
    let server = Server::start();
    let bearer = encoder(&server)("GET /").headers["authorization"].clone();
    let bare = |line| request(line).without("x-amz-content-sha256").anonymous();
    let with_password = |line, password: &str| {
        let pair = base64_simd::STANDARD.encode_to_string(format!("anyone:{password}"));
        bare(line).header("authorization", format!("Basic {pair}"))
    };
    let token = bearer.strip_prefix("Bearer ").unwrap();
    server.send(with_password("PUT /pail/live/a", token)).expect(200);
    server.refuses(with_password("PUT /pail/other", token), 403, "AccessDenied");
    for wrong in [&token[..token.len() - 1], "secret", ""] {
        server.refuses(with_password("PUT /pail/live/a", wrong), 403, "InvalidAccessKeyId");
    }

    let waiting = bare("PUT /pail/live/a").header("expect", "100-continue");
    let like_ffmpeg =
        waiting.clone().without("content-length").header("transfer-encoding", "chunked");
    let challenged = server.send(like_ffmpeg.clone()).expect(401);
    assert!(challenged.headers["www-authenticate"].starts_with("Basic "));
    let like_an_sdk = like_ffmpeg.header("x-amz-content-sha256", "UNSIGNED-PAYLOAD");
    for anonymous in [waiting.body("a"), like_an_sdk, bare("GET /pail/live/a")] {
        server.refuses(anonymous, 403, "AccessDenied");
    }
}

#[test]
fn an_encoder_that_hangs_up_in_the_middle_of_a_body_stores_nothing() {
    let server = Server::start();
    let with_token = encoder(&server);
    let whole = b"4\r\n1234\r\n5\r\n56789\r\n0\r\n\r\n";
    let streamed = |name: &str, body: &[u8]| {
        let put = with_token(&format!("PUT /pail/live/{name}")).swap_body(body);
        put.without("content-length").header("transfer-encoding", "chunked")
    };
    for (length, resets) in (0..whole.len() - 2).flat_map(|at| [(at, false), (at, true)]) {
        let begun = server.memory.state.lock().uploads_begun;
        let mut connection = server.connect();
        connection.write(&streamed("a.ts", &whole[..length]).bytes());
        while server.memory.state.lock().uploads_begun == begun {
            std::thread::yield_now();
        }
        match resets {
            true => SockRef::from(connection.0.get_ref()).set_linger(Some(Duration::ZERO)),
            false => connection.0.get_ref().shutdown(Shutdown::Both),
        }
        .unwrap();
        drop(connection);
        // A playlist is answered only when the writes before it have ended.
        server.send(streamed("a.m3u8", whole)).expect(200);
        server.refuses(request("GET /pail/live/a.ts"), 404, "NoSuchKey");
    }
}

#[test]
fn a_stranger_cannot_keep_a_read_waiting_until_the_bucket_is_closed() {
    let server = Server::start();
    open_by_acl(&server);
    let read = request("GET /pail/a").body("?").header("expect", "100-continue").anonymous();
    let mut connection = server.connect();
    connection.write(&read.head_bytes());
    let mut answer = connection.answer(false);
    set_acl(&server, "private");
    server.send(request("PUT /pail/a").body("written after the closing")).expect(200);
    if answer.status == 100 {
        connection.write(&read.body);
        answer = connection.answer(false);
    }
    answer.expect_error(400, "InvalidRequest");
}

#[test]
fn a_url_for_a_request_without_a_body_does_not_buy_memory() {
    let server = Server::start();
    let stuffed = |line| request(line).presigned(60).swap_body(vec![0; 1 << 20]);
    server.refuses(stuffed("GET /pail/a"), 400, "InvalidRequest");
    server.refuses(stuffed("DELETE /pail/a"), 400, "EntityTooLarge");
}

#[test]
fn an_object_that_could_be_a_page_does_not_share_the_status_pages_origin() {
    let server = Server::start();
    let is_confined = |read: Request| {
        let policy = server.send(read).expect(200).headers.remove("content-security-policy");
        policy.is_some_and(|policy| policy.starts_with("sandbox") && !policy.contains("origin"))
    };
    for (kind, could_be_a_page) in [
        ("text/html", true),
        ("image/svg+xml", true),
        ("unknown/unknown", true),
        ("video/mp4, text/html", true),
        ("video/mp2t", false),
        ("application/pdf", false),
    ] {
        server.send(request("PUT /pail/a").header("content-type", kind)).expect(200);
        let at_position = request(&format!("GET /shardwright/log/{}", server.position()));
        let reserved_host = request("GET /pail/a").header("host", "shardwright.localhost");
        for read in [request("GET /pail/a"), at_position, reserved_host] {
            assert_eq!(is_confined(read), could_be_a_page, "{kind}");
        }
        assert!(!is_confined(request("GET /a").header("host", "pail.localhost")));
    }
    assert!(is_confined(request("GET /pail/a?response-content-type=text%2Fhtml")));
}

#[test]
fn a_304_is_confined_like_the_answer_that_it_stands_for() {
    let server = Server::start();
    server.send(request("PUT /pail/page").header("content-type", "text/html")).expect(200);
    server.send(request("PUT /pail/film").header("content-type", "video/mp4")).expect(200);
    for target in ["page", "page?partNumber=1", "film?response-content-type=text%2Fhtml"] {
        let read = request(&format!("GET /pail/{target}"));
        let whole = server.send(read.clone()).expect(200).headers;
        let cached = server.send(read.header("if-none-match", &whole["etag"])).expect(304).headers;
        for name in ["content-security-policy", "content-type"] {
            assert_eq!(cached.get(name), Some(&whole[name]), "{target}");
        }
    }
}

#[test]
fn no_answer_lets_a_browser_guess_its_type() {
    let server = Server::start();
    server.send(request("PUT /pail/a").body("<script></script>")).expect(200);
    for line in ["GET /pail/a", "GET /pail/b", "GET /pail", "GET /shardwright/log"] {
        let headers = server.send(request(line)).headers;
        assert_eq!(headers.get("x-content-type-options").unwrap(), "nosniff", "{line}");
    }
}

#[test]
fn the_acl_opens_no_objects_and_leaves_an_open_bucket_open() {
    let server = Server::start();
    let publish = |line| request(line).header("x-amz-acl", "public-read");
    server.send(request("PUT /pail/a").body("value")).expect(200);
    server.send(publish("PUT /pail?acl")).expect(200);
    server.refuses(request("GET /pail/a").anonymous(), 403, "AccessDenied");
    open_by_acl(&server);
    for again in [publish("PUT /pail"), publish("PUT /pail?acl"), request("PUT /pail")] {
        server.send(again).expect(200);
        server.send(request("GET /pail/a").anonymous()).expect(200);
    }
}

#[test]
fn an_open_bucket_is_not_said_to_have_been_made_private() {
    let server = Server::start();
    let create = || request("PUT /pail").header("x-amz-acl", "private");
    server.send(create()).expect(200);
    open_by_acl(&server);
    server.refuses(create(), 409, "BucketAlreadyOwnedByYou");
}

#[test]
fn a_server_that_has_not_heard_of_a_buckets_opening_calls_none_of_its_objects_private() {
    let server = Server::start();
    server.send(request("PUT /pail/a").body("value")).expect(200);
    let private = server.send(request("GET /pail/a?acl")).expect(200).text().to_owned();
    open_by_acl(&server);
    let lag = || server.memory.state.lock().lagging_configs = Some(Default::default());
    lag();
    assert!(server.send(request("GET /pail/a?acl")).expect(200).text().contains("AllUsers"));
    let canned = |line| request(line).header("x-amz-acl", "private");
    for write in [
        canned("PUT /pail/b").body("secret"),
        canned("PUT /pail/a?acl"),
        request("PUT /pail/a?acl").body(private),
    ] {
        lag();
        server.refuses(write, 501, "NotImplemented");
    }
}

#[test]
fn a_server_that_still_takes_a_bucket_for_open_shows_nothing_that_was_put_since() {
    let server = Server::start();
    let with_token = encoder(&server);
    open_by_acl(&server);
    let open = server.memory.state.lock().configs.clone();
    set_acl(&server, "private");
    server.send(request("PUT /pail/secret").body("secret")).expect(200);
    let anonymous = |line| request(line).anonymous();
    for read in [
        anonymous("GET /pail/secret"),
        anonymous("HEAD /pail/secret"),
        anonymous("GET /pail/missing"),
        anonymous("GET /pail/secret?partNumber=1"),
        anonymous("GET /pail/secret").header("if-none-match", "*"),
        anonymous("GET /pail/secret").header("range", "bytes=99-"),
        anonymous("GET /pail"),
        anonymous("GET /pail?list-type=2"),
        with_token("GET /pail/secret"),
        with_token("GET /pail?prefix=live/"),
    ] {
        server.memory.state.lock().lagging_configs = Some(open.clone());
        server.send(read).expect(403);
    }
}

/// That a crowd of these shares a few reads is a story in the simulator.
#[test]
fn only_an_unknown_id_asks_for_the_current_keyring_and_only_once() {
    let server = Server::start();
    let with_token = encoder(&server);
    let reads_for = |request: Request, status| {
        let before = server.memory.state.lock().keyring_reads;
        server.send(request).expect(status);
        server.memory.state.lock().keyring_reads - before
    };
    let (put, mut guessed) = (request("PUT /pail/live/a"), request("PUT /pail/live/a"));
    guessed.secret = "guess";
    assert_eq!(reads_for(put.clone(), 200), 0);
    assert_eq!(reads_for(with_token("PUT /pail/live/a"), 200), 0);
    assert_eq!(reads_for(guessed, 403), 0);
    assert_eq!(reads_for(put.clone().anonymous(), 403), 0);
    let unknown_key = put.clone().signed().headers["authorization"].replace("=key/", "=who/");
    for unknown in [&*unknown_key, "Bearer swt_WHO_secret"] {
        assert_eq!(reads_for(put.clone().signed().header("authorization", unknown), 403), 1);
    }
}

/// A request to give `pail` a policy that lets anyone list it, with these fields changed.
fn listing_policy(changes: serde_json::Value) -> Request {
    let mut statement = json!({
        "Effect": "Allow",
        "Principal": "*",
        "Action": "s3:ListBucket",
        "Resource": "arn:aws:s3:::pail",
    });
    statement.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    request("PUT /pail?policy").body(json!({ "Statement": statement }).to_string())
}

#[test]
fn a_policy_opens_only_the_listings_that_it_names() {
    let server = Server::start();
    for key in ["a", "live/a", "live/b/c", "secret"] {
        server.send(request(&format!("PUT /pail/{key}"))).expect(200);
    }
    let get = |target: &str| server.send(request(&format!("GET /pail{target}")).anonymous());
    let targets = ["", "?prefix=live", "?prefix=live/", "?list-type=2&prefix=live/b/"];
    for (changes, statuses) in [
        (json!({}), [200, 200, 200, 200]),
        (json!({ "Condition": { "StringLike": { "s3:prefix": "live/*" } } }), [403, 403, 200, 200]),
        (
            json!({ "Condition": { "StringEquals": { "s3:prefix": ["live/"] } } }),
            [403, 403, 200, 403],
        ),
    ] {
        server.send(listing_policy(changes)).expect(204);
        assert_eq!(targets.map(|target| get(target).status), statuses);
        for closed in ["/live/a", "?location", "?prefix=live/&versions", "?prefix=live/&uploads"] {
            get(closed).expect_error(403, "AccessDenied");
        }
        assert_eq!(get("?prefix=live/&marker=0").elements("Key"), ["live/a", "live/b/c"]);
    }
    get("?prefix=live/&prefix=s").expect_error(400, "InvalidArgument");

    server.send(listing_policy(json!({ "Action": "s3:GetBucketLocation" }))).expect(204);
    assert_eq!(["?location", "", "?location&acl"].map(|t| get(t).status), [200, 403, 403]);
}

#[test]
fn no_part_of_a_listings_condition_is_ignored() {
    let server = Server::start();
    let live = json!({ "s3:prefix": "live/" });
    for condition in [
        json!({}),
        json!({ "StringNotEquals": live }),
        json!({ "StringEquals": live, "StringLike": { "s3:prefix": "a*" } }),
        json!({ "StringEquals": { "s3:prefix": "live/", "s3:delimiter": "/" } }),
        json!({ "StringEquals": { "s3:prefix": "live/*" } }),
        json!({ "StringLike": { "s3:prefix": "*/live" } }),
    ] {
        server.refuses(listing_policy(json!({ "Condition": condition })), 501, "NotImplemented");
    }
    let on_objects = json!({
        "Action": ["s3:ListBucket", "s3:GetObject"],
        "Resource": ["arn:aws:s3:::pail", "arn:aws:s3:::pail/*"],
        "Condition": { "StringEquals": live },
    });
    server.refuses(listing_policy(on_objects), 501, "NotImplemented");
    for resource in ["arn:aws:s3:::pail/*", "arn:aws:s3:::pail2", "arn:aws:s3:::tub"] {
        server.refuses(listing_policy(json!({ "Resource": resource })), 400, "MalformedPolicy");
    }
}

/// Whoever has the signing key can make a token with a serial number that was never issued, and
/// that therefore cannot be revoked.
#[test]
fn a_forged_token_loses_its_open_requests_when_the_signing_key_is_discarded() {
    let terms = Terms { grant: Grant::everywhere(Right::Read), class: None, expires_ms: None };
    let hex = |bytes: &[u8]| hex_simd::encode_to_string(bytes, hex_simd::AsciiCase::Lower);
    let terms = hex(&postcard::to_extend(&terms, Vec::new()).unwrap());
    let signed = format!("swt_{}_{terms}", token_id(1_000_000));
    let mac = Hmac::<Sha256>::new_from_slice(b"term-leaked").unwrap().chain_update(&signed);
    let bearer = format!("Bearer {signed}_{}", hex(&mac.finalize().into_bytes()[..20]));
    let forged = |line| request(line).header("authorization", &bearer).anonymous();

    for successor in [None, Some("new")] {
        let server = Server::start();
        let set_key = |key: Option<&str>| {
            let mut state = server.memory.state.lock();
            Arc::make_mut(&mut state.keyring).token_key = key.map(|key| Secret(key.into()));
        };
        set_key(Some("term-leaked"));
        let (mut follower, mut reader) = (server.connect(), server.connect());
        let follow = forged("GET /shardwright/log?follow=true&from=2&limit=1");
        follower.write(&follow.header("connection", "close").bytes());
        follower.answer(true).expect(200);
        reader.write(&forged("GET /pail/a").header("prefer", "wait=300").bytes());

        set_key(successor);
        server.send(request("PUT /pail/a").body("secret")).expect(200);
        assert_eq!(String::from_utf8_lossy(&follower.rest()), "");
        reader.answer(false).expect(403);
    }
}

#[test]
fn a_slow_body_does_not_let_a_url_delete_or_copy_after_its_expiry() {
    let server = Server::start();
    server.send(request("PUT /pail/a").body("value")).expect(200);
    let copy = request("PUT /pail/b").header("x-amz-copy-source", "/pail/a");
    let connections = [request("DELETE /pail/a"), copy].map(|request| {
        let mut connection = server.connect();
        connection.write(&request.presigned(2).swap_body("?").head_bytes());
        connection
    });
    let position = server.position();
    std::thread::sleep(Duration::from_millis(3100));
    for mut connection in connections {
        connection.write(b"?");
        connection.answer(false).expect(403);
    }
    assert_eq!(server.position(), position);
    server.send(request("DELETE /pail/a").presigned(60).swap_body("?")).expect(204);
}
