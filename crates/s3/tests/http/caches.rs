//! What a cache or a proxy in front of the servers must be able to rely on.

use std::sync::Arc;

use crate::access::{encoder, open_by_acl};
use crate::client::{Request, Server, request};

fn put_cors(more: &str) -> Request {
    let allowed = "<AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod>";
    let rule = format!("<CORSRule>{allowed}{more}</CORSRule>");
    request("PUT /pail?cors").body(format!("<CORSConfiguration>{rule}</CORSConfiguration>"))
}

#[test]
fn every_spelling_of_a_path_gets_the_same_headers_and_no_failure_is_cached() {
    let server = Server::start();
    open_by_acl(&server);
    server.send(put_cors("")).expect(200);
    server.send(request("PUT /pail/live/1.ts").header("cache-control", "max-age=9")).expect(200);
    let get =
        |path: &str| server.send(request(&format!("GET {path}")).header("origin", "o").anonymous());
    for directory in ["/pail/live", "/%70ail/live", "/pail%2Flive", "/pail/%6Cive"] {
        for (rest, status, caching) in [
            ("1.ts", 200, "max-age=9"),
            ("2.ts", 404, "no-store"),
            ("1.ts?partNumber=x", 400, "no-store"),
            ("1.ts?acl", 403, "no-store"),
        ] {
            let headers = get(&format!("{directory}/{rest}")).expect(status).headers;
            assert_eq!(headers["cache-control"], caching, "{directory}/{rest}");
            assert_eq!(headers["access-control-allow-origin"], "*");
            assert!(headers["vary"].contains("Origin"));
        }
    }
}

#[test]
fn a_token_cannot_write_a_key_that_a_cache_would_take_for_another_streams() {
    let server = Server::start();
    let with_token = encoder(&server);
    for rest in ["../a", "%2E%2E/a", "b/../../a", "..%2Fa", "..%5Ca", "%252E%252E/a", "..;/a", ".."]
    {
        server.refuses(with_token(&format!("PUT /pail/live/{rest}")), 403, "AccessDenied");
        server.refuses(with_token(&format!("POST /pail/live/{rest}?uploads")), 403, "AccessDenied");
    }
    for rest in ["a..b", "..a", "/a", "./a", "b/"] {
        server.send(with_token(&format!("PUT /pail/live/{rest}"))).expect(200);
    }
}

#[test]
fn an_encoders_playlist_is_known_for_one_however_its_name_is_spelled() {
    let server = Server::start();
    server.send(encoder(&server)("PUT /pail/live/a%2Em3u8")).expect(200);
    let answer = server.send(request("GET /pail/live/a.m3u8")).expect(200);
    assert_eq!(answer.headers["cache-control"], "max-age=1");
}

/// A key may write such names, as in S3, although it is limited to one bucket.
#[test]
fn an_object_whose_name_climbs_out_of_its_place_is_not_cached() {
    let server = Server::start();
    let put = request("PUT /pail/../tub/a").header("cache-control", "max-age=9");
    server.send(put).expect(200);
    let answer = server.send(request("GET /pail/../tub/a")).expect(200);
    assert_eq!(answer.headers["cache-control"], "no-store");
}

#[test]
fn no_cors_rule_makes_a_head_that_overflows_a_proxys_buffer() {
    let server = Server::start();
    let exposed = |count| format!("<ExposeHeader>{}</ExposeHeader>", "h".repeat(30)).repeat(count);
    server.refuses(put_cors(&exposed(1990)), 400, "InvalidRequest");
    let methods = "<AllowedMethod>DELETE</AllowedMethod>".repeat(1800);
    server.send(put_cors(&(methods + &exposed(128)))).expect(200);
    {
        // An older release would have stored this.
        let mut state = server.memory.state.lock();
        let rule = &mut Arc::make_mut(state.configs.get_mut("pail").unwrap()).cors[0];
        (rule.origins, rule.exposed) = (vec!["o*".into()], vec!["h".repeat(30); 1990]);
    }
    let put = request("PUT /pail/a").header("content-disposition", "d".repeat(8000));
    server.send(put).expect(200);
    let answer = server.send(request("GET /pail/a").header("origin", "o".repeat(31_000)));
    let fields = answer.expect(200).headers.into_iter();
    let head_bytes: usize = fields.map(|(name, value)| name.len() + value.len() + 4).sum();
    // The configuration for nginx allows 64 KiB.
    assert!((39_000..48 << 10).contains(&head_bytes), "the head has {head_bytes} bytes");
}
