//! Which copy of a segment is kept, and which is refused.

use anyhow::ensure;
use futures::future::join_all;

use super::redundant::Encoder;
use super::{ENDLIST, get, playlist, send, to, up_to};
use crate::harness::monitoring::watch;
use crate::harness::streams::segment;
use crate::harness::{Cluster, eventually, expect_failure};

fn encrypted(playlist: String) -> String {
    playlist.replace("#EXTINF", "#EXT-X-KEY:METHOD=AES-128\n#EXTINF")
}

#[tokio::test]
async fn an_uncounted_stub_never_replaces_a_segment_that_is_only_a_little_short() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    a.put("1.ts", "whole").await;
    a.put("a.m3u8", up_to(1, 1.8, "")).await;
    assert_eq!(b.put("1.ts", "a stub with more bytes").await, "duplicate");
    b.put("a.m3u8", up_to(1, 0.4, ENDLIST)).await;
    let stored = get(&a.address, "1.ts").await;
    assert_eq!((stored.text(), stored.header("cache-control")), ("whole", "max-age=3600"));
}

#[tokio::test]
async fn a_spare_outlives_its_server_and_is_found_by_an_absolute_url() {
    let mut cluster = Cluster::new(1).await;
    let [a, b] = Encoder::pair(&cluster, [cluster.endpoint(0); 2]).await;
    let lone = |seconds| up_to(0, seconds, "").replace("0.ts", "https://cdn.example/x/hd/0.ts");
    a.put("hd/0.ts", "stub").await;
    assert_eq!(b.put("hd/0.ts", "whole").await, "duplicate");
    assert_eq!(get(&a.address, "hd/0.ts").await.header("cache-control"), "max-age=1");
    cluster.kill(&[0]);
    cluster.start(&[0]);
    cluster.recovered().await;
    b.put("a.m3u8", lone(2.0)).await;
    a.put("a.m3u8", lone(1.0)).await;
    assert_eq!(get(&a.address, "hd/0.ts").await.text(), "whole");
}

#[tokio::test]
async fn an_encrypted_stub_is_replaced_in_whatever_order_the_segments_and_playlists_come() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let puts = [
        (&a, "0.ts", "a stub with more bytes".to_owned()),
        (&a, "a.m3u8", encrypted(up_to(0, 0.4, ENDLIST))),
        (&b, "0.ts", "whole".to_owned()),
        (&b, "a.m3u8", encrypted(up_to(0, 2.0, ENDLIST))),
    ];
    let orders = (0..256).map(|it: usize| [it & 3, it >> 2 & 3, it >> 4 & 3, it >> 6]);
    let orders = orders.filter(|order| (0..4).all(|it| order.contains(&it)));
    join_all(orders.map(async |order| {
        let directory = order.map(|it| it.to_string()).concat();
        for (encoder, name, body) in order.map(|it| &puts[it]) {
            encoder.put(&format!("{directory}/{name}"), body).await;
        }
        eventually("the whole segment", async || {
            let stored = get(&a.address, &format!("{directory}/0.ts")).await;
            ensure!(stored.text() == "whole", "the stub stays after {order:?}");
            Ok(())
        })
        .await
    }))
    .await;
}

#[tokio::test]
async fn an_encrypted_stub_is_replaced_although_many_segments_precede_the_others_playlist() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    a.put("0.ts", "a stub with more bytes").await;
    a.put("a.m3u8", up_to(0, 0.4, ENDLIST)).await;
    join_all((0..70).map(async |number| b.put(&format!("{number}.ts"), "whole").await)).await;
    b.put("a.m3u8", playlist(0..70, ENDLIST)).await;
    eventually("the whole segment", async || {
        ensure!(get(&a.address, "0.ts").await.text() == "whole", "the stub stays");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn of_two_stubs_the_longer_stays_although_the_other_has_more_bytes() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let puts = [
        (&a, "1.ts", "longer".to_owned()),
        (&a, "a.m3u8", up_to(1, 1.5, ENDLIST)),
        (&b, "1.ts", "shorter, but with more bytes".to_owned()),
        (&b, "a.m3u8", up_to(1, 0.4, ENDLIST)),
    ];
    for (directory, order) in [("x", [0, 1, 2, 3]), ("y", [0, 2, 1, 3]), ("z", [0, 2, 3, 1])] {
        for (encoder, name, body) in order.map(|it| &puts[it]) {
            encoder.put(&format!("{directory}/{name}"), body).await;
            assert_eq!(get(&a.address, &format!("{directory}/1.ts")).await.text(), "longer");
        }
    }
}

#[tokio::test]
async fn an_encoder_that_starts_again_from_0_is_refused_until_the_name_is_free() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let counted: fn(u8) -> Vec<u8> = |filler| segment(50, filler);
    for (directory, body) in [("counted", counted), ("encrypted", |filler| vec![filler; 99])] {
        let name = &format!("{directory}/0.ts");
        for (encoder, filler) in [(&a, 1), (&b, 2)] {
            encoder.put(name, body(filler)).await;
            encoder.put(&format!("{directory}/a.m3u8"), playlist(0..2, ENDLIST)).await;
        }
        for (encoder, filler) in [(&a, 1), (&b, 2)] {
            for _ in 0..2 {
                let put = to(&encoder.address, "PUT", name).header(&encoder.authorization);
                let answer = send(put, body(3)).await;
                assert_eq!(answer.status, 409);
                assert!(String::from_utf8_lossy(&answer.body).contains("use a name again"));
            }
            assert_eq!(encoder.put(name, body(filler)).await, "duplicate", "a retry succeeds");
        }
        assert_eq!(get(&a.address, name).await.body, body(1));
        for encoder in [&a, &b] {
            encoder.write("DELETE", name, "").await;
        }
        assert_eq!(a.put(name, body(3)).await, "");
    }
    assert!(watch(cluster, 0, "metrics").await.contains(r#"outcome="refused"} 4"#));
}

#[tokio::test]
async fn an_encoder_may_restart_within_a_segment_and_with_another_init_segment() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    for (name, start) in
        [("init.mp4", &b"\0\0\0\x09moov"[..]), ("init.webm", b"\x1a\x45\xdf\xa3\x81")]
    {
        a.put(name, [start, b"1"].concat()).await;
        assert_eq!(a.put(name, [start, b"2"].concat()).await, "duplicate");
    }
    for (name, puts) in [
        ("1.ts", [(&a, 30), (&a, 15), (&b, 50)]),
        ("2.ts", [(&a, 15), (&b, 50), (&a, 50)]),
        ("3.ts", [(&b, 50), (&a, 15), (&a, 50)]),
    ] {
        for (encoder, frames) in puts {
            encoder.put(name, segment(frames, u8::from(std::ptr::eq(encoder, &b)))).await;
        }
        assert_eq!(get(&a.address, name).await.body, segment(50, 1));
    }
    a.put("4.ts", "its beginning").await;
    a.put("a.m3u8", up_to(4, 0.4, ENDLIST)).await;
    assert_eq!(a.put("4.ts", "its end").await, "duplicate");
}

#[tokio::test]
async fn a_stub_is_replaced_although_its_playlist_came_first_and_that_ones_server_died() {
    let mut cluster = Cluster::new(1).await;
    let [a, b] = Encoder::pair(&cluster, [cluster.endpoint(0); 2]).await;
    let cases =
        [("ended", 1, ENDLIST), ("open", 1, ""), ("lone", 0, ""), ("restarted", 1, ENDLIST)];
    for (directory, number, tail) in cases {
        if number > 0 {
            a.put(&format!("{directory}/0.ts"), "first").await;
        }
        a.put(&format!("{directory}/a.m3u8"), encrypted(up_to(number, 0.4, tail))).await;
    }
    a.put("restarted/a.m3u8", encrypted(playlist(2..3, ""))).await;
    cluster.kill(&[0]);
    cluster.start(&[0]);
    cluster.recovered().await;
    for (directory, number, _) in cases {
        let name = &format!("{directory}/{number}.ts");
        a.put(name, "a stub with more bytes").await;
        b.put(name, "whole").await;
        b.put(&format!("{directory}/a.m3u8"), encrypted(playlist(0..number + 1, ""))).await;
        assert_eq!(get(&a.address, name).await.text(), "whole", "{name}");
    }
}

#[tokio::test]
async fn a_stub_is_replaced_although_the_streams_last_playlist_came_first_and_its_server_died() {
    let mut cluster = Cluster::new(1).await;
    let [a, b] = Encoder::pair(&cluster, [cluster.endpoint(0); 2]).await;
    a.put("0.ts", "stub").await;
    a.put("a.m3u8", up_to(0, 0.4, ENDLIST)).await;
    b.put("a.m3u8", up_to(0, 2.0, ENDLIST)).await;
    cluster.kill(&[0]);
    cluster.start(&[0]);
    cluster.recovered().await;
    b.put("0.ts", "whole").await;
    let verdict = async {
        ensure!(get(&a.address, "0.ts").await.text() == "whole", "the stub stays");
        Ok(())
    };
    expect_failure("last-stub-outlives-a-server", "the stub stays", verdict.await);
    eventually("the whole segment", async || {
        // A viewer learns the segment's name from this.
        assert!(get(&a.address, "a.m3u8").await.text().contains("0.ts"));
        ensure!(get(&a.address, "0.ts").await.text() == "whole", "the stub stays");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn an_encoder_replaces_its_own_empty_value_or_stub() {
    let cluster = &Cluster::new(1).await;
    let [a, _] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    for value in [Vec::new(), segment(9, 1), segment(35, 1)] {
        assert_eq!(a.put("0.ts", &value).await, "");
        assert!(get(&a.address, "0.ts").await.body == value);
    }
}
