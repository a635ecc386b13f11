//! `bucket open` and `bucket close` beside an upgrade, which turns an old ACL into a policy.

use shardwright_api::{Acl, BucketConfig, Policy};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::harness::{shardwright, succeeds};

/// Stands in for a server whose level is raised just before one of the writes.
async fn serve(listener: &TcpListener, config: &mut BucketConfig, mut writes_before_raise: i32) {
    loop {
        let mut socket = BufReader::new(listener.accept().await.unwrap().0);
        let mut head = String::new();
        while socket.read_line(&mut head).await.unwrap() > 2 {}
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        socket.read_exact(&mut vec![0; length.map_or(0, |it| it.parse().unwrap())]).await.unwrap();
        if head.contains(" /video?") {
            if writes_before_raise == 0 {
                config.show_open_acl("video");
            }
            writes_before_raise -= 1;
        }
        if head.starts_with("PUT /video?acl") {
            config.acl = Acl::Private;
        } else if head.starts_with("PUT /video?policy") {
            config.policy = Some(Policy::default());
        } else if head.starts_with("DELETE /video?policy") {
            config.policy = None;
        }
        _ = socket.write_all(b"HTTP/1.1 204 No Content\r\nconnection: close\r\n\r\n").await;
    }
}

#[tokio::test]
async fn a_bucket_ends_no_more_open_than_was_asked_whenever_the_level_is_raised() {
    for command in ["bucket close video", "bucket open video --prefix live/"] {
        for writes_before_raise in 0..4 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut config = BucketConfig { acl: Acl::Open, ..BucketConfig::default() };
            let address = listener.local_addr().unwrap();
            let mut run = shardwright(&format!("{command} --endpoints {address}"));
            run.envs([("AWS_ACCESS_KEY_ID", "key"), ("AWS_SECRET_ACCESS_KEY", "secret")]);
            tokio::select! {
                _ = succeeds(&mut run) => {}
                () = serve(&listener, &mut config, writes_before_raise) => {}
            }
            config.show_open_acl("video");
            assert!(!config.is_open("film"), "{command}, raised after {writes_before_raise}");
            assert_eq!(config.policy.is_some(), command.contains("open"));
        }
    }
}
