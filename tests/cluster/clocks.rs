//! A server whose time of day is wrong must change no date, and make nothing expire early or late.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{anyhow, ensure};
use shardwright_client::{CredentialKind, Grant, IssuedCredential, NewCredential, Right};
use tokio::time::sleep;

use crate::harness::{
    BUCKET, Clocks, Cluster, Request, eventually, expect_failure, shardwright, succeeds,
};

const DAY_S: i64 = 86_400;

async fn start(sets: usize) -> (Cluster, Clocks) {
    let mut cluster = Cluster::formatted_sets(sets, 3).await;
    let clocks = Clocks::open(&mut cluster).await;
    (cluster, clocks)
}

async fn issue_token(cluster: &Cluster, through: usize, expires_in_s: u32) -> IssuedCredential {
    let grant = Grant {
        right: Right::Write,
        buckets: Some([BUCKET.into()].into()),
        prefix: Some("live/".into()),
    };
    let expires_in_s = Some(expires_in_s);
    let wanted = NewCredential { expires_in_s, ..NewCredential::new(CredentialKind::Token, grant) };
    eventually("a token", async || Ok(cluster.at(through).create_credential(&wanted).await?)).await
}

/// Sends a request with a token until it gets a definite answer, and returns the status of that.
async fn send(at: &str, token: &IssuedCredential, method: &str, key: &str, lines: &[&str]) -> u16 {
    eventually("an answer", async || {
        let mut request = Request::new(method, &format!("http://{at}/{BUCKET}/live/{key}"))
            .header(&format!("Authorization: Bearer {}", token.secret.0));
        if method == "PUT" {
            request = request.chunked("frames");
        }
        let (status, answer) = lines.iter().fold(request, |it, line| it.header(line)).send().await;
        ensure!(status < 500, "{answer}");
        Ok(status)
    })
    .await
}

#[tokio::test]
async fn one_wrong_clock_in_each_set_makes_nothing_expire_early_and_expiry_goes_on() {
    let (mut cluster, clocks) = start(2).await;
    let mut expire =
        shardwright(&format!("bucket expire {BUCKET} live/kept/=600s live/brief/=2s --cluster"));
    succeeds(expire.arg(cluster.site.dir())).await;
    let token = issue_token(&cluster, 0, 3600).await;
    let (client, mut kept) = (cluster.client_of(&[4]), 0);
    for (is_leader, shift_s) in [(false, -40 * DAY_S), (true, -40 * DAY_S), (true, 40 * DAY_S)] {
        let wrong = [(cluster.leader().await + usize::from(!is_leader)) % 3, 3];
        wrong.iter().for_each(|&id| clocks.set(id, shift_s));
        for id in wrong {
            kept += 1;
            let at = cluster.endpoint(id);
            assert_eq!(send(at, &token, "PUT", &format!("kept/{kept}"), &[]).await, 200);
            let began = Instant::now();
            assert_eq!(send(at, &token, "PUT", "brief/1", &[]).await, 200);
            eventually("an expiry", async || {
                ensure!(client.head(BUCKET, "live/brief/1").await?.is_none());
                Ok(())
            })
            .await;
            assert!(began.elapsed() >= Duration::from_millis(1990), "{:?}", began.elapsed());
        }
        wrong.iter().for_each(|&id| clocks.set(id, 0));
        assert_eq!(client.list_all(BUCKET, "live/kept/").await.unwrap().len(), kept);
        // Until its next ping the others take that clock for wrong, and only one may be.
        sleep(Duration::from_secs(2)).await;
    }

    // Each key is looked at again under a new rule, by the date that it was given.
    let mut expire =
        shardwright(&format!("bucket expire {BUCKET} live/kept/=500s live/brief/=1s --cluster"));
    succeeds(expire.arg(cluster.site.dir())).await;
    client.put(BUCKET, "live/brief/2", "frames").await.unwrap();
    eventually("an expiry", async || {
        ensure!(client.head(BUCKET, "live/brief/2").await?.is_none());
        Ok(())
    })
    .await;
    assert_eq!(client.list_all(BUCKET, "live/kept/").await.unwrap().len(), kept);
}

#[tokio::test]
async fn a_wrong_clock_ends_no_token_early_and_keeps_none_alive() {
    let (cluster, clocks) = start(1).await;
    let lasting = issue_token(&cluster, 0, 500).await;
    // Signatures have always been allowed the first two errors, but not the others.
    for shift_s in [720, -720, 40 * DAY_S, -40 * DAY_S] {
        clocks.set(1, shift_s);
        let (new, brief) = (issue_token(&cluster, 1, 500).await, issue_token(&cluster, 1, 1).await);
        let listed = cluster.client().credentials().await.unwrap();
        assert!(listed.iter().any(|one| one.id == lasting.id), "a live token is not listed");
        for at in cluster.all().into_iter().map(|id| cluster.endpoint(id)) {
            assert_eq!(send(at, &lasting, "PUT", "key", &[]).await, 200);
            assert_eq!(send(at, &new, "PUT", "key", &[]).await, 200);
            eventually("the token to expire", async || {
                ensure!(send(at, &brief, "GET", "key", &[]).await == 403);
                Ok(())
            })
            .await;
        }
    }
}

/// No majority of clocks agrees, since the third server has not been heard since the start.
async fn in_doubt(shift_s: i64) -> (Cluster, Clocks) {
    let (mut cluster, clocks) = start(1).await;
    cluster.settled().await;
    cluster.kill(&cluster.all());
    clocks.set(0, shift_s);
    for id in [0, 1] {
        let mut command = cluster.command("node", id);
        clocks.give(id, &mut command);
        cluster.start_with(id, &mut command);
    }
    (cluster, clocks)
}

#[tokio::test]
async fn a_token_ends_in_time_while_no_majority_of_clocks_agrees() {
    let try_with = async |shift_s| {
        let (cluster, _clocks) = in_doubt(shift_s).await;
        // The first token waits for a leader, and so for pings.
        issue_token(&cluster, 1, 3600).await;
        let brief = issue_token(&cluster, 1, 1).await;
        sleep(Duration::from_secs(3)).await;
        let verdict = match send(cluster.endpoint(1), &brief, "GET", "key", &[]).await {
            403 => Ok(()),
            _ => Err(anyhow!("with a clock off by {shift_s} s, a token for 1 s works after 3 s")),
        };
        expect_failure("token-outlasts-its-time-in-doubt", "works after 3 s", verdict);
    };
    tokio::join!(try_with(600), try_with(-600));
}

#[tokio::test]
async fn a_fast_clock_beside_a_dead_server_does_not_lengthen_a_token() {
    let (cluster, _clocks) = in_doubt(40 * DAY_S).await;
    for through in [0, 1] {
        // The first token waits for a leader, and so for pings.
        let lasting = issue_token(&cluster, through, 3600).await;
        let (brief, at) = (issue_token(&cluster, through, 1).await, cluster.endpoint(through));
        eventually("the token to expire", async || {
            ensure!(send(at, &brief, "GET", "key", &[]).await == 403);
            Ok(())
        })
        .await;
        assert_eq!(send(at, &lasting, "GET", "key", &[]).await, 404);
    }
}

#[tokio::test]
async fn an_overwrite_is_modified_whichever_clock_is_wrong() {
    let (mut cluster, clocks) = start(1).await;
    let token = issue_token(&cluster, 0, 3600).await;
    let wrong = cluster.leader().await;
    let (at_wrong, at_right) = (cluster.endpoint(wrong), cluster.endpoint((wrong + 1) % 3));
    for (shift_s, first, second) in [(-60, at_right, at_wrong), (60, at_wrong, at_right)] {
        clocks.set(wrong, shift_s);
        for key in ["replaced", "deleted"] {
            assert_eq!(send(first, &token, "PUT", key, &[]).await, 200);
        }
        sleep(Duration::from_secs(2)).await;
        let date = httpdate::fmt_http_date(SystemTime::now());
        let [modified, unmodified] =
            ["Modified", "Unmodified"].map(|word| format!("If-{word}-Since: {date}"));
        assert_eq!(send(second, &token, "GET", "replaced", &[&modified]).await, 304);

        sleep(Duration::from_secs(1)).await;
        assert_eq!(send(second, &token, "DELETE", "deleted", &[]).await, 204);
        for key in ["replaced", "deleted"] {
            assert_eq!(send(second, &token, "PUT", key, &[]).await, 200);
            assert_eq!(send(first, &token, "GET", key, &[&modified]).await, 200);
            let resume = [&unmodified, "Range: bytes=2-"];
            assert_eq!(send(first, &token, "GET", key, &resume).await, 412);
        }
    }
}

#[tokio::test]
async fn a_server_that_died_with_a_slow_clock_does_not_side_with_the_next_slow_one() {
    let (mut cluster, clocks) = start(1).await;
    let token = issue_token(&cluster, 0, 3600).await;
    let leader = cluster.leader().await;
    let (dead, slow) = ((leader + 1) % 3, (leader + 2) % 3);
    clocks.set(dead, -40 * DAY_S);
    // Nothing shows when a ping has brought a reading, so each clock is given time for several.
    sleep(Duration::from_secs(2)).await;
    cluster.kill(&[dead]);
    clocks.set(slow, -40 * DAY_S);
    sleep(Duration::from_secs(2)).await;

    let yesterday = SystemTime::now() - Duration::from_secs(DAY_S as u64);
    let since = format!("If-Modified-Since: {}", httpdate::fmt_http_date(yesterday));
    let at = cluster.endpoint(leader);
    assert_eq!(send(at, &token, "PUT", "key", &[]).await, 200);
    assert_eq!(send(at, &token, "GET", "key", &[&since]).await, 200, "it is dated early");
}

#[tokio::test]
async fn a_machine_that_was_suspended_beside_a_dead_server_does_not_outvote_the_right_clock() {
    const SUSPENDED_S: u64 = 6;
    let (mut cluster, clocks) = start(1).await;
    cluster.kill(&[0]);
    let mut command = cluster.command("node", 0);
    clocks.give(0, &mut command);
    cluster.start_with(0, command.env("SHIM_STEADY", "1"));
    cluster.recovered().await;
    cluster.kill(&[2]);
    cluster.pause(&[0]);
    sleep(Duration::from_secs(SUSPENDED_S + 1)).await;
    clocks.set(0, -(SUSPENDED_S as i64));
    cluster.resume(&[0]);

    // The first token waits for a leader, and so for pings.
    issue_token(&cluster, 0, 3600).await;
    let asked_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let id = issue_token(&cluster, 0, 3600).await.id;
    let listed = eventually("a list", async || Ok(cluster.at(1).credentials().await?)).await;
    let created_ms = listed.iter().find(|it| it.id == id).unwrap().created_ms.unwrap();
    assert!(created_ms + 2000 > asked_ms, "it is dated {} ms early", asked_ms - created_ms);
}
