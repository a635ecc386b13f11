//! The address of a client that is behind a proxy.
//!
//! Limits are shared among addresses, so behind a load balancer all anonymous clients would count
//! as one. A proxy names its client in a PROXY protocol header at the start of a connection, or in
//! `X-Forwarded-For` on each request. Anybody can send either, so an address is believed only if a
//! trusted proxy reported it.

use std::io;
use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use hyper::HeaderMap;
use ipnet::IpNet;
use ppp::{v1, v2};
use tokio::io::{AsyncRead, AsyncReadExt};

/// How a header of version 1 begins. The word `PROXY` alone is not enough: any client could send a
/// request with that method through a proxy, which would then mark the server as failed for closing
/// the connection.
const V1_SIGNATURES: [&[u8]; 2] = [b"PROXY TCP", b"PROXY UNKNOWN"];
/// The protocol's own limit on a line of version 1.
const MAX_V1_BYTES: usize = 107;
const READ_BYTES: usize = 512;

/// The networks of the proxies that are trusted to report their clients' addresses.
#[derive(Clone, Debug, Default)]
pub struct TrustedProxies(Vec<IpNet>);

impl TrustedProxies {
    /// Each entry is an address, or a network such as `10.0.0.0/24`.
    pub fn parse(entries: &[String]) -> Result<TrustedProxies, String> {
        let parse = |entry: &String| {
            let network = entry.parse().or_else(|_| entry.parse::<IpAddr>().map(IpNet::from));
            network.map_err(|_| format!("{entry:?} is neither an IP address nor a network"))
        };
        entries.iter().map(parse).collect::<Result<_, _>>().map(TrustedProxies)
    }

    pub(crate) fn contains(&self, address: IpAddr) -> bool {
        self.0.iter().any(|network| network.contains(&address.to_canonical()))
    }

    /// The client of a request that came from `sender`. Each proxy appends the address that it saw
    /// to `X-Forwarded-For`, so that is the last address that is not itself a trusted proxy's.
    pub(crate) fn client_address(&self, sender: IpAddr, headers: &HeaderMap) -> IpAddr {
        let lines = headers.get_all("x-forwarded-for").into_iter().rev();
        let mut hops = lines.flat_map(|line| line.as_bytes().rsplit(|&byte| byte == b','));
        let mut client = sender;
        while self.contains(client)
            && let Some(earlier) = hops.next().and_then(parse_hop)
        {
            client = earlier;
        }
        client
    }
}

/// Some proxies add the client's port.
fn parse_hop(hop: &[u8]) -> Option<IpAddr> {
    let hop = str::from_utf8(hop).ok()?.trim();
    hop.parse().or_else(|_| hop.parse().map(|address: SocketAddr| address.ip())).ok()
}

/// How a trusted proxy's connection began.
#[derive(Debug, Default, PartialEq)]
pub struct Opening {
    /// The client that its PROXY header named. A proxy's own health check names none.
    pub source: Option<IpAddr>,
    /// What was read beyond that header, which belongs to HTTP or TLS.
    pub unread: Bytes,
}

/// Reads a PROXY protocol header of either version, if the connection begins with one. Neither an
/// HTTP request for a path nor a TLS handshake can be mistaken for it.
pub async fn read_opening(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Opening> {
    let mut bytes = Vec::new();
    loop {
        bytes.reserve(READ_BYTES);
        if stream.read_buf(&mut bytes).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if let Some((source, header_bytes)) = parse_header(&bytes)? {
            return Ok(Opening { source, unread: Bytes::copy_from_slice(&bytes[header_bytes..]) });
        }
    }
}

/// The source that a header names and its length, or `None` if more bytes are needed to tell.
fn parse_header(bytes: &[u8]) -> io::Result<Option<(Option<IpAddr>, usize)>> {
    let may_begin_with = |signature: &[u8]| bytes.iter().zip(signature).all(|(a, b)| a == b);
    if may_begin_with(v2::PROTOCOL_PREFIX) {
        let header = match v2::Header::try_from(bytes) {
            Err(v2::ParseError::Incomplete(_) | v2::ParseError::Partial(..)) => return Ok(None),
            parsed => parsed.map_err(io::Error::other)?,
        };
        let source = match (header.command, header.addresses) {
            (v2::Command::Proxy, v2::Addresses::IPv4(ends)) => Some(ends.source_address.into()),
            (v2::Command::Proxy, v2::Addresses::IPv6(ends)) => Some(ends.source_address.into()),
            _ => None,
        };
        Ok(Some((source, header.len())))
    } else if V1_SIGNATURES.into_iter().any(may_begin_with) {
        if !bytes.contains(&b'\n') && bytes.len() < MAX_V1_BYTES {
            return Ok(None);
        }
        let header = v1::Header::try_from(bytes).map_err(io::Error::other)?;
        let source = match header.addresses {
            v1::Addresses::Tcp4(ends) => Some(ends.source_address.into()),
            v1::Addresses::Tcp6(ends) => Some(ends.source_address.into()),
            v1::Addresses::Unknown => None,
        };
        Ok(Some((source, header.header.len())))
    } else {
        Ok(Some((None, 0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forwarded_addresses_are_believed_as_far_back_as_the_proxies_are_trusted() {
        let proxies = TrustedProxies::parse(&["10.0.0.0/24".into(), "::1".into()]).unwrap();
        for (sender, lines, client) in [
            ("10.0.1.1", &["192.0.2.1"][..], "10.0.1.1"),
            ("10.0.0.1", &[], "10.0.0.1"),
            ("::ffff:10.0.0.1", &["192.0.2.1"], "192.0.2.1"),
            ("::1", &["[2001:db8::1]:4711"], "2001:db8::1"),
            ("10.0.0.1", &["192.0.2.9, 192.0.2.1, 10.0.0.2"], "192.0.2.1"),
            ("10.0.0.1", &["192.0.2.9", "192.0.2.1"], "192.0.2.1"),
            ("10.0.0.1", &["\u{e9}, 192.0.2.1"], "192.0.2.1"),
            ("10.0.0.1", &["192.0.2.9, unknown, 10.0.0.2"], "10.0.0.2"),
        ] {
            let mut headers = HeaderMap::new();
            for line in lines {
                headers.append("x-forwarded-for", line.as_bytes().try_into().unwrap());
            }
            let found = proxies.client_address(sender.parse().unwrap(), &headers);
            assert_eq!(found.to_string(), client, "{lines:?} from {sender}");
        }
    }

    #[tokio::test]
    async fn a_header_is_read_however_its_bytes_are_split() {
        let v2 = |rest: &[u8]| [v2::PROTOCOL_PREFIX, rest].concat();
        for (header, source) in [
            (b"PROXY TCP4 192.0.2.1 10.0.0.1 4711 80\r\n".to_vec(), Some("192.0.2.1")),
            (b"PROXY TCP6 2001:db8::1 ::1 4711 80\r\n".to_vec(), Some("2001:db8::1")),
            (b"PROXY UNKNOWN\r\n".to_vec(), None),
            (v2(&[0x21, 0x11, 0, 12, 192, 0, 2, 1, 10, 0, 0, 1, 1, 1, 0, 80]), Some("192.0.2.1")),
            (v2(&[0x20, 0, 0, 0]), None),
            (Vec::new(), None),
        ] {
            let request = b"PROXY / HTTP/1.1\r\n\r\n\xff";
            let bytes = [&header[..], request].concat();
            for split in 0..bytes.len() {
                let mut stream = bytes[..split].chain(&bytes[split..]);
                let opening = read_opening(&mut stream).await.unwrap();
                assert_eq!(opening.source, source.map(|source| source.parse().unwrap()));
                let mut rest = opening.unread.to_vec();
                stream.read_to_end(&mut rest).await.unwrap();
                assert_eq!(rest, request);
            }
        }
    }

    #[tokio::test]
    async fn a_malformed_header_ends_the_connection() {
        let endless = [V1_SIGNATURES[0], &[b'x'; 200]].concat();
        let unknown_version = [v2::PROTOCOL_PREFIX, &[0x31, 0, 0, 0]].concat();
        for bytes in [&b"PROXY TCP4 nowhere\r\n"[..], &endless, &unknown_version] {
            let error = read_opening(&mut &*bytes).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::Other);
        }
    }
}
