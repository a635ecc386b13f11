//! A server that has heard too few peers knows neither the time nor the level, and must guess neither.

use std::time::{Duration, SystemTime};

use anyhow::ensure;
use shardwright_client::Config;
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::{DAY_S, answer_to, issue_token, send, start, verdict};
use crate::harness::{BUCKET, Clocks, Cluster, Request, eventually};

fn start_with_error(cluster: &mut Cluster, clocks: &Clocks, id: usize, error_s: i64) {
    clocks.set(id, error_s);
    let mut command = cluster.command("node", id);
    clocks.give(id, &mut command);
    cluster.start_with(id, &mut command);
}

fn url(cluster: &Cluster, id: usize) -> String {
    format!("http://{}/{BUCKET}/live/key", cluster.endpoint(id))
}

async fn listens(cluster: &Cluster, id: usize) {
    eventually("it to listen", async || Ok(TcpStream::connect(cluster.endpoint(id)).await?)).await;
}

#[tokio::test]
async fn the_first_server_to_start_refuses_nothing_by_its_fast_clock() {
    let (mut cluster, clocks) = start(1).await;
    let token = issue_token(&cluster, 0, 3600).await;
    cluster.settled().await;
    cluster.kill(&cluster.all());
    start_with_error(&mut cluster, &clocks, 0, 7200);
    listens(&cluster, 0).await;
    // Its first refusal comes when it has read its keys, and has looked for its peers in vain.
    assert_eq!(Request::get(&url(&cluster, 0)).send().await.0, 503);

    let (url, key) = (url(&cluster, 0), cluster.credentials());
    let requests = [
        Request::get(&url).header(&format!("Authorization: Bearer {}", token.secret.0)),
        Request::get(&Request::get(&url).presigned(&key, Duration::from_secs(3600))),
        Request::get(&url).signed(&key),
    ];
    for request in requests {
        let answer = request.begin().await;
        assert_eq!(answer.status(), 503);
        assert_eq!(answer.headers().get("date"), None, "an SDK would set its clock by that");
    }
    cluster.start(&[1, 2]);
    assert_eq!(send(cluster.endpoint(0), &token, "PUT", "key", &[]).await, 200);
}

#[tokio::test]
async fn the_only_server_of_a_set_revives_nothing_by_its_slow_clock_and_serves_the_rest() {
    let (mut cluster, clocks) = start(2).await;
    let (brief, endless) =
        (issue_token(&cluster, 3, 1).await, issue_token(&cluster, 3, None).await);
    let (url, key) = (url(&cluster, 3), cluster.credentials());
    let presigned = Request::get(&url).presigned(&key, Duration::from_secs(1));
    let bearer = format!("Authorization: Bearer {}", brief.secret.0);
    let verdicts = async || {
        tokio::join!(
            verdict(|| Request::get(&url).header(&bearer)),
            verdict(|| Request::get(&presigned))
        )
    };
    let have_expired = async || {
        ensure!(verdicts().await == (403, 403));
        Ok(())
    };
    eventually("both to expire", have_expired).await;

    cluster.kill(&cluster.set(1));
    start_with_error(&mut cluster, &clocks, 3, -600);
    listens(&cluster, 3).await;
    assert_eq!(send(cluster.endpoint(3), &endless, "GET", "key", &[]).await, 404);
    assert_eq!(verdict(|| Request::get(&url).signed(&key)).await, 404);
    assert_eq!(verdicts().await, (403, 403));
    cluster.start(&[4, 5]);
    eventually("both to be refused again", have_expired).await;
}

#[tokio::test]
async fn a_slow_clock_that_is_heard_first_dates_no_write_early() {
    let (mut cluster, clocks) = start(1).await;
    let token = issue_token(&cluster, 0, None).await;
    tokio::join!(clocks.put_in_doubt(&mut cluster, -DAY_S), sleep(Duration::from_secs(6)));
    let sent = SystemTime::now();
    cluster.start(&[2]);
    listens(&cluster, 2).await;
    assert_eq!(send(cluster.endpoint(2), &token, "PUT", "key", &[]).await, 200);

    let head = answer_to(&cluster, &format!("GET {BUCKET}/live/key"), &[]).await;
    let date = httpdate::parse_http_date(head.strip_prefix("last-modified: ").unwrap()).unwrap();
    let early = sent.duration_since(date).unwrap_or_default();
    assert!(early < Duration::from_secs(3), "it is dated {early:?} early");
}

#[tokio::test]
async fn a_server_that_has_lost_its_disk_refuses_nothing_for_its_level() {
    let mut cluster = Cluster::new(3).await;
    let ask = Request::new("POST", &format!("http://{}/", cluster.endpoint(0)));
    let (_, xml) = ask.chunked("Action=AssumeRole").signed(&cluster.credentials()).send().await;
    let field = |name: &str| xml.split(&format!("<{name}>")).nth(1)?.split('<').next();
    let [access_key, secret_key, token] = ["AccessKeyId", "SecretAccessKey", "SessionToken"]
        .map(|name| String::from(field(name).unwrap()));
    let (key, url) = (Config { access_key, secret_key, ..cluster.credentials() }, url(&cluster, 2));
    let get = || Request::get(&url).header(&format!("x-amz-security-token: {token}")).signed(&key);

    cluster.kill(&[2]);
    cluster.wipe(&[2]);
    cluster.pause(&[0, 1]);
    cluster.start(&[2]);
    listens(&cluster, 2).await;
    let (status, answer) = get().send().await;
    assert_eq!(status, 503, "{answer}");
    cluster.resume(&[0, 1]);
    eventually("it to serve", async || {
        let (status, answer) = get().send().await;
        assert!([404, 503].contains(&status), "{answer}");
        ensure!(status == 404, "{answer}");
        Ok(())
    })
    .await;
}
