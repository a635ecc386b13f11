//! Both ends of a handshake between two versions say so in the log. The log belongs to the whole
//! process, so this test has one to itself.

use std::sync::Arc;

use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use shardwright_env::Lane;
use tokio::net::TcpListener;

use crate::harness::*;

#[expect(dead_code, reason = "this test needs only a part of it")]
#[path = "sockets/harness.rs"]
mod harness;

static LOG: Mutex<String> = Mutex::new(String::new());

struct Log;

impl std::io::Write for Log {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        LOG.lock().push_str(&String::from_utf8_lossy(bytes));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn old_server(cluster: &Cluster) -> tokio_rustls::TlsAcceptor {
    let credentials = cluster.options(B).credentials;
    let cert = CertificateDer::from_pem_slice(credentials.cert_pem.as_bytes()).unwrap();
    let key = PrivateKeyDer::from_pem_slice(credentials.key_pem.as_bytes()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ServerConfig::builder_with_provider(provider);
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let mut config = config.with_single_cert(vec![cert], key).unwrap();
    config.alpn_protocols = vec!["shardwright/2/write".into()];
    Arc::new(config).into()
}

#[tokio::test]
async fn another_version_is_named_in_the_log_but_cannot_fill_it() {
    tracing_subscriber::fmt().with_max_level(tracing::Level::WARN).with_writer(|| Log).init();
    let cluster = Cluster::new();
    let mut a = cluster.start(A).await;
    for protocol in ["h2", "shardwright/2/write", "shardwright/2/write"] {
        assert!(cluster.call(Some(cluster.options(B).credentials), protocol).await.is_err());
    }

    let listener = TcpListener::bind(cluster.addresses[&B]).await.unwrap();
    assert!(a.send(B, Lane::Write, "lost"));
    let (socket, _) = soon(listener.accept()).await.unwrap();
    assert!(old_server(&cluster).accept(socket).await.is_err());
    assert_eq!(a.next().await, Event::Broken(B, Lane::Write));

    let log = LOG.lock();
    assert_eq!(log.lines().count(), 2, "{log}");
    assert!(log.contains("speaks version 2 of the wire format, and this server version 11"));
    assert!(log.contains("the peer does not speak version 11 of the wire format"));
}
