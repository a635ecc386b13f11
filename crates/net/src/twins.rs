//! Finding out which of two machines with one server id is the one at that server's address.
//!
//! A clone that listens elsewhere can dial its peers, but nobody can dial it. So a server calls its own
//! address. Both ends of such a call send a random number that is their process's own, which tells a
//! twin from the server itself. Silence proves nothing: behind NAT a machine may not reach itself.

use std::io::{self, ErrorKind, IoSlice};
use std::time::{Duration, Instant};

use rustls::crypto::aws_lc_rs;
use tokio::io::AsyncWriteExt;
use tokio::sync::watch;

use crate::handshake::read_record;
use crate::records::{Content, MAX_RECORD_BYTES};
use crate::tls::Secured;

type Nonce = [u8; 16];

/// Who is at the other end of a call between two holders of one certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Namesake {
    /// This very process.
    Itself,
    /// Another one.
    Twin,
}

pub(crate) struct Twins {
    nonce: Nonce,
    cert_version: u64,
    called_at: watch::Sender<Option<Instant>>,
}

impl Twins {
    pub fn new(cert_version: u64) -> Twins {
        let mut nonce = Nonce::default();
        let random = aws_lc_rs::default_provider().secure_random;
        random.fill(&mut nonce).expect("the system has random numbers");
        Twins { nonce, cert_version, called_at: watch::Sender::new(None) }
    }

    /// Takes a call from this server's own id.
    pub async fn answer(&self, secured: Secured) {
        if let Ok(Namesake::Twin) = self.meet(secured).await {
            self.called_at.send_replace(Some(Instant::now()));
        }
    }

    /// Completes once a twin has called, or at once if one did `within` this time.
    pub async fn called(&self, within: Duration) {
        let is_recent = |at: &Option<Instant>| at.is_some_and(|at| at.elapsed() < within);
        _ = self.called_at.subscribe().wait_for(is_recent).await;
    }

    /// Exchanges the numbers. A machine that replaces this one, or that it replaces, is no twin.
    pub async fn meet(&self, secured: Secured) -> io::Result<Namesake> {
        let Secured { mut socket, mut encrypter, mut decrypter, peer_cert, .. } = secured;
        if peer_cert.number != self.cert_version {
            return Err(ErrorKind::PermissionDenied.into());
        }
        let mut buffer = vec![0; MAX_RECORD_BYTES];
        let mut writer = encrypter.writer(&mut buffer);
        writer.write(&mut [IoSlice::new(&self.nonce)])?;
        socket.write_all(writer.finish()).await?;

        let mut record = read_record(&mut socket).await?;
        match decrypter.next(&mut &mut record[..]).map_err(io::Error::other)? {
            Some(Content::Data(theirs)) if theirs == self.nonce => Ok(Namesake::Itself),
            Some(Content::Data(theirs)) if theirs.len() == self.nonce.len() => Ok(Namesake::Twin),
            _ => Err(ErrorKind::InvalidData.into()),
        }
    }
}
