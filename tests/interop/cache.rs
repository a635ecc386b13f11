//! nginx as a cache: that of `examples/browser`, against clients that try to poison it, and one that slices.

use std::fs;
use std::process::Command;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::aws::require;
use crate::harness::front::send_to;
use crate::harness::streams::Viewer;
use crate::harness::{
    Cluster, PATIENCE, Process, Request, Site, eventually, shardwright, succeeds,
};

/// It also serves the site's directory `page`. Returns it with its address.
pub async fn start_example_cache(site: &Site, port: u16, origin: &str) -> (Process, String) {
    start_cache(site, port, origin, EXAMPLE).await
}

pub const EXAMPLE: &str = include_str!("../../examples/browser/cache.conf");

pub async fn start_cache(site: &Site, port: u16, origin: &str, config: &str) -> (Process, String) {
    require("nginx", "nginx", &["-v"]);
    let config = config.replace("CACHE_PORT", &port.to_string());
    let config = config.replace("127.0.0.1:BALANCER_PORT", origin);
    fs::write(site.path("cache.conf"), config).unwrap();
    let mut nginx = Command::new("nginx");
    nginx.args(["-e", "stderr", "-c", "cache.conf", "-p"]).arg(site.dir());
    let nginx = Process::logged(&mut nginx, &site.path("nginx.log"));
    let cache = format!("127.0.0.1:{port}");
    eventually("the cache", async || Ok(TcpStream::connect(&cache).await?)).await;
    (nginx, cache)
}

#[tokio::test]
async fn the_example_cache_keeps_nothing_private_and_nothing_under_another_name() {
    let cluster = Cluster::new(3).await;
    let (client, key, origin) = (cluster.client(), cluster.credentials(), cluster.endpoint(0));
    client.create_bucket("video").await.unwrap();
    succeeds(shardwright("bucket stream video live/ --cluster").arg(cluster.site.dir())).await;
    cluster.at(0).open_bucket("video", &["live/".into()]).await.unwrap();
    client.put("video", "live/a/../b", "forged").await.unwrap();
    for (name, value) in [("live/b", "genuine"), ("private", "secret")] {
        let put = Request::new("PUT", &format!("http://{origin}/video/{name}"));
        let put = put.header("cache-control: max-age=3600").signed(&key).chunked(value);
        assert_eq!(put.send().await.0, 200);
    }

    let port = cluster.site.more_ports(6, 1);
    let (_nginx, cache) = start_example_cache(&cluster.site, port, origin).await;

    let get = async |name: &str| Request::get(&format!("http://{cache}/video/{name}")).send().await;
    for name in ["live/a/../b", "live/b?viewer=1"] {
        assert_eq!(get(name).await, (200, "genuine".into()));
    }

    // A blocking reload reaches the origin, and never gets what the cache has for another part.
    let playlist = |segments| {
        format!("#EXTM3U\n#EXT-X-TARGETDURATION:600\n{}", "#EXTINF:2,\na\n".repeat(segments))
    };
    for segments in [1, 2] {
        let put = Request::new("PUT", &format!("http://{origin}/video/live/a.m3u8"));
        let put =
            put.header("cache-control: max-age=3600").signed(&key).chunked(playlist(segments));
        assert_eq!(put.send().await.0, 200);
        let reload = format!("live/a.m3u8?viewer=1&_HLS_part=0&_HLS_msn={}", segments - 1);
        assert_eq!(get(&reload).await, (200, playlist(segments)));
        assert_eq!(get("live/a.m3u8?_HLS_msn=9").await.0, 400);
    }

    // A part of a segment that is still being written is a range, which must reach the origin.
    let put = Request::new("PUT", &format!("http://{origin}/video/live/growing")).signed(&key);
    let _open = send_to(origin, (put.head(1 << 20) + "0123456789").as_bytes()).await;
    for (name, range, part) in [("growing", "2-4", "234"), ("b", "0-2", "gen"), ("b", "3-", "uine")]
    {
        let get =
            Request::get(&format!("http://{cache}/video/live/{name}")).header("Prefer: wait=20");
        let answer = timeout(PATIENCE, get.header(&format!("Range: bytes={range}")).send()).await;
        assert_eq!(answer.expect("the range has no end"), (206, part.into()));
    }
    assert_eq!(get("live/b").await, (200, "genuine".into()));

    let url = Request::get(&format!("http://{origin}/video/private")).presigned(&key, PATIENCE);
    Request::get(&url.replace(origin, &cache)).send().await;
    assert_eq!(get("private").await.0, 403);
}

#[tokio::test]
async fn a_cache_that_fetches_in_slices_serves_a_growing_segment_whole() {
    require("nginx", "nginx", &["-v"]);
    let cluster = Cluster::new(1).await;
    let (key, origin) = (cluster.credentials(), cluster.endpoint(0));
    cluster.client().create_bucket("video").await.unwrap();
    succeeds(shardwright("bucket stream video live/ --cluster").arg(cluster.site.dir())).await;
    cluster.at(0).open_bucket("video", &["live/".into()]).await.unwrap();
    let cache = format!("127.0.0.1:{}", cluster.site.more_ports(2, 1));
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}}
        http {{
            access_log off; client_body_temp_path tmp; proxy_temp_path tmp;
            fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
            proxy_cache_path slices keys_zone=slices:1m;
            server {{ listen {cache}; location / {{
                slice 1m; proxy_cache slices; proxy_cache_key $uri$slice_range;
                proxy_set_header Range $slice_range; proxy_http_version 1.1;
                proxy_pass http://{origin};
            }} }}
        }}"
    );
    fs::write(cluster.site.path("slices.conf"), config).unwrap();
    let mut nginx = Command::new("nginx");
    nginx.args(["-e", "stderr", "-c", "slices.conf", "-p"]).arg(cluster.site.dir());
    let _nginx = Process::logged(&mut nginx, &cluster.site.path("nginx.log"));
    eventually("the cache", async || Ok(TcpStream::connect(&cache).await?)).await;

    let (url, value) = (format!("http://{origin}/video/live/1.m4s"), "0123456789".repeat(300_000));
    let (start, rest) = value.split_at(2_500_000);
    let head = Request::new("PUT", &url).signed(&key).head(value.len());
    let mut put = send_to(origin, (head + start).as_bytes()).await;
    Viewer::following(Request::get(&url)).await.receives(start.as_bytes()).await;
    let viewer = tokio::spawn(Request::get(&url.replace(origin, &cache)).send());
    // An answer without the length would have come by then, and made nginx hang up.
    sleep(Duration::from_secs(1)).await;
    put.write_all(rest.as_bytes()).await.unwrap();
    assert!(viewer.await.unwrap() == (200, value));
}
