//! How much a new connection's client may send before the server has read any of it.
//!
//! That is usually 128 KiB, so a body crosses the link even if it is never read. While the server is
//! [swamped](crate::budget::brake), connections begin with a TCP window that has room for little more
//! than a request's head. The kernel widens it as the server reads, just as it does the usual one.

use std::io;

use shardwright_sys::let_buffers_grow;
use socket2::SockRef;
use tokio::net::TcpListener;

const NARROW_BYTES: usize = 4 << 10;

/// The first windows of a port's connections.
#[derive(Default)]
pub struct Windows {
    /// The size to go back to, while they are narrow.
    usual_bytes: Option<usize>,
}

impl Windows {
    pub fn set_narrow(&mut self, listener: &TcpListener, is_narrow: bool) -> io::Result<()> {
        let socket = SockRef::from(listener);
        let (bytes, usual_bytes) = match (is_narrow, self.usual_bytes) {
            // Linux doubles the size that it is given.
            (true, None) => (NARROW_BYTES, Some(socket.recv_buffer_size()? / 2)),
            (false, Some(usual_bytes)) => (usual_bytes, None),
            _ => return Ok(()),
        };
        // Where this fails, the windows would stay narrow for good.
        let_buffers_grow(listener)?;
        socket.set_recv_buffer_size(bytes)?;
        self.usual_bytes = usual_bytes;
        let_buffers_grow(listener)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn a_narrow_window_widens_as_it_is_read_and_later_ones_are_as_before() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connect = async || {
            let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            (client, listener.accept().await.unwrap().0)
        };
        let room = |stream: &TcpStream| SockRef::from(stream).recv_buffer_size().unwrap();
        let (usual, mut windows) = (room(&connect().await.1), Windows::default());

        let is_supported = windows.set_narrow(&listener, true).is_ok();
        let (mut client, mut server) = connect().await;
        assert_eq!(room(&server), if is_supported { 2 * NARROW_BYTES } else { usual });
        let (sent, mut received) = (vec![7; 1 << 20], vec![0; 1 << 20]);
        for round in 0.. {
            if room(&server) > 2 * NARROW_BYTES {
                break;
            }
            assert!(round < 256, "the window stays narrow");
            tokio::try_join!(client.write_all(&sent), server.read_exact(&mut received)).unwrap();
        }

        windows.set_narrow(&listener, false).unwrap();
        assert_eq!(room(&connect().await.1), usual);
    }
}
