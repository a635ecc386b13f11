//! Credentials that are replaced while a server runs, and certificates that expire.

use shardwright_env::Lane;
use shardwright_net::{Authority, Credentials, Expiry, Options};
use time::{Duration, OffsetDateTime};
use tokio::net::TcpListener;

use crate::harness::{A, B, C, Cluster, Event, Server, closed, soon, until};

fn trusting(authorities: &[&Authority], credentials: Credentials) -> Credentials {
    let ca_pem = authorities.iter().map(|authority| authority.cert_pem()).collect();
    Credentials { ca_pem, ..credentials }
}

#[tokio::test]
async fn retiring_an_authority_closes_its_connections_even_if_they_are_idle() {
    let (cluster, new) = (Cluster::new(), Authority::generate().unwrap());
    let credentials = trusting(&[&new, &cluster.authority], new.issue(A).unwrap());
    let mut a = Server::start(Options { credentials, ..cluster.options(A) }).await;
    let credentials = trusting(&[&new, &cluster.authority], cluster.authority.issue(B).unwrap());
    let mut b = Server::start(Options { credentials, ..cluster.options(B) }).await;
    assert!(b.send(A, Lane::Write, "trusted"));
    assert_eq!(a.next().await, Event::Frame(B, Lane::Write, "trusted".into()));

    a.mesh.replace_credentials(&trusting(&[&new], a.mesh.credentials())).unwrap();
    assert_eq!(a.next().await, Event::Broken(B, Lane::Write));
    assert_eq!(b.next().await, Event::Broken(A, Lane::Write));
    b.send(A, Lane::Write, "refused");
    assert_eq!(b.next().await, Event::Broken(A, Lane::Write));
    assert!(a.has_heard_nothing());
}

#[tokio::test]
async fn new_certificates_break_no_connection_and_lose_no_frame() {
    let (cluster, new) = (Cluster::new(), Authority::generate().unwrap());
    let (mut a, mut b) = (cluster.start(A).await, cluster.start(B).await);
    let both = [&cluster.authority, &new];
    let mut steps = Vec::new();
    for (id, server) in [(A, &a), (B, &b)] {
        steps.push((server.mesh.clone(), trusting(&both, server.mesh.credentials())));
        steps.push((server.mesh.clone(), trusting(&both, new.issue(id).unwrap())));
    }
    let mut exchange = async || {
        assert!(a.send(B, Lane::Write, "there") && b.send(A, Lane::Write, "back"));
        assert_eq!(b.next().await, Event::Frame(A, Lane::Write, "there".into()));
        assert_eq!(a.next().await, Event::Frame(B, Lane::Write, "back".into()));
    };
    for step in [0, 2, 1, 3] {
        let (mesh, credentials) = &steps[step];
        mesh.replace_credentials(credentials).unwrap();
        for _ in 0..100 {
            exchange().await;
        }
    }
}

#[tokio::test]
async fn a_running_server_takes_neither_broken_credentials_nor_its_successors() {
    let cluster = Cluster::new();
    let a = cluster.start(A).await;
    let own = a.mesh.credentials();
    let renewed = cluster.authority.renew(&own.cert_pem).unwrap();
    let half_copied = Credentials { key_pem: own.key_pem.clone(), ..renewed.clone() };
    let successors = cluster.authority.issue_to_successor(&own.cert_pem, 0).unwrap();
    let untrusted = trusting(&[&Authority::generate().unwrap()], own.clone());
    for wrong in [half_copied, successors, untrusted] {
        assert!(a.mesh.replace_credentials(&wrong).is_err());
        assert!(a.mesh.credentials() == own);
    }
    a.mesh.replace_credentials(&renewed).unwrap();
}

#[tokio::test]
async fn an_expired_certificate_is_refused_only_by_a_server_that_was_renewed_after_its_date() {
    let cluster = Cluster::new();
    let expired = |days_ago| Expiry(OffsetDateTime::now_utc() - Duration::days(days_ago));
    let issue = |id, expiry| {
        let saved = Authority::from_pem(cluster.authority.cert_pem(), &cluster.authority.key_pem());
        saved.unwrap().issuing_until(expiry).issue(id).unwrap()
    };
    let start = |id, expiry| {
        Server::start(Options { credentials: issue(id, expiry), ..cluster.options(id) })
    };
    let (mut a, b) = (start(A, expired(30)).await, start(B, expired(30)).await);
    assert!(b.send(A, Lane::Write, "overdue"));
    assert_eq!(a.next().await, Event::Frame(B, Lane::Write, "overdue".into()));

    let renewal = Expiry::next(OffsetDateTime::now_utc(), &[expired(31)]);
    a.mesh.replace_credentials(&issue(A, renewal)).unwrap();
    assert!(b.send(A, Lane::Read, "not yet renewed"));
    assert_eq!(a.next().await, Event::Frame(B, Lane::Read, "not yet renewed".into()));

    let left_out = cluster.call(Some(issue(C, expired(40))), "shardwright/11/write").await;
    closed(left_out.unwrap()).await;
    assert!(a.has_heard_nothing());
}

#[tokio::test]
async fn a_server_with_a_new_certificate_dials_its_peers_again() {
    let cluster = Cluster::new();
    let a = cluster.start(A).await;
    let _old = cluster.call_as(B).await;
    until(|| a.mesh.connections() == 1).await;
    let b = TcpListener::bind(cluster.addresses[&B]).await.unwrap();
    a.mesh.replace_credentials(&cluster.authority.issue(A).unwrap()).unwrap();
    soon(b.accept()).await.unwrap();
}
