//! The client's side of TLS, without a certificate of its own.

use std::io;
use std::path::Path;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

/// Settings that accept the servers of the authority in this PEM file.
pub fn trusting(ca: &Path) -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(ca).unwrap()).unwrap();
    let builder = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
    builder
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth()
}

/// Secures a connection to a server that must prove this name.
pub async fn handshake(
    stream: TcpStream,
    config: ClientConfig,
    name: &str,
) -> io::Result<TlsStream<TcpStream>> {
    let name = name.to_owned().try_into().unwrap();
    TlsConnector::from(Arc::new(config)).connect(name, stream).await
}

/// How many session tickets a server on loopback sends between its handshake and its first answer.
pub async fn tickets_sent_by(address: &str, ca: &Path) -> u32 {
    let stream = TcpStream::connect(address).await.unwrap();
    let mut secured = handshake(stream, trusting(ca), "127.0.0.1").await.unwrap();
    secured.write_all(b"GET / HTTP/1.1\r\nhost: h\r\n\r\n").await.unwrap();
    secured.flush().await.unwrap();
    secured.read_u8().await.unwrap();
    secured.get_ref().1.tls13_tickets_received()
}
