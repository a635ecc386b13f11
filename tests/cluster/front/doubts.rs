//! Writes that may take effect after their keys have been written again.

use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use shardwright_api::CALL_OFF_HEADER;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Origin;
use crate::harness::{BUCKET, KIB, MIB, PATIENCE, Request, eventually};

/// A link holds up the bytes that end with this, which no head has.
const LAST: u8 = 1;

/// The end of a write, on its way to a server.
struct Delayed(TcpStream, Vec<u8>);

impl Delayed {
    /// Returns once the server has answered, or has given up.
    async fn arrive(mut self) {
        _ = self.0.write_all(&self.1).await;
        _ = timeout(PATIENCE, self.0.read_u8()).await.unwrap();
    }
}

impl Origin {
    /// Its front reaches two servers, over links that delay the end of one write. A link `breaks` then, or is silent.
    async fn with_delays(options: &str, breaks: bool) -> (Origin, oneshot::Receiver<Delayed>) {
        let mut origin = Origin::new("").await;
        let (delay, delayed) = oneshot::channel();
        let delay = Arc::new(Mutex::new(Some(delay)));
        let mut links = Vec::new();
        for id in 0..2 {
            let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
            links.push(link.local_addr().unwrap().to_string());
            let (server, delay) = (origin.cluster.endpoint(id).to_owned(), delay.clone());
            tokio::spawn(async move {
                while let Ok((near, _)) = link.accept().await {
                    let far = TcpStream::connect(&server).await.unwrap();
                    tokio::spawn(relay(near, far, delay.clone(), breaks));
                }
            });
        }
        origin.run_front_for(&links, options).await;
        (origin, delayed)
    }

    /// A whole put with the token, which a link will delay.
    fn delayed_put(&self, name: &str, bytes: usize) -> Vec<u8> {
        let head = format!(
            "PUT /{BUCKET}/live/{name} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {}\r\n\
             Content-Length: {bytes}\r\n\r\n",
            self.token
        );
        [head.as_bytes(), &vec![7; bytes - 1], &[LAST]].concat()
    }

    /// A whole signed put.
    pub(super) fn signed_put(&self, name: &str, value: &[u8]) -> Vec<u8> {
        let head = self.signed("PUT", name, &[]).head(value.len());
        [head.as_bytes(), value].concat()
    }

    pub(super) fn signed(&self, method: &str, name: &str, headers: &[&str]) -> Request {
        let request = Request::new(method, &self.front.url(&format!("/{BUCKET}/live/{name}")));
        let request = headers.iter().fold(request, |request, line| request.header(line));
        request.signed(&self.cluster.credentials())
    }
}

async fn relay(
    mut near: TcpStream,
    mut far: TcpStream,
    delay: Arc<Mutex<Option<oneshot::Sender<Delayed>>>>,
    breaks: bool,
) -> Option<()> {
    let ((mut requests, mut to_front), (mut answers, mut to_server)) = (near.split(), far.split());
    let forward = async {
        let mut bytes = vec![0; 64 * KIB];
        loop {
            let count = requests.read(&mut bytes).await.ok().filter(|&it| it > 0)?;
            if let Some(delay) = delay.lock().unwrap().take_if(|_| bytes[count - 1] == LAST) {
                return Some((delay, bytes[..count].to_vec()));
            }
            to_server.write_all(&bytes[..count]).await.ok()?;
        }
    };
    let (delay, end) = tokio::select! {
        end = forward => end?,
        _ = copy(&mut answers, &mut to_front) => return None,
    };
    delay.send(Delayed(far, end)).ok()?;
    if !breaks {
        _ = near.read_u8().await;
    }
    Some(())
}

#[tokio::test]
async fn an_upload_that_the_spool_cannot_keep_is_called_off_before_its_keys_next_write() {
    let (origin, mut delayed) = Origin::with_delays("--spool 4M", true).await;
    let upload = origin.delayed_put("show.ts", 5 * MIB);
    let end = eventually("an upload to reach its end", async || {
        drop(origin.send(&upload).await);
        origin.front.until("spooled_writes", 0).await;
        Ok(timeout(Duration::from_secs(5), &mut delayed).await?.unwrap())
    })
    .await;
    drop(origin.send(&origin.put("show.ts", b"later")).await);
    origin.front.until("stored_writes", 1).await;
    end.arrive().await;
    assert!(origin.stored("show.ts").await.unwrap() == "later");
}

#[tokio::test]
async fn an_upload_that_has_outlasted_its_url_is_called_off_and_the_url_allows_nothing_else() {
    const LIFETIME: Duration = Duration::from_secs(3);
    let (origin, mut delayed) = Origin::with_delays("", true).await;
    let (url, key) =
        (origin.front.url(&format!("/{BUCKET}/live/key")), origin.cluster.credentials());
    let (end, url) = eventually("an upload to reach its end", async || {
        let url = Request::new("PUT", &url).presigned(&key, LIFETIME);
        let mut client = origin.send((Request::new("PUT", &url).head(2) + "x").as_bytes()).await;
        sleep(2 * LIFETIME).await;
        client.write_all(&[LAST]).await?;
        _ = client.read_to_end(&mut Vec::new()).await;
        Ok((delayed.try_recv()?, url))
    })
    .await;
    let mut start = [0; 12];
    origin.send(&origin.signed_put("key", b"later")).await.read_exact(&mut start).await.unwrap();
    assert_eq!(&start, b"HTTP/1.1 200");
    end.arrive().await;
    assert_eq!(origin.stored("key").await.unwrap(), "later");

    // A front's clock may be five minutes ahead, so only an id that the URL could never have had is refused.
    for (lead_ms, wanted) in [(10_000, 204), (400_000, 403)] {
        let id = format!("{} proxy 1", UNIX_EPOCH.elapsed().unwrap().as_millis() + lead_ms);
        let put = Request::new("PUT", &url).header(&format!("{CALL_OFF_HEADER}: true"));
        assert_eq!(put.header(&format!("shardwright-write-id: {id}")).send().await.0, wanted);
    }
    assert_eq!(Request::new("PUT", &url).send().await.0, 403);
}

/// Each of the two fits only the spool's reserve.
#[tokio::test]
async fn a_later_write_leaves_the_reserve_to_its_keys_oldest_which_can_then_be_sent_again() {
    const BYTES: usize = 1800 * KIB;
    let (origin, _delayed) = Origin::with_delays("--spool 4M", true).await;
    drop(origin.send(&origin.put("first", b"x")).await);
    origin.front.until("stored_writes", 1).await;
    let put = origin.delayed_put("now.jpg", BYTES);
    let mut oldest = origin.send(&put[..KIB]).await;
    origin.front.until("spooled_writes", 1).await;
    let (mut later, rewrite) = (origin.send(&[]).await, origin.put("now.jpg", &vec![7; BYTES + 1]));
    tokio::spawn(async move { later.write_all(&rewrite).await });
    origin.front.until("spooled_writes", 2).await;
    // This gives it the time to take the reserve.
    sleep(Duration::from_secs(1)).await;
    oldest.write_all(&put[KIB..]).await.unwrap();
    origin.front.until("spooled_writes", 0).await;
    let sizes = origin.logged().await.into_iter().map(|(_, size)| size);
    assert_eq!(Vec::from_iter(sizes), [1, BYTES, BYTES + 1]);
}

#[tokio::test]
async fn a_large_upload_behind_a_slow_one_of_its_key_does_not_keep_the_spool_full() {
    let origin = Origin::new("--spool 4M").await;
    let (slow, large) = (origin.put("key", &[7; 5000]), origin.put("key", &vec![8; 24 * MIB]));
    let (start, rest) = slow.split_at(slow.len() - 4000);
    let (mut first, mut rest) = (origin.send(start).await, rest.iter());
    origin.front.until("spooled_writes", 1).await;
    let mut second = origin.send(&[]).await;
    let trickle = async {
        while rest.len() > 10 {
            first.write_all(&[*rest.next().unwrap()]).await.unwrap();
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        sent = second.write_all(&large[..large.len() - 10]) => sent.unwrap(),
        () = trickle => panic!("the large upload is held back"),
    }
    first.write_all(rest.as_slice()).await.unwrap();
    second.write_all(&large[large.len() - 10..]).await.unwrap();
    origin.front.until("spooled_writes", 0).await;
    let sizes = origin.logged().await.into_iter().map(|(_, size)| size);
    assert_eq!(Vec::from_iter(sizes), [5000, 24 * MIB]);
}

#[tokio::test]
async fn a_large_upload_outlasts_a_slow_one_of_its_key() {
    let origin = Origin::new("--spool 4M").await;
    let (slow, large) = (origin.put("key", &[7; 5000]), origin.put("key", &vec![8; 24 * MIB]));
    let (start, rest) = slow.split_at(slow.len() - 500);
    let mut first = origin.send(start).await;
    origin.front.until("spooled_writes", 1).await;
    // The earlier upload goes on for longer than a server waits for a body.
    let trickle = async {
        for byte in rest {
            first.write_all(&[*byte]).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    };
    let (_second, ()) = tokio::join!(origin.send(&large), trickle);
    origin.front.until("spooled_writes", 0).await;
    let sizes = Vec::from_iter(origin.logged().await.into_iter().map(|(_, size)| size));
    assert_eq!(sizes, [5000, 24 * MIB]);
}

#[tokio::test]
async fn a_copy_waits_until_an_abandoned_write_of_its_key_has_been_called_off() {
    let (origin, delayed) = Origin::with_delays("", false).await;
    origin.cluster.client().put(BUCKET, "source", "later").await.unwrap();
    let client = origin.send(&origin.signed_put("key", &[LAST])).await;
    let end = delayed.await.unwrap();
    drop(client);
    let source = format!("x-amz-copy-source: {BUCKET}/source");
    eventually("the copy", async || {
        anyhow::ensure!(origin.signed("PUT", "key", &[&source]).send().await.0 == 200);
        Ok(())
    })
    .await;
    end.arrive().await;
    assert_eq!(origin.stored("key").await.unwrap(), "later");
}

#[tokio::test]
async fn a_signed_upload_that_is_still_arriving_holds_up_no_copy_from_its_key() {
    let origin = Origin::new("").await;
    origin.cluster.client().put(BUCKET, "live/source", "old").await.unwrap();
    let put = origin.signed_put("source", &[7; 10_000]);
    let mut upload = origin.send(&put[..put.len() - 5000]).await;
    origin.front.until("spooled_writes", 1).await;
    let trickle = async {
        for byte in &put[put.len() - 5000..] {
            upload.write_all(&[*byte]).await.unwrap();
            sleep(Duration::from_millis(10)).await;
        }
    };
    let copy = origin.signed("PUT", "key", &[&format!("x-amz-copy-source: {BUCKET}/live/source")]);
    tokio::select! {
        (status, _) = copy.send() => assert_eq!(status, 200),
        () = trickle => panic!("the copy has waited for the upload"),
    }
    assert_eq!(origin.stored("key").await.unwrap(), "old");
}

#[tokio::test]
async fn a_tokens_copy_follows_the_earlier_writes_of_its_source_and_key_and_precedes_the_later() {
    let origin = Origin::new("").await;
    for (name, later) in [("a", None), ("b", Some("later"))] {
        let mut open = Vec::new();
        for name in [name.to_owned(), format!("{name}-source")] {
            let mut start = origin.put(&name, name.as_bytes());
            let end = start.split_off(start.len() - 2);
            open.push((origin.send(&start).await, end));
        }
        let copy = format!(
            "PUT /{BUCKET}/live/{name} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {}\r\n\
             x-amz-copy-source: {BUCKET}/live/{name}-source\r\nContent-Length: 0\r\n\r\n",
            origin.token
        );
        open.push((origin.send(copy.as_bytes()).await, Vec::new()));
        if let Some(later) = later {
            drop(origin.send(&origin.put(name, later.as_bytes())).await);
        }
        origin.front.until("spooled_writes", 3 + later.iter().len()).await;
        for (mut stream, end) in open {
            stream.write_all(&end).await.unwrap();
            let mut start = [0; 12];
            stream.read_exact(&mut start).await.unwrap();
            assert_eq!(&start, b"HTTP/1.1 200");
        }
        origin.front.until("spooled_writes", 0).await;
        assert_eq!(origin.stored(name).await.unwrap(), later.unwrap_or("a-source"));
    }
}

#[tokio::test]
async fn a_signed_write_that_waits_for_room_ends_with_its_client() {
    let mut origin = Origin::new("--spool 1M").await;
    let all = origin.cluster.all();
    origin.cluster.kill(&all);
    // Its hang-up stays behind its bytes, in its own kernel.
    let mut large = origin.send(&[]).await;
    let put = origin.signed_put("large", &vec![7; 500 * KIB]);
    let large = tokio::spawn(async move { large.write_all(&put).await.map(|()| large) });
    origin.front.until("held_back_writes", 1).await;
    let small = origin.send(&origin.signed_put("small", b"abandoned")).await;
    origin.front.until("held_back_writes", 2).await;
    large.abort();
    drop((large, small));
    // They may be sent within a second of their clients' leaving.
    sleep(Duration::from_secs(2)).await;
    origin.cluster.start(&all);
    origin.front.until("spooled_writes", 0).await;
    assert_eq!(origin.logged().await, []);
}

#[tokio::test]
async fn a_signed_write_that_was_abandoned_at_a_frozen_front_is_not_sent() {
    let origin = Origin::new("").await;
    let mut client = origin.send(b"GET /shardwright/front HTTP/1.1\r\nHost: h\r\n\r\n").await;
    while client.read_u8().await.unwrap() != b'}' {}
    origin.front.process.pause();
    client.write_all(&origin.signed_put("key", b"abandoned")).await.unwrap();
    client.shutdown().await.unwrap();
    sleep(Duration::from_secs(2)).await;
    origin.front.process.signal(rustix::process::Signal::CONT);
    _ = timeout(PATIENCE, client.read_to_end(&mut Vec::new())).await.unwrap();
    assert_eq!(origin.logged().await, []);
    origin.front.until("failed_writes", 1).await;
}
