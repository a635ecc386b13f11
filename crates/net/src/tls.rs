//! The handshake settles three things: which server is at the other end (by its certificate),
//! and the lane and the version of the wire format (by ALPN).
//!
//! A server's credentials can be replaced while it runs. Each connection then checks that it would
//! still be accepted, so removing an authority also ends the connections made under it.

use std::fmt::Display;
use std::io;
use std::sync::Arc;

use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{AlertDescription, ClientConfig, ClientConnection, RootCertStore, ServerConfig};
use shardwright_core::model::ids::ServerId;
use shardwright_env::Lane;
use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::authority::certified_name;
use crate::cert_versions::{CertVersions, PeerCert, RevocationVerifier};
use crate::expiry::IssueTime;
use crate::handshake::{read_hello, refuse, shake_hands};
use crate::records::{self, Decrypter, Encrypter};
use crate::{Credentials, Error, Expiry};

/// Every lane, each at the index `lane as usize`.
pub(crate) const LANES: [Lane; 4] = [Lane::Order, Lane::Write, Lane::Read, Lane::Background];

/// The version of the wire format. Releases that have a level all keep this one, and name their level
/// in each frame.
const VERSION: u32 = 11;

/// Why a handshake failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("the caller speaks version {0} of the wire format, and this server version {VERSION}")]
    TheirVersion(u32),
    #[error("the peer does not speak version {VERSION} of the wire format, as this server does")]
    OurVersion,
    #[error(transparent)]
    Other(#[from] io::Error),
}

/// A socket whose handshake is done.
pub(crate) struct Secured {
    pub socket: TcpStream,
    pub encrypter: Encrypter,
    pub decrypter: Decrypter,
    pub dialled_here: bool,
    pub peer_cert: PeerCert,
    pub credentials: CredentialWatch,
}

/// Both ends of the handshake, for one server.
pub(crate) struct Tls {
    me: ServerId,
    configs: watch::Sender<Arc<Configs>>,
    /// The version of this server's own certificate.
    pub cert_version: u64,
    pub cert_versions: Arc<CertVersions>,
}

/// All that is derived from a server's credentials.
struct Configs {
    credentials: Credentials,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    verifier: Arc<WebPkiServerVerifier>,
    /// The time as of which certificates are judged.
    issued_at: UnixTime,
}

/// Tells one connection when this server's credentials are replaced.
pub(crate) struct CredentialWatch {
    at_handshake: Arc<Configs>,
    latest: watch::Receiver<Arc<Configs>>,
    /// The certificates that the peer showed in the handshake.
    peer_chain: Vec<CertificateDer<'static>>,
}

impl Configs {
    /// Checks this server's credentials as its peers would, so that a mistake gets a clear error.
    fn new(
        me: ServerId,
        credentials: &Credentials,
        cert_versions: &Arc<CertVersions>,
    ) -> Result<Configs, Error> {
        let mut roots = RootCertStore::empty();
        for ca in CertificateDer::pem_slice_iter(credentials.ca_pem.as_bytes()) {
            let ca = ca.map_err(bad("the authority's certificate"))?;
            roots.add(ca).map_err(bad("the authority's certificate"))?;
        }
        let roots = Arc::new(roots);
        let cert = CertificateDer::from_pem_slice(credentials.cert_pem.as_bytes())
            .map_err(bad("the server's certificate"))?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key_pem.as_bytes())
            .map_err(bad("the server's key"))?;
        let expiry = Expiry::of_der(&cert).ok_or("it is malformed");
        let clock = Arc::new(IssueTime::from(expiry.map_err(bad("the server's certificate"))?));
        let issued_at = clock.0;
        let provider = Arc::new(provider());

        let of_servers =
            WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
        let of_servers = of_servers.build().map_err(bad("the authority's certificate"))?;
        let of_clients = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let of_clients = of_clients.build().map_err(bad("the authority's certificate"))?;
        of_servers
            .verify_server_cert(&cert, &[], &server_name(me), &[], issued_at)
            .map_err(bad(&format!("not a certificate of server {me} of this cluster")))?;
        let of_clients = Arc::new(RevocationVerifier {
            inner: of_clients,
            cert_versions: cert_versions.clone(),
        });

        let mut client = ClientConfig::builder_with_details(provider.clone(), clock.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_webpki_verifier(of_servers.clone())
            .with_client_auth_cert(vec![cert.clone()], key.clone_key())
            .map_err(bad("the server's key"))?;
        client.resumption = Resumption::disabled();
        client.enable_secret_extraction = true;

        let mut server = ServerConfig::builder_with_details(provider, clock)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(of_clients)
            .with_single_cert(vec![cert], key)
            .map_err(bad("the server's key"))?;
        server.alpn_protocols = LANES.map(protocol).into();
        server.send_tls13_tickets = 0;
        server.enable_secret_extraction = true;

        Ok(Configs {
            credentials: credentials.clone(),
            client: Arc::new(client),
            server: Arc::new(server),
            verifier: of_servers,
            issued_at,
        })
    }
}

impl CredentialWatch {
    /// Completes when the credentials are next replaced, or at once if that happened during the
    /// handshake.
    pub async fn changed(&mut self) {
        if self.latest.changed().await.is_err() {
            std::future::pending().await
        }
    }

    /// Fails if the certificate that `peer` showed in the handshake would be refused now.
    pub fn verify_again(&self, peer: ServerId) -> io::Result<()> {
        let latest = self.latest.borrow().clone();
        let (cert, rest) =
            self.peer_chain.split_first().expect("the verifiers demand a certificate");
        let name = server_name(peer);
        let verdict = latest.verifier.verify_server_cert(cert, rest, &name, &[], latest.issued_at);
        verdict.map(drop).map_err(io::Error::other)
    }

    /// Whether this server has another certificate now than it showed in the handshake.
    pub fn has_new_certificate(&self) -> bool {
        self.latest.borrow().credentials.cert_pem != self.at_handshake.credentials.cert_pem
    }
}

impl Tls {
    pub fn new(me: ServerId, credentials: &Credentials) -> Result<Tls, Error> {
        let cert_versions = Arc::<CertVersions>::default();
        let configs = watch::Sender::new(Arc::new(Configs::new(me, credentials, &cert_versions)?));
        let cert_version = credentials.cert_version().unwrap_or(0);
        Ok(Tls { me, configs, cert_version, cert_versions })
    }

    pub fn credentials(&self) -> Credentials {
        self.configs.borrow().credentials.clone()
    }

    pub fn replace_credentials(&self, credentials: &Credentials) -> Result<(), Error> {
        let configs = Configs::new(self.me, credentials, &self.cert_versions)?;
        // A machine that has been replaced must not take over its successor's certificate.
        if credentials.cert_version() != Some(self.cert_version) {
            return Err(Error::Credentials("they are for another machine of this server".into()));
        }
        self.configs.send_replace(Arc::new(configs));
        Ok(())
    }

    fn watch(&self) -> CredentialWatch {
        let mut latest = self.configs.subscribe();
        let at_handshake = latest.borrow_and_update().clone();
        CredentialWatch { at_handshake, latest, peer_chain: Vec::new() }
    }

    /// Succeeds only if `peer` itself answers.
    pub async fn connect(
        &self,
        mut socket: TcpStream,
        peer: ServerId,
        lane: Lane,
    ) -> Result<Secured, Refusal> {
        let credentials = self.watch();
        let (config, protocols) = (credentials.at_handshake.client.clone(), vec![protocol(lane)]);
        let tls = ClientConnection::new_with_alpn(config, server_name(peer), protocols);
        let mut tls = tls.map_err(io::Error::other)?.into();
        shake_hands(&mut socket, &mut tls).await.map_err(|error| {
            let alert = rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol);
            let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
            if cause == Some(&alert) { Refusal::OurVersion } else { error.into() }
        })?;
        agreed_lane(&tls)?;
        Ok(self.secure(socket, tls, credentials)?)
    }

    /// Succeeds only if a server of this cluster is calling, and says which.
    pub async fn accept(
        &self,
        mut socket: TcpStream,
    ) -> Result<(ServerId, Lane, Secured), Refusal> {
        let hello = read_hello(&mut socket).await?;
        let offered = hello.client_hello().alpn().into_iter().flatten().filter_map(version);
        let nearest = offered.min_by_key(|offered| offered.abs_diff(VERSION));
        let credentials = self.watch();
        let config = credentials.at_handshake.server.clone();
        let mut tls = match hello.into_connection(config) {
            Ok(tls) => tls.into(),
            Err(failure) => {
                let error = refuse(&mut socket, failure).await;
                let other_version = nearest.filter(|&theirs| theirs != VERSION);
                return Err(other_version.map_or(error.into(), Refusal::TheirVersion));
            }
        };
        shake_hands(&mut socket, &mut tls).await?;
        let lane = agreed_lane(&tls)?;
        let secured = self.secure(socket, tls, credentials)?;
        Ok((secured.peer_cert.server, lane, secured))
    }

    /// Reads the certificate that the handshake has verified.
    fn secure(
        &self,
        socket: TcpStream,
        tls: rustls::Connection,
        mut credentials: CredentialWatch,
    ) -> io::Result<Secured> {
        credentials.peer_chain = tls.peer_certificates().unwrap_or_default().to_vec();
        let cert = credentials.peer_chain.first().expect("the verifiers demand a certificate");
        let peer_cert = match self.cert_versions.admit(cert) {
            None => return Err(io::Error::other("the certificate names no server")),
            Some(peer_cert) if peer_cert.is_outdated() => return Err(replaced()),
            Some(peer_cert) => peer_cert,
        };
        let dialled_here = matches!(tls, rustls::Connection::Client(_));
        let (encrypter, decrypter) = records::take_over(tls).map_err(io::Error::other)?;
        Ok(Secured { socket, encrypter, decrypter, dialled_here, peer_cert, credentials })
    }
}

pub(crate) fn replaced() -> io::Error {
    io::Error::other("that machine has been replaced")
}

/// The ALPN name for a lane. It includes the version.
fn protocol(lane: Lane) -> Vec<u8> {
    let lane = match lane {
        Lane::Order => "order",
        Lane::Write => "write",
        Lane::Read => "read",
        Lane::Background => "background",
    };
    format!("shardwright/{VERSION}/{lane}").into()
}

fn version(protocol: &[u8]) -> Option<u32> {
    str::from_utf8(protocol).ok()?.strip_prefix("shardwright/")?.split('/').next()?.parse().ok()
}

fn agreed_lane(tls: &rustls::CommonState) -> io::Result<Lane> {
    let lane = LANES.into_iter().find(|&lane| tls.alpn_protocol() == Some(&protocol(lane)));
    lane.ok_or_else(|| io::Error::other("no lane was agreed"))
}

fn server_name(server: ServerId) -> ServerName<'static> {
    certified_name(server).try_into().expect("a certified name is a DNS name")
}

fn provider() -> CryptoProvider {
    // Every TLS 1.3 has this suite. It takes 10 rounds, where the default AES-256 takes 14.
    let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() }
}

fn bad<E: Display>(what: &str) -> impl FnOnce(E) -> Error {
    move |error| Error::Credentials(format!("{what}: {error}"))
}
